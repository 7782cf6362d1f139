package io.tierstream.client.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.AppendToPartitions;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.PartitionMessage.PartitionResults;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One event loop's access to the partitions of partitioned streams, by partition offset. Confined to that loop. */
public final class PartitionClient {
    private static final int SEGMENT_ID_BYTES = 64;

    private final ClusterClient cluster;
    private final LayoutCache layouts;
    private final RequestBatcher<Append, PartitionResult> appends;
    private final RequestBatcher<SegmentInfo, SegmentTail> tails;
    private final String ownWriterId;
    private long ownSessionCount;

    /** A segment of a partition's chain, and its tail at some time. */
    public record Link(SegmentInfo segment, SegmentTail tail) {
        public long getBaseOffset() {
            return tail.baseOffset();
        }

        public long getEndOffset() {
            return tail.baseOffset() + tail.endOffset();
        }
    }

    private record Append(PartitionBatch batch, BooleanSupplier abandoned) {}

    public PartitionClient(ClusterClient cluster, LayoutCache layouts) {
        this.cluster = cluster;
        this.layouts = layouts;
        this.appends = new RequestBatcher<>(cluster.getLoop(), this::sendAppends);
        this.tails = new RequestBatcher<>(
                cluster.getLoop(), (streamId, containerId, segments) -> StreamCut.fetchTails(cluster, segments));
        RandomGenerator random = cluster.getLoop().getRandom();
        this.ownWriterId =
                "%s%016x%016x".formatted(PartitionMessage.LISTENER_ID_PREFIX, random.nextLong(), random.nextLong());
    }

    public PartitionWriter createWriter(Layout layout, int partition) {
        return new PartitionWriter(this, layout.stream(), layout.segments().get(partition));
    }

    /** Returns the active segment of a partition. Its end offset follows every event acknowledged before this call. */
    public CompletableFuture<Link> findLastLink(Layout layout, int partition) {
        return findLink(layout.stream(), layout.segments().get(partition), Long.MAX_VALUE);
    }

    /** Follows the chain from {@code start} to the first segment that ends after {@code offset}, or else the active one. */
    public CompletableFuture<Link> findLink(StreamInfo stream, SegmentInfo start, long offset) {
        return followChain(stream, start, link -> offset < link.getEndOffset());
    }

    /** Returns the chain from {@code start} to the active segment. */
    public CompletableFuture<List<Link>> listLinks(StreamInfo stream, SegmentInfo start) {
        List<Link> links = new ArrayList<>();
        return followChain(stream, start, link -> {
                    links.add(link);
                    return false;
                })
                .thenApply(last -> links);
    }

    /** Returns {@code offset}, or the first offset that a restore after {@code generation} has reused, if that is less. */
    public CompletableFuture<Long> limitToGeneration(StreamInfo stream, int partition, long offset, long generation) {
        Predicate<Link> isLater =
                link -> Generations.getGeneration(link.segment().segmentId()) > generation;
        return cluster.fetchLayout(stream, true)
                .thenCompose(
                        start -> followChain(start.stream(), start.segments().get(partition), isLater))
                .thenApply(link -> isLater.test(link) ? Math.min(offset, link.getBaseOffset()) : offset);
    }

    private CompletableFuture<Link> followChain(StreamInfo stream, SegmentInfo start, Predicate<Link> isLast) {
        return tails.addItem(stream.streamId(), start.containerId(), start, SEGMENT_ID_BYTES)
                .thenCompose(tail -> {
                    var link = new Link(start, tail);
                    return isLast.test(link) || tail.successors().isEmpty()
                            ? completedFuture(link)
                            : followChain(stream, tail.successors().get(0), isLast);
                });
    }

    ClusterClient getCluster() {
        return cluster;
    }

    LayoutCache getLayouts() {
        return layouts;
    }

    WriterSession createOwnSession() {
        long index = ownSessionCount++;
        return new WriterSession(ownWriterId + index / Short.MAX_VALUE, index % Short.MAX_VALUE, false);
    }

    /** Returns a future that completes when the container has made a commit after this call. */
    CompletableFuture<?> awaitCommit(long streamId, int containerId) {
        return sendAppends(streamId, containerId, List.of());
    }

    /** Once {@code abandoned} is true, the request is not repeated, and all its batches can fail with {@code UNAVAILABLE}. */
    CompletableFuture<PartitionResult> sendBatch(
            long streamId, int containerId, PartitionBatch batch, BooleanSupplier abandoned) {
        Bytes records = Objects.requireNonNullElse(batch.convertedRecords(), batch.records());
        return appends.addItem(
                streamId, containerId, new Append(batch, abandoned), SEGMENT_ID_BYTES + records.getLength());
    }

    private CompletableFuture<List<PartitionResult>> sendAppends(long streamId, int containerId, List<Append> items) {
        var request = new AppendToPartitions(
                streamId, items.stream().map(Append::batch).toList());
        return cluster.callContainer(
                        containerId,
                        request,
                        PartitionResults.class,
                        () -> items.stream().anyMatch(item -> item.abandoned.getAsBoolean()))
                .thenApply(PartitionResults::results);
    }
}
