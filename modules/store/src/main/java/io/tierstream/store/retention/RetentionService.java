package io.tierstream.store.retention;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.CheckLineageMark;
import io.tierstream.protocol.message.RetentionMessage.DeleteLineageMarks;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.RetentionMessage.FindLineageMark;
import io.tierstream.protocol.message.RetentionMessage.FindRemovedLineage;
import io.tierstream.protocol.message.RetentionMessage.FoundLineageMark;
import io.tierstream.protocol.message.RetentionMessage.GetRetentionReport;
import io.tierstream.protocol.message.RetentionMessage.LineageMarkChecked;
import io.tierstream.protocol.message.RetentionMessage.ListMarkedStreams;
import io.tierstream.protocol.message.RetentionMessage.MeasureStream;
import io.tierstream.protocol.message.RetentionMessage.RemovedLineage;
import io.tierstream.protocol.message.RetentionMessage.RetentionReport;
import io.tierstream.protocol.message.RetentionMessage.SaveLineageMark;
import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.message.RetentionMessage.StreamMeasurement;
import io.tierstream.protocol.message.RetentionMessage.StreamUsage;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.group.GroupService;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.read.ReadService;
import io.tierstream.store.state.RetentionRecord;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.AppendTimeAdvanced;
import io.tierstream.store.state.StoredStream;
import io.tierstream.store.tiering.TieringTarget;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a container's part of retention, truncation and deletion, which the controller decides. Confined to its loop. */
public final class RetentionService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionService.class);
    private static final long FIND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ContainerContext context;
    private final GroupService groupService;
    private final ReadService readService;
    private final LineageArchive archive;
    private final LineageMarkChecker markChecker;
    private final Catalog catalog;
    private final long generation;
    private final RetentionState retention;

    public RetentionService(
            ContainerContext context,
            GroupService groupService,
            ReadService readService,
            TieringTarget target,
            Catalog catalog) {
        this.catalog = catalog;
        this.generation = Generations.getGeneration(target.keys().getOwnerEpoch());
        this.context = context;
        this.groupService = groupService;
        this.readService = readService;
        this.archive = new LineageArchive(target.objectStore());
        this.markChecker = new LineageMarkChecker(context, catalog);
        this.retention = context.state().getRetention();
    }

    /** Returns whether {@code request} concerns only the bucket, so that {@link #handleMarkRequest} needs no commit. */
    public static boolean isMarkRequest(Message request) {
        return request instanceof SaveLineageMark
                || request instanceof FindLineageMark
                || request instanceof CheckLineageMark
                || request instanceof MeasureStream
                || request instanceof FindRemovedLineage
                || request instanceof DeleteLineageMarks
                || request instanceof ListMarkedStreams;
    }

    public void handleMarkRequest(Message request, Consumer<Message> sender) {
        switch (request) {
            case FindLineageMark find when find.required() -> sendOutcome(findMark(find), sender);
            case FindLineageMark find -> findOptionalMark(find, sender);
            case CheckLineageMark check -> sendOutcome(checkMark(check), sender);
            case MeasureStream(long streamId, long timeMicros) ->
                sendOutcome(measureStream(streamId, timeMicros), sender);
            case SaveLineageMark(long streamId, LineageMark mark)
            when context.state().findLiveStream(streamId) != null
                    && mark.getSegmentIdLimit() > retention.getStart(streamId).getSegmentIdLimit() ->
                sendOutcome(
                        catalog.awaitWritable()
                                .thenCompose(_ -> archive.saveMark(streamId, mark))
                                .thenComposeAsync(_ -> catalog.checkBucket(), context.loop())
                                .thenApply(_ -> new Success()),
                        sender);
            case FindRemovedLineage(long streamId) -> sendOutcome(findRemovedLineage(streamId), sender);
            case DeleteLineageMarks delete ->
                sendOutcome(
                        catalog.checkBucket()
                                .thenCompose(_ -> archive.deleteMarks(delete, getDeletionStartKey(delete)))
                                .thenApply(_ -> new Success()),
                        sender);
            case ListMarkedStreams list -> sendOutcome(archive.listStreams(list.afterStreamId()), sender);
            default -> sender.accept(new Success()); // The mark has expired before it was saved.
        }
    }

    /** Reports no stream until the bucket is known to be this cluster's, so that nothing expires in a cluster that has lost it. */
    public RetentionReport createReport(GetRetentionReport request) {
        if (request.minAppendTimeMicros() > context.state().getMinAppendTimeMicros()) {
            context.writer().appendRecord(new AppendTimeAdvanced(request.minAppendTimeMicros()));
        }
        return new RetentionReport(
                catalog.awaitOpened().isDone()
                        ? request.streamIds().stream().map(this::createUsage).toList()
                        : List.of());
    }

    public void expireStream(ExpireStream request) {
        if (!retention.isRemoved(request.createdBelowSegmentId() - 1)) {
            appendRecord(new RetentionRecord.SegmentsCreatedBelow(request.createdBelowSegmentId()));
        }
        long streamId = request.streamId();
        LineageMark start = request.start();
        if (start == null) {
            dropStream(streamId);
        } else if (context.state().findLiveStream(streamId) != null
                && start.timeMicros() > retention.getStart(streamId).timeMicros()) {
            context.writer().appendRecord(new StoreRecord.EventsExpired(streamId, start));
        }
    }

    /** Removes a stream with its groups, if it is here. */
    public void dropStream(long streamId) {
        StoredStream stream = context.state().findLiveStream(streamId);
        if (stream != null) {
            groupService.deleteGroups(streamId);
            stream.getUnfinishedSegments().forEach(segment -> readService.onSegmentSealed(segment.getId()));
            context.writer().appendRecord(new StoreRecord.StreamDropped(streamId));
        }
    }

    private StreamUsage createUsage(long streamId) {
        StoredStream stream = context.state().findLiveStream(streamId);
        if (stream == null) {
            return new StreamUsage(streamId, List.of(), 0, Long.MAX_VALUE);
        }
        List<StoredInterval> intervals = retention.getIntervals(streamId);
        return new StreamUsage(
                streamId,
                stream.getInfo().config().retentionBytes() > 0
                        ? intervals
                        : intervals.stream().reduce(StoredInterval::mergeWith).stream()
                                .toList(),
                stream.getSliceTotals().storedBytes(),
                stream.findMinUntieredMicros());
    }

    private void appendRecord(RetentionRecord record) {
        context.writer().appendRecord(new StoreRecord.RetentionChanged(record));
    }

    /** Skips the listing of the marks after the stream's start, which a truncation retains. */
    private String getDeletionStartKey(DeleteLineageMarks request) {
        boolean truncation =
                request.toLimit() != Long.MAX_VALUE && context.state().findLiveStream(request.streamId()) != null;
        long startMicros = truncation ? retention.getStart(request.streamId()).timeMicros() : 0;
        return startMicros > 0 ? LineageArchive.getTimePrefix(request.streamId(), startMicros) : "";
    }

    /** Fails while the index still has the slices that a restore has discarded. */
    private CompletableFuture<StreamMeasurement> measureStream(long streamId, long timeMicros) {
        StoredStream stream = context.state().findLiveStream(streamId);
        if (stream == null) {
            return CompletableFuture.completedFuture(StreamMeasurement.EMPTY);
        }
        if (!stream.getPendingRemovals().isEmpty()
                && !retention.getDiscardedSegmentIds(streamId).isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "segments of streamId=%d are being removed".formatted(streamId));
        }
        long lastUntieredMicros = stream.getUnfinishedSegments().stream()
                .map(segment -> segment.findLastRunBefore(timeMicros))
                .filter(Objects::nonNull)
                .mapToLong(Run::getLastAppendTimeMicros)
                .max()
                .orElse(Long.MIN_VALUE);
        return catalog.partitionSlices(
                streamId,
                timeMicros,
                Collectors.reducing(
                        new StreamMeasurement(0, lastUntieredMicros),
                        part -> measurePart(part, timeMicros),
                        StreamMeasurement::mergeWith));
    }

    private static StreamMeasurement measurePart(IndexSummary part, long timeMicros) {
        if (part.minFirstTimeMicros() >= timeMicros) {
            return new StreamMeasurement(part.storedBytes(), Long.MIN_VALUE);
        }
        return new StreamMeasurement(
                0, part.maxLastTimeMicros() < timeMicros ? part.maxLastTimeMicros() : part.minFirstTimeMicros());
    }

    private CompletableFuture<RemovedLineage> findRemovedLineage(long streamId) {
        LineageMark root = retention.findLineageRoot(streamId);
        return root == null
                ? CompletableFuture.completedFuture(new RemovedLineage(null, new AncestorEnds(0, List.of())))
                : catalog.awaitWritable()
                        .thenCompose(_ -> archive.findEnds(streamId, root.getSegmentIdLimit()))
                        .thenApply(ends -> new RemovedLineage(root, ends));
    }

    /**
     * Fails if the bucket may have the marks of another history: those of a restored cluster, or those that this cluster wrote
     * before a rollback of its data directories.
     */
    private CompletableFuture<FoundLineageMark> findMark(FindLineageMark request) {
        return catalog.awaitWritable()
                .thenCompose(_ -> archive.findMark(request.streamId(), request.timeMicros()))
                .thenApply(found -> isOfLaterGeneration(found.mark()) ? new FoundLineageMark(null) : found);
    }

    /** Answers without a mark if {@link #findMark} fails or is slow. */
    private void findOptionalMark(FindLineageMark request, Consumer<Message> sender) {
        var result = new CompletableFuture<FoundLineageMark>();
        Timer timer = context.loop().schedule(FIND_TIMEOUT_NANOS, () -> result.complete(new FoundLineageMark(null)));
        var _ = result.thenAccept(sender);
        var _ = findMark(request)
                .whenComplete((found, error) -> context.loop().execute(() -> {
                    timer.cancel();
                    if (error != null) {
                        LOGGER.warn(
                                "Seeking in streamId={} without a lineage mark: {}",
                                request.streamId(),
                                error.getMessage());
                    }
                    result.complete(error == null ? found : new FoundLineageMark(null));
                }));
    }

    /** Confirms the ownership, since a replaced owner may lack the segment that contradicts the mark. */
    private CompletableFuture<LineageMarkChecked> checkMark(CheckLineageMark request) {
        var confirmed = new CompletableFuture<Void>();
        context.log().confirmOwnership(() -> confirmed.complete(null));
        return markChecker.checkMark(request).thenCombine(confirmed, (valid, _) -> new LineageMarkChecked(valid));
    }

    /** A running node learns of a restore only at its next reading of the owner record. */
    private boolean isOfLaterGeneration(@Nullable LineageMark mark) {
        return mark != null && Generations.getGeneration(mark.getSegmentIdLimit() - 1) > generation;
    }

    private void sendOutcome(CompletableFuture<? extends Message> operation, Consumer<Message> sender) {
        var _ = operation.whenComplete((result, error) -> context.loop()
                .execute(() -> sender.accept(
                        error == null
                                ? result
                                : new Failure(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage())))));
    }
}
