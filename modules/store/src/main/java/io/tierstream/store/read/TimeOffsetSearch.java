package io.tierstream.store.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.protocol.message.SegmentMessage.FindTimeOffsets;
import io.tierstream.protocol.message.SegmentMessage.OffsetBounds;
import io.tierstream.protocol.message.SegmentMessage.TimeOffsets;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoreRecord.TieredPrefix;
import java.util.concurrent.CompletableFuture;

/** Serves {@link FindTimeOffsets} from the index and the runs, without reading an event. */
public final class TimeOffsetSearch {
    private TimeOffsetSearch() {}

    public static CompletableFuture<TimeOffsets> findOffsets(
            ContainerState state, Catalog catalog, FindTimeOffsets request) {
        return Tasks.mapInParallel(
                        request.segmentIds(),
                        segmentId -> catalog.loadSegment(segmentId).thenCompose(loaded -> {
                            if (loaded.isEmpty() || state.isRemoved(segmentId, loaded.get())) {
                                throw RetentionState.createRemovedException(segmentId);
                            }
                            return findOffset(catalog, loaded.get(), request.timeMicros());
                        }))
                .thenApply(TimeOffsets::new);
    }

    private static CompletableFuture<OffsetBounds> findOffset(Catalog catalog, Segment segment, long timeMicros) {
        TieredPrefix tiered = segment.getTieredPrefix();
        if (tiered.endOffset() == 0 || tiered.lastAppendTimeMicros() < timeMicros) {
            Run previous = segment.findLastRunBefore(timeMicros);
            long minOffset = previous == null ? tiered.endOffset() : previous.getEndOffset();
            Run next = segment.findRun(minOffset);

            return completedFuture(new OffsetBounds(
                    minOffset,
                    next == null || next.getWindow().getMinAppendTimeMicros() >= timeMicros
                            ? minOffset
                            : next.getEndOffset() - 1));
        }
        return catalog.findSlices(segment, 0, timeMicros, 1).thenApply(slices -> {
            if (slices.isEmpty() || timeMicros < segment.getStartMicros()) {
                throw new TierstreamException(
                        ErrorCode.DATA_EXPIRED,
                        "timeMicros=%d precedes the start of segmentId=%d".formatted(timeMicros, segment.getId()));
            }
            Slice slice = slices.getFirst();
            return slice.firstAppendTimeMicros() >= timeMicros
                    ? new OffsetBounds(slice.firstOffset(), slice.firstOffset())
                    : new OffsetBounds(slice.firstOffset() + 1, slice.getEndOffset() - 1);
        });
    }
}
