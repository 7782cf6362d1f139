package io.tierstream.bench.chaos;

import io.tierstream.bench.FaultControl;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Judges a cluster by its status, as an operator would before taking the next node out of service. */
public final class ClusterHealth {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final FaultControl control;
    private final RunLog log;

    /** Incarnations that are known to have ended. The status shows them until the controller notices. */
    private final Set<Long> endedIncarnations = new HashSet<>();

    private @Nullable ClusterStatus lastStatus;

    public ClusterHealth(FaultControl control, RunLog log) {
        this.control = control;
        this.log = log;
    }

    /** Returns the controller's leader as of the last successful {@link #awaitHealth}. */
    public int getLeaderId() {
        return Objects.requireNonNull(lastStatus).leaderNodeId();
    }

    public void recordProcessEnd(int nodeId) {
        Member member = Objects.requireNonNull(lastStatus).view().findMember(nodeId);
        endedIncarnations.add(Objects.requireNonNull(member).node().incarnation());
    }

    /** Waits until every node is up, every container is ready, and every extent has all its copies. */
    public void awaitHealth() throws IOException, InterruptedException, NoProgressException {
        Progress.waitUntil(() -> {
            restartExitedNodes();
            ClusterStatus status = control.fetchStatus(STATUS_TIMEOUT).orElse(null);
            if (status == null) {
                return Optional.of("no controller answers");
            }
            lastStatus = status;
            return findDefect(status);
        });
    }

    private void restartExitedNodes() throws IOException {
        for (int nodeId : control.getNodeIds()) {
            if (!control.isNodeRunning(nodeId)) {
                log.addViolation("nodeId=%d exited by itself".formatted(nodeId));
                control.startNode(nodeId);
            }
        }
    }

    private Optional<String> findDefect(ClusterStatus status) {
        if (status.leaderNodeId() == ClusterView.NO_NODE || !status.awaited().isEmpty()) {
            return Optional.of("the controller awaits: " + status.awaited());
        }
        for (Member member : status.view().members()) {
            if (member.state() != NodeState.UP
                    || endedIncarnations.contains(member.node().incarnation())) {
                return Optional.of("nodeId=%d is not up".formatted(member.node().nodeId()));
            }
        }
        for (Ownership owner : status.view().containers()) {
            if (status.containers().stream()
                    .noneMatch(report -> report.containerId() == owner.containerId()
                            && report.epoch() == owner.epoch()
                            && report.ready()
                            && report.awaited().isEmpty())) {
                return Optional.of("containerId=%d is not ready".formatted(owner.containerId()));
            }
        }
        return status.underReplicatedExtentCount() == 0
                ? Optional.empty()
                : Optional.of("%d extents lack copies".formatted(status.underReplicatedExtentCount()));
    }
}
