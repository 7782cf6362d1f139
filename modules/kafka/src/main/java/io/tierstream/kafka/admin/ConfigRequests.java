package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.StreamUpdate;
import io.tierstream.client.admin.StreamChange;
import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/** Serves DescribeConfigs, AlterConfigs and IncrementalAlterConfigs. Only the settings of topics can be altered. */
public record ConfigRequests(TokenContext context) {
    public CompletableFuture<DescribeConfigsResponseData> describeConfigs(DescribeConfigsRequestData request) {
        return Futures.collectResults(
                        request.resources().stream().map(this::describeResource).toList())
                .thenApply(results -> new DescribeConfigsResponseData().setResults(results));
    }

    /** Replaces all settings of each topic. */
    public CompletableFuture<AlterConfigsResponseData> alterConfigs(
            AlterConfigsRequestData request, ChangeGuard guard) {
        return Futures.collectResults(request.resources().stream()
                        .map(resource -> alterTopic(
                                        resource.resourceType(),
                                        resource.resourceName(),
                                        request.validateOnly(),
                                        guard,
                                        resource.configs().stream()
                                                .map(AlterConfigsRequestData.AlterableConfig::name)
                                                .toList(),
                                        values -> {
                                            values.clear();
                                            resource.configs()
                                                    .forEach(setting -> values.put(setting.name(), setting.value()));
                                        })
                                .thenApply(error -> new AlterConfigsResponseData.AlterConfigsResourceResponse()
                                        .setResourceType(resource.resourceType())
                                        .setResourceName(resource.resourceName())
                                        .setErrorCode(error.error().code())
                                        .setErrorMessage(error.message())))
                        .toList())
                .thenApply(results -> new AlterConfigsResponseData().setResponses(results));
    }

    public CompletableFuture<IncrementalAlterConfigsResponseData> alterConfigsIncrementally(
            IncrementalAlterConfigsRequestData request, ChangeGuard guard) {
        return Futures.collectResults(request.resources().stream()
                        .map(resource -> alterTopic(
                                        resource.resourceType(),
                                        resource.resourceName(),
                                        request.validateOnly(),
                                        guard,
                                        resource.configs().stream()
                                                .map(AlterableConfig::name)
                                                .toList(),
                                        values -> resource.configs().forEach(change -> applyChange(values, change)))
                                .thenApply(
                                        error -> new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                                                .setResourceType(resource.resourceType())
                                                .setResourceName(resource.resourceName())
                                                .setErrorCode(error.error().code())
                                                .setErrorMessage(error.message())))
                        .toList())
                .thenApply(results -> new IncrementalAlterConfigsResponseData().setResponses(results));
    }

    private static void applyChange(Map<String, String> values, AlterableConfig change) {
        OpType operation = OpType.forId(change.configOperation());
        if (operation == OpType.SET) {
            values.put(change.name(), change.value());
        } else if (operation == OpType.DELETE) {
            values.remove(change.name());
        } else if (operation == null || change.value() == null || !change.name().equals(TopicSettings.CLEANUP_POLICY)) {
            throw Errors.INVALID_CONFIG.exception("operation=%s with value=%s does not apply to %s"
                    .formatted(operation, change.value(), change.name()));
        } else {
            Set<String> policies =
                    new LinkedHashSet<>(TopicSettings.splitList(values.getOrDefault(change.name(), "delete")));
            TopicSettings.splitList(change.value())
                    .forEach(operation == OpType.APPEND ? policies::add : policies::remove);
            values.put(change.name(), String.join(",", policies));
        }
    }

    private CompletableFuture<ApiError> alterTopic(
            byte resourceType,
            String name,
            boolean validateOnly,
            ChangeGuard guard,
            List<String> names,
            Consumer<SortedMap<String, String>> change) {
        if (resourceType != ConfigResource.Type.TOPIC.id()) {
            return completedFuture(new ApiError(Errors.INVALID_REQUEST, "only the settings of topics can be altered"));
        }
        return TopicRequests.convertOutcome(new TopicRequests(context)
                .changeTopic(name, validateOnly, guard, layout -> planChange(layout.stream(), names, change)));
    }

    /**
     * It also names limits that the stream has already, since the bucket may lack those of an attempt that has timed out. The size limit
     * of several partitions is no Kafka setting, so it stays unless the request has it among its {@code names}, which removes it.
     */
    private static StreamChange planChange(
            StreamInfo stream, List<String> names, Consumer<SortedMap<String, String>> change) {
        SortedMap<String, String> values =
                new TreeMap<>(TopicSettings.of(stream).values());
        change.accept(values);
        var settings = new TopicSettings(values);
        settings.checkSizeLimit(stream.name(), stream.countPartitions());
        List<Topic.Setting> changes = Stream.concat(
                        stream.getTopic().settings().stream().map(setting -> new Topic.Setting(setting.name(), null)),
                        settings.selectStored().stream())
                .toList();
        long retentionBytes =
                settings.isExpiring() && stream.countPartitions() > 1 && !names.contains(TopicSettings.RETENTION_BYTES)
                        ? stream.config().retentionBytes()
                        : settings.getLimit(TopicSettings.RETENTION_BYTES);
        return new StreamChange(
                new StreamUpdate(null, settings.getLimit(TopicSettings.RETENTION), null, retentionBytes, null),
                new TopicOptions(List.of(), 0, changes));
    }

    private CompletableFuture<DescribeConfigsResult> describeResource(DescribeConfigsResource resource) {
        var result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        Map<String, DescribeConfigsResourceResult> entries = new TreeMap<>();
        CompletableFuture<?> lookup = completedFuture(true);
        if (resource.resourceType() == ConfigResource.Type.TOPIC.id()) {
            lookup = context.getTopicCluster()
                    .fetchCurrentLayout(resource.resourceName(), false)
                    .thenAccept(layout -> entries.putAll(describeTopic(layout.stream())));
        } else if (resource.resourceType() == ConfigResource.Type.BROKER.id()
                && !resource.resourceName().isEmpty()) {
            addEntries(entries, describeBroker(), ConfigSource.STATIC_BROKER_CONFIG, true);
        }
        return TopicRequests.convertOutcome(lookup).thenApply(error -> {
            if (resource.configurationKeys() != null
                    && !resource.configurationKeys().isEmpty()) {
                entries.keySet().retainAll(resource.configurationKeys());
            }
            return result.setConfigs(List.copyOf(entries.values()))
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message());
        });
    }

    static Map<String, DescribeConfigsResourceResult> describeTopic(StreamInfo stream) {
        Map<String, DescribeConfigsResourceResult> entries = new TreeMap<>();
        addEntries(entries, TopicSettings.DEFAULTS, ConfigSource.DEFAULT_CONFIG, false);
        if (stream.config().retentionBytes() > 0) {
            entries.remove(TopicSettings.RETENTION_BYTES);
        }
        addEntries(entries, TopicSettings.of(stream).values(), ConfigSource.TOPIC_CONFIG, false);
        return entries;
    }

    /** Returns the defaults that tools read before they create topics. Metadata names one replica for each partition. */
    private Map<String, String> describeBroker() {
        int automaticCount = context.getConfig().automaticPartitionCount();
        return Map.of(
                "auto.create.topics.enable", String.valueOf(automaticCount > 0),
                "num.partitions", String.valueOf(Math.max(automaticCount, 1)),
                "default.replication.factor", "1",
                "min.insync.replicas", "1",
                "delete.topic.enable", "true",
                "log.cleanup.policy", "delete",
                "log.message.timestamp.type", "CreateTime",
                "log.retention.ms", "-1",
                "log.retention.bytes", "-1",
                "message.max.bytes", String.valueOf(Limits.MAX_EVENT_BYTES));
    }

    private static void addEntries(
            Map<String, DescribeConfigsResourceResult> entries,
            Map<String, String> values,
            ConfigSource source,
            boolean readOnly) {
        values.forEach((name, value) -> entries.put(
                name,
                new DescribeConfigsResourceResult()
                        .setName(name)
                        .setValue(value)
                        .setReadOnly(readOnly)
                        .setConfigSource(source.id())));
    }
}
