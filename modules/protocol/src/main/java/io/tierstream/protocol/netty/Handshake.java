package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Preamble} of an accepted socket on the accepting loop, and moves the socket to its service's loop.
 *
 * <p>When the peer has already closed, epoll keeps reading until the move, so input beyond the preamble moves too.
 */
final class Handshake implements ChannelInput.Receiver {
    private static final long PREAMBLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NettyEventLoop acceptLoop;
    private final Channel channel;
    private final Function<Service, @Nullable ServiceBinding> bindingFinder;
    private final ByteBuf input = Unpooled.buffer(Preamble.BYTES);
    private final Timer timeoutTimer;
    private boolean moving;

    Handshake(NettyEventLoop acceptLoop, Channel channel, Function<Service, @Nullable ServiceBinding> bindingFinder) {
        this.acceptLoop = acceptLoop;
        this.channel = channel;
        this.bindingFinder = bindingFinder;
        this.timeoutTimer = acceptLoop.schedule(PREAMBLE_TIMEOUT_NANOS, channel::close);
    }

    @Override
    public ByteBuf retainReadBuffer() {
        return acceptLoop.getBuffers().retainReadBuffer(true);
    }

    @Override
    public void onRead(ByteBuf buffer) {
        input.writeBytes(buffer);
        if (moving) {
            return;
        }
        try {
            Service service = Preamble.read(input);
            if (service != null) {
                timeoutTimer.cancel();
                routeChannel(bindingFinder.apply(service));
            }
        } catch (TierstreamException exception) {
            timeoutTimer.cancel();
            var connection = new SocketConnection(acceptLoop);
            connection.adoptChannel(channel);
            connection.refuseInput(exception);
        }
    }

    @Override
    public void onChannelClosed() {
        timeoutTimer.cancel();
    }

    private void routeChannel(@Nullable ServiceBinding binding) {
        if (binding == null) {
            channel.close();
            return;
        }
        moving = true;
        channel.config().setAutoRead(false);
        // The extra task lets Netty finish its own deferred work on the channel before another thread uses it.
        channel.deregister()
                .addListener(deregistration -> acceptLoop.execute(() -> {
                    boolean channelOpen = channel.isOpen();
                    binding.getLoop().execute(() -> startConnection(binding, channelOpen));
                }));
    }

    private void startConnection(ServiceBinding binding, boolean channelOpen) {
        var connection = new SocketConnection(binding.getLoop());
        binding.acceptConnection(connection);
        if (channelOpen) {
            connection.adoptChannel(channel);
        }
        connection.onRead(input); // The socket is not read before this task ends.
        if (!channelOpen) {
            connection.onChannelClosed();
        }
    }
}
