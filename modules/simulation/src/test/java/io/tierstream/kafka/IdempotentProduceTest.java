package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.REQUEST_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.kafka.TableCodec;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.produce.ProducerProgress.Progress;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers to one idempotent producer whose batches reach several listeners. */
class IdempotentProduceTest {
    private SimulatedListeners listeners;

    /** librdkafka can send the next batch to a new leader before it has queued the timed-out one again. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void asksForARetryOfABatchThatOvertakesOneAtAPausedNode(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        assertThat(produceValues(0, 0, 0)).isEqualTo(NONE);
        listeners.processes.getFirst().pause();
        CompletableFuture<Errors> timedOut = listeners.sendBatch(0, 0, 1, List.of(8));

        assertThat(produceValues(1, 2, 16)).isEqualTo(REQUEST_TIMED_OUT);
        assertThat(produceValues(1, 1, 8)).isEqualTo(NONE);
        assertThat(produceValues(1, 2, 16)).isEqualTo(NONE);
        listeners.processes.getFirst().resume();
        listeners.awaitResult(timedOut);

        assertThat(listeners.readValues()).containsExactly(0, 8, 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsConcurrentCopiesOfABatchAsOneAttempt(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        Stream.generate(() -> listeners.sendBatch(0, 0, 1, List.of(1)))
                .limit(5)
                .toList()
                .forEach(listeners::awaitResult);

        assertThat(produceValues(0, 1, 1)).isEqualTo(REQUEST_TIMED_OUT);
        assertThat(listeners.readValues()).isEmpty();
    }

    @Test
    @ExpectedFailure(
            bug = "kafka-producer-needs-voters-on-new-node",
            message = "the batch at a listener without a layout")
    void continuesWithoutVotersAtAListenerThatHasNotServedTheTopic() {
        listeners = new SimulatedListeners(1, true);
        assertThat(produceValues(0, 0, 0)).isEqualTo(NONE);
        listeners
                .cluster
                .getAddresses()
                .forEach(node -> listeners.world.getNetwork().blockService(node, Service.CONTROLLER));
        assertThat(produceValues(0, 1, 1)).isEqualTo(NONE);

        assertThat(produceValues(1, 2, 2))
                .as("the batch at a listener without a layout")
                .isEqualTo(NONE);
    }

    /** Sarama 1.45.2 starts an epoch for each failed record, so the records that it queues during the retries fail too. */
    @Test
    @ExpectedFailure(bug = "sarama-producer-keeps-failing", message = "the first answer to a gap")
    void refusesANewEpochThatStartsAtAGapAtOnce() {
        listeners = new SimulatedListeners(1, true);
        assertThat(produceValues(0, 0, 0)).isEqualTo(NONE);

        assertThat(listeners.awaitResult(listeners.sendBatch(0, 1, 2, List.of(16))))
                .as("the first answer to a gap")
                .isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** Workers have a background priority, so they get no CPU on a busy machine. */
    @Test
    @ExpectedFailure(bug = "kill-stalls-many-kafka-producers", message = "the retry at another listener")
    void answersARetryAfterAKillWhileWorkersGetNoCpu() {
        listeners = new SimulatedListeners(1, false);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().pauseWorkers());
        assertRetryIsAnsweredAfterKill();
    }

    @Test
    void answersARetryAfterAKill() {
        listeners = new SimulatedListeners(1, false);
        assertRetryIsAnsweredAfterKill();
    }

    /** An expired sequence leaves no state, so it is the same as an unknown one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resumesAnUnknownProducerAtItsOwnSequence(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);

        assertThat(produceThreeTimes(Integer.MAX_VALUE, 0)).containsExactly(REQUEST_TIMED_OUT, REQUEST_TIMED_OUT, NONE);
        assertThat(produceValues(1, 0, 8)).isEqualTo(NONE);
        assertThat(produceValues(2, Integer.MAX_VALUE, 0)).isEqualTo(NONE);
        assertThat(listeners.readValues()).containsExactly(0, 8);
    }

    /** The producer sends the refused batch again under a new epoch, so no delayed copy of it may be stored. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsTheEpochAtAPermanentGap(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        produceValues(0, 0, 0);

        assertThat(produceThreeTimes(2, 16))
                .containsExactly(REQUEST_TIMED_OUT, REQUEST_TIMED_OUT, OUT_OF_ORDER_SEQUENCE_NUMBER);
        restartNodesAndMovePartition(partitioned);
        assertThat(produceValues(1, 0, 0)).isEqualTo(NONE);
        assertThat(produceThreeTimes(1, 8)).doesNotContain(NONE).endsWith(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produceValues(1, 2, 16)).isNotEqualTo(NONE);
        assertThat(listeners.awaitResult(listeners.sendBatch(1, 1, 0, List.of(16))))
                .isEqualTo(NONE);
        assertThat(listeners.readValues()).containsExactly(0, 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesTheSequencesBeforeThoseOfAnUnknownProducer(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        assertThat(produceThreeTimes(2, 16)).endsWith(NONE);

        assertThat(produceThreeTimes(1, 8)).doesNotContain(NONE).endsWith(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(listeners.readValues()).containsExactly(16);
    }

    /** kafkajs rewinds the sequences of every partition in a request of which one partition was refused. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesOtherRecordsAtStoredSequences(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        produceValues(0, 0, 0, 8);
        produceValues(0, 2, 16, 24, 32);

        assertThat(produceValues(0, 2, 40)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produceValues(0, 3, 40, 48, 56)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        restartNodesAndMovePartition(partitioned);
        assertThat(produceValues(1, 2, 16, 24, 40)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produceValues(1, 2, 16, 24, 32)).isEqualTo(NONE);
        assertThat(listeners.readValues()).containsExactly(0, 8, 16, 24, 32);
    }

    /**
     * The Java client limits the batches in flight for each connection. After a change of leader it sends any number through the
     * new one while the old one has not answered, and it renumbers a retry that is refused.
     */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recognizesRetriesThatBatchesThroughOtherNodesHaveOvertaken(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        IntStream.range(0, 5).forEach(sequence -> produceValues(0, sequence, 8 * sequence));
        IntStream.range(5, 25).forEach(sequence -> produceValues(1, sequence, 8 * sequence));
        restartNodesAndMovePartition(partitioned);
        IntStream.range(25, 45).forEach(sequence -> produceValues(2, sequence, 8 * sequence));
        restartNodesAndMovePartition(partitioned);

        assertThat(IntStream.of(0, 1, 2, 3, 4, 20, 24, 40)
                        .mapToObj(sequence -> produceValues(0, sequence, 8 * sequence)))
                .containsOnly(NONE);
        assertThat(produceValues(0, 1, 9)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(listeners.readValues())
                .isEqualTo(IntStream.range(0, 45)
                        .mapToObj(sequence -> 8 * sequence)
                        .toList());
    }

    /** franz-go reuses the sequences of a batch unless its error says that the outcome is unknown. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsAnUnknownOutcomeAsATimeout(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        produceValues(0, 0, 0);
        var listenerAddress = listeners.processes.getFirst().getAddress();
        listeners
                .cluster
                .getAddresses()
                .forEach(node -> listeners.world.getNetwork().blockLink(node, listenerAddress));

        assertThat(produceValues(0, 1, 8)).isEqualTo(REQUEST_TIMED_OUT);
    }

    @Test
    void recognizesTheRetryOfAnIdleProducerAmongMany() {
        listeners = new SimulatedListeners(1, true);
        produceValues(0, 0, 0);
        listeners.world.runFor(Duration.ofMinutes(6));
        IntStream.rangeClosed(1, 1100)
                .mapToObj(producerId -> listeners.sendBatch(0, producerId, 0, 0, List.of(producerId)))
                .toList()
                .forEach(listeners::awaitResult);
        restartNodesAndMovePartition(true);

        assertThat(produceValues(1, 0, 0)).isEqualTo(NONE);
        assertThat(listeners.readValues()).hasSize(1101);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAnEarlierEpochInASegmentThatTheLatestHasNotReached(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        produceValues(0, 0, 0);
        listeners.awaitResult(listeners.sendBatch(1, 1, 0, List.of(8)));

        assertThat(produceThreeTimes(1, 7)).doesNotContain(NONE).endsWith(INVALID_PRODUCER_EPOCH);
        assertThat(listeners.readValues()).containsExactly(0, 8);
    }

    /** After a refused batch, the Java client starts an epoch while the batches behind it are in flight. It does not retry a fenced one. */
    @Test
    void asksForARetryOfTheBatchesBehindAGapWhenTheNextEpochArrives() {
        listeners = new SimulatedListeners(1, true);
        produceValues(0, 0, 0);
        List<CompletableFuture<Errors>> results = IntStream.range(2, 6)
                .mapToObj(sequence -> listeners.sendBatch(0, 0, sequence, List.of(sequence)))
                .toList();
        listeners.awaitResult(results.getFirst());

        assertThat(listeners.awaitResult(listeners.sendBatch(1, 1, 0, List.of(2))))
                .isEqualTo(NONE);
        assertThat(results.stream().map(listeners::awaitResult)).containsOnly(REQUEST_TIMED_OUT);
    }

    @Test
    void refusedBatchDoesNotFenceTheEarlierEpoch() {
        listeners = new SimulatedListeners(1, true);
        produceValues(0, 0, 0);
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 1, 4, List.of(6))))
                .isEqualTo(REQUEST_TIMED_OUT);

        assertThat(produceValues(0, 2, 2)).isEqualTo(REQUEST_TIMED_OUT);
    }

    /** The heap holds the counts of fewer producers than retry in a cycle. */
    @Test
    void resumesMoreUnknownProducersThanItCanCountAtOnce() {
        listeners = new SimulatedListeners(1, true, 32 << 20);
        List<Integer> producerIds = IntStream.range(0, 1200).boxed().toList();
        for (int attempt = 0; attempt < 6; attempt++) {
            producerIds = producerIds.stream()
                    .filter(id -> listeners.awaitResult(listeners.sendBatch(0, id, 0, 7, List.of(id))) != NONE)
                    .toList();
        }

        assertThat(producerIds).isEmpty();
    }

    /** The listener still has the layout of the deleted stream, and uses it unless it is older than 2 s. */
    @ParameterizedTest
    @CsvSource({
        "true, 0, UNKNOWN_TOPIC_OR_PARTITION",
        "false, 0, UNKNOWN_TOPIC_OR_PARTITION",
        "true, 5, NONE",
        "false, 5, NONE"
    })
    void storesNothingInARecreatedStreamUnderTheDeletedOnesLayout(
            boolean partitioned, int delaySeconds, Errors firstError) {
        listeners = new SimulatedListeners(1, false);
        listeners.awaitResult(listeners.sendBatch(0, 1, 0, 0, List.of(1)));
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(
                TOPIC, partitioned ? StreamConfig.DEFAULT.withPartitions(4) : StreamConfig.DEFAULT, List.of()));
        listeners.world.runFor(Duration.ofSeconds(delaySeconds));

        assertThat(produceValues(0, 0, 8)).isEqualTo(firstError);
        assertThat(produceValues(0, 0, 8)).isEqualTo(NONE);
        assertThat(listeners.readValues()).containsExactly(8);
    }

    @Test
    void reportsARetryOfSequencesThatFormatVersion1StoredAsADuplicate() {
        listeners = new SimulatedListeners(1, false);
        long streamId =
                listeners.awaitResult(listeners.admin.getLayout(TOPIC)).stream().streamId();
        var table = new TableHandle(
                listeners.client, 0, "kafka-producer/%d/0/0".formatted(streamId), 0, Duration.ofDays(1));
        listeners.awaitResult(table.updateEntries(List.of(
                TableCodec.encode("start", Progress.class, new Progress(2)),
                TableCodec.encode("progress", Progress.class, new Progress(4)))));

        assertThat(produceValues(0, 2, 16, 24)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(produceValues(0, 4, 32)).isEqualTo(NONE);
        assertThat(produceValues(1, 3, 24)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(produceValues(1, 1, 8)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produceValues(1, 4, 40)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(listeners.readValues()).containsExactly(32);
    }

    @Test
    void findsTheSuccessorOfAnArchivedSegmentWithoutTheController() {
        var frequentFlushes =
                new CatalogConfig(8, 1, 8, 500_000_000, 0, Long.MAX_VALUE / 4, 1 << 20, 500_000_000, 1 << 20);
        listeners = new SimulatedListeners(
                1, true, 1 << 30, StoreConfig.createDefault(64 << 20).withCatalog(frequentFlushes));
        assertThat(produceValues(0, 0, 0)).isEqualTo(NONE);
        listeners.awaitResult(listeners.admin.movePartitions(SimulatedListeners.TOPIC, List.of(0)));
        listeners.awaitResult(listeners.admin.flushStream(SimulatedListeners.TOPIC));
        listeners.world.runFor(Duration.ofSeconds(5));
        listeners
                .cluster
                .getAddresses()
                .forEach(address -> listeners.world.getNetwork().blockService(address, Service.CONTROLLER));

        assertThat(produceValues(0, 1, 8)).isEqualTo(NONE);
    }

    private void restartNodesAndMovePartition(boolean partitioned) {
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        if (partitioned) {
            listeners.awaitResult(listeners.admin.movePartitions(SimulatedListeners.TOPIC, List.of(0)));
        }
    }

    private List<Errors> produceThreeTimes(int sequence, int value) {
        return Stream.generate(() -> produceValues(0, sequence, value)).limit(3).toList();
    }

    private Errors produceValues(int listenerIndex, int firstSequence, Integer... values) {
        return listeners.awaitResult(listeners.sendBatch(listenerIndex, 0, firstSequence, List.of(values)));
    }

    /** Repeats the batch after each error, as a client does, for the 5 s that a failover may take. */
    private void assertRetryIsAnsweredAfterKill() {
        assertThat(produceValues(0, 0, 0)).isEqualTo(NONE);
        assertThat(produceValues(0, 1, 8)).isEqualTo(NONE);
        listeners.replaceListener(0);
        long endNanos = listeners.world.getNanos() + Duration.ofSeconds(5).toNanos();

        Errors answer;
        do {
            answer = produceValues(1, 1, 8);
            listeners.world.runFor(Duration.ofMillis(100));
        } while (answer != NONE && listeners.world.getNanos() < endNanos);

        assertThat(answer).as("the retry at another listener").isEqualTo(NONE);
        assertThat(listeners.world.getNanos()).isLessThan(endNanos);
    }
}
