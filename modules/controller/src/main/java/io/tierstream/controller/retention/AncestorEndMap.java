package io.tierstream.controller.retention;

import io.tierstream.protocol.model.AncestorEnds.Entry;
import io.tierstream.protocol.model.AncestorEnds.Interval;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Maps each key to the greatest end of the added intervals that contain it. The result does not depend on their order, so
 * two scans from one start to one mark save the same object. Not thread-safe.
 */
final class AncestorEndMap {
    /** Limits the intervals of all entries. An entry whose intervals exceed the remainder has only their greatest end. */
    static final long MAX_INTERVAL_BYTES = 256 << 10;

    private static final End UNKNOWN_END = new End(-1, 0, 0);
    private static final Comparator<End> END_ORDER = Comparator.comparingLong(End::ancestorId)
            .thenComparingLong(End::endOffset)
            .thenComparingLong(End::lastAppendTimeMicros);

    /** By the start of an interval, which ends at the next start. Adjacent intervals have different ends. */
    private final NavigableMap<Bytes, End> endsByStart = new TreeMap<>(Map.of(Bytes.EMPTY, UNKNOWN_END));

    private record End(long ancestorId, long endOffset, long lastAppendTimeMicros) {
        static End ofInterval(Interval interval) {
            return new End(interval.ancestorId(), interval.endOffset(), interval.lastAppendTimeMicros());
        }
    }

    void addInterval(Interval interval) {
        KeyRange range = interval.range();
        End added = End.ofInterval(interval);
        List<Interval> previous = findIntervals(range);
        Bytes rangeEnd = range.end();
        if (rangeEnd != null) {
            endsByStart.put(rangeEnd, getEnd(rangeEnd));
        }
        for (Interval part : previous) {
            End end = End.ofInterval(part);
            endsByStart.put(part.range().start(), END_ORDER.compare(added, end) > 0 ? added : end);
            removeRedundantStart(part.range().start());
        }
        if (rangeEnd != null) {
            removeRedundantStart(rangeEnd);
        }
    }

    /** Returns the entries in id order. A segment with a key that no added interval contains has none. */
    List<Entry> createEntries(List<SegmentInfo> segments) {
        List<Entry> entries = new ArrayList<>();
        long remainingBytes = MAX_INTERVAL_BYTES;
        for (SegmentInfo segment : segments) {
            List<Interval> intervals = findIntervals(segment.range());
            List<End> ends = intervals.stream().map(End::ofInterval).toList();
            if (ends.contains(UNKNOWN_END)) {
                continue;
            }
            long byteCount = intervals.stream()
                    .mapToLong(interval ->
                            SegmentInfo.estimateBytes(interval.range().start()))
                    .sum();
            boolean keepsIntervals = intervals.size() > 1 && byteCount <= remainingBytes;
            remainingBytes -= keepsIntervals ? byteCount : 0;
            End last = Collections.max(ends, END_ORDER);
            entries.add(new Entry(
                    segment.segmentId(),
                    last.ancestorId(),
                    last.endOffset(),
                    ends.stream().mapToLong(End::lastAppendTimeMicros).max().orElseThrow(),
                    keepsIntervals ? intervals : List.of()));
        }
        entries.sort(Comparator.comparingLong(Entry::segmentId));
        return entries;
    }

    /** Returns a partition of {@code range} in key order. */
    private List<Interval> findIntervals(KeyRange range) {
        List<Interval> intervals = new ArrayList<>();
        Bytes start = range.start();
        while (start != null) {
            Bytes next = endsByStart.higherKey(start);
            next = next != null && range.contains(next) ? next : null;
            End end = getEnd(start);
            intervals.add(new Interval(
                    new KeyRange(start, next == null ? range.end() : next),
                    end.ancestorId(),
                    end.endOffset(),
                    end.lastAppendTimeMicros()));
            start = next;
        }
        return intervals;
    }

    private End getEnd(Bytes key) {
        return Objects.requireNonNull(endsByStart.floorEntry(key)).getValue();
    }

    private void removeRedundantStart(Bytes start) {
        Map.Entry<Bytes, End> previous = endsByStart.lowerEntry(start);
        if (previous != null) {
            endsByStart.remove(start, previous.getValue());
        }
    }
}
