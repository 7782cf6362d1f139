package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TIMEOUT;
import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.KafkaGroupDescription.Partition;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.BucketClaimed;
import io.tierstream.protocol.message.RestoreMessage.ClaimBucket;
import io.tierstream.protocol.message.RestoreMessage.ListSegmentIds;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.text.JsonReports;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The offsets and the lag of a Kafka group, mainly across a restore. */
class RestoredOffsetsTest {
    private static final String GROUP_ID = "readers";
    private static final long COMMITTED_OFFSET = 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetFetchWaitsForTheRestore(boolean interrupted) {
        SimulatedListeners listeners = createGroup().replaceCluster();
        if (interrupted) {
            interruptRestoreBeforeTheTopic(listeners);
        }
        assertOffsetFetchWaitsForTheRestore(listeners);
    }

    @Test
    void offsetFetchWaitsForARestoreThatAnEarlierReleaseBegan() {
        SimulatedListeners listeners = beginRestoreOfFormatVersion2();
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertOffsetFetchWaitsForTheRestore(listeners);
    }

    @Test
    void offsetFetchWaitsForARestoreOfAnEarlierReleaseWithoutTheObjectStore() {
        SimulatedListeners listeners = beginRestoreOfFormatVersion2();
        listeners.cluster.getObjectStore().setOutage(true);
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        listeners.world.runFor(Duration.ofSeconds(20));
        listeners.world.schedule(
                Duration.ofSeconds(2).toNanos(),
                () -> listeners.cluster.getObjectStore().setOutage(false));

        assertOffsetFetchWaitsForTheRestore(listeners);
    }

    private static SimulatedListeners beginRestoreOfFormatVersion2() {
        SimulatedListeners listeners = createGroup().replaceCluster();
        BucketClaimed claim =
                listeners.awaitResult(listeners.client.callContainer(0, new ClaimBucket(1, true), BucketClaimed.class));
        var request = new BeginRestore(
                claim.generation(), claim.manifestContainerIds().getLast() + 1, null);
        listeners.awaitResult(listeners.client.callController(request, Success.class));
        listeners.world.runFor(Duration.ofSeconds(5));
        return listeners;
    }

    private static void assertOffsetFetchWaitsForTheRestore(SimulatedListeners listeners) {
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));

        CompletableFuture<OffsetFetchResponseData> response =
                listeners.callListener(0, context -> createOffsets(context).fetchOffsets(request, ClientKind.JAVA));
        listeners.world.runFor(Duration.ofSeconds(2));
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertThat(listeners
                        .awaitResult(response)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .committedOffset())
                .isEqualTo(COMMITTED_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitWithoutTheControllerWaitsOnlyIfItsTopicWasCreatedAgain(boolean recreated) {
        SimulatedListeners listeners = createGroup();
        if (recreated) {
            listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
            listeners.awaitResult(
                    listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of()));
        }
        listeners.world.runFor(Duration.ofSeconds(2));
        listeners
                .cluster
                .getAddresses()
                .forEach(address -> listeners.world.getNetwork().blockService(address, Service.CONTROLLER));
        var topic = new OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(3)));
        var request = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));

        var response =
                listeners.callListener(0, context -> createOffsets(context).commitOffsets(request, ChangeGuard.NONE));
        listeners.world.runFor(Duration.ofSeconds(5));
        boolean answeredDuringOutage = response.isDone();
        listeners
                .cluster
                .getAddresses()
                .forEach(address -> listeners.world.getNetwork().unblockService(address, Service.CONTROLLER));

        assertThat(listeners
                        .awaitResult(response)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode())
                .isZero();
        var fetch = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));
        listeners.awaitResult(
                listeners.callListener(0, context -> context.getLayouts().fetchLayout(TOPIC)));
        assertThat(listeners
                        .awaitResult(listeners.callListener(
                                0, context -> createOffsets(context).fetchOffsets(fetch, ClientKind.JAVA)))
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .committedOffset())
                .isEqualTo(3);
        assertThat(answeredDuringOutage).isEqualTo(!recreated);
    }

    @Test
    void lagExcludesTheOffsetsThatARestoreSkips() {
        SimulatedListeners listeners = createGroup().replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());
        listeners.awaitResult(listeners.sendBatch(0, 1, 0, 0, List.of(4, 5, 6)));

        assertThat(describeGroup(listeners, TOPIC).getLagEventCount()).isEqualTo(5);
        commitOffset(
                listeners,
                TOPIC,
                describeGroup(listeners, TOPIC).partitions().getFirst().endOffset() - 1);
        assertThat(describeGroup(listeners, TOPIC).getLagEventCount()).isEqualTo(1);
    }

    /** The start of each copy's new offsets is a hash, so the first is below the second with some seeds, and above with others. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void clustersRestoredFromCopiesOfOneBucketRefuseEachOthersOffsets(long seed) {
        var original = new SimulatedListeners(seed, true);
        original.awaitResult(original.sendBatch(0, 0, 0, List.of(0, 1, 2, 3)));
        original.awaitResult(original.admin.flushStream(TOPIC));
        String clusterId = original.fetchClusterId();
        var bucketCopy = new SimulatedObjectStore(original.world);
        bucketCopy.copyObjects(original.cluster.getObjectStore());
        SimulatedListeners first = original.replaceCluster();
        long firstOffset = restoreAndAppend(first);
        SimulatedListeners second = first.replaceCluster(bucketCopy, clusterId);
        long secondOffset = restoreAndAppend(second);

        assertThatThrownBy(() -> locateOffset(second, firstOffset + 1)).isInstanceOf(OffsetOutOfRangeException.class);
        assertThat(locateOffset(second, secondOffset + 1)).isEqualTo(secondOffset + 1);
        assertThat(locateOffset(second, 1000))
                .as("an offset that the original has lost")
                .isEqualTo(secondOffset);
    }

    @Test
    void offsetOfARestoredClusterThatIsLostTooContinuesWithTheFirstNewRecord() {
        SimulatedListeners first = createGroup().replaceCluster();
        long lostOffset = restoreAndAppend(first);
        SimulatedListeners second = first.replaceCluster();
        long newOffset = restoreAndAppend(second);

        assertThat(locateOffset(second, lostOffset + 1000)).isEqualTo(newOffset);
    }

    /** Returns the offset of the first of three new records. */
    private static long restoreAndAppend(SimulatedListeners listeners) {
        listeners.awaitResult(listeners.admin.restoreCluster());
        return listeners
                .awaitResult(listeners.sendRequest(0, listeners.createProduceRequest(-1, -1, -1, List.of(4, 5, 6))))
                .baseOffset();
    }

    /** Returns the offset of the first record that a consumer at {@code offset} receives. */
    private static long locateOffset(SimulatedListeners listeners, long offset) {
        return new SimulatedConsumer(listeners, 0, 0).readToEnd(offset).firstKey();
    }

    @Test
    void lagIncludesPartitionsWithoutACommit() {
        var listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.admin.createStream("wide", StreamConfig.DEFAULT.withPartitions(3), List.of()));
        appendFourEvents(listeners, 1, 0);
        commitOffset(listeners, "wide", 0);

        assertThat(describeGroup(listeners, "wide").listAllPartitions())
                .extracting(Partition::index, Partition::committedOffset, Partition::getLagEventCount)
                .containsExactly(tuple(0, 0L, 0L), tuple(1, -1L, 4L), tuple(2, -1L, 0L));
    }

    @Test
    void listingHasAnEntryForEachCommitAndTheLagOfAllPartitions() {
        var listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.admin.createStream("wide", StreamConfig.DEFAULT.withPartitions(3), List.of()));
        appendFourEvents(listeners, 0, 0);
        appendFourEvents(listeners, 1, 0);
        commitOffset(listeners, "wide", 1);
        commitOffset(listeners, "writers", "wide", 1, 2);

        List<KafkaGroupDescription> groups = describeGroups(listeners, "wide");

        assertThat(groups)
                .extracting(KafkaGroupDescription::partitions, KafkaGroupDescription::getLagEventCount)
                .containsExactly(
                        tuple(List.of(new Partition(0, 1, 4, 3L)), 7L), tuple(List.of(new Partition(1, 2, 4, 2L)), 6L));
        assertThat(JsonReports.describeGroups(List.of(), Map.of(), groups).toString())
                .doesNotContain("partition=2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lagExcludesExpiredEvents(boolean tiered) {
        SimulatedListeners listeners = createTruncatedTopic(tiered);

        assertThat(describeGroup(listeners, "wide").getLagEventCount()).isEqualTo(4);
    }

    @Test
    void lagIsUnknownOnlyForTheGroupsThatNeedAnUnreadableStart() {
        SimulatedListeners listeners = createTruncatedTopic(true);
        commitOffset(listeners, "writers", "wide", 2, 5);
        listeners.cluster.getNodes().forEach(SimulatedNode::restart); // Empties the caches.
        listeners.world.runFor(Duration.ofSeconds(20));
        listeners.cluster.getObjectStore().setReadDelay(key -> key.endsWith(".parquet") ? 60_000_000_000L : 0);

        List<KafkaGroupDescription> groups = describeGroups(listeners, "wide");

        assertThat(groups).extracting(KafkaGroupDescription::getLagEventCount).containsExactly(null, 3L);
        assertThat(groups.getFirst().listAllPartitions())
                .extracting(Partition::getLagEventCount)
                .containsExactly(0L, 0L, null);
        assertThat(JsonReports.describeKafkaGroup(groups.getFirst())).doesNotContainKey("lag_event_count");
    }

    /** Partition 0 has a commit and 1 has none, and all their events have expired. Partition 2 retains 4 of its 8 events. */
    private static SimulatedListeners createTruncatedTopic(boolean tiered) {
        var listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.admin.createStream("wide", StreamConfig.DEFAULT.withPartitions(3), List.of()));
        for (int partition = 0; partition < 3; partition++) {
            appendFourEvents(listeners, partition, 0);
        }
        commitOffset(listeners, "wide", 1);
        listeners.world.runFor(Duration.ofMillis(100));
        Instant startTime = Instant.EPOCH.plus(listeners.client.getLoop().getWallTimeMicros(), ChronoUnit.MICROS);
        listeners.world.runFor(Duration.ofMillis(100));
        appendFourEvents(listeners, 2, 4);
        if (tiered) {
            listeners.awaitResult(listeners.admin.flushStream("wide"));
        }
        listeners.awaitResult(listeners.admin.truncateStream("wide", startTime));
        return listeners;
    }

    private static void appendFourEvents(SimulatedListeners listeners, int partition, int firstSequence) {
        ProduceRequestData request = listeners.createProduceRequest(0, 0, firstSequence, List.of(0, 1, 2, 3));
        var topic = request.topicData().iterator().next().duplicate();
        request.topicData().clear();
        topic.setName("wide").partitionData().getFirst().setIndex(partition);
        request.topicData().add(topic);
        assertThat(listeners.awaitResult(listeners.sendRequest(0, request)).errorCode())
                .isZero();
    }

    private static KafkaGroupDescription describeGroup(SimulatedListeners listeners, String topic) {
        return describeGroups(listeners, topic).getFirst();
    }

    private static List<KafkaGroupDescription> describeGroups(SimulatedListeners listeners, String topic) {
        return listeners.awaitResult(
                listeners.callListener(0, context -> new KafkaGroupQuery(context.getCluster()).describeGroups(topic)));
    }

    /** Commits {@code offset} in partition 0. */
    private static void commitOffset(SimulatedListeners listeners, String topic, long offset) {
        commitOffset(listeners, GROUP_ID, topic, 0, offset);
    }

    private static void commitOffset(
            SimulatedListeners listeners, String groupId, String topic, int partition, long offset) {
        var offsets = new OffsetCommitRequestTopic()
                .setName(topic)
                .setPartitions(List.of(new OffsetCommitRequestPartition()
                        .setPartitionIndex(partition)
                        .setCommittedOffset(offset)));
        var request = new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(offsets));
        listeners.awaitResult(
                listeners.callListener(0, context -> createOffsets(context).commitOffsets(request, ChangeGuard.NONE)));
    }

    private static SimulatedListeners createGroup() {
        var listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0, 1, 2, 3)));
        commitOffset(listeners, TOPIC, COMMITTED_OFFSET);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.world.runFor(Duration.ofSeconds(40)); // Every container writes a manifest.
        return listeners;
    }

    private static void interruptRestoreBeforeTheTopic(SimulatedListeners listeners) {
        SimulatedProcess process = listeners.world.startProcess("restore");
        listeners.world.getNetwork().addObserver((_, _, _, message) -> {
            if (process.isAlive() && message instanceof Request request && request.body() instanceof ListSegmentIds) {
                listeners.world.schedule(0, process::kill);
            }
        });
        var client = new ClusterClient(process.createEventLoop(), listeners.cluster.getAddresses(), TIMEOUT);
        var _ = new AdminOperations(client).restoreCluster();
        listeners.world.runUntil(() -> !process.isAlive(), TIMEOUT);
        assertThat(listeners.awaitResult(listeners.admin.listStreams())).isEmpty();
    }

    private static CommittedOffsets createOffsets(TokenContext context) {
        return new CommittedOffsets(context, new GroupCoordinator(context));
    }
}
