package io.tierstream.controller.ratis;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;

/**
 * Delivers events from the threads of Ratis to a {@link ConsensusLog.Listener} on its loop, in the order of the calls.
 * Ratis reports leadership on several threads and in no fixed order, so its reports only prompt a fresh reading.
 */
final class LoopBridge {
    private static final Leadership NO_LEADERSHIP = new Leadership(ConsensusLog.NO_LEADER, 0);

    /** The replay of a long log yields after this time, so that the loop keeps sending and reading heartbeats. */
    private static final long MAX_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final ConsensusLog.Listener listener;
    private final int nodeId;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private volatile @Nullable DivisionInfo server;
    private Leadership announced = NO_LEADERSHIP;
    private boolean closed;
    /** A server that is reopened replays its log, of which the listener already has everything up to this index. */
    private volatile long deliveredIndex = -1;

    private record Leadership(int leaderNodeId, long term) {}

    LoopBridge(EventLoop loop, ConsensusLog.Listener listener, int nodeId) {
        this.loop = loop;
        this.listener = listener;
        this.nodeId = nodeId;
    }

    void setServer(@Nullable DivisionInfo startedServer) {
        server = startedServer;
    }

    long getDeliveredIndex() {
        return deliveredIndex;
    }

    void applyEntry(long index, byte[] entry) {
        if (index > deliveredIndex) {
            deliveredIndex = index;
            runOnLoop(() -> listener.applyEntry(entry));
        }
    }

    void restoreSnapshot(long index, byte[] snapshot) {
        if (index <= deliveredIndex) {
            return;
        }
        deliveredIndex = index;
        runOnLoop(() -> {
            announce(NO_LEADERSHIP);
            listener.restoreSnapshot(snapshot);
        });
    }

    /** The result never completes after {@link #close}. */
    CompletableFuture<Supplier<byte[]>> captureSnapshot() {
        return CompletableFuture.supplyAsync(listener::captureSnapshot, this::runOnLoop);
    }

    void refreshLeader() {
        runOnLoop(() -> {
            Leadership current = readLeadership();
            if (!current.equals(announced)) {
                // A ready leader has already queued all earlier entries, so they are applied before this task runs.
                runOnLoop(() -> announce(current));
            }
        });
    }

    /** Ends the announced leadership, which tells the listener that its proposals have an unknown outcome. */
    void reportFailedProposal() {
        runOnLoop(() -> announce(NO_LEADERSHIP));
    }

    /** Call it on the loop. */
    void close() {
        closed = true;
    }

    private Leadership readLeadership() {
        DivisionInfo info = server;
        if (info == null) {
            return NO_LEADERSHIP;
        }
        long term = info.getCurrentTerm();
        RaftPeerId leaderId = info.getLeaderId();
        int leaderNodeId = leaderId == null ? ConsensusLog.NO_LEADER : Integer.parseInt(leaderId.toString());
        boolean known = leaderNodeId == nodeId ? info.isLeaderReady() : leaderId != null;
        return known ? new Leadership(leaderNodeId, term) : NO_LEADERSHIP;
    }

    private void announce(Leadership leadership) {
        if (leadership.equals(announced)) {
            return;
        }
        if (leadership.leaderNodeId == announced.leaderNodeId) {
            listener.onLeaderChanged(ConsensusLog.NO_LEADER);
        }
        announced = leadership;
        listener.onLeaderChanged(leadership.leaderNodeId);
    }

    /** Runs {@code task} on the loop after all earlier events, unless the bridge is closed first. */
    void runOnLoop(Runnable task) {
        tasks.add(task);
        if (scheduled.compareAndSet(false, true)) {
            loop.execute(this::runTasks);
        }
    }

    private void runTasks() {
        long startNanos = loop.getNanos();
        while (!closed && !tasks.isEmpty()) {
            if (loop.getNanos() - startNanos > MAX_RUN_NANOS) {
                loop.schedule(1, this::runTasks);
                return;
            }
            tasks.remove().run();
        }
        scheduled.set(false);
        if (closed) {
            tasks.clear();
        } else if (!tasks.isEmpty() && scheduled.compareAndSet(false, true)) {
            loop.execute(this::runTasks);
        }
    }
}
