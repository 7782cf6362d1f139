package io.tierstream.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests of loopback TCP ports. */
final class Ports {
    /** Below every usual ephemeral range, so that no outgoing connection takes the port of a node that is down. */
    private static final int MIN_SEARCH_PORT = 12_000;

    private static final int END_SEARCH_PORT = 14_000;
    private static final int MAX_SEARCH_ATTEMPTS = 200;
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive free ports, chosen at random. */
    static int findFreeRange(int portCount) throws IOException {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_SEARCH_PORT, END_SEARCH_PORT - portCount);
            if (IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
                return firstPort;
            }
        }
        throw new IOException("found no %d consecutive free ports in [%d, %d)"
                .formatted(portCount, MIN_SEARCH_PORT, END_SEARCH_PORT));
    }

    static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(ClusterSpec.HOST), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    static boolean isListening(int port) {
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(InetAddress.ofLiteral(ClusterSpec.HOST), port), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
