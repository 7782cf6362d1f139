package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Replaces a voter of four node processes under load. Nothing is tiered, so the drain has to copy every event. */
@Timeout(300)
class MembershipIT {
    private static final String STREAM_NAME = "fleet";
    private static final int EVENTS_PER_STEP = 2000;

    @Test
    void drainsReplacesAndRemovesVoterUnderLoadAndThenSurvivesAnotherFailure() throws IOException {
        Map<String, String> settings = Map.of(
                "node.roles", "controller,journal,store",
                "journal.capacity", "1GiB",
                "memory.budget", "512MiB",
                "store.warm-up", "false",
                "tiering.window-age", "10m",
                "scaling.automatic", "false");
        try (TemporaryCluster temporaryCluster = TemporaryCluster.start(4, settings)) {
            LocalCluster cluster = temporaryCluster.getCluster();
            var commands = new CommandRunner(cluster.getDirectory(), cluster.getEndpoints());
            Map<String, List<String>> acknowledgedValuesByKey;
            int leaderId;
            try (TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints())) {
                commands.runCommand("stream create " + STREAM_NAME + " --split-at c --split-at e --split-at h");
                var load = new ContinuousLoad(client, STREAM_NAME);
                load.waitForProgress(EVENTS_PER_STEP);
                leaderId = client.getAdmin().getClusterStatus().leaderNodeId();
                int otherVoterId = leaderId % 3 + 1;

                assertThat(commands.runCommand("cluster drain " + leaderId).output())
                        .contains("still a controller voter");
                assertThat(commands.runFailingCommand(2, "cluster drain 4")).contains("nodeId=4 cannot be drained");
                assertThat(commands.runCommand("cluster change-voters --add 4 --remove " + leaderId)
                                .output())
                        .contains(", 4]")
                        .doesNotContain(String.valueOf(leaderId));
                load.waitForProgress(EVENTS_PER_STEP);

                cluster.getNode(leaderId).terminate();
                assertThat(client.getAdmin().getClusterStatus().underReplicatedExtentCount())
                        .isZero();
                commands.runCommand("cluster remove " + leaderId);
                cluster.getNode(otherVoterId).kill();
                load.waitForProgress(EVENTS_PER_STEP);
                acknowledgedValuesByKey = load.stopAndGetValuesByKey();
            }

            assertThat(ContinuousLoad.readValuesByKey(cluster.getEndpoints(), STREAM_NAME))
                    .isEqualTo(acknowledgedValuesByKey);
            JsonNode nodes =
                    commands.runCommand("cluster status --json").parseJson().get("nodes");
            assertThat(nodes)
                    .hasSize(3)
                    .allMatch(node -> node.get("controller_voter").asBoolean()
                            && node.get("id").asInt() != leaderId);
        }
    }
}
