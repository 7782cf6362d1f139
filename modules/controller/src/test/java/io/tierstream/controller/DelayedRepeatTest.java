package io.tierstream.controller;

import static io.tierstream.controller.TestCluster.toKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ChangeVoters;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An attempt that arrives after its request has completed, and after later requests, changes nothing. */
class DelayedRepeatTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void keepsALaterRetentionAcrossAChangeOfLeader() {
        cluster.createStream("fleet");
        var shorten = cluster.createRetentionRequest("fleet", 1000);
        cluster.callController(shorten);
        cluster.callController(cluster.createRetentionRequest("fleet", 9000));
        cluster.getLeader().process.kill();

        assertThat(cluster.callController(shorten)).isInstanceOf(Layout.class);
        assertThat(cluster.getLayout("fleet").stream().config().retentionMillis())
                .isEqualTo(9000);
    }

    @Test
    void refusesAFirstAttemptAfterALaterUpdateThatChangedNothing() {
        cluster.createStream("fleet");
        var shorten = cluster.createRetentionRequest("fleet", 1000);
        cluster.callController(cluster.createRetentionRequest("fleet", 0));

        assertThat(cluster.callController(shorten))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FENCED));
        assertThat(cluster.getLayout("fleet").stream().config().retentionMillis())
                .isZero();
    }

    @Test
    void refusesAFirstAttemptForAnEarlierStreamOfTheSameName() {
        cluster.createStream("fleet");
        List<Message> requests = List.of(
                cluster.createScaleRequest("fleet", toKeys("m"), List.of()),
                cluster.createRetentionRequest("fleet", 1000));
        deleteStream();
        Layout recreated = cluster.createStream("fleet");

        requests.forEach(cluster::callController);

        assertThat(cluster.getLayout("fleet")).isEqualTo(recreated);
    }

    @Test
    void leavesADeletedStreamDeleted() {
        var create = new CreateStream(11, "fleet", StreamConfig.DEFAULT, List.of());
        cluster.callController(create);
        deleteStream();

        cluster.callController(create);

        assertThat(cluster.callController(new ListStreams(""))).isEqualTo(new Streams(List.of()));
    }

    @Test
    void leavesALaterStreamOfTheSameNameUnchanged() {
        cluster.createStream("fleet");
        List<Message> requests = List.of(
                cluster.createScaleRequest("fleet", toKeys("m"), List.of()),
                cluster.createRetentionRequest("fleet", 1000));
        requests.forEach(cluster::callController);
        deleteStream();
        Layout recreated = cluster.createStream("fleet");

        requests.forEach(cluster::callController);

        assertThat(cluster.getLayout("fleet")).isEqualTo(recreated);
    }

    @Test
    void leavesARevokedTokenRevoked() {
        var create = new CreateToken("gateway", List.of(Permission.CLUSTER_ADMIN), Bytes.wrap(new byte[32]));
        long tokenId =
                ((Tokens) cluster.callController(create)).tokens().getFirst().tokenId();
        var _ = cluster.sendRequest(new RevokeToken(tokenId));
        cluster.world.runFor(Duration.ofSeconds(1));

        cluster.callController(create);

        assertThat(((Tokens) cluster.callController(new ListTokens())).tokens()).hasSize(1);
    }

    @Test
    void leavesACancelledDrainCancelled() {
        TestNode node = cluster.startNode(4);
        cluster.waitForState(node, NodeState.UP);
        var drain = new SetNodeDraining(11, 4, true);
        cluster.callController(drain);
        cluster.callController(new SetNodeDraining(12, 4, false));

        assertThat(cluster.callController(drain)).isEqualTo(new Success());
        cluster.world.runFor(Duration.ofSeconds(2));
        assertThat(cluster.getState(node)).isEqualTo(NodeState.UP);
    }

    @Test
    void repeatsTheRefusalToDeclareANodeLost() {
        TestNode node = cluster.startNode(4);
        cluster.waitForState(node, NodeState.UP);
        var declare = new DeclareNodeLost(11, 4);
        Message refusal = cluster.callController(declare);
        node.process.kill();
        cluster.waitForState(node, NodeState.DOWN);

        assertThat(cluster.callController(declare)).isInstanceOf(Failure.class).isEqualTo(refusal);
        assertThat(cluster.getState(node)).isEqualTo(NodeState.DOWN);
    }

    @Test
    void leavesRemovedVotersRemoved() {
        cluster.waitForState(cluster.startNodeWithVoters(4, 1, 2, 3, 4), NodeState.UP);
        cluster.waitForState(cluster.startNodeWithVoters(5, 1, 2, 3, 5), NodeState.UP);
        var add = new ChangeVoters(11, List.of(4, 5), List.of());
        assertThat(cluster.callController(add)).isEqualTo(new Success());
        cluster.callController(new ChangeVoters(12, List.of(), List.of(4, 5)));

        assertThat(cluster.callController(add)).isEqualTo(new Success());
        assertThat(cluster.getView().voterIds()).containsExactly(1, 2, 3);
    }

    private void deleteStream() {
        cluster.callController(
                new DeleteStream("fleet", cluster.getLayout("fleet").stream().streamId()));
    }
}
