package io.tierstream.protocolserver.netty;

import io.netty.channel.Channel;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocolserver.runtime.PauseDetector;
import java.util.concurrent.TimeUnit;

/**
 * The guard of one HTTP or Kafka request. Those protocols carry no deadline, and a client's close can be lost or be queued
 * behind its body. So a request that was delayed is refused even on an open connection, and a client that still waits repeats
 * it. Thread-safe.
 */
public final class EdgeChangeGuard implements ChangeGuard {
    /** Longer than an election of the controller. */
    private static final long MAX_LOOKUP_MILLIS = 5_000;

    private final Channel channel;
    private final PauseDetector pauses;
    private final long readNanos;
    private final long startNanos;

    /** Guards a request that starts at this call. The loop of {@code pauses} has read it at {@code readNanos} or later. */
    public EdgeChangeGuard(Channel channel, PauseDetector pauses, long readNanos) {
        this.channel = channel;
        this.pauses = pauses;
        this.readNanos = readNanos;
        this.startNanos = pauses.getNanos();
    }

    @Override
    public void checkCaller() {
        if (!channel.isActive()) {
            throw createRefusal("its connection has closed");
        }
        if (pauses.hasPausedSince(readNanos)) {
            throw createRefusal("this node has paused since it may have arrived");
        }
    }

    @Override
    public void checkLookup() {
        checkCaller();
        long lookupMillis = TimeUnit.NANOSECONDS.toMillis(pauses.getNanos() - startNanos);
        if (lookupMillis > MAX_LOOKUP_MILLIS) {
            throw createRefusal(
                    "its lookup took %d ms, over the limit of %d".formatted(lookupMillis, MAX_LOOKUP_MILLIS));
        }
    }

    private static TierstreamException createRefusal(String cause) {
        return new TierstreamException(
                ErrorCode.UNAVAILABLE,
                "the request has changed nothing, because %s and its client may have timed out; send it again"
                        .formatted(cause));
    }
}
