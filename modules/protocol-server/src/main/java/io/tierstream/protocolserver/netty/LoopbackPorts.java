package io.tierstream.protocolserver.netty;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback TCP ports for temporary clusters. Thread-safe.
 *
 * <p>A UDP socket with the same number reserves each port until this JVM exits. Concurrent processes therefore never
 * receive the same port, even while the server that uses it is down.
 */
public final class LoopbackPorts {
    /** Below the ephemeral range, which can start at 16,384, so that no outgoing connection takes a stopped node's port. */
    private static final int END_PORT = 16_000;

    private static final int MIN_PORT = 10_000;

    /** Keeps the sockets reachable, because the garbage collector would close them. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    /** The ranges of one JVM are adjacent, since scattered ones would leave no gap for a whole cluster. */
    private static int nextPort = ThreadLocalRandom.current().nextInt(MIN_PORT, END_PORT);

    private LoopbackPorts() {}

    /** Reserves {@code portCount} consecutive free ports, and returns the first. */
    public static synchronized int reserveRange(int portCount) throws IOException {
        List<DatagramSocket> sockets = new ArrayList<>();
        for (int probeCount = 0; probeCount < END_PORT - MIN_PORT + portCount; probeCount++) {
            int port = nextPort;
            nextPort = port + 1 < END_PORT ? port + 1 : MIN_PORT;
            boolean reserved = tryReserve(port, sockets);
            if (reserved && sockets.size() == portCount) {
                RESERVATIONS.addAll(sockets);
                return port - portCount + 1;
            }
            if (!reserved || nextPort == MIN_PORT) {
                sockets.forEach(DatagramSocket::close);
                sockets.clear();
            }
        }
        sockets.forEach(DatagramSocket::close);
        throw new IOException(
                "found no portCount=%d consecutive free ports in [%d, %d)".formatted(portCount, MIN_PORT, END_PORT));
    }

    /** Returns whether a TCP server can bind {@code port}. */
    public static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Reserves first, so that the TCP probe never binds a port that another process has reserved. */
    private static boolean tryReserve(int port, List<DatagramSocket> sockets) {
        try {
            sockets.add(new DatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
        } catch (SocketException exception) {
            return false;
        }
        return isFree(port);
    }
}
