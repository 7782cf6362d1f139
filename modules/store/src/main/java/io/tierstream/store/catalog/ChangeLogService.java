package io.tierstream.store.catalog;

import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChangedStream;
import io.tierstream.protocol.message.IcebergMessage.ChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.CompareProgress;
import io.tierstream.protocol.message.IcebergMessage.ContainerRequest;
import io.tierstream.protocol.message.IcebergMessage.FindSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetLogPosition;
import io.tierstream.protocol.message.IcebergMessage.ListChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.IcebergMessage.ProgressCompared;
import io.tierstream.protocol.message.IcebergMessage.ProgressStatus;
import io.tierstream.protocol.message.IcebergMessage.SharedSlice;
import io.tierstream.protocol.message.IcebergMessage.SharedSlices;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.CatalogState;
import io.tierstream.store.state.ChunkChangeLog;
import io.tierstream.store.state.ChunkChangeLog.StreamLog;
import io.tierstream.store.state.Incarnations;
import io.tierstream.store.state.Incarnations.Incarnation;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord.ChangesAcknowledged;
import io.tierstream.store.state.StoreRecord.IndexUpdated;
import io.tierstream.store.state.StoreRecord.StreamChunkChanges;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers the requests with which the writer of the Iceberg tables follows one container. */
final class ChangeLogService {
    /** Keeps a result within a frame. The writer lists the stream's chunks instead of reading more changes. */
    private static final int MAX_CHANGE_COUNT = 100_000;

    private static final int MAX_STREAM_COUNT = 100_000;

    private final CatalogContext context;
    private final ChunkChangeLog changeLog;
    private final GarbageCollector garbageCollector;
    private final ChunkCompactor compactor;
    private final LongFunction<CompletableFuture<Optional<Segment>>> segmentLoader;

    ChangeLogService(
            CatalogContext context,
            GarbageCollector garbageCollector,
            ChunkCompactor compactor,
            LongFunction<CompletableFuture<Optional<Segment>>> segmentLoader) {
        this.context = context;
        this.changeLog = context.getState().getChangeLog();
        this.garbageCollector = garbageCollector;
        this.compactor = compactor;
        this.segmentLoader = segmentLoader;
    }

    CompletableFuture<? extends Message> executeRequest(ContainerRequest request) {
        return switch (request) {
            case ListChangedStreams _ -> CompletableFuture.completedFuture(listChangedStreams());
            case GetChunkChanges(long streamId, long fromSequence) -> getChanges(streamId, fromSequence);
            case GetLogPosition _ -> getLogPosition();
            case CompareProgress comparison ->
                CompletableFuture.completedFuture(new ProgressCompared(compareProgress(comparison)));
            case FindSharedSlices(long streamId) -> findSharedSlices(streamId);
            case AcknowledgeChanges _, CompactSharedSlices _
            when !context.hasJournalSpace() ->
                CompletableFuture.completedFuture(new Failure(ErrorCode.THROTTLED, "the journal is full"));
            case AcknowledgeChanges acknowledgement -> {
                acknowledgeChanges(acknowledgement);
                yield CompletableFuture.completedFuture(new Success());
            }
            case CompactSharedSlices(long streamId) ->
                compactor.compactSharedSlices(streamId).thenApply(_ -> new Success());
        };
    }

    /**
     * Empties the logs if tables are disabled, and otherwise shortens those that exceed their {@link ChangeLogLimit}. The
     * streams remain changed, so that their tables later find the gap.
     */
    void discardUnreadChanges() {
        if (context.getConfig().tableEnabled()) {
            changeLog.listChangedLogs().forEach(log -> discardExcessChanges(log.streamId()));
            return;
        }
        for (StreamLog log : changeLog.listChangedLogs()) {
            boolean live = context.getState().findLiveStream(log.streamId()) != null;
            if (!live || log.changes().size() > 1 || log.changes().getFirst().kind() == ChunkChange.Kind.REMOVED) {
                acknowledgeChanges(new AcknowledgeChanges(log.streamId(), log.getEndSequence(), live));
            }
        }
    }

    /** The removals among the discarded changes are first logged again, since the table may still list their chunks. */
    private void discardExcessChanges(long streamId) {
        var limit = new ChangeLogLimit(context);
        CatalogState catalog = context.getCatalogState();
        while (limit.hasExcessChanges(streamId)
                && context.getState().findStream(streamId) != null
                && context.hasJournalSpace()) {
            StreamLog log = Objects.requireNonNull(changeLog.findLog(streamId));
            int count = limit.getDiscardCount();
            List<ChunkChange> removals = log.changes().subList(0, count).stream()
                    .filter(change -> change.kind() == ChunkChange.Kind.REMOVED)
                    .toList();
            if (!removals.isEmpty()) {
                context.container()
                        .writer()
                        .appendRecord(new IndexUpdated(
                                catalog.getRoot(),
                                0,
                                catalog.getPackChanges(),
                                List.of(),
                                List.of(),
                                List.of(new StreamChunkChanges(streamId, removals))));
            }
            acknowledgeChanges(new AcknowledgeChanges(streamId, log.firstSequence() + count, true));
        }
    }

    private ChangedStreams listChangedStreams() {
        return new ChangedStreams(changeLog.listChangedLogs().stream()
                .limit(MAX_STREAM_COUNT)
                .map(log -> new ChangedStream(
                        log.streamId(), log.streamName(), context.getState().findLiveStream(log.streamId()) == null))
                .toList());
    }

    /** A restore deletes the chunks that its manifests lack, so no table may list one of those. */
    private CompletableFuture<ChunkChanges> getChanges(long streamId, long fromSequence) {
        ChunkChanges result = selectChanges(changeLog.findLog(streamId), fromSequence);
        Long recordCount = changeLog.findRecordCount(streamId);
        return recordCount == null
                ? CompletableFuture.completedFuture(result)
                : garbageCollector.awaitManifest(recordCount).thenApply(_ -> result);
    }

    private CompletableFuture<LogPosition> getLogPosition() {
        Incarnation last = context.getCatalogState().getIncarnations().getAll().getLast();
        var position = new LogPosition(
                last.ownerEpoch(), last.id(), context.container().writer().getEndIndex());
        return context.awaitCommit().thenApply(_ -> position);
    }

    private ProgressStatus compareProgress(CompareProgress request) {
        LogPosition position = request.position();
        Incarnations incarnations = context.getCatalogState().getIncarnations();
        Incarnation oldest = incarnations.getAll().getFirst();
        boolean contained = incarnations.containsLog(position.incarnationId(), position.endIndex());
        if (!contained
                && (position.ownerEpoch() > oldest.ownerEpoch() || position.endIndex() > oldest.previousEndIndex())) {
            return ProgressStatus.FOREIGN;
        }
        StreamLog log = changeLog.findLog(request.streamId());
        if (log != null && log.changes().isEmpty() && log.firstSequence() > request.endSequence()) {
            return ProgressStatus.STALE;
        }
        return contained ? ProgressStatus.VERIFIED : ProgressStatus.UNKNOWN;
    }

    private static ChunkChanges selectChanges(@Nullable StreamLog log, long fromSequence) {
        if (log == null) {
            return new ChunkChanges(0, List.of());
        }
        long count = log.getEndSequence() - fromSequence;
        int size = log.changes().size();
        return count < 0 || count > Math.min(size, MAX_CHANGE_COUNT)
                ? new ChunkChanges(log.getEndSequence(), List.of())
                : new ChunkChanges(fromSequence, log.changes().subList(size - (int) count, size));
    }

    private void acknowledgeChanges(AcknowledgeChanges acknowledgement) {
        StreamLog log = changeLog.findLog(acknowledgement.streamId());
        if (log != null) {
            log.streamRemovedKeys(acknowledgement.endSequence()).forEach(garbageCollector::restartDeletionDelay);
        }
        if (log == null || log.firstSequence() < acknowledgement.endSequence() || acknowledgement.incomplete()) {
            context.container().writer().appendRecord(new ChangesAcknowledged(acknowledgement));
        }
    }

    private CompletableFuture<SharedSlices> findSharedSlices(long streamId) {
        return compactor
                .findFirstSharedOffsets(streamId)
                .thenCompose(offsetsBySegmentId -> Tasks.mapInParallel(
                        List.copyOf(offsetsBySegmentId.entrySet()),
                        first -> segmentLoader
                                .apply(first.getKey())
                                .thenApply(segment ->
                                        segment.map(found -> new SharedSlice(found.getInfo(), first.getValue())))))
                .thenApply(results -> new SharedSlices(
                        results.stream().flatMap(Optional::stream).toList()));
    }
}
