package io.tierstream.kafka.fetch;

import io.tierstream.client.Event;
import io.tierstream.client.topic.EventLeases;
import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.SegmentFeed;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cursors of one connection from whichever tier holds their events. It reports an offset as out of range only after the
 * partition's owners have confirmed its range. Confined to its event loop.
 */
final class PartitionReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReader.class);

    /** An estimate for a cursor without events, its subscription, and the requests that locate it. */
    static final long CURSOR_BYTES = 1 << 10;

    /** The earliest offset can cost a slice of each segment, and clients use it only for metrics. */
    private static final long START_OFFSET_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final TokenContext context;
    private final EventLoop loop;
    private final SegmentFeed feed;
    private final LongConsumer memoryListener;
    private final Runnable changeListener;
    private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();

    /** The partitions that were being read when events of one of them had expired. */
    private final Set<TopicPartition> possiblyExpired = new HashSet<>();

    private boolean searchingStartOffset;

    /**
     * Creates a reader without cursors.
     *
     * @param memoryListener receives each change of the buffered bytes
     * @param changeListener runs when a cursor has received events or an error
     */
    PartitionReader(TokenContext context, Executor decoders, LongConsumer memoryListener, Runnable changeListener) {
        this.context = context;
        this.loop = context.getCluster().getLoop();
        this.feed = new SegmentFeed(
                context.getTopicCluster(),
                index -> index == 0 ? decoders : context.getLoop().openReadShare());
        this.memoryListener = memoryListener;
        this.changeListener = changeListener;
    }

    /** Returns the partition's cursor, which is new unless the previous one has reached exactly {@code offset} in {@code leaderEpoch}. */
    PartitionCursor getCursor(TopicPartition partition, long offset, int leaderEpoch) {
        PartitionCursor cursor = cursors.get(partition);
        if (cursor == null || cursor.getNextOffset() != offset || cursor.leaderEpoch != leaderEpoch) {
            dropCursor(partition);
            cursor = new PartitionCursor(offset, memoryListener);
            cursor.leaderEpoch = leaderEpoch;
            cursor.startOffsetNanos = loop.getNanos();
            context.getLoop().getHeap().cursors().addBytes(CURSOR_BYTES);
            cursors.put(partition, cursor);
            locateCursor(partition, cursor);
        }
        cursor.requestNanos = loop.getNanos();
        checkDeletions(partition, cursor);
        refreshWatermark(cursor);
        refreshStartOffset(partition, cursor);
        return cursor;
    }

    boolean hasCursor(TopicPartition partition) {
        return cursors.containsKey(partition);
    }

    void dropCursor(TopicPartition partition) {
        PartitionCursor cursor = cursors.remove(partition);
        if (cursor != null) {
            context.getLoop().getHeap().cursors().addBytes(-CURSOR_BYTES);
            cursor.closeReader();
            cursor.discardEvents();
        }
        if (cursors.isEmpty()) {
            feed.closeIdleReaders();
        }
    }

    void dropCursors(Predicate<PartitionCursor> condition) {
        cursors.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::dropCursor);
    }

    /** If DeleteRecords has passed the cursor, its consumer fetches again, and the offset is located anew. */
    private void checkDeletions(TopicPartition partition, PartitionCursor cursor) {
        StreamInfo checked = cursor.stream;
        if (checked == null) {
            return;
        }
        CompletableFuture<Layout> layout = context.getLayouts().getFreshLayout(partition.topic());
        boolean waiting = !layout.isDone();
        cursor.deletionCheckCount++;
        var _ = layout.whenComplete((latest, error) -> {
            cursor.deletionCheckCount--;
            if (error == null
                    && latest.stream().streamId() == checked.streamId()
                    && latest.stream().configVersion() > checked.configVersion()) {
                cursor.stream = latest.stream();
                Topic topic = latest.stream().getTopic();
                int firstIndex =
                        topic.findPartition(latest.stream().getTopicKeys().start());
                if (topic.getStartOffset(firstIndex + partition.partition()) > cursor.getNextOffset()) {
                    cursor.discardEvents();
                    failCursor(cursor, Errors.NOT_LEADER_OR_FOLLOWER.exception("the next records have been deleted"));
                }
            }
            if (waiting) {
                changeListener.run();
            }
        });
    }

    private void refreshWatermark(PartitionCursor cursor) {
        if (cursor.reader == null
                || cursor.refreshing
                || cursor.requestNanos - cursor.watermarkNanos < PartitionCursor.WATERMARK_INTERVAL_NANOS) {
            return;
        }
        cursor.refreshing = true;
        cursor.reader.fetchEndOffset().whenComplete((endOffset, error) -> {
            if (error == null) {
                cursor.confirmWatermark(endOffset, loop.getNanos());
            } else {
                failCursor(cursor, error); // The consumer then looks for another leader.
            }
        });
    }

    /** Searches for one partition at a time. No fetch waits for it, and after a failure the offset is unknown. */
    private void refreshStartOffset(TopicPartition partition, PartitionCursor cursor) {
        if (searchingStartOffset || cursor.requestNanos - cursor.startOffsetNanos < START_OFFSET_INTERVAL_NANOS) {
            return;
        }
        searchingStartOffset = true;
        var topic = new ListOffsetsTopic()
                .setName(partition.topic())
                .setPartitions(List.of(new ListOffsetsPartition()
                        .setPartitionIndex(partition.partition())
                        .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP)));
        var _ = new OffsetQueries(context)
                .listOffsets(new ListOffsetsRequestData().setTopics(List.of(topic)))
                .thenAccept(response -> {
                    searchingStartOffset = false;
                    cursor.startOffset =
                            response.topics().getFirst().partitions().getFirst().offset();
                    cursor.startOffsetNanos = loop.getNanos();
                });
    }

    private static boolean isStartingAtZero(Layout layout) {
        Topic topic = layout.stream().getTopic();
        return layout.startTimeMicros() == Long.MIN_VALUE
                && topic.deletions().isEmpty()
                && (layout.stream().config().isPartitioned()
                        || topic.getLastNumbering().originOffset() == 0);
    }

    private void locateCursor(TopicPartition partition, PartitionCursor cursor) {
        new OffsetQueries(context)
                .locateOffset(partition, cursor.getNextOffset(), cursor.leaderEpoch, possiblyExpired.remove(partition))
                .whenComplete((found, error) -> {
                    if (!cursor.equals(cursors.get(partition))) {
                        return;
                    }
                    if (error != null) {
                        failCursor(cursor, error);
                        return;
                    }
                    cursor.confirmWatermark(found.location().endOffset(), loop.getNanos());
                    cursor.stream = found.layout().stream();
                    if (isStartingAtZero(found.layout())) {
                        cursor.startOffset = 0;
                    }
                    cursor.reader =
                            found.location().readerFactory().apply(feed, new CursorFiller(partition, cursor, found));
                });
    }

    private void failCursor(PartitionCursor cursor, Throwable error) {
        cursor.closeReader();
        if (cursor.error == null) {
            cursor.error = KafkaErrors.convertTopicError(error);
        }
        changeListener.run();
    }

    private final class CursorFiller implements PartitionListener {
        private final TopicPartition partition;
        private final PartitionCursor cursor;

        /** As of the time when the position was located. Containers can learn it later. */
        private final long expiryMicros;

        private final long minRecordOffset;
        private boolean expired;

        CursorFiller(TopicPartition partition, PartitionCursor cursor, OffsetQueries.FoundOffset found) {
            this.partition = partition;
            this.cursor = cursor;
            this.expiryMicros = found.layout().expiryTimeMicros();
            this.minRecordOffset = found.location().minRecordOffset();
        }

        @Override
        public EventLeases getLeases() {
            return cursor.leases;
        }

        @Override
        public void onEvent(long offset, Event event) {
            expired |= event.appendTimeMicros() < expiryMicros || offset < minRecordOffset;
            if (!expired) {
                cursor.addEvent(offset, event);
            }
        }

        @Override
        public void onProgress(long nextOffset) {
            cursor.reportMemory();
            if (expired) {
                failCursor(cursor, Errors.OFFSET_OUT_OF_RANGE.exception("the record has expired or been deleted"));
            } else {
                cursor.skipTo(nextOffset);
                changeListener.run();
            }
        }

        @Override
        public long getBacklogBytes() {
            return cursor.getBufferedBytes();
        }

        /** The error follows the buffered records. Damage is reported even if it names no segment, such as that of an index page. */
        @Override
        public void onFailure(TierstreamException error, boolean attributed) {
            LOGGER.warn("A Kafka consumer of partition={} must fetch again: {}", partition, error.getMessage());
            if (error.getCode() == ErrorCode.DATA_EXPIRED) {
                possiblyExpired.add(partition);
            }
            boolean reported =
                    attributed || KafkaErrors.convertTopicError(error).is(Errors.CORRUPT_MESSAGE);
            failCursor(cursor, reported ? error : Errors.NOT_LEADER_OR_FOLLOWER.exception(error.getMessage()));
        }
    }
}
