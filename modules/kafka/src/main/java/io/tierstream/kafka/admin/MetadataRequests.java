package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.context.AuthorizedOperations;
import io.tierstream.kafka.context.Brokers;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.SharedQuery;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/** Serves Metadata, DescribeCluster and FindCoordinator.  */
public record MetadataRequests(TokenContext context) {
    private static final int MAX_TOPIC_COUNT = 10_000;
    private static final short FIRST_VERSION_WITH_RELIABLE_EPOCHS = 9;
    private static final short FIRST_VERSION_WITH_ID_LOOKUPS = 12;

    /** The optional fields of a response. Requests for all topics share a response only if these are equal. */
    public record Fields(boolean epochs, boolean clusterOperations, boolean topicOperations) {}

    private record Listings(Map<Fields, SharedQuery<MetadataResponseData>> queries) implements TokenContext.Component {}

    public CompletableFuture<MetadataResponseData> describeCluster(
            MetadataRequestData request, short version, ClientKind clientKind) {
        if (request.topics() != null && request.topics().size() > MAX_TOPIC_COUNT) {
            throw Errors.INVALID_REQUEST.exception("topic count=%d exceeds the limit of %d"
                    .formatted(request.topics().size(), MAX_TOPIC_COUNT));
        }
        if (version < FIRST_VERSION_WITH_ID_LOOKUPS
                && request.topics() != null
                && request.topics().stream().anyMatch(MetadataRequests::isRequestedById)) {
            throw Errors.INVALID_REQUEST.exception("version=%d must request a topic by its name".formatted(version));
        }
        boolean withEpochs = clientKind == ClientKind.JAVA && version >= FIRST_VERSION_WITH_RELIABLE_EPOCHS;
        boolean allTopics =
                request.topics() == null || (version == 0 && request.topics().isEmpty());
        Supplier<CompletableFuture<MetadataResponseData>> query = () -> context.getPeerProbe()
                .selectBrokers()
                .thenCompose(brokers -> describeTopics(request, allTopics, brokers, withEpochs));
        var fields = new Fields(
                withEpochs, request.includeClusterAuthorizedOperations(), request.includeTopicAuthorizedOperations());
        return allTopics
                ? context.getComponent(Listings.class, _ -> new Listings(new HashMap<>()))
                        .queries()
                        .computeIfAbsent(fields, _ -> new SharedQuery<>())
                        .fetchResult(query)
                : query.get();
    }

    private CompletableFuture<MetadataResponseData> describeTopics(
            MetadataRequestData request, boolean allTopics, Brokers brokers, boolean withEpochs) {
        CompletableFuture<List<MetadataResponseTopic>> topics = allTopics
                ? new AdminOperations(context.getCluster())
                        .listStreams()
                        .thenCompose(streams -> Futures.collectResults(streams.stream()
                                .flatMap(stream -> stream.listTopics().stream())
                                .map(stream -> describeStream(stream, brokers, withEpochs))
                                .toList()))
                : describeRequestedTopics(request, brokers, withEpochs);
        return topics.thenApply(results -> {
            checkJoined(brokers);
            var response = new MetadataResponseData()
                    .setClusterId(brokers.view().clusterId())
                    .setControllerId(brokers.chooseBroker(0));
            brokers.nodes()
                    .forEach(node -> response.brokers()
                            .add(new MetadataResponseBroker()
                                    .setNodeId(node.nodeId())
                                    .setHost(node.getExternalAddress().host())
                                    .setPort(node.kafkaPort())
                                    .setRack(node.zone())));
            if (request.includeClusterAuthorizedOperations()) {
                response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(context.getTokenInfo()));
            }
            if (request.includeTopicAuthorizedOperations()) {
                results.stream()
                        .filter(topic -> topic.name() != null)
                        .forEach(topic -> topic.setTopicAuthorizedOperations(
                                AuthorizedOperations.encodeForTopic(context.getTokenInfo(), topic.name())));
            }
            response.topics().addAll(results);
            return response;
        });
    }

    /** As in Kafka, a request with any topic id gets no answer for its names. */
    private CompletableFuture<List<MetadataResponseTopic>> describeRequestedTopics(
            MetadataRequestData request, Brokers brokers, boolean withEpochs) {
        List<Uuid> ids = request.topics().stream()
                .filter(MetadataRequests::isRequestedById)
                .map(MetadataRequestTopic::topicId)
                .distinct()
                .toList();
        if (!ids.isEmpty()) {
            return TopicIds.listStreams(context)
                    .thenCompose(streams -> Futures.collectResults(ids.stream()
                            .map(id -> describeTopicWithId(id, streams.get(id), brokers, withEpochs))
                            .toList()));
        }
        return Futures.collectResults(request.topics().stream()
                .map(MetadataRequestTopic::name)
                .distinct()
                .map(name -> describeTopic(name, brokers, withEpochs)
                        .thenCompose(topic -> request.allowAutoTopicCreation()
                                ? createIfMissing(topic, brokers, withEpochs)
                                : completedFuture(topic)))
                .toList());
    }

    private static boolean isRequestedById(MetadataRequestTopic topic) {
        return topic.name() == null || !topic.topicId().equals(Uuid.ZERO_UUID);
    }

    private CompletableFuture<MetadataResponseTopic> describeTopicWithId(
            Uuid id, @Nullable StreamInfo stream, Brokers brokers, boolean withEpochs) {
        var unknown =
                new MetadataResponseTopic().setName(null).setTopicId(id).setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
        return stream == null
                ? completedFuture(unknown)
                : describeStream(stream, brokers, withEpochs)
                        .thenApply(topic -> topic.errorCode() != Errors.NONE.code()
                                        || topic.topicId().equals(id)
                                ? topic.setTopicId(id)
                                : unknown);
    }

    public CompletableFuture<DescribeClusterResponseData> describeBrokers(DescribeClusterRequestData request) {
        return context.getPeerProbe().selectBrokers().thenApply(brokers -> {
            checkJoined(brokers);
            var response = new DescribeClusterResponseData()
                    .setClusterId(brokers.view().clusterId())
                    .setControllerId(brokers.chooseBroker(0));
            brokers.nodes()
                    .forEach(node -> response.brokers()
                            .add(new DescribeClusterBroker()
                                    .setBrokerId(node.nodeId())
                                    .setHost(node.getExternalAddress().host())
                                    .setPort(node.kafkaPort())
                                    .setRack(node.zone())));
            return request.includeClusterAuthorizedOperations()
                    ? response.setClusterAuthorizedOperations(
                            AuthorizedOperations.encodeForCluster(context.getTokenInfo()))
                    : response;
        });
    }

    private static void checkJoined(Brokers brokers) {
        if (brokers.nodes().isEmpty()) {
            throw Errors.BROKER_NOT_AVAILABLE.exception("the node has not joined its cluster yet");
        }
    }

    public CompletableFuture<FindCoordinatorResponseData> findCoordinator(
            FindCoordinatorRequestData request, ClientKind clientKind) {
        return context.getPeerProbe()
                .selectBrokers()
                .thenApply(brokers -> describeCoordinator(request, clientKind, brokers));
    }

    private static FindCoordinatorResponseData describeCoordinator(
            FindCoordinatorRequestData request, ClientKind clientKind, Brokers brokers) {
        var response =
                new FindCoordinatorResponseData().setNodeId(Brokers.NO_BROKER).setPort(-1);
        if (request.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {

            // librdkafka retries every other code, and the Java client drops the message of this one.
            Errors error = clientKind == ClientKind.JAVA
                    ? Errors.UNSUPPORTED_VERSION
                    : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            return response.setErrorCode(error.code())
                    .setErrorMessage("tierstream does not support transactions; remove transactional.id");
        }
        NodeInfo node = brokers.findNode(brokers.chooseCoordinator(request.key()));
        return node == null
                ? response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code())
                : response.setNodeId(node.nodeId())
                        .setHost(node.getExternalAddress().host())
                        .setPort(node.kafkaPort());
    }

    /** Another client can create the topic first, so the second lookup decides. */
    private CompletableFuture<MetadataResponseTopic> createIfMissing(
            MetadataResponseTopic topic, Brokers brokers, boolean withEpochs) {
        if (topic.errorCode() != Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
                || context.getConfig().automaticPartitionCount() == 0) {
            return completedFuture(topic);
        }
        return new TopicRequests(context)
                .createTopic(new CreatableTopic().setName(topic.name()).setNumPartitions(-1), false, ChangeGuard.NONE)
                .handle((_, _) -> topic.name())
                .thenCompose(name -> describeTopic(name, brokers, withEpochs));
    }

    private CompletableFuture<MetadataResponseTopic> describeStream(
            StreamInfo stream, Brokers brokers, boolean withEpochs) {
        return stream.config().isPartitioned()
                ? describeTopic(stream.name(), brokers, withEpochs)
                : completedFuture(describePartitions(stream, List.of(), brokers, withEpochs));
    }

    /** Prefers the controller's answer, but does not leave a client without leaders while the controller has none. */
    private CompletableFuture<MetadataResponseTopic> describeTopic(String name, Brokers brokers, boolean withEpochs) {
        return context.getLayouts().getRecentLayout(name).handle((layout, error) -> {
            if (error == null) {
                // Without an epoch, a client would not validate its position, so a cached layout has one too.
                return describePartitions(layout.stream(), layout.segments(), brokers, withEpochs);
            }
            Errors code = KafkaErrors.convertTopicError(error).error();
            Errors topicCode = switch (code) {
                case NOT_LEADER_OR_FOLLOWER -> Errors.LEADER_NOT_AVAILABLE;
                case INVALID_REQUEST -> Errors.INVALID_TOPIC_EXCEPTION;
                default -> code;
            };
            return new MetadataResponseTopic().setName(name).setErrorCode(topicCode.code());
        });
    }

    /** The entries are created while the response is encoded, so that a waiting response holds only the shared layout. */
    private MetadataResponseTopic describePartitions(
            StreamInfo stream, List<SegmentInfo> segments, Brokers brokers, boolean withEpochs) {
        int partitionCount = stream.countPartitions();
        int leaderEpoch = withEpochs ? LeaderEpochs.computeEpoch(stream.streamId()) : LeaderEpochs.NONE;

        // A new topic id lets a client accept fewer partitions, and the lower epoch of a cluster which has replaced its
        // own.
        var topic = new MetadataResponseTopic().setName(stream.name()).setTopicId(TopicIds.getId(stream));
        return topic.setPartitions(new AbstractList<>() {
            @Override
            public int size() {
                return partitionCount;
            }

            @Override
            public MetadataResponsePartition get(int partition) {
                Objects.checkIndex(partition, partitionCount);
                int leaderId = stream.config().isPartitioned()
                        ? brokers.chooseLeader(segments.get(partition))
                        : brokers.chooseInTurn(stream.streamId() + partition);
                return new MetadataResponsePartition()
                        .setPartitionIndex(partition)
                        .setLeaderId(leaderId)
                        .setLeaderEpoch(leaderEpoch)
                        .setReplicaNodes(List.of(leaderId))
                        .setIsrNodes(List.of(leaderId));
            }
        });
    }
}
