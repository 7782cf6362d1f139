package io.tierstream.cli.cluster;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;

/** Waits for state that another process changes without notification. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(40);

    /** A test whose exception ends the wait. */
    @FunctionalInterface
    public interface Condition {
        boolean isMet() throws IOException;
    }

    private Polling() {}

    /** Returns true as soon as {@code condition} is met, or false after {@code timeout}. */
    public static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            sleepFor(INTERVAL);
        }
        return true;
    }

    /** Sleeps. An interrupt is kept and thrown as {@code INTERRUPTED}, as in the client. */
    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new TierstreamException(ErrorCode.INTERRUPTED, "the wait was interrupted", exception);
        }
    }
}
