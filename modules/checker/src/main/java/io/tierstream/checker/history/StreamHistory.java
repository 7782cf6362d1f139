package io.tierstream.checker.history;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The appends, reads, seals and truncations of one stream. Thread-safe. */
public final class StreamHistory {
    /** A request to expire the events before {@code beforeMicros}. Without a response, it may have taken effect. */
    public record Truncation(long beforeMicros, Interval interval) {}

    private final String name;
    private final Retention retention;
    private final Map<String, KeyHistory> keys = new ConcurrentHashMap<>();
    private final Queue<ReadHistory> reads = new ConcurrentLinkedQueue<>();
    private final Queue<Truncation> truncations = new ConcurrentLinkedQueue<>();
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

    public List<Truncation> getTruncations() {
        return List.copyOf(truncations);
    }

    public long getSealMicros(long segmentId) {
        return sealMicrosBySegmentId.getOrDefault(segmentId, Interval.NEVER);
    }

    public long getConfirmedCount() {
        return keys.values().stream().mapToLong(KeyHistory::getConfirmedCount).sum();
    }
}
