package io.tierstream.http;

import io.tierstream.client.reader.SliceExecutor;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the decoded events that the readers of one loop hold. A slice waits, in arrival order, until its decoded size fits
 * in the budget. Confined to that loop.
 */
final class ReadMemory {
    private static final long LARGE_BUFFER_BYTES = 64 << 20;
    private static final long SMALL_BUFFER_BYTES = 2 << 20;

    /** About the decoded size of the largest slice. */
    private static final long PACED_READER_BYTES = 32 << 20;

    /** Waiting slices hold their stored bytes, outside the heap. */
    private static final long MAX_WAITING_BYTES = 256 << 20;

    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Executor workers;
    private final MemoryBudget budget;

    /** A paced reader holds a slice before it delivers it, so {@link #budget} does not see it. */
    private final MemoryBudget pacedBudget;

    private final Deque<WaitingSlice> waitingSlices = new ArrayDeque<>();
    private long waitingBytes;
    private boolean largeBufferTaken;

    private record WaitingSlice(Share share, Runnable task, long byteCount, long startNanos) {}

    ReadMemory(EventLoop loop, Executor workers, long targetBytes) {
        this.loop = loop;
        this.workers = workers;
        this.budget = new MemoryBudget("unread events", targetBytes);
        this.pacedBudget = new MemoryBudget("reads with a speed", targetBytes / 2);
    }

    /**
     * Admits a reader, or throws {@code THROTTLED}.
     *
     * @param bulk whether the reader gains from reading far ahead
     * @param onRefused ends the reader, and closes the share
     */
    Share openShare(boolean bulk, boolean paced, Consumer<TierstreamException> onRefused) {
        budget.checkLimit();
        if (paced) {
            pacedBudget.checkLimit();
        }
        return new Share(bulk && !paced && !largeBufferTaken, paced ? PACED_READER_BYTES : 0, onRefused);
    }

    private void startWaitingSlices() {
        while (!waitingSlices.isEmpty() && !budget.isAboveTarget()) {
            WaitingSlice slice = waitingSlices.remove();
            waitingBytes -= slice.byteCount();
            budget.addBytes(slice.byteCount());
            workers.execute(() -> {
                slice.task().run();
                // This follows the task's own delivery, which charges the events to the share.
                loop.execute(() -> {
                    budget.addBytes(-slice.byteCount());
                    startWaitingSlices();
                });
            });
        }
    }

    /** One reader's part of the memory, and its workers. */
    final class Share implements SliceExecutor {
        private final boolean large;
        private final long pacedBytes;
        private final Consumer<TierstreamException> onRefused;
        private long queuedBytes;
        private long progressNanos = loop.getNanos();

        private Share(boolean large, long pacedBytes, Consumer<TierstreamException> onRefused) {
            this.large = large;
            this.pacedBytes = pacedBytes;
            this.onRefused = onRefused;
            largeBufferTaken |= large;
            pacedBudget.addBytes(pacedBytes);
        }

        long getBufferBytes() {
            return large ? LARGE_BUFFER_BYTES : SMALL_BUFFER_BYTES;
        }

        long getQueuedBytes() {
            return queuedBytes;
        }

        @Override
        public void execute(Runnable task) {
            workers.execute(task);
        }

        @Override
        public void executeSlice(Runnable task, long decodedBytes) {
            waitingSlices.add(new WaitingSlice(this, task, decodedBytes, loop.getNanos()));
            waitingBytes += decodedBytes;
            startWaitingSlices();
            if (waitingBytes > MAX_WAITING_BYTES) {
                refuseReader("%d bytes of slices wait for memory; the limit is %d"
                        .formatted(waitingBytes, MAX_WAITING_BYTES));
            }
        }

        /** Counts delivered events, or with a negative count, written ones. */
        void addQueuedBytes(long byteCount) {
            queuedBytes += byteCount;
            budget.addBytes(byteCount);
            startWaitingSlices();
        }

        void recordProgress() {
            progressNanos = loop.getNanos();
        }

        /** Throws {@code THROTTLED} if events from the tail, which do not wait, have taken the loop beyond its limit. */
        void checkTailLimit() {
            if (queuedBytes > 0 && queuedBytes <= SMALL_BUFFER_BYTES) {
                budget.checkLimit();
            }
        }

        /** Ends a reader that has waited too long, or whose client has stalled while other readers wait. */
        void checkProgress(boolean writable) {
            long nowNanos = loop.getNanos();
            if (!writable
                    && queuedBytes > 0
                    && nowNanos - progressNanos > STALL_TIMEOUT_NANOS
                    && waitingSlices.stream().anyMatch(slice -> !slice.share().equals(this))) {
                refuseReader("the client has stalled with %d bytes of events, while other reads wait for memory"
                        .formatted(queuedBytes));
            } else if (queuedBytes == 0
                    && waitingSlices.stream()
                            .anyMatch(slice ->
                                    slice.share().equals(this) && nowNanos - slice.startNanos() > WAIT_TIMEOUT_NANOS)) {
                refuseReader("slower reads have held the memory for %d s"
                        .formatted(TimeUnit.NANOSECONDS.toSeconds(WAIT_TIMEOUT_NANOS)));
            }
        }

        void close() {
            List<WaitingSlice> ownSlices = waitingSlices.stream()
                    .filter(slice -> slice.share().equals(this))
                    .toList();
            waitingSlices.removeAll(ownSlices);
            for (WaitingSlice slice : ownSlices) {
                waitingBytes -= slice.byteCount();
                workers.execute(slice.task());
            }
            largeBufferTaken &= !large;
            pacedBudget.addBytes(-pacedBytes);
            addQueuedBytes(-queuedBytes);
        }

        private void refuseReader(String cause) {
            loop.execute(() -> onRefused.accept(new TierstreamException(ErrorCode.THROTTLED, cause)));
        }
    }
}
