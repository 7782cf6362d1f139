package io.tierstream.protocol.netty;

import io.netty.channel.Channel;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Bounds the sockets of one listener, so that clients cannot use up the descriptors that nodes and files need. */
final class ConnectionLimiter {
    private static final int MAX_PENDING_HANDSHAKES = 16_384;

    private final AtomicInteger clientCount = new AtomicInteger();

    /** In accept order. Confined to the accepting loop. */
    private final Set<Channel> pendingHandshakes = new LinkedHashSet<>();

    private volatile int maxClientCount = Integer.MAX_VALUE;

    void setMaxClientCount(int count) {
        maxClientCount = count;
    }

    /** At the limit, it closes the oldest handshake, so that stalled peers cannot lock out prompt ones. */
    void startHandshake(Channel channel) {
        if (pendingHandshakes.size() >= Math.min(MAX_PENDING_HANDSHAKES, maxClientCount)) {
            Channel oldest = pendingHandshakes.iterator().next();
            pendingHandshakes.remove(oldest);
            oldest.close();
        }
        pendingHandshakes.add(channel);
    }

    void endHandshake(Channel channel) {
        pendingHandshakes.remove(channel);
    }

    /** Counts {@code channel} until it closes, or throws {@code THROTTLED}. Called on the accepting loop. */
    void admitClient(Channel channel) {
        if (clientCount.get() >= maxClientCount) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED, "the node has reached limits.max-connections=" + maxClientCount);
        }
        clientCount.incrementAndGet();
        channel.closeFuture().addListener(closed -> clientCount.decrementAndGet());
    }
}
