package io.tierstream.controller.membership;

import io.tierstream.controller.state.ClusterState;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.ChangeVoters;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Changes the voters of the consensus log, and copies the committed ones into the view, for one leadership. It keeps no
 * record of a request: the client repeats that until the view shows the result. Confined to its event loop.
 *
 * <p>It suspends a voter that is declared lost: it removes the voter, so that no later restart waits for it, and adds it again
 * once its node is up. The other voters log that addition, so one old disk among them cannot hide it.
 */
public final class VoterManager {
    private static final int MIN_VOTER_COUNT = 3;

    private final ClusterState cluster;
    private final FailureDetector detector;
    private final Proposer proposer;
    private final ConsensusLog log;
    private boolean recording;

    public VoterManager(ClusterState cluster, FailureDetector detector, Proposer proposer, ConsensusLog log) {
        this.cluster = cluster;
        this.detector = detector;
        this.proposer = proposer;
        this.log = log;
    }

    /** Starts the next step towards a view that lists the log's voters, none of which is lost. */
    public void reconcileView() {
        ClusterView view = cluster.getView();
        List<RaftVoter> voters = log.getVoters();
        if (recording || voters == null) {
            return;
        }
        if (getIds(voters).equals(view.voterIds())) {
            reconcileSuspensions(voters);
        } else if (voters.stream().allMatch(voter -> view.findMember(voter.nodeId()) != null)) {
            recordChange(new Command.RecordVoters(getIds(voters)));
        }
    }

    /** Fails retryably while a restart would still wait for the lost voter. */
    public Message confirmSuspension(int lostNodeId) {
        return cluster.getView().voterIds().contains(lostNodeId) && isSuspensionDue(lostNodeId)
                ? new Failure(
                        ErrorCode.UNAVAILABLE,
                        "nodeId=%d is lost, and has yet to leave the voters".formatted(lostNodeId))
                : new Success();
    }

    /** The suspension is recorded before the removal, and ends after the addition, so that the next leader continues both. */
    private void reconcileSuspensions(List<RaftVoter> voters) {
        for (RaftVoter voter : voters) {
            boolean due = isSuspensionDue(voter.nodeId());
            if (due != cluster.getSuspendedVoterIds().contains(voter.nodeId())) {
                recordChange(new Command.SetVoterSuspended(voter.nodeId(), due));
                return;
            } else if (due) {
                log.changeVoters(
                        voters,
                        voters.stream().filter(other -> !other.equals(voter)).toList());
                return;
            }
        }
        for (int nodeId : cluster.getSuspendedVoterIds()) {
            NodeSession session = detector.selectLiveSessions(cluster.getView()).get(nodeId);
            Address address = session == null ? null : session.heartbeat.raftAddress();
            if (address != null && isEligibleVoter(nodeId) && log.probeVoter(new RaftVoter(nodeId, address))) {
                List<RaftVoter> nextVoters = new ArrayList<>(voters);
                nextVoters.add(new RaftVoter(nodeId, address));
                nextVoters.sort(Comparator.comparingInt(RaftVoter::nodeId));
                log.changeVoters(voters, nextVoters);
                return;
            }
        }
    }

    /** A single voter could not be changed any more. */
    private boolean isSuspensionDue(int voterId) {
        Member member = cluster.getView().findMember(voterId);
        return member != null
                && member.state() == NodeState.LOST
                && cluster.getView().voterIds().size() > 2;
    }

    private void recordChange(Command command) {
        recording = true;
        proposer.submitCommand(command, _ -> recording = false);
    }

    /** Returns a problem for each voter whose node runs, but takes no part in the consensus. */
    public List<Problem> listUnavailableVoters() {
        ClusterView view = cluster.getView();
        List<Integer> silentIds = log.getSilentVoterIds();
        List<Problem> problems = new ArrayList<>();
        for (int voterId : view.voterIds()) {
            Member member = view.findMember(voterId);
            if (member == null || !member.isRunning()) {
                continue;
            }
            if (!member.node().roles().contains(Role.CONTROLLER)) {
                problems.add(
                        new Problem(
                                ProblemCode.VOTER_UNAVAILABLE,
                                voterId,
                                "the voter runs without the controller role; restart it with its own entry in controller.voters"));
            } else if (silentIds.contains(voterId)) {
                problems.add(new Problem(
                        ProblemCode.VOTER_UNAVAILABLE, voterId, "the voter's Raft port does not answer the leader"));
            }
        }
        return problems;
    }

    Set<Integer> getUnavailableVoterIds() {
        return listUnavailableVoters().stream().map(Problem::nodeId).collect(Collectors.toSet());
    }

    /** Starts the change, unless it is complete or in progress. Throws when it is invalid or would lose the quorum. */
    public Message changeVoters(ChangeVoters request) {
        if (!Collections.disjoint(request.addedIds(), request.removedIds())) {
            throw Validation.createError("addedIds=%s and removedIds=%s must have no node in common"
                    .formatted(request.addedIds(), request.removedIds()));
        }
        List<RaftVoter> voters = log.getVoters();
        if (voters != null) {
            Map<Integer, NodeSession> sessions = detector.selectLiveSessions(cluster.getView());
            List<RaftVoter> newVoters = planVoters(voters, request, sessions);
            if (!newVoters.equals(voters)) {
                sessions.keySet().removeAll(getUnavailableVoterIds());
                checkChange(voters, newVoters, sessions);
                List<RaftVoter> nextVoters = planNextStep(voters, newVoters, sessions);
                // A voter that is down may return, so it leaves only if its replacement is likely to join.
                if (nextVoters.size() > voters.size()
                        || newVoters.stream()
                                .filter(voter -> !voters.contains(voter))
                                .allMatch(log::probeVoter)) {
                    log.changeVoters(voters, nextVoters);
                }
            } else if (!recording && getIds(voters).equals(cluster.getView().voterIds())) {
                Optional<Integer> suspendedId = request.removedIds().stream()
                        .filter(cluster.getSuspendedVoterIds()::contains)
                        .findFirst();
                if (suspendedId.isEmpty()) {
                    return new Success();
                }
                recordChange(new Command.SetVoterSuspended(suspendedId.get(), false));
            }
        }
        return new Failure(
                ErrorCode.UNAVAILABLE,
                "the voters are changing; the leader must reach the Raft port of each added node");
    }

    private List<RaftVoter> planVoters(
            List<RaftVoter> voters, ChangeVoters request, Map<Integer, NodeSession> sessions) {
        List<RaftVoter> newVoters = new ArrayList<>(voters);
        for (int nodeId : request.removedIds()) {
            if (!getIds(voters).contains(nodeId) && cluster.getView().findMember(nodeId) == null) {
                throw Validation.createError("nodeId=%d is not a member of the cluster".formatted(nodeId));
            }
            newVoters.removeIf(voter -> voter.nodeId() == nodeId);
        }
        for (int nodeId : new TreeSet<>(request.addedIds())) {
            if (!getIds(voters).contains(nodeId)) {
                NodeSession session = sessions.get(nodeId);
                Address address = session == null ? null : session.heartbeat.raftAddress();
                if (address == null && isEligibleVoter(nodeId)) {
                    throw new TierstreamException(
                            ErrorCode.UNAVAILABLE, "nodeId=%d cannot become a voter until it is up".formatted(nodeId));
                }
                if (address == null || cluster.getView().findMember(nodeId) == null) {
                    throw Validation.createError(
                            ("nodeId=%d cannot become a voter: it must be up with the controller role; start it with its own"
                                            + " entry added to controller.voters")
                                    .formatted(nodeId));
                }
                newVoters.add(new RaftVoter(nodeId, address));
            }
        }
        newVoters.sort(Comparator.comparingInt(RaftVoter::nodeId));
        return newVoters;
    }

    /** Adds or removes one voter. Voters that are down leave first and running ones last, so that each step tolerates the most failures. */
    private static List<RaftVoter> planNextStep(
            List<RaftVoter> voters, List<RaftVoter> newVoters, Map<Integer, NodeSession> sessions) {
        List<RaftVoter> nextVoters = new ArrayList<>(voters);
        List<RaftVoter> addedVoters =
                newVoters.stream().filter(voter -> !voters.contains(voter)).toList();
        List<Integer> runningIds = findRunningIds(voters, sessions);
        Optional<RaftVoter> removedVoter = voters.stream()
                .filter(voter -> !newVoters.contains(voter))
                .min(Comparator.comparing(voter -> runningIds.contains(voter.nodeId())))
                // A single voter cannot be changed any more.
                .filter(voter -> addedVoters.isEmpty() || (!runningIds.contains(voter.nodeId()) && voters.size() > 2));
        if (removedVoter.isPresent()) {
            nextVoters.remove(removedVoter.get());
        } else {
            nextVoters.add(addedVoters.getFirst());
            nextVoters.sort(Comparator.comparingInt(RaftVoter::nodeId));
        }
        return nextVoters;
    }

    private void checkChange(List<RaftVoter> voters, List<RaftVoter> newVoters, Map<Integer, NodeSession> sessions) {
        String refusal = "the voters %s cannot change to %s: ".formatted(getIds(voters), getIds(newVoters));
        List<Integer> runningIds = findRunningIds(newVoters, sessions);
        long keptCount = newVoters.stream().filter(voters::contains).count();
        if (voters.size() == 1) {
            throw Validation.createError(
                    refusal + "after the loss of its disk, the only configured voter would found a second cluster");
        } else if (runningIds.size() <= newVoters.size() / 2) {
            boolean temporary = keptCount > newVoters.size() / 2
                    && newVoters.size() >= MIN_VOTER_COUNT
                    && getIds(newVoters).stream().filter(this::isEligibleVoter).count() > newVoters.size() / 2;
            throw new TierstreamException(
                    temporary ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT,
                    refusal + "the quorum would be lost, since only %s of them are up".formatted(runningIds));
        } else if (keptCount <= newVoters.size() / 2) {
            throw Validation.createError(refusal + "the current voters must remain a majority; use several steps");
        } else if (newVoters.size() < MIN_VOTER_COUNT
                && runningIds.size() < findRunningIds(voters, sessions).size()) {
            throw Validation.createError(refusal
                    + "fewer than %d voters tolerate no failure; add a voter in the same change"
                            .formatted(MIN_VOTER_COUNT));
        }
    }

    /** Returns whether a node can vote once its fault has healed, so that a refusal for its absence is retryable. */
    private boolean isEligibleVoter(int nodeId) {
        Member member = cluster.getView().findMember(nodeId);
        return member != null
                && member.state() != NodeState.LOST
                && member.node().roles().contains(Role.CONTROLLER);
    }

    private static List<Integer> findRunningIds(List<RaftVoter> voters, Map<Integer, NodeSession> sessions) {
        return getIds(voters.stream()
                .filter(voter -> {
                    NodeSession session = sessions.get(voter.nodeId());
                    return session != null && voter.address().equals(session.heartbeat.raftAddress());
                })
                .toList());
    }

    private static List<Integer> getIds(List<RaftVoter> voters) {
        return voters.stream().map(RaftVoter::nodeId).toList();
    }
}
