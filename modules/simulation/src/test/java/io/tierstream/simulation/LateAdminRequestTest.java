package io.tierstream.simulation;

import static io.tierstream.simulation.ScriptedCluster.STREAM_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The network holds a client's change until after its timeout. */
class LateAdminRequestTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    static Stream<Arguments> listCases() {
        return Stream.of(new CreateStream(1, "late", StreamConfig.DEFAULT, List.of()), new SetNodeDraining(1, 4, true))
                .flatMap(request -> Stream.of(Arguments.of(request, false), Arguments.of(request, true)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void doesNotStartAChangeAfterItsTimeout(Message request, boolean afterFirstAnswer) {
        var script = new ScriptedCluster(1, 4, StreamConfig.DEFAULT, List.of());
        int leaderId = script.awaitResult(script.admin.getClusterStatus()).leaderNodeId();
        SimulatedProcess process = script.world.startProcess("operator");
        var client = new ControllerClient(
                process.createEventLoop(), List.of(script.cluster.getAddresses().get(leaderId - 1)));
        script.awaitResult(sendRequest(client, new SetNodeDraining(2, 4, false))); // Opens the connection.

        Runnable cutLink =
                () -> script.world.getNetwork().partition(List.of(process.getAddress()), script.cluster.getAddresses());
        var firstAnswer = new CompletableFuture<Message>();
        firstAnswer.thenRun(cutLink);
        script.world.getNetwork().addObserver((_, destination, _, message) -> {
            if (destination.equals(process.getAddress())) {
                firstAnswer.complete(message);
            }
        });
        if (!afterFirstAnswer) {
            cutLink.run();
        }
        assertThat(script.awaitResult(sendRequest(client, request))).isInstanceOf(Failure.class);
        script.world.getNetwork().heal();
        script.world.runFor(Duration.ofSeconds(30));

        assertThat(script.awaitResult(script.admin.listStreams()))
                .extracting(StreamInfo::name)
                .containsExactly(STREAM_NAME);
        var status = script.awaitResult(script.admin.getClusterStatus());
        assertThat(status.drains()).isEmpty();
        assertThat(status.view().members()).allMatch(member -> member.state() == NodeState.UP);
    }

    private static CompletableFuture<Message> sendRequest(ControllerClient client, Message request) {
        var result = new CompletableFuture<Message>();
        client.sendRequest(request, TIMEOUT.toNanos(), result::complete);
        return result;
    }
}
