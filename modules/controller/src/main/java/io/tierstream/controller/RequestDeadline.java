package io.tierstream.controller;

import io.tierstream.protocol.message.DeadlineMessage.ExpiringRequest;
import io.tierstream.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Tells whether an attempt that has waited may still start its change. Confined to its event loop. */
public final class RequestDeadline {
    private final EventLoop loop;
    private final @Nullable ExpiringRequest request;
    private boolean revoked;

    /** {@code request} must have a deadline on the clock of {@code loop}. If it is null, the attempt never expires. */
    RequestDeadline(EventLoop loop, @Nullable ExpiringRequest request) {
        this.loop = loop;
        this.request = request;
    }

    boolean isExpired() {
        return revoked || (request != null && loop.getNanos() - request.deadlineNanos() >= 0);
    }

    /** Expires the attempt, unless its client is known to have still waited after {@code timeNanos}. */
    void revokeUnlessRenewedAfter(long timeNanos) {
        revoked |= request != null && request.readingNanos() - timeNanos <= 0;
    }

    boolean isRevoked() {
        return revoked;
    }
}
