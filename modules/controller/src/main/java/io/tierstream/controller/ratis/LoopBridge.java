package io.tierstream.controller.ratis;

import io.tierstream.protocol.runtime.ConsensusLog;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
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

    private final EventLoop loop;
    private final ConsensusLog.Listener listener;
    private final int nodeId;
    private volatile @Nullable DivisionInfo server;
    private Leadership announced = NO_LEADERSHIP;
    private boolean closed;

    private record Leadership(int leaderNodeId, long term) {}

    LoopBridge(EventLoop loop, ConsensusLog.Listener listener, int nodeId) {
        this.loop = loop;
        this.listener = listener;
        this.nodeId = nodeId;
    }

    void setServer(DivisionInfo startedServer) {
        server = startedServer;
    }

    void applyEntry(byte[] entry) {
        runOnLoop(() -> listener.applyEntry(entry));
    }

    void restoreSnapshot(byte[] snapshot) {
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

    private void runOnLoop(Runnable task) {
        loop.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
