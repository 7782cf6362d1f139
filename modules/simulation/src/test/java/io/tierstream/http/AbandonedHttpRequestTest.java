package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.GroupStart;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.Groups;
import io.tierstream.protocol.message.GroupMessage.ListGroups;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A request whose client may have timed out changes nothing. */
class AbandonedHttpRequestTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));
    private final ClusterClient client =
            new ClusterClient(world.startProcess("admin").createEventLoop(), cluster.getAddresses(), TIMEOUT);
    private final AdminOperations admin = new AdminOperations(client);
    private final SimulatedProcess listener = world.startProcess("listener");
    private final EmbeddedChannel channel = new EmbeddedChannel();

    private HttpLoop httpLoop;
    private Router router;
    private List<Object> initialState;

    static Stream<String> listAdminRequests() {
        return Stream.of(
                formatRequest("PUT /v1/streams/new", "{}"),
                formatRequest("DELETE /v1/streams/fleet", ""),
                formatRequest("PATCH /v1/streams/fleet", "{\"retention_ms\": 3600000}"),
                formatRequest("POST /v1/streams/fleet/truncate", "{\"before\": \"2020-01-01\"}"),
                formatRequest("POST /v1/streams/fleet/scale", "{\"split_at\": [\"m\"]}"),
                formatRequest("PUT /v1/streams/fleet/groups/audit", "{\"from\": \"tail\"}"),
                formatRequest("DELETE /v1/streams/fleet/groups/audit", ""));
    }

    static Stream<String> listRequests() {
        return Stream.concat(
                listAdminRequests(),
                Stream.of(
                        formatRequest("POST /v1/streams/fleet/events?key=k", "1\n"),
                        formatRequest(
                                "POST /v1/streams/fleet/events?key=k&writer_id=w&sequence_field=n", "{\"n\":1}")));
    }

    @BeforeEach
    void startListener() {
        world.runFor(Duration.ofSeconds(20));
        awaitResult(admin.createStream("fleet", StreamConfig.DEFAULT, List.of()));
        awaitResult(
                new GroupOperations(client, client.getLoop()).resetGroup("fleet", "audit", GroupStart.Boundary.START));
        EventLoop loop = listener.createEventLoop();
        var self = new NodeInfo(1, 1, cluster.getAddresses().getFirst(), "zone", List.of(NodeInfo.Role.STORE), 1);
        var config = new HttpConfig(self, "127.0.0.1", 1, 1);
        router = new Router(config, EdgeSecurity.DISABLED, new NodeMonitor(self, loop, loop));
        httpLoop = new HttpLoop(config, loop, loop, new ReadMemory(1 << 20), new ResponseMemory(1 << 20));
        httpLoop.setView(awaitResult(client.fetchView(TIMEOUT)));
        new HttpConnection(httpLoop, channel, router).install(null);
        initialState = describeState();
    }

    @AfterEach
    void closeConnection() {
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @MethodSource("listAdminRequests")
    void ignoresARequestThatIsFollowedByTheClose(String request) {
        channel.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
        channel.close();
        world.runFor(Duration.ofSeconds(5));

        assertThat(describeState()).isEqualTo(initialState);
    }

    @ParameterizedTest
    @MethodSource("listRequests")
    void refusesARequestThatWaitedThroughAPause(String request) {
        pauseListener();
        world.runFor(Duration.ofMillis(100));
        channel.writeInbound(Unpooled.copiedBuffer(request, UTF_8));

        assertRefusedAndRepeatable(request);
    }

    @ParameterizedTest
    @MethodSource("listAdminRequests")
    void refusesARequestThatWasPausedInItsLookup(String request) {
        channel.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
        pauseListener();

        assertRefusedAndRepeatable(request);
    }

    @ParameterizedTest
    @MethodSource("listAdminRequests")
    void refusesARequestWhoseNodeWasCutOff(String request) {
        world.getNetwork().partition(List.of(listener.getAddress()), cluster.getAddresses());
        channel.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
        world.runFor(Duration.ofSeconds(6));
        world.getNetwork().heal();

        assertRefusedAndRepeatable(request);
    }

    @Test
    void repeatsNoScaleAfterItsClientHasLeft() {
        var sent = new AtomicBoolean();
        world.getNetwork().addObserver((_, _, _, message) -> {
            if (message.toString().contains("ScaleStream") && !sent.getAndSet(true)) {
                channel.close();
            }
        });
        channel.writeInbound(
                Unpooled.copiedBuffer(formatRequest("POST /v1/streams/fleet/scale", "{\"split_at\": [\"m\"]}"), UTF_8));
        world.runFor(Duration.ofSeconds(10));

        assertThat(sent).as("the first attempt, which only fetches a deadline").isTrue();
        assertThat(describeState()).isEqualTo(initialState);
    }

    private void pauseListener() {
        listener.pause();
        world.runFor(Duration.ofSeconds(3));
        listener.resume();
    }

    private void assertRefusedAndRepeatable(String request) {
        assertThat(awaitResponse(channel)).startsWith("HTTP/1.1 503");
        world.runFor(Duration.ofSeconds(2));
        assertThat(describeState()).isEqualTo(initialState);

        var repeat = new EmbeddedChannel();
        new HttpConnection(httpLoop, repeat, router).install(null);
        repeat.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
        assertThat(awaitResponse(repeat)).startsWith("HTTP/1.1 20");
        repeat.finishAndReleaseAll();
        assertThat(describeState()).isNotEqualTo(initialState);
    }

    private String awaitResponse(EmbeddedChannel connection) {
        world.runUntil(() -> !connection.outboundMessages().isEmpty(), TIMEOUT);
        return ((ByteBuf) connection.outboundMessages().element()).toString(UTF_8);
    }

    private List<Object> describeState() {
        return awaitResult(admin.listStreams()).stream()
                .map(stream -> describeStream(stream.name()))
                .toList();
    }

    private Object describeStream(String name) {
        Layout layout = awaitResult(admin.getLayout(name));
        var listing = new ListGroups(layout.stream().streamId());
        return List.of(
                layout,
                awaitResult(admin.describeStream(name)).eventCount(),
                awaitResult(client.callContainer(layout.homeContainerId(), listing, Groups.class)));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    private static String formatRequest(String methodAndPath, String body) {
        return "%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(methodAndPath, body.length(), body);
    }
}
