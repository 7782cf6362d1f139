package io.tierstream.protocol.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when a segment may be read, without knowing parent ids: when no known unfinished segment with a smaller id
 * overlaps it. It maps every key of a range to the oldest unfinished segment of that key, so a segment is readable when it
 * is the oldest for all its keys. Finishing a segment costs O(log n) for each successor. Not thread-safe.
 */
public final class SegmentFrontier {
    private final KeyRange range;
    /** By the start of an interval, which ends at the next start. Adjacent intervals have different segments. */
    private final NavigableMap<Bytes, SegmentInfo> oldestSegments;

    /**
     * Starts from the known unfinished segments, which may overlap.
     *
     * @throws TierstreamException if they do not cover {@code range}
     */
    public SegmentFrontier(KeyRange range, List<SegmentInfo> unfinishedSegments) {
        this.range = range;
        this.oldestSegments = mapOldestSegments(range, unfinishedSegments);
    }

    /** Throws {@code INVALID_ARGUMENT} unless {@code successors} are newer than {@code segment} and cover its range. */
    public static void checkSuccessors(SegmentInfo segment, List<SegmentInfo> successors) {
        for (SegmentInfo successor :
                mapOldestSegments(segment.range(), successors).values()) {
            if (successor.segmentId() <= segment.segmentId()) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the successor segmentId=%d must be greater than its parent's segmentId=%d"
                                .formatted(successor.segmentId(), segment.segmentId()));
            }
        }
    }

    /** Returns the readable segments and those that wait for a predecessor, in key order. */
    public List<SegmentInfo> getSegments() {
        return oldestSegments.values().stream().distinct().toList();
    }

    /** Returns whether {@code segment}, which overlaps the range, is older than all unfinished segments of its keys. */
    public boolean hasFinished(SegmentInfo segment) {
        return findSegments(clipRange(segment)).stream().allMatch(oldest -> oldest.segmentId() > segment.segmentId());
    }

    /** Returns the oldest unfinished segments of {@code keys}, which lie in the range, in key order. */
    public List<SegmentInfo> findSegments(KeyRange keys) {
        NavigableMap<Bytes, SegmentInfo> intervals =
                oldestSegments.tailMap(Objects.requireNonNull(oldestSegments.floorKey(keys.start())), true);
        Bytes end = keys.end();
        return (end == null ? intervals : intervals.headMap(end, false))
                .values().stream().distinct().toList();
    }

    /** Returns whether {@code segment}, which overlaps the range, is known, unfinished and has no unfinished ancestor. */
    public boolean isReadable(SegmentInfo segment) {
        KeyRange keys = clipRange(segment);
        Bytes nextStart = oldestSegments.higherKey(keys.start());
        return segment.equals(oldestSegments.get(keys.start())) && (nextStart == null || !keys.contains(nextStart));
    }

    /**
     * Replaces a readable segment by its successors. Only those that overlap it become known: another one may have further
     * parents that are not known yet, or may have been finished already.
     *
     * @return the successors that overlap it, in key order; some may still wait for other predecessors
     * @throws TierstreamException if {@code successors} do not cover the segment; nothing has then changed
     */
    public List<SegmentInfo> finishSegment(SegmentInfo segment, List<SegmentInfo> successors) {
        KeyRange keys = clipRange(segment);
        NavigableMap<Bytes, SegmentInfo> intervals = mapOldestSegments(keys, successors);
        oldestSegments.putAll(intervals);
        removeRedundantStart(keys.start());
        if (keys.end() != null) {
            removeRedundantStart(keys.end());
        }
        return intervals.values().stream().distinct().toList();
    }

    private void removeRedundantStart(Bytes start) {
        Map.Entry<Bytes, SegmentInfo> previous = oldestSegments.lowerEntry(start);
        if (previous != null) {
            oldestSegments.remove(start, previous.getValue());
        }
    }

    private KeyRange clipRange(SegmentInfo segment) {
        return Objects.requireNonNull(segment.range().intersect(range));
    }

    /** Sweeps over the boundaries in {@code keys}, with a heap of the segments that have started. */
    private static NavigableMap<Bytes, SegmentInfo> mapOldestSegments(KeyRange keys, List<SegmentInfo> segments) {
        Queue<SegmentInfo> upcoming = new PriorityQueue<>(
                Comparator.comparing(segment -> segment.range().start()));
        NavigableSet<Bytes> boundaries = new TreeSet<>(List.of(keys.start()));
        for (SegmentInfo segment : segments) {
            KeyRange overlap = segment.range().intersect(keys);
            if (overlap != null) {
                upcoming.add(segment);
                boundaries.add(overlap.start());
                if (overlap.end() != null && keys.contains(overlap.end())) {
                    boundaries.add(overlap.end());
                }
            }
        }
        Queue<SegmentInfo> started = new PriorityQueue<>(Comparator.comparingLong(SegmentInfo::segmentId));
        NavigableMap<Bytes, SegmentInfo> intervals = new TreeMap<>();
        for (Bytes boundary : boundaries) {
            while (!upcoming.isEmpty() && upcoming.element().range().start().compareTo(boundary) <= 0) {
                started.add(upcoming.remove());
            }
            while (!started.isEmpty() && !started.element().range().contains(boundary)) {
                started.remove();
            }
            if (started.isEmpty()) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT, "no segment covers key='%s' of range=%s".formatted(boundary, keys));
            }
            if (intervals.isEmpty() || !intervals.lastEntry().getValue().equals(started.element())) {
                intervals.put(boundary, started.element());
            }
        }
        return intervals;
    }
}
