package io.tierstream.controller.membership;

import io.tierstream.controller.state.MetadataState;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocolserver.runtime.RecoveryAdvice;
import java.util.List;
import java.util.Set;

/**
 * Keeps an elected voter from acting on a state that is older than one which a node has seen. Such a voter has either been
 * replaced, or runs on an old copy of its disk like a majority of the voters, which Raft cannot detect. It would then reuse ids
 * and apply replaced retention settings. One instance serves one election. Confined to its event loop.
 */
public final class RollbackGuard {
    private final MetadataState state;
    private final FailureDetector detector;
    private final LossDeclarations declarations;
    private String rollback;

    public RollbackGuard(MetadataState state, FailureDetector detector, LossDeclarations declarations) {
        this.state = state;
        this.detector = detector;
        this.declarations = declarations;
        this.rollback = state.hasUnfinishedSalvage()
                ? "an earlier release has accepted the loss of a controller log, and has not finished its salvage. "
                        + RecoveryAdvice.RESTORE_PROCEDURE
                : "";
    }

    /** Returns the evidence of a rollback with the operator's options, or an empty string. */
    public String getRollback() {
        return rollback;
    }

    /** Returns the rollback, the nodes that a declaration of loss makes this voter wait for, or an empty string. */
    public String getAwaitedCondition() {
        List<Integer> unheardIds = findUnheardWitnessIds();
        return !rollback.isEmpty() || unheardIds.isEmpty()
                ? rollback
                : ("after a declared loss, the controller needs a heartbeat from nodes %s, which may have seen a later log. Start"
                                + " them; for one that will never return, run 'tierstream cluster declare-lost NODE_ID'")
                        .formatted(unheardIds);
    }

    /** Returns whether a voter with this state could lead after the present declarations. */
    public LogVerdict computeVerdict() {
        findRollback();
        return new LogVerdict(!rollback.isEmpty(), getAwaitedCondition());
    }

    /** Returns whether no node contradicts the state. A voter that has just started first waits for the other nodes. */
    public boolean isStateConfirmed() {
        findRollback();
        ClusterView view = state.getView();
        List<Member> witnesses = view.members().stream()
                .filter(member -> member.isRunning()
                        && !view.voterIds().contains(member.node().nodeId()))
                .toList();
        long heardCount = witnesses.stream()
                .filter(member -> detector.isAlive(view, member.node().nodeId()))
                .count();
        return getAwaitedCondition().isEmpty()
                && (2 * heardCount >= witnesses.size() || !detector.isAwaitingNodes(view));
    }

    /** Checks a node's position, and sends it the present one unless it contradicts the state. */
    public void exchangePositions(Connection connection, Heartbeat heartbeat) {
        StatePosition position = state.getLeaderships().getPosition();
        if (!isKnown(heartbeat)) {
            findRollback();
        } else if (rollback.isEmpty()
                && heartbeat.clusterId().equals(state.getView().clusterId())
                && position != null
                && position.isAfter(heartbeat.statePosition())) {
            connection.send(position);
        }
    }

    /** Without the declared voter, one old copy among the others can hide a commit, so every remaining node is a witness. */
    private List<Integer> findUnheardWitnessIds() {
        Set<Integer> declaredIds = declarations.getNodeIds();
        if (declaredIds.isEmpty()) {
            return List.of();
        }
        Set<Integer> heardIds = detector.selectWitnessSessions(state.getView()).keySet();
        return state.getView().members().stream()
                .filter(member -> member.state() != NodeState.LOST)
                .map(member -> member.node().nodeId())
                .filter(nodeId -> !declaredIds.contains(nodeId) && !heardIds.contains(nodeId))
                .toList();
    }

    /** Only one process counts for each node id, so that a copy of a running cluster does not stop the original. */
    private void findRollback() {
        for (NodeSession session :
                detector.selectWitnessSessions(state.getView()).values()) {
            if (rollback.isEmpty() && !isKnown(session.heartbeat)) {
                rollback =
                        ("the controller's log is an old copy: nodeId=%d has seen %s, but the log ends at %s. Start the voters from"
                                        + " their newer data directories. If it is that node which has followed an old copy, start it with an empty data"
                                        + " directory, keep its present one, and restart the voters. If the newer log is gone: %s")
                                .formatted(
                                        session.getNode().nodeId(),
                                        session.heartbeat.statePosition(),
                                        state.getLeaderships().getPosition(),
                                        RecoveryAdvice.RESTORE_PROCEDURE);
            }
        }
    }

    private boolean isKnown(Heartbeat heartbeat) {
        StatePosition position = heartbeat.statePosition();
        return position == null
                || !heartbeat.clusterId().equals(state.getView().clusterId())
                || state.getLeaderships().containsPosition(position);
    }
}
