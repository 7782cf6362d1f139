package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.StreamUpdate;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An offset of a prefix topic is out of range exactly if a record from it on is gone. The prefix "1" shares a partition with "0" and "2". */
class PrefixExpiryTest {
    private static final String PREFIX_TOPIC = TOPIC + ".one";

    private SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final TopicAppender appender = new TopicAppender(listeners);

    @BeforeEach
    void createPrefixTopics() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(
                        new PrefixTopic(TOPIC + ".two", Bytes.ofUtf8("2")),
                        new PrefixTopic(PREFIX_TOPIC, Bytes.ofUtf8("1"))))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheLastRecordAmongEventsOfOneAppendTime(boolean split) {
        if (split) {
            appender.splitStream(List.of("1", "2"));
        }
        for (int index = 0; index < 30; index++) {
            appender.startAppend(String.valueOf(index % 3), 0, 1000);
        }
        appender.appendEvents("2", 10, 0);
        long lastOffset = readRecords(0).lastKey();
        appender.flushStream();
        listeners.world.runFor(Duration.ofMinutes(2));
        truncateStream();
        appender.appendEvents("1", 1, 0);

        assertOutOfRange(lastOffset);
        assertThat(readRecords(lastOffset + 1)).containsOnlyKeys(40L);
    }

    @Test
    void laterExpiriesKeepOrMoveTheEndAndKeepTheVersion() {
        long configVersion = fetchStream().configVersion();
        appendRecordsBeforeAGap();
        truncateStream();
        appender.appendEvents("2", 7, 0);
        truncateStream();
        appender.appendEvents("1", 1, 0);
        assertOutOfRange(2);
        assertThat(readRecords(3)).containsOnlyKeys(20L);

        appender.appendEvents("2", 4, 0);
        truncateStream();
        appender.appendEvents("1", 1, 0);
        assertOutOfRange(20);
        assertThat(readRecords(21)).containsOnlyKeys(25L);
        assertThat(fetchStream().configVersion()).isEqualTo(configVersion);
    }

    @Test
    void limitRecordsTheEnd() {
        appendRecordsBeforeAGap();
        appender.flushStream();
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, 60_000L, null)));
        listeners.world.runFor(Duration.ofMinutes(13));
        appender.appendEvents("1", 1, 0);

        assertOutOfRange(2);
        assertThat(readRecords(3)).containsOnlyKeys(13L);
    }

    @Test
    void endSurvivesARestore() {
        appendRecordsBeforeAGap();
        truncateStream();
        appender.appendEvents("1", 1, 0);
        listeners.world.runFor(Duration.ofSeconds(10));
        appender.flushStream();
        listeners.world.runFor(Duration.ofMinutes(2));
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertOutOfRange(2);
        assertThat(readRecords(3)).hasSize(1);
    }

    @Test
    void missingChunkExpiresEveryOffsetInIt() {
        appendRecordsBeforeAGap();
        appender.flushStream();
        listeners.world.runFor(Duration.ofMinutes(2));
        var _ = listeners.cluster.getObjectStore().removeObjects(key -> key.startsWith("data/"));
        truncateStream();
        appender.appendEvents("1", 1, 0);

        assertOutOfRange(2);
        assertThat(readRecords(13)).containsOnlyKeys(13L);
    }

    @Test
    void deletedRecordsOfThePrefixAreOutOfRange() {
        appendRecordsBeforeAGap();
        appender.appendEvents("1", 1, 0);
        listeners.awaitResult(listeners.admin.deleteRecords(fetchStream(), List.of(new Topic.Deletion(0, 10, 0))));

        assertOutOfRange(2);
        assertThat(readRecords(3)).containsOnlyKeys(13L);
    }

    /** Sarama compares a commit with the earliest offset itself, so a commit that has missed no record is raised to that. */
    @ParameterizedTest
    @ValueSource(strings = {"truncation", "deletion", "grace period"})
    void commitIsRaisedToTheStartOnlyIfItSkipsNoRecord(String removal) {
        appendRecordsBeforeAGap();
        switch (removal) {
            case "truncation" -> truncateStream();
            case "deletion" ->
                listeners.awaitResult(
                        listeners.admin.deleteRecords(fetchStream(), List.of(new Topic.Deletion(0, 13, 0))));
            default -> {
                appender.flushStream();
                listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, 10_000L, null)));
                listeners.world.runFor(Duration.ofMinutes(1));
            }
        }
        appender.appendEvents("1", 1, 0);

        assertThat(commitAndFetchOffset(2)).isEqualTo(2);
        assertThat(commitAndFetchOffset(3)).isEqualTo(13);
    }

    private long commitAndFetchOffset(long offset) {
        var commit = new OffsetCommitRequestData()
                .setGroupId("readers")
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(PREFIX_TOPIC)
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
        var fetch = new OffsetFetchRequestData()
                .setGroupId("readers")
                .setTopics(List.of(
                        new OffsetFetchRequestTopic().setName(PREFIX_TOPIC).setPartitionIndexes(List.of(0))));
        return listeners
                .awaitResult(listeners.callListener(0, context -> {
                    var offsets = new CommittedOffsets(context, new GroupCoordinator(context));
                    return offsets.commitOffsets(commit, ChangeGuard.NONE)
                            .thenCompose(_ -> offsets.fetchOffsets(fetch, ClientKind.OTHER));
                }))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .committedOffset();
    }

    private void appendRecordsBeforeAGap() {
        appender.appendEvents("1", 3, 0);
        appender.appendEvents("2", 10, 0);
    }

    private StreamInfo fetchStream() {
        return listeners.awaitResult(listeners.admin.getLayout(TOPIC)).stream();
    }

    private NavigableMap<Long, String> readRecords(long offset) {
        return new SimulatedConsumer(listeners, 1, PREFIX_TOPIC, 0).readToEnd(offset);
    }

    private void assertOutOfRange(long offset) {
        assertThatThrownBy(() -> readRecords(offset)).isInstanceOf(OffsetOutOfRangeException.class);
    }

    private void truncateStream() {
        listeners.world.runFor(Duration.ofSeconds(2));
        Instant time = listeners.awaitResult(listeners.admin.fetchClusterTime(Duration.ZERO));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, time.minusSeconds(1)));
        listeners.world.runFor(Duration.ofSeconds(30));
    }
}
