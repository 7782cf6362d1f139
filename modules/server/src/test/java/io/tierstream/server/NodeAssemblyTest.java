package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.RequestServer;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedConsensus;
import io.tierstream.testkit.SimulatedDisk;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NodeAssemblyTest {
    private static final Address ADDRESS = new Address("node", 7400);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess(ADDRESS);
    private final SimulatedDisk disk = new SimulatedDisk(world);
    private final List<String> loopNames = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final List<List<ControllerConfig.Voter>> savedVoterLists = new ArrayList<>();

    @Test
    void givesEachComponentItsOwnLoopAndReportsTheClusterOnce() {
        startNode();

        ClusterStatus status = fetchStatus();

        assertThat(loopNames)
                .containsExactlyInAnyOrder(
                        "control",
                        "journal",
                        "history",
                        "forward",
                        "retention",
                        "latest",
                        "container-0",
                        "container-1");
        assertThat(status.containers()).isNotEmpty().allMatch(ContainerStatus::ready);
        assertThat(events).containsExactly("joined " + status.view().clusterId());
    }

    @Test
    void failedDiskDropsOnlyTheJournalRole() {
        disk.setFailingSyncs(true);

        startNode();

        assertThat(fetchStatus().view().findMember(1).node().roles()).containsExactly(Role.CONTROLLER, Role.STORE);
        assertThat(events).containsOnlyOnce("journal failed");
    }

    @Test
    void drainedAndClosedNodeHoldsNoBufferOrConnection() {
        NodeAssembly node = startNode();

        node.startDrain(() -> node.close(() -> events.add("closed")));
        world.runFor(SETTLING_TIME);

        assertThat(events).endsWith("closed");
        assertThat(world.getNetwork().getOpenConnectionCount(process)).isZero();
        process.getAllocator().checkNoLeaks();
    }

    /** A voter that replays its log sends the views of the node's earlier incarnations. */
    @Test
    void savesNoVotersFromAViewThatPrecedesItsStart() {
        startNode();
        var replayedView = new View(fetchStatus().view());
        assertThat(savedVoterLists).hasSize(1);
        process.kill();
        SimulatedProcess voter = world.startProcess("replaying-voter");
        new RequestServer(voter.createEventLoop(), voter.getServiceRegistry(), new RequestServer.Handler() {
            @Override
            public void handleRequest(Message request, Consumer<Message> reply) {}

            @Override
            public void onMessage(Connection connection, Message message) {
                connection.send(replayedView);
            }
        });
        events.clear();

        startNode(
                world.startProcess(ADDRESS),
                new NodeInfo(1, 2, ADDRESS, "zone", List.of(Role.JOURNAL), 0),
                new ControllerConfig.Voter(2, voter.getAddress()));

        assertThat(events)
                .as("the view has arrived")
                .contains("joined " + replayedView.view().clusterId());
        assertThat(savedVoterLists).hasSize(1);
    }

    private NodeAssembly startNode() {
        return startNode(
                process,
                new NodeInfo(1, 1, ADDRESS, "zone", List.of(Role.values()), 2),
                new ControllerConfig.Voter(1, ADDRESS));
    }

    private NodeAssembly startNode(SimulatedProcess process, NodeInfo self, ControllerConfig.Voter voter) {
        var spec = new NodeSpec(
                self,
                "",
                "",
                ControllerConfig.createDefault(List.of(voter)),
                JournalConfig.createSmall(1, 1 << 20),
                StoreConfig.createDefault(1 << 20),
                HistoryConfig.createDefault(1 << 20));
        var resources = new NodeResources(
                name -> {
                    loopNames.add(name);
                    return process.createEventLoop();
                },
                process.getServiceRegistry(),
                disk.attach(process),
                new SimulatedObjectStore(world).createClient(process),
                new SimulatedConsensus(world, List.of(1)).createFactory(1, process),
                process.getWorkers());
        var node = new NodeAssembly(spec, resources, new RecordingListener());
        world.runFor(SETTLING_TIME);
        return node;
    }

    private ClusterStatus fetchStatus() {
        List<Message> results = new ArrayList<>();
        EventLoop loop = world.startProcess("client").createEventLoop();
        loop.execute(() -> new ControllerClient(loop, List.of(ADDRESS))
                .sendRequest(new GetClusterStatus(), SETTLING_TIME.toNanos(), results::add));
        world.runUntil(() -> !results.isEmpty(), SETTLING_TIME);
        return (ClusterStatus) results.getFirst();
    }

    private final class RecordingListener implements NodeAssembly.Listener {
        @Override
        public void onClusterJoined(String clusterId) {
            events.add("joined " + clusterId);
        }

        @Override
        public void onVotersChanged(List<ControllerConfig.Voter> voters) {
            savedVoterLists.add(voters);
        }

        @Override
        public void onJournalProblemChanged(String problem) {
            events.add(problem.isEmpty() ? "journal recovered" : "journal failed");
        }

        @Override
        public void onRefused(TierstreamException cause) {
            throw cause;
        }
    }
}
