package io.tierstream.cli;

import io.tierstream.protocol.model.StreamConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class KafkaContractIT extends KafkaContract {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private static final StreamConfig CONFIG = StreamConfig.DEFAULT.withPartitions(1);

    @Test
    void storesAJavaBatchTwiceInAnOrderedStreamOnlyAfterADeliveryTimeout() throws Exception {
        CLUSTER.getClient().getAdmin().createStream("ordered-expired", StreamConfig.DEFAULT, List.of());
        CLUSTER.getClient().getAdmin().createStream("ordered-retried", StreamConfig.DEFAULT, List.of());

        checkDuplicateAfterDeliveryTimeout("ordered-expired");
        checkRetriesWithinDeliveryTimeout("ordered-retried");
    }

    @Override
    KafkaClients getClients() {
        return KafkaClients.of(CLUSTER);
    }

    @Override
    void createTopic(String name) {
        CLUSTER.getClient().getAdmin().createStream(name, CONFIG, List.of());
    }

    @Override
    void createTopicWithQuota(String name) {
        CLUSTER.getClient().getAdmin().createStream(name, CONFIG.withQuota(QUOTA_BYTES_PER_SECOND), List.of());
    }

    @Override
    void deleteTopic(String name) {
        CLUSTER.getClient().getAdmin().deleteStream(name);
    }

    @Override
    void killLeader() throws Exception {
        CLUSTER.getCluster().getNode(3).kill();
    }
}
