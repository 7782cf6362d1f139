package io.tierstream.client.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.KafkaGroupDescription.Partition;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.topic.RangePartition;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The lags in one partition of an ordered or hashed stream. {@code startOffset} is null if it was not needed, or not found in time. */
record RangeLag(Topic topic, int index, @Nullable Long startOffset, long endOffset) {
    /** Searches one start at a time, until {@code deadlineNanos}, since each can read slices. */
    static CompletableFuture<List<RangeLag>> fetchOffsets(
            EventLoop loop, List<RangePartition> partitions, IntPredicate isStartNeeded, long deadlineNanos) {
        Map<Integer, Long> startOffsets = new HashMap<>();
        var searched = new CompletableFuture<Boolean>();
        Timer timer = loop.schedule(Math.max(deadlineNanos - loop.getNanos(), 0), () -> searched.complete(false));
        CompletableFuture<?> searches = completedFuture(true);
        for (RangePartition partition : partitions) {
            if (partition.isStartingAtZero()) {
                startOffsets.put(partition.getIndex(), 0L);
            } else if (isStartNeeded.test(partition.getIndex())) {
                searches = searches.thenCompose(ignored -> searched.isDone()
                        ? searched
                        : partition
                                .findStart()
                                .thenApply(cut -> startOffsets.put(partition.getIndex(), cut.offset()) == null));
            }
        }
        searches.whenComplete((ignored, error) -> {
            timer.cancel();
            searched.complete(true);
        });
        return searched.thenCompose(ignored -> Futures.collectResults(partitions.stream()
                .map(partition -> partition
                        .countEvents()
                        .thenApply(endOffset -> new RangeLag(
                                partition.getStream().getTopic(),
                                partition.getIndex(),
                                startOffsets.get(partition.getIndex()),
                                endOffset)))
                .toList()));
    }

    Partition describeDefault() {
        return new Partition(index, Partition.NO_OFFSET, endOffset, countFrom(startOffset));
    }

    Partition describeCommit(long offset) {
        return new Partition(index, offset, endOffset, countFrom(offset));
    }

    /** The distance from an offset of an earlier numbering is no count of events. */
    private @Nullable Long countFrom(@Nullable Long offset) {
        return offset == null || !topic.getLastNumbering().equals(topic.findNumberingOf(offset))
                ? null
                : Math.max(endOffset - offset, 0);
    }
}
