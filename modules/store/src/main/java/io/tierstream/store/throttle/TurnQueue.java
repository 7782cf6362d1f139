package io.tierstream.store.throttle;

import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.throttle.InputGate.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The paused connections of a container. Each loop iteration resumes one round of them, whose input takes about a millisecond, so
 * commits and the other connections wait for no more than that. Streams alternate within a round. Confined to the container's loop.
 */
final class TurnQueue {
    /** Well below the silence after which a client reconnects, and so sends its requests again. */
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_NOTICES_PER_CALL = 32;

    /** What a writer with a backlog has in flight at least, although it was paused after a part of that. */
    static final int MIN_BACKLOG_BYTES = BatchPolicy.computeWindowBytes(0);

    /** Reading a connection costs about as much as this many bytes of events. */
    private static final int MIN_READ_BYTES = 16 << 10;

    private final EventLoop loop;
    private final long roundBytes;

    /** The connection that has been silent for the longest time is first. */
    private final SequencedMap<Input, Pause> pauses = new LinkedHashMap<>();

    /** Has each lane with a paused connection. */
    private final Deque<Lane> scheduledLanes = new ArrayDeque<>();

    private boolean roundScheduled;

    /** The paused connections of one stream, in the order of their turns. */
    abstract static class Lane {
        private final SequencedSet<Input> inputs = new LinkedHashSet<>();
        private boolean scheduled;

        /** The log bytes that the connections of the present round are expected to add. */
        private long resumedBytes;

        /** Returns whether another connection may be read once {@code expectedBytes} more are in the log. */
        abstract boolean hasSpace(long expectedBytes);

        final boolean hasPauses() {
            return !inputs.isEmpty();
        }
    }

    /** The byte counts cover all requests of the read that caused the pause, which the next read is expected to equal. */
    private static final class Pause {
        final Lane lane;
        final long minPlainBytes;
        long logBytes;
        long plainBytes;
        long noticeNanos;

        Pause(Lane lane, long minPlainBytes, long nowNanos) {
            this.minPlainBytes = minPlainBytes;
            this.lane = lane;
            this.noticeNanos = nowNanos + NOTICE_INTERVAL_NANOS;
        }
    }

    TurnQueue(EventLoop loop, long roundBytes) {
        this.loop = loop;
        this.roundBytes = roundBytes;
    }

    /** Pauses a connection after a request. One that is not {@code backlogged} precedes the others of its lane. */
    void pauseInput(Input input, Lane lane, long logBytes, long plainBytes, boolean backlogged) {
        Pause pause = pauses.get(input);
        if (pause == null) {
            pause = new Pause(lane, backlogged ? MIN_BACKLOG_BYTES : MIN_READ_BYTES, loop.getNanos());
            pauses.put(input, pause);
            input.setReadPaused(true);
            if (backlogged) {
                lane.inputs.addLast(input);
            } else {
                lane.inputs.addFirst(input);
            }
            if (!lane.scheduled) {
                lane.scheduled = true;
                scheduledLanes.addLast(lane);
            }
            scheduleRound();
        }
        pause.logBytes += logBytes;
        pause.plainBytes += plainBytes;
    }

    /** Pauses a connection before a request. It follows the others of its lane, which new connections would otherwise starve. */
    void postponeInput(Input input, Lane lane, long requestBytes) {
        pauseInput(input, lane, requestBytes, requestBytes, false);
        lane.inputs.addLast(input);
    }

    boolean isEmpty() {
        return pauses.isEmpty();
    }

    boolean isPaused(Input input) {
        return pauses.containsKey(input);
    }

    void removeInput(Input input) {
        Pause pause = pauses.remove(input);
        if (pause != null) {
            pause.lane.inputs.remove(input);
        }
    }

    /** Only a container that commits sends notices, so its clients still detect one that does not. */
    void onCommitted(long nowNanos) {
        for (int count = 0; count < MAX_NOTICES_PER_CALL && !pauses.isEmpty(); count++) {
            Input input = pauses.firstEntry().getKey();
            Pause pause = pauses.firstEntry().getValue();
            if (nowNanos - pause.noticeNanos < 0) {
                break;
            }
            pause.noticeNanos = nowNanos + NOTICE_INTERVAL_NANOS;
            pauses.putLast(input, pause);
            input.sendPauseNotice();
        }
        scheduleRound();
    }

    private void scheduleRound() {
        if (!roundScheduled && !pauses.isEmpty()) {
            roundScheduled = true;
            loop.execute(this::runRound);
        }
    }

    /** The next round is a task of this one, and so follows the reads that this one has resumed. */
    private void runRound() {
        roundScheduled = false;
        List<Lane> visitedLanes = new ArrayList<>();
        List<Lane> fullLanes = new ArrayList<>();
        long expectedBytes = 0;
        while (expectedBytes < roundBytes && !scheduledLanes.isEmpty()) {
            Lane lane = scheduledLanes.removeFirst();
            if (!lane.hasPauses()) {
                lane.scheduled = false;
            } else if (!lane.hasSpace(lane.resumedBytes)) {
                fullLanes.add(lane);
            } else {
                Input input = lane.inputs.removeFirst();
                Pause pause = Objects.requireNonNull(pauses.remove(input));
                long plainBytes = Math.max(pause.plainBytes, pause.minPlainBytes);
                lane.resumedBytes += pause.logBytes * plainBytes / Math.max(pause.plainBytes, 1);
                expectedBytes += plainBytes;
                input.setReadPaused(false);
                visitedLanes.add(lane);
                scheduledLanes.addLast(lane);
            }
        }
        scheduledLanes.addAll(fullLanes);
        visitedLanes.forEach(lane -> lane.resumedBytes = 0);
        if (expectedBytes > 0) {
            roundScheduled = true;
            loop.execute(this::runRound);
        }
    }
}
