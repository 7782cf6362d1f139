package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five nodes, of which four reach only the controller's leader. The client reaches all of them. */
class StarPartitionTest {
    private static final List<Bytes> KEYS =
            IntStream.range(10, 50).mapToObj(index -> Bytes.ofUtf8("k" + index)).toList();

    @Test
    @ExpectedFailure(bug = "star-partition-stalls-containers", message = "the appends during the partition")
    void appendsWithFiveReplicasCompleteDuringThePartition() {
        ScriptedCluster script = appendDuringPartition(5);

        assertThatCode(script::flushWriter)
                .as("the appends during the partition")
                .doesNotThrowAnyException();
    }

    @Test
    void appendsWithFiveReplicasCompleteAfterThePartition() {
        ScriptedCluster script = appendDuringPartition(5);

        script.world.getNetwork().heal();

        script.assertAllEventsStored();
    }

    @Test
    void appendsWithThreeReplicasCompleteDuringThePartition() {
        appendDuringPartition(3).assertAllEventsStored();
    }

    private static ScriptedCluster appendDuringPartition(int replicationFactor) {
        var script = new ScriptedCluster(1, 5, replicationFactor, StreamConfig.DEFAULT, KEYS);
        script.appendKeys(KEYS);
        script.flushWriter();
        List<Address> addresses = new ArrayList<>(script.cluster.getAddresses());
        addresses.remove(script.cluster.getConsensus().getLeaderId() - 1);
        for (int index = 1; index < addresses.size(); index++) {
            script.world.getNetwork().partition(addresses.subList(0, index), List.of(addresses.get(index)));
        }
        script.appendKeys(KEYS);
        script.world.runFor(Duration.ofSeconds(25));
        return script;
    }
}
