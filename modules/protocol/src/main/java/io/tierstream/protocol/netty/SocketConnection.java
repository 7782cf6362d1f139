package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.PendingHandshakes.Peer;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One end of a TCP connection. Confined to its loop.
 *
 * <p>A closed connection lingers: it writes its queued output, sends FIN, and discards input until the peer closes or a
 * timeout expires. Closing a socket with unread input would send RST, which can destroy the last messages at the peer.
 */
final class SocketConnection extends AbstractConnection implements ChannelInput.Receiver, Backlog {
    private static final Logger LOG = LoggerFactory.getLogger(SocketConnection.class);
    private static final long LINGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Below the silence after which a client probes a node. */
    private static final long READ_NOTICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Such a peer may be a node, whose largest messages hold about a million elements. */
    private static final int MAX_UNKNOWN_PEER_LIST_ELEMENTS = 1 << 22;

    private static final AtomicLong LAST_WARNING_SECOND = new AtomicLong(Long.MIN_VALUE);

    private enum SocketState {
        CONNECTING,
        CONNECTED,
        LINGERING,
        CLOSED
    }

    /** What the TLS handshake has shown of the peer of an accepted socket. */
    enum PeerKind {
        NODE,
        CLIENT,
        /** The listener has no TLS. */
        UNKNOWN
    }

    private final FrameEncoder encoder;
    private final FrameDecoder decoder;
    private final SendProbe sendProbe = new SendProbe();
    private SocketState state = SocketState.CONNECTING;
    private @Nullable Channel channel;
    private @Nullable Timer timeoutTimer;
    private boolean readPaused;
    private @Nullable PeerKind peerKind;
    private boolean watched;
    private boolean outputBacklogged;
    private long flushedBytes;
    private long receivedFrameCount;
    private long readCount;

    /** The {@link #receivedFrameCount} at the last read that left a frame incomplete. */
    private long incompleteFrameNumber = -1;

    private long nextReadNoticeNanos;

    /** The output that a {@link BulkWrite} holds. Later output waits for it. */
    private long bulkBytes;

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
        connection.decoder.allowControlFrames(connection.encoder::setPeerVersion);
        connection.restartTimeout(loop.getRuntime().getConnectTimeout().toNanos());
        loop.getRuntime()
                .getHostResolver()
                .resolveHost(address.host())
                .whenCompleteAsync(
                        (hosts, error) -> loop.getExecutor().runTaskGuarded(() -> {
                            if (error == null) {
                                connection.openChannel(
                                        address.host(), new InetSocketAddress(hosts.get(0), address.port()));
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
        logRefusal(cause.getMessage());
        send(Failure.of(cause));
        reportClosed();
    }

    /** Sets the limits of an accepted socket, before its first frame. */
    void setPeerKind(PeerKind kind) {
        peerKind = kind;
        if (kind == PeerKind.CLIENT) {
            decoder.setLimits(
                    Limits.MAX_FIRST_FRAME_BYTES, Limits.MAX_CLIENT_FRAME_BYTES, Limits.MAX_CLIENT_LIST_ELEMENTS);
        } else if (kind == PeerKind.UNKNOWN) {
            decoder.setLimits(Limits.MAX_FRAME_BYTES, Limits.MAX_FRAME_BYTES, MAX_UNKNOWN_PEER_LIST_ELEMENTS);
        }
    }

    /** Sets the version of an accepted socket, and tells the peer unless it assumes that one. */
    void agreeOnVersion(Preamble preamble) {
        encoder.setPeerVersion(preamble.getAgreedVersion());
        if (preamble.getAgreedVersion() > preamble.minVersion()) {
            encoder.addVersionFrame();
        }
    }

    @Override
    public boolean isOnSameHost() {
        return channel != null
                && channel.remoteAddress() instanceof InetSocketAddress peer
                && peer.getAddress().isLoopbackAddress();
    }

    @Override
    public boolean isFromNode() {
        return peerKind == PeerKind.NODE;
    }

    @Override
    public void abortConnection(String reason) {
        logRefusal(reason);
        if (channel != null) {
            channel.pipeline().firstContext().close(); // Bypasses the TLS handler, which would wait for its output.
        }
        onChannelClosed();
    }

    /** Returns the memory held by an incomplete frame and by considerable unread output. */
    @Override
    public long getBacklogBytes() {
        long queuedBytes = getQueuedBytes();
        return decoder.getHeldBytes() + (queuedBytes < StallMonitor.MIN_WATCHED_OUTPUT_BYTES ? 0 : queuedBytes);
    }

    /** Pauses or resumes the input by the unread output, and returns {@link #getBacklogBytes}. */
    @Override
    public long refreshBacklog() {
        boolean backlogged = getQueuedBytes() > StallMonitor.PAUSE_OUTPUT_BYTES;
        if (backlogged != outputBacklogged) {
            outputBacklogged = backlogged;
            setReadPaused(readPaused);
        }
        long backlogBytes = getBacklogBytes();
        watched = backlogBytes > 0;
        return backlogBytes;
    }

    @Override
    public long getTransferredBytes() {
        long queuedBytes = getQueuedBytes();
        return channel != null && queuedBytes >= StallMonitor.MIN_WATCHED_OUTPUT_BYTES
                ? flushedBytes + encoder.getQueuedBytes() - queuedBytes + sendProbe.pollProgressCount(channel)
                : receivedFrameCount + decoder.getReceivedBytes();
    }

    @Override
    public boolean isWaitingForService() {
        return readPaused && getQueuedBytes() < StallMonitor.MIN_WATCHED_OUTPUT_BYTES;
    }

    private boolean mayBeClient() {
        return peerKind != null && peerKind != PeerKind.NODE;
    }

    private void watchBacklog() {
        if (mayBeClient()) {
            boolean wasWatched = watched;
            if (refreshBacklog() > 0 && !wasWatched) {
                loop.getStallMonitor().watchConnection(this);
            }
            watched |= wasWatched; // Only the monitor ends a watch.
        }
    }

    private void logRefusal(@Nullable String reason) {
        logWarning("Closing the connection with peer=%s: %s"
                .formatted(channel == null ? "closed" : channel.remoteAddress(), reason));
    }

    /** Peers cause these warnings, so the log gets at most one a second. */
    private void logWarning(String text) {
        long second = TimeUnit.NANOSECONDS.toSeconds(loop.getNanos());
        LOG.atLevel(LAST_WARNING_SECOND.getAndSet(second) == second ? Level.DEBUG : Level.WARN)
                .log(text);
    }

    @Override
    public long getQueuedBytes() {
        ChannelOutboundBuffer unwritten =
                channel == null ? null : channel.unsafe().outboundBuffer();
        long unwrittenBytes = unwritten == null ? 0 : unwritten.totalPendingWriteBytes() - unwritten.currentProgress();
        return encoder.getQueuedBytes() + bulkBytes + unwrittenBytes;
    }

    @Override
    public void setReadPaused(boolean paused) {
        loop.checkThread();
        readPaused = paused;
        if (channel != null && state == SocketState.CONNECTED) {
            setAutoRead(channel, !paused && !outputBacklogged);
        }
    }

    /** After the end of its input, a socket awaits its closure outside the epoll set, where a change of its events fails. */
    private static void setAutoRead(Channel socket, boolean enabled) {
        if (!((DuplexChannel) socket).isInputShutdown()) {
            socket.config().setAutoRead(enabled);
        }
    }

    @Override
    public ByteBuf retainReadBuffer() {
        loop.startStep(SocketConnection.class);
        return decoder.retainReadBuffer();
    }

    @Override
    public long getTransferProgress() {
        return readCount;
    }

    @Override
    public void onRead(ByteBuf input) {
        readCount++;
        try {
            while (isOpen()) {
                Message message = decoder.readMessage(input);
                if (message == null) {
                    if (!watched && decoder.getHeldBytes() > 0) {
                        watchBacklog();
                    }
                    if (peerKind != null && decoder.getHeldBytes() > 0) {
                        reportIncompleteFrame();
                    }
                    return;
                }
                // A client's first message must be its credential, which the service checks.
                boolean firstOfClient = receivedFrameCount++ == 0 && peerKind == PeerKind.CLIENT;
                if (!firstOfClient
                        && message instanceof Request request
                        && request.body() instanceof Failure failure
                        && failure.code() == ErrorCode.UNSUPPORTED_VERSION) {
                    send(new Response(request.requestId(), request.body()));
                } else {
                    deliverMessage(message);
                }
            }
        } catch (TierstreamException exception) {
            refuseInput(exception);
        }
        decoder.releaseFrame();
    }

    /** Tells the peer that its frame is being read. Its own writes do not show that: kernels also buffer for a paused process. */
    private void reportIncompleteFrame() {
        long nowNanos = loop.getNanos();
        if (incompleteFrameNumber != receivedFrameCount) {
            incompleteFrameNumber = receivedFrameCount;
            nextReadNoticeNanos = nowNanos + READ_NOTICE_INTERVAL_NANOS;
        } else if (nowNanos - nextReadNoticeNanos >= 0 && getQueuedBytes() == 0) {
            nextReadNoticeNanos = nowNanos + READ_NOTICE_INTERVAL_NANOS;
            encoder.addEmptyFrame();
            requestFlush();
        }
    }

    @Override
    public void onChannelClosed() {
        state = SocketState.CLOSED;
        cancelTimeout();
        loop.getPendingHandshakes().removeConnection(this);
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
        if (mayBeClient() && getQueuedBytes() > StallMonitor.MAX_OUTPUT_BYTES) {
            abortConnection("its unread output exceeds %d bytes".formatted(StallMonitor.MAX_OUTPUT_BYTES));
        }
    }

    @Override
    void flushOutput() {
        Channel socket = channel;
        if (socket == null || state != SocketState.CONNECTED || bulkBytes > 0) {
            return;
        }
        flushedBytes += encoder.getQueuedBytes();
        if (tryStartBulkWrite(socket)) {
            return;
        }
        encoder.drainBuffers(buffer -> socket.write(buffer, socket.voidPromise()));
        if (isOpen()) {
            if (getQueuedBytes() > 0) {
                socket.flush();
            }
            watchBacklog();
            return;
        }
        state = SocketState.LINGERING;
        decoder.releaseFrame();
        restartTimeout(LINGER_TIMEOUT_NANOS);
        setAutoRead(socket, true);
        socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(write -> ((DuplexChannel) socket).shutdownOutput());
    }

    private boolean tryStartBulkWrite(Channel socket) {
        long byteCount = encoder.getQueuedBytes();
        if (byteCount < BulkWrite.MIN_BYTES || getQueuedBytes() > byteCount || !isOpen() || !socket.isActive()) {
            return false;
        }
        Executor sideThread = loop.findSideThread();
        IntUnaryOperator duplicator = loop.getRuntime().getDescriptorDuplicator();
        if (sideThread == null || duplicator == null || !(socket instanceof UnixChannel unixSocket)) {
            return false;
        }
        BulkEncryption encryption = BulkEncryption.findEncryption(socket);
        if (encryption == null && loop.getRuntime().getTls() != null) {
            return false;
        }
        // The loop may close the channel at any time, after which its descriptor can name another file.
        int descriptor = duplicator.applyAsInt(unixSocket.fd().intValue());
        if (descriptor < 0) {
            return false;
        }
        List<ByteBuf> buffers = new ArrayList<>();
        encoder.drainBuffers(buffers::add);
        bulkBytes = byteCount;
        var write = new BulkWrite(descriptor, buffers, encryption);
        sideThread.execute(() -> {
            try {
                write.writeOutput();
            } finally {
                loop.execute(() -> finishBulkWrite(socket, write));
            }
        });
        return true;
    }

    private void finishBulkWrite(Channel socket, BulkWrite write) {
        bulkBytes = 0;
        if (state == SocketState.CONNECTED) {
            write.queueRemainder(socket);
        }
        write.releaseBuffers();
        requestFlush();
    }

    private void openChannel(String hostName, InetSocketAddress address) {
        if (state != SocketState.CONNECTING) {
            return;
        }
        var peer = new Peer(hostName, address);
        SocketConnection abandoned = loop.getPendingHandshakes().findAbandonedConnection(peer);
        if (abandoned != null) {
            takeOverSocket(abandoned, peer);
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
        SslHandler tlsHandler = createTlsHandler(hostName, address.getPort());
        if (tlsHandler != null && loop.getPendingHandshakes().tryExtendTimeout(tlsHandler, peer)) {
            // The kernel of a busy node answers them, so only a dead socket ends before the long timeout.
            loop.getRuntime().getSocketProvider().enableFrequentKeepAlives(socket);
        }
        ChannelInput.install(socket, this, tlsHandler);
        socket.config().setConnectTimeoutMillis(0); // The connection's own timeout also covers name resolution.
        loop.getExecutor()
                .register(socket)
                .addListener(registration -> socket.connect(address).addListener(attempt -> {
                    if (attempt.isSuccess()) {
                        onSocketConnected(socket, peer);
                    } else {
                        failConnect(address, attempt.cause());
                    }
                }));
    }

    /** Discards the output of {@code abandoned}, as a lost connection would. */
    private void takeOverSocket(SocketConnection abandoned, Peer peer) {
        Channel socket = Objects.requireNonNull(abandoned.channel);
        abandoned.channel = null;
        abandoned.onChannelClosed();
        channel = socket;
        ChannelInput.replaceReceiver(socket, this);
        onSocketConnected(socket, peer);
    }

    private @Nullable SslHandler createTlsHandler(String hostName, int port) {
        Tls tls = loop.getRuntime().getTls();
        return tls == null ? null : tls.getClientContext().newHandler(loop.getAllocator(), hostName, port);
    }

    /** With TLS, all output, and so any token, stays queued until the handshake has verified the node. */
    private void onSocketConnected(Channel socket, Peer peer) {
        if (state != SocketState.CONNECTING) {
            return;
        }
        HostWatch.watchHost(loop, this, socket, peer.hostName(), peer.address().getAddress());
        SslHandler tlsHandler = socket.pipeline().get(SslHandler.class);
        if (tlsHandler == null) {
            onConnected(socket);
            return;
        }
        cancelTimeout(); // The handshake has its own.
        loop.getPendingHandshakes().addConnection(this, peer);
        tlsHandler.handshakeFuture().addListener(handshake -> {
            loop.getPendingHandshakes().removeConnection(this);
            loop.getPendingHandshakes().recordOutcome(tlsHandler, peer);
            if (handshake.isSuccess()) {
                onConnected(socket);
            } else if (handshake.cause() instanceof SSLException cause && isOpen()) {
                reportHandshakeFailure(peer, cause);
            }
        });
    }

    private void reportHandshakeFailure(Peer peer, SSLException cause) {
        String reason = "the TLS handshake with address=%s:%d failed: %s"
                .formatted(
                        peer.hostName(),
                        peer.address().getPort(),
                        Objects.requireNonNullElse(cause.getCause(), cause).getMessage());
        logWarning(reason);
        // A client reports the reason if no other node answers.
        if (Objects.requireNonNull(loop.getRuntime().getTls()).getServerContext() == null) {
            deliverMessage(new Failure(ErrorCode.UNAVAILABLE, reason));
        }
    }

    private void onConnected(Channel socket) {
        if (state == SocketState.CONNECTING) {
            state = SocketState.CONNECTED;
            cancelTimeout();
            setAutoRead(socket, !readPaused);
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
