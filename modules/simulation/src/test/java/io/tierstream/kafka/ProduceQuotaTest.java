package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka producers and native writers share the quota of a stream. Each record has about 1 KB. */
class ProduceQuotaTest {
    private static final int QUOTA_BYTES_PER_SECOND = 100_000;
    private static final int RECORD_BYTES = 1000;

    private final SimulatedListeners listeners = new SimulatedListeners(1, false);
    private long acknowledgedBytes;

    @Test
    void storesALargeRecordBesideASaturatingNativeWriter() {
        recreateTopic(1);
        saturateQuota(openWriter());
        listeners.world.runFor(Duration.ofSeconds(10));

        CompletableFuture<Errors> result = sendBatch(0, createPipeline(0), 1, 500_000);
        listeners.world.runFor(Duration.ofMillis(3500));

        assertThat(result).isCompletedWithValue(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesALightProducerBesideFourSaturatingNativeWriters(int segmentCount) {
        recreateTopic(segmentCount);
        IntStream.range(0, 4).forEach(_ -> saturateQuota(openWriter()));
        ProducePipeline pipeline = createPipeline(0);

        for (int second = 0; second < 60; second++) {
            CompletableFuture<Errors> result = sendBatch(0, pipeline, 10, RECORD_BYTES);
            listeners.world.runFor(Duration.ofSeconds(1));
            assertThat(result).as("the batch of second=%d", second).isCompletedWithValue(Errors.NONE);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 16", "1, 1000", "3, 16"})
    void servesALightNativeWriterBeside150Producers(int segmentCount, int batchSize) {
        recreateTopic(segmentCount);
        StreamWriter writer = openWriter();
        IntStream.range(0, 150).forEach(index -> produceForever(index, batchSize));

        for (int second = 0; second < 60; second++) {
            CompletableFuture<?> result = appendEvent(writer, second, 2 * RECORD_BYTES);
            listeners.world.runFor(Duration.ofSeconds(1));
            assertThat(result).as("the event of second=%d", second).isCompleted();
        }
    }

    /** Each batch has a new connection. The first minute holds the batches by which the listeners may exceed the quota. */
    @ParameterizedTest
    @CsvSource({"1, 16, false", "1, 500, false", "3, 16, false", "3, 500, false", "1, 500, true", "3, 16, true"})
    void keepsProducersWithinTheQuota(int segmentCount, int batchSize, boolean withNativeWriter) {
        recreateTopic(segmentCount);
        IntStream.range(0, 6).forEach(index -> produceForever(index, batchSize));
        if (withNativeWriter) {
            saturateQuota(openWriter());
        }
        listeners.world.runFor(Duration.ofMinutes(1));
        acknowledgedBytes = 0;

        listeners.world.runFor(Duration.ofMinutes(2));

        assertThat(acknowledgedBytes / 120)
                .isBetween(QUOTA_BYTES_PER_SECOND * 8L / 10, QUOTA_BYTES_PER_SECOND * 12L / 10);
    }

    /** librdkafka would renumber the records of a batch that is stored in part at its message timeout. */
    @Test
    void storesAnIdempotentBatchWholeAndHoldsTheNextOne() {
        recreateTopic(3);
        List<Integer> values = IntStream.range(0, 100_000).boxed().toList();
        var pipeline = createPipeline(0);
        var first = listeners.sendRequest(0, pipeline, listeners.createProduceRequest(0, 0, 0, values));
        listeners.world.runFor(Duration.ofSeconds(1));
        assertThat(first).isCompletedWithValueMatching(response -> response.errorCode() == 0);

        var second =
                listeners.sendRequest(0, pipeline, listeners.createProduceRequest(0, 0, values.size(), List.of(-1)));
        listeners.world.runFor(Duration.ofSeconds(3));
        assertThat(second).isNotDone();
        pipeline.close();

        assertThat(listeners.awaitResult(listeners
                        .sendBatch(0, 1, 0, List.of(-1))
                        .exceptionallyCompose(_ -> listeners.sendBatch(0, 1, 0, List.of(-1)))))
                .isEqualTo(Errors.NONE);
        assertThat(listeners.readValues()).filteredOn(value -> value < 0).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"16, false", "500, false", "16, true", "500, true"})
    void keepsIdempotentProducersWithinTheQuota(int batchSize, boolean shortLived) {
        recreateTopic(3);
        IntStream.range(0, 6).forEach(index -> produceIdempotentForever(index, 0, batchSize, shortLived));
        listeners.world.runFor(Duration.ofMinutes(1));
        acknowledgedBytes = 0;

        listeners.world.runFor(Duration.ofMinutes(5)); // The producers store their large batches together, every 30 s.

        assertThat(acknowledgedBytes / 300)
                .isBetween(QUOTA_BYTES_PER_SECOND * 8L / 10, QUOTA_BYTES_PER_SECOND * 12L / 10);
    }

    /** The other producers' debts are all in the container of key 0, and the batch also has keys of the other containers. */
    @ParameterizedTest
    @CsvSource({"1, NONE, 8", "0, REQUEST_TIMED_OUT, 0"})
    void admitsOrHoldsAnIdempotentBatchWholeBeyondTheLimitOnDebts(
            int listenerIndex, Errors expectedError, int expectedRecordCount) {
        recreateTopic(3);
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, null, null, null, 100L)));
        listeners.world.runFor(Duration.ofSeconds(2));
        List<CompletableFuture<Errors>> otherResults = IntStream.rangeClosed(1, 1100)
                .mapToObj(index -> listeners.sendBatch(0, (long) index << 12, 0, 0, List.of(0)))
                .toList();
        otherResults.forEach(result -> assertThat(listeners.awaitResult(result)).isEqualTo(Errors.NONE));
        listeners.world.runFor(Duration.ofSeconds(1)); // Only listener 0 has been told to wait.

        Errors error = listeners.awaitResult(listeners
                .sendBatch(
                        listenerIndex, 0, 0, IntStream.rangeClosed(1, 8).boxed().toList())
                .exceptionally(_ -> Errors.REQUEST_TIMED_OUT));

        assertThat(listeners.readValues()).filteredOn(value -> value > 0).hasSize(expectedRecordCount);
        assertThat(error).isEqualTo(expectedError);
    }

    @Test
    void admitsANewProducerBesideManyThatAreAheadOfTheQuota() {
        assertNewProducerIsAdmitted(900);
    }

    @Test
    @ExpectedFailure(bug = "many-producers-over-quota-block-all", message = "the first batch of a new producer")
    void admitsANewProducerBeyondTheLimitOnDebts() {
        assertNewProducerIsAdmitted(1100);
    }

    private void assertNewProducerIsAdmitted(int otherProducerCount) {
        recreateTopic(3);
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, null, null, null, 100L)));
        listeners.world.runFor(Duration.ofSeconds(2));
        IntStream.rangeClosed(1, otherProducerCount)
                .mapToObj(index -> listeners.sendBatch(0, (long) index << 12, 0, 0, List.of(0)))
                .toList()
                .forEach(result -> assertThat(listeners.awaitResult(result)).isEqualTo(Errors.NONE));
        listeners.world.runFor(Duration.ofSeconds(1));

        assertThat(listeners.awaitResult(
                        listeners.sendBatch(0, 0, 0, List.of(8)).exceptionally(_ -> Errors.REQUEST_TIMED_OUT)))
                .as("the first batch of a new producer")
                .isEqualTo(Errors.NONE);
    }

    @Test
    void keepsTheDebtOfAnIdleProducerUntilTheQuotaIsRaised() {
        recreateTopic(1);
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, null, null, null, 100L)));
        listeners.world.runFor(Duration.ofSeconds(2));
        assertThat(listeners.awaitResult(sendBatch(0, createPipeline(0), 100, RECORD_BYTES)))
                .isEqualTo(Errors.NONE);
        listeners.world.runFor(Duration.ofMinutes(2));
        assertThat(listeners.awaitResult(sendBatch(0, createPipeline(1), 100, RECORD_BYTES)))
                .isEqualTo(Errors.REQUEST_TIMED_OUT);

        CompletableFuture<Errors> result = sendBatch(0, createPipeline(2), 100, RECORD_BYTES);
        listeners.awaitResult(listeners.admin.updateStream(TOPIC, new StreamUpdate(null, null, null, null, 0L)));
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(result).isCompletedWithValue(Errors.NONE);
    }

    /** The producer would otherwise repeat the batch for the other topic too. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersARequestWithAWaitingBatchWithinItsShortTimeout(boolean partitioned) {
        StreamConfig config =
                (partitioned ? StreamConfig.DEFAULT.withPartitions(1) : StreamConfig.DEFAULT).withQuota(100);
        listeners.awaitResult(listeners.admin.createStream("limited", config, List.of()));
        List<Integer> values = IntStream.range(0, 5_000).boxed().toList();
        var limited = listeners
                .createProduceRequest(-1, -1, -1, values)
                .topicData()
                .iterator()
                .next()
                .duplicate()
                .setName("limited");
        var firstRequest = new ProduceRequestData().setAcks((short) -1);
        firstRequest.topicData().add(limited.duplicate());
        assertThat(listeners.awaitResult(listeners.sendRequest(0, firstRequest)).errorCode())
                .isZero();
        ProduceRequestData request =
                listeners.createProduceRequest(-1, -1, -1, List.of(0)).setTimeoutMs(3000);
        request.topicData().add(limited);
        KafkaLoop loop = listeners.loops.getFirst();
        EmbeddedChannel channel = KafkaChannels.openChannel(loop, new GroupRequests(loop));

        KafkaChannels.writeRequest(channel, request);
        listeners.world.runFor(Duration.ofMillis(2900));

        ByteBuf frame = channel.readOutbound();
        assertThat(frame).as("the response").isNotNull();
        assertThat(AbstractResponse.parseResponse(
                                frame.skipBytes(Integer.BYTES).nioBuffer(), KafkaChannels.createHeader(request))
                        .errorCounts())
                .isEqualTo(Map.of(Errors.NONE, 1, Errors.REQUEST_TIMED_OUT, 1));
        frame.release();
        channel.finishAndReleaseAll();
        assertThat(listeners.readValues()).containsExactly(0);
    }

    private void produceForever(int producerIndex, int batchSize) {
        var _ = sendBatch(
                        producerIndex % SimulatedListeners.LISTENER_COUNT,
                        createPipeline(producerIndex),
                        batchSize,
                        RECORD_BYTES)
                .thenAccept(error -> {
                    acknowledgedBytes += error == Errors.NONE ? (long) batchSize * RECORD_BYTES : 0;
                    produceForever(producerIndex, batchSize);
                });
    }

    /** Each batch has a new connection, and with {@code shortLived} a new producer. */
    private void produceIdempotentForever(int producerIndex, int batchIndex, int batchSize, boolean shortLived) {
        ProducePipeline pipeline = createPipeline(producerIndex);
        long producerId = ((shortLived ? 6L * batchIndex : 0) + producerIndex) << 12; // The low bits name a container.
        var records = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId,
                (short) 0,
                shortLived ? 0 : batchIndex * batchSize,
                createRecords(batchSize, RECORD_BYTES));
        var _ = sendRecords(producerIndex % SimulatedListeners.LISTENER_COUNT, pipeline, records)
                .whenComplete((error, _) -> {
                    pipeline.close();
                    acknowledgedBytes += error == Errors.NONE ? (long) batchSize * RECORD_BYTES : 0;
                    produceIdempotentForever(
                            producerIndex, batchIndex + (error == Errors.NONE ? 1 : 0), batchSize, shortLived);
                });
    }

    private CompletableFuture<Errors> sendBatch(
            int listenerIndex, ProducePipeline pipeline, int recordCount, int valueBytes) {
        return sendRecords(
                listenerIndex,
                pipeline,
                MemoryRecords.withRecords(Compression.NONE, createRecords(recordCount, valueBytes)));
    }

    private static SimpleRecord[] createRecords(int recordCount, int valueBytes) {
        byte[] value = new byte[valueBytes];
        return IntStream.range(0, recordCount)
                .mapToObj(index -> new SimpleRecord(0, createKey(index), value))
                .toArray(SimpleRecord[]::new);
    }

    private CompletableFuture<Errors> sendRecords(int listenerIndex, ProducePipeline pipeline, MemoryRecords records) {
        ProduceRequestData request = listeners.createProduceRequest(-1, -1, -1, List.of(0));
        request.topicData().iterator().next().partitionData().getFirst().setRecords(records);
        return listeners
                .sendRequest(listenerIndex, pipeline, request)
                .thenApply(response -> Errors.forCode(response.errorCode()));
    }

    private StreamWriter openWriter() {
        return listeners.awaitResult(
                new WriterFactory(listeners.client, Duration.ZERO).openWriter(TOPIC, WriterOptions.DEFAULT));
    }

    /** Keeps 200 events unacknowledged. */
    private void saturateQuota(StreamWriter writer) {
        var sequences = new AtomicLong();
        IntStream.range(0, 200).forEach(_ -> appendForever(writer, sequences));
    }

    private void appendForever(StreamWriter writer, AtomicLong sequences) {
        var _ = appendEvent(writer, sequences.getAndIncrement(), RECORD_BYTES)
                .thenRunAsync(
                        () -> {
                            acknowledgedBytes += RECORD_BYTES;
                            appendForever(writer, sequences);
                        },
                        listeners.client.getLoop());
    }

    private static CompletableFuture<Void> appendEvent(StreamWriter writer, long sequence, int valueBytes) {
        var result = new CompletableFuture<Void>();
        writer.append(
                sequence,
                EventRecord.encode(createKey(sequence), new byte[valueBytes], 0, List.of()),
                (_, error) -> {
                    if (error == null) {
                        result.complete(null);
                    }
                },
                0);
        return result;
    }

    private static byte[] createKey(long index) {
        return String.valueOf(index % 9).getBytes(UTF_8);
    }

    private static ProducePipeline createPipeline(int seed) {
        return new ProducePipeline(new SplittableRandom(seed));
    }

    private void recreateTopic(int segmentCount) {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(
                TOPIC,
                StreamConfig.DEFAULT.withQuota(QUOTA_BYTES_PER_SECOND),
                segmentCount == 1 ? List.of() : List.of(Bytes.ofUtf8("3"), Bytes.ofUtf8("6"))));
    }
}
