package io.tierstream.simulation;

import static io.tierstream.simulation.ScriptedCluster.STREAM_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** No stream has a retention, whose polls would keep the containers' append times from following the cluster time back. */
class TruncationByAgeTest {
    private static final List<Bytes> KEYS = List.of(Bytes.ofUtf8("key"));
    private static final Duration JUMP = Duration.ofSeconds(-48);

    private final ScriptedCluster script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, List.of());

    /** The caller is paused between its reading and its request, while the time is set back behind that reading. */
    @Test
    void keepsEventsThatFollowABackwardConfirmation() {
        script.world.runFor(Duration.ofSeconds(60));
        var paused = new AtomicBoolean();
        SimulatedProcess caller = script.world.startProcess("caller");
        script.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Response response
                    && response.body() instanceof ClusterTimeReading
                    && !paused.getAndSet(true)) {
                caller.pause();
            }
        });
        var client = new ClusterClient(caller.createEventLoop(), script.cluster.getAddresses(), Duration.ofMinutes(5));
        var truncation = new AdminOperations(client).truncateStream(STREAM_NAME, Duration.ofSeconds(30));
        script.world.runUntil(paused::get, Duration.ofSeconds(10));
        script.cluster.getNodes().forEach(node -> node.getProcess().jumpWallClock(JUMP));
        script.adminProcess.jumpWallClock(JUMP);
        script.world.runFor(Duration.ofSeconds(5));
        script.awaitResult(script.admin.confirmClocks());
        script.world.runFor(Duration.ofSeconds(3));
        script.appendKeys(KEYS);
        script.flushWriter();
        script.world.runFor(Duration.ofSeconds(15));

        caller.resume();
        script.awaitResult(truncation);

        assertThat(script.readEvents()).hasSize(KEYS.size());
    }
}
