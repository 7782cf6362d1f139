package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subjects a socket of {@link NettyServer#listenEdge} to its loop's {@link StallMonitor}. It is the first handler of the
 * pipeline, so it counts encrypted bytes, and closes without waiting for the TLS handler. Confined to that loop.
 */
public final class EdgeBacklog extends ChannelDuplexHandler implements Backlog {
    private static final Logger LOGGER = LoggerFactory.getLogger(EdgeBacklog.class);

    private final StallMonitor monitor;
    private final Channel channel;
    private final LongSupplier heldInputBytes;
    private final SendProbe sendProbe = new SendProbe();
    private long receivedBytes;
    private boolean watched;

    /** {@code heldInputBytes} returns the received bytes that later handlers still hold. */
    public EdgeBacklog(EventLoop loop, Channel channel, LongSupplier heldInputBytes) {
        this(((NettyEventLoop) loop).getStallMonitor(), channel, heldInputBytes);
    }

    EdgeBacklog(StallMonitor monitor, Channel channel, LongSupplier heldInputBytes) {
        this.monitor = monitor;
        this.channel = channel;
        this.heldInputBytes = heldInputBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        receivedBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        watchBacklog();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        watchBacklog();
    }

    @Override
    public long getBacklogBytes() {
        return channel.isActive() ? heldInputBytes.getAsLong() + getUnreadBytes() : 0;
    }

    @Override
    public long refreshBacklog() {
        long backlogBytes = getBacklogBytes();
        watched = backlogBytes > 0;
        return backlogBytes;
    }

    @Override
    public long getTransferredBytes() {
        return receivedBytes + sendProbe.pollProgressCount(channel) - SendProbe.getUnwrittenBytes(channel);
    }

    @Override
    public boolean isWaitingForService() {
        return !channel.config().isAutoRead() && getUnreadBytes() == 0;
    }

    @Override
    public void abortConnection(String reason) {
        LOGGER.warn("Closing the connection of {} to {}: {}", channel.remoteAddress(), channel.localAddress(), reason);
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            context.close();
        }
    }

    private long getUnreadBytes() {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null ? 0 : output.totalPendingWriteBytes();
    }

    private void watchBacklog() {
        if (!watched && refreshBacklog() > 0) {
            monitor.watchConnection(this);
        }
    }
}
