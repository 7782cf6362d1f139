package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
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
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A listener whose clock is almost an hour fast resolves relative times with the cluster time. */
class RelativeTimeTest {
    private static final String EVENT = "recent-event";

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));

    private HttpLoop httpLoop;
    private Router router;
    private long clusterOffsetMicros;

    @BeforeEach
    void startListenerAndAppend() {
        world.runFor(Duration.ofSeconds(20));
        SimulatedProcess listener = world.startProcess("listener");
        EventLoop loop = listener.createEventLoop();
        clusterOffsetMicros = loop.getWallTimeMicros() - loop.getNanos() / 1000;
        listener.jumpWallClock(Duration.ofHours(1).minusSeconds(5));
        var self = new NodeInfo(1, 1, cluster.getAddresses().getFirst(), "zone", List.of(NodeInfo.Role.STORE), 1);
        var config = new HttpConfig(self, "127.0.0.1", 1, 1);
        router = new Router(config, EdgeSecurity.DISABLED, new NodeMonitor(self, loop, loop));
        httpLoop = new HttpLoop(config, loop, loop, new ReadMemory(1 << 30), new ResponseMemory(1 << 20));
        Duration timeout = Duration.ofMinutes(1);
        CompletableFuture<ClusterView> view =
                new ClusterClient(loop, cluster.getAddresses(), timeout).fetchView(timeout);
        world.runUntil(view::isDone, timeout);
        httpLoop.setView(view.join());
        assertThat(exchangeText("PUT /v1/streams/fleet", "{}")).startsWith("HTTP/1.1 201");
        assertThat(exchangeText("POST /v1/streams/fleet/events?key=k", EVENT)).startsWith("HTTP/1.1 200");
    }

    @Test
    void truncationKeepsRecentEvents() {
        assertThat(exchangeText("POST /v1/streams/fleet/truncate", "{\"before\": \"1h\"}"))
                .startsWith("HTTP/1.1 200");

        assertThat(exchangeText("GET /v1/streams/fleet/events", "")).contains(EVENT);
    }

    @Test
    void readIsRefusedUntilTheClusterTimeIsKnownAndThenFindsRecentEvents() {
        assertThat(exchangeText("GET /v1/streams/fleet/events?from=30m", "")).startsWith("HTTP/1.1 503");

        router.setClusterTimeOffset(clusterOffsetMicros);

        assertThat(exchangeText("GET /v1/streams/fleet/events?from=30m", "")).contains(EVENT);
        assertThat(exchangeText("GET /v1/streams/fleet/events?to=30m", ""))
                .startsWith("HTTP/1.1 200")
                .doesNotContain(EVENT);
    }

    /** Returns what the listener answers within 10 s. */
    private String exchangeText(String methodAndPath, String body) {
        var channel = new EmbeddedChannel();
        new HttpConnection(httpLoop, channel, router).install(null);
        channel.writeInbound(Unpooled.copiedBuffer(
                "%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(methodAndPath, body.length(), body), UTF_8));
        world.runFor(Duration.ofSeconds(10));
        String response = channel.outboundMessages().stream()
                .map(buffer -> ((ByteBuf) buffer).toString(UTF_8))
                .collect(Collectors.joining());
        channel.finishAndReleaseAll();
        return response;
    }
}
