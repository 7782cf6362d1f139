package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.admin.MetadataRequests;
import io.tierstream.kafka.connection.SupportedApis;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataRequestsTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, true);

    @Test
    void nodeThatReachesNoOtherBrokerNamesAnotherLeaderUntilItDoes() {
        listeners.loops.forEach(MetadataRequestsTest::addAllBrokers);
        int ownerId = fetchLeaderId(0);
        int listenerIndex = ownerId - 1;
        assertThat(fetchLeaderId(listenerIndex)).isEqualTo(ownerId);

        listeners
                .world
                .getNetwork()
                .partition(
                        List.of(listeners.processes.get(listenerIndex).getAddress()), listeners.cluster.getAddresses());
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT);
        assertThat(fetchLeaderId(listenerIndex)).isPositive().isNotEqualTo(ownerId);

        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(10));
        assertThat(fetchLeaderId(listenerIndex)).isEqualTo(ownerId);
    }

    @Test
    void responseHoldsNoObjectForAPartition() {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
        var partitions = listeners
                .awaitResult(sendRequest(0, request))
                .topics()
                .find(TOPIC)
                .partitions();

        assertThat(partitions.getFirst()).isEqualTo(partitions.getFirst()).isNotSameAs(partitions.getFirst());
    }

    @Test
    void requestsForAllTopicsShareAListingThatStartsAfterThem() {
        List<CompletableFuture<MetadataResponseData>> requests = Stream.generate(
                        () -> sendRequest(0, new MetadataRequestData().setTopics(null)))
                .limit(10)
                .toList();

        List<MetadataResponseData> responses = listeners.awaitResult(Futures.collectResults(requests));

        assertThat(responses).allMatch(response -> response.topics().find(TOPIC) != null);
        assertThat(responses.subList(1, 10))
                .allSatisfy(response ->
                        assertThat(response).isSameAs(responses.getLast()).isNotSameAs(responses.getFirst()));
    }

    @Test
    void listsLeaderEpochsOnlyForTheJavaClientAndTopicIdsForAll() {
        var request = new MetadataRequestData().setTopics(null);
        List<CompletableFuture<MetadataResponseData>> requests = Stream.of(
                        ClientKind.OTHER, ClientKind.OTHER, ClientKind.JAVA, ClientKind.JAVA)
                .map(kind -> listeners.callListener(
                        0, context -> new MetadataRequests(context).describeCluster(request, (short) 10, kind)))
                .toList();

        assertThat(listeners.awaitResult(Futures.collectResults(requests)))
                .extracting(response -> response.topics().find(TOPIC))
                .noneMatch(topic -> topic.topicId().equals(Uuid.ZERO_UUID))
                .extracting(topic -> topic.partitions().getFirst().leaderEpoch() > 0)
                .containsExactly(false, false, true, true);
        assertThat(SupportedApis.listVersions(Errors.NONE, new ApiVersionsRequestData())
                        .apiKeys()
                        .find(ApiKeys.METADATA.id)
                        .maxVersion())
                .isEqualTo((short) 12);
    }

    @Test
    void givesTheLeaderEpochWhileTheControllerDoesNotAnswer() {
        int epoch = fetchLeaderEpoch();

        listeners
                .world
                .getNetwork()
                .partition(List.of(listeners.processes.getFirst().getAddress()), listeners.cluster.getAddresses());

        assertThat(fetchLeaderEpoch()).isPositive().isEqualTo(epoch);
    }

    @Test
    void recreatedTopicHasALaterLeaderEpochAfterEachDeclaredLoss() {
        for (int lossCount = 1; lossCount <= 8; lossCount++) {
            int previousEpoch = fetchLeaderEpoch();
            listeners.cluster.getConsensus().setQuorumBlocked(true);
            SimulatedNode lostNode = listeners.cluster.getNodes().get(2);
            listeners.cluster.getNodes().forEach(SimulatedNode::restart);
            lostNode.getProcess().kill();
            CompletableFuture<Void> declaration = listeners.admin.declareNodeLost(lostNode.getNodeId());
            listeners.world.runFor(Duration.ofSeconds(10));
            listeners.cluster.getConsensus().setQuorumBlocked(false);
            listeners.awaitResult(declaration);
            lostNode.start();

            listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
            listeners.awaitResult(
                    listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of()));

            assertThat(fetchLeaderEpoch())
                    .as("the epoch after lossCount=%d", lossCount)
                    .isEqualTo(previousEpoch + 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"-1, 0", "0, " + Long.MAX_VALUE, "1, 0"})
    void endsOnlyTheEpochOfAnotherStream(int epochDifference, long expectedEndOffset) {
        var topic = new OffsetForLeaderTopic().setTopic(TOPIC);
        topic.partitions().add(new OffsetForLeaderPartition().setLeaderEpoch(fetchLeaderEpoch() + epochDifference));
        var request = new OffsetForLeaderEpochRequestData();
        request.topics().add(topic);

        var response = listeners.awaitResult(
                listeners.callListener(0, context -> LeaderEpochs.findEndOffsets(context, request)));

        assertThat(response.topics().find(TOPIC).partitions().getFirst().endOffset())
                .isEqualTo(expectedEndOffset);
    }

    @Test
    void validatesNoPositionWithTheLayoutOfADeletedStream() {
        var topic = new OffsetForLeaderTopic().setTopic(TOPIC);
        topic.partitions().add(new OffsetForLeaderPartition().setLeaderEpoch(fetchLeaderEpoch()));
        var request = new OffsetForLeaderEpochRequestData();
        request.topics().add(topic);
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of()));
        listeners.world.runFor(Duration.ofSeconds(2));
        var network = listeners.world.getNetwork();
        listeners.cluster.getAddresses().forEach(address -> network.blockService(address, Service.CONTROLLER));

        var response = listeners.callListener(0, context -> LeaderEpochs.findEndOffsets(context, request));
        listeners.world.runFor(Duration.ofSeconds(5));
        listeners.cluster.getAddresses().forEach(address -> network.unblockService(address, Service.CONTROLLER));

        assertThat(listeners
                        .awaitResult(response)
                        .topics()
                        .find(TOPIC)
                        .partitions()
                        .getFirst()
                        .endOffset())
                .isZero();
    }

    @Test
    void listsAllTopicsAgainAfterASharedFailure() {
        var request = new MetadataRequestData().setTopics(null);
        listeners
                .world
                .getNetwork()
                .partition(List.of(listeners.processes.getFirst().getAddress()), listeners.cluster.getAddresses());
        var requests = List.of(sendRequest(0, request), sendRequest(0, request));
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT.plusSeconds(5));
        assertThat(requests).allMatch(CompletableFuture::isCompletedExceptionally);

        listeners.world.getNetwork().heal();
        assertThat(listeners.awaitResult(sendRequest(0, request)).topics()).hasSize(1);
    }

    private CompletableFuture<MetadataResponseData> sendRequest(int listenerIndex, MetadataRequestData request) {
        return listeners.callListener(
                listenerIndex,
                context -> new MetadataRequests(context).describeCluster(request, (short) 8, ClientKind.OTHER));
    }

    private static void addAllBrokers(KafkaLoop loop) {
        ClusterView view = loop.getBrokers().view();
        List<Member> members = view.members().stream()
                .map(member -> new Member(
                        new NodeInfo(member.node().nodeId(), 0, member.node().address(), "", List.of(), 0, 9092, null),
                        member.state()))
                .toList();
        loop.setView(new ClusterView(view.clusterId(), view.version(), view.voters(), members, view.containers()));
    }

    private int fetchLeaderEpoch() {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
        return listeners
                .awaitResult(listeners.callListener(
                        0,
                        context -> new MetadataRequests(context).describeCluster(request, (short) 10, ClientKind.JAVA)))
                .topics()
                .find(TOPIC)
                .partitions()
                .getFirst()
                .leaderEpoch();
    }

    private int fetchLeaderId(int listenerIndex) {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
        return listeners
                .awaitResult(sendRequest(listenerIndex, request))
                .topics()
                .find(TOPIC)
                .partitions()
                .getFirst()
                .leaderId();
    }
}
