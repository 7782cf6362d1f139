package io.tierstream.protocol.netty;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import io.tierstream.protocol.runtime.Timer;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection once its host name no longer resolves to its peer. Another node may have received that address, and
 * would answer for as long as the connection lasts. A failed lookup proves nothing. Confined to its loop.
 */
final class HostWatch {
    private final NettyEventLoop loop;
    private final SocketConnection connection;
    private final String hostName;
    private final InetAddress peerAddress;
    private @Nullable Timer timer;

    private HostWatch(NettyEventLoop loop, SocketConnection connection, String hostName, InetAddress peerAddress) {
        this.loop = loop;
        this.connection = connection;
        this.hostName = hostName;
        this.peerAddress = peerAddress;
    }

    /** Repeats the lookup after each connect timeout until {@code socket} closes, unless {@code hostName} is an IP address. */
    static void watchHost(
            NettyEventLoop loop,
            SocketConnection connection,
            Channel socket,
            String hostName,
            InetAddress peerAddress) {
        if (NetUtil.createInetAddressFromIpAddressString(hostName) == null) {
            var watch = new HostWatch(loop, connection, hostName, peerAddress);
            watch.scheduleLookup();
            socket.closeFuture().addListener(closure -> watch.cancelLookup());
        }
    }

    private void scheduleLookup() {
        timer = loop.schedule(loop.getRuntime().getConnectTimeout().toNanos(), this::startLookup);
    }

    private void cancelLookup() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void startLookup() {
        loop.getRuntime()
                .getHostResolver()
                .resolveHost(hostName)
                .whenComplete((addresses, error) -> loop.execute(() -> {
                    if (!connection.isOpen()) {
                        return;
                    }
                    if (error != null || addresses.contains(peerAddress)) {
                        scheduleLookup();
                    } else {
                        connection.abortConnection("host=%s has moved to %s".formatted(hostName, addresses));
                    }
                }));
    }
}
