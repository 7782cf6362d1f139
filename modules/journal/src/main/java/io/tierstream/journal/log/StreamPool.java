package io.tierstream.journal.log;

import io.tierstream.protocol.model.ClusterView.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The append streams of one log, at most one for each node, and the delay before a failed node is tried again. The delay
 * grows while a node keeps failing, so that a slow replica does not cause a roll in every tick. Confined to the container's
 * event loop.
 */
final class StreamPool {
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private record NodeFailure(long timeNanos, long retryDelayNanos) {}

    private final LogContext context;
    private final ReplicaStream.Listener listener;
    private final Map<Integer, ReplicaStream> streams = new TreeMap<>();
    private final Map<Integer, NodeFailure> failures = new TreeMap<>();

    StreamPool(LogContext context, ReplicaStream.Listener listener) {
        this.context = context;
        this.listener = listener;
    }

    /** Returns a snapshot of the streams, in node order. */
    List<ReplicaStream> getStreams() {
        return List.copyOf(streams.values());
    }

    @Nullable
    ReplicaStream findStream(int nodeId) {
        return streams.get(nodeId);
    }

    boolean hasOpenStream(int nodeId) {
        ReplicaStream stream = streams.get(nodeId);
        return stream != null && stream.isOpen();
    }

    /** Returns whether the node has a stream or may be given one. While commits are {@code blocked}, delays stay short. */
    boolean isUsable(int nodeId, boolean blocked) {
        NodeFailure failure = failures.get(nodeId);
        return failure == null
                || streams.containsKey(nodeId)
                || context.loop.getNanos() - failure.timeNanos
                        >= (blocked ? INITIAL_RETRY_DELAY_NANOS : failure.retryDelayNanos);
    }

    /** Returns whether a stream is opening to a node that is expected to answer within a tick. */
    boolean isOpening(int nodeId) {
        ReplicaStream stream = streams.get(nodeId);
        return stream != null
                && !stream.isOpen()
                && context.loop.getNanos() - stream.createdNanos < context.config.tickNanos();
    }

    void connectIfAbsent(int nodeId) {
        Member member = context.getView().findMember(nodeId);
        if (member != null && !streams.containsKey(nodeId)) {
            streams.put(nodeId, new ReplicaStream(context, member.node(), listener));
        }
    }

    void closeStream(ReplicaStream stream) {
        streams.remove(stream.nodeId);
        stream.close();
    }

    void recordFailure(ReplicaStream stream) {
        long nowNanos = context.loop.getNanos();
        long timeoutNanos = context.config.replicaTimeoutNanos();
        NodeFailure previous = failures.get(stream.nodeId);
        // A refused connection is cheap to repeat. A replica that joins an extent and then fails costs two rolls.
        long maxDelayNanos = stream.isOpen() ? 4 * timeoutNanos : timeoutNanos / 2;
        long delayNanos = previous == null || nowNanos - previous.timeNanos > 16 * timeoutNanos
                ? INITIAL_RETRY_DELAY_NANOS
                : Math.min(2 * previous.retryDelayNanos, maxDelayNanos);
        failures.put(stream.nodeId, new NodeFailure(nowNanos, delayNanos));
    }

    void clearFailure(int nodeId) {
        failures.remove(nodeId);
    }
}
