package io.tierstream.client.topic;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a partition's first event whose timestamp is at least a given time. The timestamp is the event time, or else the append time.
 * Confined to its cluster client's loop.
 */
public final class TimestampScan implements PartitionListener {

    private final long minMicros;
    private final long endOffset;
    private final EventLeases leases = new EventLeases();
    private final CompletableFuture<Match> result;
    private @Nullable Match match;
    private int eventCount;

    /** Without an {@code event}, nothing matches before {@code offset}, which is the end of the search. */
    public record Match(long offset, @Nullable Event event) {}

    private TimestampScan(long minMicros, long endOffset, CompletableFuture<Match> result) {
        this.minMicros = minMicros;
        this.endOffset = endOffset;
        this.result = result;
    }

    /** Searches the events that were acknowledged before this call. Completing the result stops the search. */
    public static CompletableFuture<Match> findEvent(RangePartition partition, long minMicros) {
        var result = new CompletableFuture<Match>();
        var fromMicros = new CompletableFuture<Long>();
        result.whenComplete((found, error) -> fromMicros.cancel(false));
        scanFrom(
                partition,
                minMicros,
                result,
                partition
                        .fetchStart()
                        .thenCombine(partition.findEndRank(), (start, end) -> {
                            EventTimeSeek.findAppendTime(partition, start, end, minMicros, fromMicros);
                            return fromMicros;
                        })
                        .thenCompose(seek -> seek.thenCompose(partition::findTime)));
        return result;
    }

    /** Continues a search that has found nothing before {@code offset}, for the events that were acknowledged since. */
    public static CompletableFuture<Match> findEventFrom(RangePartition partition, long offset, long minMicros) {
        var result = new CompletableFuture<Match>();
        scanFrom(
                partition,
                minMicros,
                result,
                partition
                        .findOffset(offset, false)
                        .thenCompose(found ->
                                found.map(CompletableFuture::completedFuture).orElseGet(partition::findStart)));
        return result;
    }

    private static void scanFrom(
            RangePartition partition,
            long minMicros,
            CompletableFuture<Match> result,
            CompletableFuture<RankCut> start) {
        start.thenCompose(cut -> partition
                        .findEnd()
                        .thenAccept(
                                end -> new TimestampScan(minMicros, end.offset(), result).startScan(partition, cut)))
                .whenComplete((ignored, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    }
                });
    }

    private void startScan(RangePartition partition, RankCut cut) {
        onProgress(cut.offset());
        if (result.isDone()) {
            return;
        }
        TopicClient client = partition.getClient();
        var feed = new SegmentFeed(client.getCluster(), index -> client.createWorkers());
        var merger = new PartitionMerger(partition, cut, cut.offset(), feed, this);
        result.whenComplete((found, error) -> {
            merger.close();
            feed.closeIdleReaders();
        });
    }

    @Override
    public EventLeases getLeases() {
        return leases;
    }

    @Override
    public void onEvent(long offset, Event event) {
        eventCount++;
        if (match == null && event.getTimestampMicros() >= minMicros) {
            match = new Match(offset, event);
        }
    }

    @Override
    public void onProgress(long nextOffset) {
        leases.releaseEvents(eventCount);
        eventCount = 0;
        if (match != null || nextOffset >= endOffset) {
            result.complete(match == null ? new Match(endOffset, null) : match);
        }
    }

    @Override
    public long getBacklogBytes() {
        return 0;
    }

    @Override
    public void onFailure(TierstreamException error, boolean attributed) {
        result.completeExceptionally(error);
    }
}
