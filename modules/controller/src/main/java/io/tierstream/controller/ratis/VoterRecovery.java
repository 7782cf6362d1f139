package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocolserver.runtime.RecoveryAdvice;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a restarted voter may do. Its disk may be empty or old, and it cannot tell, so it may have forgotten votes
 * and acknowledged entries. It takes no part in Raft until the answers of the other voters bound what it can have
 * forgotten. From then on it behaves as if it had voted in the bounding term and held the bounding entry. Thread-safe.
 *
 * <p>The answers suffice when every voter has answered without an entry after the first, or when every voter has answered or been declared lost
 * and the lost and empty ones together are a minority. A silent voter may hold a vote or an acknowledgement of this voter's previous process, and complete a
 * majority with it later. So without its answer, the recovered voters among the answers must intersect every majority, and
 * a barrier must commit: an entry that was appended after this process started, which makes such a majority harmless.
 *
 * <p>A declaration counts only once the other nodes have accepted the most recent remaining log, since an election would make that
 * log outrank the declared voter's.
 *
 * <p>It may also have forgotten changes of the voters, so the rule applies to the configuration of the most recent log
 * among the answers, and to both sets of a joint one. A change commits on a majority of the voters that it replaces, so
 * answers that suffice for an outdated configuration reveal the next one, whose voters are asked in turn.
 */
final class VoterRecovery {
    static final TermIndex NO_ENTRY = TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX);

    /** Exceeds the terms that a lost voter can have seen beyond the others. If it returns, equal terms would hide different entries. */
    static final long SKIPPED_TERM_COUNT = 1L << 32;

    /** {@link #SKIPPED_TERM_COUNT} is then about 4 s, so the term of a declaration is never much ahead of the clock. */
    private static final long TERMS_PER_MILLI = 1L << 20;

    /** That of the year 2109. A wrong clock leaves terms for later elections. */
    private static final long MAX_TIME_TERM = Long.MAX_VALUE / 2;

    private final int nodeId;
    private final List<RaftVoter> configuredVoters;
    private final Map<Integer, VoterState> answers = new TreeMap<>();
    private final Set<Integer> lostIds = new HashSet<>();
    private final Set<Address> sourceAddresses = new HashSet<>();

    /** The voters that have answered, but not the latest query. */
    private final Set<Integer> unreachableIds = new TreeSet<>();

    private @Nullable TermIndex boundingEntry;
    private TermIndex barrierEntry = NO_ENTRY;
    private long boundingTerm;
    private long skippedTerm;
    private long closedTerm;
    private boolean recovered;

    VoterRecovery(int nodeId, List<RaftVoter> configuredVoters) {
        this.nodeId = nodeId;
        this.configuredVoters = configuredVoters;
    }

    /** Records the state of a voter, this one included, as read after this process started. */
    synchronized void recordState(VoterState state) {
        answers.put(state.nodeId(), state);
        unreachableIds.remove(state.nodeId());
        evaluateAnswers();
    }

    /** Records that a query to {@code address} has failed. The voter's earlier answer counts until it is declared lost. */
    synchronized void recordSilence(Address address) {
        for (RaftVoter voter : getAllVoters()) {
            if (voter.address().equals(address) && voter.nodeId() != nodeId && answers.containsKey(voter.nodeId())) {
                unreachableIds.add(voter.nodeId());
            }
        }
        evaluateAnswers();
    }

    /** Returns the Raft addresses of the nodes whose states are of use. */
    synchronized List<Address> getAddressesToQuery() {
        Stream<Address> voterAddresses = Stream.concat(configuredVoters.stream(), getAllVoters().stream())
                .filter(voter -> voter.nodeId() != nodeId)
                .map(RaftVoter::address);
        return isStandby()
                ? List.of()
                : Stream.concat(voterAddresses, sourceAddresses.stream())
                        .distinct()
                        .toList();
    }

    /** Adds an address to query. Its answer counts by the same rule as any other. */
    synchronized void addSource(Address address) {
        sourceAddresses.add(address);
    }

    /** Returns whether sufficient answers show that this node is not a voter. Its bound applies if it is added later. */
    synchronized boolean isStandby() {
        return boundingEntry != null && findOwnAddress(getAllVoters()).isEmpty();
    }

    /** Returns whether only a barrier is missing for the answers to suffice. */
    synchronized boolean needsBarrier() {
        return boundingEntry == null
                && getVoterSets().stream()
                        .allMatch(voters -> areAnswersComplete(voters) || intersectsEveryMajority(voters));
    }

    /** Records a committed entry that a leader appended after this process started. */
    synchronized void recordBarrier(TermIndex entry) {
        if (boundingEntry == null) { // Later, the majority could include this voter.
            barrierEntry = entry;
            evaluateAnswers();
        }
    }

    /** Returns why the voters would then lack a current log or a quorum, in which case no election follows, or else an empty string. */
    synchronized String declareLost(int voterId) {
        boolean added = lostIds.add(voterId);
        String refusal = recovered ? "" : describeMajorityLoss();
        if (refusal.isEmpty()) {
            refusal = describeQuorumLoss();
        }
        if (!refusal.isEmpty()) {
            if (added) {
                lostIds.remove(voterId);
            }
            return refusal;
        }
        evaluateAnswers();
        LogVerdict verdict = findDecisiveVerdict();
        return verdict.outdated() ? verdict.objection() : "";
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

    /** Returns the term that this voter must adopt after a declaration, since elections would take too long to reach it, or 0. */
    synchronized long getSkippedTerm() {
        return skippedTerm;
    }

    /** Returns whether this voter may support a candidate, which may be itself. A pre-vote binds nobody to its term. */
    synchronized boolean maySupport(long candidateTerm, TermIndex candidateLastEntry, boolean preVote) {
        return boundingEntry != null
                && (preVote || candidateTerm > Math.max(boundingTerm, closedTerm))
                && (recovered || candidateLastEntry.compareTo(boundingEntry) >= 0);
    }

    /** Refuses all further votes up to {@code term}. After a restart, the bounding term does. */
    synchronized void closeTerm(long term) {
        closedTerm = Math.max(closedTerm, term);
    }

    static TermIndex getCandidateLastEntry(RequestVoteRequestProto request) {
        return request.hasCandidateLastEntry() ? TermIndex.valueOf(request.getCandidateLastEntry()) : NO_ENTRY;
    }

    /** Throws unless {@link #maySupport} allows {@code request}. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = getCandidateLastEntry(request);
        if (!maySupport(request.getCandidateTerm(), lastEntry, request.getPreVote())) {
            throw new IOException("a restarted voter cannot support candidateTerm=%d with lastEntry=%s"
                    .formatted(request.getCandidateTerm(), lastEntry));
        }
    }

    /** Describes what this voter waits for, until it has applied the bounding entry. */
    synchronized String getAwaitedCondition() {
        List<RaftVoter> voters = getAllVoters();
        Optional<Address> committedAddress = findOwnAddress(voters);
        if (committedAddress.isPresent() && !committedAddress.equals(findOwnAddress(configuredVoters))) {
            return "controller voter %d is expected at the Raft address %s; to move it, run 'tierstream cluster change-voters' with --remove %d, then with --add %d"
                    .formatted(nodeId, committedAddress.get(), nodeId, nodeId);
        }
        if (boundingEntry != null && !isBoundUnreachable(boundingEntry)) {
            return "controller voter %d needs a leader, from which it catches up to log index %d"
                    .formatted(nodeId, boundingEntry.getIndex());
        }
        if (!findDisagreeingIds().isEmpty()) {
            return "controller voter %d has found no log, and nodes %s have other controller.voters; make the settings equal to found a cluster, or list a current voter to join one"
                    .formatted(nodeId, findDisagreeingIds());
        }
        String objection = findDecisiveVerdict().objection();
        if (!objection.isEmpty()) {
            return objection;
        }
        List<Integer> silentIds = boundingEntry != null ? findUndeclaredIds() : findSilentIds(voters);
        return silentIds.isEmpty() && !describeMajorityLoss().isEmpty()
                ? describeMajorityLoss()
                : "controller voter %d has started and cannot vote until voters %s answer; if they never will, run 'tierstream cluster declare-lost NODE_ID' for each"
                        .formatted(nodeId, silentIds);
    }

    private String describeMajorityLoss() {
        return getVoterSets().stream()
                .filter(this::isMajorityMissing)
                .map(voters -> RecoveryAdvice.describeMajorityLoss(findMissingIds(voters), getIds(voters)))
                .findFirst()
                .orElse("");
    }

    private String describeQuorumLoss() {
        return getVoterSets().stream()
                .map(VoterRecovery::getIds)
                .map(ids -> RecoveryAdvice.describeQuorumLoss(
                        ids.stream().filter(this::isLost).toList(), ids))
                .filter(refusal -> !refusal.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Returns whether only voters that no longer answer can supply {@code bound}. */
    private boolean isBoundUnreachable(TermIndex bound) {
        return !recovered
                && !findUndeclaredIds().isEmpty()
                && findAnswers(getAllVoters())
                        .filter(state -> !unreachableIds.contains(state.nodeId()))
                        .allMatch(state -> getLastEntry(state).compareTo(bound) < 0);
    }

    private List<Integer> findUndeclaredIds() {
        return unreachableIds.stream().filter(id -> !lostIds.contains(id)).toList();
    }

    private void evaluateAnswers() {
        VoterState ownState = answers.get(nodeId);
        if (recovered || ownState == null) {
            return;
        }
        if (getVoterSets().stream().allMatch(this::areAnswersSufficient)) {
            // An entry that only a removed voter holds would be a bound that no candidate reaches.
            // So would one that only a lost voter holds.
            TermIndex lastEntry = findAnswers(getAllVoters())
                    .filter(state -> !isLost(state.nodeId()))
                    .map(VoterRecovery::getLastEntry)
                    .reduce(barrierEntry, BinaryOperator.maxBy(Comparator.naturalOrder()));
            if (boundingEntry == null) {
                boundingTerm = findAnswers(getAllVoters())
                        .mapToLong(VoterState::term)
                        .reduce(barrierEntry.getTerm(), Math::max);
                if (barrierEntry.equals(NO_ENTRY) && hasLostVoter(getAllVoters())) {
                    skippedTerm = computeSkippedTerm(lastEntry);
                    boundingTerm = Math.max(boundingTerm, skippedTerm);
                }
            }
            // Each sufficient set gives a valid bound. An earlier one may name an uncommitted entry that has been lost.
            if (boundingEntry == null || lastEntry.compareTo(boundingEntry) < 0) {
                boundingEntry = lastEntry;
            }
        }
        recovered = boundingEntry != null && getLastEntry(ownState).compareTo(boundingEntry) >= 0;
    }

    /**
     * The remaining logs may have been rolled back past an earlier declaration, whose terms the lost voter still has. A rollback needs
     * a restart, so the last start time orders this election after that one. All voters compute the same, since an inactive one
     * cannot tell a candidate a greater term. So the times count only if every voter reports one.
     */
    private long computeSkippedTerm(TermIndex lastEntry) {
        LongSummaryStatistics startTimes = findAnswers(getAllVoters())
                .filter(state -> !isLost(state.nodeId()))
                .mapToLong(VoterState::startTimeMillis)
                .summaryStatistics();
        long timeTerm = startTimes.getMin() > 0
                ? Math.clamp(startTimes.getMax(), 0, MAX_TIME_TERM / TERMS_PER_MILLI) * TERMS_PER_MILLI
                : 0;
        return Math.max((lastEntry.getTerm() / SKIPPED_TERM_COUNT + 1) * SKIPPED_TERM_COUNT, timeTerm);
    }

    private boolean areAnswersSufficient(List<RaftVoter> voters) {
        if (!findDisagreeingIds().isEmpty()) {
            return false;
        }
        return areAnswersComplete(voters) || (!barrierEntry.equals(NO_ENTRY) && intersectsEveryMajority(voters));
    }

    private boolean intersectsEveryMajority(List<RaftVoter> voters) {
        return findAnswers(voters).filter(VoterState::recovered).count() >= Math.ceilDiv(voters.size(), 2);
    }

    private boolean areAnswersComplete(List<RaftVoter> voters) {
        return (isFirstStart() && findAnswers(voters).count() == voters.size())
                || (areRemainingVotersKnown(voters)
                        && (!hasLostVoter(voters) || findLatestVerdict().equals(LogVerdict.CURRENT)));
    }

    private boolean areRemainingVotersKnown(List<RaftVoter> voters) {
        return findSilentIds(voters).isEmpty() && !isMajorityMissing(voters);
    }

    private boolean hasLostVoter(List<RaftVoter> voters) {
        return getIds(voters).stream().anyMatch(this::isLost);
    }

    /** Returns {@link #findLatestVerdict} if only that keeps a declaration from taking effect, and otherwise no objection. */
    private LogVerdict findDecisiveVerdict() {
        return !recovered
                        && hasLostVoter(getAllVoters())
                        && getVoterSets().stream().allMatch(this::areRemainingVotersKnown)
                ? findLatestVerdict()
                : LogVerdict.CURRENT;
    }

    /** Returns the verdict on the most recent log of the voters that are not lost. Of equal logs, an accepted one counts. */
    private LogVerdict findLatestVerdict() {
        return findAnswers(getAllVoters())
                .filter(state -> !isLost(state.nodeId()))
                .max(Comparator.comparing(VoterRecovery::getLastEntry)
                        .thenComparing(state -> LogVerdict.CURRENT.equals(state.verdict()))
                        .thenComparing(state -> state.verdict() != null))
                .map(VoterState::verdict)
                .orElseGet(
                        () -> new LogVerdict(
                                false,
                                "the voter with the most recent log has not received the declaration; repeat 'tierstream cluster declare-lost NODE_ID'"));
    }

    /** An entry can have committed on the lost and empty voters alone. */
    private boolean isMajorityMissing(List<RaftVoter> voters) {
        return findMissingIds(voters).size() > voters.size() / 2;
    }

    /** A voter that is declared lost, but still answers, counts like any other. */
    private boolean isLost(int voterId) {
        return lostIds.contains(voterId) && (!answers.containsKey(voterId) || unreachableIds.contains(voterId));
    }

    private boolean areAllLogsEmpty() {
        return answers.values().stream().allMatch(state -> state.lastEntryIndex() < 0);
    }

    /** Entry 0 is the founding configuration, which says no more than the settings do. */
    private boolean isFirstStart() {
        return answers.values().stream().allMatch(state -> state.lastEntryIndex() <= 0);
    }

    /** Empty logs prove a first start only with equal settings: a standby of a running cluster has an empty log too. */
    private List<Integer> findDisagreeingIds() {
        return answers.values().stream()
                .filter(state -> areAllLogsEmpty() && !getIds(state.voters()).equals(getIds(configuredVoters)))
                .map(VoterState::nodeId)
                .toList();
    }

    private static List<Integer> getIds(List<RaftVoter> voters) {
        return voters.stream().map(RaftVoter::nodeId).toList();
    }

    /** Returns the voters of the most recent log: one set, or the two sets of a joint configuration. */
    private List<List<RaftVoter>> getVoterSets() {
        VoterState newest = answers.get(nodeId);
        if (newest == null) {
            return List.of(configuredVoters);
        }
        for (VoterState state : answers.values()) {
            if (getLastEntry(state).compareTo(getLastEntry(newest)) > 0) {
                newest = state;
            }
        }
        return newest.previousVoters().isEmpty()
                ? List.of(newest.voters())
                : List.of(newest.voters(), newest.previousVoters());
    }

    private List<RaftVoter> getAllVoters() {
        return getVoterSets().stream().flatMap(List::stream).distinct().toList();
    }

    private Optional<Address> findOwnAddress(List<RaftVoter> voters) {
        return voters.stream()
                .filter(voter -> voter.nodeId() == nodeId)
                .map(RaftVoter::address)
                .findFirst();
    }

    private Stream<VoterState> findAnswers(List<RaftVoter> voters) {
        return voters.stream().map(voter -> answers.get(voter.nodeId())).filter(Objects::nonNull);
    }

    private List<Integer> findSilentIds(List<RaftVoter> voters) {
        return voters.stream()
                .map(RaftVoter::nodeId)
                .filter(id -> !answers.containsKey(id) && !lostIds.contains(id))
                .toList();
    }

    private List<Integer> findMissingIds(List<RaftVoter> voters) {
        return getIds(voters).stream()
                .filter(id -> isLost(id) || isEmpty(answers.get(id)))
                .toList();
    }

    private static boolean isEmpty(@Nullable VoterState state) {
        return state != null && state.lastEntryIndex() < 0 && !state.recovered();
    }

    private static TermIndex getLastEntry(VoterState state) {
        return TermIndex.valueOf(state.lastEntryTerm(), state.lastEntryIndex());
    }
}
