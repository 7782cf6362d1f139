package io.tierstream.bench.chaos;

import io.tierstream.bench.check.ExpectedRange;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.check.PositionChecker;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * One read with any options, and all its checks: bytes, order, positions, and that it returns exactly what its options
 * select. Confined to one thread, except {@link #getReceivedCount}.
 */
final class CheckedRead implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final CheckedStream stream;
    private final ReaderOptions options;
    private final RunLog log;
    private final String description;
    private final HistoryChecker history;
    private final PositionChecker positions;
    private final int[] acknowledgedBeforeOpen;
    private final int[] sentAfterOpen;
    private final AtomicIntegerArray receivedCounts;
    private final EventReader reader;
    private int[] requiredCounts;
    private long requiredCountsNanos = System.nanoTime();

    /** Opens the reader. */
    CheckedRead(TierstreamClient client, CheckedStream stream, ReaderOptions options, RunLog log) {
        this.stream = stream;
        this.options = options;
        this.log = log;
        this.description = "the read of stream=%s at %s with %s".formatted(stream.name(), Instant.now(), options);
        boolean fromStart = !options.fromTail() && options.fromTime() == null;
        history = new HistoryChecker(stream.format(), stream.seed(), stream.keySpace());
        if (!fromStart) {
            history.allowAnyFirstSequence();
        }
        positions = new PositionChecker(
                stream.keySpace(),
                stream.ledger(),
                fromStart && options.keyPrefix().getLength() == 0);
        receivedCounts = new AtomicIntegerArray(stream.keySpace().getKeyCount());
        acknowledgedBeforeOpen = stream.copyCounts(stream.acknowledgedCounts());
        requiredCounts = acknowledgedBeforeOpen;
        reader = client.createReader(stream.name(), options);
        sentAfterOpen = stream.copyCounts(stream.sentCounts());
    }

    /** Returns one more than the last sequence received for a key. */
    int getReceivedCount(int keyIndex) {
        return receivedCounts.get(keyIndex);
    }

    /** Receives and checks the next events, and returns whether there were any. */
    boolean pollEvents() {
        raiseRequiredCounts();
        List<Event> events;
        try {
            events = reader.poll(POLL_TIMEOUT);
        } catch (TierstreamException error) {
            // A reader waits through outages, so even a retryable error breaks a promise.
            throw new IllegalStateException("%s failed: %s".formatted(description, error), error);
        }
        long previousViolationCount = history.getViolationCount();
        events.forEach(this::checkEvent);
        if (previousViolationCount == 0 && history.getViolationCount() > 0) {
            log.printLine("%s returned %s".formatted(description, history.getExamples()));
        }
        return !events.isEmpty();
    }

    /** Reads to the end and checks the result. It needs a tail reader that fills the ledger. */
    void readToEnd(Activity activity) throws InterruptedException {
        while (!reader.isEndOfStream()) {
            if (pollEvents()) {
                activity.recordProgress();
            }
        }
        int[] ledgerCounts = stream.copyCounts(key -> Math.max(requiredCounts[key], getReceivedCount(key)));
        while (stream.findLaggingKey(stream.ledger()::getRecordedCount, ledgerCounts)
                .isPresent()) {
            Thread.sleep(POLL_TIMEOUT);
        }
        checkRanges();
    }

    /** Reports the violations in what was received, and returns the number of verified events. */
    long finishCheck() {
        history.checkCounts(_ -> 0, stream.sentCounts());
        if (history.getViolationCount() > 0) {
            log.addViolation("%s: %s %s".formatted(description, history.getViolationCounts(), history.getExamples()));
        }
        return history.getVerifiedCount();
    }

    @Override
    public void close() {
        reader.close();
    }

    /** A follower with an end time must also return what was acknowledged before that time. */
    private void raiseRequiredCounts() {
        Instant toTime = options.toTime();
        if (options.follow() && toTime != null && System.nanoTime() - requiredCountsNanos > POLL_TIMEOUT.toNanos()) {
            int[] counts = stream.copyCounts(stream.acknowledgedCounts());
            requiredCountsNanos = System.nanoTime();
            requiredCounts = Instant.now().isBefore(toTime) ? counts : requiredCounts;
        }
    }

    private void checkEvent(Event event) {
        EventStamp stamp = history.checkEvent(event.key(), event.value());
        if (stamp == null) {
            return;
        }
        PositionChecker.Violation violation = positions.checkEvent(stamp, event);
        if (violation != null) {
            log.addViolation("%s: %s of %s at segmentId=%d offset=%d appendTimeMicros=%d"
                    .formatted(
                            description,
                            violation,
                            stamp,
                            event.segmentId(),
                            event.offset(),
                            event.appendTimeMicros()));
        }
        receivedCounts.set(stamp.keyIndex(), stamp.sequence() + 1);
    }

    private void checkRanges() {
        for (int keyIndex = 0; keyIndex < requiredCounts.length; keyIndex++) {
            ExpectedRange expected = computeExpectedRange(keyIndex);
            int start = history.getFirstSequence(keyIndex);
            if (!expected.acceptsRun(start, getReceivedCount(keyIndex))) {
                log.addViolation("%s returned sequences [%d, %d) of key=%s, but expected %s"
                        .formatted(
                                description,
                                start,
                                getReceivedCount(keyIndex),
                                stream.keySpace().getKeys().get(keyIndex),
                                expected));
                return;
            }
        }
    }

    private ExpectedRange computeExpectedRange(int keyIndex) {
        Bytes key = Bytes.wrap(stream.keySpace().getKeyBytes(keyIndex));
        if (options.exactKey()
                ? !key.equals(options.keyPrefix())
                : !KeyRange.ofPrefix(options.keyPrefix()).contains(key)) {
            return ExpectedRange.NONE;
        }
        int start = countEventsBefore(keyIndex, options.fromTime(), 0);
        int end = countEventsBefore(keyIndex, options.toTime(), Integer.MAX_VALUE);
        return new ExpectedRange(
                options.fromTail() ? acknowledgedBeforeOpen[keyIndex] : start,
                options.fromTail() ? sentAfterOpen[keyIndex] : start,
                Math.min(end, requiredCounts[keyIndex]),
                options.follow() ? end : Math.min(end, sentAfterOpen[keyIndex]));
    }

    private int countEventsBefore(int keyIndex, @Nullable Instant time, int countWithoutTime) {
        return time == null
                ? countWithoutTime
                : stream.ledger().countEventsBefore(keyIndex, ChronoUnit.MICROS.between(Instant.EPOCH, time));
    }
}
