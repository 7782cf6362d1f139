package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.PartitionMerger;
import io.tierstream.client.topic.RangePartition;
import io.tierstream.client.topic.RankCut;
import io.tierstream.client.topic.SegmentFeed;
import io.tierstream.client.topic.TimestampScan;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.io.Reader;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** A partition of an ordered or hashed stream: a key range, whose offsets are the ranks of its events. */
final class RangeLog implements PartitionLog {
    private final TokenContext context;
    private final RangeSearches shared;
    private final Layout layout;
    private final RangePartition partition;
    private final SearchQueue searches;

    RangeLog(TokenContext context, Layout layout, int partition, SearchQueue searches) {
        this.context = context;
        this.shared = RangeSearches.of(context);
        this.layout = layout;
        this.partition = new RangePartition(shared.getClient(), layout, partition);
        this.searches = searches;
    }

    @Override
    public CompletableFuture<Long> findStartOffset() {
        if (partition.isStartingAtZero()) {
            return partition.countEvents().thenApply(_ -> 0L);
        }
        return runSearch(
                        ListOffsetsRequest.EARLIEST_TIMESTAMP,
                        () -> partition.findStart().thenApply(cut -> new TimestampScan.Match(cut.offset(), null)),
                        CompletableFuture::completedFuture)
                .thenApply(TimestampScan.Match::offset);
    }

    @Override
    public CompletableFuture<Long> findEndOffset() {
        return partition.findEnd().thenApply(RankCut::offset);
    }

    @Override
    public CompletableFuture<Optional<Match>> findRecord(long timestamp) {
        long minMicros = timestamp * 1000;
        return runSearch(
                        timestamp,
                        () -> TimestampScan.findEvent(partition, minMicros),
                        earlier -> earlier.event() == null
                                ? TimestampScan.findEventFrom(partition, earlier.offset(), minMicros)
                                : completedFuture(earlier))
                .thenApply(found -> Optional.ofNullable(found.event())
                        .map(event -> new Match(found.offset(), FetchedBatch.getTimestamp(event))));
    }

    @Override
    public CompletableFuture<Long> translateOffset(long offset) {
        Topic topic = layout.stream().getTopic();
        if (!topic.precedesLastNumbering(offset)) {
            return completedFuture(offset);
        }
        return topic.precedesPartitions(offset)
                ? findStartOffset()
                : searches.submitSearch(() -> partition.findOffset(offset, true))
                        .thenApply(found ->
                                found.map(cut -> Math.max(cut.offset(), offset)).orElse(offset));
    }

    /** Returns the present offset of the first record that {@code deletion} has left. */
    CompletableFuture<Long> translateDeletion(Topic.Deletion deletion) {
        return layout.stream().getTopic().isRenumbered(deletion)
                ? TranslatedOffsets.of(context)
                        .translateDeletion(
                                layout.stream(),
                                deletion,
                                () -> translateOffset(deletion.startOffset())
                                        .thenCompose(offset -> offset == deletion.startOffset()
                                                ? completedFuture(offset)
                                                : partition.translateDeletion(deletion)))
                : completedFuture(deletion.startOffset());
    }

    CompletableFuture<Long> findLastAppendTime() {
        return partition.findLastAppendTime();
    }

    @Override
    public CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart) {
        return partition
                .countEvents()
                .thenCompose(endOffset -> partition
                        .findOffset(offset, checkStart)
                        .thenApply(found -> found.map(cut -> new Location(
                                endOffset, (feed, listener) -> startReader(cut, offset, feed, listener)))));
    }

    private CompletableFuture<TimestampScan.Match> runSearch(
            long timestamp,
            Supplier<CompletableFuture<TimestampScan.Match>> starter,
            Function<TimestampScan.Match, CompletableFuture<TimestampScan.Match>> updater) {
        var key = new SearchPositions.Key(layout.stream().streamId(), partition.getIndex(), timestamp);
        return searches.submitSearch(
                () -> shared.awaitSearch(key, layout.stream(), searches.getRemainingNanos(), starter, updater));
    }

    private Reader startReader(RankCut cut, long offset, SegmentFeed feed, PartitionListener listener) {
        var merger = new PartitionMerger(partition, cut, offset, feed, listener);
        if (cut.offset() > offset) {
            listener.onProgress(cut.offset());
        }
        return new MergeReader(context, layout.stream(), partition.getIndex(), merger);
    }

    private record MergeReader(TokenContext context, StreamInfo stream, int index, PartitionMerger merger)
            implements Reader {
        @Override
        public CompletableFuture<Long> fetchEndOffset() {
            return context.getLayouts().getLayout(stream.name()).thenCompose(latest -> {
                if (latest.stream().streamId() != stream.streamId()
                        || !latest.stream()
                                .getTopic()
                                .numberings()
                                .equals(stream.getTopic().numberings())) {
                    throw Errors.NOT_LEADER_OR_FOLLOWER.exception(
                            "the partitions of topic='%s' have changed".formatted(stream.name()));
                }
                return new RangePartition(RangeSearches.of(context).getClient(), latest, index).countEvents();
            });
        }

        @Override
        public void close() {
            merger.close();
        }
    }
}
