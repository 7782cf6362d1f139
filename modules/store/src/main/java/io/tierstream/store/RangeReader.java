package io.tierstream.store;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Reads slices from the object store with few requests, at a limited rate. The CPU time of a request
 * hardly depends on its size, so the waiting slices that are adjacent in an object share one. The longer the queue, the more they share.
 * Confined to its event loop.
 */
final class RangeReader {
    /** Half of an object store client's connections, so that uploads always find one. */
    static final int MAX_ACTIVE_REQUEST_COUNT = 64;

    private static final int MAX_RANGE_BYTES = 4 << 20;

    /** A range holds at most one unrequested byte for this many requested ones. */
    private static final int GAP_DIVISOR = 8;

    /** How long a slice waits for its neighbors, when nothing else delays it. */
    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** How much of the unused request rate accumulates. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * Until the JVM has compiled the object store client, a request costs several times as much. So the rate starts here, and
     * grows by one with each request.
     */
    private static final int INITIAL_REQUESTS_PER_SECOND = 200;

    private final EventLoop loop;
    private final ObjectStore objectStore;
    private final int maxRequestsPerSecond;
    private final Listener listener;

    /** By object key. An object moves to the end when one of its requests starts. */
    private final SequencedMap<String, List<Slice>> waitingSlices = new LinkedHashMap<>();

    private final Deque<Slice> separateSlices = new ArrayDeque<>();
    private int requestsPerSecond;
    private int activeRequestCount;

    /** No request starts before this time. */
    private long budgetSpentUntilNanos;

    private boolean startScheduled;

    /** Receives the outcome for each slice, on the loop. */
    interface Listener {
        /** Takes ownership of {@code bytes}, which are not verified. */
        void onSliceRead(Slice slice, ByteBuf bytes);

        void onSliceFailed(Slice slice, Throwable failure);
    }

    /** Slices of one object in the order of their offsets, and the bytes that cover them. */
    private static final class Range {
        final List<Slice> slices = new ArrayList<>();
        final long startOffset;
        long endOffset;
        long gapBytes;

        Range(Slice first) {
            slices.add(first);
            startOffset = first.byteOffset();
            endOffset = startOffset + first.byteLength();
        }

        boolean tryAddSlice(Slice slice) {
            long newEndOffset = Math.max(endOffset, slice.byteOffset() + slice.byteLength());
            long newGapBytes = gapBytes + Math.max(slice.byteOffset() - endOffset, 0);
            long length = newEndOffset - startOffset;
            if (length < 0 || length > MAX_RANGE_BYTES || newGapBytes > (length - newGapBytes) / GAP_DIVISOR) {
                return false;
            }
            slices.add(slice);
            endOffset = newEndOffset;
            gapBytes = newGapBytes;
            return true;
        }
    }

    RangeReader(EventLoop loop, ObjectStore objectStore, int maxRequestsPerSecond, Listener listener) {
        this.loop = loop;
        this.objectStore = objectStore;
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        this.listener = listener;
        this.requestsPerSecond = Math.min(INITIAL_REQUESTS_PER_SECOND, maxRequestsPerSecond);
        this.budgetSpentUntilNanos = loop.getNanos() - BURST_NANOS;
    }

    void readSlice(Slice slice) {
        waitingSlices.computeIfAbsent(slice.objectKey(), _ -> new ArrayList<>()).add(slice);
        scheduleStart(BATCH_DELAY_NANOS);
    }

    /** Drops the slices whose requests have not started. */
    void close() {
        waitingSlices.clear();
        separateSlices.clear();
    }

    private void scheduleStart(long delayNanos) {
        if (!startScheduled) {
            startScheduled = true;
            loop.schedule(delayNanos, () -> {
                startScheduled = false;
                startRequests();
            });
        }
    }

    private void startRequests() {
        while (!(waitingSlices.isEmpty() && separateSlices.isEmpty())
                && activeRequestCount < MAX_ACTIVE_REQUEST_COUNT) {
            long delayNanos = budgetSpentUntilNanos - loop.getNanos();
            if (delayNanos > 0) {
                scheduleStart(delayNanos);
                return;
            }
            budgetSpentUntilNanos = loop.getNanos()
                    + Math.max(delayNanos, -BURST_NANOS)
                    + TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
            requestsPerSecond = Math.min(requestsPerSecond + 1, maxRequestsPerSecond);
            startRequest(separateSlices.isEmpty() ? takeNextRange() : new Range(separateSlices.remove()));
        }
    }

    private Range takeNextRange() {
        Map.Entry<String, List<Slice>> object = waitingSlices.pollFirstEntry();
        Range range = takeRange(object.getValue());
        if (!object.getValue().isEmpty()) {
            waitingSlices.put(object.getKey(), object.getValue());
        }
        return range;
    }

    /** Removes the range with the slice that has waited longest from {@code slices}, which are in the order of arrival. */
    private static Range takeRange(List<Slice> slices) {
        Slice oldest = slices.getFirst();
        List<Slice> sorted = slices.stream()
                .sorted(Comparator.comparingLong(Slice::byteOffset))
                .toList();
        var range = new Range(sorted.getFirst());
        for (Slice slice : sorted.subList(1, sorted.size())) {
            if (!range.tryAddSlice(slice)) {
                if (range.slices.contains(oldest)) {
                    break;
                }
                range = new Range(slice);
            }
        }
        slices.removeAll(Set.copyOf(range.slices));
        return range;
    }

    private void startRequest(Range range) {
        activeRequestCount++;
        var _ = objectStore
                .getRange(range.slices.getFirst().objectKey(), range.startOffset, (int)
                        (range.endOffset - range.startOffset))
                .whenComplete((bytes, failure) -> loop.execute(() -> {
                    activeRequestCount--;
                    if (failure == null) {
                        distributeBytes(range, bytes);
                    } else {
                        handleFailure(range, failure);
                    }
                    startRequests();
                }));
    }

    /** A slice that ends after its object must not fail its neighbors, so each slice of such a range is read alone. */
    private void handleFailure(Range range, Throwable failure) {
        if (range.slices.size() > 1
                && Completions.unwrapFailure(failure) instanceof TierstreamException exception
                && !exception.isRetryable()
                && exception.getCode() != ErrorCode.OBJECT_NOT_FOUND) {
            separateSlices.addAll(range.slices);
        } else {
            range.slices.forEach(slice -> listener.onSliceFailed(slice, failure));
        }
    }

    /** Copies the slices of a shared range, since one of them in the cache would otherwise keep all of it in memory. */
    private void distributeBytes(Range range, ByteBuf bytes) {
        if (range.slices.size() == 1) {
            listener.onSliceRead(range.slices.getFirst(), bytes);
            return;
        }
        for (Slice slice : range.slices) {
            int index = bytes.readerIndex() + (int) (slice.byteOffset() - range.startOffset);
            listener.onSliceRead(
                    slice,
                    loop.getAllocator().directBuffer(slice.byteLength()).writeBytes(bytes, index, slice.byteLength()));
        }
        bytes.release();
    }
}
