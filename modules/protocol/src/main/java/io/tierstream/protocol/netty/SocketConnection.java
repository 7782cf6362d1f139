package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.DuplexChannel;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a TCP connection. Confined to its loop.
 *
 * <p>A closed connection lingers: it writes its queued output, sends FIN, and discards input until the peer closes or a
 * timeout expires. Closing a socket with unread input would send RST, which can destroy the last messages at the peer.
 */
final class SocketConnection extends AbstractConnection implements ChannelInput.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);
    private static final long LINGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum SocketState {
        CONNECTING,
        CONNECTED,
        LINGERING,
        CLOSED
    }

    private final FrameEncoder encoder;
    private final FrameDecoder decoder;
    private SocketState state = SocketState.CONNECTING;
    private @Nullable Channel channel;
    private @Nullable Timer timeoutTimer;
    private boolean readPaused;

    SocketConnection(NettyEventLoop loop) {
        super(loop);
        this.encoder = new FrameEncoder(loop.getAllocator());
        this.decoder = new FrameDecoder(loop.getBuffers());
    }

    /** Starts to resolve and connect to {@code address}. Called on {@code loop}. */
    static SocketConnection connect(NettyEventLoop loop, Address address, Service service, ConnectionHandler handler) {
        var connection = new SocketConnection(loop);
        connection.setHandler(handler);
        connection.encoder.addPreamble(service);
        connection.restartTimeout(loop.getRuntime().getConnectTimeout().toNanos());
        loop.getRuntime()
                .getHostResolver()
                .resolveHost(address.host())
                .whenCompleteAsync(
                        (host, error) -> loop.getExecutor().runTaskGuarded(() -> {
                            if (error == null) {
                                connection.openChannel(new InetSocketAddress(host, address.port()));
                            } else {
                                connection.failConnect(address, error);
                            }
                        }),
                        loop);
        return connection;
    }

    /** Takes over an accepted channel that is registered with this loop, or with none. */
    void adoptChannel(Channel acceptedChannel) {
        channel = acceptedChannel;
        ChannelInput.replaceReceiver(acceptedChannel, this);
        if (acceptedChannel.isRegistered()) {
            onConnected(acceptedChannel);
            return;
        }
        loop.getExecutor().register(acceptedChannel).addListener(registration -> {
            if (registration.isSuccess()) {
                onConnected(acceptedChannel);
            } else {
                onChannelClosed();
            }
        });
    }

    /** Tells the peer why its input is refused, and closes the connection. */
    void refuseInput(TierstreamException cause) {
        LOG.warn(
                "Closing the connection with peer={}: {}",
                channel == null ? "closed" : channel.remoteAddress(),
                cause.getMessage());
        send(Failure.of(cause));
        reportClosed();
    }

    @Override
    public long getQueuedBytes() {
        ChannelOutboundBuffer unwritten =
                channel == null ? null : channel.unsafe().outboundBuffer();
        long unwrittenBytes = unwritten == null ? 0 : unwritten.totalPendingWriteBytes() - unwritten.currentProgress();
        return encoder.getQueuedBytes() + unwrittenBytes;
    }

    @Override
    public void setReadPaused(boolean paused) {
        loop.checkThread();
        readPaused = paused;
        if (channel != null && state == SocketState.CONNECTED) {
            channel.config().setAutoRead(!paused);
        }
    }

    @Override
    public ByteBuf retainReadBuffer() {
        return decoder.retainReadBuffer();
    }

    @Override
    public void onRead(ByteBuf input) {
        try {
            while (isOpen()) {
                Message message = decoder.readMessage(input);
                if (message == null) {
                    return;
                }
                deliverMessage(message);
            }
        } catch (TierstreamException exception) {
            refuseInput(exception);
        }
        decoder.releaseFrame();
    }

    @Override
    public void onChannelClosed() {
        state = SocketState.CLOSED;
        cancelTimeout();
        if (channel != null && channel.isRegistered()) {
            channel.close();
        }
        channel = null;
        encoder.drainBuffers(ByteBuf::release);
        decoder.releaseFrame();
        reportClosed();
    }

    @Override
    void queueMessage(Message message) {
        encoder.addMessage(message);
    }

    @Override
    void flushOutput() {
        Channel socket = channel;
        if (socket == null || state != SocketState.CONNECTED) {
            return;
        }
        encoder.drainBuffers(buffer -> socket.write(buffer, socket.voidPromise()));
        if (isOpen()) {
            socket.flush();
            return;
        }
        state = SocketState.LINGERING;
        decoder.releaseFrame();
        restartTimeout(LINGER_TIMEOUT_NANOS);
        socket.config().setAutoRead(true);
        socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(write -> ((DuplexChannel) socket).shutdownOutput());
    }

    private void openChannel(InetSocketAddress address) {
        if (state != SocketState.CONNECTING) {
            return;
        }
        Channel socket;
        try {
            socket = loop.getRuntime().getSocketProvider().createChannel();
        } catch (ChannelException exception) {
            LOG.warn("Cannot create a socket for address={}: {}", address, String.valueOf(exception.getCause()));
            onChannelClosed();
            return;
        }
        channel = socket;
        ChannelInput.install(socket, this);
        socket.config().setConnectTimeoutMillis(0); // The connection's own timeout also covers name resolution.
        loop.getExecutor()
                .register(socket)
                .addListener(registration -> socket.connect(address).addListener(attempt -> {
                    if (attempt.isSuccess()) {
                        onConnected(socket);
                    } else {
                        failConnect(address, attempt.cause());
                    }
                }));
    }

    private void onConnected(Channel socket) {
        if (state == SocketState.CONNECTING) {
            state = SocketState.CONNECTED;
            cancelTimeout();
            socket.config().setAutoRead(!readPaused);
            requestFlush();
        }
    }

    private void failConnect(Object address, Throwable cause) {
        LOG.debug("Cannot connect to address={}: {}", address, cause.toString());
        onChannelClosed();
    }

    private void restartTimeout(long timeoutNanos) {
        cancelTimeout();
        timeoutTimer = loop.schedule(timeoutNanos, this::onChannelClosed);
    }

    private void cancelTimeout() {
        if (timeoutTimer != null) {
            timeoutTimer.cancel();
            timeoutTimer = null;
        }
    }
}
