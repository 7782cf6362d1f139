package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.kafka.CommittedOffset;
import io.tierstream.client.kafka.GroupTables;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.kafka.admin.RecordDeletions;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits, positions and deletions from another stream or numbering. The partitions have the keys below "3", below "6", and the rest. */
class RenumberedOffsetsTest {
    private static final String PREFIX_TOPIC = TOPIC + ".eu";
    private static final int FOREIGN_LEADER_EPOCH = 7;

    private SimulatedListeners listeners = new SimulatedListeners(1, false);
    private int eventCount;

    @Test
    void prefixTopicHasNoCommitOrEpochOfADeletedStream() {
        long deletedId =
                listeners
                        .awaitResult(listeners.admin.createStream(PREFIX_TOPIC, StreamConfig.DEFAULT, List.of()))
                        .stream()
                        .streamId();
        commitOffset(PREFIX_TOPIC, 0, 600);
        listeners.awaitResult(listeners.admin.deleteStream(PREFIX_TOPIC));
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(PREFIX_TOPIC, Bytes.ofUtf8("eu/"))))));

        assertThat(fetchCommits(PREFIX_TOPIC, List.of(0))).isEqualTo(Map.of(0, -1L));
        var request = new OffsetForLeaderEpochRequestData();
        request.topics()
                .add(new OffsetForLeaderTopic()
                        .setTopic(PREFIX_TOPIC)
                        .setPartitions(List.of(
                                new OffsetForLeaderPartition().setLeaderEpoch(LeaderEpochs.computeEpoch(deletedId)))));
        assertThat(listeners
                        .awaitResult(
                                listeners.callListener(0, context -> LeaderEpochs.findEndOffsets(context, request)))
                        .topics()
                        .find(PREFIX_TOPIC)
                        .partitions()
                        .getFirst()
                        .endOffset())
                .isZero();
    }

    @Test
    void commitsOfADeletedTopicDoNotHideImpliedOffsets() {
        commitOffset(TOPIC, 1, 0);
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT, List.of()));
        commitOffset(TOPIC, 0, 0);
        appendBatch(80);
        setBoundaries("4");
        commitOffset(TOPIC, 0, createConsumer(0).listOffset(LATEST_TIMESTAMP));

        assertThat(fetchCommits(TOPIC, List.of(1)))
                .isEqualTo(Map.of(1, createConsumer(1).listOffset(EARLIEST_TIMESTAMP)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitFromBeforeAChangeOfThePartitionsIsTheStartOfEach(boolean withDeletion) {
        appendBatch(80);
        commitOffset(TOPIC, 0, 20);
        setBoundaries("2", "4", "6");
        if (withDeletion) {
            deleteRecords(0, createConsumer(0).listOffset(EARLIEST_TIMESTAMP) + 5);
        }

        assertThat(fetchCommits(TOPIC, List.of(0, 3)))
                .isEqualTo(Map.of(
                        0,
                        createConsumer(0).listOffset(EARLIEST_TIMESTAMP),
                        3,
                        createConsumer(3).listOffset(EARLIEST_TIMESTAMP)));
    }

    @Test
    void fetchAtAnOffsetFromBeforeAChangeOfThePartitionsFailsWithoutAReset() {
        appendBatch(80);
        setBoundaries("2", "4", "6");
        deleteRecords(0, createConsumer(0).listOffset(EARLIEST_TIMESTAMP) + 5);
        NavigableMap<Long, String> retained = createConsumer(0).readAll();
        assertThat(createConsumer(0).readToEnd(20))
                .as("at feature level 4, whose coordinators translate no commit")
                .isEqualTo(retained);
        setFeatureLevel(5);

        for (int partition = 0; partition < 2; partition++) {
            assertThat(createConsumer(partition).fetchRecords(20).errorCode())
                    .isEqualTo(Errors.POLICY_VIOLATION.code());
        }
        assertThat(createConsumer(0).readToEnd(0)).isEqualTo(retained);
    }

    @Test
    void removedPartitionsHaveNoCommits() {
        long streamId = getLayout().stream().streamId();
        TableEntry removed = TableCodec.encode(
                GroupTables.formatKey(TOPIC, 3),
                CommittedOffset.class,
                new CommittedOffset(TOPIC, 3, streamId, 0, 0, ""));
        listeners.awaitResult(listeners.callListener(
                0,
                context -> new GroupCoordinator(context)
                        .useGroup("readers", group -> group.storeOffsets(context, List.of(removed)))));
        commitOffset(TOPIC, 2, 0);

        assertThat(fetchCommits(TOPIC, null)).containsOnlyKeys(2);
        assertThat(commitOffset(TOPIC, 3, 0)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    @Test
    void fewerPartitionsAreRefusedWithoutAChange() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(PREFIX_TOPIC, Bytes.ofUtf8("eu/"))))));
        setBoundaries("3", "eu/5");
        Layout before = getLayout();

        assertThatThrownBy(() -> setBoundaries("5"))
                .hasMessageContaining("topic='topic' has 3 partitions, and cannot get fewer");
        assertThatThrownBy(() -> setBoundaries("4", "5"))
                .hasMessageContaining("topic='topic.eu' has 2 partitions, and cannot get fewer");
        ConfigureStream unchecked = new ConfigureStream(
                1,
                TOPIC,
                before.stream().streamId(),
                before.stream().configVersion(),
                null,
                null,
                null,
                null,
                null,
                List.of(),
                null,
                TopicOptions.ofPartitionCount(1));
        assertThatThrownBy(() -> listeners.awaitResult(listeners.client.callController(unchecked, Layout.class)))
                .as("the request of a client of feature level 4")
                .hasMessageContaining("cannot get fewer");
        assertThat(getLayout()).isEqualTo(before);
    }

    @Test
    void partitionsChangeOnlyOnceTheDeletedRecordsAreTruncated() {
        appendBatch(80);
        deleteRecords(0, 30);
        listeners.world.runFor(Duration.ofSeconds(1));
        appendBatch(8);

        String refusal = catchThrowable(() -> setBoundaries("3", "7")).getMessage();
        assertThat(refusal).contains("DeleteRecords", "tierstream stream truncate topic --before ");
        Instant time = Instant.parse(refusal.replaceAll(".*--before (.*)`", "$1"));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, time));
        setBoundaries("3", "7");
        assertThat(createConsumer(0).readAll().values()).containsExactly("80", "81", "82");
    }

    @Test
    void deletionSurvivesARestoreWithoutAFlush() {
        listeners.awaitResult(listeners.admin.scaleStream(TOPIC, List.of(Bytes.ofUtf8("1")), List.of()));
        appendBatch(80);
        appendBatch(80);
        List<String> values = List.copyOf(createConsumer(0).readAll().values());
        deleteRecords(0, 45);
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertThat(createConsumer(0).readAll().values()).containsExactlyElementsOf(values.subList(45, values.size()));
    }

    @Test
    void restoreWithMissingSuccessorsKeepsTheOffsetsFromAfterAnEarlierChange() {
        setBoundaries("3", "7");
        appendBatch(80);
        NavigableMap<Long, String> before = createConsumer(0).readAll();
        int containerId = getLayout().segments().getFirst().containerId();
        String neighborName = IntStream.range(0, 100)
                .mapToObj(index -> listeners.awaitResult(
                        listeners.admin.createStream("other-" + index, StreamConfig.DEFAULT, List.of())))
                .filter(layout -> layout.segments().getFirst().containerId() == containerId)
                .findFirst()
                .orElseThrow()
                .stream()
                .name();
        listeners.world.runFor(Duration.ofSeconds(5));
        appendBatch(80);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.awaitResult(listeners.admin.scaleStream(
                TOPIC,
                IntStream.range(0, 10)
                        .mapToObj(index -> Bytes.ofUtf8("1" + index))
                        .toList(),
                List.of()));
        listeners.awaitResult(listeners.admin.flushStream(neighborName)); // Writes the manifest of one container.
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertThat(createConsumer(0).readAll()).hasSize(60).containsAllEntriesOf(before);
    }

    @Test
    void offsetsAreExactAsDoublesAfterSeveralRestores() {
        for (int restoreCount = 0; restoreCount < 4; restoreCount++) {
            appendBatch(8);
            restoreCluster();
        }
        appendBatch(8);

        NavigableMap<Long, String> records = createConsumer(0).readAll();
        assertThat(records).hasSize(15);
        assertThat(records.lastKey()).isLessThan(1L << 53);
    }

    /** A rate-limited Spark query plans ranges of a fixed number of offsets, and ignores the position that a fetch returns. */
    @Test
    @ExpectedFailure(bug = "offset-jump-stalls-spark", message = "offsets that the restore has skipped")
    void readerOfFixedRangesPassesARestoreThatLostNothing() {
        appendBatch(80);
        long endOffset = createConsumer(0).listOffset(LATEST_TIMESTAMP);
        restoreCluster();

        assertThat(createConsumer(0).listOffset(LATEST_TIMESTAMP) - endOffset)
                .as("the offsets that the restore has skipped")
                .isLessThan(10_000);
    }

    @Test
    void prefixTopicContinuesAfterTheDeletedRecordsOfOtherKeys() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(PREFIX_TOPIC, Bytes.ofUtf8("2"))))));
        appendBatch(8);
        commitOffset(PREFIX_TOPIC, 0, 0);
        deleteRecords(0, 2);

        assertThat(new SimulatedConsumer(listeners, 0, PREFIX_TOPIC, 0).readToEnd(0))
                .isEqualTo(Map.of(2L, "2"));
        assertThat(fetchCommits(PREFIX_TOPIC, List.of(0))).isEqualTo(Map.of(0, 2L));
    }

    @Test
    @ExpectedFailure(bug = "committed-leader-epoch-dropped", message = "the committed leader epoch")
    void commitKeepsItsLeaderEpoch() {
        commitOffset(TOPIC, 0, 0);

        assertThat(fetchPartitions(TOPIC, List.of(0)).getFirst().committedLeaderEpoch())
                .as("the committed leader epoch")
                .isEqualTo(FOREIGN_LEADER_EPOCH);
    }

    @Test
    void translatedCommitNeedsNoSecondSearch() {
        appendBatch(80);
        listeners.world.runFor(Duration.ofSeconds(1));
        Instant time = Instant.EPOCH.plusNanos(listeners.client.getLoop().getWallTimeMicros() * 1000);
        listeners.world.runFor(Duration.ofSeconds(1));
        appendBatch(80);
        commitOffset(TOPIC, 0, 20);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, time));
        setBoundaries("2", "4", "6");
        Map<Integer, Long> translated = fetchCommits(TOPIC, List.of(0));
        listeners.cluster.getNodes().forEach(SimulatedNode::restart); // Empties the caches.
        listeners.world.runFor(Duration.ofSeconds(20));
        listeners.cluster.getObjectStore().setOutage(true);

        assertThat(fetchCommits(TOPIC, List.of(0))).isEqualTo(translated);
    }

    @Test
    @ExpectedFailure(bug = "restore-ends-bounded-read", message = "the records before the stored end offset")
    void boundedReadAcrossARestoreGetsEveryRetainedRecord() {
        appendBatch(80);
        long endOffset = createConsumer(0).listOffset(LATEST_TIMESTAMP);
        restoreCluster();

        assertThat(createConsumer(0).readToEnd(0).headMap(endOffset))
                .as("the records before the stored end offset")
                .hasSize(30);
    }

    @Test
    void partitionsThatWereComputedBeforeAnotherChangeAreComputedAgain() {
        Layout stale = getLayout();
        setBoundaries("2", "4", "6");
        TopicOptions planned = TopicOptions.ofBoundaries(List.of(Bytes.ofUtf8("1"), Bytes.ofUtf8("5")));

        assertThat(Failures.unwrapError(catchThrowable(() ->
                                listeners.awaitResult(listeners.admin.checkPartitionChange(stale.stream(), planned))))
                        .getCode())
                .isEqualTo(ErrorCode.FENCED);
    }

    @Test
    @ExpectedFailure(bug = "deleted-records-stay-in-native-reads", message = "the values that a native reader gets")
    void nativeReaderGetsNoDeletedRecord() {
        appendBatch(8);
        deleteRecords(0, 3);

        assertThat(listeners.readValues())
                .as("the values that a native reader gets")
                .doesNotContain(0, 1, 2);
    }

    private Layout getLayout() {
        return listeners.awaitResult(listeners.admin.getLayout(TOPIC));
    }

    @ParameterizedTest
    @ValueSource(ints = {45, 60})
    void deletedRecordsStayDeletedAfterRestores(int deletedCount) {
        appendBatch(80);
        appendBatch(80);
        List<String> values = List.copyOf(createConsumer(0).readAll().values());
        deleteRecords(0, deletedCount);
        commitOffset(TOPIC, 0, deletedCount);

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            restoreCluster();
            NavigableMap<Long, String> restored = createConsumer(0).readAll();
            assertThat(restored.values()).containsExactlyElementsOf(values.subList(deletedCount, values.size()));
            assertThat(createConsumer(0).readToEnd(deletedCount)).isEqualTo(restored);
        }
    }

    @Test
    void deletionThatEndsInAGapSurvivesARestore() {
        listeners.awaitResult(listeners.admin.scaleStream(TOPIC, List.of(), List.of(Bytes.ofUtf8("3"))));
        appendBatch(80);
        deleteRecords(0, createConsumer(0).listOffset(LATEST_TIMESTAMP));
        restoreCluster();

        assertThat(createConsumer(0).readAll()).isEmpty();
        assertThat(createConsumer(1).readAll()).hasSize(30);
    }

    @Test
    void deletionAfterARestoreDoesNotUndoAnEarlierOne() {
        appendBatch(80);
        deleteRecords(0, 20);
        restoreCluster();
        deleteRecords(0, createConsumer(0).listOffset(EARLIEST_TIMESTAMP) - 10);

        assertThat(createConsumer(0).readAll()).hasSize(10);
    }

    private void restoreCluster() {
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());
    }

    /** The simulated nodes have no Kafka listeners, so the change is admitted despite commits, as it was at feature level 4. */
    private void setBoundaries(String... keys) {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.ofBoundaries(Stream.of(keys).map(Bytes::ofUtf8).toList())));
    }

    private void setFeatureLevel(int level) {
        ClusterView view = listeners.loops.getFirst().getBrokers().view();
        listeners
                .loops
                .getFirst()
                .setView(new ClusterView(
                        view.clusterId(),
                        view.version(),
                        view.voters(),
                        view.members(),
                        view.containers(),
                        view.voterIds(),
                        null,
                        view.appendTimeBound(),
                        level));
    }

    private void appendBatch(int count) {
        List<Integer> values =
                IntStream.range(eventCount, eventCount + count).boxed().toList();
        eventCount += count;
        assertThat(listeners.awaitResult(listeners.sendBatch(0, -1, -1, -1, values)))
                .isEqualTo(Errors.NONE);
    }

    private void deleteRecords(int partition, long offset) {
        var request = new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new DeleteRecordsPartition()
                                .setPartitionIndex(partition)
                                .setOffset(offset)))));
        assertThat(listeners
                        .awaitResult(listeners.callListener(
                                0, context -> new RecordDeletions(context).deleteRecords(request, ChangeGuard.NONE)))
                        .topics()
                        .find(TOPIC)
                        .partitions()
                        .find(partition)
                        .errorCode())
                .isZero();
    }

    private Errors commitOffset(String topic, int partition, long offset) {
        var request = new OffsetCommitRequestData()
                .setGroupId("readers")
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition)
                                .setCommittedLeaderEpoch(FOREIGN_LEADER_EPOCH)
                                .setCommittedOffset(offset)))));
        return Errors.forCode(listeners
                .awaitResult(listeners.callListener(
                        0,
                        context -> new CommittedOffsets(context, new GroupCoordinator(context))
                                .commitOffsets(request, ChangeGuard.NONE)))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }

    private Map<Integer, Long> fetchCommits(String topic, @Nullable List<Integer> partitions) {
        return fetchPartitions(topic, partitions).stream()
                .collect(Collectors.toMap(
                        OffsetFetchResponsePartition::partitionIndex, OffsetFetchResponsePartition::committedOffset));
    }

    /** Without {@code partitions}, it asks for all offsets of the group. */
    private List<OffsetFetchResponsePartition> fetchPartitions(String topic, @Nullable List<Integer> partitions) {
        var request = new OffsetFetchRequestData()
                .setGroupId("readers")
                .setTopics(
                        partitions == null
                                ? null
                                : List.of(new OffsetFetchRequestTopic()
                                        .setName(topic)
                                        .setPartitionIndexes(partitions)));
        return listeners
                .awaitResult(listeners.callListener(
                        0,
                        context -> new CommittedOffsets(context, new GroupCoordinator(context))
                                .fetchOffsets(request, ClientKind.OTHER)))
                .topics()
                .getFirst()
                .partitions();
    }

    private SimulatedConsumer createConsumer(int partition) {
        return new SimulatedConsumer(listeners, 0, partition);
    }
}
