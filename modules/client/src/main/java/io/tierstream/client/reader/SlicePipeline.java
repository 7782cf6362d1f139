package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one reader's tiered slices ahead of its consumer: fetches them, oldest append time first, decodes them in parallel
 * on worker threads, and delivers each segment's in order. Confined to its event loop.
 *
 * <p>A slice holds its stored size of the memory budget from its request, and its decoded size from the start of decoding
 * until the consumer releases it. So read-ahead that hides the object store's latency stays compressed. A segment's slices
 * are requested and decoded in order, and one may always be decoded, so the budget cannot deadlock.
 *
 * <p>A paced reader can hold its whole budget in events that are due much later than those of a segment that starts
 * afterwards. Urgent slices therefore have an {@link Overdraft} for fetching, and another for decoding. If those are
 * full too, its {@link Pacer} discards events. Their segment then reads slices only when it needs events, and few at first, since it may lose them again.
 *
 * <p>A merge needs a slice of each of its segments at once, and no later ones. It therefore gives each segment a credit of its own.
 *
 * <p>A {@link SuccessorPrefetcher} may hold a third of the budget. The slices that may always be fetched and decoded disregard its
 * bytes, so no read waits for their release.
 */
final class SlicePipeline {
    /** The limit on the objects of the undecoded slices. A store reads adjacent slices of an object with one request. */
    private static final int MAX_OBJECT_COUNT = 32;

    private static final int MAX_FETCH_COUNT = 512;
    private static final int DECODING_TASK_BYTES = 128 << 10;
    private static final int MAX_MISSING_SLICE_COUNT = 20;
    private static final long MISSING_SLICE_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long URGENCY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterClient cluster;
    private final EventLoop loop;
    private final Executor workers;
    private final ReadMemory.@Nullable Share sharedMemory;
    private final SegmentReader reader;
    private final EventFilter filter;
    private final long budgetBytes;
    private final SliceFetcher fetcher;
    private final Queue<Run> runsByTime = new PriorityQueue<>(
            Comparator.comparingLong((Run run) -> run.unrequested.element().firstAppendTimeMicros())
                    .thenComparingLong(run -> run.cursor.getSegmentId()));
    /** The fetched slices whose run has no earlier one that is still undecoded, in request order or, if paced, by time. */
    private final NavigableSet<Undecoded> decodableReads =
            new TreeSet<>(Comparator.comparingLong(Undecoded::priority).thenComparingLong(Undecoded::number));

    /** The runs that have left {@link #runsByTime} because their segments have no credit, or need no slice yet. */
    private final List<Run> suspendedRuns = new ArrayList<>();

    private final Map<SegmentCursor, Run> runsByCursor = new HashMap<>();
    private final Overdraft fetchOverdraft = new Overdraft();
    private final Overdraft decodingOverdraft = new Overdraft();

    /** The number of undecoded reads in each object, by its key. */
    private final Map<String, Integer> readCountsByObject = new HashMap<>();

    private @Nullable SuccessorPrefetcher prefetcher;
    private long requestCount;
    private int undecodedCount;
    /** The number of running fetches and decodings. */
    private int activeCount;

    private boolean urgencyCheckScheduled;
    private boolean advanceScheduled;
    private long reservedBytes;
    /** The part of {@code reservedBytes} that undecoded reads hold. */
    private long undecodedBytes;

    private boolean closed;

    private record Undecoded(
            long priority, long number, Run run, Read read, SliceFetcher.Fetch fetch, SliceDecoder decoder) {}

    private record Decoding(Run run, Read read, long decodedBytes, Supplier<SliceDecoder.Result> task) {}

    /** A second budget. Its largest read does not count, so that one slice above the budget neither waits nor blocks small ones. */
    private final class Overdraft {
        private final Map<Read, Long> byteCounts = new HashMap<>();
        private long usedBytes;

        boolean canAdmitSlice(Run run, Slice slice, long byteCount) {
            if (!reader.isUrgent(run.cursor, slice)) {
                return false;
            }
            long largestBytes = byteCounts.values().stream().reduce(byteCount, Math::max);
            return usedBytes + byteCount - largestBytes <= budgetBytes;
        }

        void addRead(Read read, long byteCount) {
            byteCounts.put(read, byteCount);
            usedBytes += byteCount;
        }

        void removeRead(Read read) {
            usedBytes -= Objects.requireNonNullElse(byteCounts.remove(read), 0L);
        }
    }

    /** The slices of one {@link TieredSlices} message. */
    private static final class Run {
        final SegmentCursor cursor;
        final Deque<Slice> unrequested;
        final Deque<Read> reads = new ArrayDeque<>();
        final Deque<Undecoded> undecodedReads = new ArrayDeque<>();
        /** The offset that follows the requested slices. */
        long requestedOffset;

        /** The decoded size of {@code reads}. */
        long pendingBytes;

        long deliveredBytes;
        boolean firstSliceDelivered;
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

        /** Whether the credit of its segment has admitted it, instead of the budget. */
        boolean credited;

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
        this.cluster = cluster;
        this.loop = cluster.getLoop();
        this.workers = workers;
        this.sharedMemory = workers instanceof ReadMemory.Share share ? share : null;
        this.reader = reader;
        this.filter = filter;
        this.budgetBytes = budgetBytes;
        this.fetcher = new SliceFetcher(cluster);
    }

    /** See {@link SegmentReader#enablePrefetch}. */
    SuccessorPrefetcher createPrefetcher(List<SegmentInfo> unfinishedSegments) {
        prefetcher = new SuccessorPrefetcher(
                cluster,
                fetcher,
                filter,
                unfinishedSegments,
                segment -> reader.createCursor(segment, 0, Long.MIN_VALUE),
                this::scheduleAdvance);
        return prefetcher;
    }

    /** Delivers {@code slices} as far as the cursor needs them, and then calls {@link SegmentReader#continueSegment}. */
    void readSlices(SegmentCursor cursor, List<Slice> slices) {
        var run = new Run(cursor, slices);
        runsByCursor.put(cursor, run);
        if (!slices.isEmpty()) {
            runsByTime.add(run);
        }
        deliverReads(run);
        scheduleAdvance();
    }

    boolean isReading(SegmentCursor cursor) {
        return runsByCursor.containsKey(cursor);
    }

    /** Returns whether the cursor has a next slice, which satisfies {@code condition}. */
    boolean matchesNextSlice(SegmentCursor cursor, Predicate<Slice> condition) {
        Run run = runsByCursor.get(cursor);
        Slice next = run == null ? null : run.reads.isEmpty() ? run.unrequested.peek() : run.reads.element().slice;
        return next != null && condition.test(next);
    }

    /** Returns whether any read advances without a release by the consumer. */
    boolean isActive() {
        return advanceScheduled || activeCount > 0;
    }

    void resumeRuns() {
        if (!suspendedRuns.isEmpty()) {
            scheduleAdvance();
        }
    }

    void close() {
        if (!closed && sharedMemory != null) {
            sharedMemory.releaseReader();
        }
        closed = true;
        runsByTime.clear();
        suspendedRuns.clear();
        decodableReads.clear();
        if (prefetcher != null) {
            prefetcher.close();
        }
        fetcher.close();
    }

    /** Everything that arrives in one loop iteration shares an advance, whose requests a store can then combine. */
    private void scheduleAdvance() {
        if (!advanceScheduled) {
            advanceScheduled = true;
            loop.execute(() -> {
                advanceScheduled = false;
                advanceReads();
            });
        }
    }

    private void advanceReads() {
        runsByTime.addAll(suspendedRuns);
        suspendedRuns.clear();
        requestSlices();
        startDecoding();
        requestSlices();
        if (prefetcher != null && runsByTime.isEmpty()) {
            prefetcher.requestSlices(Math.min(budgetBytes / 3, computeFetchLimitBytes()));
        }
        if (reader.isPaced()
                && !urgencyCheckScheduled
                && !(runsByTime.isEmpty() && suspendedRuns.isEmpty() && decodableReads.isEmpty())) {
            urgencyCheckScheduled = true;
            loop.schedule(URGENCY_CHECK_INTERVAL_NANOS, () -> {
                urgencyCheckScheduled = false;
                advanceReads();
            });
        }
    }

    /** Returns the limit on further fetches and prefetched slices together. A third of the budget is left for decoded events. */
    private long computeFetchLimitBytes() {
        return Math.min(budgetBytes - reservedBytes, budgetBytes - budgetBytes / 3 - undecodedBytes);
    }

    private long getPrefetchedBytes() {
        return prefetcher == null ? 0 : prefetcher.getReservedBytes();
    }

    private boolean mayStartFetch(SegmentCursor cursor, Slice slice) {
        return (prefetcher != null && prefetcher.hasFetch(cursor, slice))
                || (mayRequestObject(slice) && getPrefetchedBytes() + slice.byteLength() <= computeFetchLimitBytes());
    }

    private boolean mayRequestObject(Slice slice) {
        return readCountsByObject.size() < MAX_OBJECT_COUNT || readCountsByObject.containsKey(slice.objectKey());
    }

    private void requestSlices() {
        for (Run run = runsByTime.peek(); run != null; run = runsByTime.peek()) {
            Slice slice = run.unrequested.element();
            boolean needed = !run.abandoned && run.cursor.needsSlice(slice, filter);
            long creditBytes = needed ? reader.getSliceCreditBytes(run.cursor) : SegmentReader.SHARED_CREDIT;
            boolean credited = creditBytes != SegmentReader.SHARED_CREDIT;
            boolean early = needed
                    && run.cursor.isRewound()
                    && (run.pendingBytes > run.deliveredBytes || !reader.needsEvents(run.cursor));
            if (early || (credited && run.pendingBytes >= creditBytes)) {
                suspendedRuns.add(runsByTime.remove());
                continue;
            }
            boolean fits = credited ? mayRequestObject(slice) : reservedBytes == 0 || mayStartFetch(run.cursor, slice);
            boolean overBudget = needed && (undecodedCount >= MAX_FETCH_COUNT || !fits);
            if (overBudget && !fetchOverdraft.canAdmitSlice(run, slice, slice.byteLength())) {
                return;
            }
            if (needed && sharedMemory != null && !sharedMemory.tryStartFetch(slice.byteLength(), this::advanceReads)) {
                return;
            }
            runsByTime.remove();
            var read = new Read(run.unrequested.remove());
            if (!run.unrequested.isEmpty()) {
                runsByTime.add(run);
            }
            run.reads.add(read);
            run.pendingBytes += estimateBytes(slice);
            read.credited = credited;
            if (overBudget) {
                fetchOverdraft.addRead(read, read.slice.byteLength());
            }
            if (needed) {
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
        if (byteCount == 0) {
            decodingOverdraft.removeRead(read);
        }
    }

    private void fetchSlice(Run run, Read read) {
        var decoder = new SliceDecoder(
                filter,
                run.cursor.getTimes(),
                run.cursor.getSegmentId(),
                run.requestedOffset,
                run.cursor.getEndOffset());
        run.requestedOffset = Math.max(run.requestedOffset, read.slice.getEndOffset());
        resizeReservation(read, read.slice.byteLength());
        undecodedBytes += read.slice.byteLength();
        readCountsByObject.merge(read.slice.objectKey(), 1, Integer::sum);
        SegmentInfo segment = run.cursor.getSegment();
        SliceFetcher.Fetch fetch = prefetcher == null ? null : prefetcher.takeFetch(segment, read.slice);
        if (fetch == null) {
            fetch = fetcher.startFetch(read.slice, filter.findPartialKeyRange(segment));
        }
        long priority = reader.isPaced() ? read.slice.firstAppendTimeMicros() : 0;
        run.undecodedReads.add(new Undecoded(priority, requestCount++, run, read, fetch, decoder));
        undecodedCount++;
        activeCount++;
        fetch.setListener(() -> {
            activeCount--;
            offerFirstRead(run);
            scheduleAdvance();
        });
    }

    private void offerFirstRead(Run run) {
        Undecoded first = run.undecodedReads.peek();
        if (first != null && first.fetch().isComplete()) {
            decodableReads.add(first);
        }
    }

    /** Small slices share a task, since waking a worker and then the loop takes longer than decoding one. */
    private void startDecoding() {
        List<Decoding> batch = new ArrayList<>();
        long batchBytes = 0;
        while (!decodableReads.isEmpty()) {
            Undecoded next = decodableReads.first();
            Read read = next.read();
            long decodedBytes = (long) (estimateBytes(read.slice) * next.fetch().getFetchedFraction());
            boolean overBudget = !read.credited
                    && reservedBytes > undecodedBytes
                    && getPrefetchedBytes() + reservedBytes - read.reservedBytes + decodedBytes > budgetBytes;
            if (overBudget && !decodingOverdraft.canAdmitSlice(next.run(), read.slice, decodedBytes)) {
                break;
            }
            if (sharedMemory != null
                    && !sharedMemory.tryStartDecoding(read.reservedBytes, decodedBytes, this::advanceReads)) {
                break;
            }
            decodableReads.remove(next);
            next.run().undecodedReads.remove();
            undecodedCount--;
            offerFirstRead(next.run());
            readCountsByObject.computeIfPresent(read.slice.objectKey(), (key, count) -> count == 1 ? null : count - 1);
            undecodedBytes -= read.reservedBytes;
            fetchOverdraft.removeRead(read);
            if (overBudget) {
                decodingOverdraft.addRead(read, decodedBytes);
            }
            resizeReservation(read, decodedBytes);
            activeCount++;
            batch.add(new Decoding(next.run(), read, decodedBytes, next.fetch().detachDecoding(next.decoder())));
            batchBytes += decodedBytes;
            if (batchBytes >= DECODING_TASK_BYTES) {
                submitBatch(batch);
                batch = new ArrayList<>();
                batchBytes = 0;
            }
        }
        if (!batch.isEmpty()) {
            submitBatch(batch);
        }
    }

    private void submitBatch(List<Decoding> batch) {
        List<CompletableFuture<SliceDecoder.Result>> results = new ArrayList<>(batch.size());
        workers.execute(() -> {
            batch.forEach(decoding -> results.add(CompletableFuture.supplyAsync(decoding.task(), Runnable::run)));
            loop.execute(() -> {
                for (int index = 0; index < batch.size(); index++) {
                    finishDecoding(batch.get(index), results.get(index));
                }
            });
        });
    }

    private void finishDecoding(Decoding decoding, CompletableFuture<SliceDecoder.Result> result) {
        activeCount--;
        Read read = decoding.read();
        try {
            read.result = result.join();
            resizeReservation(read, read.result.computeByteCount());
        } catch (CompletionException exception) {
            read.failure = Failures.unwrapError(exception);
        }
        completeRead(decoding.run(), decoding.decodedBytes());
    }

    private void completeRead(Run run, long decodedBytes) {
        deliverReads(run);
        if (sharedMemory != null) {
            sharedMemory.finishDecoding(decodedBytes); // After the delivery, in which the consumer counts the events.
        }
        scheduleAdvance();
    }

    private void deliverReads(Run run) {
        while (!closed && !run.reads.isEmpty() && run.reads.element().isComplete()) {
            Read read = run.reads.remove();
            run.pendingBytes -= estimateBytes(read.slice);
            run.deliveredBytes += estimateBytes(read.slice);
            if (run.abandoned || run.cursor.isAtEnd()) {
                resizeReservation(read, 0);
            } else {
                deliverRead(run, read);
            }
        }
        if (!run.abandoned && (run.cursor.isAtEnd() || (run.reads.isEmpty() && run.unrequested.isEmpty()))) {
            abandonRun(run);
            reader.continueSegment(run.cursor);
        }
    }

    private void abandonRun(Run run) {
        run.abandoned = true;
        runsByCursor.remove(run.cursor);
    }

    private void deliverRead(Run run, Read read) {
        if (read.failure != null) {
            resizeReservation(read, 0);
            handleFailure(run, read.failure);
            return;
        }
        List<SliceDecoder.Part> parts = Objects.requireNonNull(read.result).parts();
        read.result = SliceDecoder.Result.EMPTY; // A release action must not keep the released parts reachable.
        try {
            if (!parts.isEmpty()) {
                run.cursor.checkRetained(parts.get(0).events().get(0).appendTimeMicros());
            }
            if (run.firstSliceDelivered) {
                run.cursor.skipOmittedSlices(read.slice.firstOffset());
            }
            run.firstSliceDelivered = true;
            run.cursor.advance(read.slice.firstOffset(), read.slice.getEndOffset(), read.slice.lastAppendTimeMicros());
        } catch (TierstreamException error) {
            reader.fail(error);
            return;
        }
        if (read.credited) {
            resizeReservation(read, 0);
        }
        for (SliceDecoder.Part part : parts) {
            long byteCount = part.byteCount();
            // The listener may stop the segment after any part.
            reader.deliverEvents(reader.isStarted(run.cursor) ? part.events() : List.of(), byteCount, () -> {
                resizeReservation(read, read.credited ? 0 : read.reservedBytes - byteCount);
                scheduleAdvance();
            });
        }
    }

    /** A missing object may have been rewritten, so the container is asked again where the events are. */
    private void handleFailure(Run run, TierstreamException error) {
        abandonRun(run);
        if (error.getCode() == ErrorCode.OBJECT_NOT_FOUND && run.cursor.countMissingSlice() < MAX_MISSING_SLICE_COUNT) {
            loop.schedule(MISSING_SLICE_RETRY_DELAY_NANOS, () -> reader.continueSegment(run.cursor));
        } else {
            reader.failSegment(
                    run.cursor,
                    new TierstreamException(
                            error.getCode(),
                            "cannot read segmentId=%d at offset=%d: %s"
                                    .formatted(run.cursor.getSegmentId(), run.cursor.getOffset(), error.getMessage()),
                            error));
        }
    }
}
