package io.tierstream.client.cluster;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyPrefix;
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

    /** The {@link KeyPrefix} words of each start. */
    private final long[] startWords;

    private final boolean severalContainers;

    private SegmentMap(Bytes[] starts, SegmentInfo[] segments, long[] startWords) {
        this.startWords = startWords;
        this.starts = starts;
        this.segments = segments;
        this.severalContainers =
                Arrays.stream(segments).anyMatch(segment -> segment.containerId() != segments[0].containerId());
    }

    /** Creates the map of {@code layout}, whose segments cover the key space without overlap. */
    public static SegmentMap of(List<SegmentInfo> layout) {
        NavigableMap<Bytes, SegmentInfo> intervals = new TreeMap<>();
        layout.forEach(segment -> intervals.put(segment.range().start(), segment));
        long[] startWords = new long[intervals.size() * KeyPrefix.WORD_COUNT];
        writeWords(intervals.keySet(), startWords, 0);
        return new SegmentMap(
                intervals.keySet().toArray(Bytes[]::new), intervals.values().toArray(SegmentInfo[]::new), startWords);
    }

    /** Creates the map of {@code segments}, which cover the key space and may overlap. */
    public static SegmentMap ofOverlapping(List<SegmentInfo> segments) {
        return of(List.of(new SegmentInfo(Long.MIN_VALUE, KeyRange.ALL, 0))).overlaySegments(segments);
    }

    public int getIntervalCount() {
        return segments.length;
    }

    public boolean hasSeveralContainers() {
        return severalContainers;
    }

    public SegmentInfo getSegment(int intervalIndex) {
        return segments[intervalIndex];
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
                replaceElements(segments, fromIndex, toIndex, intervals.values()),
                replaceWords(fromIndex, toIndex, intervals.keySet()));
    }

    private long[] replaceWords(int fromIndex, int toIndex, Collection<Bytes> newStarts) {
        long[] words = Arrays.copyOf(
                startWords, startWords.length + (newStarts.size() - (toIndex - fromIndex)) * KeyPrefix.WORD_COUNT);
        int endIndex = writeWords(newStarts, words, fromIndex * KeyPrefix.WORD_COUNT);
        System.arraycopy(startWords, toIndex * KeyPrefix.WORD_COUNT, words, endIndex, words.length - endIndex);
        return words;
    }

    /** Returns the index that follows the written words. */
    private static int writeWords(Collection<Bytes> keys, long[] words, int startIndex) {
        int index = startIndex;
        for (Bytes key : keys) {
            KeyPrefix prefix = KeyPrefix.of(key);
            words[index++] = prefix.getFirstWord();
            words[index++] = prefix.getSecondWord();
            words[index++] = prefix.getThirdWord();
        }
        return index;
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
        return findIntervalIndex(KeyPrefix.of(routingBytes), routingBytes.getArray(), routingBytes.getLength());
    }

    /** Returns the interval of the first {@code length} bytes of {@code routingBytes}, which have {@code prefix}. */
    public int findIntervalIndex(KeyPrefix prefix, byte[] routingBytes, int length) {
        int lowIndex = 0;
        int highIndex = starts.length - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex + 1) >>> 1;
            int wordIndex = middleIndex * KeyPrefix.WORD_COUNT;
            int order =
                    prefix.compareToWords(startWords[wordIndex], startWords[wordIndex + 1], startWords[wordIndex + 2]);
            if (order == 0 && prefix.isTruncated()) {
                order = -starts[middleIndex].compareTo(routingBytes, length);
            }
            if (order >= 0) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }
}
