package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.OffsetQueries;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Searches of history on a slow object store. */
class ListOffsetsTest {
    private static final int PARTITION_COUNT = 40;
    private static final int COPIED_RECORD_COUNT = 20;
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final SimulatedListeners listeners = new SimulatedListeners(1, true);

    @Test
    void skipsCopiedRecordsByTheirEventTimes() {
        copyRecords();

        assertThat(listOffsets(List.of(0), COPIED_RECORD_COUNT * HOUR_MILLIS)
                        .getFirst()
                        .offset())
                .isEqualTo(COPIED_RECORD_COUNT - 1);
    }

    /** The last record has only an append time, so no slice may be skipped. */
    @Test
    void continuesASearchThatHasTimedOut() {
        copyRecords();
        appendRecord(0, RecordBatch.NO_TIMESTAMP, new byte[1]);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));

        assertThat(listOffsets(List.of(0), 100 * HOUR_MILLIS).getFirst().errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(listOffsets(List.of(0), 100 * HOUR_MILLIS).getFirst().offset())
                .isEqualTo(COPIED_RECORD_COUNT);
    }

    @Test
    void listsTheStartsOfRetainedSegmentsWithoutTheBucket() {
        createWideTopic();
        truncateTopic();
        appendToAllPartitions();
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.cluster.getObjectStore().setOutage(true);

        assertThat(listOffsets(listPartitions(), ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .extracting(ListOffsetsPartitionResponse::offset)
                .containsOnly(0L);
    }

    @Test
    @ExpectedFailure(bug = "earliest-offset-needs-object-store", message = "the earliest offset")
    void listsAStartWithinTieredEventsWithoutTheBucket() {
        truncateWithinASliceAndStopTheBucket();

        assertThat(listOffsets(List.of(0), ListOffsetsRequest.EARLIEST_TIMESTAMP)
                        .getFirst()
                        .offset())
                .as("the earliest offset")
                .isEqualTo(1);
    }

    @Test
    void answersAJavaClientsOtherTopicWhileAStartNeedsTheBucket() {
        listeners.awaitResult(listeners.admin.createStream("other", StreamConfig.DEFAULT.withPartitions(1), List.of()));
        truncateWithinASliceAndStopTheBucket();
        var partitions = List.of(new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP));
        var request = new ListOffsetsRequestData()
                .setTopics(Stream.of(TOPIC, "other")
                        .map(name -> new ListOffsetsTopic().setName(name).setPartitions(partitions))
                        .toList());

        var response =
                listeners.callListener(0, context -> new OffsetQueries(context).listOffsets(request, ClientKind.JAVA));
        listeners.world.runUntil(response::isDone, Duration.ofSeconds(2));

        assertThat(response.join().topics())
                .extracting(
                        topic -> Errors.forCode(topic.partitions().getFirst().errorCode()))
                .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE);
    }

    @Test
    void answersEachRequestInTimeWithTheStartsThatItHasFound() {
        createWideTopic();
        appendToAllPartitions();
        truncateTopic();
        appendToAllPartitions();
        delayHistory();

        List<Integer> partitions = listPartitions();
        for (int attempt = 0; attempt < 5 && !partitions.isEmpty(); attempt++) {
            long startNanos = listeners.client.getLoop().getNanos();
            List<ListOffsetsPartitionResponse> results = listOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
            assertThat(Duration.ofNanos(listeners.client.getLoop().getNanos() - startNanos))
                    .isLessThan(TokenContext.REQUEST_TIMEOUT.plusSeconds(1));
            assertThat(results)
                    .allMatch(result ->
                            result.offset() == 1 || result.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code());
            partitions = results.stream()
                    .filter(result -> result.offset() < 0)
                    .map(ListOffsetsPartitionResponse::partitionIndex)
                    .toList();
        }
        assertThat(partitions).isEmpty();
    }

    /** Each record is a slice that fills the buffer of a search. */
    private void copyRecords() {
        for (int index = 1; index <= COPIED_RECORD_COUNT; index++) {
            byte[] value = new byte[700 << 10];
            listeners.world.getRandom().nextBytes(value);
            appendRecord(0, index * HOUR_MILLIS, value);
            listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        }
        delayHistory();
    }

    private void delayHistory() {
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.cluster.getObjectStore().setLatency(Latency.between(Duration.ofSeconds(2), Duration.ofSeconds(2)));
    }

    private void createWideTopic() {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(
                listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(PARTITION_COUNT), List.of()));
    }

    private void truncateTopic() {
        listeners.world.runFor(Duration.ofSeconds(2));
        Instant now = listeners.awaitResult(listeners.admin.fetchClusterTime(Duration.ZERO));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, now.minusSeconds(1)));
    }

    private static List<Integer> listPartitions() {
        return IntStream.range(0, PARTITION_COUNT).boxed().toList();
    }

    private void appendToAllPartitions() {
        listPartitions().forEach(partition -> appendRecord(partition, 0, "value".getBytes(UTF_8)));
    }

    private void appendRecord(int partition, long timestamp, byte[] value) {
        var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, null, value));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(
                                new PartitionProduceData().setIndex(partition).setRecords(records))));
        assertThat(listeners.awaitResult(listeners.sendRequest(0, request)).errorCode())
                .isZero();
    }

    private void truncateWithinASliceAndStopTheBucket() {
        appendRecord(0, 0, new byte[1]);
        listeners.world.runFor(Duration.ofSeconds(2));
        Instant startTime = listeners.awaitResult(listeners.admin.fetchClusterTime(Duration.ZERO));
        listeners.world.runFor(Duration.ofMillis(100));
        appendRecord(0, 0, new byte[1]);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, startTime));
        listeners.cluster.getObjectStore().setOutage(true);
    }

    private List<ListOffsetsPartitionResponse> listOffsets(List<Integer> partitions, long timestamp) {
        var topic = new ListOffsetsTopic().setName(TOPIC);
        partitions.forEach(partition -> topic.partitions()
                .add(new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(timestamp)));
        var request = new ListOffsetsRequestData().setTopics(List.of(topic));
        return listeners
                .awaitResult(listeners.callListener(0, context -> new OffsetQueries(context).listOffsets(request)))
                .topics()
                .getFirst()
                .partitions();
    }
}
