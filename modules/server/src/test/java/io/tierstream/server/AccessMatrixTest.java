package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.handler.ssl.ClientAuth;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.RaftCall;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.security.TokenLoop;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.protocolserver.security.AccessRules;
import io.tierstream.server.security.ClusterAuthority;
import io.tierstream.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Every message type on every service of a secured node's ports, with every kind of insufficient credential. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessMatrixTest {
    private static final String STREAM = "private.events";

    /** What any valid token may send, since it names no stream. */
    private static final Set<String> ANY_TOKEN =
            Set.of("ExpectCluster", "GetView", "GetClusterTime", "ListStreams", "Unsubscribe");

    private static final Set<String> ANY_READER =
            Set.of("GrantCredit", "LimitOverdraft", "ReportProgress", "MemberHeartbeat");
    private static final Set<String> ANY_WRITER = Set.of(
            "AllocateSessionEpoch", "OpenWriter", "CloseWriter", "GetStamp", "ReportAppendTimes", "SetDictionary");
    private static final Set<String> STREAM_LAYOUT = Set.of("GetLayout", "GetCurrentLayout");
    private static final Set<String> STREAM_WRITER = Set.of(
            "Append",
            "CompressedAppend",
            "AppendToPartitions",
            "GetSuccessors",
            "CheckWriterId",
            "FindFingerprints",
            "ListFingerprints");
    private static final Set<String> STREAM_READER = Set.of(
            "Subscribe",
            "GetSegmentTails",
            "GetTailsAfterTime",
            "FindTimeOffsets",
            "GetStreamTotals",
            "GetUntieredSealedSegments",
            "GetJournalSegments",
            "ListChunks",
            "FindLatestEvents",
            "LoadLatestEvents",
            "GetTableVersion",
            "FindLineageMark",
            "CheckLineageMark",
            "GetDiscardedSegments",
            "ListGroups",
            "CreateGroup",
            "ResetGroup",
            "DeleteGroup",
            "LeaveGroup",
            "SkipRemovedSegments",
            "FindRemovedLineage",
            "DescribeGroup",
            "AttachMember");
    private static final Set<String> STREAM_ADMIN = Set.of(
            "CreateStream",
            "PrepareUpdate",
            "CheckPartitionChange",
            "ConfigureStream",
            "ScaleStream",
            "FlushStream",
            "PublishTable",
            "TruncateStream",
            "DeleteStream");

    private final List<NettyRuntime> runtimes = new ArrayList<>();
    private SecuredCluster secured;
    private Admin admin;
    private SampleMessages samples;
    private int containerId;
    private EventLoop tlsLoop;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        secured = new SecuredCluster(
                directory, 1, "catalog.interval=100ms", "kafka.port=" + LoopbackPorts.reserveRange(1));
        admin = secured.connectAdmin().getAdmin();
        Layout layout = admin.createStream(STREAM, StreamConfig.DEFAULT, List.of());
        containerId = layout.segments().getFirst().containerId();
        samples = new SampleMessages(layout);
        tlsLoop = createLoop(Tls.createForClient(secured.authority.getCaFile()));
    }

    @AfterAll
    void stopCluster() {
        runtimes.forEach(NettyRuntime::close);
        secured.close();
    }

    @Test
    void refusesEveryMessageWithoutTlsOrWithAMissingWrongOrRevokedToken() {
        Token revoked = createToken(Right.ADMIN, "");
        admin.revokeToken(revoked.tokenId());
        createToken(Right.READ, ""); // Returns once the node has a later table.
        var wrong = new Token(TokenTable.INITIAL_TOKEN_ID, Token.generateSecret());
        EventLoop plaintextLoop = new TokenLoop(createLoop(null), secured.adminToken);
        for (EventLoop loop :
                List.of(plaintextLoop, tlsLoop, new TokenLoop(tlsLoop, wrong), new TokenLoop(tlsLoop, revoked))) {
            for (Service.Kind kind : Service.Kind.values()) {
                assertRefused(loop, getService(kind), Set.of("Authenticate"), false, ErrorCode.UNAUTHENTICATED);
            }
        }
    }

    @Test
    void refusesEveryMessageBeyondTheRightsOfAToken() {
        assertOnlyAllowed(createToken(Right.READ, "private."), List.of(ANY_READER, STREAM_LAYOUT, STREAM_READER));
        assertOnlyAllowed(createToken(Right.APPEND, "private."), List.of(ANY_WRITER, STREAM_LAYOUT, STREAM_WRITER));
        assertOnlyAllowed(createToken(Right.ADMIN, "public."), List.of(ANY_READER, ANY_WRITER, Set.of("AwaitTiered")));
        assertOnlyAllowed(
                createToken(Right.ADMIN, "private."),
                List.of(
                        ANY_READER,
                        ANY_WRITER,
                        Set.of("AwaitTiered"),
                        STREAM_LAYOUT,
                        STREAM_READER,
                        STREAM_WRITER,
                        STREAM_ADMIN));
    }

    @Test
    void refusesNodeServicesAndNodeMessagesToAClusterAdmin() {
        var loop = new TokenLoop(tlsLoop, secured.adminToken);
        Set<String> clientTypes = SampleMessages.listTypes(Message.class).stream()
                .filter(AccessRules::hasRule)
                .map(Class::getSimpleName)
                .collect(Collectors.toSet());
        for (Service.Kind kind : Service.Kind.values()) {
            assertRefused(
                    loop,
                    getService(kind),
                    kind.isOpenToClients() ? clientTypes : Set.of(),
                    true,
                    ErrorCode.PERMISSION_DENIED);
        }
        assertThat(List.of(Service.Kind.JOURNAL, Service.Kind.CONTAINER_LOG, Service.Kind.TOKEN_TABLE))
                .noneMatch(Service.Kind::isOpenToClients);
    }

    @Test
    void raftPortAnswersOnlyCertificatesOfTheClusterCa(@TempDir Path directory) throws IOException {
        var otherAuthority = new ClusterAuthority(directory);
        otherAuthority.generateFiles(List.of(SecuredCluster.HOST));
        Path other = otherAuthority.getNodeDirectory(SecuredCluster.HOST);
        EventLoop foreignNode = createLoop(Tls.createForNode(
                secured.authority.getCaFile(),
                other.resolve("node.pem"),
                other.resolve("node.key"),
                ClientAuth.REQUIRE));
        EventLoop ownNode = createLoop(new SecurityDirectory(secured.authority.getNodeDirectory(SecuredCluster.HOST))
                .createTls(ClientAuth.REQUIRE));
        var raftCall = new Request(1, new RaftCall("", ControllerMessage.RaftMethod.GET_VOTER_STATE, Bytes.EMPTY));
        int raftPort = secured.cluster.getRaftPort(1);

        assertThat(sendMessage(ownNode, raftPort, Service.CONTROLLER, raftCall).join())
                .isInstanceOf(VoterState.class);
        for (EventLoop loop :
                List.of(createLoop(null), tlsLoop, new TokenLoop(tlsLoop, secured.adminToken), foreignNode)) {
            assertThat(sendMessage(loop, raftPort, Service.CONTROLLER, raftCall).join())
                    .isInstanceOf(Failure.class);
        }
        assertThat(sendMessage(
                                foreignNode,
                                secured.cluster.getPort(1),
                                Service.CONTROLLER,
                                new Request(1, new GetView()))
                        .join())
                .isInstanceOf(Failure.class);
    }

    @Test
    void forwardsTheRequestOfANodeWithoutAToken() {
        EventLoop node = createLoop(new SecurityDirectory(secured.authority.getNodeDirectory(SecuredCluster.HOST))
                .createTls(ClientAuth.REQUIRE));
        Service forwarded = getService(Service.Kind.FORWARDED_CONTROLLER);

        assertThat(sendMessage(node, secured.cluster.getPort(1), forwarded, new Request(1, new GetView()))
                        .join())
                .isInstanceOf(ControllerMessage.View.class);
    }

    /** A quota refuses no batch of a self-throttled writer. */
    @Test
    void letsOnlyANodeOpenASelfThrottledWriter() {
        admin.createStream("limited", StreamConfig.DEFAULT.withQuota(1000), List.of());
        Token token = createToken(Right.APPEND, "limited");
        EventLoop node = createLoop(new SecurityDirectory(secured.authority.getNodeDirectory(SecuredCluster.HOST))
                .createTls(ClientAuth.REQUIRE));

        assertThat(isThrottledAfterAppend(new TokenLoop(tlsLoop, token))).isFalse();
        assertThat(isThrottledAfterAppend(new TokenLoop(node, token))).isTrue();
    }

    /** Appends one event beyond the quota of the stream {@code limited}, with a writer that claims to be self-throttled. */
    private boolean isThrottledAfterAppend(EventLoop loop) {
        var throttled = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            var cluster = new ClusterClient(
                    loop,
                    List.of(new Address(SecuredCluster.HOST, secured.cluster.getPort(1))),
                    Duration.ofSeconds(30));
            var _ = new WriterFactory(cluster, Duration.ZERO)
                    .openWriter("limited", WriterOptions.DEFAULT)
                    .thenAccept(writer -> {
                        writer.enableSelfThrottling();
                        writer.append(
                                0,
                                EventRecord.encode(null, new byte[100_000], 0, List.of()),
                                (_, error) -> {
                                    if (error == null) {
                                        throttled.complete(writer.isThrottled());
                                    } else {
                                        throttled.completeExceptionally(error);
                                    }
                                },
                                0);
                    });
        });
        return throttled.orTimeout(60, TimeUnit.SECONDS).join();
    }

    @Test
    void refusesAForgedOrForeignSlice() {
        try (EventWriter writer = secured.connectAdmin().createWriter(STREAM, WriterOptions.DEFAULT)) {
            writer.append(new byte[] {1}, new byte[] {2});
        }
        admin.flushStream(STREAM);
        var reader = new TokenLoop(tlsLoop, createToken(Right.READ, "private."));
        var unrelatedLoop = new TokenLoop(tlsLoop, createToken(Right.ADMIN, "public."));
        var tiered = (TieredSlices) sendMessage(
                        reader,
                        secured.cluster.getPort(1),
                        getService(Service.Kind.CONTAINER),
                        new Subscribe(samples.getSegmentId(), 0, Long.MIN_VALUE, Long.MAX_VALUE, null))
                .join();
        Slice slice = tiered.slices().getFirst();

        assertThat(fetchSlice(reader, slice)).isInstanceOf(SliceData.class);
        assertThat(List.of(
                        fetchSlice(unrelatedLoop, slice),
                        fetchSlice(
                                unrelatedLoop,
                                slice.withObjectKey(slice.objectKey().replace("|private.", "|public."))),
                        fetchSlice(reader, slice.withObjectKey(slice.objectKey().split("\\|")[0])),
                        fetchSlice(reader, slice.withByteRange(1, slice.byteLength(), 0)),
                        fetchSlice(reader, slice.withByteRange(-1, 2, 0))))
                .allSatisfy(result -> assertThat(((Failure) result).code()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }

    @Test
    void rightsHoldWhileASealedSegmentMovesToTheIndex() {
        SegmentInfo segment = admin.createStream("private.sealed", StreamConfig.DEFAULT, List.of())
                .segments()
                .getFirst();
        try (EventWriter writer = secured.connectAdmin().createWriter("private.sealed", WriterOptions.DEFAULT)) {
            writer.append(new byte[] {1}, new byte[] {2});
        }
        var reader = new TokenLoop(tlsLoop, createToken(Right.READ, "private."));
        var unrelatedLoop = new TokenLoop(tlsLoop, createToken(Right.READ, "public."));
        admin.scaleStream("private.sealed", List.of(Bytes.ofUtf8("m")), List.of());
        admin.flushStream("private.sealed");
        Map<Message, Class<?>> resultTypes = Map.of(
                new Subscribe(segment.segmentId(), 0, Long.MIN_VALUE, Long.MAX_VALUE, null), TieredSlices.class,
                new Subscribe(segment.segmentId(), 1, Long.MIN_VALUE, Long.MAX_VALUE, null), SegmentEnd.class,
                new Request(1, new GetSegmentTails(List.of(segment.segmentId()))), SegmentTails.class);
        var writer = new TokenLoop(tlsLoop, createToken(Right.APPEND, "private."));
        var unrelatedWriter = new TokenLoop(tlsLoop, createToken(Right.APPEND, "public."));
        var lookup = new Request(
                1,
                new GetSuccessors(
                        admin.describeStream("private.sealed").stream().streamId(), segment.segmentId()));
        int port = secured.cluster.getPort(1);
        Service container = Service.ofContainer(segment.containerId());
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        do {
            assertThat(sendMessage(writer, port, container, lookup).join())
                    .isInstanceOfSatisfying(
                            SegmentList.class,
                            successors -> assertThat(successors.segments()).hasSize(2));
            assertThat(sendMessage(unrelatedWriter, port, container, lookup)
                            .join()
                            .toString())
                    .contains("PERMISSION_DENIED");
            resultTypes.forEach((message, resultType) -> {
                assertThat(sendMessage(reader, port, container, message).join()).isInstanceOf(resultType);
                assertThat(sendMessage(unrelatedLoop, port, container, message)
                                .join()
                                .toString())
                        .contains("PERMISSION_DENIED");
            });
        } while (System.nanoTime() - endNanos < 0);
    }

    @Test
    void refusesASubscriptionThatPrecedesItsSegment() {
        var unrelatedLoop = new TokenLoop(tlsLoop, createToken(Right.READ, "public."));
        long nextSegmentId = admin.createStream("private.earlier", StreamConfig.DEFAULT, List.of())
                        .segments()
                        .getFirst()
                        .segmentId()
                + 1;
        List<CompletableFuture<Message>> answers = admin.getClusterStatus().view().containers().stream()
                .map(container -> sendMessage(
                        unrelatedLoop,
                        secured.cluster.getPort(1),
                        Service.ofContainer(container.containerId()),
                        new Subscribe(nextSegmentId, 0, 0, Long.MAX_VALUE, null),
                        new GrantCredit(1 << 20)))
                .toList();
        SegmentInfo segment = admin.createStream("private.later", StreamConfig.DEFAULT, List.of())
                .segments()
                .getFirst();
        try (EventWriter writer = secured.connectAdmin().createWriter("private.later", WriterOptions.DEFAULT)) {
            writer.append(new byte[] {1}, new byte[] {2});
        }

        assertThat(segment.segmentId()).isEqualTo(nextSegmentId);
        assertThat(((Failure) answers.get(segment.containerId()).join()).code()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    @Test
    void refusesALargeFrameBeforeAuthenticationAndLongListsAfterIt() {
        int port = secured.cluster.getPort(1);
        var longList = new GetSegmentTails(Collections.nCopies(Limits.MAX_CLIENT_LIST_ELEMENTS + 1, 0L));

        assertThat(sendMessage(tlsLoop, port, Service.CONTROLLER, new ExpectCluster("x".repeat(2000)))
                        .join()
                        .toString())
                .contains("[1, 1024]");
        assertThat(sendMessage(new TokenLoop(tlsLoop, secured.adminToken), port, Service.CONTROLLER, longList)
                        .join()
                        .toString())
                .contains("list size=262145");
    }

    @Test
    void clientRefusesANodeOfAnotherCa(@TempDir Path directory) throws IOException {
        var otherAuthority = new ClusterAuthority(directory);
        otherAuthority.generateFiles(List.of());
        EventLoop loop = new TokenLoop(createLoop(Tls.createForClient(otherAuthority.getCaFile())), secured.adminToken);

        assertThat(sendMessage(loop, secured.cluster.getPort(1), Service.CONTROLLER, new Request(1, new GetView()))
                        .join()
                        .toString())
                .contains("TLS handshake");
        assertThatExceptionOfType(TierstreamException.class)
                .isThrownBy(() -> secured.cluster.connectClient(1))
                .withMessageContaining("requires TLS");
    }

    private Token createToken(Right right, String prefix) {
        return secured.createToken("tester", new Permission(right, prefix));
    }

    private EventLoop createLoop(@Nullable Tls tls) {
        var runtime = new NettyRuntime(secured.cluster.fatalErrors::add, tls);
        runtimes.add(runtime);
        return runtime.createLoop("matrix");
    }

    private Service getService(Service.Kind kind) {
        return new Service(
                kind,
                switch (kind) {
                    case CONTAINER, CONTAINER_LOG, FORWARDED_CONTAINER -> containerId;
                    case FORWARDED_CONTROLLER, FORWARDED_ICEBERG -> 1;
                    default -> 0;
                });
    }

    private Message fetchSlice(EventLoop loop, Slice slice) {
        return sendMessage(loop, secured.cluster.getPort(1), Service.HISTORY, new Request(1, new FetchSlice(slice)))
                .join();
    }

    private void assertOnlyAllowed(Token token, List<Set<String>> allowedGroups) {
        Set<String> allowed = new HashSet<>(ANY_TOKEN);
        allowedGroups.forEach(allowed::addAll);
        for (Service.Kind kind : Service.Kind.values()) {
            if (kind.isOpenToClients()) {
                assertRefused(
                        new TokenLoop(tlsLoop, token), getService(kind), allowed, true, ErrorCode.PERMISSION_DENIED);
                assertRefused(
                        new TokenLoop(tlsLoop, token), getService(kind), allowed, false, ErrorCode.PERMISSION_DENIED);
            }
        }
    }

    /** Sends each type that is not in {@code skippedTypes} on a connection of its own. */
    private void assertRefused(
            EventLoop loop, Service service, Set<String> skippedTypes, boolean inRequest, ErrorCode expectedCode) {
        Map<String, CompletableFuture<Message>> answers = new TreeMap<>();
        for (Class<?> type : SampleMessages.listTypes(Message.class)) {
            if (!skippedTypes.contains(type.getSimpleName())) {
                Message message = samples.createMessage(type);
                answers.put(
                        type.getSimpleName(),
                        sendMessage(
                                loop,
                                secured.cluster.getPort(1),
                                service,
                                inRequest ? new Request(1, message) : message));
            }
        }
        answers.forEach((typeName, answer) -> assertThat(answer.join())
                .as("type=%s on %s", typeName, service)
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.code())
                                .as("type=%s on %s: %s", typeName, service, failure)
                                .isEqualTo(expectedCode)));
    }

    /** Returns the first answer, without its envelope and payload. A closed connection gives a {@code CLOSED} failure. */
    private static CompletableFuture<Message> sendMessage(
            EventLoop loop, int port, Service service, Message... messages) {
        var answer = new CompletableFuture<Message>();
        loop.execute(() -> {
            Connection connection =
                    loop.connect(new Address(SecuredCluster.HOST, port), service, new ConnectionHandler() {
                        @Override
                        public void onMessage(Connection source, Message message) {
                            message.release();
                            source.close();
                            answer.complete(message instanceof Response response ? response.body() : message);
                        }

                        @Override
                        public void onClosed(Connection source) {
                            answer.complete(new Failure(ErrorCode.CLOSED, "the connection was closed"));
                        }
                    });
            List.of(messages).forEach(connection::send);
        });
        return answer.completeOnTimeout(new Failure(ErrorCode.TIMEOUT, "no answer"), 30, TimeUnit.SECONDS);
    }
}
