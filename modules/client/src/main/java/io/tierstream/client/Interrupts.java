package io.tierstream.client;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;

/** The way in which the blocking API reports an interrupt. */
final class Interrupts {
    private Interrupts() {}

    /** Restores the calling thread's interrupt status, and returns the exception to throw. */
    static TierstreamException convertInterrupt(InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        return new TierstreamException(ErrorCode.INTERRUPTED, "the thread was interrupted while waiting", interrupt);
    }
}
