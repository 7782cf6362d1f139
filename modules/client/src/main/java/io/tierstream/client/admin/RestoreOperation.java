package io.tierstream.client.admin;

import io.tierstream.client.RestoreResult;
import io.tierstream.client.RestoreResult.RestoredStream;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.BucketClaimed;
import io.tierstream.protocol.message.RestoreMessage.ClaimBucket;
import io.tierstream.protocol.message.RestoreMessage.DiscardLineageMarks;
import io.tierstream.protocol.message.RestoreMessage.DiscardSegments;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.message.RestoreMessage.ListManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.ListSegmentIds;
import io.tierstream.protocol.message.RestoreMessage.LowerRestoreTime;
import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.RecreateSegments;
import io.tierstream.protocol.message.RestoreMessage.RewindGroups;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.StreamParts;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.LayoutParts;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run of a restore, which continues an interrupted one. No event or index page is deleted before the last step, so until then
 * another cluster can still restore from it. Confined to its cluster client's loop.
 */
final class RestoreOperation {
    private static final int PARALLEL_STREAM_COUNT = 64;

    /** A store with a slower clock can have stamped a lost event this long before the time of a manifest. */
    private static final long MAX_CLOCK_SKEW_MICROS = 2 * ClockMessage.TOLERANCE_MICROS;

    private final ClusterClient cluster;
    private final Map<Long, String> existingNamesById;
    private final Map<Integer, Long> timesByContainer = new TreeMap<>();

    /** The generation of the cluster that wrote each manifest. */
    private final Map<Integer, Long> generationsByContainer = new TreeMap<>();

    /** Each stream's part in each container. Of two streams with one name, the later is restored first. */
    private final NavigableMap<Long, StreamParts> streams = new TreeMap<>(Comparator.reverseOrder());

    private final Set<String> seenNames = new HashSet<>();
    private final Map<String, RestoredStream> restoredStreams = new TreeMap<>();
    private final Set<String> omittedNames = new TreeSet<>();
    private long generation;
    private String clusterId = "";
    private List<Integer> manifestContainerIds = List.of();
    private int lostContainerCount;

    /** {@code existingStreams} are those of the controller, which an interrupted restore has added. */
    RestoreOperation(ClusterClient cluster, List<StreamInfo> existingStreams) {
        this.existingNamesById =
                existingStreams.stream().collect(Collectors.toMap(StreamInfo::streamId, StreamInfo::name));
        this.cluster = cluster;
    }

    CompletableFuture<RestoreResult> restoreCluster() {
        long requestToken = cluster.getLoop().getRandom().nextLong();
        return cluster.callController(new GetClusterStatus(), ClusterStatus.class)
                .thenCompose(status -> {
                    clusterId = status.view().clusterId();
                    return cluster.callContainer(
                            0,
                            new ClaimBucket(requestToken, status.view().pendingRestore() != null),
                            BucketClaimed.class);
                })
                .thenCompose(claim -> {
                    generation = claim.generation();
                    manifestContainerIds = claim.manifestContainerIds();
                    lostContainerCount = claim.containerCount();
                    return claim.finished() ? reportFinishedRestore() : runRemainingSteps();
                })
                .thenApply(ignored -> createResult());
    }

    private CompletableFuture<Void> runRemainingSteps() {
        return beginRestore(manifestContainerIds.isEmpty() ? 0 : Collections.max(manifestContainerIds) + 1)
                .thenCompose(ignored -> listContainers(0))
                .thenCompose(ignored -> new RestoreAudit(cluster).requireFingerprints())
                .thenCompose(ignored -> restoreRemainingStreams())
                .thenCompose(ignored -> cluster.callController(new FinishRestore(generation), Success.class))
                .thenCompose(ignored -> cluster.callContainer(0, new FinishRestore(generation), Success.class))
                .thenRun(() -> {});
    }

    /** The run that finished may have ended before it could report. Only the containers' times are fetched. */
    private CompletableFuture<Void> reportFinishedRestore() {
        return listContainers(Long.MAX_VALUE)
                .thenRun(() -> existingNamesById.forEach((streamId, name) -> {
                    if (Generations.getGeneration(streamId) < generation) {
                        reportExistingStream(name);
                    }
                }));
    }

    private void reportExistingStream(String name) {
        restoredStreams.put(name, new RestoredStream(name, convertTime(Collections.min(timesByContainer.values()))));
    }

    private CompletableFuture<?> listContainers(long afterStreamId) {
        return cluster.callController(new GetClusterStatus(), ClusterStatus.class)
                .thenCompose(status -> Futures.collectResults(status.view().containers().stream()
                        .map(container -> listStreams(container.containerId(), afterStreamId))
                        .toList()));
    }

    private CompletableFuture<Success> beginRestore(int containerCount) {
        return cluster.callController(
                new BeginRestore(generation, containerCount, manifestContainerIds), Success.class);
    }

    private CompletableFuture<Void> listStreams(int containerId, long afterStreamId) {
        return cluster.callContainer(
                        containerId, new ListManifestStreams(generation, afterStreamId), ManifestStreams.class)
                .thenCompose(page -> {
                    Long timeMicros = page.completeBeforeMicros();
                    if (timeMicros != null) {
                        timesByContainer.put(containerId, timeMicros);
                        generationsByContainer.put(containerId, page.manifestGeneration());
                    }
                    StreamParts.addPage(streams, containerId, page.streams());
                    return page.streams().isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : listStreams(
                                    containerId,
                                    page.streams().get(page.streams().size() - 1).stream()
                                            .streamId());
                });
    }

    private CompletableFuture<Void> restoreRemainingStreams() {
        List<CompletableFuture<Void>> batch = new ArrayList<>();
        while (!streams.isEmpty() && batch.size() < PARALLEL_STREAM_COUNT) {
            batch.add(restoreStream(streams.pollFirstEntry().getValue()));
        }
        return batch.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : Futures.collectResults(batch).thenCompose(ignored -> restoreRemainingStreams());
    }

    private CompletableFuture<Void> restoreStream(StreamParts parts) {
        StreamInfo stream = parts.findLatestInfo();
        Set<Integer> containerIds = parts.partsByContainer().keySet();
        // A deleted stream does not take the name: in format version 2, it can have preceded the restore of its
        // namesake.
        if (parts.hasDeletedPart() || !seenNames.add(stream.name())) {
            return dropStream(stream, containerIds);
        }
        if (existingNamesById.containsKey(stream.streamId())) {
            reportExistingStream(stream.name());
            return CompletableFuture.completedFuture(null);
        }
        LineageMark start = parts.findStart();
        if (start.segments().isEmpty()) { // The stream is newer than the manifests of all its first segments.
            omittedNames.add(stream.name());
            return dropStream(stream, containerIds);
        }
        var search = new FrontierSearch(cluster, stream.streamId(), start, timesByContainer, generationsByContainer);
        return search.findFrontier()
                .thenCompose(
                        found -> found ? addStream(stream, parts, start, search) : dropStream(stream, containerIds));
    }

    private CompletableFuture<Void> addStream(
            StreamInfo lostStream, StreamParts parts, LineageMark start, FrontierSearch search) {
        long completeBeforeMicros = search.computeCompleteTime();
        StreamInfo stream = renumberTopic(lostStream, completeBeforeMicros, search);
        restoredStreams.put(stream.name(), new RestoredStream(stream.name(), convertTime(completeBeforeMicros)));
        int homeContainerId = parts.findHomeContainerId(start);
        Set<Integer> containerIds = parts.collectContainerIds(start);
        var request = new AddRestoredStream(
                stream,
                search.getOperationCount() + (start.timeMicros() == Long.MIN_VALUE ? 0 : LineageMark.INTERVAL_EPOCHS),
                homeContainerId,
                start,
                search.getFrontier(),
                List.copyOf(containerIds),
                null);
        return recreateSegments(stream, search.getMissingSegments(), search.getMissingStartMicros())
                .thenCompose(ignored -> rewindGroups(stream.streamId(), homeContainerId, search))
                .thenCompose(ignored -> saveCompleteTime(completeBeforeMicros))
                .thenCompose(ignored -> discardSegments(stream.streamId(), containerIds, start, search))
                .thenCompose(ignored -> LayoutParts.split(search.getFrontier())
                        .sendInOrder((index, part) -> discardMarks(stream, part)))
                .thenCompose(ignored -> request.stageLayouts(
                        cluster.getLoop().getRandom(), part -> cluster.callController(part, Success.class)))
                .thenCompose(staged -> cluster.callController(staged, Success.class))
                .thenRun(() -> {});
    }

    /** The loss of an event changes the ranks of all later ones, so those get Kafka offsets that no consumer has had. */
    private StreamInfo renumberTopic(StreamInfo stream, long completeBeforeMicros, FrontierSearch search) {
        if (stream.config().isPartitioned()) {
            return stream;
        }
        long lossMicros = Math.min(completeBeforeMicros - MAX_CLOCK_SKEW_MICROS, search.computeEndTime());
        return stream.withSettings(
                stream.config(),
                stream.getTopic()
                        .withRestore(stream.streamId(), generation, clusterId, lossMicros, search.findOldestOrigin()));
    }

    /** The groups' manifest can be older than an earlier restore, whose rewind is then repeated first. */
    private CompletableFuture<?> rewindGroups(long streamId, int containerId, FrontierSearch search) {
        Map<Long, List<SegmentPosition>> endsByGeneration = new TreeMap<>(search.getEarlierEndPositions());
        endsByGeneration.put(generation, search.getEndPositions());
        CompletableFuture<?> result = CompletableFuture.completedFuture(null);
        for (Map.Entry<Long, List<SegmentPosition>> ends : endsByGeneration.entrySet()) {
            result = result.thenCompose(ignored -> LayoutParts.split(ends.getValue(), SegmentPosition::segment)
                    .sendInOrder((index, part) -> cluster.callContainer(
                            containerId, new RewindGroups(streamId, ends.getKey(), part), Success.class)));
        }
        return result;
    }

    /** The container of a segment can be one that never wrote a manifest, and that this cluster does not have yet. */
    private CompletableFuture<?> recreateSegments(StreamInfo stream, List<SegmentInfo> segments, long startMicros) {
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        segments.stream()
                .collect(Collectors.groupingBy(SegmentInfo::containerId, TreeMap::new, Collectors.toList()))
                .forEach((id, missing) -> calls.add(beginRestore(id + 1)
                        .thenCompose(ignored -> LayoutParts.split(missing)
                                .sendInOrder((index, part) -> cluster.callContainer(
                                        id, new RecreateSegments(stream, part, startMicros), Success.class)))
                        .thenRun(() -> {})));
        return Futures.collectResults(calls);
    }

    /** A later run reports the earliest time of any container for the streams that this one has added. */
    private CompletableFuture<Success> saveCompleteTime(long timeMicros) {
        Map.Entry<Integer, Long> earliest = Collections.min(timesByContainer.entrySet(), Map.Entry.comparingByValue());
        return timeMicros < earliest.getValue()
                ? cluster.callContainer(earliest.getKey(), new LowerRestoreTime(timeMicros), Success.class)
                : CompletableFuture.completedFuture(new Success());
    }

    /** Segments of this generation exist if a request of an interrupted run has added the stream meanwhile. */
    private CompletableFuture<?> discardSegments(
            long streamId, Set<Integer> containerIds, LineageMark start, FrontierSearch search) {
        // The ancestors of a truncated start stay, for the positions in them.
        long minDiscardedId = start.timeMicros() == Long.MIN_VALUE ? 0 : start.getSegmentIdLimit();
        // A manifest can be older than an earlier restore, and still have what that one has discarded.
        long firstId = Stream.concat(
                        search.getEndPositions().stream(),
                        search.getEarlierEndPositions().values().stream().flatMap(List::stream))
                .mapToLong(SegmentPosition::getSegmentId)
                .min()
                .orElseThrow();
        List<Integer> ids = List.copyOf(containerIds);
        return Futures.collectResults(ids.stream()
                        .map(id -> cluster.callContainer(id, new ListSegmentIds(streamId, firstId), SegmentIds.class))
                        .toList())
                .thenCompose(listings -> {
                    List<Long> discardedIds = listings.stream()
                            .flatMap(listing -> listing.segmentIds().stream())
                            .filter(id -> id >= minDiscardedId
                                    && !search.isKept(id)
                                    && Generations.getGeneration(id) < generation)
                            .sorted()
                            .toList();
                    List<CompletableFuture<Success>> calls = new ArrayList<>();
                    for (int index = 0; index < ids.size() && !discardedIds.isEmpty(); index++) {
                        List<Long> keptIds = listings.get(index).segmentIds().stream()
                                .filter(id -> search.isKept(id) && id > discardedIds.get(0))
                                .toList();
                        calls.add(cluster.callContainer(
                                ids.get(index), new DiscardSegments(streamId, discardedIds, keptIds), Success.class));
                    }
                    return Futures.collectResults(calls);
                });
    }

    private CompletableFuture<Void> dropStream(StreamInfo stream, Set<Integer> containerIds) {
        var request = new DiscardSegments(stream.streamId(), null, List.of());
        return Futures.collectResults(containerIds.stream()
                        .map(id -> cluster.callContainer(id, request, Success.class))
                        .toList())
                .thenCompose(ignored -> discardMarks(stream, List.of()))
                .thenRun(() -> {});
    }

    private CompletableFuture<Success> discardMarks(StreamInfo stream, List<SegmentInfo> frontier) {
        return cluster.callContainer(0, new DiscardLineageMarks(stream.streamId(), frontier), Success.class);
    }

    private RestoreResult createResult() {
        Instant completeBefore = Stream.concat(
                        timesByContainer.values().stream().map(RestoreOperation::convertTime),
                        restoredStreams.values().stream().map(RestoredStream::completeBefore))
                .min(Comparator.naturalOrder())
                .orElse(null);
        List<Integer> missingIds = IntStream.range(0, lostContainerCount)
                .filter(id -> !manifestContainerIds.contains(id))
                .boxed()
                .toList();
        return new RestoreResult(
                completeBefore,
                List.copyOf(restoredStreams.values()),
                List.copyOf(omittedNames),
                new RestoreResult.MissingChunks(0, List.of()),
                missingIds);
    }

    private static Instant convertTime(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }
}
