package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.kafka.produce.SequenceGaps;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka producers of an ordered stream make progress. */
class KeyedProduceTest {
    private static final int QUOTA_BYTES_PER_SECOND = 20_000;

    /** The quota admits this many records in over 30 s. */
    private static final int RECORD_COUNT = 60_000;

    private final SimulatedListeners listeners = new SimulatedListeners(1, false);

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 60})
    void storesAPlainProducersBacklogOnceUnderAQuota(int batchCount) {
        recreateTopicWithQuota();
        int batchSize = RECORD_COUNT / batchCount;
        List<List<Integer>> batches = IntStream.range(0, batchCount)
                .mapToObj(index -> createValues(index * batchSize, batchSize))
                .toList();

        for (int attempt = 0; attempt < 10 && !batches.isEmpty(); attempt++) {
            List<CompletableFuture<Errors>> results =
                    batches.stream().map(this::sendPlainBatch).toList();
            List<List<Integer>> failedBatches = new ArrayList<>();
            for (int index = 0; index < batches.size(); index++) {
                if (listeners.awaitResult(results.get(index)) != Errors.NONE) {
                    failedBatches.add(batches.get(index));
                }
            }
            batches = failedBatches;
        }

        assertThat(batches.size()).as("unacknowledged batches").isZero();
        List<Integer> values = listeners.readValues();
        assertThat(values.size()).as("stored records").isEqualTo(RECORD_COUNT);
        assertThat(values).isEqualTo(createValues(0, RECORD_COUNT));
    }

    /** The quota needs over 15 s for the batch. */
    @ParameterizedTest
    @ValueSource(ints = {300, 2_000})
    void finishesAStartedBatchUnderAnyQuota(int quotaBytesPerSecond) {
        recreateTopicWithQuota(quotaBytesPerSecond);
        List<Integer> values = createValues(0, 2_500);

        assertThat(listeners.awaitResult(sendPlainBatch(values))).isEqualTo(Errors.NONE);
        assertThat(listeners.readValues()).isEqualTo(values);
    }

    @Test
    void storesABatchOnceThatTheQuotaDelaysBeyondItsProducersTimeout() {
        recreateTopicWithQuota(2_000);
        List<Integer> values = createValues(0, 5_000);
        var pipeline = new ProducePipeline(new SplittableRandom(1));
        CompletableFuture<?> firstResult = sendOnConnection(pipeline, (short) -1, values);
        listeners.world.runFor(Duration.ofSeconds(30));

        if (!firstResult.isDone()) {
            pipeline.close();
            assertThat(listeners.awaitResult(sendPlainBatch(values))).isEqualTo(Errors.NONE);
        }

        assertThat(listeners.readValues().size()).as("stored records").isEqualTo(values.size());
    }

    @Test
    void stopsAStartedBatchWhoseConnectionHasClosedAndKeepsTheOthers() {
        stallOpenSession();
        var pipeline = new ProducePipeline(new SplittableRandom(1));
        ProduceRequestData request = listeners.createProduceRequest(-1, -1, -1, createValues(0, RECORD_COUNT));
        CompletableFuture<?> abandonedResult = listeners.callListener(0, context -> {
            var produce = new ProduceRequests(context, pipeline, () -> {});
            return produce.admitRequest(request).thenCompose(layouts -> produce.appendRecords(request, layouts));
        });
        listeners.world.runFor(Duration.ofSeconds(1));
        CompletableFuture<Errors> otherResult = sendPlainBatch(List.of(RECORD_COUNT));

        pipeline.close();
        listeners.world.getNetwork().heal();

        assertThat(listeners.awaitResult(otherResult)).isEqualTo(Errors.NONE);
        assertThat(abandonedResult).isDone();
        assertThat(listeners.readValues().size()).isLessThan(RECORD_COUNT / 2);
    }

    @Test
    void doesNotContinueAStartedBatchAfterAPauseBeyondTheTimeout() {
        stallOpenSession();
        CompletableFuture<Errors> result = sendPlainBatch(createValues(0, RECORD_COUNT));
        listeners.world.runFor(Duration.ofSeconds(1));

        listeners.processes.getFirst().pause();
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT.plusSeconds(1));
        listeners.processes.getFirst().resume();
        listeners.world.getNetwork().heal();

        assertThat(listeners.awaitResult(result)).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(listeners.readValues().size()).isLessThan(RECORD_COUNT / 2);
    }

    @Test
    void reopensAnIdleSessionWithoutAControllerQuorum() {
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0))))
                .isEqualTo(Errors.NONE);
        listeners.cluster.getConsensus().setQuorumBlocked(true);
        listeners.world.runFor(Duration.ofSeconds(3));
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 1, List.of(1))))
                .isEqualTo(Errors.NONE);

        boolean closed = listeners.awaitResult(
                listeners.callListener(0, context -> CompletableFuture.completedFuture(context.closeIdleProducer())));
        assertThat(closed).isTrue();

        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 2, List.of(2))))
                .as("the batch that opens a session")
                .isEqualTo(Errors.NONE);
    }

    /** Both batches are reserved before their connection's close is noticed, and the producer then gives up the first. */
    @Test
    void answersAReservedBatchBehindAPermanentGap() {
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0))))
                .isEqualTo(Errors.NONE);
        var pipeline = new ProducePipeline(new SplittableRandom(1));
        pipeline.close();
        List.of(1, 2).forEach(sequence -> {
            var _ = listeners.sendRequest(
                    0, pipeline, listeners.createProduceRequest(0, 0, sequence, List.of(sequence)));
        });
        listeners.world.runFor(Duration.ofSeconds(1));

        assertThat(repeatBatch(0, 2, List.of(2)))
                .as("the answers to the batch behind the gap")
                .containsExactly(Errors.REQUEST_TIMED_OUT, Errors.REQUEST_TIMED_OUT, Errors.DUPLICATE_SEQUENCE_NUMBER);
        for (int listenerIndex : List.of(0, 1)) {
            assertThat(repeatBatch(listenerIndex, 1, List.of(1)))
                    .as("the answers to the skipped batch")
                    .containsOnly(Errors.REQUEST_TIMED_OUT);
            assertThat(repeatBatch(listenerIndex, 3, List.of(3)))
                    .as("the answers to a later batch, of which none may acknowledge the skipped one")
                    .containsOnly(Errors.DUPLICATE_SEQUENCE_NUMBER);
        }
        assertThat(listeners.awaitResult(listeners.sendBatch(1, 1, 0, List.of(4))))
                .as("the answer in the next epoch")
                .isEqualTo(Errors.NONE);
        assertThat(listeners.readValues()).containsExactlyInAnyOrder(0, 2, 3, 4);
    }

    /** Only some clients take {@code DUPLICATE_SEQUENCE_NUMBER} as a success. */
    @Test
    @ExpectedFailure(bug = "stored-batch-behind-gap-gets-error", message = "the answer to a stored batch")
    void answersNoStoredBatchWithAnError() {
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0)));
        var pipeline = new ProducePipeline(new SplittableRandom(1));
        pipeline.close();
        List.of(1, 2).forEach(sequence -> {
            var _ = listeners.sendRequest(
                    0, pipeline, listeners.createProduceRequest(0, 0, sequence, List.of(sequence)));
        });
        listeners.world.runFor(Duration.ofSeconds(1));

        Errors answer = repeatBatch(0, 2, List.of(2)).getLast();

        assertThat(answer)
                .as("the answer to a stored batch, or to a refused one")
                .isEqualTo(listeners.readValues().contains(2) ? Errors.NONE : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** Sends a batch of epoch 0 until a gap before it counts as permanent. */
    private List<Errors> repeatBatch(int listenerIndex, int firstSequence, List<Integer> values) {
        return IntStream.rangeClosed(0, SequenceGaps.REFUSALS_BEFORE_PERMANENT)
                .mapToObj(_ -> listeners.awaitResult(listeners.sendBatch(listenerIndex, 0, firstSequence, values)))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, -1", "6, -1", "60, -1", "6, 0", "60, 0"})
    void storesSmallBatchesPromptlyDuringAnotherConnectionsBacklog(int batchCount, short backlogAcks) {
        recreateTopicWithQuota();
        var backlogPipeline = new ProducePipeline(new SplittableRandom(1));
        int batchSize = RECORD_COUNT / batchCount;
        for (int index = 0; index < batchCount; index++) {
            sendOnConnection(backlogPipeline, backlogAcks, createValues(index * batchSize, batchSize));
        }
        var pipeline = new ProducePipeline(new SplittableRandom(2));
        List<Integer> expectedValues = createValues(RECORD_COUNT, 250);
        List<CompletableFuture<?>> results = new ArrayList<>();

        for (int value : expectedValues) {
            results.add(sendOnConnection(pipeline, (short) 0, List.of(value)));
            listeners.world.runFor(Duration.ofMillis(100));
            if (results.size() >= 80) {
                assertThat(results.get(results.size() - 80))
                        .as("the request sent 8 s ago")
                        .isDone();
            }
        }

        results.forEach(listeners::awaitResult);
        assertThat(listeners.readValues().stream().filter(value -> value >= RECORD_COUNT))
                .containsExactlyElementsOf(expectedValues);
    }

    @Test
    void keepsAnotherConnectionsBatchWhenABatchWithoutAcksExpires() {
        recreateTopicWithQuota();
        var backlogPipeline = new ProducePipeline(new SplittableRandom(1));
        CompletableFuture<?> lastResult = CompletableFuture.allOf();
        for (int index = 0; index < 6; index++) {
            lastResult = sendOnConnection(backlogPipeline, (short) 0, createValues(index * 10_000, 10_000));
        }
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT.minusSeconds(1));
        assertThat(lastResult).isNotDone();
        List<Integer> expectedValues = createValues(RECORD_COUNT, 10_000);

        listeners.awaitResult(
                sendOnConnection(new ProducePipeline(new SplittableRandom(2)), (short) 0, expectedValues));

        assertThat(listeners.readValues().stream()
                        .filter(value -> value >= RECORD_COUNT)
                        .count())
                .isEqualTo(expectedValues.size());
    }

    @ParameterizedTest
    @CsvSource({"3, 10000", "6, 1000", "30, 500"})
    void storesTheBacklogsOfSeveralConnectionsOnceAndInOrder(int connectionCount, int batchSize) {
        recreateTopicWithQuota();
        int recordsPerConnection = RECORD_COUNT / connectionCount;
        List<List<Integer>> batches = IntStream.range(0, RECORD_COUNT / batchSize)
                .mapToObj(index -> createValues(index * batchSize, batchSize))
                .toList();
        List<ProducePipeline> pipelines = IntStream.range(0, connectionCount)
                .mapToObj(index -> new ProducePipeline(new SplittableRandom(index)))
                .toList();

        for (int attempt = 0; attempt < 10 && !batches.isEmpty(); attempt++) {
            List<CompletableFuture<List<Integer>>> failedValues = batches.stream()
                    .map(values -> sendOnConnection(
                                    pipelines.get(values.getFirst() / recordsPerConnection), (short) 0, values)
                            .handle((_, error) -> error == null ? List.<Integer>of() : values))
                    .toList();
            batches = failedValues.stream()
                    .map(listeners::awaitResult)
                    .filter(values -> !values.isEmpty())
                    .toList();
        }

        assertThat(batches.size()).as("failed batches").isZero();
        List<Integer> values = new ArrayList<>(listeners.readValues());
        assertThat(values.size()).as("stored records").isEqualTo(RECORD_COUNT);
        values.sort(Comparator.comparingInt(value -> value / recordsPerConnection)); // The sort is stable.
        assertThat(values).isEqualTo(createValues(0, RECORD_COUNT));
    }

    /** A quota does not delay a started batch, but the network does. */
    private void stallOpenSession() {
        recreateTopicWithQuota();
        assertThat(listeners.awaitResult(sendPlainBatch(List.of(-1)))).isEqualTo(Errors.NONE);
        listeners.isolateListener(0);
    }

    private CompletableFuture<?> sendOnConnection(ProducePipeline pipeline, short acks, List<Integer> values) {
        ProduceRequestData request =
                listeners.createProduceRequest(-1, -1, -1, values).setAcks(acks);
        return listeners.callListener(0, context -> {
            var produce = new ProduceRequests(context, pipeline, () -> {});
            return produce.admitRequest(request).thenCompose(layouts -> produce.appendRecords(request, layouts));
        });
    }

    private CompletableFuture<Errors> sendPlainBatch(List<Integer> values) {
        return listeners.sendBatch(0, -1, -1, -1, values);
    }

    private static List<Integer> createValues(int firstValue, int count) {
        return IntStream.range(firstValue, firstValue + count).boxed().toList();
    }

    private void recreateTopicWithQuota() {
        recreateTopicWithQuota(QUOTA_BYTES_PER_SECOND);
    }

    private void recreateTopicWithQuota(int quotaBytesPerSecond) {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        // The segment's target exceeds any batch, since the order of different keys needs one segment.
        var config = new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, Priority.NORMAL);
        listeners.awaitResult(listeners.admin.createStream(TOPIC, config.withQuota(quotaBytesPerSecond), List.of()));
    }
}
