package io.tierstream.protocol.message;

import io.tierstream.protocol.message.RestoreMessage.ManifestStream;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PartialLayouts;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the containers have listed of one stream, from which a restore derives its catalog entry. */
public record StreamParts(Map<Integer, ManifestStream> partsByContainer) {
    /** Adds one page of the listing of {@code containerId} to {@code partsByStream}. */
    public static void addPage(Map<Long, StreamParts> partsByStream, int containerId, List<ManifestStream> page) {
        page.forEach(part -> partsByStream
                .computeIfAbsent(part.stream().streamId(), id -> new StreamParts(new TreeMap<>()))
                .partsByContainer
                .put(containerId, part));
    }

    public StreamInfo findLatestInfo() {
        return partsByContainer.values().stream()
                .map(ManifestStream::stream)
                .max(StreamInfo.VERSION_ORDER)
                .orElseThrow();
    }

    public boolean hasDeletedPart() {
        return partsByContainer.values().stream().anyMatch(ManifestStream::deleted);
    }

    /** Returns the latest truncation, or else the first segments as far as the parts name them. */
    public LineageMark findStart() {
        List<LineageMark> starts =
                partsByContainer.values().stream().map(ManifestStream::start).toList();
        LineageMark latest = Collections.max(
                starts,
                Comparator.comparingLong(LineageMark::timeMicros).thenComparingLong(LineageMark::getSegmentIdLimit));
        if (latest.timeMicros() != Long.MIN_VALUE) {
            return latest;
        }
        List<List<SegmentInfo>> layouts =
                starts.stream().map(LineageMark::segments).toList();
        return new LineageMark(
                Long.MIN_VALUE,
                PartialLayouts.mergeParts(layouts, findLatestInfo().config().partitionCount()));
    }

    public int findHomeContainerId(LineageMark start) {
        return partsByContainer.entrySet().stream()
                .filter(part -> part.getValue().hasGroups())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(start.segments().get(0).containerId());
    }

    /** Returns the containers that have a part or a segment of {@code start}, in order. */
    public Set<Integer> collectContainerIds(LineageMark start) {
        Set<Integer> containerIds = new TreeSet<>(partsByContainer.keySet());
        start.segments().forEach(segment -> containerIds.add(segment.containerId()));
        return containerIds;
    }
}
