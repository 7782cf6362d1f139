package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.VoterState;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a restarted voter may do. Its disk may be empty or old, and it cannot tell, so it may have forgotten votes
 * and acknowledged entries. It takes no part in Raft until the answers of the other voters bound what it can have
 * forgotten. From then on it behaves as if it had voted in the bounding term and held the bounding entry. Thread-safe.
 *
 * <p>The answers suffice when the recovered voters among them intersect every majority; or when every voter has answered
 * or been declared lost, and either no voter has an entry or only a minority has none.
 */
final class VoterRecovery {
    static final TermIndex NO_ENTRY = TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX);

    private final int nodeId;
    private final List<Integer> voterIds;
    private final Map<Integer, VoterState> answers = new TreeMap<>();
    private final Set<Integer> lostIds = new HashSet<>();
    private @Nullable TermIndex boundingEntry;
    private long boundingTerm;
    private boolean recovered;

    VoterRecovery(int nodeId, Collection<Integer> voterIds) {
        this.nodeId = nodeId;
        this.voterIds = voterIds.stream().sorted().toList();
    }

    /** Records the state of a voter, this one included, as read after this process started. */
    synchronized void recordState(int voterId, VoterState state) {
        answers.put(voterId, state);
        evaluateAnswers();
    }

    synchronized void declareLost(int voterId) {
        lostIds.add(voterId);
        evaluateAnswers();
    }

    /** Returns whether this voter's log has reached the bounding entry. It then stays recovered. */
    synchronized boolean isRecovered() {
        return recovered;
    }

    /** Returns whether this voter has recovered, and {@code entry} is not before the bounding entry. */
    synchronized boolean isBoundReached(TermIndex entry) {
        return recovered && boundingEntry != null && entry.compareTo(boundingEntry) >= 0;
    }

    /** Returns the smallest term whose leader this voter may follow, or {@code Long.MAX_VALUE} while it knows none. */
    synchronized long getMinLeaderTerm() {
        return boundingEntry == null ? Long.MAX_VALUE : boundingTerm;
    }

    /** Returns whether this voter may support a candidate, which may be itself. A pre-vote binds nobody to its term. */
    synchronized boolean maySupport(long candidateTerm, TermIndex candidateLastEntry, boolean preVote) {
        return boundingEntry != null
                && (preVote || candidateTerm > boundingTerm)
                && (recovered || candidateLastEntry.compareTo(boundingEntry) >= 0);
    }

    /** Describes what this voter waits for, until it has applied the bounding entry. */
    synchronized String getAwaitedCondition() {
        if (boundingEntry != null) {
            return "controller voter %d needs a leader, from which it catches up to log index %d"
                    .formatted(nodeId, boundingEntry.getIndex());
        }
        List<Integer> silentIds = findSilentIds();
        String resolution = "run 'tierstream cluster declare-lost NODE_ID' for each, which can lose recent metadata";
        return silentIds.isEmpty()
                ? "controller voters %s have empty disks; restore them, or %s".formatted(findEmptyIds(), resolution)
                : "controller voter %d has started and cannot vote until voters %s answer; if they never will, %s"
                        .formatted(nodeId, silentIds, resolution);
    }

    private void evaluateAnswers() {
        VoterState ownState = answers.get(nodeId);
        if (recovered || ownState == null) {
            return;
        }
        if (areAnswersSufficient()) {
            TermIndex lastEntry = Collections.max(
                    answers.values().stream().map(VoterRecovery::getLastEntry).toList());
            if (boundingEntry == null) {
                boundingTerm = answers.values().stream()
                        .mapToLong(VoterState::term)
                        .max()
                        .orElseThrow();
            }
            // Each sufficient set gives a valid bound. An earlier one may name an uncommitted entry that has been lost.
            if (boundingEntry == null || lastEntry.compareTo(boundingEntry) < 0) {
                boundingEntry = lastEntry;
            }
        }
        recovered = boundingEntry != null && getLastEntry(ownState).compareTo(boundingEntry) >= 0;
    }

    private boolean areAnswersSufficient() {
        int majority = voterIds.size() / 2 + 1;
        if (answers.values().stream().filter(VoterState::recovered).count() > voterIds.size() - majority) {
            return true;
        }
        boolean firstStart = answers.values().stream().allMatch(state -> state.lastEntryIndex() < 0);
        return findSilentIds().isEmpty() && (firstStart || findEmptyIds().size() < majority);
    }

    private List<Integer> findSilentIds() {
        return voterIds.stream()
                .filter(id -> !answers.containsKey(id) && !lostIds.contains(id))
                .toList();
    }

    private List<Integer> findEmptyIds() {
        return answers.entrySet().stream()
                .filter(entry -> entry.getValue().lastEntryIndex() < 0
                        && !entry.getValue().recovered())
                .map(Map.Entry::getKey)
                .filter(id -> !lostIds.contains(id))
                .toList();
    }

    private static TermIndex getLastEntry(VoterState state) {
        return TermIndex.valueOf(state.lastEntryTerm(), state.lastEntryIndex());
    }
}
