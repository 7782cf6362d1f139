package io.tierstream.journal.log;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Defers the entries of one remote replica, which then receives and syncs them in bursts. To the protocol, that is a network
 * delay. When a commit is late, the entries are sent at once and the replica that is furthest behind lags instead. Confined
 * to the container's event loop.
 */
final class LaggingReplica {
    private static final long MAX_DEFERRED_BYTES = 1 << 20;
    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final LogContext context;
    private final QuorumWriter writer;
    private final Deque<PendingEntry> deferredEntries = new ArrayDeque<>();
    private @Nullable ReplicaStream stream;
    private long firstDeferralNanos;

    LaggingReplica(LogContext context, QuorumWriter writer) {
        this.context = context;
        this.writer = writer;
    }

    /** Returns whether {@code entry} will be sent to {@code target} by this object. */
    boolean deferEntry(ReplicaStream target, PendingEntry entry) {
        if (!target.equals(stream)) {
            return false;
        }
        if (deferredEntries.isEmpty()) {
            firstDeferralNanos = context.loop.getNanos();
            context.schedule(MAX_DEFERRAL_NANOS, () -> {
                if (context.loop.getNanos() - firstDeferralNanos >= MAX_DEFERRAL_NANOS) {
                    sendDeferredEntries();
                }
            });
        }
        entry.content().retain();
        deferredEntries.add(entry);
        if (entry.logOffset() - deferredEntries.element().logOffset() >= MAX_DEFERRED_BYTES) {
            sendDeferredEntries();
        }
        context.schedule(HEDGE_NANOS, () -> {
            if (writer.getCommitIndex() <= entry.index()
                    && !deferredEntries.isEmpty()
                    && deferredEntries.element().index() <= entry.index()) {
                selectStream();
            }
        });
        return true;
    }

    /** Sends the deferred entries, and chooses the replica that lags from now on. */
    void selectStream() {
        sendDeferredEntries();
        ReplicaStream previous = stream;
        stream = writer.getStreams().size() < context.config.replicationFactor()
                ? null
                : writer.getStreams().stream()
                        .filter(other -> other.nodeId != context.localNodeId && !other.equals(previous))
                        .min(Comparator.comparingLong(other -> other.getStatus().syncedEndIndex()))
                        .orElse(null);
    }

    void sendDeferredEntries() {
        for (PendingEntry entry : deferredEntries) {
            if (stream != null && writer.getStreams().contains(stream)) {
                stream.sendEntry(entry, Math.min(writer.getCommitIndex(), entry.index()));
            }
            entry.content().release();
        }
        deferredEntries.clear();
    }
}
