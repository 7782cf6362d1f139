package io.tierstream.bench.check;

import io.tierstream.bench.Report;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.EventCursor;
import io.tierstream.client.EventReader;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Polls a reader on a thread of its own, and checks every event. */
public final class CheckedReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private final String name;
    private final EventReader reader;
    private final HistoryChecker checker;
    private final Thread thread;
    private volatile long receivedCount;
    private volatile boolean stopRequested;
    private volatile @Nullable RuntimeException failure;

    /** Starts reading. {@code observer} receives each intact event's stamp, on the reading thread. */
    public CheckedReader(String name, EventReader reader, HistoryChecker checker, Consumer<EventStamp> observer) {
        this.name = name;
        this.reader = reader;
        this.checker = checker;
        this.thread = Thread.ofPlatform().name(name).daemon().start(() -> readEvents(observer));
    }

    public long getReceivedCount() {
        return receivedCount;
    }

    /** Returns whether the reader has neither ended nor failed. */
    public boolean isRunning() {
        return thread.isAlive();
    }

    /** Returns the checker, which may be used after {@link #finishCheck}. */
    public HistoryChecker getChecker() {
        return checker;
    }

    /** Waits for the end of the stream, for {@code eventCount} events, or until the reader fails or makes no progress. */
    public void awaitEvents(long eventCount) throws InterruptedException {
        awaitEvents(eventCount, () -> false);
    }

    /** Waits as {@link #awaitEvents(long)} does, or until {@code isCancelled}. */
    public void awaitEvents(long eventCount, BooleanSupplier isCancelled) throws InterruptedException {
        long lastCount = receivedCount;
        long progressNanos = System.nanoTime();
        while (receivedCount < eventCount && !isCancelled.getAsBoolean() && !thread.join(POLL_TIMEOUT)) {
            if (receivedCount != lastCount) {
                lastCount = receivedCount;
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                failure = new IllegalStateException("no progress for %d s".formatted(PROGRESS_TIMEOUT.toSeconds()));
                return;
            }
        }
    }

    /**
     * Stops reading, checks the counts as {@link HistoryChecker#checkCounts} does, and adds every violation to
     * {@code report}. A reader's failure counts as one.
     *
     * @return the number of verified events
     */
    public long finishCheck(IntUnaryOperator requiredCounts, IntUnaryOperator allowedCounts, Report report)
            throws InterruptedException {
        stopRequested = true;
        thread.join();
        checker.checkCounts(requiredCounts, allowedCounts);
        if (failure != null) {
            report.addViolations(1, List.of(name + " failed: " + failure));
        }
        report.addViolations(
                checker.getViolationCount(),
                checker.getExamples().stream()
                        .map(example -> name + ": " + example)
                        .toList());
        return checker.getVerifiedCount();
    }

    private void readEvents(Consumer<EventStamp> observer) {
        long count = 0;
        try (reader) {
            while (!stopRequested && !reader.isEndOfStream()) {
                for (EventCursor cursor = reader.pollCursor(POLL_TIMEOUT); cursor.advance(); count++) {
                    EventStamp stamp = checker.checkBuffers(cursor.getKey(), cursor.getValue());
                    if (stamp != null) {
                        observer.accept(stamp);
                    }
                }
                receivedCount = count;
            }
        } catch (RuntimeException exception) {
            failure = exception;
        }
    }
}
