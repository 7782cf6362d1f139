package io.tierstream.bench.chaos;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A client that repeats one operation on a thread of its own, and whose progress can be observed. */
final class Activity {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final String name;
    private final RunLog log;
    private final AtomicLong progressCount = new AtomicLong();
    private final Thread thread;
    private volatile boolean stopRequested;

    /** One operation. It calls {@link #recordProgress} if it can take long. */
    @FunctionalInterface
    interface Step {
        void runStep(Activity activity) throws InterruptedException;
    }

    /** Starts the thread. */
    Activity(String name, RunLog log, Step step) {
        this.name = name;
        this.log = log;
        this.thread = Thread.ofPlatform().name(name).daemon().start(() -> repeatStep(step));
    }

    String getName() {
        return name;
    }

    void recordProgress() {
        progressCount.incrementAndGet();
    }

    long getProgressCount() {
        return progressCount.get();
    }

    /** Lets the current step finish, and starts no other. */
    void requestStop() {
        stopRequested = true;
    }

    boolean isFinished() {
        return !thread.isAlive();
    }

    /** Interrupts the current step, whose errors are then ignored, and waits for the thread. */
    void abort() throws InterruptedException {
        requestStop();
        thread.interrupt();
        thread.join();
    }

    private void repeatStep(Step step) {
        try {
            while (!stopRequested) {
                try {
                    step.runStep(this);
                    recordProgress();
                } catch (RuntimeException error) {
                    if (Thread.currentThread().isInterrupted()) {
                        return;
                    }
                    log.recordError(name, error);
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
