package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.backend.Backend;
import io.tierstream.kafka.backend.KafkaErrors;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/** Serves CreateTopics, DeleteTopics and DescribeConfigs. A topic is a partitioned stream. */
public record TopicRequests(Backend backend) {
    private static final String RETENTION = "retention.ms";
    private static final String RETENTION_BYTES = "retention.bytes";
    private static final String CLEANUP_POLICY = "cleanup.policy";
    private static final String TIMESTAMP_TYPE = "message.timestamp.type";
    private static final int DEFAULT_PARTITION_COUNT = 1;

    /** The settings that have only one valid value. */
    private static final Map<String, String> FIXED_SETTINGS =
            new TreeMap<>(Map.of(CLEANUP_POLICY, "delete", TIMESTAMP_TYPE, "CreateTime"));

    /** Tuning of a Kafka broker's replicas and files, which has no effect on what clients see here. */
    private static final Set<String> IGNORED_SETTINGS = Set.of(
            "min.insync.replicas",
            "unclean.leader.election.enable",
            "leader.replication.throttled.replicas",
            "follower.replication.throttled.replicas",
            "flush.messages",
            "flush.ms",
            "segment.bytes",
            "segment.ms",
            "segment.jitter.ms",
            "segment.index.bytes",
            "index.interval.bytes",
            "file.delete.delay.ms",
            "preallocate",
            "compression.type",
            "compression.gzip.level",
            "compression.lz4.level",
            "compression.zstd.level");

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

    public CompletableFuture<DescribeConfigsResponseData> describeConfigs(DescribeConfigsRequestData request) {
        return Futures.collectResults(
                        request.resources().stream().map(this::describeResource).toList())
                .thenApply(results -> new DescribeConfigsResponseData().setResults(results));
    }

    private CompletableFuture<?> createTopic(CreatableTopic topic, boolean validateOnly, ChangeGuard guard) {
        StreamConfig config;
        try {
            Topic.validate(topic.name());
            config = parseConfig(topic);
        } catch (ApiException exception) {
            return failedFuture(exception);
        }
        if (!validateOnly) {
            return new AdminOperations(backend.getCluster(), guard).createStream(topic.name(), config, List.of());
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

    static StreamConfig parseConfig(CreatableTopic topic) {
        if (!topic.assignments().isEmpty()) {
            throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
                    "the controller assigns partitions; pass only their number");
        }
        int partitionCount = topic.numPartitions() == -1 ? DEFAULT_PARTITION_COUNT : topic.numPartitions();
        if (partitionCount < 1 || partitionCount > Partitions.MAX_COUNT) {
            throw Errors.INVALID_PARTITIONS.exception(
                    "partitions=%d is outside the range [1, %d]".formatted(partitionCount, Partitions.MAX_COUNT));
        }
        long retentionMillis = 0;
        long partitionBytes = 0;
        for (CreatableTopicConfig setting : topic.configs()) {
            String fixedValue = FIXED_SETTINGS.get(setting.name());
            if (setting.name().equals(RETENTION)) {
                retentionMillis = parseLimit(setting);
            } else if (setting.name().equals(RETENTION_BYTES)) {
                partitionBytes = parseLimit(setting);
            } else if (fixedValue != null && !fixedValue.equals(setting.value())) {
                throw Errors.INVALID_CONFIG.exception("%s=%s is not supported; the only value is %s"
                        .formatted(setting.name(), setting.value(), fixedValue));
            } else if (fixedValue == null && !IGNORED_SETTINGS.contains(setting.name())) {
                throw Errors.INVALID_CONFIG.exception(
                        "the topic setting %s is not supported".formatted(setting.name()));
            }
        }
        if (partitionBytes > 0 && partitionCount > 1) {
            throw Errors.INVALID_CONFIG.exception(
                    ("%s=%d needs partitions=1, not %d: a size limit expires the oldest records of all partitions, also of those below"
                                    + " that size; use %s, or limit the whole topic with `tierstream stream update %s --retention-size`")
                            .formatted(RETENTION_BYTES, partitionBytes, partitionCount, RETENTION, topic.name()));
        }
        return StreamConfig.DEFAULT
                .withRetention(retentionMillis, partitionBytes)
                .withPartitions(partitionCount);
    }

    /** Returns 0, which means no limit here, for Kafka's -1. */
    private static long parseLimit(CreatableTopicConfig setting) {
        String value = String.valueOf(setting.value()).strip();
        if (!value.matches("-1|[1-9][0-9]{0,13}")) {
            throw Errors.INVALID_CONFIG.exception(
                    "%s=%s must be -1, or a positive integer of at most 14 digits".formatted(setting.name(), value));
        }
        return Math.max(Long.parseLong(value), 0);
    }

    private static String formatLimit(long limit) {
        return String.valueOf(limit == 0 ? -1 : limit);
    }

    private CompletableFuture<DescribeConfigsResult> describeResource(DescribeConfigsResource resource) {
        var result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return completedFuture(result);
        }
        return convertOutcome(backend.getCluster()
                        .fetchCurrentLayout(resource.resourceName(), false)
                        .thenAccept(layout -> {
                            StreamConfig config = layout.stream().config();
                            Map<String, String> settings = new TreeMap<>(FIXED_SETTINGS);
                            settings.put(RETENTION, formatLimit(config.retentionMillis()));
                            // Several partitions share the limit, so that none is sure to keep a part of it.
                            if (config.retentionBytes() == 0 || layout.stream().countPartitions() == 1) {
                                settings.put(RETENTION_BYTES, formatLimit(config.retentionBytes()));
                            }
                            if (resource.configurationKeys() != null
                                    && !resource.configurationKeys().isEmpty()) {
                                settings.keySet().retainAll(resource.configurationKeys());
                            }
                            settings.forEach((name, value) -> result.configs()
                                    .add(new DescribeConfigsResourceResult()
                                            .setName(name)
                                            .setValue(value)
                                            .setReadOnly(true)
                                            .setConfigSource((FIXED_SETTINGS.containsKey(name) || value.equals("-1")
                                                            ? DescribeConfigsResponse.ConfigSource.DEFAULT_CONFIG
                                                            : DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG)
                                                    .id())));
                        }))
                .thenApply(error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }

    private static CompletableFuture<ApiError> convertOutcome(CompletableFuture<?> outcome) {
        return outcome.handle((_, failure) -> {
            ApiError error = failure == null ? ApiError.NONE : KafkaErrors.convertTopicError(failure);
            return error.is(Errors.NOT_LEADER_OR_FOLLOWER)
                    ? new ApiError(Errors.REQUEST_TIMED_OUT, error.message())
                    : error;
        });
    }
}
