package io.tierstream.testkit;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.testkit.SimulatedProcess.Listener;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A model of the guarantees of Raft, without its messages. There is one committed log, which survives every fault.
 *
 * <p>A voter is elected after a seeded timeout, and commits only while it and a majority are running and connected in
 * both directions. A deposed leader learns that late. Its uncommitted proposals are lost, except for a seeded prefix that
 * the next leader commits. Followers apply with a seeded lag. A restarted voter starts from its last snapshot, and a
 * voter that is behind the leader's snapshot receives that snapshot.
 */
public final class SimulatedConsensus {
    private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MIN_ELECTION_NANOS = Duration.ofMillis(300).toNanos();
    private static final long MAX_ELECTION_NANOS = Duration.ofMillis(650).toNanos();
    private static final long MAX_SYNC_NANOS = Duration.ofMillis(2).toNanos();
    private static final int MAX_SNAPSHOT_INTERVAL_ENTRIES = 200;

    private final SimulatedWorld world;
    private final RandomGenerator random;

    private final int snapshotIntervalEntries;
    private final List<byte[]> committedEntries = new ArrayList<>();
    private final Queue<byte[]> uncommittedEntries = new ArrayDeque<>();
    private final Map<Integer, Voter> voters = new TreeMap<>();
    private final Map<Integer, Snapshot> snapshots = new TreeMap<>();
    private final Map<Integer, String> awaitedConditions = new TreeMap<>();
    private final Set<Integer> stalledDiskIds = new TreeSet<>();
    private final Set<Integer> closedPortIds = new TreeSet<>();
    private List<Integer> voterIds;
    private boolean changingVoters;
    private @Nullable Voter leader;
    private long electionDeadlineNanos;
    private boolean quorumBlocked;

    private record Snapshot(int entryCount, byte[] bytes) {}

    public SimulatedConsensus(SimulatedWorld world, List<Integer> voterIds) {
        this.world = world;
        this.random = world.createRandom();
        this.voterIds = List.copyOf(voterIds);
        this.snapshotIntervalEntries = random.nextInt(5, MAX_SNAPSHOT_INTERVAL_ENTRIES);
        world.schedule(TICK_NANOS, this::runTick);
    }

    /** Returns the factory for one incarnation of a voter, or of a node that may become one. */
    public ConsensusLog.Factory createFactory(int nodeId, SimulatedProcess process) {

        return (loop, listener) -> {
            var voter = new Voter(nodeId, process, loop, listener);
            voters.put(nodeId, voter);
            voter.restoreSnapshot(snapshots.get(nodeId));
            return voter;
        };
    }

    /** Returns the voter that can commit now, or {@link ConsensusLog#NO_LEADER}. */
    public int getLeaderId() {
        return leader != null && hasQuorum(leader) ? leader.nodeId : ConsensusLog.NO_LEADER;
    }

    public List<Integer> getVoterIds() {
        return List.copyOf(voterIds);
    }

    /** Prevents elections and commits, as a fault of only the Raft ports would. */
    public void setQuorumBlocked(boolean blocked) {
        quorumBlocked = blocked;
    }

    /** Keeps a voter out of elections and commits, as after a restart, until {@code condition} is empty again. */
    public void setAwaitedCondition(int nodeId, String condition) {
        awaitedConditions.put(nodeId, condition);
    }

    /** Cuts a node off from the other logs, while its other connections work. */
    public void setPortClosed(int nodeId, boolean closed) {
        if (closed) {
            closedPortIds.add(nodeId);
        } else {
            closedPortIds.remove(nodeId);
        }
    }

    /** Proposes {@code entry} on the leader, which must exist, without the controller's checks. */
    public void proposeEntry(byte[] entry) {
        Objects.requireNonNull(leader).propose(entry);
    }

    /** Copies the log and the snapshots, and returns the action that restores the copy while no voter is alive. */
    public Runnable backUpStorage() {
        List<byte[]> savedEntries = List.copyOf(committedEntries);
        Map<Integer, Snapshot> savedSnapshots = Map.copyOf(snapshots);
        return () -> {
            uncommittedEntries.clear();
            committedEntries.clear();
            committedEntries.addAll(savedEntries);
            snapshots.clear();
            snapshots.putAll(savedSnapshots);
        };
    }
    /** A voter with a stalled disk takes no part in elections and commits. As the leader, it still prevents election timeouts. */
    public void setDiskStalled(int nodeId, boolean stalled) {
        if (stalled) {
            stalledDiskIds.add(nodeId);
        } else {
            stalledDiskIds.remove(nodeId);
        }
    }

    private void runTick() {
        if (leader != null && isHeardByMajority(leader)) {
            electionDeadlineNanos = sampleElectionDeadline();
            while (!uncommittedEntries.isEmpty() && random.nextBoolean()) {
                commitNextEntry();
            }
        } else if (world.getNanos() >= electionDeadlineNanos) {
            electLeader(ConsensusLog.NO_LEADER);
        }
        voters.values().forEach(this::updateVoter);
        world.schedule(TICK_NANOS, this::runTick);
    }

    private long sampleElectionDeadline() {
        return world.getNanos() + random.nextLong(MIN_ELECTION_NANOS, MAX_ELECTION_NANOS);
    }

    private void electLeader(int excludedNodeId) {
        leader = null;
        List<Voter> candidates = voters.values().stream()
                .filter(voter -> voter.nodeId != excludedNodeId && hasQuorum(voter))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        while (!uncommittedEntries.isEmpty() && random.nextBoolean()) {
            committedEntries.add(uncommittedEntries.remove());
        }
        uncommittedEntries.clear();
        Voter elected = candidates.get(random.nextInt(candidates.size()));
        world.trace(() -> "consensus elects nodeId=" + elected.nodeId);
        elected.setPresumedLeader(ConsensusLog.NO_LEADER);
        elected.applyEntries();
        elected.setPresumedLeader(elected.nodeId);
        leader = elected;
        electionDeadlineNanos = sampleElectionDeadline();
    }

    private void updateVoter(Voter voter) {
        if (leader == null || !isConnected(voter, leader) || !voterIds.contains(voter.nodeId)) {
            if (world.getNanos() >= voter.leaderDeadlineNanos && !voter.equals(leader)) {
                voter.setPresumedLeader(ConsensusLog.NO_LEADER);
            }
            return;
        }
        voter.leaderDeadlineNanos = sampleElectionDeadline();
        if (!voter.equals(leader) && !stalledDiskIds.contains(voter.nodeId) && random.nextBoolean()) {
            voter.setPresumedLeader(leader.nodeId);
            voter.restoreSnapshot(snapshots.get(leader.nodeId));
            voter.applyEntries();
        }
    }

    private void commitNextEntry() {
        if (leader != null && hasQuorum(leader) && !uncommittedEntries.isEmpty()) {
            committedEntries.add(uncommittedEntries.remove());
            leader.applyEntries();
        }
    }

    /** Commits a change of the voters, if {@code proposer} still leads and reaches the added ones and both majorities. */
    private void completeVoterChange(Voter proposer, List<Integer> newIds) {
        changingVoters = false;
        boolean addedReachable = newIds.stream()
                .allMatch(id -> voterIds.contains(id)
                        || (voters.containsKey(id) && isConnected(proposer, Objects.requireNonNull(voters.get(id)))));
        if (proposer.equals(leader) && hasQuorum(proposer) && reachesMajority(proposer, newIds) && addedReachable) {
            world.trace(() -> "consensus changes to voterIds=" + newIds);
            voterIds = newIds;
        }
    }

    private boolean hasQuorum(Voter voter) {
        return isHeardByMajority(voter) && !stalledDiskIds.contains(voter.nodeId);
    }

    private boolean isHeardByMajority(Voter voter) {
        return !quorumBlocked && voterIds.contains(voter.nodeId) && reachesMajority(voter, voterIds);
    }

    private boolean reachesMajority(Voter voter, List<Integer> nodeIds) {
        int connectedCount = 0;
        for (Voter peer : voters.values()) {
            boolean answers = peer.equals(voter) || !stalledDiskIds.contains(peer.nodeId);
            connectedCount += answers && nodeIds.contains(peer.nodeId) && isConnected(voter, peer) ? 1 : 0;
        }
        return connectedCount > nodeIds.size() / 2;
    }

    private static RaftVoter createRaftVoter(int nodeId) {
        return new RaftVoter(nodeId, new Address("raft" + nodeId, 1));
    }

    private boolean isConnected(Voter first, Voter second) {
        Address firstAddress = first.process.getAddress();
        Address secondAddress = second.process.getAddress();
        return first.isRunning()
                && second.isRunning()
                && !closedPortIds.contains(first.nodeId)
                && !closedPortIds.contains(second.nodeId)
                && world.getNetwork().isReachable(firstAddress, secondAddress)
                && world.getNetwork().isReachable(secondAddress, firstAddress);
    }

    private final class Voter implements ConsensusLog {
        private final int nodeId;
        private final SimulatedProcess process;
        private final EventLoop loop;
        private final Listener listener;
        private int appliedEntryCount;
        private int presumedLeaderId = NO_LEADER;
        private long leaderDeadlineNanos;

        private boolean closed;

        Voter(int nodeId, SimulatedProcess process, EventLoop loop, Listener listener) {
            this.nodeId = nodeId;
            this.process = process;
            this.loop = loop;
            this.listener = listener;
        }

        @Override
        public void propose(byte[] entry) {
            if (entry.length > MAX_ENTRY_BYTES) {
                throw new IllegalArgumentException(
                        "entry.length=%d exceeds the limit of %d".formatted(entry.length, MAX_ENTRY_BYTES));
            }
            if (equals(leader)) {
                uncommittedEntries.add(entry);
                long roundTripNanos = 2 * world.getNetwork().sampleLatencyNanos();
                world.schedule(roundTripNanos + random.nextLong(MAX_SYNC_NANOS), () -> commitNextEntry());
            }
        }

        @Override
        public void bindClusterId(String clusterId) {}

        @Override
        public String getAwaitedCondition() {
            return awaitedConditions.getOrDefault(nodeId, "");
        }

        @Override
        public long getUnsyncedIndex() {
            boolean written =
                    equals(leader) ? !uncommittedEntries.isEmpty() : appliedEntryCount < committedEntries.size();
            return written && stalledDiskIds.contains(nodeId) ? appliedEntryCount : NO_ENTRY;
        }

        @Override
        public void suspectLeader(int leaderNodeId) {
            world.schedule(random.nextLong(TICK_NANOS), () -> {
                if (leader != null && leader.nodeId == leaderNodeId && hasQuorum(this)) {
                    // A candidate with a higher term loses only if it lacks an entry. Then the old leader can win
                    // again.
                    boolean hasWholeLog = appliedEntryCount == committedEntries.size() && uncommittedEntries.isEmpty();
                    electLeader(hasWholeLog ? leaderNodeId : NO_LEADER);
                }
            });
        }

        @Override
        public Address getAddress() {
            return createRaftVoter(nodeId).address();
        }

        @Override
        public @Nullable List<RaftVoter> getVoters() {
            return changingVoters
                    ? null
                    : voterIds.stream().map(SimulatedConsensus::createRaftVoter).toList();
        }

        @Override
        public void changeVoters(List<RaftVoter> expectedVoters, List<RaftVoter> newVoters) {
            if (equals(leader) && expectedVoters.equals(getVoters())) {
                changingVoters = true;
                List<Integer> newIds = newVoters.stream().map(RaftVoter::nodeId).toList();
                world.schedule(random.nextLong(MAX_ELECTION_NANOS), () -> completeVoterChange(this, newIds));
            }
        }

        @Override
        public boolean probeVoter(RaftVoter voter) {
            Voter target = voters.get(voter.nodeId());
            return target != null && isConnected(this, target);
        }

        @Override
        public void close() {
            closed = true;
        }

        boolean isRunning() {
            return !closed && process.isRunning() && getAwaitedCondition().isEmpty();
        }

        void setPresumedLeader(int leaderId) {
            if (presumedLeaderId != leaderId) {
                presumedLeaderId = leaderId;
                notifyListener(() -> listener.onLeaderChanged(leaderId));
            }
        }

        void restoreSnapshot(@Nullable Snapshot snapshot) {
            if (snapshot != null && snapshot.entryCount > appliedEntryCount) {
                appliedEntryCount = snapshot.entryCount;
                notifyListener(() -> listener.restoreSnapshot(snapshot.bytes));
            }
        }

        void applyEntries() {
            while (appliedEntryCount < committedEntries.size()) {
                byte[] entry = committedEntries.get(appliedEntryCount++);
                int entryCount = appliedEntryCount;
                notifyListener(() -> {
                    listener.applyEntry(entry);
                    if (entryCount % snapshotIntervalEntries == 0) {
                        Supplier<byte[]> encoder = listener.captureSnapshot();
                        process.getWorkers()
                                .execute(() -> snapshots.put(nodeId, new Snapshot(entryCount, encoder.get())));
                    }
                });
            }
        }

        private void notifyListener(Runnable callback) {
            loop.execute(() -> {
                if (!closed) {
                    callback.run();
                }
            });
        }
    }
}
