package io.tierstream.controller;

import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.StreamParts;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What all containers have listed in one pass of a salvage. */
final class StreamListing {
    private final Map<Long, StreamParts> partsByStream = new TreeMap<>();
    private final Map<Integer, Long> createdBelowIdsByContainer = new TreeMap<>();
    private final Set<Long> tombstoneStreamIds = new HashSet<>();

    void addPage(int containerId, ManifestStreams page) {
        StreamParts.addPage(partsByStream, containerId, page.streams());
        createdBelowIdsByContainer.put(containerId, page.createdBelowSegmentId());
        tombstoneStreamIds.addAll(page.tombstoneStreamIds());
    }

    /** Omits the streams that {@link #isDeleted}. */
    List<StreamParts> listStreams() {
        return partsByStream.entrySet().stream()
                .filter(entry -> !isDeleted(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    List<Long> listDeletedStreamIds() {
        return partsByStream.keySet().stream().filter(this::isDeleted).toList();
    }

    /** Returns the containers whose part of a listed stream still accepts appends. */
    List<Integer> listLiveContainerIds(long streamId) {
        return Objects.requireNonNull(findParts(streamId)).partsByContainer().entrySet().stream()
                .filter(part -> !part.getValue().deleted())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether a container has recorded the deletion of the stream. */
    boolean isDeleted(long streamId) {
        StreamParts parts = findParts(streamId);
        return tombstoneStreamIds.contains(streamId) || (parts != null && parts.hasDeletedPart());
    }

    @Nullable
    StreamParts findParts(long streamId) {
        return partsByStream.get(streamId);
    }

    /** Returns whether the container of {@code segment} has been told that it was created. */
    boolean wasCreated(SegmentInfo segment) {
        return provesCreation(getCreatedBelowId(segment), segment);
    }

    /** Returns whether no container has been told that {@code segment} was created, and its own would still create it. */
    boolean isCreatable(SegmentInfo segment) {
        return segment.segmentId() >= getCreatedBelowId(segment)
                && createdBelowIdsByContainer.values().stream().noneMatch(id -> provesCreation(id, segment));
    }

    private long getCreatedBelowId(SegmentInfo segment) {
        return createdBelowIdsByContainer.getOrDefault(segment.containerId(), 0L);
    }

    /** A bound from after a restore or another declared loss also covers the segments that were lost then. */
    private static boolean provesCreation(long createdBelowId, SegmentInfo segment) {
        return segment.segmentId() < createdBelowId
                && segment.segmentId() / Generations.LOST_ID_COUNT == createdBelowId / Generations.LOST_ID_COUNT;
    }
}
