package io.tierstream.kafka.fetch;

import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.context.TopicPartitions;
import io.tierstream.kafka.fetch.PartitionLog.Location;
import io.tierstream.kafka.fetch.PartitionLog.Match;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.Topic.Deletion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the partition offsets of one ListOffsets, Fetch or DeleteRecords request. */
public final class OffsetQueries {
    static final long MAX_TIMESTAMP = Long.MAX_VALUE / 1000 - 1000;

    private static final Logger LOGGER = LoggerFactory.getLogger(OffsetQueries.class);
    private static final int TRANSLATED_COMMITS_LEVEL = 5;

    /** How long the offsets of one topic wait for those of the others. */
    private static final long MAX_TOPIC_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final TokenContext context;
    private final SearchQueue searches;
    private final Map<Long, CompletableFuture<Layout>> startsByStreamId = new HashMap<>();

    /** Not by stream id, which a prefix topic shares with its stream. */
    private final Map<String, CompletableFuture<Layout>> confirmedLayoutsByTopic = new HashMap<>();

    /** {@code layout} is that with which the offset was found. */
    record FoundOffset(Layout layout, Location location) {}

    public OffsetQueries(TokenContext context) {
        this.context = context;
        this.searches = new SearchQueue(context.getCluster().getLoop());
    }

    /**
     * Finds {@code offset}, or fails with {@code OFFSET_OUT_OF_RANGE}, or with {@code FENCED_LEADER_EPOCH} for another stream's {@code leaderEpoch}.
     *
     * @param checkStart see {@link PartitionLog#locateOffset}
     */
    CompletableFuture<FoundOffset> locateOffset(
            TopicPartition partition, long offset, int leaderEpoch, boolean checkStart) {
        return runQuery(
                context.getLayouts().getRecentLayout(partition.topic()),
                layout -> openLog(layout, partition.partition())
                        .locateOffset(offset, checkStart)
                        .thenApply(found -> {
                            LeaderEpochs.checkEpoch(leaderEpoch, layout.stream());
                            checkPartitionsUnchanged(layout.stream(), offset);
                            return new FoundOffset(
                                    layout,
                                    found.orElseThrow(() -> Errors.OFFSET_OUT_OF_RANGE.exception(
                                            "offset=%d is outside partition=%s".formatted(offset, partition))));
                        }));
    }

    /**
     * A consumer that jumped to the new offsets would pass an end offset that it has stored, and miss the added partitions. No client
     * resets its position at this error. The offset 0 stands for the start, and a coordinator of feature level 4 translates no commit.
     */
    private void checkPartitionsUnchanged(StreamInfo stream, long offset) {
        if (offset > 0
                && !stream.config().isPartitioned()
                && stream.getTopic().precedesPartitions(offset)
                && context.getLoop().getBrokers().view().featureLevel() >= TRANSLATED_COMMITS_LEVEL) {
            LOGGER.warn(
                    "A Kafka consumer of topic='{}' has offset={} from before a change of the partitions; give it a new position",
                    stream.name(),
                    offset);
            throw Errors.POLICY_VIOLATION.exception(
                    "offset=%d precedes a change of the partitions of topic='%s'".formatted(offset, stream.name()));
        }
    }

    /** Returns the partition's earliest offset if that is greater than {@code offset}, can be found now and skips no known record. */
    public CompletableFuture<Long> raiseToStart(Layout layout, int partition, long offset) {
        PartitionLog log = openLog(layout, partition);
        return log.findStartOffset()
                .thenCompose(startOffset -> startOffset <= offset
                        ? CompletableFuture.completedFuture(offset)
                        : hasRecord(log, offset, startOffset)
                                .handle((found, error) -> error == null && found ? offset : startOffset))
                .exceptionally(_ -> offset);
    }

    /** Expired and deleted records count. */
    private CompletableFuture<Boolean> hasRecord(PartitionLog log, long startOffset, long endOffset) {
        var found = new AtomicBoolean();
        return log.locateOffset(startOffset, true)
                .thenCompose(location -> location.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : RecordScan.scanRecords(context, searches, log, startOffset, endOffset, (_, _) -> {
                                    found.set(true);
                                    return false;
                                })
                                .thenApply(_ -> found.get()));
    }

    /** See {@link PartitionLog#translateOffset}. */
    public CompletableFuture<Long> translateOffset(Layout layout, int partition, long offset) {
        return layout.stream().getTopic().precedesLastNumbering(offset)
                ? TranslatedOffsets.of(context)
                        .translateCommit(
                                layout,
                                partition,
                                offset,
                                () -> openLog(layout, partition).translateOffset(offset))
                : CompletableFuture.completedFuture(offset);
    }

    public CompletableFuture<ListOffsetsResponseData> listOffsets(ListOffsetsRequestData request) {
        return listOffsets(request, ClientKind.OTHER);
    }

    /** The Java client asks again only for the partitions that failed, so it gets a topic's offsets without waiting for a slow one. */
    public CompletableFuture<ListOffsetsResponseData> listOffsets(
            ListOffsetsRequestData request, ClientKind clientKind) {
        List<CompletableFuture<ListOffsetsTopicResponse>> results =
                request.topics().stream().map(this::listTopicOffsets).toList();
        CompletableFuture<?>[] futures = results.toArray(CompletableFuture<?>[]::new);
        CompletableFuture<Void> answerable = CompletableFuture.allOf(futures);
        if (clientKind == ClientKind.JAVA && results.size() > 1) {
            var _ = CompletableFuture.anyOf(futures)
                    .thenRun(() -> context.getCluster()
                            .getLoop()
                            .schedule(MAX_TOPIC_WAIT_NANOS, () -> answerable.complete(null)));
        }
        return answerable.thenApply(_ -> new ListOffsetsResponseData()
                .setTopics(IntStream.range(0, results.size())
                        .mapToObj(index -> results.get(index).isDone()
                                ? results.get(index).join()
                                : postponeTopic(request.topics().get(index)))
                        .toList()));
    }

    private CompletableFuture<ListOffsetsTopicResponse> listTopicOffsets(ListOffsetsTopic topic) {
        CompletableFuture<Layout> layout = context.getLayouts().getRecentLayout(topic.name());
        List<CompletableFuture<ListOffsetsPartitionResponse>> results = new ArrayList<>();
        for (ListOffsetsPartition partition : topic.partitions()) {
            var result = new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
            results.add(runQuery(layout, known -> findOffset(known, partition.partitionIndex(), partition.timestamp()))
                    .handleAsync(
                            (match, error) -> error == null
                                    ? result.setOffset(match.offset()).setTimestamp(match.timestamp())
                                    : result.setErrorCode(KafkaErrors.convertTopicError(error)
                                            .error()
                                            .code()),
                            context.getCluster().getLoop()));
        }
        return Futures.collectResults(results)
                .thenApply(partitions ->
                        new ListOffsetsTopicResponse().setName(topic.name()).setPartitions(partitions));
    }

    private static ListOffsetsTopicResponse postponeTopic(ListOffsetsTopic topic) {
        return new ListOffsetsTopicResponse()
                .setName(topic.name())
                .setPartitions(topic.partitions().stream()
                        .map(partition -> new ListOffsetsPartitionResponse()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()))
                        .toList());
    }

    /** Returns the deletion of the records before {@code offset}, or before the end for {@link DeleteRecordsRequest#HIGH_WATERMARK}. */
    public CompletableFuture<Deletion> planDeletion(Layout layout, int partition, long offset) {
        PartitionLog log = openLog(layout, partition);
        return log.findEndOffset().thenCompose(endOffset -> {
            long startOffset = offset == DeleteRecordsRequest.HIGH_WATERMARK ? endOffset : offset;
            if (startOffset < 0 || startOffset > endOffset) {
                throw Errors.OFFSET_OUT_OF_RANGE.exception(
                        "offset=%d is outside the range [0, %d]".formatted(offset, endOffset));
            }
            if (layout.stream().config().isPartitioned()) {
                return findAppendTime(log, startOffset - 1, startOffset)
                        .thenApply(timeMicros -> new Deletion(partition, startOffset, timeMicros.orElse(0L)));
            }
            if (startOffset > 0 && layout.stream().getTopic().precedesPartitions(startOffset)) {
                throw Errors.INVALID_REQUEST.exception(
                        "offset=%d precedes a change of the topic's partitions".formatted(offset));
            }
            // A deletion in a later numbering replaces the stored one, so it must not end before that.
            return log.translateOffset(startOffset)
                    .thenCombine(log.findStartOffset(), Math::max)
                    .thenCompose(present -> planRangeDeletion(layout, partition, present));
        });
    }

    /**
     * The append time locates the deletion after a restore. If the offsets before it have no record of the partition, the next record or
     * the end has such a time too.
     */
    private CompletableFuture<Deletion> planRangeDeletion(Layout layout, int partition, long startOffset) {
        var log = new RangeLog(context, layout, partition, searches);
        return log.findStartOffset()
                .thenCompose(firstOffset -> startOffset <= firstOffset
                        ? CompletableFuture.completedFuture(0L)
                        : log.findEndOffset()
                                .thenCompose(endOffset -> findAppendTime(log, startOffset - 1, endOffset))
                                .thenCompose(timeMicros -> timeMicros
                                        .map(CompletableFuture::completedFuture)
                                        .orElseGet(log::findLastAppendTime)))
                .thenApply(timeMicros -> new Deletion(partition, startOffset, timeMicros));
    }

    /** Returns the append time of the first record in [{@code startOffset}, {@code endOffset}). */
    private CompletableFuture<Optional<Long>> findAppendTime(PartitionLog log, long startOffset, long endOffset) {
        List<Long> timesMicros = new ArrayList<>(1);
        return RecordScan.scanRecords(
                        context,
                        searches,
                        log,
                        startOffset,
                        endOffset,
                        (_, event) -> !timesMicros.add(event.appendTimeMicros()))
                .thenApply(_ -> timesMicros.stream().findFirst());
    }

    /** {@code recentLayout} can be that of a deleted stream. If another stream has its name, {@code query} is repeated with that one. */
    private <T> CompletableFuture<T> runQuery(
            CompletableFuture<Layout> recentLayout, Function<Layout, CompletableFuture<T>> query) {
        return recentLayout.thenCompose(layout -> recentLayout
                .thenCompose(query)
                .exceptionallyComposeAsync(
                        error -> {
                            if (!isPossibleDeletion(Errors.maybeUnwrapException(error))) {
                                return CompletableFuture.failedFuture(error);
                            }
                            long streamId = layout.stream().streamId();
                            return confirmedLayoutsByTopic
                                    .computeIfAbsent(layout.stream().name(), _ -> context.confirmLayout(layout))
                                    .thenCompose(confirmed -> confirmed.stream().streamId() == streamId
                                            ? CompletableFuture.failedFuture(error)
                                            : query.apply(confirmed));
                        },
                        context.getCluster().getLoop()));
    }

    private static boolean isPossibleDeletion(Throwable cause) {
        return cause instanceof TierstreamException exception
                ? exception.getCode() == ErrorCode.STREAM_NOT_FOUND || exception.getCode() == ErrorCode.DATA_EXPIRED
                : cause instanceof UnknownTopicOrPartitionException;
    }

    private PartitionLog openLog(Layout layout, int partition) {
        TopicPartitions.checkReadable(layout.stream(), partition);
        Topic topic = layout.stream().getTopic();
        Deletion deletion = topic.findDeletion(
                partition + topic.findPartition(layout.stream().getTopicKeys().start()));
        if (layout.stream().config().isPartitioned()) {
            var log = new ChainLog(context, layout, partition, searches, () -> fetchStart(layout.stream()));
            return deletion == null
                    ? log
                    : new TrimmedLog(
                            context,
                            searches,
                            log,
                            () -> CompletableFuture.completedFuture(deletion.startOffset()),
                            layout.stream(),
                            partition);
        }
        var log = new RangeLog(context, layout, partition, searches);
        return deletion == null
                ? log
                : new TrimmedLog(
                        context, searches, log, () -> log.translateDeletion(deletion), layout.stream(), partition);
    }

    private CompletableFuture<Match> findOffset(Layout layout, int partition, long timestamp) {
        PartitionLog log = openLog(layout, partition);
        if (timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
            CompletableFuture<Optional<Match>> search = timestamp >= 0
                    ? log.findRecord(Math.min(timestamp, MAX_TIMESTAMP))
                    : MaxTimestampSearch.findRecord(context, searches, log, layout.stream(), partition);
            return search.thenApply(
                    match -> match.orElse(new Match(ListOffsetsResponse.UNKNOWN_OFFSET, RecordBatch.NO_TIMESTAMP)));
        }
        if (timestamp != ListOffsetsRequest.LATEST_TIMESTAMP && timestamp != ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            throw Errors.UNSUPPORTED_VERSION.exception("timestamp=%d is not supported".formatted(timestamp));
        }
        return (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP ? log.findEndOffset() : log.findStartOffset())
                .thenApply(offset -> new Match(offset, RecordBatch.NO_TIMESTAMP));
    }

    private CompletableFuture<Layout> fetchStart(StreamInfo stream) {
        return startsByStreamId.computeIfAbsent(
                stream.streamId(),
                _ -> context.getCluster()
                        .fetchCurrentLayout(stream.name(), true)
                        .thenApply(start -> StreamStarts.checkSameStream(stream, start)));
    }
}
