package io.tierstream.store.throttle;

import io.tierstream.store.log.ContainerContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a container's connections are not read, so that a backlog waits at its writers and not in the log, where
 * every other stream would wait behind it. Confined to the container's loop.
 *
 * <p>A connection is paused after a large request whose stream has reached its limit of uncommitted bytes: the
 * {@link SurgeWindow}, or what its {@linkplain SteadyRates steady rate} appends in {@link #STEADY_HORIZON_SECONDS} if that is
 * more. Such connections then take turns. A stream that is alone on its node has no such limit. Beyond the container's own limit, any request pauses its connection.
 */
public final class InputGate {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double STEADY_HORIZON_SECONDS = 0.04;

    /** A new owner knows no rates, and its writers must catch up. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Well below the silence after which a client reconnects. */
    private static final long MAX_TURN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A resumed connection may have nothing to send, and then causes no commit that would resume the next. */
    private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Longer than a cycle in which the window shrinks for lack of CPU and grows again. */
    private static final long CPU_LIMIT_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A request is large from this part of the container's limit. */
    private static final int LARGE_REQUEST_DIVISOR = 1024;

    private final ContainerContext context;
    private final SteadyRates steadyRates;
    private final SurgeWindow window;
    private final long largeRequestBytes;
    private final long startNanos;
    private final Long2ObjectMap<Flow> flowsByStream = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<Charge> charges = new ArrayDeque<>();

    /** In the order of their turns. */
    private final Map<Input, Pause> pauses = new LinkedHashMap<>();

    /** The resumed connections that have not been read yet. */
    private final Map<Input, Turn> turns = new LinkedHashMap<>();

    private long intervalStartNanos;
    private long cpuLimitEndNanos;
    private long latencySumNanos;
    private int latencyCount;
    private boolean recheckScheduled;

    /** The input of one connection. */
    public interface Input {
        void setReadPaused(boolean paused);
    }

    /**
     * {@code flow} is null if only the container's limit applies.
     *
     * @param readBytes all requests of the read that caused the pause, which the next read is expected to equal
     */
    private record Pause(@Nullable Flow flow, long readBytes, long startNanos) {}

    private record Turn(Flow flow, long expectedBytes, long startNanos) {}

    /** One stream's recent appends. */
    private static final class Flow {
        final long streamId;
        long uncommittedBytes;
        long intervalBytes;
        long steadyLimitBytes = -1;
        int pauseCount;
        boolean pausedInInterval;

        /** The expected bytes of its {@link #turns}. */
        long resumedBytes;

        Flow(long streamId) {
            this.streamId = streamId;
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

    public InputGate(ContainerContext context, SteadyRates steadyRates) {
        this.context = context;
        this.steadyRates = steadyRates;
        this.window = new SurgeWindow(context.config().maxUncommittedBytes());
        this.largeRequestBytes = context.config().maxUncommittedBytes() / LARGE_REQUEST_DIVISOR;
        this.startNanos = context.loop().getNanos();
        this.intervalStartNanos = startNanos;
        this.cpuLimitEndNanos = startNanos;
    }

    /** Returns whether a stream was recently held back to keep the loop below saturation. */
    public boolean isLimitedByCpu() {
        return context.loop().getNanos() - cpuLimitEndNanos < 0;
    }

    /** Counts a request that has added {@code byteCount} to the log, and pauses its connection if a limit is reached. */
    public void recordRequest(Input input, long streamId, long byteCount, long nowNanos) {
        Flow flow = chargeFlow(streamId, byteCount);
        endTurn(input);
        if (byteCount >= largeRequestBytes
                && (flow.pauseCount > 0 || isOverLimit(flow, flow.uncommittedBytes, nowNanos))
                && nowNanos - startNanos > GRACE_NANOS) {
            window.recordRequest(byteCount);
            pauseInput(input, new Pause(flow, byteCount, nowNanos));
        } else if (isBacklogFull()) {
            pauseInput(input, new Pause(null, byteCount, nowNanos));
        }
    }

    public void removeInput(Input input) {
        endTurn(input);
        Pause pause = pauses.remove(input);
        if (pause != null && pause.flow != null) {
            pause.flow.pauseCount--;
        }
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
        resumeInputs(nowNanos);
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
        if (byteCount <= window.getBytes()) {
            return false;
        }
        if (flow.steadyLimitBytes < 0) {
            flow.steadyLimitBytes = steadyRates.hasOtherStreams(flow.streamId, nowNanos)
                    ? (long) (steadyRates.getBytesPerSecond(flow.streamId, nowNanos) * STEADY_HORIZON_SECONDS)
                    : Long.MAX_VALUE;
        }
        return byteCount > flow.steadyLimitBytes;
    }

    private void pauseInput(Input input, Pause pause) {
        Pause earlier = pauses.putIfAbsent(input, pause);
        if (earlier != null) {
            pauses.put(input, new Pause(earlier.flow, earlier.readBytes + pause.readBytes, earlier.startNanos));
        } else {
            input.setReadPaused(true);
            if (pause.flow != null) {
                pause.flow.pauseCount++;
                pause.flow.pausedInInterval = true;
            }
        }
    }

    private void resumeInputs(long nowNanos) {
        if (pauses.isEmpty() || isBacklogFull()) {
            return;
        }
        for (Iterator<Map.Entry<Input, Pause>> iterator = pauses.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Input, Pause> entry = iterator.next();
            Flow flow = entry.getValue().flow;
            if (flow != null) {
                if (isOverLimit(flow, flow.uncommittedBytes + flow.resumedBytes, nowNanos)
                        && nowNanos - entry.getValue().startNanos < MAX_TURN_WAIT_NANOS) {
                    continue;
                }
                flow.pauseCount--;
                flow.resumedBytes += entry.getValue().readBytes;
                turns.put(entry.getKey(), new Turn(flow, entry.getValue().readBytes, nowNanos));
            }
            entry.getKey().setReadPaused(false);
            iterator.remove();
        }
        scheduleRecheck();
    }

    private void endTurn(Input input) {
        Turn turn = turns.isEmpty() ? null : turns.remove(input);
        if (turn != null) {
            turn.flow.resumedBytes -= turn.expectedBytes;
        }
    }

    /** A timer can run before the loop polls its sockets again, but a task that the timer submits runs after that. */
    private void scheduleRecheck() {
        if (!turns.isEmpty() && !recheckScheduled) {
            recheckScheduled = true;
            context.loop().schedule(RECHECK_NANOS, () -> {
                long timerNanos = context.loop().getNanos();
                context.loop().execute(() -> endUnusedTurns(timerNanos));
            });
        }
    }

    private void endUnusedTurns(long beforeNanos) {
        recheckScheduled = false;
        for (Map.Entry<Input, Turn> entry : List.copyOf(turns.entrySet())) {
            if (entry.getValue().startNanos - beforeNanos < 0) {
                endTurn(entry.getKey());
            }
        }
        resumeInputs(context.loop().getNanos());
        scheduleRecheck();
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
            if (flow.intervalBytes == 0 && flow.uncommittedBytes == 0 && flow.pauseCount == 0) {
                iterator.remove();
            }
            flow.intervalBytes = 0;
            flow.steadyLimitBytes = -1;
            flow.pausedInInterval = flow.pauseCount > 0;
        }
        if (latencyCount > 0) {
            int cpuPercent = context.loop().getCpuPercent();
            window.recordInterval(
                    (double) latencySumNanos / latencyCount, cpuPercent, nowNanos - intervalStartNanos, limiting);
            if (limiting && SurgeWindow.isLoopFull(cpuPercent)) {
                cpuLimitEndNanos = nowNanos + CPU_LIMIT_MEMORY_NANOS;
            }
        }
        intervalStartNanos = nowNanos;
        latencySumNanos = 0;
        latencyCount = 0;
    }
}
