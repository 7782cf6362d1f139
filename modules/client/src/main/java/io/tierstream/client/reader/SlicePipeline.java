package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads one reader's tiered slices ahead of its consumer: fetches them, oldest append time first, decodes them in parallel
 * on worker threads, and delivers each segment's in order. Confined to its event loop.
 *
 * <p>A slice holds a share of the memory budget from its request until the consumer releases it. A segment's slices are
 * requested in order, so whatever holds the budget can be delivered without more of it.
 */
final class SlicePipeline {
    private static final int MAX_FETCH_COUNT = 32;
    private static final int MAX_MISSING_SLICE_COUNT = 20;
    private static final long MISSING_SLICE_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final SegmentReader reader;
    private final EventFilter filter;
    private final long budgetBytes;
    private final SliceFetcher fetcher;
    private final Queue<Run> runsByTime = new PriorityQueue<>(
            Comparator.comparingLong((Run run) -> run.unrequested.element().firstAppendTimeMicros())
                    .thenComparingLong(run -> run.cursor.getSegmentId()));
    private long reservedBytes;
    private int fetchCount;
    private boolean closed;

    /** The consecutive slices of one {@link TieredSlices} message. */
    private static final class Run {
        final SegmentCursor cursor;
        final Deque<Slice> unrequested;
        final Deque<Read> reads = new ArrayDeque<>();
        /** The offset that follows the requested slices. */
        long requestedOffset;

        boolean abandoned;

        Run(SegmentCursor cursor, List<Slice> slices) {
            this.cursor = cursor;
            this.unrequested = new ArrayDeque<>(slices);
            this.requestedOffset = cursor.getOffset();
        }
    }

    /** A requested slice. When it is complete, exactly one of {@code result} and {@code failure} is set. */
    private static final class Read {
        final Slice slice;
        long reservedBytes;
        SliceDecoder.@Nullable Result result;

        @Nullable
        TierstreamException failure;

        Read(Slice slice) {
            this.slice = slice;
        }

        boolean isComplete() {
            return result != null || failure != null;
        }
    }

    SlicePipeline(ClusterClient cluster, Executor workers, SegmentReader reader, EventFilter filter, long budgetBytes) {
        this.loop = cluster.getLoop();
        this.reader = reader;
        this.filter = filter;
        this.budgetBytes = budgetBytes;
        this.fetcher = new SliceFetcher(cluster, workers);
    }

    /** Delivers {@code slices} as far as the cursor needs them, and then calls {@link SegmentReader#continueSegment}. */
    void readSlices(SegmentCursor cursor, List<Slice> slices) {
        var run = new Run(cursor, slices);
        if (!slices.isEmpty()) {
            runsByTime.add(run);
        }
        deliverReads(run);
        requestSlices();
    }

    void close() {
        closed = true;
        runsByTime.clear();
        fetcher.close();
    }

    private void requestSlices() {
        for (Run run = runsByTime.peek(); run != null && fetchCount < MAX_FETCH_COUNT; run = runsByTime.peek()) {
            Slice slice = run.unrequested.element();
            boolean needed = !run.abandoned
                    && run.cursor.getSegment().range().overlaps(filter.getRoutingRange())
                    && slice.firstOffset() < run.cursor.getEndOffset()
                    && slice.firstAppendTimeMicros() < filter.getTimes().toMicros();
            long estimatedBytes = estimateBytes(slice);
            if (needed && reservedBytes > 0 && reservedBytes + estimatedBytes > budgetBytes) {
                return;
            }
            runsByTime.remove();
            var read = new Read(run.unrequested.remove());
            if (!run.unrequested.isEmpty()) {
                runsByTime.add(run);
            }
            run.reads.add(read);
            if (needed) {
                resizeReservation(read, estimatedBytes);
                fetchSlice(run, read);
            } else {
                read.result = SliceDecoder.Result.EMPTY; // It still moves the cursor to its end.
                Run skippedRun = run;
                loop.execute(() -> deliverReads(skippedRun));
            }
        }
    }

    private static long estimateBytes(Slice slice) {
        return slice.recordBytes() + (long) slice.eventCount() * EventBatch.EVENT_OVERHEAD_BYTES;
    }

    private void resizeReservation(Read read, long byteCount) {
        reservedBytes += byteCount - read.reservedBytes;
        read.reservedBytes = byteCount;
    }

    private void fetchSlice(Run run, Read read) {
        fetchCount++;
        var decoder =
                new SliceDecoder(filter, run.cursor.getSegmentId(), run.requestedOffset, run.cursor.getEndOffset());
        run.requestedOffset = Math.max(run.requestedOffset, read.slice.getEndOffset());
        Futures.handleOutcome(
                loop,
                fetcher.fetchEvents(read.slice, filter.findPartialKeyRange(run.cursor.getSegment()), decoder),
                result -> {
                    read.result = result;
                    resizeReservation(read, result.byteCount());
                    completeFetch(run);
                },
                error -> {
                    read.failure = error;
                    completeFetch(run);
                });
    }

    private void completeFetch(Run run) {
        fetchCount--;
        deliverReads(run);
        requestSlices();
    }

    private void deliverReads(Run run) {
        while (!closed && !run.reads.isEmpty() && run.reads.element().isComplete()) {
            Read read = run.reads.remove();
            if (run.abandoned || run.cursor.isAtEnd()) {
                resizeReservation(read, 0);
            } else {
                deliverRead(run, read);
            }
        }
        if (!run.abandoned && (run.cursor.isAtEnd() || (run.reads.isEmpty() && run.unrequested.isEmpty()))) {
            run.abandoned = true;
            reader.continueSegment(run.cursor);
        }
    }

    private void deliverRead(Run run, Read read) {
        if (read.failure != null) {
            resizeReservation(read, 0);
            handleFailure(run, read.failure);
            return;
        }
        try {
            run.cursor.advance(read.slice.firstOffset(), read.slice.getEndOffset(), read.slice.lastAppendTimeMicros());
        } catch (TierstreamException gap) {
            reader.fail(gap);
            return;
        }
        reader.deliverEvents(Objects.requireNonNull(read.result).events(), read.reservedBytes, () -> {
            resizeReservation(read, 0);
            requestSlices();
        });
    }

    /** A missing object may have been rewritten, so the container is asked again where the events are. */
    private void handleFailure(Run run, TierstreamException error) {
        run.abandoned = true;
        if (error.getCode() == ErrorCode.OBJECT_NOT_FOUND && run.cursor.countMissingSlice() < MAX_MISSING_SLICE_COUNT) {
            loop.schedule(MISSING_SLICE_RETRY_DELAY_NANOS, () -> reader.continueSegment(run.cursor));
        } else {
            reader.fail(new TierstreamException(
                    error.getCode(),
                    "cannot read segmentId=%d at offset=%d: %s"
                            .formatted(run.cursor.getSegmentId(), run.cursor.getOffset(), error.getMessage()),
                    error));
        }
    }
}
