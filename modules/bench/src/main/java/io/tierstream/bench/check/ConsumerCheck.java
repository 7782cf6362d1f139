package io.tierstream.bench.check;

import io.tierstream.bench.Report;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** One consumer of a stream, whose readers select disjoint sets of keys and run in parallel. */
public record ConsumerCheck(List<Part> parts) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** A reader, and the key indexes that it must receive. */
    public record Part(CheckedReader reader, IntPredicate selectsKey) {}

    /** Waits for {@code eventCount} events, for the end of all readers, or until none arrived for {@code idleTimeout}. */
    public void awaitEvents(long eventCount, Duration idleTimeout) throws InterruptedException {
        long lastCount = -1;
        long progressNanos = 0;
        while (parts.stream().anyMatch(part -> part.reader.isRunning())) {
            long count = parts.stream()
                    .mapToLong(part -> part.reader.getReceivedCount())
                    .sum();
            if (count != lastCount) {
                lastCount = count;
                progressNanos = System.nanoTime();
            }
            if (count >= eventCount || System.nanoTime() - progressNanos > idleTimeout.toNanos()) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Does {@link CheckedReader#finishCheck} for each reader and its keys, and returns the number of verified events. */
    public long finishCheck(IntUnaryOperator requiredCounts, IntUnaryOperator allowedCounts, Report report)
            throws InterruptedException {
        long verifiedCount = 0;
        for (Part part : parts) {
            verifiedCount += part.reader.finishCheck(
                    keyIndex -> part.selectsKey.test(keyIndex) ? requiredCounts.applyAsInt(keyIndex) : 0,
                    keyIndex -> part.selectsKey.test(keyIndex) ? allowedCounts.applyAsInt(keyIndex) : 0,
                    report);
        }
        return verifiedCount;
    }

    /** Returns one more than the greatest sequence of a key that any reader received. Follows {@link #finishCheck}. */
    public int getNextSequence(int keyIndex) {
        return parts.stream()
                .mapToInt(part -> part.reader.getChecker().getNextSequence(keyIndex))
                .max()
                .orElse(0);
    }
}
