package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timeouts of a connection's input and output, on a simulated clock. */
class HttpTimeoutTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final EmbeddedChannel channel = new EmbeddedChannel();

    private HttpLoop httpLoop;
    private Router router;

    @BeforeEach
    void openConnection() {
        SimulatedProcess process = world.startProcess("node");
        EventLoop loop = process.createEventLoop();
        var self = new NodeInfo(1, 1, process.getAddress(), "zone", List.of(NodeInfo.Role.STORE), 1);
        var config = new HttpConfig(self, "127.0.0.1", 1, 1);
        router = new Router(config, EdgeSecurity.DISABLED, new NodeMonitor(self, loop, loop));
        httpLoop = new HttpLoop(config, loop, loop, new ReadMemory(1 << 20), new ResponseMemory(1 << 20));
        new HttpConnection(httpLoop, channel, router).install(null);
    }

    @AfterEach
    void closeConnection() {
        channel.finishAndReleaseAll();
    }

    @Test
    void closesAConnectionWhoseFirstHeadersArriveTooSlowly() {
        sendText("GET /healthz HTTP/1.1\r\n");
        world.runFor(Duration.ofSeconds(9));
        sendText("Host: localhost\r\n");
        world.runFor(Duration.ofSeconds(4));
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesAnIdleConnection() {
        sendText("GET /healthz HTTP/1.1\r\n\r\n");
        world.runFor(Duration.ofSeconds(59));
        assertThat(channel.isOpen()).isTrue();
        world.runFor(Duration.ofSeconds(4));
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void refusesAStalledBody() {
        sendText("PUT /v1/streams/s HTTP/1.1\r\nContent-Length: 2\r\n\r\n{");
        world.runFor(Duration.ofSeconds(59));
        assertThat(channel.outboundMessages()).isEmpty();
        world.runFor(Duration.ofSeconds(4));
        assertThat(((ByteBuf) channel.outboundMessages().element()).toString(UTF_8))
                .startsWith("HTTP/1.1 408");
        world.runFor(Duration.ofSeconds(13));
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesConnectionsWithLongRequestLinesBeyondTheBudgetUntilOthersClose() {
        List<EmbeddedChannel> channels =
                Stream.generate(this::sendIncompleteLongLine).limit(400).toList();
        sendText("GET /healthz HTTP/1.1\r\n\r\n");

        assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSizeBetween(100, 250);
        assertThat(((ByteBuf) channel.outboundMessages().element()).toString(UTF_8))
                .startsWith("HTTP/1.1 200");
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        EmbeddedChannel later = sendIncompleteLongLine();
        assertThat(later.isOpen()).isTrue();
        later.finishAndReleaseAll();
    }

    /** The output sizes are below and above the high water mark. */
    @ParameterizedTest
    @CsvSource({"keep-alive, 100000", "close, 100000", "keep-alive, 8000000"})
    void closesAConnectionWithOutputOnlyAfterItsClientStopsReading(String connectionHeader, int outputBytes) {
        var slow = new EmbeddedChannel() {
            @Override
            protected void doWrite(ChannelOutboundBuffer output) {}
        };
        new HttpConnection(httpLoop, slow, router).install(null);
        slow.writeInbound(
                Unpooled.copiedBuffer("GET /healthz HTTP/1.1\r\nConnection: " + connectionHeader + "\r\n\r\n", UTF_8));
        slow.pipeline().firstContext().writeAndFlush(Unpooled.wrappedBuffer(new byte[outputBytes]));
        for (int readCount = 0; readCount < 4; readCount++) {
            world.runFor(Duration.ofSeconds(50));
            assertThat(slow.isOpen()).isTrue();
            slow.unsafe().outboundBuffer().removeBytes(1);
        }
        world.runFor(Duration.ofSeconds(59));
        assertThat(slow.isOpen()).isTrue();
        world.runFor(Duration.ofSeconds(6));
        assertThat(slow.isOpen()).isFalse();
    }

    private EmbeddedChannel sendIncompleteLongLine() {
        var other = new EmbeddedChannel();
        new HttpConnection(httpLoop, other, router).install(null);
        other.writeInbound(Unpooled.copiedBuffer("GET /" + "a".repeat(120_000), UTF_8));
        return other;
    }

    private void sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    }
}
