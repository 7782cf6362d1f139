package io.tierstream.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.FenceMessage.ContainerPhase;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.runtime.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FenceRelayTest {
    private static final String CLUSTER_ID = "cluster";
    private static final long EPOCH = 5;
    private static final List<Ownership> OWNERS = List.of(new Ownership(0, EPOCH, 1, 1), new Ownership(1, EPOCH, 2, 1));

    @Test
    void clusterHasThePhaseOfItsSlowestContainer() {
        List<FenceReport> reports =
                List.of(createReport(0, EPOCH, Phase.EXTENDED), createReport(1, EPOCH, Phase.CHECKED));

        assertThat(summarizeReports(reports, OWNERS)).isEqualTo(new FenceState(Phase.CHECKED, List.of(1), List.of()));
    }

    @Test
    void reportOfAnEarlierEpochDoesNotCount() {
        List<FenceReport> reports =
                List.of(createReport(0, EPOCH, Phase.EXTENDED), createReport(1, EPOCH - 1, Phase.EXTENDED));

        assertThat(summarizeReports(reports, OWNERS)).isEqualTo(new FenceState(Phase.UNCHECKED, List.of(1), List.of()));
    }

    @Test
    void voterWithoutTheCurrentOwnersOpensNothing() {
        assertThat(summarizeReports(List.of(createReport(0, EPOCH, Phase.EXTENDED)), List.of())
                        .phase())
                .isEqualTo(Phase.UNCHECKED);
    }

    @Test
    void oneOpenStoreOpensTheOthersAndEachBucketKeepsItsNewestWitness() {
        var newest = new Witness(0, "b", 3, 4);
        var extra = new Witness(1, "c", 1, 2);
        List<FenceReport> reports = List.of(
                new FenceReport(Phase.UNCHECKED, false, 0, List.of(), List.of(newest)),
                new FenceReport(Phase.EXTENDED, false, 0, List.of(), List.of(new Witness(0, "a", 1, 2), extra)));

        assertThat(summarizeReports(reports, OWNERS))
                .isEqualTo(new FenceState(Phase.EXTENDED, List.of(), List.of(newest, extra)));
    }

    @Test
    void uploadsThatOverlapAreAllWitnesses() {
        var slow = new Witness(0, "slow", 10, 40);
        var fast = new Witness(0, "fast", 20, 30);
        var report = new FenceReport(
                Phase.EXTENDED, false, 0, List.of(), List.of(new Witness(0, "earlier", 5, 19), fast, slow));

        assertThat(summarizeReports(List.of(report), OWNERS).witnesses()).containsExactly(slow, fast);
    }

    @Test
    void clusterServesWithoutAllComparisonsOnlyIfNoOwnerReachesTheBucket() {
        var unreachable = new FenceReport(Phase.UNCHECKED, true, 0, List.of(), List.of());

        assertThat(summarizeReports(List.of(unreachable, createReport(1, EPOCH, Phase.CHECKED)), OWNERS)
                        .phase())
                .isEqualTo(Phase.UNCHECKED);
        assertThat(summarizeReports(List.of(unreachable), OWNERS).phase()).isEqualTo(Phase.UNCHECKED);
        assertThat(summarizeReports(List.of(unreachable, unreachable, FenceReport.EMPTY), OWNERS)
                        .phase())
                .isEqualTo(Phase.COMPARED);
    }

    /** After a rollback of the controller's log, the view of the ended store can have the version of the new one. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void restartedStoreIsOpenedOnlyByAStoreThatHasSeenItsIncarnation(long endedViewVersion) {
        var detector =
                new FailureDetector(ControllerConfig.createDefault(List.of(new Voter(3, new Address("voter", 1)))), 0);
        var relay = new FenceRelay(detector);
        NodeInfo openNode = createNode(1, 1);
        NodeInfo restartedNode = createNode(2, 2);
        var openConnection = new RecordingConnection();
        var connection = new RecordingConnection();
        ClusterView endedView = createView(endedViewVersion, openNode, createNode(2, 1));
        Heartbeat heartbeat = createHeartbeat(restartedNode, 1, FenceReport.EMPTY);
        detector.recordHeartbeat(
                openConnection, createHeartbeat(openNode, endedViewVersion, createOpenReport(endedView)));
        detector.recordHeartbeat(connection, heartbeat);

        // So far, the open store may have ended before the restart.
        relay.answerHeartbeat(connection, heartbeat, createView(1, openNode, createNode(2, 1)), true);
        ClusterView view = createView(2, openNode, restartedNode);
        relay.answerHeartbeat(connection, heartbeat, view, true);
        assertThat(connection.phases).containsExactly(Phase.UNCHECKED);

        detector.recordHeartbeat(openConnection, createHeartbeat(openNode, 2, createOpenReport(view)));
        detector.advanceClock(Duration.ofMillis(50).toNanos());
        relay.answerHeartbeat(connection, heartbeat, view, true);
        assertThat(connection.phases).containsExactly(Phase.UNCHECKED, Phase.EXTENDED);
    }

    /** The reports are those of the nodes 1, 2 and so on. */
    private static FenceState summarizeReports(List<FenceReport> reports, List<Ownership> owners) {
        Map<Integer, FenceReport> reportsByNode = new TreeMap<>();
        reports.forEach(report -> reportsByNode.put(reportsByNode.size() + 1, report));
        return FenceRelay.summarizeReports(reportsByNode, owners);
    }

    private static FenceReport createOpenReport(ClusterView view) {
        return new FenceReport(Phase.EXTENDED, false, FenceReport.computeMemberDigest(view), List.of(), List.of());
    }

    private static NodeInfo createNode(int nodeId, long incarnation) {
        return new NodeInfo(nodeId, incarnation, new Address("node" + nodeId, 1), "zone", List.of(Role.STORE), 1);
    }

    private static ClusterView createView(long version, NodeInfo... nodes) {
        List<Member> members =
                Stream.of(nodes).map(node -> new Member(node, NodeState.UP)).toList();
        return new ClusterView(CLUSTER_ID, version, List.of(), members, OWNERS);
    }

    private static Heartbeat createHeartbeat(NodeInfo node, long viewVersion, FenceReport report) {
        return new Heartbeat(
                node,
                CLUSTER_ID,
                viewVersion,
                false,
                false,
                "",
                null,
                List.of(),
                List.of(),
                WorkReport.IDLE,
                true,
                List.of(),
                List.of(),
                null,
                report,
                null);
    }

    private static final class RecordingConnection implements Connection {
        final List<Phase> phases = new ArrayList<>();

        @Override
        public void send(Message message) {
            if (message instanceof FenceState state) {
                phases.add(state.phase());
            }
        }

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public void setReadPaused(boolean paused) {}

        @Override
        public void close() {}
    }

    private static FenceReport createReport(int containerId, long epoch, Phase phase) {
        return new FenceReport(
                Phase.UNCHECKED, false, 0, List.of(new ContainerPhase(containerId, epoch, phase)), List.of());
    }
}
