package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last pipeline handler of a socket. It lets a replaceable {@link Receiver} choose the buffer of each read, and closes
 * the socket on any error. Confined to the loop with which the channel is registered.
 */
final class ChannelInput extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelInput.class);

    /** Bounds the share of one iteration that a busy connection can take. */
    private static final int MAX_READS_PER_ITERATION = 16;

    /** Consumes the input of a socket. */
    interface Receiver {
        /** Returns a new reference to a direct buffer with writable bytes, which the socket appends to. */
        ByteBuf retainReadBuffer();

        /** Borrows the buffer that {@link #retainReadBuffer} returned. */
        void onRead(ByteBuf buffer);

        void onChannelClosed();
    }

    private Receiver receiver;

    private ChannelInput(Receiver receiver) {
        this.receiver = receiver;
    }

    /**
     * Sets the socket options of {@code channel} and directs its input to {@code receiver}.
     *
     * @param tlsHandler null for plaintext
     */
    static void install(Channel channel, Receiver receiver, @Nullable ChannelHandler tlsHandler) {
        var input = new ChannelInput(receiver);
        channel.config().setAllocator(NettyRuntime.getAllocator());
        if (tlsHandler == null) {
            channel.config().setRecvByteBufAllocator(input.new ReadBufferSource());
        } else {
            var tlsInput = new TlsInput(() -> input.receiver);
            channel.config().setRecvByteBufAllocator(tlsInput.createReadBufferSource(MAX_READS_PER_ITERATION));
            channel.pipeline().addLast(tlsInput, tlsHandler);
        }
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.pipeline().addLast(input);
    }

    static void replaceReceiver(Channel channel, Receiver receiver) {
        channel.pipeline().get(ChannelInput.class).receiver = receiver;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var buffer = (ByteBuf) message;
        try {
            receiver.onRead(buffer);
        } finally {
            buffer.release();
        }
    }

    /** Only an accepted socket allows a half closure. Thousands may end at once, so the loop closes a few in each iteration. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && context.executor() instanceof LoopExecutor executor) {
            ChannelHandlerContext first = context.pipeline().firstContext();
            executor.submitSocketTask(first::close); // Bypasses the TLS handler, which would wait for its output.
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        receiver.onChannelClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // After the end of input, epoll refuses the events that a blocked write or the TLS handler asks for.
        boolean pollingFailed = error instanceof UncheckedIOException
                && context.channel() instanceof DuplexChannel socket
                && socket.isInputShutdown();
        if (pollingFailed || error instanceof IOException || error.getCause() instanceof SSLException) {
            LOG.debug("Lost the connection with peer={}", context.channel().remoteAddress(), error);
        } else {
            LOG.error("Closing the connection with peer={}", context.channel().remoteAddress(), error);
        }
        context.close();
    }

    private final class ReadBufferSource extends DefaultMaxMessagesRecvByteBufAllocator {
        ReadBufferSource() {
            super(MAX_READS_PER_ITERATION);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    return receiver.retainReadBuffer();
                }

                @Override
                public int guess() {
                    return 0; // Used only by the overridden allocate.
                }
            };
        }
    }
}
