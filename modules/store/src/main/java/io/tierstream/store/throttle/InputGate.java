package io.tierstream.store.throttle;

import io.tierstream.store.log.ContainerContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of a container's connections are not read, so that a backlog waits at its writers and not in the log, where
 * every other stream would wait behind it. Confined to the container's loop.
 *
 * <p>A connection is paused after a large request whose stream has reached its limit of uncommitted bytes: the
 * {@link CongestionWindow}, or what its {@linkplain SteadyRates steady rate} appends in {@link #STEADY_HORIZON_SECONDS} if that is
 * more. A stream that is alone on its node has no such limit. Beyond the container's own limit, any request pauses its connection.
 * Paused connections {@linkplain TurnQueue take turns}, and while a stream has any, its other large requests join them.
 * All do while new connections wait for their start, which long iterations would postpone.
 *
 * <p>New connections, and those that had nothing to send in their turns, may all send at once. Their requests are
 * {@linkplain #tryPostponeRequest postponed}, within the memory that they would otherwise take in the log.
 */
public final class InputGate {
    public static final long NO_STREAM_ID = -1;

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double STEADY_HORIZON_SECONDS = 0.04;

    /** A new owner knows no rates, and its writers must catch up. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Longer than a cycle in which the window shrinks for lack of CPU and grows again. */
    private static final long CPU_LIMIT_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A container without an append for this long takes its base latency from the others of its node. */
    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request is large from this part of the container's limit. */
    private static final int LARGE_REQUEST_DIVISOR = 1024;

    /** One iteration resumes connections with this part of the container's limit. */
    private static final int ROUND_DIVISOR = 16;

    private final ContainerContext context;
    private final SteadyRates steadyRates;
    private final CongestionWindow window;
    private final long largeRequestBytes;
    private final long startNanos;
    private final Long2ObjectMap<Flow> flowsByStream = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<Charge> charges = new ArrayDeque<>();
    private final TurnQueue turns;
    private final ConnectionStarter starter;

    private final Map<Input, Long> postponedBytesByInput = new HashMap<>();

    private long postponedBytes;

    /** The stream that last exceeded its limit, to which a new connection is assumed to append. */
    private long surgingStreamId = NO_STREAM_ID;

    private long intervalStartNanos;
    private long cpuLimitEndNanos;
    private long measurementEndNanos;
    private long latencySumNanos;
    private int latencyCount;

    /** The input of one connection. */
    public interface Input {
        void setReadPaused(boolean paused);

        /** Tells the client that the container works, and that its requests wait for their turn. */
        void sendPauseNotice();

        /** Notes the stream of the latest request, which the next one probably has too. */
        default void setStreamId(long streamId) {}
    }

    /** One stream's recent appends. */
    private final class Flow extends TurnQueue.Lane {
        final long streamId;
        long uncommittedBytes;
        long intervalBytes;
        long steadyLimitBytes = -1;
        boolean pausedInInterval;

        Flow(long streamId) {
            this.streamId = streamId;
        }

        @Override
        boolean hasSpace(long expectedBytes) {
            return !isBacklogFull()
                    && !isOverLimit(
                            this,
                            uncommittedBytes + expectedBytes,
                            context.loop().getNanos());
        }
    }

    /** A flow's bytes in the entries below {@code endIndex}. */
    private static final class Charge {
        final Flow flow;
        final long endIndex;
        long byteCount;

        Charge(Flow flow, long endIndex) {
            this.flow = flow;
            this.endIndex = endIndex;
        }
    }

    public InputGate(ContainerContext context, SteadyRates steadyRates, ConnectionStarter starter) {
        this.starter = starter;
        this.context = context;
        this.steadyRates = steadyRates;
        this.window = new CongestionWindow(context.config().maxUncommittedBytes());
        this.largeRequestBytes = context.config().maxUncommittedBytes() / LARGE_REQUEST_DIVISOR;
        this.turns = new TurnQueue(context.loop(), context.config().maxUncommittedBytes() / ROUND_DIVISOR);
        this.startNanos = context.loop().getNanos();
        this.intervalStartNanos = startNanos;
        this.cpuLimitEndNanos = startNanos;
        this.measurementEndNanos = startNanos;
    }

    /** Returns whether a stream was recently held back to keep the loop below saturation. */
    public boolean isLimitedByCpu() {
        return context.loop().getNanos() - cpuLimitEndNanos < 0;
    }

    /**
     * Counts a request of {@code plainBytes} with its values unpacked, which has added {@code logBytes} to the log. Pauses its
     * connection if a limit is reached.
     */
    public void recordRequest(Input input, long streamId, long logBytes, long plainBytes, long nowNanos) {
        Flow flow = chargeFlow(streamId, logBytes);
        input.setStreamId(streamId);
        boolean large = plainBytes >= largeRequestBytes;
        boolean excessive = large && isOverLimit(flow, flow.uncommittedBytes, nowNanos);
        if (excessive) {
            surgingStreamId = streamId;
        }
        if (excessive || (large && (flow.hasPauses() || starter.hasWaitingConnections()))) {
            window.recordRequest(logBytes);
            flow.pausedInInterval |= hasLimit(flow, nowNanos);
            turns.pauseInput(input, flow, logBytes, plainBytes, true);
        } else if (isBacklogFull()) {
            turns.pauseInput(input, flow, logBytes, plainBytes, large);
        }
    }

    /**
     * Pauses a connection before a large request if its stream has twice its limit, and returns whether it did. The caller then
     * holds the request until the pause ends, and calls {@link #finishPostponement}.
     *
     * @param streamId that of the connection's previous request, or {@link #NO_STREAM_ID}
     */
    public boolean tryPostponeRequest(Input input, long streamId, int requestBytes) {
        if (turns.isEmpty() || requestBytes < largeRequestBytes || turns.isPaused(input)) {
            return false;
        }
        boolean first = streamId == NO_STREAM_ID;
        Flow flow = flowsByStream.get(first ? surgingStreamId : streamId);
        // The same read may bring the rest of the writer's window.
        long byteCount = first ? requestBytes : Math.max(requestBytes, TurnQueue.MIN_BACKLOG_BYTES);
        if (flow == null
                || !isOverLimit(flow, flow.uncommittedBytes / 2, context.loop().getNanos())
                || postponedBytes + byteCount + context.writer().getUncommittedBytes()
                        > context.budget().getMaxUncommittedBytes()) {
            return false;
        }
        postponedBytesByInput.put(input, byteCount);
        postponedBytes += byteCount;
        turns.postponeInput(input, flow, byteCount);
        return true;
    }

    /** Runs {@code task} before the next round of turns. */
    public void finishPostponement(Input input, Runnable task) {
        context.loop().execute(() -> {
            releasePostponement(input);
            task.run();
        });
    }

    private void releasePostponement(Input input) {
        Long byteCount = postponedBytesByInput.remove(input);
        postponedBytes -= byteCount == null ? 0 : byteCount;
    }

    public void removeInput(Input input) {
        releasePostponement(input);
        turns.removeInput(input);
    }

    public void onCommitted() {
        long committedIndex = context.writer().getCommittedIndex();
        if (!charges.isEmpty() && charges.getFirst().endIndex <= committedIndex) {
            latencySumNanos += context.writer().getCommitMeter().getQuorumNanos();
            latencyCount++;
        }
        while (!charges.isEmpty() && charges.getFirst().endIndex <= committedIndex) {
            Charge charge = charges.removeFirst();
            charge.flow.uncommittedBytes -= charge.byteCount;
        }
        long nowNanos = context.loop().getNanos();
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            finishInterval(nowNanos);
        }
        turns.onCommitted(nowNanos);
    }

    private Flow chargeFlow(long streamId, long byteCount) {
        Flow flow = flowsByStream.get(streamId);
        if (flow == null) {
            flow = new Flow(streamId);
            flowsByStream.put(streamId, flow);
        }
        if (byteCount > 0) {
            long endIndex = context.writer().getEndIndex();
            Charge charge = charges.peekLast();
            if (charge == null || charge.endIndex != endIndex || !charge.flow.equals(flow)) {
                charge = new Charge(flow, endIndex);
                charges.addLast(charge);
            }
            charge.byteCount += byteCount;
            flow.uncommittedBytes += byteCount;
            flow.intervalBytes += byteCount;
        }
        return flow;
    }

    private boolean isBacklogFull() {
        return context.writer().getUncommittedBytes() > context.budget().getMaxUncommittedBytes();
    }

    private boolean isOverLimit(Flow flow, long byteCount, long nowNanos) {
        return byteCount > window.getBytes() && hasLimit(flow, nowNanos) && byteCount > flow.steadyLimitBytes;
    }

    private boolean hasLimit(Flow flow, long nowNanos) {
        if (flow.steadyLimitBytes < 0) {
            flow.steadyLimitBytes =
                    nowNanos - startNanos > GRACE_NANOS && steadyRates.hasOtherStreams(flow.streamId, nowNanos)
                            ? (long) (steadyRates.getBytesPerSecond(flow.streamId, nowNanos) * STEADY_HORIZON_SECONDS)
                            : Long.MAX_VALUE;
        }
        return flow.steadyLimitBytes != Long.MAX_VALUE;
    }

    /** The containers of a node share its disk and link, so what one of them measures applies to the others. */
    private void adaptWindow(boolean limiting, long nowNanos) {
        long intervalNanos = nowNanos - intervalStartNanos;
        if (nowNanos - measurementEndNanos >= 0) {
            window.setBaseLatencyNanos(steadyRates.getBaseLatencyNanos());
            intervalNanos = INTERVAL_NANOS;
        }
        measurementEndNanos = nowNanos + MEASUREMENT_LIFETIME_NANOS;
        if (steadyRates.hasRecentPause(nowNanos)) {
            window.recordSurge();
        }
        window.setNodeFraction(context.budget().getNodeFraction());
        int cpuPercent = context.loop().getCpuPercent();
        window.recordInterval((double) latencySumNanos / latencyCount, cpuPercent, intervalNanos, limiting);
        steadyRates.setBaseLatencyNanos(window.getBaseLatencyNanos());
        if (limiting && CongestionWindow.isLoopFull(cpuPercent)) {
            cpuLimitEndNanos = nowNanos + CPU_LIMIT_MEMORY_NANOS;
        }
    }

    private void finishInterval(long nowNanos) {
        boolean limiting = false;
        for (Iterator<Flow> iterator = flowsByStream.values().iterator(); iterator.hasNext(); ) {
            Flow flow = iterator.next();
            limiting |= flow.pausedInInterval;
            if (flow.intervalBytes > 0) {
                steadyRates.recordAppend(flow.streamId, nowNanos);
            }
            if (flow.intervalBytes >= largeRequestBytes) {
                steadyRates.recordBytes(flow.streamId, flow.intervalBytes, flow.pausedInInterval, nowNanos);
            }
            if (flow.intervalBytes == 0 && flow.uncommittedBytes == 0 && !flow.hasPauses()) {
                iterator.remove();
            }
            flow.intervalBytes = 0;
            flow.steadyLimitBytes = -1;
            flow.pausedInInterval = flow.hasPauses() && hasLimit(flow, nowNanos);
        }
        if (latencyCount > 0) {
            adaptWindow(limiting, nowNanos);
        }
        intervalStartNanos = nowNanos;
        latencySumNanos = 0;
        latencyCount = 0;
    }
}
