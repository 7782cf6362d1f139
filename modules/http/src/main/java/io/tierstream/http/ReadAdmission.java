package io.tierstream.http;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Sizes the buffers of one loop's reads, and ends those that the node's {@link ReadMemory} cannot hold. Confined to that loop. */
final class ReadAdmission {
    private static final long LARGE_BUFFER_BYTES = 64 << 20;
    private static final long SMALL_BUFFER_BYTES = 2 << 20;

    /** About the decoded size of the largest slice. */
    private static final long PACED_READER_BYTES = 32 << 20;

    /** A paced reader can use three times its buffer. */
    private static final long PACED_BUFFER_BYTES = PACED_READER_BYTES / 3;

    private static final int MAX_WAITING_SLICE_COUNT = 32;
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Executor workers;
    private final ReadMemory memory;

    /** A paced reader holds a slice before it delivers it, so {@link #memory} does not count it. */
    private final MemoryBudget pacedBudget;

    private boolean largeBufferTaken;

    ReadAdmission(EventLoop loop, Executor workers, ReadMemory memory, long pacedTargetBytes) {
        this.loop = loop;
        this.workers = workers;
        this.memory = memory;
        this.pacedBudget = new MemoryBudget("reads with a speed", pacedTargetBytes);
    }

    /**
     * Admits a read, or throws {@code THROTTLED}.
     *
     * @param bulk whether the reader gains from reading far ahead
     */
    Permit admitRead(boolean bulk, boolean paced) {
        checkLimit();
        if (paced) {
            pacedBudget.checkLimit();
        }
        return new Permit(bulk && !paced && !largeBufferTaken, paced ? PACED_READER_BYTES : 0);
    }

    private void checkLimit() {
        if (memory.isOverLimit()) {
            throw createRefusal(
                    "the node's unread events exceed the limit of %d bytes".formatted(memory.getLimitBytes()));
        }
    }

    private static TierstreamException createRefusal(String cause) {
        return new TierstreamException(ErrorCode.THROTTLED, cause);
    }

    /** One admitted read. */
    final class Permit {
        private final ReadMemory.Share share = memory.openShare(loop, workers);
        private final boolean large;
        private final long pacedBytes;
        private long progressNanos = loop.getNanos();
        private long waitStartNanos = progressNanos;

        private Permit(boolean large, long pacedBytes) {
            this.large = large;
            this.pacedBytes = pacedBytes;
            largeBufferTaken |= large;
            pacedBudget.addBytes(pacedBytes);
        }

        ReadMemory.Share getShare() {
            return share;
        }

        boolean hasLargeBuffer() {
            return large;
        }

        long getBufferBytes() {
            return large ? LARGE_BUFFER_BYTES : pacedBytes > 0 ? PACED_BUFFER_BYTES : SMALL_BUFFER_BYTES;
        }

        /** Throws {@code THROTTLED} while the node is beyond its limit. */
        void checkLimit() {
            ReadAdmission.this.checkLimit();
        }

        void recordProgress() {
            progressNanos = loop.getNanos();
            waitStartNanos = progressNanos;
        }

        /** Throws {@code THROTTLED} if events from the tail, which do not wait, have taken the node beyond its limit. */
        void checkTailLimit() {
            if (share.getQueuedBytes() > 0 && share.getQueuedBytes() <= SMALL_BUFFER_BYTES) {
                checkLimit();
            }
        }

        /**
         * Throws {@code THROTTLED} if the read has waited too long, or if its client has stalled while other reads wait.
         *
         * @param started whether the response has begun, after which a long queue is no reason to end it
         */
        void checkProgress(boolean writable, boolean started) {
            long nowNanos = loop.getNanos();
            if (!writable && nowNanos - progressNanos > STALL_TIMEOUT_NANOS && share.isDelayingOthers()) {
                throw createRefusal("the client has stalled with %d bytes of events, while other reads wait for memory"
                        .formatted(share.getQueuedBytes()));
            }
            if (share.getQueuedBytes() > 0 || !share.isWaiting()) {
                waitStartNanos = nowNanos;
            } else if (!started && memory.countWaitingSlices() > MAX_WAITING_SLICE_COUNT) {
                throw createRefusal(
                        "more than %d slices wait for the node's memory".formatted(MAX_WAITING_SLICE_COUNT));
            } else if (nowNanos - waitStartNanos > WAIT_TIMEOUT_NANOS) {
                throw createRefusal("slower reads have held the memory for %d s"
                        .formatted(TimeUnit.NANOSECONDS.toSeconds(WAIT_TIMEOUT_NANOS)));
            }
        }

        void close() {
            largeBufferTaken &= !large;
            pacedBudget.addBytes(-pacedBytes);
            share.addQueuedBytes(-share.getQueuedBytes());
        }
    }
}
