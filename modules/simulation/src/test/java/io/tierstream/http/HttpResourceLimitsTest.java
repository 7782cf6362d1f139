package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpResourceLimitsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String APPEND = "POST /v1/streams/fleet/events?key=" + "k".repeat(1000);
    private static final String BODY = "1\n".repeat(2000);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final EventLoop loop = world.startProcess("listener").createEventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(64 << 20)));
    private final NodeInfo node =
            new NodeInfo(1, 1, cluster.getAddresses().getFirst(), "zone", List.of(NodeInfo.Role.STORE), 1);
    private final HttpConfig config = new HttpConfig(node, "127.0.0.1", 1, 1);
    private final HttpLoop httpLoop =
            new HttpLoop(config, loop, loop, new ReadMemory(1 << 20), new ResponseMemory(1 << 20));
    private final Router router = new Router(config, EdgeSecurity.DISABLED, new NodeMonitor(node, loop, loop));
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    @BeforeEach
    void createStreamAndFillBudget() {
        router.setClusterTimeOffset(loop.getWallTimeMicros() - loop.getNanos() / 1000);
        new ClusterClient(loop, cluster.getAddresses(), TIMEOUT)
                .fetchView(TIMEOUT)
                .thenAccept(httpLoop::setView);
        world.runFor(Duration.ofSeconds(20));
        assertThat(awaitResponse(startRequest("PUT /v1/streams/fleet", 0))).startsWith("HTTP/1.1 201");
        httpLoop.getInputBudget().addBytes(httpLoop.getInputBudget().getLimitBytes() - (1 << 20));
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void appendsABodyWhoseRecordsExceedTheBudgetInBatches() {
        EmbeddedChannel upload = sendBurst(1).getFirst();

        world.runUntil(
                () -> httpLoop.getInputBudget().findLimitFailure() != null
                        || !upload.outboundMessages().isEmpty(),
                TIMEOUT);

        assertThat(httpLoop.getInputBudget().findLimitFailure()).isNull();
        assertThat(awaitResponse(upload)).startsWith("HTTP/1.1 200").contains(":2000");
    }

    @Test
    void refusesTheUploadsOfABurstThatExceedTheBudget() {
        List<EmbeddedChannel> uploads = sendBurst(8);

        assertThat(awaitResponse(uploads.getLast()))
                .startsWith("HTTP/1.1 429")
                .contains("\"acknowledged_count\":0", "\"uncertain_count\":0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/segments", "/files", "/groups", "/groups/audit"})
    void reportOfAWideStreamWaitsForMemoryAndIsThenRefused(String path) {
        createWideStream();
        var otherReport = new CompletableFuture<Boolean>();
        occupyLargeReports(otherReport);

        EmbeddedChannel refused = startRequest("GET /v1/streams/wide" + path, 0);
        assertThat(awaitResponse(startRequest("GET /v1/streams/fleet", 0))).startsWith("HTTP/1.1 200");
        assertThat(awaitResponse(refused)).startsWith("HTTP/1.1 429");

        EmbeddedChannel delayed = startRequest("GET /v1/streams/wide" + path, 0);
        world.runFor(Duration.ofSeconds(1));
        assertThat(delayed.outboundMessages()).isEmpty();
        otherReport.complete(true);
        assertThat(awaitResponse(delayed)).startsWith(path.endsWith("audit") ? "HTTP/1.1 404" : "HTTP/1.1 200");
    }

    @Test
    void refusesLargeResponsesWhileUnreadOnesFillTheMemory() {
        createWideStream();
        List<ChannelPromise> pendingWrites = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            startRequest("GET /v1/streams/wide/segments", 0).pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                    ReferenceCountUtil.release(message);
                    pendingWrites.add(promise);
                }
            });
        }
        world.runFor(Duration.ofSeconds(1));

        assertThat(awaitResponse(startRequest("GET /v1/streams/wide/segments", 0)))
                .startsWith("HTTP/1.1 429");
        assertThat(awaitResponse(startRequest("GET /v1/streams/fleet/segments", 0)))
                .startsWith("HTTP/1.1 200");
        pendingWrites.forEach(ChannelPromise::trySuccess);
        assertThat(awaitResponse(startRequest("GET /v1/streams/wide/segments", 0)))
                .startsWith("HTTP/1.1 200");
    }

    private void createWideStream() {
        String body = "{\"routing\": \"partitioned\", \"partition_count\": 400}";
        EmbeddedChannel creation = startRequest("PUT /v1/streams/wide", body.length());
        creation.writeInbound(Unpooled.copiedBuffer(body, UTF_8));
        assertThat(awaitResponse(creation)).startsWith("HTTP/1.1 201");
    }

    /** Reserves all memory for large reports until {@code report} completes. */
    private void occupyLargeReports(CompletableFuture<Boolean> report) {
        var channel = new EmbeddedChannel();
        channels.add(channel);
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        var exchange = new Exchange(httpLoop, new HttpConnection(httpLoop, channel, router), channel, request, 0);
        httpLoop.getLargeReports().submitReport(exchange, Runtime.getRuntime().maxMemory(), () -> report, _ -> {});
    }

    private List<EmbeddedChannel> sendBurst(int uploadCount) {
        List<EmbeddedChannel> uploads = Stream.generate(() -> startRequest(APPEND, BODY.length()))
                .limit(uploadCount)
                .toList();
        world.runFor(Duration.ofSeconds(1));
        uploads.forEach(upload -> upload.writeInbound(Unpooled.copiedBuffer(BODY, UTF_8)));
        return uploads;
    }

    private EmbeddedChannel startRequest(String methodAndPath, int contentLength) {
        var channel = new EmbeddedChannel();
        channels.add(channel);
        new HttpConnection(httpLoop, channel, router).install(null);
        String head = methodAndPath + " HTTP/1.1\r\nContent-Length: " + contentLength + "\r\n\r\n";
        channel.writeInbound(Unpooled.copiedBuffer(head, UTF_8));
        return channel;
    }

    private String awaitResponse(EmbeddedChannel channel) {
        world.runUntil(() -> !channel.outboundMessages().isEmpty(), TIMEOUT);
        var response = new StringBuilder();
        channel.outboundMessages().forEach(buffer -> response.append(((ByteBuf) buffer).toString(UTF_8)));
        return response.toString();
    }
}
