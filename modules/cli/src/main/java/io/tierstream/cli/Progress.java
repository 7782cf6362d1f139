package io.tierstream.cli;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reports on standard error, at an interval, that a blocking call is still running. */
final class Progress {
    private static final long INTERVAL_SECONDS = 5;

    private Progress() {}

    /** Starts the reports. Closing the result stops them. */
    static ScheduledExecutorService startReports(String activity) {
        long startNanos = System.nanoTime();
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        executor.scheduleAtFixedRate(
                () -> System.err.printf(
                        "tierstream: %s (%d s)%n",
                        activity,
                        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()),
                INTERVAL_SECONDS,
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        return executor;
    }
}
