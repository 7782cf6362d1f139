package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.CursorOwner;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Fetch requests of one connection, one at a time, from cursors that outlast them. While a partition is
 * recovering or its bucket is unreachable, the answer is empty or a retryable error. Confined to its event loop.
 */
public final class FetchSession implements CursorOwner {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int MAX_WAIT_MILLIS = 30_000;
    private static final int MAX_PARTITION_COUNT = 100_000;

    /** A partition that the consumer has paused or given up must not keep the shared buffer from the others. */
    private static final long PAUSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** How long a consumer may hold memory for which other readers wait. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A consumer that takes less within {@link #STALL_TIMEOUT_NANOS} is slow. */
    private static final long MIN_PROGRESS_BYTES = 256 << 10;

    private final KafkaLoop loop;
    private final EventLoop eventLoop;
    private final ReadMemory.Share memory;
    private final PartitionReader reader;
    private @Nullable PendingFetch pending;
    private boolean checkQueued;
    private long responseNanos;

    /** When the consumer last completed {@link #MIN_PROGRESS_BYTES}, or received events while it had none. */
    private long progressNanos;

    private long bytesSinceProgress;

    private record Item(TopicPartition partition, FetchPartition request, PartitionCursor cursor) {}

    private record PendingFetch(
            FetchRequestData request,
            List<Item> items,
            ClientKind clientKind,
            CompletableFuture<FetchResponseData> response,
            Timer timer) {}

    public FetchSession(TokenContext context) {
        this.loop = context.getLoop();
        this.eventLoop = loop.getEventLoop();
        this.memory = loop.openReadShare();
        this.reader = new PartitionReader(context, memory, this::countQueuedBytes, this::queueCheck);
    }

    public CompletableFuture<FetchResponseData> fetchRecords(FetchRequestData request) {
        return fetchRecords(request, ClientKind.JAVA);
    }

    public CompletableFuture<FetchResponseData> fetchRecords(FetchRequestData request, ClientKind clientKind) {
        if (request.sessionId() != 0) {
            return completedFuture(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
        }
        loop.touchFetchSession(this);
        long startNanos = eventLoop.getNanos();
        Map<TopicPartition, FetchPartition> partitions = collectPartitions(request);
        long newCursorCount = partitions.keySet().stream()
                .filter(partition -> !reader.hasCursor(partition))
                .count();
        if (newCursorCount > 0 && !loop.dropUnusedCursors(newCursorCount * PartitionReader.CURSOR_BYTES)) {
            throw Errors.THROTTLING_QUOTA_EXCEEDED.exception("a fetch has %d new partitions, and %s"
                    .formatted(newCursorCount, loop.getHeap().cursors().describeUsage()));
        }
        List<Item> items = new ArrayList<>();
        partitions.forEach((key, partition) -> items.add(new Item(
                key,
                partition,
                reader.getCursor(
                        key, partition.fetchOffset(), LeaderEpochs.normalizeEpoch(partition.currentLeaderEpoch())))));
        if (isReady(request, items)) {
            return completedFuture(createResponse(request, items, clientKind));
        }
        dropPausedCursors(startNanos);
        long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.maxWaitMs(), 0, MAX_WAIT_MILLIS));
        pending = new PendingFetch(
                request,
                items,
                clientKind,
                new CompletableFuture<>(),
                eventLoop.schedule(waitNanos, this::completeFetch));
        return pending.response;
    }

    @Override
    public void dropBufferedCursors() {
        if (pending == null && memory.getQueuedBytes() > 0) {
            reader.dropCursors(cursor -> cursor.getBufferedBytes() > 0);
        }
    }

    @Override
    public void dropCursorsIfStalled() {
        long nowNanos = eventLoop.getNanos();
        boolean stalled = pending == null && nowNanos - responseNanos > STALL_TIMEOUT_NANOS;
        boolean slow = memory.getQueuedBytes() > 0 && nowNanos - progressNanos > STALL_TIMEOUT_NANOS;
        if ((stalled || slow) && memory.isDelayingOthers()) {
            completeFetch();
            reader.dropCursors(_ -> true);
        }
    }

    @Override
    public void dropUnusedCursors() {
        if (pending == null) {
            reader.dropCursors(cursor -> eventLoop.getNanos() - cursor.requestNanos > STALL_TIMEOUT_NANOS);
        }
    }

    @Override
    public void dropIdleCursors() {
        reader.dropCursors(cursor -> eventLoop.getNanos() - cursor.requestNanos > IDLE_TIMEOUT_NANOS);
    }

    public void close() {
        reader.dropCursors(_ -> true);
        loop.removeFetchSession(this);
        completeFetch();
    }

    private void countQueuedBytes(long byteCount) {
        bytesSinceProgress += Math.max(-byteCount, 0);
        if (bytesSinceProgress >= MIN_PROGRESS_BYTES || memory.getQueuedBytes() == 0) {
            progressNanos = eventLoop.getNanos();
            bytesSinceProgress = 0;
        }
        memory.addQueuedBytes(byteCount);
        if (byteCount > 0) {
            loop.enforceReadLimit(this);
        }
    }

    /** As in Kafka, the last entry of a partition counts. A second answer for it would replace the first in the client. */
    private static Map<TopicPartition, FetchPartition> collectPartitions(FetchRequestData request) {
        Map<TopicPartition, FetchPartition> partitions = new LinkedHashMap<>();
        for (FetchTopic topic : request.topics()) {
            if (partitions.size() + topic.partitions().size() > MAX_PARTITION_COUNT) {
                throw Errors.INVALID_REQUEST.exception(
                        "a fetch is limited to %d partitions".formatted(MAX_PARTITION_COUNT));
            }
            for (FetchPartition partition : topic.partitions()) {
                partitions.put(new TopicPartition(topic.topic(), partition.partition()), partition);
            }
        }
        return partitions;
    }

    /** Keeps the cursors of the request that started at {@code startNanos}, however long it has taken. */
    private void dropPausedCursors(long startNanos) {
        reader.dropCursors(
                cursor -> cursor.getBufferedBytes() > 0 && startNanos - cursor.requestNanos > PAUSE_TIMEOUT_NANOS);
    }

    /** The check follows the other input of this loop iteration, so that one response carries it all. */
    private void queueCheck() {
        if (pending != null && !checkQueued) {
            checkQueued = true;
            eventLoop.execute(() -> {
                checkQueued = false;
                if (pending != null && isReady(pending.request, pending.items)) {
                    completeFetch();
                }
            });
        }
    }

    private static boolean isReady(FetchRequestData request, List<Item> items) {
        long byteCount = 0;
        for (Item item : items) {
            if (item.cursor.error != null) {
                return true;
            }
            byteCount += item.cursor.deletionCheckCount > 0 ? 0 : item.cursor.getBufferedBytes();
        }
        return byteCount >= Math.min(request.minBytes(), MAX_RESPONSE_BYTES / 16);
    }

    private void completeFetch() {
        PendingFetch fetch = pending;
        if (fetch != null) {
            pending = null;
            fetch.timer.cancel();
            fetch.response.complete(createResponse(fetch.request, fetch.items, fetch.clientKind));
        }
    }

    private FetchResponseData createResponse(FetchRequestData request, List<Item> items, ClientKind clientKind) {
        responseNanos = eventLoop.getNanos();
        var response = new FetchResponseData();
        int maxBytes = Math.min(request.maxBytes(), MAX_RESPONSE_BYTES);
        int byteCount = 0;
        for (Item item : items) {
            if (response.responses().isEmpty()
                    || !response.responses().getLast().topic().equals(item.partition.topic())) {
                response.responses().add(new FetchableTopicResponse().setTopic(item.partition.topic()));
            }
            PartitionCursor cursor = item.cursor;
            var data = new FetchResponseData.PartitionData().setPartitionIndex(item.partition.partition());
            if (cursor.error != null && cursor.getBufferedBytes() == 0) {
                data.setErrorCode(cursor.error.error().code());
                reader.dropCursor(item.partition);
            }
            data.setHighWatermark(cursor.getHighWatermark(clientKind)).setLastStableOffset(data.highWatermark());
            data.setLogStartOffset(Math.min(cursor.startOffset, cursor.getNextOffset()));
            BaseRecords records = cursor.takeRecords(
                    Math.min(item.request.partitionMaxBytes(), maxBytes - byteCount), byteCount == 0, clientKind);
            byteCount += records.sizeInBytes();
            response.responses().getLast().partitions().add(data.setRecords(records));
        }
        return response;
    }
}
