package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.kafka.admin.ConfigRequests;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.OffsetQueries;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters that answer have no leader, and may have missed the deletion and re-creation of the topic. */
class LaggingVoterTest {
    private static final String GROUP_ID = "readers";
    private static final int LISTENER_WITH_LAYOUT = 0;
    private static final int LISTENER_WITHOUT_LAYOUT = 1;
    private static final Duration RETENTION = Duration.ofHours(1);

    @ParameterizedTest
    @ValueSource(ints = {LISTENER_WITH_LAYOUT, LISTENER_WITHOUT_LAYOUT})
    void keepsAnAcknowledgedCommit(int listenerIndex) {
        SimulatedListeners listeners = startOutage(true);

        CompletableFuture<Short> errorCode = commitOffset(listeners, listenerIndex, 3);
        endOutage(listeners);

        assertThat(listeners.awaitResult(errorCode)).isZero();
        assertThat(fetchOffset(listeners, listenerIndex, TOPIC)).isEqualTo(3);
    }

    @Test
    void successiveCommitsDoNotEachWaitForTheQuorum() {
        SimulatedListeners listeners = startOutage(true);

        assertThat(measureCommits(listeners, TOPIC)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void commitsWithoutAQuorumAndTheContainerOfTheFirstPartition() {
        var listeners = new SimulatedListeners(1, false);
        String topic = startOutageOfFirstPartition(listeners, 5);

        assertThat(measureCommits(listeners, topic)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void fetchesAnOffsetWhileAnotherTopicOfTheGroupIsUnavailable() {
        var listeners = new SimulatedListeners(1, false);
        startOutageOfFirstPartition(listeners, 1);

        assertThat(fetchOffset(listeners, LISTENER_WITH_LAYOUT, TOPIC)).isEqualTo(2);
    }

    @Test
    void acknowledgesAppendsAndCommitsOfOpenClientsDuringTheOutage() {
        SimulatedListeners listeners = startOutage(true);

        for (int sequence = 4; sequence < 7; sequence++) {
            assertThat(listeners.awaitResult(listeners.sendBatch(LISTENER_WITH_LAYOUT, 0, sequence, List.of(sequence))))
                    .isEqualTo(Errors.NONE);
            listeners.world.runFor(Duration.ofSeconds(5));
        }
        assertThat(listeners.awaitResult(commitOffset(listeners, LISTENER_WITH_LAYOUT, 7)))
                .isZero();
    }

    @Test
    void listsTheEndOffsetOfATopicThatReplacedAnOrderedStream() {
        SimulatedListeners listeners = startOutage(false);
        var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(partition))));

        var response = listeners.callListener(
                LISTENER_WITHOUT_LAYOUT, context -> new OffsetQueries(context).listOffsets(request));
        endOutage(listeners);

        assertThat(listeners
                        .awaitResult(response)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .offset())
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void describesTheGroupsOfTheCurrentTopic(boolean allTopics) {
        SimulatedListeners listeners = startOutage(false);

        var groups = listeners.callListener(LISTENER_WITHOUT_LAYOUT, context -> {
            var query = new KafkaGroupQuery(context.getCluster());
            return allTopics ? query.describeAllGroups(10) : query.describeGroups(TOPIC);
        });
        endOutage(listeners);

        assertThat(listeners.awaitResult(groups)).hasSize(1);
    }

    @Test
    void describesTheConfigurationOfTheCurrentTopic() {
        SimulatedListeners listeners = startOutage(true);
        var request = new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(TOPIC)
                        .setConfigurationKeys(List.of("retention.ms"))));

        var response = listeners.callListener(
                LISTENER_WITHOUT_LAYOUT, context -> new ConfigRequests(context).describeConfigs(request));
        endOutage(listeners);

        assertThat(listeners
                        .awaitResult(response)
                        .results()
                        .getFirst()
                        .configs()
                        .getFirst()
                        .value())
                .isEqualTo(String.valueOf(RETENTION.toMillis()));
    }

    /** The current topic has 4 records and a commit at offset 2. */
    private static SimulatedListeners startOutage(boolean deletedTopicPartitioned) {
        var listeners = new SimulatedListeners(1, deletedTopicPartitioned);
        var consensus = listeners.cluster.getConsensus();
        int laggingId = consensus.getLeaderId() % 3 + 1;
        listeners.world.runFor(Duration.ofSeconds(2)); // Every voter applies the first creation.
        consensus.setPortClosed(laggingId, true);
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(
                TOPIC, StreamConfig.DEFAULT.withPartitions(1).withRetention(RETENTION.toMillis(), 0), List.of()));
        listeners.awaitResult(listeners.sendBatch(LISTENER_WITH_LAYOUT, 0, 0, List.of(0, 1, 2, 3)));
        listeners.awaitResult(commitOffset(listeners, LISTENER_WITH_LAYOUT, 2));
        listeners.cluster.getVoters().stream()
                .filter(voter -> voter.getNodeId() != laggingId)
                .forEach(voter -> consensus.setAwaitedCondition(voter.getNodeId(), "a restart"));
        listeners.world.runFor(Duration.ofSeconds(10));
        return listeners;
    }

    /** Returns a new topic after killing the owner of its partition 0 and the quorum. The group has offset 2 in it and in {@code TOPIC}. */
    private static String startOutageOfFirstPartition(SimulatedListeners listeners, int partitionCount) {
        var view = listeners.awaitResult(listeners.client.fetchView(SimulatedListeners.TIMEOUT));
        var requiredAddresses = List.of(
                view.findOwnerAddress(0), listeners.cluster.getAddresses().get(LISTENER_WITH_LAYOUT));
        var ownerAddress = requiredAddresses.getFirst();
        String newTopic = "";
        for (int index = 0; requiredAddresses.contains(ownerAddress); index++) {
            assertThat(index).isLessThan(20);
            newTopic = "other-" + index;
            var layout = listeners.awaitResult(listeners.admin.createStream(
                    newTopic, StreamConfig.DEFAULT.withPartitions(partitionCount), List.of()));
            ownerAddress = view.findOwnerAddress(layout.segments().getFirst().containerId());
        }
        for (String topic : List.of(TOPIC, newTopic)) {
            assertThat(listeners.awaitResult(commitOffset(listeners, LISTENER_WITH_LAYOUT, topic, 2)))
                    .isZero();
        }
        var consensus = listeners.cluster.getConsensus();
        consensus
                .getVoterIds()
                .forEach(nodeId -> consensus.setAwaitedCondition(nodeId, nodeId == 1 ? "" : "a restart"));
        listeners.cluster.findNode(ownerAddress).getProcess().kill();
        listeners.world.runFor(Duration.ofSeconds(10));
        return newTopic;
    }

    /** Returns the simulated duration of 40 successive commits. */
    private static Duration measureCommits(SimulatedListeners listeners, String topic) {
        long startNanos = listeners.world.getNanos();
        for (int count = 0; count < 40; count++) {
            assertThat(listeners.awaitResult(commitOffset(listeners, LISTENER_WITH_LAYOUT, topic, 3)))
                    .isZero();
        }
        return Duration.ofNanos(listeners.world.getNanos() - startNanos);
    }

    private static long fetchOffset(SimulatedListeners listeners, int listenerIndex, String topic) {
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0))));
        var response = listeners.awaitResult(listeners.callListener(
                listenerIndex, context -> createOffsets(context).fetchOffsets(request, ClientKind.JAVA)));
        return response.topics().getFirst().partitions().getFirst().committedOffset();
    }

    /** Restores the quorum after the lagging voter has answered the pending requests. */
    private static void endOutage(SimulatedListeners listeners) {
        listeners.world.runFor(Duration.ofSeconds(5));
        var consensus = listeners.cluster.getConsensus();
        consensus.getVoterIds().forEach(nodeId -> consensus.setAwaitedCondition(nodeId, ""));
    }

    private static CompletableFuture<Short> commitOffset(SimulatedListeners listeners, int listenerIndex, long offset) {
        return commitOffset(listeners, listenerIndex, TOPIC, offset);
    }

    private static CompletableFuture<Short> commitOffset(
            SimulatedListeners listeners, int listenerIndex, String topicName, long offset) {
        var topic = new OffsetCommitRequestTopic()
                .setName(topicName)
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
        var request = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
        return listeners
                .callListener(listenerIndex, context -> createOffsets(context).commitOffsets(request, ChangeGuard.NONE))
                .thenApply(response ->
                        response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private static CommittedOffsets createOffsets(TokenContext context) {
        return new CommittedOffsets(context, new GroupCoordinator(context));
    }
}
