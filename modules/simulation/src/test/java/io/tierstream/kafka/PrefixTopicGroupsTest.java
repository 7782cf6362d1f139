package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.StreamUpdate;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Completions;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The listings of groups that have committed on a prefix topic. */
class PrefixTopicGroupsTest {
    private static final String PREFIX_TOPIC = TOPIC + ".eu";
    private static final String OTHER_STREAM = TOPIC + ".other";

    private final SimulatedListeners listeners = new SimulatedListeners(1, false);

    @BeforeEach
    void commitOffsets() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(PREFIX_TOPIC, Bytes.ofUtf8("eu/"))))));
        listeners.awaitResult(listeners.admin.createStream(OTHER_STREAM, StreamConfig.DEFAULT, List.of()));
        commitOffset(TOPIC, "world");
        commitOffset(PREFIX_TOPIC, "europe");
        commitOffset(OTHER_STREAM, "other");
    }

    @Test
    void streamListsTheKafkaGroupsOfItsPrefixTopics() {
        assertThat(listKafkaGroups(TOPIC)).containsExactly(TOPIC + " world", PREFIX_TOPIC + " europe");
    }

    @Test
    void prefixTopicListsItsKafkaGroupsAndNoReaderGroups() {
        assertThat(listKafkaGroups(PREFIX_TOPIC)).containsExactly(PREFIX_TOPIC + " europe");
        assertThat(listReaderGroups(PREFIX_TOPIC)).isEmpty();
        assertThatThrownBy(() -> listReaderGroups(TOPIC + ".absent"))
                .matches(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND));
    }

    private List<GroupSummary> listReaderGroups(String name) {
        return listeners.awaitResult(new GroupOperations(listeners.client, Runnable::run).listGroups(name));
    }

    private List<String> listKafkaGroups(String name) {
        return listeners.awaitResult(new KafkaGroupQuery(listeners.client).describeGroups(name)).stream()
                .map(group -> group.streamName() + " " + group.name())
                .toList();
    }

    private void commitOffset(String topic, String groupId) {
        var commit = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(0)))));
        listeners.awaitResult(listeners.callListener(
                0,
                context -> new CommittedOffsets(context, new GroupCoordinator(context))
                        .commitOffsets(commit, ChangeGuard.NONE)));
    }
}
