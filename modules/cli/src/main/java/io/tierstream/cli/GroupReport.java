package io.tierstream.cli;

import io.tierstream.cli.output.Output;
import io.tierstream.client.GroupDescription;
import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.text.JsonReports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints reader groups as tables or as JSON. */
final class GroupReport {

    private GroupReport() {}

    static void printList(
            String streamName, List<GroupSummary> groups, List<KafkaGroupDescription> kafkaGroups, boolean json)
            throws IOException {
        if (json) {
            Output.printJson(JsonReports.describeGroups(groups, Map.of(), kafkaGroups));
            return;
        }
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "MEMBERS"));
        groups.forEach(group -> rows.add(List.of(group.name(), group.memberCount())));
        Output.printTable(rows);
        if (!kafkaGroups.isEmpty()) {
            System.out.println();
            printKafkaSummaries(streamName, kafkaGroups);
        }
    }

    static void printKafkaDescription(KafkaGroupDescription group, boolean json) throws IOException {
        if (json) {
            Output.printJson(JsonReports.describeKafkaGroup(group));
            return;
        }
        printKafkaSummaries(group.streamName(), List.of(group));
        System.out.println();
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("PARTITION", "COMMITTED OFFSET", "END OFFSET", "LAG"));
        group.listAllPartitions()
                .forEach(partition -> rows.add(List.of(
                        partition.index(),
                        partition.committedOffset() == KafkaGroupDescription.Partition.NO_OFFSET
                                ? "-"
                                : partition.committedOffset(),
                        partition.endOffset(),
                        Objects.toString(partition.getLagEventCount(), "unknown"))));
        Output.printTable(rows);
    }

    /** The table has a column for the topic only if a group is that of a prefix topic of {@code streamName}. */
    private static void printKafkaSummaries(String streamName, List<KafkaGroupDescription> groups) {
        int columnCount = groups.stream().allMatch(group -> group.streamName().equals(streamName)) ? 3 : 4;
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("KAFKA GROUP", "MEMBERS", "LAG (EVENTS)", "TOPIC"));
        groups.forEach(group -> rows.add(List.of(
                group.name(),
                group.memberCount(),
                Objects.toString(group.getLagEventCount(), "unknown"),
                group.streamName())));
        rows.replaceAll(row -> row.subList(0, columnCount));
        Output.printTable(rows);
    }

    static void printDescription(GroupDescription description, boolean json) throws IOException {
        if (json) {
            Output.printJson(JsonReports.describeGroup(description));
        } else {
            printDescriptionText(description);
        }
    }

    private static void printDescriptionText(GroupDescription description) {
        Output.printTable(List.of(
                List.of("NAME", "MEMBERS", "LAG (EVENTS)"),
                List.of(description.group().name(), description.members().size(), description.lagEventCount())));
        if (!description.members().isEmpty()) {
            System.out.println();
            List<List<Object>> memberRows = new ArrayList<>();
            memberRows.add(List.of("MEMBER", "NAME", "SEGMENTS"));
            for (MemberInfo member : description.members()) {
                memberRows.add(
                        List.of(member.memberId(), member.name(), JsonReports.countSegments(description, member)));
            }
            Output.printTable(memberRows);
        }
        System.out.println();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        rows.add(Arrays.asList("SEGMENT", "OFFSET", "LAG", "MEMBER", "RANGE"));
        for (GroupDescription.Segment segment : description.segments()) {
            SegmentPosition position = segment.position();
            rows.add(Arrays.asList(
                    position.getSegmentId(),
                    position.offset(),
                    segment.lagEventCount(),
                    segment.memberId(),
                    position.segment().range()));
        }
        Output.printTable(rows);
    }
}
