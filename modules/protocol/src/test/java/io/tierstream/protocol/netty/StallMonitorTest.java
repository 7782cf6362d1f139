package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.protocol.runtime.EventLoop;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The timeout and the memory limit of stalled sockets, on a manual clock. */
class StallMonitorTest {
    private final Deque<Runnable> timers = new ArrayDeque<>();
    private long nowNanos;
    private final StallMonitor monitor = new StallMonitor((EventLoop) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, (loop, method, arguments) -> {
                if (method.getName().equals("getNanos")) {
                    return nowNanos;
                }
                timers.add((Runnable) arguments[1]);
                return null;
            }));

    @Test
    void closesOnlyTheSocketWhoseFrameHasStalledFor30Seconds() {
        EmbeddedChannel stalled = receiveIncompleteFrame(1);
        EmbeddedChannel slow = receiveIncompleteFrame(1);
        EmbeddedChannel idle = receiveIncompleteFrame(0);
        EmbeddedChannel paused = receiveIncompleteFrame(1);
        paused.config().setAutoRead(false);
        advanceSeconds(0);
        advanceSeconds(30);
        assertThat(stalled.isOpen()).isTrue();

        slow.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        advanceSeconds(1);
        assertThat(stalled.isOpen()).isFalse();
        assertThat(List.of(slow, idle, paused)).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void closesASocketWhoseOutputIsUnreadFor30Seconds() {
        var unread = new EmbeddedChannel() {
            @Override
            protected void doWrite(ChannelOutboundBuffer output) {}
        };
        unread.pipeline().addLast(new EdgeBacklog(monitor, unread, () -> 0));
        ByteBuf response = Unpooled.wrappedBuffer(new byte[100]);
        unread.writeAndFlush(response);
        advanceSeconds(0);
        advanceSeconds(31);
        assertThat(unread.isOpen()).isFalse();
        assertThat(response.refCnt()).isZero();
        advanceSeconds(1);
        assertThat(timers).isEmpty();
    }

    /** The peer reads too little for the kernel to report the socket as writable. */
    @ParameterizedTest
    @EnumSource
    void closesASocketOnlyAfterItsSlowPeerStopsReading(SocketProvider provider) throws Exception {
        assumeTrue(provider == SocketProvider.NIO || provider == SocketProvider.getDefault());
        var group = new MultiThreadIoEventLoopGroup(1, provider.createIoHandlerFactory());
        try (var listener = new ServerSocket()) {
            listener.setReceiveBufferSize(8 << 10);
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Channel channel = provider.createChannel();
            channel.pipeline().addLast(new EdgeBacklog(monitor, channel, () -> 0));
            group.register(channel).sync();
            channel.connect(listener.getLocalSocketAddress()).sync();
            try (Socket peer = listener.accept()) {
                peer.setSoTimeout(60_000);
                channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
                peer.getInputStream().skipNBytes(1 << 20); // Lets the kernel enlarge the send buffer.
                for (int readCount = 0; readCount < 7; readCount++) {
                    peer.getInputStream().skipNBytes(32 << 10);
                    group.schedule(() -> advanceSeconds(11), 250, TimeUnit.MILLISECONDS)
                            .sync();
                    assertThat(channel.isOpen()).isTrue();
                }
                for (int checkCount = 0; checkCount < 40 && channel.isOpen(); checkCount++) {
                    group.schedule(() -> advanceSeconds(31), 250, TimeUnit.MILLISECONDS)
                            .sync();
                }
                assertThat(channel.isOpen()).isFalse();
            }
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void closesTheLongestStalledSocketAboveTheLoopLimit() {
        long frameBytes = StallMonitor.MAX_LOOP_BACKLOG_BYTES / 2;
        EmbeddedChannel oldest = receiveIncompleteFrame(frameBytes);
        advanceSeconds(1);
        EmbeddedChannel newer = receiveIncompleteFrame(frameBytes);
        advanceSeconds(1);
        assertThat(oldest.isOpen()).isTrue();

        EmbeddedChannel newest = receiveIncompleteFrame(1);
        advanceSeconds(1);
        assertThat(oldest.isOpen()).isFalse();
        assertThat(List.of(newer, newest)).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void limitsALoopToWhatOtherLoopsLeaveOrAnEqualShare() {
        var budget = new BacklogBudget();
        budget.setLimitBytes(100);

        assertThat(budget.updateBacklog(0, 90)).isEqualTo(100);
        assertThat(budget.updateBacklog(0, 30)).isEqualTo(50);
        assertThat(budget.updateBacklog(90, 90)).isEqualTo(70);
        budget.updateBacklog(30, 0);
        assertThat(budget.updateBacklog(90, 90)).isEqualTo(100);
    }

    private EmbeddedChannel receiveIncompleteFrame(long heldBytes) {
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new EdgeBacklog(monitor, channel, () -> heldBytes));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        return channel;
    }

    private void advanceSeconds(int seconds) {
        nowNanos += TimeUnit.SECONDS.toNanos(seconds);
        timers.remove().run();
    }
}
