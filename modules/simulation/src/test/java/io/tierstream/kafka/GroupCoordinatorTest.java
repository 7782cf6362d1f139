package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.HeapLimit;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.DelegatingLoop;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.security.EdgeSecurity;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One static member, and listeners that each act as the coordinator of its group. */
class GroupCoordinatorTest {
    private static final String GROUP_ID = "readers";
    private static final String INSTANCE_ID = "instance";

    private final SimulatedListeners listeners = new SimulatedListeners(1, true);
    private final List<GroupRequests> coordinators =
            listeners.loops.stream().map(GroupRequests::new).toList();

    @Test
    void formerCoordinatorLoadsTheGroupAgainInsteadOfFencingItsMember() {
        syncGroup(0, joinGroup(0), 1);
        JoinGroupResponseData restarted = joinGroup(1);

        assertThat(commitOffset(0, restarted, TOPIC)).isEqualTo(Errors.NOT_COORDINATOR);
        assertThat(commitOffset(0, restarted, TOPIC)).isEqualTo(Errors.NONE);
    }

    @Test
    void currentCoordinatorFencesAReplacedMember() {
        JoinGroupResponseData replaced = joinGroup(0);
        syncGroup(0, replaced, 1);
        joinGroup(0);

        assertThat(commitOffset(0, replaced, TOPIC)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    @Test
    void restoredClusterRefusesThePositionOfAMemberThatKeptRunning() {
        JoinGroupResponseData member = joinGroup(0);
        syncGroup(0, member, 1);
        KafkaLoop restored = listeners.loops.get(1);
        listeners.awaitResult(listeners.sendBatch(1, 0, 0, List.of(0))); // Its clients keep the real cluster's id.
        ClusterView view = restored.getBrokers().view();
        restored.setView(new ClusterView("restored", view.version(), view.voters(), view.members(), view.containers()));

        assertThat(commitOffset(1, member, TOPIC)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void reportsAGenerationThatIsTooLargeToStore() {
        assertThat(syncGroup(0, joinGroup(0), 8 << 20)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }

    @Test
    void refusesOnlyTheUpdateThatIsTooLargePermanently() {
        var table = new TableHandle(listeners.client, 0, "kafka-group/other", 0, Duration.ofDays(1));

        List<CompletableFuture<String>> results = Stream.of(1, 2, 9 << 20, 3)
                .map(length -> table.updateEntries(
                                List.of(new TableEntry("key-" + length, Bytes.wrap(new byte[length]))))
                        .handle((_, error) -> error == null
                                ? "stored"
                                : ((TierstreamException) error).getCode().name()))
                .toList();

        assertThat(results.stream().map(listeners::awaitResult))
                .containsExactly("stored", "stored", "EVENT_TOO_LARGE", "UNAVAILABLE");
    }

    @Test
    void removesTheOffsetsOfDeletedTopics() {
        listeners.awaitResult(
                listeners.admin.createStream("deleted", StreamConfig.DEFAULT.withPartitions(1), List.of()));
        JoinGroupResponseData member = joinGroup(0);
        syncGroup(0, member, 1);
        commitOffset(0, member, TOPIC);
        assertThat(commitOffset(0, member, "deleted")).isEqualTo(Errors.NONE);
        listeners.awaitResult(listeners.admin.deleteStream("deleted"));

        assertThat(commitOffset(1, member, "deleted")).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        listeners.world.runFor(Duration.ofSeconds(1));

        assertThat(listeners
                        .awaitResult(TableHandle.fetchTable(listeners.client, 0, "kafka-group/" + GROUP_ID))
                        .entries())
                .extracting(TableEntry::key)
                .containsExactly(GroupSnapshot.TABLE_KEY, TOPIC + "/0");
    }

    @Test
    void answersARepeatedGroupOrPartitionOnce() {
        var description = (DescribeGroupsResponseData) sendRequest(0, createDescribeRequest(1_000));
        var offsets = (OffsetFetchResponseData) sendRequest(0, createOffsetFetch(1_000));

        assertThat(description.groups().size()).isOne();
        assertThat(offsets.topics().getFirst().partitions().size()).isOne();
    }

    /** Other requests hold the whole limit but one byte, so only the first of two simultaneous requests has capacity. */
    @Test
    void refusesResponsesBeyondTheLimitOnTheirHeap() {
        JoinGroupResponseData member = joinGroup(0);
        syncGroup(0, member, 1);
        commitOffset(0, member, TOPIC);
        HeapLimit heap = listeners.loops.getFirst().getHeap().groupResponses();
        heap.addBytes((32 << 20) - 1);

        for (AbstractRequest request : List.of(createDescribeRequest(1), createOffsetFetch(1))) {
            List<CompletableFuture<ApiMessage>> responses =
                    List.of(submitRequest(0, request), submitRequest(0, request));

            assertThat(responses.stream()
                            .map(listeners::awaitResult)
                            .map(response -> response instanceof DescribeGroupsResponseData description
                                    ? description.groups().getFirst().errorCode()
                                    : ((OffsetFetchResponseData) response).errorCode()))
                    .containsExactlyInAnyOrder(Errors.NONE.code(), Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
            listeners.world.runFor(Duration.ofSeconds(1));
            assertThat(heap.hasCapacity(1)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"UNAUTHENTICATED, NOT_COORDINATOR", "PERMISSION_DENIED, GROUP_AUTHORIZATION_FAILED"})
    void refusedUpdateFailsTheUpdatesOfAnotherTokenRetryably(ErrorCode code, Errors expectedOwnError) {
        List<TableEntry> entries = List.of(new TableEntry(TOPIC + "/0", null));

        List<CompletableFuture<Void>> updates = listeners.awaitResult(listeners.callListener(
                0,
                valid -> new GroupCoordinator(valid).useGroup(GROUP_ID, group -> {
                    CompletableFuture<Void> refused = group.storeOffsets(createRefusedTokenContext(code), entries);
                    CompletableFuture<Void> waiting = group.storeOffsets(valid, entries);
                    CompletableFuture<Void> later =
                            refused.exceptionallyCompose(_ -> group.storeOffsets(valid, entries));
                    return CompletableFuture.completedFuture(List.of(refused, waiting, later));
                })));

        assertThat(updates.stream().map(this::awaitGroupError))
                .containsExactly(expectedOwnError, Errors.NOT_COORDINATOR, Errors.NOT_COORDINATOR);
    }

    @Test
    void loadWithARevokedTokenFailsTheRequestOfAnotherTokenRetryably() {
        CompletableFuture<?> request = listeners.callListener(0, valid -> {
            var coordinator = new GroupCoordinator(createRefusedTokenContext(ErrorCode.UNAUTHENTICATED));
            var _ = coordinator.useGroup(GROUP_ID, CompletableFuture::completedFuture);
            coordinator.setTokenContext(valid);
            return coordinator.useGroup(GROUP_ID, CompletableFuture::completedFuture);
        });

        assertThat(awaitGroupError(request)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    private Errors awaitGroupError(CompletableFuture<?> result) {
        return listeners.awaitResult(result.handle((_, error) -> error == null
                ? Errors.NONE
                : KafkaErrors.convertGroupError(error).error()));
    }

    /** Returns a token context on the first listener's event loop, all of whose requests fail with {@code code}. */
    private TokenContext createRefusedTokenContext(ErrorCode code) {
        KafkaLoop original = listeners.loops.getFirst();
        var loop = new KafkaLoop(
                original.getConfig(),
                new RefusingLoop(original.getEventLoop(), code),
                Runnable::run,
                new ReadMemory(1 << 20),
                original.getHeap());
        loop.setView(original.getBrokers().view());
        return loop.getTokenContext(EdgeSecurity.DISABLED.authenticate(null));
    }

    private record RefusingLoop(EventLoop loop, ErrorCode code) implements DelegatingLoop {
        @Override
        public Connection connect(Address address, Service service, ConnectionHandler handler) {
            return loop.connect(address, service, new ConnectionHandler() {
                @Override
                public void onMessage(Connection connection, Message message) {
                    message.release();
                    if (message instanceof Response response) {
                        handler.onMessage(
                                connection, new Response(response.requestId(), new Failure(code, "injected")));
                    }
                }

                @Override
                public void onClosed(Connection connection) {
                    handler.onClosed(connection);
                }
            });
        }
    }

    private static AbstractRequest createDescribeRequest(int repeatCount) {
        return new DescribeGroupsRequest.Builder(
                        new DescribeGroupsRequestData().setGroups(Collections.nCopies(repeatCount, GROUP_ID)))
                .build((short) 4);
    }

    private static AbstractRequest createOffsetFetch(int repeatCount) {
        var topic =
                new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(Collections.nCopies(repeatCount, 0));
        var data = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
        return OffsetFetchRequest.parse(MessageUtil.toByteBufferAccessor(data, (short) 5), (short) 5);
    }

    private JoinGroupResponseData joinGroup(int listenerIndex) {
        var request = new JoinGroupRequestData()
                .setGroupId(GROUP_ID)
                .setGroupInstanceId(INSTANCE_ID)
                .setSessionTimeoutMs(45_000)
                .setProtocolType("consumer");
        request.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        return (JoinGroupResponseData) sendRequest(listenerIndex, new JoinGroupRequest(request, (short) 5));
    }

    private Errors syncGroup(int listenerIndex, JoinGroupResponseData member, int assignmentBytes) {
        var assignment = new SyncGroupRequestAssignment()
                .setMemberId(member.memberId())
                .setAssignment(new byte[assignmentBytes]);
        var request = new SyncGroupRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())
                .setAssignments(List.of(assignment));
        var response = (SyncGroupResponseData) sendRequest(listenerIndex, new SyncGroupRequest(request, (short) 3));
        return Errors.forCode(response.errorCode());
    }

    private Errors commitOffset(int listenerIndex, JoinGroupResponseData member, String topic) {
        var offsets = new OffsetCommitRequestTopic()
                .setName(topic)
                .setPartitions(List.of(new OffsetCommitRequestPartition()));
        var request = new OffsetCommitRequestData()
                .setTopics(List.of(offsets))
                .setGroupId(GROUP_ID)
                .setGroupInstanceId(INSTANCE_ID)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId());
        var response =
                (OffsetCommitResponseData) sendRequest(listenerIndex, new OffsetCommitRequest(request, (short) 7));
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private ApiMessage sendRequest(int listenerIndex, AbstractRequest request) {
        return listeners.awaitResult(submitRequest(listenerIndex, request));
    }

    private CompletableFuture<ApiMessage> submitRequest(int listenerIndex, AbstractRequest request) {
        var header = new RequestHeader(request.apiKey(), request.version(), "client", 0);
        return coordinators
                .get(listenerIndex)
                .submitRequest(
                        EdgeSecurity.DISABLED.authenticate(null),
                        header,
                        "host",
                        request,
                        ClientKind.OTHER,
                        ChangeGuard.NONE);
    }
}
