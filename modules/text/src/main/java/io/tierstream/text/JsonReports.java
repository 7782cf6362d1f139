package io.tierstream.text;

import io.tierstream.client.GroupDescription;
import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.message.ControllerMessage;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The JSON fields of streams and reader groups, for both the command line and HTTP. */
public final class JsonReports {
    public static final String CUT_FIELD = "cut";

    private JsonReports() {}

    public static Map<String, Object> describeStream(StreamDescription description) {
        Map<String, Object> fields = describeSettings(description.stream());
        if (description.stream().config().routing() == Routing.ORDERED) {
            fields.put(
                    "topic_boundaries",
                    description.stream().getTopic().boundaries().stream()
                            .map(Bytes::toString)
                            .toList());
            fields.put(
                    "prefix_topics",
                    description.stream().getTopic().prefixTopics().stream()
                            .map(PrefixTopic::formatDeclaration)
                            .toList());
        }
        fields.put("topic_partition_count", description.stream().countPartitions());
        fields.put("epoch", description.epoch());
        if (description.startTime() != null) {
            fields.put("start_time", description.startTime().toString());
        }
        fields.put("active_segment_count", description.activeSegments().size());
        fields.put("event_count", description.eventCount());
        fields.put("appended_bytes", description.appendedBytes());
        fields.put("untiered_bytes", description.untieredBytes());
        fields.put("stored_bytes", description.storedBytes());
        fields.put(
                "active_segments",
                description.activeSegments().stream()
                        .map(JsonReports::describeSegment)
                        .toList());
        return fields;
    }

    public static Map<String, Object> describeSettings(StreamInfo stream) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", stream.name());
        fields.put("routing", JsonText.formatConstant(stream.config().routing()));
        fields.put("partition_count", stream.config().partitionCount());
        fields.put("segment_target_bytes_per_s", stream.config().segmentTargetBytesPerSecond());
        fields.put("retention_ms", stream.config().retentionMillis());
        fields.put("retention_bytes", stream.config().retentionBytes());
        fields.put("quota_bytes_per_s", stream.config().quotaBytesPerSecond());
        fields.put("priority", JsonText.formatConstant(stream.config().priority()));
        fields.put(
                "columns",
                stream.config().columns().stream().map(DeclaredColumn::toString).toList());
        fields.put("storage", JsonText.formatConstant(stream.config().storage()));
        return fields;
    }

    public static Map<String, @Nullable Object> describeSegment(SegmentInfo segment) {
        Bytes end = segment.range().end();
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("id", segment.segmentId());
        fields.put("container_id", segment.containerId());
        fields.put("start", segment.range().start().toString());
        fields.put("end", end == null ? null : end.toString());
        return fields;
    }

    /** The result has {@code kafka_groups} only if there are any, and a group's lag only if it is in {@code lagsByName}. */
    public static Map<String, Object> describeGroups(
            List<GroupSummary> groups, Map<String, Long> lagsByName, List<KafkaGroupDescription> kafkaGroups) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(
                "groups",
                groups.stream()
                        .map(group -> describeSummary(group, lagsByName.get(group.name())))
                        .toList());
        if (!kafkaGroups.isEmpty()) {
            fields.put(
                    "kafka_groups",
                    kafkaGroups.stream()
                            .map(group -> describeKafkaGroup(group, group.partitions()))
                            .toList());
        }
        return fields;
    }

    private static Map<String, Object> describeSummary(GroupSummary group, @Nullable Long lagEventCount) {
        Map<String, Object> fields = new TreeMap<>(Map.of("name", group.name(), "member_count", group.memberCount()));
        putLag(fields, lagEventCount);
        return fields;
    }

    public static Map<String, Object> describeKafkaGroup(KafkaGroupDescription group) {
        return describeKafkaGroup(group, group.listAllPartitions());
    }

    private static Map<String, Object> describeKafkaGroup(
            KafkaGroupDescription group, List<KafkaGroupDescription.Partition> partitions) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", group.name());
        fields.put("topic", group.streamName());
        fields.put("member_count", group.memberCount());
        putLag(fields, group.getLagEventCount());
        fields.put(
                "partitions",
                partitions.stream().map(JsonReports::describePartition).toList());
        return fields;
    }

    private static Map<String, Object> describePartition(KafkaGroupDescription.Partition partition) {
        Map<String, Object> fields = new TreeMap<>(Map.of(
                "partition", partition.index(),
                "committed_offset", partition.committedOffset(),
                "end_offset", partition.endOffset()));
        putLag(fields, partition.getLagEventCount());
        return fields;
    }

    /** Omits an unknown lag. */
    private static void putLag(Map<String, Object> fields, @Nullable Long lagEventCount) {
        if (lagEventCount != null) {
            fields.put("lag_event_count", lagEventCount);
        }
    }

    public static Map<String, Object> describeGroup(GroupDescription description) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", description.group().name());
        fields.put("lag_event_count", description.lagEventCount());
        fields.put(
                "members",
                description.members().stream()
                        .map(member -> describeMember(description, member))
                        .toList());
        fields.put(
                "segments",
                description.segments().stream()
                        .map(JsonReports::describePosition)
                        .toList());
        fields.put(CUT_FIELD, description.getCut().encodeText());
        return fields;
    }

    public static long countSegments(GroupDescription description, MemberInfo member) {
        return description.segments().stream()
                .filter(segment -> Objects.equals(segment.memberId(), member.memberId()))
                .count();
    }

    private static Map<String, Object> describeMember(GroupDescription description, MemberInfo member) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", member.memberId());
        fields.put("name", member.name());
        fields.put("session_timeout_ms", member.sessionTimeoutMillis());
        fields.put("segment_count", countSegments(description, member));
        return fields;
    }

    private static Map<String, @Nullable Object> describePosition(GroupDescription.Segment segment) {
        Map<String, @Nullable Object> fields =
                describeSegment(segment.position().segment());
        fields.put("offset", segment.position().offset());
        fields.put("lag_event_count", segment.lagEventCount());
        fields.put("member_id", segment.memberId());
        return fields;
    }

    /** Returns the fields {@code healthy} and {@code problems}. */
    public static Map<String, Object> describeHealth(List<Problem> problems) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("healthy", problems.isEmpty());
        fields.put(
                "problems", problems.stream().map(JsonReports::describeProblem).toList());
        return fields;
    }

    /** Returns one line of text. */
    public static String formatProblem(Problem problem) {
        String location = problem.nodeId() == ClusterView.NO_NODE ? "" : " on node " + problem.nodeId();
        return JsonText.formatConstant(problem.code()) + location + ": " + problem.message();
    }

    private static Map<String, @Nullable Object> describeProblem(Problem problem) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("code", JsonText.formatConstant(problem.code()));
        fields.put("node_id", problem.nodeId() == ClusterView.NO_NODE ? null : problem.nodeId());
        fields.put("message", problem.message());
        return fields;
    }

    /** Returns what the controller, containers and drains wait for. */
    public static List<String> listAwaited(ClusterStatus status) {
        List<String> descriptions = new ArrayList<>();
        if (!status.awaited().isEmpty()) {
            descriptions.add("controller: " + status.awaited());
        }
        for (ContainerStatus container : status.containers()) {
            if (!container.awaited().isEmpty()) {
                descriptions.add("container %d: %s".formatted(container.containerId(), container.awaited()));
            }
        }
        for (ControllerMessage.Drain drain : status.drains()) {
            if (!drain.awaited().isEmpty()) {
                descriptions.add("the drain of node %d: %s".formatted(drain.nodeId(), drain.awaited()));
            }
        }
        return descriptions;
    }

    /** {@code acknowledgedCount} includes the duplicates. */
    public static Map<String, Object> describeAppend(long acknowledgedCount, long duplicateCount) {
        Map<String, Object> counts = new LinkedHashMap<>();
        counts.put("acknowledged_count", acknowledgedCount);
        counts.put("appended_count", acknowledgedCount - duplicateCount);
        counts.put("duplicate_count", duplicateCount);
        return counts;
    }
}
