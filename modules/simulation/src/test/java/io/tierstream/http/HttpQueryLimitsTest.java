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
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of lookups, and the work of lag queries after their timeout. */
class HttpQueryLimitsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String STREAM_NAME = "fleet";
    private static final List<Bytes> SPLIT_KEYS = List.of(Bytes.ofUtf8("b"), Bytes.ofUtf8("c"));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("listener");
    private final EventLoop loop = process.createEventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));
    private final NodeInfo node =
            new NodeInfo(1, 1, cluster.getAddresses().getFirst(), "zone", List.of(NodeInfo.Role.STORE), 1);
    private final HttpConfig config = new HttpConfig(node, "127.0.0.1", 1, 1);
    private final ReadMemory readMemory = new ReadMemory(1 << 20);
    private final HttpLoop httpLoop = new HttpLoop(config, loop, loop, readMemory, new ResponseMemory(1 << 20));
    private final Router router = new Router(config, EdgeSecurity.DISABLED, new NodeMonitor(node, loop, loop));
    private final ClusterClient client = new ClusterClient(loop, cluster.getAddresses(), TIMEOUT);
    private final AdminOperations admin = new AdminOperations(client);
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    @BeforeEach
    void startCluster() {
        router.setClusterTimeOffset(loop.getWallTimeMicros() - loop.getNanos() / 1000);
        world.runFor(Duration.ofSeconds(20));
        httpLoop.setView(awaitResult(client.fetchView(TIMEOUT)));
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void refusesLookupsWhosePagesExceedTheReadMemoryWhileOneContainerIsUnreachable() {
        Layout layout = awaitResult(admin.createStream(STREAM_NAME, StreamConfig.DEFAULT, SPLIT_KEYS));
        int containerId = layout.segments().getLast().containerId();
        assertThat(containerId).isNotEqualTo(layout.segments().getFirst().containerId());
        assertThat(awaitResponse(startRequest("POST /v1/streams/fleet/events?key=a", "1".repeat(300_000))))
                .startsWith("HTTP/1.1 200");
        var address = Objects.requireNonNull(client.getViewTracker().getView().findOwnerAddress(containerId));
        world.getNetwork().blockService(address, Service.ofContainer(containerId));

        List<EmbeddedChannel> lookups =
                Stream.generate(this::startLookup).limit(20).toList();
        world.runFor(Duration.ofMillis(200));

        // The limit of 2 MiB is exceeded by the seventh page.
        assertThat(lookups.stream().filter(lookup -> !lookup.outboundMessages().isEmpty()))
                .hasSize(13)
                .allMatch(lookup -> awaitResponse(lookup).startsWith("HTTP/1.1 429"));
        lookups.forEach(EmbeddedChannel::close);
        world.getNetwork().unblockService(address, Service.ofContainer(containerId));
        world.runFor(Duration.ofSeconds(10));
        readMemory.openShare(loop, loop).addOutputBytes(readMemory.getLimitBytes());
        assertThat(readMemory.isOverLimit()).as("a page is still counted").isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"scrape", "listing", "description"})
    void lagQueryStopsFollowingTheLineageWhenItEnds(String kind) {
        Layout layout = awaitResult(admin.createStream(STREAM_NAME, StreamConfig.DEFAULT, List.of()));
        for (int index = 0; index < 40; index++) {
            createGroup("stopped-" + index);
        }
        for (int count = 0; count < 100; count++) {
            awaitResult(admin.scaleStream(STREAM_NAME, SPLIT_KEYS, List.of()));
            awaitResult(admin.scaleStream(STREAM_NAME, List.of(), SPLIT_KEYS));
        }
        createGroup("working");
        world.getNetwork().setLatency(Latency.between(Duration.ofMillis(20), Duration.ofMillis(25)));

        switch (kind) {
            case "scrape" ->
                assertThat(new String(awaitResult(createMonitor(layout).collectMetrics()), UTF_8))
                        .contains("group=\"working\"")
                        .doesNotContain("group=\"stopped");
            case "listing" ->
                assertThat(awaitResponse(startRequest("GET /v1/streams/fleet/groups?lag", "")))
                        .contains("{\"lag_event_count\":0,\"member_count\":0,\"name\":\"working\"}");
            default -> {
                EmbeddedChannel channel = startRequest("GET /v1/streams/fleet/groups/stopped-0", "");
                world.runFor(Duration.ofSeconds(1));
                channel.close();
            }
        }

        world.runFor(Duration.ofMillis(200));
        var requestCount = new AtomicInteger();
        world.getNetwork().addObserver((source, _, _, message) -> {
            if (source.equals(process.getAddress())
                    && message instanceof Request request
                    && request.body() instanceof GetSegmentTails) {
                requestCount.incrementAndGet();
            }
        });
        world.runFor(Duration.ofSeconds(1));
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void scrapeReportsAGroupAtTheTailAfterManyStoppedGroups() {
        Layout layout = awaitResult(admin.createStream(STREAM_NAME, StreamConfig.DEFAULT, List.of()));
        for (int index = 0; index < 250; index++) {
            createGroup("stopped-" + index);
        }
        for (int count = 0; count < 100; count++) {
            awaitResult(admin.scaleStream(STREAM_NAME, SPLIT_KEYS, List.of()));
            awaitResult(admin.scaleStream(STREAM_NAME, List.of(), SPLIT_KEYS));
        }
        createGroup("working");
        world.getNetwork().setLatency(Latency.between(Duration.ofMillis(10), Duration.ofMillis(12)));

        assertThat(new String(awaitResult(createMonitor(layout).collectMetrics()), UTF_8).lines())
                .anyMatch(line -> line.startsWith("tierstream_group_lag_events") && line.contains("\"working\""));
    }

    private void createGroup(String name) {
        awaitResult(new GroupOperations(client, loop).resetGroup(STREAM_NAME, name, GroupStart.Boundary.TAIL));
    }

    /** Returns the monitor of the node that has the groups of {@code layout}. */
    private NodeMonitor createMonitor(Layout layout) {
        ClusterView view = awaitResult(client.fetchView(TIMEOUT));
        int nodeId = view.containers().get(layout.homeContainerId()).nodeId();
        var monitor =
                new NodeMonitor(Objects.requireNonNull(view.findMember(nodeId)).node(), loop, loop);
        monitor.onViewChanged(view);
        world.runFor(Duration.ofMillis(1));
        return monitor;
    }

    private EmbeddedChannel startLookup() {
        return startRequest("GET /v1/streams/fleet/events?latest=true", "");
    }

    private EmbeddedChannel startRequest(String methodAndPath, String body) {
        var channel = new EmbeddedChannel();
        channels.add(channel);
        new HttpConnection(httpLoop, channel, router).install(null);
        String head = methodAndPath + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n";
        channel.writeInbound(Unpooled.copiedBuffer(head + body, UTF_8));
        return channel;
    }

    private String awaitResponse(EmbeddedChannel channel) {
        world.runUntil(() -> !channel.outboundMessages().isEmpty(), TIMEOUT);
        var response = new StringBuilder();
        channel.outboundMessages().forEach(buffer -> response.append(((ByteBuf) buffer).toString(UTF_8)));
        return response.toString();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }
}
