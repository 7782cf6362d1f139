package io.tierstream.protocolserver.runtime;

import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One controller voter's handle on the replicated log of opaque entries. Confined to the controller's event loop.
 *
 * <p>Every voter applies the same entries in the same order. After each start it applies them from the beginning, or
 * from a snapshot. A follower can lag, and a leader can have been replaced without knowing it: only the commit of an
 * entry that it proposed proves that its state was current. No callback runs inside a call to this interface, or after
 * {@link #close}. Arrays are never modified after they have been passed on.
 */
public interface ConsensusLog {
    int NO_LEADER = -1;
    long NO_ENTRY = -1;
    int MAX_ENTRY_BYTES = 4 << 20;

    /**
     * Appends {@code entry}, which is not empty, if this voter leads. Either it is applied once, or {@link Listener#onLeaderChanged} reports the
     * end of this leadership, and its outcome is unknown. Concurrent proposals may be reordered.
     */
    void propose(byte[] entry);

    /** Records the cluster that this log belongs to, so that it never exchanges entries with another cluster's log. */
    void bindClusterId(String clusterId);

    /** Returns what keeps this restarted voter from catching up and how an operator resolves it, or an empty string. */
    String getAwaitedCondition();

    /** Returns the voters that have not answered this leader for some seconds, or none if this voter does not lead. */
    default List<Integer> getSilentVoterIds() {
        return List.of();
    }

    /** Returns the index of the oldest entry that this voter's disk has not synced yet, or {@link #NO_ENTRY}. */
    default long getUnsyncedIndex() {
        return NO_ENTRY;
    }

    /** Makes a restarted voter also ask {@code address} for the current voters, since all that it knows may be gone. */
    default void addRecoverySource(Address address) {}

    /**
     * Stops waiting for the data of a voter, on an operator's command. Has no effect while there is a leader. It takes effect once
     * {@link Listener#previewLog} has accepted the most recent remaining log, since an election would outrank the declared voter's.
     *
     * @return an empty string, or the refusal if the lost and empty voters together would be a majority, the others no quorum, or
     *     their logs are outdated
     */
    default String declareVoterLost(int nodeId) {
        return "";
    }

    /**
     * Stands for election without waiting for the election timeout, if this voter still follows {@code leaderNodeId}. A
     * wrong suspicion costs only a change of the leader.
     */
    void suspectLeader(int leaderNodeId);

    /** Returns the address at which the other voters reach this one. */
    Address getAddress();

    /** Returns the committed voters in id order, or null while they are changing. Only a leader's result is current. */
    @Nullable
    List<RaftVoter> getVoters();

    /**
     * Starts to replace the voters, if this voter leads and they are still {@code expectedVoters}. New voters catch up
     * before they count. The change can fail without a report, so the caller repeats it until {@link #getVoters} shows it.
     * A log that is not among the voters stays open, receives nothing, and can be added later.
     *
     * <p>The lists must differ by one voter, so that their majorities intersect: a leader that is elected during the change
     * may count only {@code newVoters}.
     */
    void changeVoters(List<RaftVoter> expectedVoters, List<RaftVoter> newVoters);

    /** Asks {@code voter} at its Raft port, and returns whether it has answered an earlier call within the last seconds. */
    boolean probeVoter(RaftVoter voter);

    void close();

    /** The replicated state machine. */
    interface Listener {
        void applyEntry(byte[] entry);

        /**
         * Names the presumed leader, or {@link #NO_LEADER}. It names this voter only after every entry of earlier leaders
         * has been applied, and never twice in succession.
         */
        void onLeaderChanged(int leaderNodeId);

        /** Captures the state after the last applied entry. The result encodes it later, on any thread. */
        Supplier<byte[]> captureSnapshot();

        /** Replaces the state with a later one. Never called on a leader. */
        void restoreSnapshot(byte[] snapshot);

        /**
         * Receives the whole log, committed or not, after a declaration of loss. Unlike the other callbacks it runs on any thread, and
         * must not change the state. The result is polled on the loop until the log changes.
         */
        default Supplier<LogVerdict> previewLog(byte @Nullable [] snapshot, List<byte[]> entries) {
            return () -> LogVerdict.CURRENT;
        }
    }

    /** Opens the log of one voter. */
    interface Factory {
        ConsensusLog openLog(EventLoop loop, Listener listener);
    }
}
