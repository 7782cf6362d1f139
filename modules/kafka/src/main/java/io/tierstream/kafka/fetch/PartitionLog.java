package io.tierstream.kafka.fetch;

import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.SegmentFeed;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** One partition of a topic, addressed by Kafka offsets, for one request. Every bound that it reports is confirmed by the owners. */
interface PartitionLog {
    record Match(long offset, long timestamp) {}

    /**
     * An offset that is in range.
     *
     * @param endOffset a lower bound on the partition's end
     * @param minRecordOffset the offset is out of range after all if the reader passes a record before this one
     */
    record Location(
            long endOffset, long minRecordOffset, BiFunction<SegmentFeed, PartitionListener, Reader> readerFactory) {
        Location(long endOffset, BiFunction<SegmentFeed, PartitionListener, Reader> readerFactory) {
            this(endOffset, 0, readerFactory);
        }
    }

    /** Passes the events from a {@link Location} on to a listener. */
    interface Reader {
        /** Returns a lower bound on the partition's end. The absence of events does not tell it, since they may be delayed. */
        CompletableFuture<Long> fetchEndOffset();

        void close();
    }

    CompletableFuture<Long> findStartOffset();

    /** Returns an offset after every event that was acknowledged before this call. */
    CompletableFuture<Long> findEndOffset();

    /** Returns the first record whose timestamp is at least {@code timestamp}, which is not negative and fits in microseconds. */
    CompletableFuture<Optional<Match>> findRecord(long timestamp);

    /** Returns {@code offset}, or if a renumbering has replaced it, the first offset that its consumer may not have read. */
    default CompletableFuture<Long> translateOffset(long offset) {
        return CompletableFuture.completedFuture(offset);
    }

    /**
     * Returns nothing if {@code offset} is out of range.
     *
     * @param checkStart whether to find the exact first unexpired offset too, which can need the object store
     */
    CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart);
}
