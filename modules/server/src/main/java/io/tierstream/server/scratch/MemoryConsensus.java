package io.tierstream.server.scratch;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.server.NodeAssembly.Listener;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The log of a single voter, on the heap, which one node incarnation after another can open. */
final class MemoryConsensus implements ConsensusLog.Factory {
    private static final Address UNUSED_ADDRESS = new Address("memory", 1);

    private final int nodeId;
    private final List<byte[]> entries = new CopyOnWriteArrayList<>();

    MemoryConsensus(int nodeId) {
        this.nodeId = nodeId;
    }

    @Override
    public ConsensusLog openLog(EventLoop loop, ConsensusLog.Listener listener) {
        var handle = new Handle(loop, listener);
        handle.runIfOpen(() -> {
            entries.forEach(listener::applyEntry);
            listener.onLeaderChanged(nodeId);
        });
        return handle;
    }

    private final class Handle implements ConsensusLog {
        private final EventLoop loop;
        private final Listener listener;
        private boolean closed;

        Handle(EventLoop loop, Listener listener) {
            this.loop = loop;
            this.listener = listener;
        }

        @Override
        public void propose(byte[] entry) {
            entries.add(entry);
            runIfOpen(() -> listener.applyEntry(entry));
        }

        @Override
        public void bindClusterId(String clusterId) {}

        @Override
        public String getAwaitedCondition() {
            return "";
        }

        @Override
        public void suspectLeader(int leaderNodeId) {}

        @Override
        public Address getAddress() {
            return UNUSED_ADDRESS;
        }

        @Override
        public @Nullable List<RaftVoter> getVoters() {
            return null;
        }

        @Override
        public void changeVoters(List<RaftVoter> expectedVoters, List<RaftVoter> newVoters) {}

        @Override
        public boolean probeVoter(RaftVoter voter) {
            return false;
        }

        @Override
        public void close() {
            closed = true;
        }

        void runIfOpen(Runnable task) {
            loop.execute(() -> {
                if (!closed) {
                    task.run();
                }
            });
        }
    }
}
