package io.tierstream.protocol.netty;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the sockets of a listener for another protocol, and passes them to its loops in turn. */
final class EdgeAcceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(EdgeAcceptor.class);
    private static final int MIN_READ_BYTES = 512;
    private static final int MAX_READ_BYTES = 1 << 20;

    private final List<EventLoop> loops;
    private final ObjIntConsumer<Channel> initializer;
    private final ConnectionLimiter limiter;
    private int nextLoopIndex;

    EdgeAcceptor(List<EventLoop> loops, ObjIntConsumer<Channel> initializer, ConnectionLimiter limiter) {
        this.loops = loops;
        this.initializer = initializer;
        this.limiter = limiter;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        var channel = (Channel) accepted;
        try {
            limiter.admitClient(channel);
        } catch (TierstreamException refusal) {
            channel.unsafe().closeForcibly();
            return;
        }
        int loopIndex = nextLoopIndex;
        nextLoopIndex = (loopIndex + 1) % loops.size();
        channel.config()
                .setAllocator(NettyRuntime.getAllocator())
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, 4 * MIN_READ_BYTES, MAX_READ_BYTES))
                .setOption(ChannelOption.TCP_NODELAY, true);
        channel.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel registered) {
                initializer.accept(registered, loopIndex);
            }
        });
        ((NettyEventLoop) loops.get(loopIndex)).getExecutor().register(channel);
    }

    /** Pauses for a second, since an error such as a lack of file descriptors would repeat at once. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.warn("Cannot accept a connection on {}: {}", context.channel().localAddress(), cause.toString());
        context.channel().config().setAutoRead(false);
        context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
}
