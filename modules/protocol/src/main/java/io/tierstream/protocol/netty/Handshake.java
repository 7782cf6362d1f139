package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.SocketConnection.PeerKind;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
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
    private final ConnectionLimiter limiter;
    private boolean routed;

    Handshake(
            NettyEventLoop acceptLoop,
            Channel channel,
            Function<Service, @Nullable ServiceBinding> bindingFinder,
            ConnectionLimiter limiter) {
        this.limiter = limiter;
        limiter.startHandshake(channel);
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
        if (routed) {
            return;
        }
        try {
            Preamble preamble = Preamble.read(input);
            if (preamble != null) {
                endHandshake();
                routeChannel(bindingFinder.apply(preamble.service()), identifyPeer(preamble.service()), preamble);
            }
        } catch (TierstreamException exception) {
            endHandshake();
            var connection = new SocketConnection(acceptLoop);
            connection.adoptChannel(channel);
            connection.refuseInput(exception);
        }
    }

    @Override
    public void onChannelClosed() {
        endHandshake();
    }

    private void endHandshake() {
        timeoutTimer.cancel();
        limiter.endHandshake(channel);
    }

    /** Throws when the peer is refused. */
    private PeerKind identifyPeer(Service service) {
        SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
        if (tlsHandler == null && acceptLoop.getRuntime().getTls() != null) {
            throw new TierstreamException(
                    ErrorCode.UNAUTHENTICATED, "this cluster requires TLS, with its CA certificate and a token");
        }
        if (tlsHandler != null && hasPeerCertificate(tlsHandler)) {
            return PeerKind.NODE;
        }
        if (tlsHandler != null || service.kind().isOpenToClients()) {
            limiter.admitClient(channel);
        }
        return tlsHandler == null ? PeerKind.UNKNOWN : PeerKind.CLIENT;
    }

    /** The TLS handshake has failed if the peer presented a certificate that the CA did not sign. */
    private static boolean hasPeerCertificate(SslHandler tlsHandler) {
        try {
            return tlsHandler.engine().getSession().getPeerCertificates().length > 0;
        } catch (SSLPeerUnverifiedException exception) {
            return false;
        }
    }

    private void routeChannel(@Nullable ServiceBinding binding, PeerKind peerKind, Preamble preamble) {
        routed = true;
        if (binding == null) {
            channel.close();
            return;
        }
        channel.config().setAutoRead(false);
        // The extra task lets Netty finish its own deferred work on the channel before another thread uses it.
        channel.deregister()
                .addListener(deregistration -> acceptLoop.execute(() -> {
                    boolean channelOpen = channel.isOpen();
                    binding.getLoop()
                            .getExecutor()
                            .submitSocketTask(() -> startConnection(binding, peerKind, preamble, channelOpen));
                }));
    }

    private void startConnection(ServiceBinding binding, PeerKind peerKind, Preamble preamble, boolean channelOpen) {
        var connection = new SocketConnection(binding.getLoop());
        connection.setPeerKind(peerKind);
        connection.agreeOnVersion(preamble);
        binding.acceptConnection(connection);
        if (channelOpen) {
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            connection.adoptChannel(channel);
        }
        connection.onRead(input); // The socket is not read before this task ends.
        if (!channelOpen) {
            connection.onChannelClosed();
        }
    }
}
