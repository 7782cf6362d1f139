package io.tierstream.cli.read;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Delays the exit after SIGINT or SIGTERM until it is closed, so that a printer can end its line and save its position. */
public final class StopSignal implements AutoCloseable {
    /** The output may be a pipe that nothing reads any more. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(4);

    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile boolean received;

    private StopSignal() {}

    public static StopSignal installHook() {
        var signal = new StopSignal();
        Runtime.getRuntime().addShutdownHook(new Thread(signal::waitForClose));
        return signal;
    }

    public boolean isReceived() {
        return received;
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void waitForClose() {
        received = true;
        try {
            if (!closed.await(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                System.err.println("tierstream: could not save the position; the last events may be printed again");
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        }
    }
}
