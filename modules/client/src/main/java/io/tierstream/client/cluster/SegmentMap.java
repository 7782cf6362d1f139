package io.tierstream.client.cluster;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * An immutable interval map from all routing bytes to the newest segment known to cover them. Of two overlapping segments
 * the one with the greater id is newer, so segments can be learned in any order and any number of times.
 *
 * <p>A segment is <i>current</i> while the map gives it its whole range, and <i>superseded</i> afterwards. A superseded
 * segment stays in the map for the parts of its range whose successors are not known yet.
 */
public final class SegmentMap {
    private final Bytes[] starts;
    private final SegmentInfo[] segments;

    private SegmentMap(Bytes[] starts, SegmentInfo[] segments) {
        this.starts = starts;
        this.segments = segments;
    }

    /** Creates the map of {@code layout}, whose segments cover the key space without overlap. */
    public static SegmentMap of(List<SegmentInfo> layout) {
        NavigableMap<Bytes, SegmentInfo> intervals = new TreeMap<>();
        layout.forEach(segment -> intervals.put(segment.range().start(), segment));
        return new SegmentMap(
                intervals.keySet().toArray(Bytes[]::new), intervals.values().toArray(SegmentInfo[]::new));
    }

    /** Returns the segment for the first {@code length} bytes of {@code routingBytes}. */
    public SegmentInfo findSegment(byte[] routingBytes, int length) {
        return segments[findIndex(routingBytes, length)];
    }

    public SegmentInfo findSegment(Bytes routingBytes) {
        return segments[findIndex(routingBytes)];
    }

    /** Returns the distinct segments to which a part of {@code range} maps, in key order. */
    public List<SegmentInfo> findSegments(KeyRange range) {
        Set<SegmentInfo> found = new LinkedHashSet<>();
        int index = findIndex(range.start());
        do {
            found.add(segments[index++]);
        } while (index < starts.length && range.contains(starts[index]));
        return List.copyOf(found);
    }

    public boolean isCurrent(SegmentInfo segment) {
        int index = findIndex(segment.range().start());
        Bytes end = index + 1 < starts.length ? starts[index + 1] : null;
        return segments[index].segmentId() == segment.segmentId()
                && Objects.equals(end, segment.range().end());
    }

    /** Returns a map in which each of {@code learned} replaces older segments, or this map if none does. */
    public SegmentMap overlaySegments(List<SegmentInfo> learned) {
        List<SegmentInfo> newer = learned.stream().filter(this::isNewer).toList();
        if (newer.isEmpty()) {
            return this;
        }
        // Only the affected intervals are rebuilt, with the one after them, at whose start a learned segment can end.
        int fromIndex = starts.length;
        int toIndex = 0;
        for (SegmentInfo segment : newer) {
            Bytes end = segment.range().end();
            fromIndex = Math.min(fromIndex, findIndex(segment.range().start()));
            toIndex = Math.max(toIndex, end == null ? starts.length : findIndex(end) + 1);
        }
        NavigableMap<Bytes, SegmentInfo> intervals = new TreeMap<>();
        for (int index = fromIndex; index < toIndex; index++) {
            intervals.put(starts[index], segments[index]);
        }
        newer.forEach(segment -> overlaySegment(intervals, segment));
        long previousSegmentId = -1;
        for (Iterator<SegmentInfo> iterator = intervals.values().iterator(); iterator.hasNext(); ) {
            long segmentId = iterator.next().segmentId();
            if (segmentId == previousSegmentId) {
                iterator.remove();
            }
            previousSegmentId = segmentId;
        }
        return new SegmentMap(
                replaceElements(starts, fromIndex, toIndex, intervals.keySet()),
                replaceElements(segments, fromIndex, toIndex, intervals.values()));
    }

    /** Returns a copy of {@code array} with {@code elements} instead of [{@code fromIndex}, {@code toIndex}). */
    private static <T> T[] replaceElements(T[] array, int fromIndex, int toIndex, Collection<T> elements) {
        T[] result = Arrays.copyOf(array, array.length - (toIndex - fromIndex) + elements.size());
        int index = fromIndex;
        for (T element : elements) {
            result[index++] = element;
        }
        System.arraycopy(array, toIndex, result, index, array.length - toIndex);
        return result;
    }

    private boolean isNewer(SegmentInfo segment) {
        return findSegments(segment.range()).stream().anyMatch(known -> known.segmentId() < segment.segmentId());
    }

    private static void overlaySegment(NavigableMap<Bytes, SegmentInfo> intervals, SegmentInfo segment) {
        Bytes start = segment.range().start();
        Bytes end = segment.range().end();
        addBoundary(intervals, start);
        if (end != null) {
            addBoundary(intervals, end);
        }
        (end == null ? intervals.tailMap(start) : intervals.subMap(start, end))
                .replaceAll((key, known) -> known.segmentId() < segment.segmentId() ? segment : known);
    }

    private static void addBoundary(NavigableMap<Bytes, SegmentInfo> intervals, Bytes boundary) {
        intervals.put(
                boundary, Objects.requireNonNull(intervals.floorEntry(boundary)).getValue());
    }

    private int findIndex(Bytes routingBytes) {
        return findIndex(routingBytes.getArray(), routingBytes.getLength());
    }

    private int findIndex(byte[] routingBytes, int length) {
        int lowIndex = 0;
        int highIndex = starts.length - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex + 1) >>> 1;
            if (starts[middleIndex].compareTo(routingBytes, length) <= 0) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }
}
