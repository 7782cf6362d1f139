package io.tierstream.store.log;

import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes checkpoints without stopping the loop, one at a time. In a large one, the writer entries enter the log in paced
 * pages while a worker encodes the rest of the state.
 */
final class Checkpointer {
    /** Encoding more would stop the loop for milliseconds. */
    private static final int MAX_INLINE_BYTES = 64 << 10;

    /** A page takes up to a millisecond, so this leaves most of the loop to appends. */
    private static final long PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final long URGENT_PAGE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final ContainerContext context;
    private final BucketClient bucket;
    private final LogWriter writer;
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private long pageDelayNanos;

    /** {@code bucket} provides the worker threads, and is closed with the container. */
    Checkpointer(ContainerContext context, BucketClient bucket) {
        this.context = context;
        this.bucket = bucket;
        this.writer = context.writer();
    }

    boolean isWriting() {
        return !lastWrite.isDone();
    }

    /** Returns whether the journal admits {@code byteCount} more bytes outside its final reserve. */
    boolean hasSpaceFor(long byteCount) {
        return writer.getUncommittedBytes() + byteCount <= context.budget().getAdmissibleRequestBytes();
    }

    /** Starts a checkpoint, unless one is being written. It is abandoned if the journal fills up meanwhile. */
    void startCheckpoint() {
        if (isWriting()) {
            return;
        }
        if (writer.estimateNextCheckpointBytes() <= Math.min(context.config().entryBytes(), MAX_INLINE_BYTES)
                && context.state().getWriters().getSlotCount() <= writer.getPageItemCount()) {
            writer.appendCheckpoint();
            return;
        }
        pageDelayNanos = PAGE_DELAY_NANOS;
        lastWrite = StreamEncoder.encodeChangedStreams(context, bucket)
                .thenCompose(_ -> writeSnapshot(writer.takeSnapshot()));
        Tasks.handleOutcome(context.loop(), lastWrite, _ -> {}, error -> {
            throw new IllegalStateException("cannot encode a checkpoint", error);
        });
    }

    /** Speeds up the checkpoint that is being written, if any, and runs {@code task} when it has ended. */
    void finishUrgently(Runnable task) {
        pageDelayNanos = URGENT_PAGE_DELAY_NANOS;
        Tasks.handleOutcome(context.loop(), lastWrite, _ -> task.run(), _ -> task.run());
    }

    private CompletableFuture<Void> writeSnapshot(LogWriter.Snapshot snapshot) {
        CompletableFuture<byte[]> encoding = bucket.runOnWorker(snapshot::encodeCheckpoint);
        return Tasks.repeatWhileTrue(() -> hasSpaceFor(0) && writer.appendWriterPage(snapshot)
                        ? bucket.awaitDelay(pageDelayNanos).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
                .thenAcceptBoth(encoding, (_, encoded) -> {
                    if (!snapshot.pages().hasNextPage() && hasSpaceFor(encoded.length)) {
                        writer.appendCheckpoint(snapshot, encoded);
                    }
                });
    }
}
