package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a log replaces a working replica: one that is short of space, or one that writes much more than another node. It
 * replaces one at a time, so the others keep committing. All owners decide from the same delayed loads, so each move needs a margin,
 * and its target is random. See journal/replica-placement.md. Confined to the container's event loop.
 */
final class ReplicaBalancer {
    /** Replicas request truncation at half of their space, so a journal below this level has a tiering backlog. */
    private static final int SHORT_PERCENT = 45;

    /** A journal above this level takes logs that move for another reason than space. */
    private static final int AMPLE_PERCENT = 55;

    /** The level at which owners pace appends of normal priority. Headroom is the space above it. */
    private static final int PACING_PERCENT = 35;

    /** A move gains at least this part of the capacity in headroom, which bounds the space that is unused when pacing starts. */
    private static final int MIN_GAIN_DIVISOR = 64;

    /** The same between two journals that are both paced, whose space fluctuates with tiering. */
    private static final int MIN_PACED_GAIN_DIVISOR = 16;

    /** Owners refuse growth when reservations reach this part of a journal. */
    private static final int MAX_RESERVED_DIVISOR = 4;

    /** A journal that takes longer to write one extent keeps its logs, which then share its disk writes. */
    private static final int BUSY_EXTENT_SECONDS = 16;

    /** A move for the write rate leaves the target with at most this part of the source's rate. */
    private static final double MAX_RATE_RATIO = 0.8;

    /** A log with a smaller part of a journal's rate does not move for it. */
    private static final double MIN_RATE_SHARE = 0.125;

    /** The replica timeouts before a log returns to the local node. */
    private static final int LOCAL_RETURN_TIMEOUT_COUNT = 5;

    /** The replacement of one replica. */
    record Move(int sourceNodeId, int targetNodeId) {}

    private final LogContext context;
    private final QuorumWriter writer;
    private long sampleNanos;
    private long sampleBytes;
    private long nextSampleNanos;
    private long bytesPerSecond;
    private boolean localExcluded;
    private long localReturnNanos;

    ReplicaBalancer(LogContext context, QuorumWriter writer) {
        this.context = context;
        this.writer = writer;
        this.sampleNanos = context.loop.getNanos();
        this.nextSampleNanos = sampleNanos + context.config.replicaTimeoutNanos();
    }

    /** Returns whether a journal is short of space, or false if {@code load} is unknown. */
    static boolean isShort(@Nullable JournalLoad load) {
        return load != null && createSpace(load, 0).computeBytesAboveLevel(SHORT_PERCENT) < 0;
    }

    /** Returns the free bytes above the final reserve, which may be negative. */
    static long computeUsableBytes(JournalLoad load) {
        return createSpace(load, 0).computeBytesAboveLevel(Space.FINAL_RESERVE_PERCENT);
    }

    /** Returns whether the log has left the local journal for lack of space, and must not return yet. */
    boolean isLocalExcluded() {
        return localExcluded;
    }

    /** Returns the move that the attached replicas need, or null. Called at most once per tick. */
    @Nullable
    Move planMove(IntPredicate isEligible) {
        Map<Integer, JournalLoad> loads = context.getJournalLoads();
        if (loads.isEmpty()) {
            return null;
        }
        long nowNanos = context.loop.getNanos();
        JournalLoad localLoad = loads.get(context.localNodeId);
        if (localExcluded && nowNanos - localReturnNanos >= 0 && localLoad != null && hasAmpleSpace(localLoad)) {
            localExcluded = false;
            return null;
        }
        boolean sampled = sampleRate(nowNanos);
        Move move = planSpaceMove(loads, isEligible);
        if (move == null) {
            return sampled ? planRateMove(loads, isEligible) : null;
        }
        if (move.sourceNodeId == context.localNodeId) {
            localExcluded = true;
            localReturnNanos = nowNanos + LOCAL_RETURN_TIMEOUT_COUNT * context.config.replicaTimeoutNanos();
        }
        return move;
    }

    /** Returns whether a period has ended. Periods are random, so that the logs of one journal do not leave it together. */
    private boolean sampleRate(long nowNanos) {
        if (nowNanos - nextSampleNanos < 0) {
            return false;
        }
        bytesPerSecond = (long) ((double) (writer.getCommittedBytes() - sampleBytes)
                * (double) TimeUnit.SECONDS.toNanos(1)
                / (double) (nowNanos - sampleNanos));
        sampleBytes = writer.getCommittedBytes();
        sampleNanos = nowNanos;
        long timeoutNanos = context.config.replicaTimeoutNanos();
        nextSampleNanos = nowNanos + context.loop.getRandom().nextLong(timeoutNanos, 3 * timeoutNanos);
        return true;
    }

    /** A target has twice the source's headroom, so a log moves a logarithmic number of times while the journals fill. */
    private @Nullable Move planSpaceMove(Map<Integer, JournalLoad> loads, IntPredicate isEligible) {
        List<ReplicaStream> shortStreams = writer.getStreams().stream()
                .filter(stream -> createSpace(stream.getStatus()).computeBytesAboveLevel(SHORT_PERCENT) < 0)
                .sorted(Comparator.comparingLong(stream -> stream.getStatus().freeBytes()))
                .toList();
        for (ReplicaStream stream : shortStreams) {
            Space space = createSpace(stream.getStatus());
            long headroomBytes = space.computeBytesAboveLevel(PACING_PERCENT);
            long minHeadroomBytes = Math.max(
                    2 * headroomBytes,
                    Math.min(
                            Math.max(headroomBytes, 0) + space.capacityBytes() / MIN_GAIN_DIVISOR,
                            headroomBytes + space.capacityBytes() / MIN_PACED_GAIN_DIVISOR));
            Move move = chooseTarget(stream, loads, isEligible, load -> computeHeadroomBytes(load) > minHeadroomBytes);
            if (move != null) {
                return move;
            }
        }
        return null;
    }

    /** The local replica stays, since it costs no network transfer. */
    private @Nullable Move planRateMove(Map<Integer, JournalLoad> loads, IntPredicate isEligible) {
        for (ReplicaStream stream : writer.getStreams()) {
            JournalLoad source = loads.get(stream.nodeId);
            if (source == null
                    || stream.nodeId == context.localNodeId
                    || source.bytesPerSecond() < context.config.extentBytes() / BUSY_EXTENT_SECONDS
                    || (double) bytesPerSecond < MIN_RATE_SHARE * (double) source.bytesPerSecond()) {
                continue;
            }
            Move move = chooseTarget(
                    stream,
                    loads,
                    isEligible,
                    load -> hasAmpleSpace(load)
                            && (double) (load.bytesPerSecond() + bytesPerSecond)
                                    < MAX_RATE_RATIO * (double) source.bytesPerSecond());
            if (move != null) {
                return move;
            }
        }
        return null;
    }

    /** Draws one of the better nodes that the zone rules allow, in proportion to the time that its free space would last. */
    private @Nullable Move chooseTarget(
            ReplicaStream source,
            Map<Integer, JournalLoad> loads,
            IntPredicate isEligible,
            Predicate<JournalLoad> isBetter) {
        ClusterView view = context.getView();
        List<Integer> keptNodeIds = new ArrayList<>();
        writer.getStreams().forEach(stream -> keptNodeIds.add(stream.nodeId));
        keptNodeIds.remove(Integer.valueOf(source.nodeId));
        Move move = null;
        double totalWeight = 0;
        for (Member member : view.members()) {
            int nodeId = member.node().nodeId();
            JournalLoad load = loads.get(nodeId);
            if (load != null
                    && nodeId != source.nodeId
                    && isBetter.test(load)
                    && isEligible.test(nodeId)
                    && load.reservedBytes() + writer.getReservedBytes()
                            <= Math.max(
                                    load.capacityBytes() / MAX_RESERVED_DIVISOR,
                                    source.getStatus().reservedBytes())
                    && Placement.canAddReplica(view, context.config.replicationFactor(), keptNodeIds, member)) {
                long minBytesPerSecond = context.config.extentBytes() / BUSY_EXTENT_SECONDS + 1;
                double weight = (double) load.freeBytes()
                        / (double) Math.max(load.bytesPerSecond() + bytesPerSecond, minBytesPerSecond);
                totalWeight += weight;
                if (context.loop.getRandom().nextDouble() * totalWeight <= weight) {
                    move = new Move(source.nodeId, nodeId);
                }
            }
        }
        return move;
    }

    /** The log's reservation moves with it. */
    private long computeHeadroomBytes(JournalLoad target) {
        return createSpace(target, writer.getReservedBytes()).computeBytesAboveLevel(PACING_PERCENT);
    }

    private boolean hasAmpleSpace(JournalLoad target) {
        return createSpace(target, writer.getReservedBytes()).computeBytesAboveLevel(AMPLE_PERCENT) >= 0;
    }

    private static Space createSpace(JournalLoad load, long addedReservedBytes) {
        return new Space(load.capacityBytes(), load.freeBytes(), load.reservedBytes() + addedReservedBytes);
    }

    private static Space createSpace(SessionStatus status) {
        return new Space(status.capacityBytes(), status.freeBytes(), status.reservedBytes());
    }
}
