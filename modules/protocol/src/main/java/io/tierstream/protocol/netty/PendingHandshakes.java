package io.tierstream.protocol.netty;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing connections of one loop whose TLS handshake is in progress. Confined to that loop.
 *
 * <p>A caller whose request times out closes its connection, and connects again. If each retry started a handshake, a node
 * whose backlog exceeds that timeout would complete only abandoned ones. So a retry continues an abandoned handshake.
 */
final class PendingHandshakes {
    /** The handshake verifies {@code hostName}, so no connection to another name may continue it. */
    record Peer(String hostName, InetSocketAddress address) {}

    private final Map<SocketConnection, Peer> peersByConnection = new LinkedHashMap<>();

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
