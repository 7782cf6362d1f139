package io.tierstream.protocol.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.concurrent.TimeUnit;

/**
 * Detects that a slow peer still reads from a socket whose send buffer is full. The kernel reports a socket as writable only
 * when a third of that buffer is free, which can take minutes. Confined to the socket's loop.
 */
public final class SendProbe {
    private static final long MIN_INTERVAL_MILLIS = 250;
    private static final long MAX_KERNEL_TICK_MILLIS = 10;

    /** In real time, since it is compared with the kernel's clock. */
    private long lastProbeNanos = System.nanoTime();

    private long progressCount;

    /** Returns the output of {@code channel} that the kernel has not accepted yet. */
    public static long getUnwrittenBytes(Channel channel) {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null ? 0 : output.totalPendingWriteBytes() - output.currentProgress();
    }

    /** Returns a count that grows while {@code channel} has unwritten output and its kernel still sends data. */
    public long pollProgressCount(Channel channel) {
        long nowNanos = System.nanoTime();
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastProbeNanos);
        if (elapsedMillis >= MIN_INTERVAL_MILLIS && channel.isActive() && getUnwrittenBytes(channel) > 0) {
            lastProbeNanos = nowNanos;
            progressCount += probeSocket(channel, elapsedMillis) ? 1 : 0;
        }
        return progressCount;
    }

    private static boolean probeSocket(Channel channel, long elapsedMillis) {
        if (channel instanceof AbstractNioChannel socket) {
            // NIO has no TCP_INFO, but a write succeeds as soon as any part of the send buffer is free.
            long unwrittenBytes = getUnwrittenBytes(socket);
            socket.unsafe().forceFlush();
            return getUnwrittenBytes(socket) != unwrittenBytes;
        }
        if (channel instanceof EpollSocketChannel socket) {
            EpollTcpInfo info = socket.tcpInfo();
            // A retransmission to an unreachable peer also resets lastDataSent.
            return info.retransmits() == 0 && info.lastDataSent() <= elapsedMillis + MAX_KERNEL_TICK_MILLIS;
        }
        return false;
    }
}
