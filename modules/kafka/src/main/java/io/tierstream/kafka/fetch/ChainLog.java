package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.SegmentInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A partition of a partitioned stream: a chain of segments, each with the offset of its first event. */
final class ChainLog implements PartitionLog {
    private final TokenContext context;
    private final Layout layout;
    private final int partition;
    private final SearchQueue searches;
    private final Supplier<CompletableFuture<Layout>> startSupplier;

    /** {@code startSupplier} returns the current layout at the stream's start. */
    ChainLog(
            TokenContext context,
            Layout layout,
            int partition,
            SearchQueue searches,
            Supplier<CompletableFuture<Layout>> startSupplier) {
        this.context = context;
        this.layout = layout;
        this.partition = partition;
        this.searches = searches;
        this.startSupplier = startSupplier;
    }

    @Override
    public CompletableFuture<Long> findStartOffset() {
        return findLastLink()
                .thenCompose(last -> layout.startTimeMicros() == Long.MIN_VALUE
                        ? completedFuture(0L)
                        : findFirstOffset(last, Layout::startTimeMicros));
    }

    @Override
    public CompletableFuture<Long> findEndOffset() {
        return findLastLink().thenApply(Link::getEndOffset);
    }

    @Override
    public CompletableFuture<Optional<Match>> findRecord(long timestamp) {
        return findLastLink().thenCompose(last -> {
            FutureEventTimes times = last.tail().futureTimes();
            long minMicros = timestamp * 1000;
            // The timestamp of a record without an event time is its append time, which no slice's event times cover.
            ReaderOptions options =
                    ReaderOptions.DEFAULT.withEventTimes(times.allEventsTimed() ? toInstant(minMicros) : null, null);
            return searchRecords(
                    last,
                    options,
                    start -> Math.max(times.computeMinAppendTime(minMicros), start.startTimeMicros()),
                    timestamp);
        });
    }

    @Override
    public CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart) {
        return findLastLink().thenCompose(last -> {
            CompletableFuture<Long> startOffset = checkStart && offset >= 0 && offset < last.getEndOffset()
                    ? findFirstOffset(last, Layout::expiryTimeMicros)
                    : completedFuture(0L);
            return startOffset
                    .thenCompose(start -> {
                        if (offset < start || offset > last.getEndOffset()) {
                            return completedFuture(Optional.<Link>empty());
                        }
                        return offset >= last.getBaseOffset()
                                ? completedFuture(Optional.of(last))
                                : findSealedLink(offset);
                    })
                    .thenApply(found -> found.map(link -> new Location(
                            last.getEndOffset(),
                            (feed, listener) -> new ChainReader(
                                    context.getPartitions(), layout.stream(), link, offset, feed, listener))));
        });
    }

    private CompletableFuture<Link> findLastLink() {
        return context.getPartitions().findLastLink(layout, partition);
    }

    /** Returns the first offset from the append time that {@code getTime} selects. Reads no record if the first segment follows that time. */
    private CompletableFuture<Long> findFirstOffset(Link last, ToLongFunction<Layout> getTime) {
        return startSupplier
                .get()
                .thenCompose(start -> context.getPartitions()
                        .findLink(start.stream(), start.segments().get(partition), -1)
                        .thenCompose(first -> first.tail().endOffset() > 0
                                        && first.tail().usage().firstAppendTimeMicros() >= getTime.applyAsLong(start)
                                ? completedFuture(first.getBaseOffset())
                                : searchRecords(
                                                last,
                                                ReaderOptions.DEFAULT,
                                                known -> Math.max(getTime.applyAsLong(known), 0),
                                                Long.MIN_VALUE)
                                        .thenApply(match ->
                                                match.map(Match::offset).orElse(last.getEndOffset()))));
    }

    private CompletableFuture<Optional<Match>> searchRecords(
            Link last, ReaderOptions options, ToLongFunction<Layout> getFromTime, long minTimestamp) {
        return searches.submitSearch(() -> startSupplier
                .get()
                .thenCompose(
                        start -> StreamStarts.seekTime(context.getCluster(), start, getFromTime.applyAsLong(start)))
                .thenCompose(start -> new TimestampSearch(
                                context,
                                start.stream(),
                                partition,
                                options.withFromTime(toInstant(getFromTime.applyAsLong(start))),
                                minTimestamp)
                        .findRecord(start.segments().get(partition), last, layout, searches.getRemainingNanos())));
    }

    private CompletableFuture<Optional<Link>> findSealedLink(long offset) {
        // A stale start leads to the same segment, so a consumer continues without a controller quorum.
        return context.getCluster().fetchLayout(layout.stream(), true).thenCompose(start -> {
            SegmentInfo first = start.segments().get(partition);
            // Before the first segment, an offset has expired. Before a later one, a restore has skipped it.
            return context.getPartitions()
                    .findLink(start.stream(), first, offset)
                    .thenApply(found -> Optional.of(found)
                            .filter(link -> (offset >= link.getBaseOffset()
                                            || !link.segment().equals(first))
                                    && !PartitionState.isOfOtherCluster(offset, link.getBaseOffset())));
        });
    }

    private static Instant toInstant(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }
}
