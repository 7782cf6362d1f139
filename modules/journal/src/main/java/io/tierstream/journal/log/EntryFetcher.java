package io.tierstream.journal.log;

import io.tierstream.journal.EntryChecks;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from whichever replica has them. It asks the extent's replicas, the local one first, and then every other
 * journal node: a copy is valid wherever it is. A replica that is slow to answer is overtaken by a request to the next one,
 * and is asked last for a while. Confined to the container's event loop.
 */
final class EntryFetcher {
    /** Extends the wait before the next replica is asked, as for a transfer at 100 MB/s. */
    private static final long HEDGE_NANOS_PER_BYTE = 10;

    private static final int MAX_HEDGE_BYTES = 4 << 20;

    /** The wait is at least this multiple of the duration of a recent read. Otherwise saturated disks would each serve every read. */
    private static final int HEDGE_DURATION_FACTOR = 3;

    private final LogContext context;
    private final LongConsumer onTruncated;
    private final Map<Integer, Long> slowNanosByNodeId = new TreeMap<>();
    private long lastDurationNanos;
    private long lastSuccessNanos;

    /** {@code onTruncated} receives the start index of a replica that has discarded the requested entry. */
    EntryFetcher(LogContext context, LongConsumer onTruncated) {
        this.context = context;
        this.onTruncated = onTruncated;
    }

    /**
     * Asks the nodes for a prefix of {@code range}, and those that failed again while another is still reading. Unless the log
     * closes first, {@code callback} runs once, later, with verified entries that it owns, or with null.
     */
    void fetchEntries(Extent extent, IndexRange range, int maxBytes, Consumer<@Nullable Entries> callback) {
        new Fetch(extent, range, maxBytes, callback).askNextNode();
    }

    private List<Integer> rankNodes(Extent extent) {
        List<Integer> listedNodeIds = extent.getNodeIds();
        Stream<Integer> otherNodeIds = context.getView().members().stream()
                .filter(member -> member.node().roles().contains(Role.JOURNAL))
                .map(member -> member.node().nodeId());
        return Stream.concat(listedNodeIds.stream(), otherNodeIds)
                .distinct()
                .sorted(Comparator.comparing((Integer nodeId) -> !listedNodeIds.contains(nodeId))
                        .thenComparing(nodeId -> !context.isLive(nodeId))
                        .thenComparing(this::wasSlow)
                        .thenComparing(nodeId -> nodeId != context.localNodeId))
                .toList();
    }

    private boolean wasSlow(int nodeId) {
        Long slowNanos = slowNanosByNodeId.get(nodeId);
        return slowNanos != null && context.loop.getNanos() - slowNanos < context.config.replicaTimeoutNanos();
    }

    private long computeHedgeDelayNanos(int maxBytes) {
        long timeoutNanos = context.config.replicaTimeoutNanos();
        long minNanos = context.config.tickNanos() / 2 + HEDGE_NANOS_PER_BYTE * Math.min(maxBytes, MAX_HEDGE_BYTES);
        return context.loop.getNanos() - lastSuccessNanos < timeoutNanos
                ? Math.max(minNanos, Math.min(HEDGE_DURATION_FACTOR * lastDurationNanos, timeoutNanos / 2))
                : minNanos;
    }

    private final class Fetch {
        private final long writerEpoch;
        private final IndexRange range;
        private final int maxBytes;
        private final Consumer<@Nullable Entries> callback;
        private final List<Integer> failedNodeIds = new ArrayList<>();
        private Iterator<Integer> nodeIds;
        private @Nullable Timer hedgeTimer;

        /** The nodes whose first request has not ended. Only they justify repeats, which could otherwise overlap forever. */
        private final Set<Integer> untriedNodeIds;

        private int pendingCount;
        private boolean finished;

        Fetch(Extent extent, IndexRange range, int maxBytes, Consumer<@Nullable Entries> callback) {
            this.writerEpoch = extent.ownerEpoch();
            this.range = range;
            this.maxBytes = maxBytes;
            this.callback = callback;
            List<Integer> rankedNodeIds = rankNodes(extent);
            this.nodeIds = rankedNodeIds.iterator();
            this.untriedNodeIds = new TreeSet<>(rankedNodeIds);
        }

        void askNextNode() {
            cancelHedgeTimer();
            if (!nodeIds.hasNext()) {
                if (pendingCount == 0) {
                    hedgeTimer = context.schedule(0, () -> finish(null));
                } else if (!failedNodeIds.isEmpty() && !untriedNodeIds.isEmpty()) {
                    hedgeTimer = context.schedule(context.config.replicaTimeoutNanos(), this::askFailedNodes);
                }
                return;
            }
            int nodeId = nodeIds.next();
            long startNanos = context.loop.getNanos();
            pendingCount++;
            context.sendRequest(
                    nodeId,
                    new ReadEntries(context.createOrigin(nodeId), writerEpoch, range, maxBytes),
                    () -> !finished,
                    result -> handleResult(nodeId, startNanos, result));
            hedgeTimer = context.schedule(computeHedgeDelayNanos(maxBytes), () -> {
                slowNanosByNodeId.put(nodeId, context.loop.getNanos());
                askNextNode();
            });
        }

        private void askFailedNodes() {
            nodeIds = List.copyOf(failedNodeIds).iterator();
            failedNodeIds.clear();
            askNextNode();
        }

        private void handleResult(int nodeId, long startNanos, Message result) {
            pendingCount--;
            if (!finished && result instanceof Entries entries && isValid(entries)) {
                lastSuccessNanos = context.loop.getNanos();
                lastDurationNanos = lastSuccessNanos - startNanos;
                finish(entries);
                return;
            }
            result.release();
            if (finished) {
                return;
            }
            if (result instanceof LogStart start) {
                onTruncated.accept(start.index());
                finish(null);
            } else {
                untriedNodeIds.remove(nodeId);
                failedNodeIds.add(nodeId);
                askNextNode();
            }
        }

        private boolean isValid(Entries entries) {
            return entries.writerEpoch() == writerEpoch
                    && entries.firstIndex() == range.firstIndex()
                    && entries.infos().size() <= range.endIndex() - range.firstIndex()
                    && EntryChecks.isIntact(entries);
        }

        private void finish(@Nullable Entries entries) {
            finished = true;
            cancelHedgeTimer();
            callback.accept(entries);
        }

        private void cancelHedgeTimer() {
            if (hedgeTimer != null) {
                hedgeTimer.cancel();
            }
        }
    }
}
