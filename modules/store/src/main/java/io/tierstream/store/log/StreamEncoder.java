package io.tierstream.store.log;

import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoredStream;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Refreshes the streams' cached encodings in short steps, so that a following snapshot blocks the loop only briefly. */
public final class StreamEncoder {
    private static final int SEGMENTS_PER_STEP = 256;
    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private StreamEncoder() {}

    /** Completes on the loop, and immediately if one step is enough. Stops when {@code bucket} is closed. */
    public static CompletableFuture<Void> encodeChangedStreams(ContainerContext context, BucketClient bucket) {
        Iterator<StoredStream> streams =
                List.copyOf(context.state().getStreams()).iterator();
        return Tasks.repeatWhileTrue(() -> {
            for (int count = 0; count < SEGMENTS_PER_STEP && streams.hasNext(); ) {
                StoredStream stream = streams.next();
                var _ = stream.getEncoding();
                count += Math.max(1, stream.getUnfinishedSegments().size());
            }
            return streams.hasNext()
                    ? bucket.awaitDelay(STEP_DELAY_NANOS).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false);
        });
    }
}
