package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.model.Extent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** All three nodes restart with other settings than those that wrote their journals. */
class ChangedSettingsTest {
    @Test
    void aRaisedReplicationFactorAppliesToEarlierEntries() {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(1, 1 << 20));
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100); // One extent is sealed, and one is not.

        restartNodes(cluster, JournalConfig.createSmall(3, 1 << 20));
        TestOwner owner = cluster.recoverOwner(0);

        assertThat(cluster.getExtents()).extracting(Extent::replicationFactor).containsExactly(3, 3, 3);
        cluster.commitEntries(owner, 5, 100);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.getNode(0).stop();
        assertThat(cluster.recoverOwner(1).recoveredIndex).isEqualTo(15);
    }

    private static void restartNodes(TestCluster cluster, JournalConfig config) {
        cluster.config = config;
        cluster.nodes.forEach(Node::restart);
        cluster.world.runFor(Duration.ofMillis(100));
    }
}
