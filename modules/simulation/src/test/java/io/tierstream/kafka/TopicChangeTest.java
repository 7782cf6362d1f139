package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.StreamUpdate;
import io.tierstream.kafka.admin.ConfigRequests;
import io.tierstream.kafka.admin.RecordDeletions;
import io.tierstream.kafka.admin.TopicRequests;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A change of a topic is conditional on the version that it was computed from, and a restore undoes no confirmed one. */
class TopicChangeTest {
    private SimulatedListeners listeners = new SimulatedListeners(1, false);

    @Test
    void concurrentSettingsGiveTheResultOfASerialOrder() {
        assertThat(listeners.awaitResult(alterSetting(0, "segment.ms", "1"))).isEqualTo(Errors.NONE);

        var changes = List.of(
                alterSetting(0, "cleanup.policy", "compact"),
                alterSetting(1, "retention.ms", "10000"),
                alterSetting(2, "segment.ms", "2"));

        assertThat(changes).map(listeners::awaitResult).containsOnly(Errors.NONE);
        assertThat(fetchStream().config().retentionMillis()).isZero();
        assertThat(fetchStream().getTopic().settings())
                .containsExactlyInAnyOrder(
                        new Topic.Setting("cleanup.policy", "compact"),
                        new Topic.Setting("retention.ms", "10000"),
                        new Topic.Setting("segment.ms", "2"));
    }

    @Test
    void concurrentPartitionCountsEndWithTheGreatest() {
        createSinglePartitionTopic();

        var changes = List.of(createPartitions(0, 3), createPartitions(1, 2));

        assertThat(changes).map(listeners::awaitResult).startsWith(Errors.NONE);
        assertThat(fetchStream().countPartitions()).isEqualTo(3);
    }

    @Test
    void sizeLimitOfSeveralPartitionsStaysUntilARequestRemovesIt() {
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, null, null, 1000L, null)));

        assertThat(listeners.awaitResult(alterSetting(0, "segment.ms", "1"))).isEqualTo(Errors.NONE);
        assertThat(fetchStream().config().retentionBytes()).isEqualTo(1000);
        assertThat(listeners.awaitResult(alterSetting(0, "retention.bytes", "-1")))
                .isEqualTo(Errors.NONE);
        assertThat(fetchStream().config().retentionBytes()).isZero();
    }

    @Test
    void partitionsAreNotAddedToATopicWithASizeLimit() {
        createSinglePartitionTopic();
        assertThat(listeners.awaitResult(alterSetting(0, "retention.bytes", "1000")))
                .isEqualTo(Errors.NONE);

        assertThat(listeners.awaitResult(createPartitions(0, 2))).isEqualTo(Errors.INVALID_CONFIG);
        assertThat(fetchStream().countPartitions()).isEqualTo(1);
    }

    @Test
    void compactedTopicGetsARetentionOnlyWithThePolicyDelete() {
        var update = new StreamUpdate(null, 5000L, null);
        listeners.awaitResult(alterSetting(0, "cleanup.policy", "compact"));

        assertThatThrownBy(() -> listeners.awaitResult(listeners.admin.updateStream(TOPIC, update)))
                .hasMessageContaining("cleanup.policy=compact,delete");
        assertThat(fetchStream().config().retentionMillis()).isZero();

        listeners.awaitResult(alterSetting(0, "cleanup.policy", "compact,delete"));
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, update));
        assertThat(fetchStream().config().retentionMillis()).isEqualTo(5000);
    }

    @Test
    void repeatedChangeOfTheRetentionWaitsForTheBucket() {
        assertThat(listeners.awaitResult(alterSetting(0, "retention.ms", "3600000")))
                .isEqualTo(Errors.NONE);
        listeners.cluster.getObjectStore().setOutage(true);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(listeners.awaitResult(alterSetting(0, "retention.ms", "-1")))
                    .isEqualTo(Errors.REQUEST_TIMED_OUT);
        }
        listeners.cluster.getObjectStore().setOutage(false);
        listeners.world.runFor(Duration.ofSeconds(10));
        assertThat(listeners.awaitResult(alterSetting(0, "retention.ms", "-1"))).isEqualTo(Errors.NONE);

        restoreCluster();
        assertThat(fetchStream().config().retentionMillis()).isZero();
    }

    @Test
    void restoreKeepsAConfirmedDeletionOfRecords() {
        appendRecords();

        assertThat(listeners.awaitResult(deleteRecords(2))).isEqualTo(Errors.NONE);

        restoreCluster();
        assertThat(fetchStream().getTopic().deletions()).hasSize(1);
    }

    @Test
    void repeatedDeletionOfRecordsWaitsForTheBucket() {
        listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0, 1, 2)));
        listeners.cluster.getObjectStore().setOutage(true);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(listeners.awaitResult(deleteRecords(2))).isNotEqualTo(Errors.NONE);
            assertThat(fetchStream().getTopic().getStartOffset(0)).isEqualTo(2);
        }
    }

    @Test
    void partitionCountDividesTheSegmentsOfAnOrderedStream() {
        listeners.awaitResult(listeners.admin.scaleStream(
                TOPIC, List.of(Bytes.ofUtf8("1"), Bytes.ofUtf8("2"), Bytes.ofUtf8("4")), List.of()));
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC, new StreamUpdate(null, null, null), TopicOptions.ofPartitionCount(3)));

        restoreCluster();
        assertThat(fetchStream().getTopic().boundaries()).containsExactly(Bytes.ofUtf8("2"), Bytes.ofUtf8("4"));
    }

    @Test
    void streamIsNotAbsentUntilTheRestoreHasFinished() {
        appendRecords();
        listeners = listeners.replaceCluster();

        var existing = listeners.admin.getLayout(TOPIC);
        var missing = listeners.admin.getLayout("missing");
        listeners.world.runFor(Duration.ofSeconds(5));
        assertThat(List.of(existing, missing)).noneMatch(CompletableFuture::isDone);
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertThat(listeners.awaitResult(existing).stream().name()).isEqualTo(TOPIC);
        assertThatThrownBy(() -> listeners.awaitResult(missing)).hasMessageContaining("does not exist");
    }

    private void createSinglePartitionTopic() {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(
                TOPIC,
                new StreamConfig(Routing.HASHED, 1_000_000, 0, Priority.NORMAL),
                List.of(),
                TopicOptions.ofPartitionCount(1)));
    }

    private CompletableFuture<Errors> createPartitions(int listenerIndex, int partitionCount) {
        var request = new CreatePartitionsRequestData();
        request.topics()
                .add(new CreatePartitionsTopic()
                        .setName(TOPIC)
                        .setCount(partitionCount)
                        .setAssignments(null));
        return listeners
                .callListener(
                        listenerIndex,
                        context -> new TopicRequests(context).createPartitions(request, ChangeGuard.NONE))
                .thenApply(
                        response -> Errors.forCode(response.results().getFirst().errorCode()));
    }

    private void appendRecords() {
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0, 1, 2))))
                .isEqualTo(Errors.NONE);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
    }

    private void restoreCluster() {
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());
    }

    private StreamInfo fetchStream() {
        return listeners.awaitResult(listeners.admin.getLayout(TOPIC)).stream();
    }

    private CompletableFuture<Errors> alterSetting(int listenerIndex, String name, String value) {
        var resource = new AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        resource.configs().add(new AlterableConfig().setName(name).setValue(value));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return listeners
                .callListener(
                        listenerIndex,
                        context -> new ConfigRequests(context).alterConfigsIncrementally(request, ChangeGuard.NONE))
                .thenApply(response ->
                        Errors.forCode(response.responses().getFirst().errorCode()));
    }

    private CompletableFuture<Errors> deleteRecords(long offset) {
        var request = new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new DeleteRecordsPartition().setOffset(offset)))));
        return listeners
                .callListener(0, context -> new RecordDeletions(context).deleteRecords(request, ChangeGuard.NONE))
                .thenApply(response -> Errors.forCode(
                        response.topics().find(TOPIC).partitions().find(0).errorCode()));
    }
}
