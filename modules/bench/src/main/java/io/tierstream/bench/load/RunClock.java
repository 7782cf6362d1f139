package io.tierstream.bench.load;

import java.time.Duration;
import java.time.Instant;

/** Monotonic time since the start of a run. Thread-safe. */
public final class RunClock {
    private volatile long startNanos = System.nanoTime();

    /** Makes this instant the start of the run, once the set-up is complete. */
    public void restart() {
        startNanos = System.nanoTime();
    }

    /** Makes {@code startTime} the start of the run. Elapsed times are negative until then. */
    public void restartAt(Instant startTime) {
        startNanos =
                System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
    }

    public long getMicros() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    public Duration getElapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    public void sleepUntil(Duration elapsed) throws InterruptedException {
        Thread.sleep(elapsed.minus(getElapsed()));
    }
}
