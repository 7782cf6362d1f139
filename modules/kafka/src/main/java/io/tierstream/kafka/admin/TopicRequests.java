package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.admin.StreamChange;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Serves CreateTopics, DeleteTopics and CreatePartitions. A topic that a Kafka client creates is a partitioned stream. */
public record TopicRequests(TokenContext context) {
    public CompletableFuture<CreateTopicsResponseData> createTopics(
            CreateTopicsRequestData request, ChangeGuard guard) {
        var response = new CreateTopicsResponseData();
        var topicGuard = new TopicChangeGuard(guard);
        return Futures.collectResults(request.topics().stream()
                        .map(topic -> describeCreation(topic, request.validateOnly(), topicGuard))
                        .toList())
                .thenApply(results -> response.setTopics(new CreatableTopicResultCollection(results)));
    }

    private CompletableFuture<CreatableTopicResult> describeCreation(
            CreatableTopic topic, boolean validateOnly, ChangeGuard guard) {
        var result = new CreatableTopicResult().setName(topic.name());
        return convertOutcome(createTopic(topic, validateOnly, guard)
                        .thenAccept(stream -> result.setTopicId(TopicIds.getId(stream))
                                .setNumPartitions(stream.countPartitions())
                                .setReplicationFactor((short) 1)
                                .setConfigs(ConfigRequests.describeTopic(stream).values().stream()
                                        .map(entry -> new CreatableTopicConfigs()
                                                .setName(entry.name())
                                                .setValue(entry.value())
                                                .setConfigSource(entry.configSource()))
                                        .toList())))
                .thenApply(error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }

    public CompletableFuture<DeleteTopicsResponseData> deleteTopics(
            DeleteTopicsRequestData request, ChangeGuard guard) {
        var admin = new AdminOperations(context.getCluster(), new TopicChangeGuard(guard));
        List<DeleteTopicState> topics = Stream.concat(
                        request.topicNames().stream().map(name -> new DeleteTopicState().setName(name)),
                        request.topics().stream())
                .distinct()
                .toList();
        CompletableFuture<Map<Uuid, StreamInfo>> streams = topics.stream().allMatch(topic -> topic.name() != null)
                ? completedFuture(Map.of())
                : TopicIds.listStreams(context);
        return Futures.collectResults(topics.stream()
                        .map(topic -> deleteTopic(topic, streams, admin))
                        .toList())
                .thenApply(results ->
                        new DeleteTopicsResponseData().setResponses(new DeletableTopicResultCollection(results)));
    }

    public CompletableFuture<CreatePartitionsResponseData> createPartitions(
            CreatePartitionsRequestData request, ChangeGuard guard) {
        var topicGuard = new TopicChangeGuard(guard);
        return Futures.collectResults(request.topics().stream()
                        .map(topic -> convertOutcome(changeTopic(
                                        topic.name(),
                                        request.validateOnly(),
                                        topicGuard,
                                        layout -> new StreamChange(parsePartitions(topic, layout))))
                                .thenApply(error -> new CreatePartitionsTopicResult()
                                        .setName(topic.name())
                                        .setErrorCode(error.error().code())
                                        .setErrorMessage(error.message())))
                        .toList())
                .thenApply(results -> new CreatePartitionsResponseData().setResults(results));
    }

    /** Makes the change that {@code planner} computes from the current layout. With {@code validateOnly}, it only computes it. */
    CompletableFuture<?> changeTopic(
            String name, boolean validateOnly, ChangeGuard guard, Function<Layout, StreamChange> planner) {
        var admin = new AdminOperations(context.getCluster(), guard);
        return validateOnly
                ? admin.getLayout(name).thenCompose(layout -> {
                    TopicOptions topic = planner.apply(layout).topic();
                    checkAdminRight(name);
                    return topic.hasPartitions()
                            ? admin.checkPartitionChange(layout.stream(), topic).thenApply(_ -> layout)
                            : completedFuture(layout);
                })
                : admin.updateStream(name, planner);
    }

    /** The controller checks the right for a change, but sees no validation. */
    private void checkAdminRight(String topic) {
        if (!context.getTokenInfo().allows(Right.ADMIN, topic)) {
            throw Errors.TOPIC_AUTHORIZATION_FAILED.exception(
                    "the token lacks the admin right for topic='%s'".formatted(topic));
        }
    }

    private static TopicOptions parsePartitions(CreatePartitionsTopic topic, Layout layout) {
        StreamInfo stream = layout.stream();
        if (topic.count() <= stream.countPartitions()) {
            throw Errors.INVALID_PARTITIONS.exception("partitions=%d must exceed the %d of topic='%s'"
                    .formatted(topic.count(), stream.countPartitions(), topic.name()));
        }
        if (topic.assignments() != null) {
            throw createAssignmentException();
        }
        if (stream.config().isPartitioned()) {
            throw Errors.POLICY_VIOLATION.exception(
                    ("topic='%s' has routing=PARTITIONED, whose keys would lose their order in other"
                                    + " partitions; a stream with routing=HASHED can get more")
                            .formatted(topic.name()));
        }
        TopicSettings.of(stream).checkSizeLimit(topic.name(), topic.count());
        TopicOptions partitions = TopicOptions.ofPartitionCount(topic.count())
                .divideSegments(stream.config().routing(), layout.segments());
        var _ = partitions.changeTopic(stream.config().routing(), stream.getTopic()); // Checks the limits.
        return partitions;
    }

    private static ApiException createAssignmentException() {
        return Errors.INVALID_REPLICA_ASSIGNMENT.exception("the controller assigns partitions; pass only their number");
    }

    /** With {@code validateOnly}, the result has the id 0. */
    CompletableFuture<StreamInfo> createTopic(CreatableTopic topic, boolean validateOnly, ChangeGuard guard) {
        TopicSettings settings;
        StreamConfig config;
        try {
            Topic.validate(topic.name());
            settings = parseSettings(topic);
            config = parseConfig(topic, Math.max(context.getConfig().automaticPartitionCount(), 1));
        } catch (ApiException exception) {
            return failedFuture(exception);
        }
        var options = new TopicOptions(List.of(), 0, settings.selectStored());
        if (!validateOnly) {
            return new AdminOperations(context.getCluster(), guard)
                    .createStream(topic.name(), config, List.of(), options)
                    .thenApply(Layout::stream);
        }
        return context.getCluster().fetchCurrentLayout(topic.name(), false).handle((_, error) -> {
            checkAdminRight(topic.name());
            if (error == null) {
                throw Errors.TOPIC_ALREADY_EXISTS.exception("topic='%s' already exists".formatted(topic.name()));
            } else if (!Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)) {
                throw Failures.unwrapError(error);
            }
            return new StreamInfo(0, topic.name(), config, 0, 0, options.createTopic(config.routing(), List.of()));
        });
    }

    private CompletableFuture<DeletableTopicResult> deleteTopic(
            DeleteTopicState topic, CompletableFuture<Map<Uuid, StreamInfo>> streams, AdminOperations admin) {
        var result = new DeletableTopicResult().setName(topic.name()).setTopicId(topic.topicId());
        CompletableFuture<Void> deletion;
        if (topic.name() == null) {
            deletion = streams.thenCompose(streamsById -> {
                StreamInfo stream = streamsById.get(topic.topicId());
                if (stream == null) {
                    throw Errors.UNKNOWN_TOPIC_ID.exception("topic id=%s does not exist".formatted(topic.topicId()));
                }
                result.setName(stream.name());
                return admin.deleteStream(stream);
            });
        } else if (topic.topicId().equals(Uuid.ZERO_UUID)) {
            deletion = admin.deleteStream(topic.name());
        } else {
            deletion = failedFuture(Errors.INVALID_REQUEST.exception("pass either the name of a topic or its id"));
        }
        return convertOutcome(deletion.thenRun(() -> context.getLayouts().removeLayout(result.name())))
                .thenApply(error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }

    static StreamConfig parseConfig(CreatableTopic topic, int defaultPartitionCount) {
        if (!topic.assignments().isEmpty()) {
            throw createAssignmentException();
        }
        int partitionCount = topic.numPartitions() == -1 ? defaultPartitionCount : topic.numPartitions();
        if (partitionCount < 1 || partitionCount > Partitions.MAX_COUNT) {
            throw Errors.INVALID_PARTITIONS.exception(
                    "partitions=%d is outside the range [1, %d]".formatted(partitionCount, Partitions.MAX_COUNT));
        }
        TopicSettings settings = parseSettings(topic);
        settings.checkSizeLimit(topic.name(), partitionCount);
        return StreamConfig.DEFAULT
                .withRetention(
                        settings.getLimit(TopicSettings.RETENTION), settings.getLimit(TopicSettings.RETENTION_BYTES))
                .withPartitions(partitionCount);
    }

    private static TopicSettings parseSettings(CreatableTopic topic) {
        SortedMap<String, String> values = new TreeMap<>();
        topic.configs().forEach(setting -> values.put(setting.name(), setting.value()));
        return new TopicSettings(values);
    }

    static CompletableFuture<ApiError> convertOutcome(CompletableFuture<?> outcome) {
        return outcome.handle((_, failure) -> {
            ApiError error = failure == null ? ApiError.NONE : KafkaErrors.convertTopicError(failure);
            return error.is(Errors.NOT_LEADER_OR_FOLLOWER)
                    ? new ApiError(Errors.REQUEST_TIMED_OUT, error.message())
                    : error;
        });
    }
}
