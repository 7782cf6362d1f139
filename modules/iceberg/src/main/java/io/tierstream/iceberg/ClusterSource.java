package io.tierstream.iceberg;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.client.admin.TieredCut;
import io.tierstream.client.admin.TieredCut.UnsharedCut;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.ClockMessage.GetClusterTime;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompareProgress;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetLogPosition;
import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.IcebergMessage.ProgressCompared;
import io.tierstream.protocol.message.IcebergMessage.ProgressStatus;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.RestoreMessage.GetDiscardedSegments;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Blocking questions to the controller and the containers. Thread-safe. */
class ClusterSource {
    /** The heap for an entry of a change log, and for what an update derives from it. */
    private static final int CHANGE_BYTES = 512;

    private static final int MAX_CONCURRENT_PAGES = 16;

    private final ClusterClient cluster;

    ClusterSource(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Fails with {@code STREAM_NOT_FOUND} if no stream has {@code name}. */
    Layout fetchLayout(String name) {
        return runOnLoop(() -> cluster.fetchCurrentLayout(name, false));
    }

    <T extends Message> T callContainer(int containerId, Message request, Class<T> resultType) {
        return Blocking.awaitResult(startContainerCall(containerId, request, resultType));
    }

    /** Does not block. */
    <T extends Message> CompletableFuture<T> startContainerCall(int containerId, Message request, Class<T> resultType) {
        return startOnLoop(() -> cluster.callContainer(containerId, request, resultType));
    }

    /** Sends each container its request, concurrently, and returns the results by container id. */
    <T extends Message> Map<Integer, T> callContainers(
            Collection<Integer> containerIds, IntFunction<Message> requestFactory, Class<T> resultType) {
        return callContainers(containerIds, requestFactory, resultType, result -> result);
    }

    /** Retains only what {@code resultMapper}, which runs on the loop, returns for each result. */
    private <T extends Message> Map<Integer, T> callContainers(
            Collection<Integer> containerIds,
            IntFunction<Message> requestFactory,
            Class<T> resultType,
            UnaryOperator<T> resultMapper) {
        Map<Integer, T> results = new TreeMap<>();
        runOnLoop(() -> Futures.collectResults(containerIds.stream()
                .map(id -> cluster.callContainer(id, requestFactory.apply(id), resultType)
                        .thenAccept(result -> results.put(id, resultMapper.apply(result))))
                .toList()));
        return results;
    }

    /** Returns the cluster time, or with a positive {@code age} a time before which everything has that age. */
    long fetchTimeMillis(Duration age) {
        var request = new GetClusterTime(TimeUnit.MICROSECONDS.convert(age));
        return runOnLoop(() -> cluster.callController(request, ClusterTimeReading.class))
                        .timeMicros()
                / 1000;
    }

    int fetchFeatureLevel() {
        return runOnLoop(() -> CompletableFuture.completedFuture(
                cluster.getViewTracker().getView().featureLevel()));
    }

    UnsharedCut resolveCut(Layout layout) {
        return runOnLoop(() -> TieredCut.resolveUnsharedEndOffsets(cluster, layout));
    }

    /** {@code progress} must have this cluster's id, and must have been read before {@code layout}. */
    ProgressStatus compareProgress(Layout layout, TableProgress progress) {
        Map<Integer, LogPosition> positions = progress.logPositions();
        if (progress.startMicros() > layout.startTimeMicros()
                || !layout.containerIds().containsAll(positions.keySet())) {
            return ProgressStatus.FOREIGN;
        }
        return callContainers(
                        positions.keySet(),
                        id -> new CompareProgress(
                                layout.stream().streamId(),
                                progress.sequences().getOrDefault(id, 0L),
                                Objects.requireNonNull(positions.get(id))),
                        ProgressCompared.class)
                .values()
                .stream()
                .map(ProgressCompared::status)
                .max(Comparator.naturalOrder())
                .orElse(ProgressStatus.UNKNOWN);
    }

    Map<Integer, LogPosition> fetchLogPositions(Layout layout) {
        return callContainers(layout.containerIds(), _ -> new GetLogPosition(), LogPosition.class);
    }

    /**
     * Returns the changes since {@code progress}. The cut is resolved first, so that its events are in the chunks, and the
     * start last, so that it covers every slice that the containers have dropped. It lists the chunks if the logs do not
     * continue at {@code progress}, or do not fit in {@code memory}, which must be empty, or if {@code progress} is not {@code verified} to be of this history.
     */
    StreamChanges fetchChanges(
            Layout layout, String clusterId, TableProgress progress, boolean verified, TableMemory.Reservation memory) {
        StreamInfo stream = layout.stream();
        UnsharedCut cut = resolveCut(layout);
        Map<Integer, ChunkChanges> logs = fetchLogs(layout, progress.sequences(), memory);
        boolean continuous = progress.clusterId().equals(clusterId) && continuesAt(logs, progress.sequences());
        boolean complete = !continuous || !verified;
        Set<String> addedKeys = new ChunkKeySet(memory);
        if (complete) {
            // Whatever changes during the listing is in the logs that are read after it.
            Map<Integer, Long> sequences = continuous ? progress.sequences() : getEndSequences(logs);
            logs.clear();
            memory.releaseAllBytes();
            listChunkKeys(layout, addedKeys);
            logs = fetchLogs(layout, sequences, memory);
            if (!continuesAt(logs, sequences)) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "changes of stream='%s' during its listing were discarded or exceed the memory for tables"
                                .formatted(stream.name()));
            }
        }
        Map<String, Long> removedChunks = new HashMap<>();
        Set<String> loggedKeys = new HashSet<>();
        logs.values().stream().flatMap(log -> log.changes().stream()).forEach(change -> {
            switch (change.kind()) {
                case ADDED -> {
                    addedKeys.add(change.objectKey());
                    loggedKeys.add(change.objectKey());
                }
                case REMOVED -> removedChunks.put(change.objectKey(), change.appendTimeMicros());
                case SELECTION_CHANGED -> {}
            }
        });
        removedChunks.keySet().forEach(addedKeys::remove);
        boolean hasGap =
                logs.values().stream().anyMatch(log -> log.changes().contains(ChunkChange.SHARED_SLICES_DROPPED));
        List<Long> discardedIds = callContainer(
                        layout.homeContainerId(), new GetDiscardedSegments(stream.streamId()), SegmentIds.class)
                .segmentIds();
        long startMicros =
                StreamStarts.checkSameStream(stream, fetchLayout(stream.name())).startTimeMicros();
        var selection = new RowSelection(startMicros, cut.endOffsets(), new TreeSet<>(discardedIds));
        return new StreamChanges(
                clusterId,
                selection,
                complete,
                addedKeys,
                removedChunks,
                continuous && !hasGap ? loggedKeys : null,
                getEndSequences(logs),
                fetchLogPositions(layout),
                cut.laterTails());
    }

    /** A log that does not fit in {@code memory} is returned like one that its container cannot continue. */
    Map<Integer, ChunkChanges> fetchLogs(Layout layout, Map<Integer, Long> sequences, TableMemory.Reservation memory) {
        return callContainers(
                layout.containerIds(),
                id -> new GetChunkChanges(layout.stream().streamId(), sequences.getOrDefault(id, 0L)),
                ChunkChanges.class,
                log -> memory.tryReserveBytes((long) log.changes().size() * CHANGE_BYTES)
                        ? log
                        : new ChunkChanges(log.getEndSequence(), List.of()));
    }

    /**
     * Adds the stream's own chunks to {@code keys}, a page at a time. A compaction between two pages needs no restart, since the
     * logs name its inputs and its output.
     */
    private void listChunkKeys(Layout layout, Set<String> keys) {
        Map<Integer, ChunkCursor> cursors = new TreeMap<>();
        layout.containerIds().forEach(id -> cursors.put(id, ChunkCursor.START));
        KeyRange range = layout.stream().config().routing().getPrefixRange(Bytes.EMPTY);
        while (!cursors.isEmpty()) {
            callContainers(
                            cursors.keySet().stream()
                                    .limit(MAX_CONCURRENT_PAGES)
                                    .toList(),
                            id -> new ListChunks(
                                    layout.stream().streamId(),
                                    range,
                                    layout.startTimeMicros(),
                                    Long.MAX_VALUE,
                                    Objects.requireNonNull(cursors.get(id))),
                            ChunkUrls.class)
                    .forEach((id, page) -> {
                        page.urls().stream()
                                .map(BlockingBucket::getKey)
                                .filter(key -> !ChunkMetadata.isShared(key))
                                .forEach(keys::add);
                        cursors.compute(id, (_, _) -> page.nextCursor());
                    });
        }
    }

    private static boolean continuesAt(Map<Integer, ChunkChanges> logs, Map<Integer, Long> sequences) {
        return logs.entrySet().stream()
                .allMatch(log -> log.getValue().firstSequence() == sequences.getOrDefault(log.getKey(), 0L));
    }

    private static Map<Integer, Long> getEndSequences(Map<Integer, ChunkChanges> logs) {
        Map<Integer, Long> sequences = new TreeMap<>();
        logs.forEach((containerId, log) -> sequences.put(containerId, log.getEndSequence()));
        return sequences;
    }

    private <T> T runOnLoop(Supplier<CompletableFuture<T>> operation) {
        return Blocking.awaitResult(startOnLoop(operation));
    }

    private <T> CompletableFuture<T> startOnLoop(Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.supplyAsync(operation, cluster.getLoop()).thenCompose(Function.identity());
    }
}
