package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.kafka.backend.Backend;
import io.tierstream.kafka.backend.ClientKind;
import io.tierstream.kafka.backend.KafkaConfig;
import io.tierstream.kafka.backend.KafkaErrors;
import io.tierstream.kafka.backend.LeaderEpochs;
import io.tierstream.kafka.fetch.TimestampSearch.Match;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Resolves the partition offsets of one ListOffsets or Fetch request. Every bound that it reports is confirmed by the owner. */
public final class OffsetQueries {
    private static final long MAX_TIMESTAMP = Long.MAX_VALUE / 1000;

    private final Backend backend;
    private final SearchQueue searches;
    private final Map<Long, CompletableFuture<Layout>> startsByStreamId = new HashMap<>();

    /** The segment that holds an offset, or that will, and the end of the partition. */
    public record Location(Layout layout, Link link, long endOffset) {}

    public OffsetQueries(Backend backend) {
        this.backend = backend;
        this.searches = new SearchQueue(backend.getCluster().getLoop());
    }

    /**
     * Finds {@code offset}, or fails with {@code OFFSET_OUT_OF_RANGE}, or with {@code FENCED_LEADER_EPOCH} for another stream's {@code leaderEpoch}.
     *
     * @param checkStart whether to find the exact first unexpired offset too, which can need the object store
     */
    public CompletableFuture<Location> locateOffset(
            TopicPartition partition, long offset, int leaderEpoch, boolean checkStart) {
        return fetchLayout(partition.topic())
                .thenCompose(layout -> findEnd(layout, partition.partition()))
                .thenCompose(end -> {
                    LeaderEpochs.checkEpoch(leaderEpoch, end.layout.stream());
                    checkRange(offset >= 0 && offset <= end.endOffset, partition, offset);
                    CompletableFuture<Long> startOffset = checkStart && offset < end.endOffset
                            ? findFirstOffset(end, partition.partition(), Layout::expiryTimeMicros)
                            : completedFuture(0L);
                    return startOffset.thenCompose(start -> {
                        checkRange(offset >= start, partition, offset);
                        return offset >= end.link.getBaseOffset()
                                ? completedFuture(end)
                                : locateSealedOffset(end, partition, offset);
                    });
                });
    }

    public CompletableFuture<ListOffsetsResponseData> listOffsets(
            ListOffsetsRequestData request, ClientKind clientKind) {
        var response = new ListOffsetsResponseData();
        List<CompletableFuture<?>> results = new ArrayList<>();
        List<CompletableFuture<List<ListOffsetsTopicResponse>>> causes = new ArrayList<>();
        for (ListOffsetsTopic topic : request.topics()) {
            var topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            CompletableFuture<Layout> layout = fetchLayout(topic.name());
            if (clientKind == ClientKind.JAVA) {
                causes.add(layout.handle((known, error) ->
                        error != null || known.stream().config().isPartitioned()
                                ? List.of()
                                : List.of(createCause(known.stream()))));
            }
            for (ListOffsetsPartition partition : topic.partitions()) {
                var result = new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                results.add(layout.thenCompose(known ->
                                findOffset(known, partition.partitionIndex(), partition.timestamp(), clientKind))
                        .handleAsync(
                                (match, error) -> error == null
                                        ? result.setOffset(match.offset()).setTimestamp(match.timestamp())
                                        : result.setErrorCode(KafkaErrors.convertTopicError(error)
                                                .error()
                                                .code()),
                                backend.getCluster().getLoop()));
            }
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenCombine(Futures.collectResults(causes), (_, entries) -> {
                    entries.forEach(response.topics()::addAll);
                    return response;
                });
    }

    /**
     * Returns an entry whose topic name says why {@code stream} cannot be read, since the response has no field for a message. The
     * Java consumer retries every other error code, and puts the name into its exception for this one. The admin client logs it.
     */
    private static ListOffsetsTopicResponse createCause(StreamInfo stream) {
        return new ListOffsetsTopicResponse()
                .setName(KafkaConfig.describeUnreadableStream(stream))
                .setPartitions(List.of(
                        new ListOffsetsPartitionResponse().setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())));
    }

    /** {@link #findEnd} fails for a deleted partitioned stream, but the answers for other streams involve no container. */
    private CompletableFuture<Layout> fetchLayout(String topic) {
        return backend.getLayouts()
                .getRecentLayout(topic)
                .thenCompose(layout -> layout.stream().config().isPartitioned()
                        ? completedFuture(layout)
                        : backend.confirmLayout(layout));
    }

    private CompletableFuture<Match> findOffset(Layout layout, int partition, long timestamp, ClientKind clientKind) {
        if (!layout.stream().config().isPartitioned() && clientKind != ClientKind.JAVA) {
            // These consumers retry an error here without end. This lets them fetch, and that error reaches the
            // application.
            // The range is not empty, since a bounded reader would then end without a fetch.
            return completedFuture(
                    new Match(timestamp == ListOffsetsRequest.LATEST_TIMESTAMP ? 1 : 0, RecordBatch.NO_TIMESTAMP));
        }
        return findEnd(layout, partition).thenCompose(end -> {
            if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
                return completedFuture(new Match(end.endOffset, RecordBatch.NO_TIMESTAMP));
            }
            if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                return (layout.startTimeMicros() == Long.MIN_VALUE
                                ? completedFuture(0L)
                                : findFirstOffset(end, partition, Layout::startTimeMicros))
                        .thenApply(offset -> new Match(offset, RecordBatch.NO_TIMESTAMP));
            }
            if (timestamp < 0) {
                throw Errors.UNSUPPORTED_VERSION.exception("timestamp=%d is not supported".formatted(timestamp));
            }
            FutureEventTimes times = end.link.tail().futureTimes();
            long minMicros = Math.min(timestamp, MAX_TIMESTAMP) * 1000;
            // The timestamp of a record without an event time is its append time, which no slice's event times cover.
            ReaderOptions options =
                    ReaderOptions.DEFAULT.withEventTimes(times.allEventsTimed() ? toInstant(minMicros) : null, null);
            return searchRecords(
                            end,
                            partition,
                            options,
                            start -> Math.max(times.computeMinAppendTime(minMicros), start.startTimeMicros()),
                            timestamp)
                    .thenApply(match ->
                            match.orElse(new Match(ListOffsetsResponse.UNKNOWN_OFFSET, RecordBatch.NO_TIMESTAMP)));
        });
    }

    private CompletableFuture<Location> findEnd(Layout layout, int partition) {
        backend.getConfig().checkReadable(layout.stream(), partition);
        return backend.getPartitions()
                .findLastLink(layout, partition)
                .thenApply(last -> new Location(layout, last, last.getEndOffset()));
    }

    /** Returns the first offset from the append time that {@code getTime} selects. Reads no record if the first segment follows that time. */
    private CompletableFuture<Long> findFirstOffset(Location end, int partition, ToLongFunction<Layout> getTime) {
        return fetchStart(end)
                .thenCompose(start -> backend.getPartitions()
                        .findLink(start.stream(), start.segments().get(partition), -1)
                        .thenCompose(first -> first.tail().endOffset() > 0
                                        && first.tail().usage().firstAppendTimeMicros() >= getTime.applyAsLong(start)
                                ? completedFuture(first.getBaseOffset())
                                : searchRecords(
                                                end,
                                                partition,
                                                ReaderOptions.DEFAULT,
                                                layout -> Math.max(getTime.applyAsLong(layout), 0),
                                                Long.MIN_VALUE)
                                        .thenApply(match ->
                                                match.map(Match::offset).orElse(end.endOffset))));
    }

    private CompletableFuture<Optional<Match>> searchRecords(
            Location end, int partition, ReaderOptions options, ToLongFunction<Layout> getFromTime, long minTimestamp) {
        return searches.submitSearch(() -> fetchStart(end)
                .thenCompose(
                        start -> StreamStarts.seekTime(backend.getCluster(), start, getFromTime.applyAsLong(start)))
                .thenCompose(start -> new TimestampSearch(
                                backend,
                                start.stream(),
                                partition,
                                options.withFromTime(toInstant(getFromTime.applyAsLong(start))),
                                minTimestamp)
                        .findRecord(
                                start.segments().get(partition), end.link, end.layout, searches.getRemainingNanos())));
    }

    private CompletableFuture<Location> locateSealedOffset(Location end, TopicPartition partition, long offset) {
        // A stale start leads to the same segment, so a consumer continues without a controller quorum.
        return backend.getCluster()
                .fetchLayout(end.layout.stream(), true)
                .thenCompose(start -> backend.getPartitions()
                        .findLink(start.stream(), start.segments().get(partition.partition()), offset)
                        .thenApply(link -> {
                            // Before the first segment, an offset has expired. Before a later one, a restore has
                            // skipped it.
                            boolean first =
                                    link.segment().equals(start.segments().get(partition.partition()));
                            checkRange(offset >= link.getBaseOffset() || !first, partition, offset);
                            checkRange(
                                    !PartitionState.isOfOtherCluster(offset, link.getBaseOffset()), partition, offset);
                            return new Location(end.layout, link, end.endOffset);
                        }));
    }

    private CompletableFuture<Layout> fetchStart(Location end) {
        StreamInfo stream = end.layout.stream();
        return startsByStreamId.computeIfAbsent(
                stream.streamId(),
                _ -> backend.getCluster()
                        .fetchCurrentLayout(stream.name(), true)
                        .thenApply(start -> StreamStarts.checkSameStream(stream, start)));
    }

    private static Instant toInstant(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }

    private static void checkRange(boolean inRange, TopicPartition partition, long offset) {
        if (!inRange) {
            throw Errors.OFFSET_OUT_OF_RANGE.exception(
                    "offset=%d is outside partition=%s".formatted(offset, partition));
        }
    }
}
