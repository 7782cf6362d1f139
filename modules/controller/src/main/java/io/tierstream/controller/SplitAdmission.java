package io.tierstream.controller;

import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.EstimateSplit;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.rpc.ContainerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a split whose successors would inherit more writer entries than a node or its journal can hold. They cannot refuse them after
 * the commit, so the leader first asks the containers of the parents. Confined to its event loop.
 */
final class SplitAdmission {
    private static final long ESTIMATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final StreamCatalog catalog;
    private final ContainerClient containers;

    /** The admitted splits whose entries the nodes may not count yet. */
    private final List<Reservation> reservations = new ArrayList<>();

    /** The splits that are proposed but not applied. */
    private final List<Reservation> proposals = new ArrayList<>();

    private record Reservation(long streamId, List<Bytes> boundaries, long byteCount, long checkpointBytes) {}

    private record Query(int containerId, EstimateSplit request) {}

    SplitAdmission(StreamCatalog catalog, ContainerClient containers) {
        this.catalog = catalog;
        this.containers = containers;
    }

    /** Passes a refusal to {@code callback}, or calls {@code submitter} with the callback for the result of {@code epoch}. */
    void admitEpoch(StartEpoch epoch, Consumer<Consumer<Message>> submitter, Consumer<Message> callback) {
        List<Query> queries = createQueries(epoch);
        if (queries.isEmpty()) {
            submitter.accept(callback);
            return;
        }
        List<Message> results = new ArrayList<>();
        for (Query query : queries) {
            containers.sendRequest(query.containerId, query.request, ESTIMATE_TIMEOUT_NANOS, result -> {
                results.add(result);
                if (results.size() == queries.size()) {
                    checkEstimates(epoch, results, submitter, callback);
                }
            });
        }
    }

    private List<Query> createQueries(StartEpoch epoch) {
        List<Query> queries = new ArrayList<>();
        for (Replacement replacement : epoch.replacements()) {
            NavigableSet<Bytes> starts = new TreeSet<>();
            replacement.successors().forEach(successor -> starts.add(successor.start()));
            for (long parentId : replacement.parentIds()) {
                Segment parent = catalog.findSegment(parentId);
                if (parent != null) {
                    List<Bytes> boundaries = starts.tailSet(parent.getStart(), false).stream()
                            .takeWhile(parent.info().range()::contains)
                            .toList();
                    if (!boundaries.isEmpty()) {
                        queries.add(new Query(parent.info().containerId(), new EstimateSplit(parentId, boundaries)));
                    }
                }
            }
        }
        return queries;
    }

    private void checkEstimates(
            StartEpoch epoch,
            List<Message> results,
            Consumer<Consumer<Message>> submitter,
            Consumer<Message> callback) {
        List<SplitEstimate> estimates = new ArrayList<>();
        for (Message result : results) {
            if (!(result instanceof SplitEstimate estimate)) {
                callback.accept(new Failure(
                        ErrorCode.UNAVAILABLE, "the container of a segment to split gave no estimate: " + result));
                return;
            }
            estimates.add(estimate);
        }
        var reservation = new Reservation(
                epoch.streamId(),
                epoch.replacements().stream()
                        .map(replacement -> replacement.successors().getFirst().start())
                        .toList(),
                estimates.stream().mapToLong(SplitEstimate::growthBytes).sum(),
                estimates.stream()
                        .mapToLong(SplitEstimate::checkpointGrowthBytes)
                        .sum());
        if (reservation.byteCount == 0) {
            submitter.accept(callback);
            return;
        }
        reservations.removeIf(earlier -> !isPending(earlier));
        Failure heapRefusal = findHeapRefusal(reservation.byteCount, estimates);
        Failure refusal =
                heapRefusal != null ? heapRefusal : findJournalRefusal(reservation.checkpointBytes, estimates);
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        proposals.add(reservation);
        submitter.accept(result -> {
            proposals.remove(reservation);
            if (!(result instanceof Failure)) {
                reservations.add(reservation);
            }
            callback.accept(result);
        });
    }

    /** The refusal is retryable unless the copies alone exceed the limit, since a failover or an expiry changes the rest. */
    private @Nullable Failure findHeapRefusal(long growthBytes, List<SplitEstimate> estimates) {
        long availableBytes = estimates.stream()
                .mapToLong(SplitEstimate::availableBytes)
                .min()
                .orElseThrow();
        long reservedBytes = sumReservations(Reservation::byteCount);
        return growthBytes + reservedBytes <= availableBytes
                ? null
                : new Failure(
                        estimates.stream().anyMatch(estimate -> growthBytes > estimate.limitBytes())
                                ? ErrorCode.INVALID_ARGUMENT
                                : ErrorCode.THROTTLED,
                        ("the split would copy writerStateBytes=%d to its segments, but a node has availableBytes=%d and other splits"
                                        + " have reservedBytes=%d; add fewer boundaries, or raise memory.budget and the heap")
                                .formatted(growthBytes, availableBytes, reservedBytes));
    }

    /** The refusal is retryable unless the copies alone exceed the limit. */
    private @Nullable Failure findJournalRefusal(long growthBytes, List<SplitEstimate> estimates) {
        long reservedBytes = sumReservations(Reservation::checkpointBytes);
        for (SplitEstimate estimate : estimates) {
            CheckpointSpace space = estimate.checkpointSpace();
            String excess = space.describeExcess(growthBytes + reservedBytes, CheckpointSpace.MAX_PERCENT);
            if (!excess.isEmpty()) {
                return new Failure(
                        growthBytes > space.computeLimitBytes(CheckpointSpace.MAX_PERCENT)
                                ? ErrorCode.INVALID_ARGUMENT
                                : ErrorCode.THROTTLED,
                        "the split needs fewer boundaries, since with its copies of writer entries a journal "
                                + excess);
            }
        }
        return null;
    }

    private long sumReservations(ToLongFunction<Reservation> sizeFunction) {
        return Stream.concat(proposals.stream(), reservations.stream())
                .mapToLong(sizeFunction)
                .sum();
    }

    private boolean isPending(Reservation reservation) {
        StreamState stream = catalog.findStream(reservation.streamId);
        return stream != null
                && reservation.boundaries.stream().map(stream::getSegmentAt).anyMatch(catalog::isPending);
    }
}
