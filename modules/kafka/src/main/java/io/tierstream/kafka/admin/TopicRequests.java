package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.backend.Backend;
import io.tierstream.kafka.backend.KafkaErrors;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Serves CreateTopics and DeleteTopics. A topic that a Kafka client creates is a partitioned stream. */
public record TopicRequests(Backend backend) {
    public CompletableFuture<CreateTopicsResponseData> createTopics(
            CreateTopicsRequestData request, ChangeGuard guard) {
        var response = new CreateTopicsResponseData();
        var topicGuard = new TopicChangeGuard(guard);
        return Futures.collectResults(request.topics().stream()
                        .map(topic -> convertOutcome(createTopic(topic, request.validateOnly(), topicGuard))
                                .thenApply(error -> new CreatableTopicResult()
                                        .setName(topic.name())
                                        .setErrorCode(error.error().code())
                                        .setErrorMessage(error.message())))
                        .toList())
                .thenApply(results -> response.setTopics(new CreatableTopicResultCollection(results)));
    }

    public CompletableFuture<DeleteTopicsResponseData> deleteTopics(
            DeleteTopicsRequestData request, ChangeGuard guard) {
        var topicGuard = new TopicChangeGuard(guard);
        return Futures.collectResults(request.topicNames().stream()
                        .distinct()
                        .map(name -> convertOutcome(deleteTopic(name, topicGuard))
                                .thenApply(error -> new DeletableTopicResult()
                                        .setName(name)
                                        .setErrorCode(error.error().code())))
                        .toList())
                .thenApply(results ->
                        new DeleteTopicsResponseData().setResponses(new DeletableTopicResultCollection(results)));
    }

    CompletableFuture<?> createTopic(CreatableTopic topic, boolean validateOnly, ChangeGuard guard) {
        TopicSettings settings;
        StreamConfig config;
        try {
            Topic.validate(topic.name());
            settings = parseSettings(topic);
            config = parseConfig(topic, Math.max(backend.getConfig().automaticPartitionCount(), 1));
        } catch (ApiException exception) {
            return failedFuture(exception);
        }
        if (!validateOnly) {
            return new AdminOperations(backend.getCluster(), guard)
                    .createStream(
                            topic.name(), config, List.of(), new TopicOptions(List.of(), 0, settings.selectStored()));
        }
        return backend.getCluster().fetchCurrentLayout(topic.name(), false).handle((_, error) -> {
            if (error == null) {
                throw Errors.TOPIC_ALREADY_EXISTS.exception("topic='%s' already exists".formatted(topic.name()));
            } else if (!Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)) {
                throw Failures.unwrapError(error);
            }
            return config;
        });
    }

    private CompletableFuture<?> deleteTopic(String name, ChangeGuard guard) {
        return new AdminOperations(backend.getCluster(), guard)
                .deleteStream(name)
                .thenRun(() -> backend.getLayouts().removeLayout(name));
    }

    static StreamConfig parseConfig(CreatableTopic topic, int defaultPartitionCount) {
        if (!topic.assignments().isEmpty()) {
            throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
                    "the controller assigns partitions; pass only their number");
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
