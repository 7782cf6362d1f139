package io.tierstream.protocol.netty;

import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing connections of one loop whose TLS handshake is in progress. Confined to that loop.
 *
 * <p>A caller whose request times out closes its connection, and connects again. If each retry started a handshake, a node
 * whose backlog exceeds that timeout would complete only abandoned ones. So a retry continues an abandoned handshake. For the same
 * reason, the timeout of the handshake itself doubles whenever it expires, until one with that peer succeeds.
 */
final class PendingHandshakes {
    /** The handshake verifies {@code hostName}, so no connection to another name may continue it. */
    record Peer(String hostName, InetSocketAddress address) {}

    private static final long MAX_TIMEOUT_MILLIS = 160_000;

    private final Map<SocketConnection, Peer> peersByConnection = new LinkedHashMap<>();
    private final Map<Peer, Long> extendedTimeoutMillisByPeer = new HashMap<>();

    /** Lengthens the timeout of {@code handler} and returns true, if the last handshake with {@code peer} timed out. */
    boolean tryExtendTimeout(SslHandler handler, Peer peer) {
        Long timeoutMillis = extendedTimeoutMillisByPeer.get(peer);
        if (timeoutMillis != null) {
            handler.setHandshakeTimeoutMillis(timeoutMillis);
        }
        return timeoutMillis != null;
    }

    /** Records the outcome of a handshake that has ended. */
    void recordOutcome(SslHandler handler, Peer peer) {
        if (handler.handshakeFuture().isSuccess()) {
            extendedTimeoutMillisByPeer.remove(peer);
        } else if (handler.handshakeFuture().cause() instanceof SslHandshakeTimeoutException) {
            long timeoutMillis = Math.min(2 * handler.getHandshakeTimeoutMillis(), MAX_TIMEOUT_MILLIS);
            extendedTimeoutMillisByPeer.merge(peer, timeoutMillis, Math::max);
        }
    }

    void addConnection(SocketConnection connection, Peer peer) {
        peersByConnection.put(connection, peer);
    }

    void removeConnection(SocketConnection connection) {
        peersByConnection.remove(connection);
    }

    /** Returns a connection to {@code peer} that its caller has closed. None of its output has left the process. */
    @Nullable
    SocketConnection findAbandonedConnection(Peer peer) {
        return peersByConnection.entrySet().stream()
                .filter(entry -> !entry.getKey().isOpen() && entry.getValue().equals(peer))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }
}
