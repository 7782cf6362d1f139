package io.tierstream.checker.history;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The appends, reads, seals and truncations of one stream. Thread-safe. */
public final class StreamHistory {
    /** A request to expire the events before {@code beforeMicros}. Without a response, it may have taken effect. */
    public record Truncation(long beforeMicros, Interval interval) {}

    /**
     * A read's {@code DATA_EXPIRED}.
     *
     * @param interval from the request that determined the read's first position until the error
     * @param read null if the reader did not open
     */
    public record ExpiryError(
            String clientName,
            Selection selection,
            Interval interval,
            @Nullable ReadHistory read,
            String message) {}

    private final String name;
    private final Retention retention;
    private final Map<String, KeyHistory> keys = new ConcurrentHashMap<>();
    private final Queue<ReadHistory> reads = new ConcurrentLinkedQueue<>();
    private final Queue<Truncation> truncations = new ConcurrentLinkedQueue<>();
    private final Queue<Truncation> startAdvances = new ConcurrentLinkedQueue<>();
    private final Queue<ExpiryError> expiryErrors = new ConcurrentLinkedQueue<>();
    private final Map<Long, Long> sealMicrosBySegmentId = new ConcurrentHashMap<>();

    StreamHistory(String name, Retention retention) {
        this.name = name;
        this.retention = retention;
    }

    public KeyHistory getOrAddKey(String key) {
        return keys.computeIfAbsent(key, KeyHistory::new);
    }

    /** Adds {@code key}, and returns false if another writer has done so. */
    public boolean claimKey(String key) {
        return keys.putIfAbsent(key, new KeyHistory(key)) == null;
    }

    /** Adds a read whose start position was determined within {@code start}. */
    public ReadHistory addRead(String clientName, ReadHistory.Kind kind, Selection selection, Interval start) {
        var read = new ReadHistory(this, clientName, kind, selection, start);
        reads.add(read);
        return read;
    }

    public void recordTruncation(long beforeMicros, Interval interval) {
        truncations.add(new Truncation(beforeMicros, interval));
    }

    /** Records that a retention limit has moved the start time to {@code beforeMicros}. The earlier events expire after a grace period. */
    public void recordStartAdvance(long beforeMicros, Interval interval) {
        startAdvances.add(new Truncation(beforeMicros, interval));
    }

    public void recordExpiryError(ExpiryError error) {
        expiryErrors.add(error);
    }

    public List<ExpiryError> getExpiryErrors() {
        return List.copyOf(expiryErrors);
    }

    /** Returns the earliest start time that the stream can have had at {@code nowMicros}. */
    public long getMinStartMicros(long nowMicros) {
        return Math.max(getConfirmedMicros(truncations, nowMicros), getConfirmedMicros(startAdvances, nowMicros));
    }

    private static long getConfirmedMicros(Queue<Truncation> truncations, long nowMicros) {
        return truncations.stream()
                .filter(truncation -> truncation.interval().responseMicros() < nowMicros)
                .mapToLong(Truncation::beforeMicros)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns the latest start time that the stream can have had at {@code nowMicros}. */
    public long getMaxStartMicros(long nowMicros) {
        return Stream.concat(truncations.stream(), startAdvances.stream())
                .filter(truncation -> truncation.interval().requestMicros() <= nowMicros)
                .mapToLong(Truncation::beforeMicros)
                .reduce(retention.getMaxStartMicros(nowMicros), Math::max);
    }

    public void recordSeal(long segmentId, long responseMicros) {
        sealMicrosBySegmentId.putIfAbsent(segmentId, responseMicros);
    }

    public String getName() {
        return name;
    }

    public Retention getRetention() {
        return retention;
    }

    public boolean canExpire() {
        return retention.hasLimit() || !truncations.isEmpty();
    }

    public @Nullable KeyHistory findKey(String key) {
        return keys.get(key);
    }

    public List<KeyHistory> getKeys() {
        return List.copyOf(keys.values());
    }

    public List<ReadHistory> getReads() {
        return List.copyOf(reads);
    }

    public long getSealMicros(long segmentId) {
        return sealMicrosBySegmentId.getOrDefault(segmentId, Interval.NEVER);
    }

    public long getConfirmedCount() {
        return keys.values().stream().mapToLong(KeyHistory::getConfirmedCount).sum();
    }
}
