package io.tierstream.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides the first segments of a stream among its containers, such that a restore can rebuild a layout from the manifests
 * of any of them. A container's part covers the key space: a segment's range extends over the omitted ones that follow it.
 */
public final class PartialLayouts {
    private PartialLayouts() {}

    /**
     * Returns the part of each container, by its id. It has the container's segments, the segments that follow those, and
     * the first segment of every container. It also has the last one, which sets {@link LineageMark#getSegmentIdLimit}.
     *
     * @param segments in key order, with consecutive ids
     */
    public static Map<Integer, List<SegmentInfo>> splitLayout(List<SegmentInfo> segments) {
        SegmentInfo last = segments.get(segments.size() - 1);
        List<SegmentInfo> shared = new ArrayList<>(List.of(last));
        Map<Integer, List<SegmentInfo>> parts = new TreeMap<>();
        for (int index = 0; index < segments.size(); index++) {
            parts.computeIfAbsent(segments.get(index).containerId(), id -> new ArrayList<>())
                    .addAll(segments.subList(index, Math.min(index + 2, segments.size())));
        }
        parts.values().forEach(part -> shared.add(part.get(0)));
        parts.replaceAll((containerId, part) -> mergeParts(List.of(part, shared), 0));
        return parts;
    }

    /**
     * Returns a layout in which the segments of the containers of {@code parts} are exact.
     *
     * @param partitionCount 0 unless the stream is partitioned. An omitted partition gets the previous one's container.
     */
    public static List<SegmentInfo> mergeParts(List<List<SegmentInfo>> parts, int partitionCount) {
        NavigableMap<Bytes, SegmentInfo> segmentsByStart = new TreeMap<>();
        parts.forEach(part ->
                part.forEach(segment -> segmentsByStart.put(segment.range().start(), segment)));
        for (int partition = 1; partition < partitionCount && !segmentsByStart.isEmpty(); partition++) {
            Bytes start = Partitions.getStart(partition);
            SegmentInfo previous = segmentsByStart.lowerEntry(start).getValue();
            segmentsByStart.putIfAbsent(
                    start,
                    new SegmentInfo(previous.segmentId() + 1, new KeyRange(start, null), previous.containerId()));
        }
        List<SegmentInfo> segments = new ArrayList<>();
        segmentsByStart.forEach((start, segment) -> segments.add(new SegmentInfo(
                segment.segmentId(), new KeyRange(start, segmentsByStart.higherKey(start)), segment.containerId())));
        return segments;
    }
}
