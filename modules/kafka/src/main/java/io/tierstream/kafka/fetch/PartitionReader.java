package io.tierstream.kafka.fetch;

import static java.util.Objects.requireNonNull;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.kafka.backend.Backend;
import io.tierstream.kafka.backend.KafkaErrors;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cursors of one connection from whichever tier holds their events, and follows each partition's chain. It
 * reports an offset as out of range only after the partition's owner has confirmed its range. Confined to its event loop.
 */
final class PartitionReader implements SegmentReader.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReader.class);
    private static final long BUFFER_BYTES = 32 << 20;

    /** An estimate for a cursor without events, its subscription, and the requests that locate it. */
    static final long CURSOR_BYTES = 1 << 10;

    private final Backend backend;
    private final EventLoop loop;
    private final Executor decoders;
    private final LongConsumer memoryListener;
    private final Runnable changeListener;
    private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
    private final Map<Long, PartitionCursor> cursorsBySegment = new HashMap<>();

    /** The partitions that were being read when events of one of them had expired. */
    private final Set<TopicPartition> possiblyExpired = new HashSet<>();

    private @Nullable SegmentReader reader;

    /**
     * Creates a reader without cursors.
     *
     * @param memoryListener receives each change of the buffered bytes
     * @param changeListener runs when a cursor has received events or an error
     */
    PartitionReader(Backend backend, Executor decoders, LongConsumer memoryListener, Runnable changeListener) {
        this.backend = backend;
        this.loop = backend.getCluster().getLoop();
        this.decoders = decoders;
        this.memoryListener = memoryListener;
        this.changeListener = changeListener;
    }

    /** Returns the partition's cursor, which is new unless the previous one has reached exactly {@code offset} in {@code leaderEpoch}. */
    PartitionCursor getCursor(TopicPartition partition, long offset, int leaderEpoch) {
        PartitionCursor cursor = cursors.get(partition);
        if (cursor == null || cursor.getNextOffset() != offset || cursor.leaderEpoch != leaderEpoch) {
            dropCursor(partition);
            cursor = new PartitionCursor(offset);
            cursor.leaderEpoch = leaderEpoch;
            backend.getLoop().getHeap().cursors().addBytes(CURSOR_BYTES);
            cursors.put(partition, cursor);
            locateCursor(partition, cursor);
        }
        cursor.requestNanos = loop.getNanos();
        refreshWatermark(cursor);
        return cursor;
    }

    boolean hasCursor(TopicPartition partition) {
        return cursors.containsKey(partition);
    }

    void dropCursor(TopicPartition partition) {
        PartitionCursor cursor = cursors.remove(partition);
        if (cursor != null) {
            backend.getLoop().getHeap().cursors().addBytes(-CURSOR_BYTES);
            stopCursor(cursor);
            cursor.discardEvents();
        }
        if (cursors.isEmpty()) {
            closeReader();
        }
    }

    void dropCursors(Predicate<PartitionCursor> condition) {
        cursors.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::dropCursor);
    }

    /** Asks the owner for the partition's end. The absence of events does not tell it, since they may be delayed. */
    private void refreshWatermark(PartitionCursor cursor) {
        if (cursor.segment == null
                || cursor.refreshing
                || cursor.requestNanos - cursor.watermarkNanos < PartitionCursor.WATERMARK_INTERVAL_NANOS) {
            return;
        }
        cursor.refreshing = true;
        backend.getPartitions()
                .findLink(requireNonNull(cursor.layout).stream(), cursor.segment, Long.MAX_VALUE)
                .whenComplete((last, error) -> {
                    if (error == null) {
                        cursor.confirmWatermark(last.getEndOffset(), loop.getNanos());
                    } else {
                        failCursor(cursor, error); // The consumer then looks for another leader.
                    }
                });
    }

    @Override
    public void onEvents(EventBatch batch) {
        List<Event> events = batch.events();
        var release = new SharedRelease(batch);
        for (int startIndex = 0, endIndex = 1; startIndex < events.size(); startIndex = endIndex++) {
            Event first = events.get(startIndex);
            while (endIndex < events.size() && events.get(endIndex).segmentId() == first.segmentId()) {
                endIndex++;
            }
            PartitionCursor cursor = cursorsBySegment.get(first.segmentId());
            if (cursor == null) {
                continue;
            }
            if (first.appendTimeMicros() < requireNonNull(cursor.layout).expiryTimeMicros()) {
                failCursor(cursor, Errors.OFFSET_OUT_OF_RANGE.exception("the record has expired"));
            } else if (cursor.baseOffset + first.offset() == cursor.getReceivedOffset()) {
                cursor.addEvents(events.subList(startIndex, endIndex), release.retain());
            } else {
                failCursor(
                        cursor,
                        new IllegalStateException("segmentId=%d continued at offset=%d, expected %d"
                                .formatted(
                                        first.segmentId(),
                                        first.offset(),
                                        cursor.getReceivedOffset() - cursor.baseOffset)));
            }
        }
        release.run();
        changeListener.run();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        PartitionCursor cursor = cursorsBySegment.remove(segment.segmentId());
        if (cursor != null && successors.isEmpty()) {
            failCursor(cursor, requireNonNull(cursor.layout).stream().createDeletedException());
        } else if (cursor != null
                && Generations.getGeneration(successors.getFirst().segmentId())
                        == Generations.getGeneration(segment.segmentId())) {
            startSegment(cursor, successors.getFirst(), cursor.getReceivedOffset());
        } else if (cursor != null) {
            startRestoredSegment(cursor, successors.getFirst());
        }
    }

    /** A restore skips offsets, so only the segment's owner knows where it starts. */
    private void startRestoredSegment(PartitionCursor cursor, SegmentInfo segment) {
        cursor.segment = segment;
        cursorsBySegment.put(segment.segmentId(), cursor);
        backend.getPartitions()
                .findLink(requireNonNull(cursor.layout).stream(), segment, -1)
                .whenComplete((link, error) -> {
                    if (!cursor.equals(cursorsBySegment.get(segment.segmentId()))) {
                        return;
                    }
                    if (error == null) {
                        startSegment(cursor, segment, link.getBaseOffset());
                    } else {
                        failCursor(cursor, error);
                    }
                });
    }

    /** Reports a damaged or missing chunk to its own partition, behind the records before it. */
    @Override
    public boolean onSegmentFailure(SegmentInfo segment, TierstreamException error) {
        PartitionCursor cursor = cursorsBySegment.get(segment.segmentId());
        if (cursor == null || !KafkaErrors.convertTopicError(error).is(Errors.CORRUPT_MESSAGE)) {
            return false;
        }
        LOGGER.warn("A Kafka consumer cannot continue: {}", error.getMessage());
        failCursor(cursor, error);
        return true;
    }

    /** The failure may concern any partition, so each gets an error and is then located again. */
    @Override
    public void onFailure(TierstreamException error) {
        LOGGER.warn("A Kafka consumer must fetch again: {}", error.getMessage());
        if (error.getCode() == ErrorCode.DATA_EXPIRED) {
            possiblyExpired.addAll(cursors.keySet());
        }
        closeReader();
        // Damage that names no segment, such as that of an index page, must not be retried silently either.
        boolean damaged = KafkaErrors.convertTopicError(error).is(Errors.CORRUPT_MESSAGE);
        for (PartitionCursor cursor : List.copyOf(cursorsBySegment.values())) {
            failCursor(cursor, damaged ? error : Errors.NOT_LEADER_OR_FOLLOWER.exception(error.getMessage()));
        }
    }

    private void locateCursor(TopicPartition partition, PartitionCursor cursor) {
        new OffsetQueries(backend)
                .locateOffset(partition, cursor.getNextOffset(), cursor.leaderEpoch, possiblyExpired.remove(partition))
                .whenComplete((location, error) -> {
                    if (!cursor.equals(cursors.get(partition))) {
                        return;
                    }
                    if (error != null) {
                        failCursor(cursor, error);
                        return;
                    }
                    cursor.layout = location.layout();
                    cursor.confirmWatermark(location.endOffset(), loop.getNanos());
                    startSegment(
                            cursor, location.link().segment(), location.link().getBaseOffset());
                });
    }

    private void startSegment(PartitionCursor cursor, SegmentInfo segment, long baseOffset) {
        if (reader == null) {
            var filter = new EventFilter(ReaderOptions.DEFAULT, Routing.PARTITIONED);
            reader = new SegmentReader(backend.getCluster(), decoders, filter, BUFFER_BYTES, this);
        }
        cursor.segment = segment;
        cursor.baseOffset = baseOffset;
        cursor.skipTo(baseOffset);
        cursorsBySegment.put(segment.segmentId(), cursor);
        reader.startSegment(segment, cursor.getReceivedOffset() - baseOffset);
    }

    private void stopCursor(PartitionCursor cursor) {
        if (cursor.segment != null && cursorsBySegment.remove(cursor.segment.segmentId(), cursor) && reader != null) {
            reader.stopSegment(cursor.segment.segmentId());
        }
    }

    private void failCursor(PartitionCursor cursor, Throwable error) {
        stopCursor(cursor);
        cursor.error = KafkaErrors.convertTopicError(error);
        changeListener.run();
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    /** Releases a batch once every cursor that holds a part of it has run this action. */
    private final class SharedRelease implements Runnable {
        private final EventBatch batch;
        private int referenceCount = 1;

        SharedRelease(EventBatch batch) {
            this.batch = batch;
            memoryListener.accept(batch.byteCount());
        }

        SharedRelease retain() {
            referenceCount++;
            return this;
        }

        @Override
        public void run() {
            if (--referenceCount == 0) {
                memoryListener.accept(-batch.byteCount());
                batch.releaseAction().run();
            }
        }
    }
}
