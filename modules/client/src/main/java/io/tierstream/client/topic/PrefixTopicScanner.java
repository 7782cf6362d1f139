package io.tierstream.client.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.Topic.ExpiredEnd;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * Finds, before an expiry, the last record that each prefix topic loses in the partitions that it shares with other keys. Nothing
 * could tell those keys' events from its records afterwards. An object serves one expiry. Confined to its cluster client's loop.
 */
public final class PrefixTopicScanner {
    private static final long BUFFER_BYTES = 16 << 20;

    /** The search goes backwards in growing intervals, so it reads few events of a busy prefix. */
    private static final long FIRST_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    private static final int INTERVAL_FACTOR = 16;

    private final ClusterClient cluster;
    private final Executor workers;
    private final TopicClient client;
    private final Layout start;
    private final Layout latest;
    private final Topic topic;
    private final long timeMicros;
    private final List<ExpiredEnd> ends = new ArrayList<>();

    /** The position of an event in the order of its partition. */
    private record EventPosition(long appendTimeMicros, long segmentId, long offset) {
        static final Comparator<EventPosition> ORDER = Comparator.comparingLong(EventPosition::appendTimeMicros)
                .thenComparingLong(EventPosition::segmentId)
                .thenComparingLong(EventPosition::offset);

        static EventPosition of(Event event) {
            return new EventPosition(event.appendTimeMicros(), event.segmentId(), event.offset());
        }
    }

    /** The events before {@code timeMicros} are about to expire, and none can be added. {@code workers} decode slices. */
    public PrefixTopicScanner(ClusterClient cluster, Executor workers, Layout start, Layout latest, long timeMicros) {
        this.cluster = cluster;
        this.workers = workers;
        this.client = new TopicClient(
                cluster,
                new PartitionClient(cluster, new LayoutCache(cluster)),
                () -> workers,
                new MergeBudget(BUFFER_BYTES));
        this.start = start;
        this.latest = latest;
        this.topic = latest.stream().getTopic();
        this.timeMicros = timeMicros;
    }

    /** Returns the ends that the expiry moves. After a failure, the scan must be repeated before any event expires. */
    public CompletableFuture<List<ExpiredEnd>> findExpiredEnds() {
        CompletableFuture<Void> result = completedFuture(null);
        for (int index = 0; index < topic.prefixTopics().size(); index++) {
            int prefixIndex = index;
            result = result.thenCompose(ignored -> scanPrefix(prefixIndex));
        }
        return result.thenApply(ignored -> List.copyOf(ends));
    }

    private CompletableFuture<Void> scanPrefix(int prefixIndex) {
        Bytes prefix = topic.prefixTopics().get(prefixIndex).keyPrefix();
        List<Integer> partitions = topic.listSharedPartitions(KeyRange.ofPrefix(prefix));
        Map<Integer, EventPosition> lastPositions = new TreeMap<>();
        CompletableFuture<Void> search =
                findLastRecords(prefix, partitions, lastPositions, timeMicros, FIRST_INTERVAL_MICROS);
        CompletableFuture<Void> result = completedFuture(null);
        for (int partition : partitions) {
            var range = new RangePartition(client, latest, partition);
            result = result.thenCompose(ignored -> search.thenCompose(found -> lastPositions.containsKey(partition)
                                    ? findEndOffset(range, lastPositions.get(partition))
                                    : completedFuture(0L))
                            // A damaged chunk must not stop its own expiry, and any of its events can be a record.
                            .exceptionallyCompose(error -> isPermanent(Failures.unwrapError(error))
                                    ? range.countEvents()
                                    : CompletableFuture.failedFuture(error)))
                    .thenAccept(endOffset -> {
                        if (endOffset > 0) {
                            ends.add(new ExpiredEnd(prefixIndex, partition, endOffset));
                        }
                    });
        }
        return result;
    }

    /** {@code DATA_EXPIRED} shows that another expiry has overtaken the scan. */
    private static boolean isPermanent(TierstreamException error) {
        return !error.isRetryable() && error.getCode() != ErrorCode.DATA_EXPIRED;
    }

    /** Adds to {@code lastPositions} from the events before {@code toMicros}, until it has all {@code partitions}. */
    private CompletableFuture<Void> findLastRecords(
            Bytes prefix,
            List<Integer> partitions,
            Map<Integer, EventPosition> lastPositions,
            long toMicros,
            long intervalMicros) {
        long minMicros = Math.max(start.expiryTimeMicros(), 0);
        if (toMicros <= minMicros || lastPositions.keySet().containsAll(partitions)) {
            return completedFuture(null);
        }
        long fromMicros = Math.max(toMicros - intervalMicros, minMicros);
        ReaderOptions options = ReaderOptions.DEFAULT
                .withFollow(false)
                .withBufferBytes(BUFFER_BYTES)
                .withKeyPrefix(prefix)
                .withFromCut(GroupStart.Cut.ofLayout(start, fromMicros))
                .withToTime(Instant.EPOCH.plus(toMicros, ChronoUnit.MICROS));
        var collector = new LastPositionCollector(lastPositions);
        return StreamReader.open(cluster, workers, start.stream().name(), options, collector)
                .thenCompose(reader -> collector.result.whenCompleteAsync(
                        (ignoredResult, ignoredError) -> reader.close(), cluster.getLoop()))
                .thenCompose(ignored -> findLastRecords(
                        prefix, partitions, lastPositions, fromMicros, intervalMicros * INTERVAL_FACTOR));
    }

    /** Returns the Kafka offset after the event at {@code position}. Events with its append time can precede and follow it. */
    private CompletableFuture<Long> findEndOffset(RangePartition partition, EventPosition position) {
        return partition
                .fetchStart()
                .thenCompose(first -> first.expiryTimeMicros() > position.appendTimeMicros()
                        ? CompletableFuture.failedFuture(
                                new TierstreamException(ErrorCode.DATA_EXPIRED, position + " has expired"))
                        : partition.findRetainedTime(position.appendTimeMicros()))
                .thenCompose(cut -> {
                    var finder = new OffsetFinder(position);
                    var feed = new SegmentFeed(cluster, index -> workers);
                    var merger = new PartitionMerger(partition, cut, cut.offset(), feed, finder);
                    return finder.result.whenCompleteAsync(
                            (ignoredResult, ignoredError) -> {
                                merger.close();
                                feed.closeIdleReaders();
                            },
                            cluster.getLoop());
                });
    }

    private final class LastPositionCollector implements StreamReader.Listener {
        final CompletableFuture<Void> result = new CompletableFuture<>();
        private final Map<Integer, EventPosition> lastPositions;

        LastPositionCollector(Map<Integer, EventPosition> lastPositions) {
            this.lastPositions = lastPositions;
        }

        @Override
        public void onEvents(EventBatch batch) {
            for (Event event : batch.events()) {
                lastPositions.merge(
                        topic.findPartition(Bytes.wrap(Objects.requireNonNullElse(event.key(), new byte[0]))),
                        EventPosition.of(event),
                        BinaryOperator.maxBy(EventPosition.ORDER));
            }
            batch.releaseAction().run();
        }

        @Override
        public void onEnd() {
            result.complete(null);
        }

        @Override
        public void onFailure(TierstreamException error) {
            result.completeExceptionally(error);
        }
    }

    private static final class OffsetFinder implements PartitionListener {
        final CompletableFuture<Long> result = new CompletableFuture<>();
        private final EventPosition position;
        private final EventLeases leases = new EventLeases();
        private int eventCount;

        OffsetFinder(EventPosition position) {
            this.position = position;
        }

        @Override
        public EventLeases getLeases() {
            return leases;
        }

        @Override
        public void onEvent(long offset, Event event) {
            eventCount++;
            if (EventPosition.ORDER.compare(EventPosition.of(event), position) >= 0) {
                result.complete(offset + 1);
            }
        }

        @Override
        public void onProgress(long nextOffset) {
            leases.releaseEvents(eventCount);
            eventCount = 0;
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
}
