package io.tierstream.checker.cluster;

import io.tierstream.checker.history.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Partitions a cluster on loopback, without privileges. Each host resolves the name of another to an address of that pair,
 * {@code 127.1.SOURCE.TARGET}, where a proxy forwards to the same port of 127.0.0.1. A blocked direction holds its bytes and
 * delivers them after the partition, as TCP does.
 */
final class ProxyNetwork {
    /** The host id of all clients. That of a node is its node id. */
    static final int CLIENT_ID = 0;

    static final int OBJECT_STORE_ID = 100;
    static final String LISTEN_HOST = "127.0.0.1";

    private static final int PACKET_BYTES = 1_500;
    private static final Logger LOGGER = LoggerFactory.getLogger(ProxyNetwork.class);

    private record Direction(int sourceId, int targetId) {}

    /** One direction of a host's link. Connections take turns, a packet each. */
    private record LimitedLink(long bytesPerSecond, AtomicLong busyUntilNanos) {
        void awaitTransfer(int byteCount) {
            long durationNanos = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            long endNanos =
                    busyUntilNanos.updateAndGet(busyNanos -> Math.max(busyNanos, System.nanoTime()) + durationNanos);
            while (System.nanoTime() < endNanos) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
        }
    }

    private final Map<Integer, LimitedLink> outboundLimits = new ConcurrentHashMap<>();
    private final Map<Integer, LimitedLink> inboundLimits = new ConcurrentHashMap<>();
    private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
    private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();

    static String getProxyHost(int sourceId, int targetId) {
        return sourceId == targetId ? LISTEN_HOST : "127.1.%d.%d".formatted(sourceId, targetId);
    }

    /** Starts a proxy that runs until the process exits. */
    void startProxy(int sourceId, int targetId, int port) throws IOException {
        var server = new ServerSocket();
        server.bind(new InetSocketAddress(getProxyHost(sourceId, targetId), port), 1_024);
        startThread(() -> {
            try (server) {
                while (true) {
                    Socket accepted = server.accept();
                    startThread(() -> forwardConnection(accepted, new Direction(sourceId, targetId), port));
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    void blockDirection(int sourceId, int targetId) {
        blockedDirections.add(new Direction(sourceId, targetId));
    }

    void blockPair(int firstId, int secondId) {
        blockDirection(firstId, secondId);
        blockDirection(secondId, firstId);
    }

    void limitBandwidth(int hostId, long bytesPerSecond) {
        outboundLimits.put(hostId, new LimitedLink(bytesPerSecond, new AtomicLong(System.nanoTime())));
        inboundLimits.put(hostId, new LimitedLink(bytesPerSecond, new AtomicLong(System.nanoTime())));
    }

    /** Also removes the limits on bandwidth. */
    void healPartitions() {
        outboundLimits.clear();
        inboundLimits.clear();
        blockedDirections.clear();
    }

    /** Closes every connection, which discards the bytes that are held. */
    void closeConnections() {
        acceptedSockets.forEach(ProxyNetwork::closeSocket);
    }

    private void forwardConnection(Socket accepted, Direction direction, int port) {
        acceptedSockets.add(accepted);
        var reverse = new Direction(/* sourceId= */ direction.targetId(), /* targetId= */ direction.sourceId());
        try (accepted;
                var target = new Socket()) {
            waitUntilOpen(direction);
            target.connect(new InetSocketAddress(InetAddress.ofLiteral(LISTEN_HOST), port));
            accepted.setTcpNoDelay(true);
            target.setTcpNoDelay(true);
            startThread(() -> copyBytes(accepted, target, direction));
            copyBytes(target, accepted, reverse);
        } catch (IOException exception) {
            LOGGER.debug("No connection for {} to port={}", direction, port, exception);
        } finally {
            acceptedSockets.remove(accepted);
        }
    }

    private void copyBytes(Socket source, Socket target, Direction direction) {
        byte[] buffer = new byte[65_536];
        try {
            for (int length = source.getInputStream().read(buffer);
                    length >= 0;
                    length = source.getInputStream().read(buffer)) {
                waitUntilOpen(direction);
                if (!source.isClosed()) {
                    writeBytes(target, direction, buffer, length);
                }
            }
        } catch (IOException exception) {
            LOGGER.debug("A connection for {} failed", direction, exception);
        }
        waitUntilOpen(direction);
        closeSocket(target);
    }

    private void writeBytes(Socket target, Direction direction, byte[] buffer, int length) throws IOException {
        int offset = 0;
        while (offset < length) {
            LimitedLink link =
                    outboundLimits.getOrDefault(direction.sourceId(), inboundLimits.get(direction.targetId()));
            int byteCount = Math.min(length - offset, link == null ? length : PACKET_BYTES);
            if (link != null) {
                link.awaitTransfer(byteCount);
            }
            target.getOutputStream().write(buffer, offset, byteCount);
            offset += byteCount;
        }
    }

    private void waitUntilOpen(Direction direction) {
        while (blockedDirections.contains(direction)) {
            RunClock.sleepMillis(100);
        }
    }

    private static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The start of a platform thread waits until that thread runs, which would limit the accept rate on a busy machine. */
    private static void startThread(Runnable body) {
        Thread.ofVirtual().name("proxy").start(body);
    }
}
