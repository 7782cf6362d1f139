package io.tierstream.cli;

import io.tierstream.client.GroupDescription;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.model.SegmentPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Prints reader groups as tables or as JSON. */
final class GroupReport {
    static final String CUT_FIELD = "cut";

    private GroupReport() {}

    static void printList(List<GroupSummary> groups, boolean json) throws IOException {
        if (json) {
            Output.printJson(Map.of(
                    "groups",
                    groups.stream()
                            .map(group ->
                                    new TreeMap<>(Map.of("name", group.name(), "member_count", group.memberCount())))
                            .toList()));
            return;
        }
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "MEMBERS"));
        groups.forEach(group -> rows.add(List.of(group.name(), group.memberCount())));
        Output.printTable(rows);
    }

    static void printDescription(GroupDescription description, boolean json) throws IOException {
        if (json) {
            printDescriptionJson(description);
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
                memberRows.add(List.of(member.memberId(), member.name(), countSegments(description, member)));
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

    private static void printDescriptionJson(GroupDescription description) throws IOException {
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
                        .map(GroupReport::describeSegment)
                        .toList());
        fields.put(CUT_FIELD, description.getCut().encodeText());
        Output.printJson(fields);
    }

    private static Map<String, Object> describeMember(GroupDescription description, MemberInfo member) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", member.memberId());
        fields.put("name", member.name());
        fields.put("session_timeout_ms", member.sessionTimeoutMillis());
        fields.put("segment_count", countSegments(description, member));
        return fields;
    }

    private static Map<String, @Nullable Object> describeSegment(GroupDescription.Segment segment) {
        Map<String, @Nullable Object> fields =
                StreamReport.describeSegment(segment.position().segment());
        fields.put("offset", segment.position().offset());
        fields.put("lag_event_count", segment.lagEventCount());
        fields.put("member_id", segment.memberId());
        return fields;
    }

    private static long countSegments(GroupDescription description, MemberInfo member) {
        return description.segments().stream()
                .filter(segment -> Objects.equals(segment.memberId(), member.memberId()))
                .count();
    }
}
