package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.PageIndex;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.index.IndexEntry.KeyProgress;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the key columns of the slices that follow each segment's {@link KeyProgress}, in parallel across slices and segments.
 * Those of one segment come in offset order. Confined to the container's loop, with one call at a time.
 */
final class UnindexedSlices {
    private static final int MAX_PARALLEL_READS = 64;

    private final CatalogContext context;
    private final Catalog catalog;
    private final long streamId;
    private final Consumer<Segment> readCheck;
    private final Deque<SegmentCursor> cursors = new ArrayDeque<>();
    private final Deque<Step> plannedSteps = new ArrayDeque<>();

    /**
     * The work that takes a segment's {@link KeyProgress} to {@code progressOffset}.
     *
     * @param slice null if there is no event to read
     * @param range the part of {@code slice} with the keys, or null until it has been located
     * @param bytes of {@code range}, on the heap, or null until they have been fetched
     */
    record Step(
            Segment segment,
            long progressOffset,
            @Nullable Slice slice,
            @Nullable Slice range,
            @Nullable ByteBuf bytes) {
        long getByteCount() {
            return range == null ? 0 : range.byteLength();
        }
    }

    /** {@code endOffset} is -1 until the segment has been loaded. It then stays, so that a pass ends under load. */
    private record SegmentCursor(long segmentId, long offset, long endOffset) {}

    /** {@code offsets} has the progress by segment id. {@code readCheck} can refuse the slices of a segment by throwing. */
    UnindexedSlices(
            CatalogContext context,
            Catalog catalog,
            long streamId,
            List<Long> segmentIds,
            Map<Long, Long> offsets,
            Consumer<Segment> readCheck) {
        this.context = context;
        this.catalog = catalog;
        this.streamId = streamId;
        this.readCheck = readCheck;
        for (long segmentId : segmentIds) {
            long offset = offsets.getOrDefault(segmentId, 0L);
            if (offset != KeyProgress.COMPLETE) {
                cursors.add(new SegmentCursor(segmentId, offset, -1));
            }
        }
    }

    boolean hasRemainingSteps() {
        return !cursors.isEmpty() || !plannedSteps.isEmpty();
    }

    long countRemainingSegments() {
        return cursors.size();
    }

    /** Returns the next steps, with up to {@code maxBytes} or with one slice. They are none only at the end. */
    CompletableFuture<List<Step>> fetchSteps(long maxBytes) {
        return Tasks.repeatWhileTrue(() -> cursors.isEmpty() || plannedSteps.size() >= MAX_PARALLEL_READS
                        ? CompletableFuture.completedFuture(false)
                        : Tasks.mapInParallel(removeFirst(cursors, Tasks.MAX_PARALLEL_TASKS), this::planSteps)
                                .thenApply(_ -> true))
                .thenCompose(_ -> mapAll(removeFirst(plannedSteps, MAX_PARALLEL_READS), this::locateKeys))
                .thenCompose(located -> {
                    int count = 0;
                    for (long byteCount = 0; count < located.size(); count++) {
                        byteCount += located.get(count).getByteCount();
                        if (count > 0 && byteCount > maxBytes) {
                            break;
                        }
                    }
                    located.subList(count, located.size()).reversed().forEach(plannedSteps::addFirst);
                    return mapAll(located.subList(0, count), this::fetchKeys);
                });
    }

    private CompletableFuture<Void> planSteps(SegmentCursor cursor) {
        return catalog.loadSegment(cursor.segmentId).thenCompose(found -> {
            StoredStream stream = context.getState().findLiveStream(streamId);
            if (found.isEmpty()
                    || stream == null
                    || stream.getPendingRemovals().stream()
                            .anyMatch(removal -> removal.containsSegment(cursor.segmentId))) {
                return CompletableFuture.completedFuture(null);
            }
            Segment segment = found.get();
            long endOffset = cursor.endOffset < 0 ? segment.getTieredPrefix().endOffset() : cursor.endOffset;
            CompletableFuture<List<Slice>> slices = cursor.offset >= endOffset
                    ? CompletableFuture.completedFuture(List.of())
                    : catalog.findSlices(segment, cursor.offset, stream.getStartMicros(), Tasks.MAX_PARALLEL_TASKS);
            return slices.thenAccept(nextSlices -> addSteps(segment, cursor.offset, endOffset, nextSlices));
        });
    }

    private void addSteps(Segment segment, long offset, long endOffset, List<Slice> slices) {
        if (!slices.isEmpty()) {
            readCheck.accept(segment);
        }
        slices.forEach(slice -> plannedSteps.add(new Step(segment, slice.getEndOffset(), slice, null, null)));
        long nextOffset = slices.isEmpty() ? endOffset : slices.getLast().getEndOffset();
        if (nextOffset < endOffset) {
            cursors.addFirst(new SegmentCursor(segment.getId(), nextOffset, endOffset));
        } else if (segment.getStatus() == Segment.Status.SEALED && nextOffset == segment.getEndOffset()) {
            plannedSteps.add(new Step(segment, KeyProgress.COMPLETE, null, null, null));
        } else if (slices.isEmpty() && offset < endOffset) {
            plannedSteps.add(new Step(segment, endOffset, null, null, null));
        }
    }

    private CompletableFuture<Step> locateKeys(Step step) {
        Slice slice = step.slice;
        if (slice == null || step.range != null) {
            return CompletableFuture.completedFuture(step);
        }
        Slice indexRange = PageIndex.locateIndex(slice);
        CompletableFuture<Slice> range = indexRange == null
                ? CompletableFuture.completedFuture(slice)
                : context.bucket()
                        .readSlice(indexRange, SliceReader::decodePageIndex)
                        .thenApply(index -> index.locateLeadingColumns(slice));
        return catalog.checkSliceRead(step.segment, slice, range)
                .thenApply(located -> new Step(step.segment, step.progressOffset, slice, located, null));
    }

    private CompletableFuture<Step> fetchKeys(Step step) {
        if (step.slice == null || step.range == null) {
            return CompletableFuture.completedFuture(step);
        }
        return catalog.checkSliceRead(
                step.segment, step.slice, context.bucket().readSlice(step.range, (range, bytes) -> {
                    SliceReader.verifyChecksum(range, bytes);
                    return new Step(step.segment, step.progressOffset, step.slice, range, bytes);
                }));
    }

    private static <T> List<T> removeFirst(Deque<T> queue, int maxCount) {
        List<T> removed = new ArrayList<>();
        while (removed.size() < maxCount && !queue.isEmpty()) {
            removed.add(queue.removeFirst());
        }
        return removed;
    }

    private static CompletableFuture<List<Step>> mapAll(
            List<Step> steps, Function<Step, CompletableFuture<Step>> task) {
        List<CompletableFuture<Step>> results = steps.stream().map(task).toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }
}
