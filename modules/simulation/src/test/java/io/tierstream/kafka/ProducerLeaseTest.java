package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.apache.kafka.common.protocol.Errors.DUPLICATE_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.REQUEST_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProducerPool;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent producer of an ordered stream is acknowledged without an update of its table, and another listener continues it. */
class ProducerLeaseTest {
    private static final int BATCH_SIZE = SimulatedListeners.KEY_COUNT;

    private final SimulatedListeners listeners = new SimulatedListeners(1, false);

    enum Disturbance {
        NONE,
        SPLIT,
        RESTART,
        FLUSH,
        BUCKET_OUTAGE
    }

    @Test
    void acknowledgesBatchesWithoutUpdatingTheTable() {
        produceBatch(0, 0);
        long version = fetchTable().version();

        assertThat(IntStream.rangeClosed(1, 5).mapToObj(index -> produceBatch(0, index)))
                .containsOnly(NONE);

        assertThat(fetchTable().version()).isEqualTo(version);
    }

    @Test
    void releasesTheLeaseOfAnIdleProducer() {
        produceBatch(0, 0);
        assertThat(fetchTable().entries()).anyMatch(entry -> entry.key().startsWith("leased-"));

        listeners.world.runFor(Duration.ofSeconds(3));

        assertThat(fetchTable().entries()).noneMatch(entry -> entry.key().startsWith("leased-"));
    }

    @ParameterizedTest
    @EnumSource
    void continuesAfterTheBatchesThatAKilledListenerHasAcknowledged(Disturbance disturbance) {
        IntStream.range(0, 4).forEach(index -> produceBatch(0, index));
        listeners.replaceListener(0);
        switch (disturbance) {
            case NONE -> {}
            case SPLIT ->
                listeners.awaitResult(
                        listeners.admin.scaleStream(TOPIC, List.of(Bytes.ofUtf8("1")), List.of(Bytes.ofUtf8("6"))));
            case RESTART -> listeners.cluster.getNodes().forEach(SimulatedNode::restart);
            case FLUSH -> listeners.awaitResult(listeners.admin.flushStream(TOPIC));
            case BUCKET_OUTAGE ->
                listeners
                        .cluster
                        .getObjectStore()
                        .setReadDelay(_ -> Duration.ofDays(1).toNanos());
        }

        assertThat(retryBatch(1, 4)).endsWith(NONE).hasSizeLessThanOrEqualTo(disturbance == Disturbance.FLUSH ? 2 : 1);
        assertThat(produceBatch(1, 2))
                .as("a retry of which no digest was saved")
                .isEqualTo(NONE);

        listeners.cluster.getObjectStore().setReadDelay(_ -> 0);
        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 5 * BATCH_SIZE));
    }

    @Test
    void refusesOtherRecordsAtTheSequencesOfAKilledListener() {
        IntStream.range(0, 3).forEach(index -> produceBatch(0, index));
        listeners.replaceListener(0);
        List<Integer> otherValues = createValues(100, BATCH_SIZE);

        assertThat(produceValues(1, 2 * BATCH_SIZE, otherValues)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produceBatch(1, 3)).isEqualTo(NONE);
        assertThat(produceValues(1, BATCH_SIZE, otherValues)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);

        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 4 * BATCH_SIZE));
    }

    /** The other records are in a segment that the second listener has not reached, so only the table can tell the first one. */
    @Test
    void storesNoOtherRecordsFromANewConnectionUnderALostLease() {
        produceValues(0, 0, List.of(0));
        markFirstNodeDown();
        produceValues(1, 1, List.of(1));

        var response = listeners.sendRequest(
                0, new ProducePipeline(new SplittableRandom(9)), listeners.createProduceRequest(0, 0, 1, List.of(7)));

        assertThat(listeners.awaitResult(response).errorCode()).isEqualTo(REQUEST_TIMED_OUT.code());
        assertThat(produceValues(0, 1, List.of(7))).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(listeners.readValues()).containsExactly(0, 1);
    }

    @Test
    void storesNoOtherRecordsFromTheConnectionOfALostLease() {
        produceValues(0, 0, List.of(0));
        assertThat(produceValues(1, 1, List.of(1))).isEqualTo(NONE);

        assertThat(produceValues(0, 1, List.of(7))).isNotEqualTo(NONE);

        assertThat(listeners.readValues()).containsExactly(0, 1);
    }

    @Test
    void waitsForNoLeaseOfANodeThatIsDown() {
        produceBatch(0, 0);
        markFirstNodeDown();

        var answer = listeners.sendBatch(1, 0, BATCH_SIZE, createValues(BATCH_SIZE, BATCH_SIZE));
        listeners.world.runFor(Duration.ofMillis(500));

        assertThat(answer).isCompletedWithValue(NONE);
    }

    /** The node of the killed listener still runs, and never reports the end of its lease. */
    @Test
    void continuesAProducerWhoseRequestTimeoutIsShorterThanALease() {
        produceBatch(0, 0);
        listeners.replaceListener(0);

        boolean stored = IntStream.range(0, 4).anyMatch(_ -> {
            boolean acknowledged = produceWithTimeout(1, 0, BATCH_SIZE, Duration.ofSeconds(1));
            listeners.awaitResult(listeners.callListener(1, backend -> {
                ProducerPool.of(backend).evictIdleState(true);
                return CompletableFuture.allOf();
            }));
            return acknowledged;
        });

        assertThat(stored).isTrue();
        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 2 * BATCH_SIZE));
    }

    @Test
    void waitsForTheRetryOfABatchThatAKilledListenerHasStoredInPart() {
        storeTwoBatchesInPart();

        assertThat(produceBatch(1, 2)).isEqualTo(REQUEST_TIMED_OUT);
        assertThat(produceBatch(1, 1)).isEqualTo(NONE);
        assertThat(produceBatch(1, 2)).isEqualTo(NONE);

        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 3 * BATCH_SIZE));
    }

    /** After {@code OUT_OF_ORDER_SEQUENCE_NUMBER}, the producer would send the stored part again under a new epoch. */
    @Test
    void completesAPartlyStoredBatchWhosePredecessorIsGivenUp() {
        storeTwoBatchesInPart();

        assertThat(retryBatch(1, 2)).containsExactly(REQUEST_TIMED_OUT, REQUEST_TIMED_OUT, DUPLICATE_SEQUENCE_NUMBER);

        assertThat(listeners.readValues())
                .doesNotHaveDuplicates()
                .containsAll(createValues(2 * BATCH_SIZE, BATCH_SIZE));
    }

    /** Neither earlier listener can release its lease in the table, which a later one has updated. */
    @Test
    void endsTheEpochAtAGapWithinTheLeasesOfRunningListeners() {
        IntStream.range(0, 3).forEach(index -> produceBatch(index, index));

        assertThat(retryBatch(2, 4))
                .containsExactly(REQUEST_TIMED_OUT, REQUEST_TIMED_OUT, OUT_OF_ORDER_SEQUENCE_NUMBER);

        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 3 * BATCH_SIZE));
    }

    @Test
    void continuesAfterABatchWithMoreEventsThanALookupLists() {
        int eventCount = FingerprintMessage.MAX_LISTED_SEQUENCES + 1;
        assertThat(produceValues(0, 0, createValues(0, eventCount))).isEqualTo(NONE);
        listeners.replaceListener(0);

        assertThat(produceValues(1, eventCount, List.of(eventCount))).isEqualTo(NONE);
    }

    /** The killed listener's lease outlasts a request. Each attempt has a new connection, which another event loop serves. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsANewEpochOfAProducerWhoseRequestTimeoutIsShorterThanALease(boolean epochForEachAttempt) {
        produceBatch(0, 0);
        listeners.replaceListener(0);

        boolean stored = IntStream.rangeClosed(1, 4)
                .anyMatch(attempt -> produceWithTimeout(
                        attempt % SimulatedListeners.LISTENER_COUNT,
                        epochForEachAttempt ? attempt : 1,
                        Duration.ofSeconds(1)));

        assertThat(stored).isTrue();
        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, 2 * BATCH_SIZE));
    }

    /** The abandoned session has removed the first lease from the table, which still covers a delayed batch of the first epoch. */
    @Test
    void refusesADelayedBatchAfterAnAbandonedSessionAndANewEpoch() {
        produceBatch(0, 0);
        assertThat(produceWithTimeout(1, 1, Duration.ofMillis(100))).isFalse();
        listeners.awaitResult(listeners.callListener(1, backend -> {
            ProducerPool.of(backend).evictIdleState(true); // Closes its session at once.
            return CompletableFuture.allOf();
        }));
        assertThat(listeners.awaitResult(listeners.sendBatch(2, 2, 0, List.of(8))))
                .isEqualTo(NONE);

        // The new epoch has not reached the segment of this record.
        assertThat(produceValues(0, BATCH_SIZE, List.of(15))).isNotEqualTo(NONE);

        assertThat(listeners.readValues()).containsExactlyInAnyOrderElementsOf(createValues(0, BATCH_SIZE + 1));
    }

    /** Sends the second batch at the start of {@code epoch}, and closes its connection. Returns whether it was acknowledged in time. */
    private boolean produceWithTimeout(int listenerIndex, int epoch, Duration timeout) {
        return produceWithTimeout(listenerIndex, epoch, 0, timeout);
    }

    private boolean produceWithTimeout(int listenerIndex, int epoch, int firstSequence, Duration timeout) {
        var pipeline = new ProducePipeline(
                new SplittableRandom(listeners.world.getRandom().nextLong()));
        var response = listeners.sendRequest(
                listenerIndex,
                pipeline,
                listeners.createProduceRequest(0, epoch, firstSequence, createValues(BATCH_SIZE, BATCH_SIZE)));
        listeners.world.runFor(timeout);
        pipeline.close();
        return response.isDone() && response.join().errorCode() == NONE.code();
    }

    /** Only the second listener has this view. */
    private void markFirstNodeDown() {
        ClusterView view = listeners.loops.get(1).getBrokers().view();
        List<Member> members = view.members().stream()
                .map(member -> member.node().nodeId() == 1 ? new Member(member.node(), NodeState.DOWN) : member)
                .toList();
        listeners
                .loops
                .get(1)
                .setView(new ClusterView(
                        view.clusterId(), view.version() + 1, view.voters(), members, view.containers()));
    }

    private void storeTwoBatchesInPart() {
        produceBatch(0, 0);
        int containerId = getLayout().segments().getLast().containerId();
        int nodeId = listeners
                .loops
                .getFirst()
                .getBrokers()
                .view()
                .containers()
                .get(containerId)
                .nodeId();
        listeners
                .world
                .getNetwork()
                .blockLink(
                        listeners.processes.getFirst().getAddress(),
                        listeners.cluster.getAddresses().get(nodeId - 1));
        for (int index = 1; index <= 2; index++) {
            var _ = listeners.sendBatch(0, 0, index * BATCH_SIZE, createValues(index * BATCH_SIZE, BATCH_SIZE));
        }
        listeners.world.runFor(Duration.ofMillis(100));
        listeners.replaceListener(0);
        assertThat(listeners.readValues()).hasSizeBetween(BATCH_SIZE + 1, 3 * BATCH_SIZE - 1);
    }

    private Layout getLayout() {
        return listeners.awaitResult(listeners.admin.getLayout(TOPIC));
    }

    private Table fetchTable() {
        String name = "kafka-producer/%d/0/0".formatted(getLayout().stream().streamId());
        return listeners.awaitResult(TableHandle.fetchTable(listeners.client, 0, name));
    }

    /** Returns the answers up to the first that is not a timeout. */
    private List<Errors> retryBatch(int listenerIndex, int batchIndex) {
        List<Errors> answers = new ArrayList<>();
        do {
            answers.add(produceBatch(listenerIndex, batchIndex));
        } while (answers.getLast() == REQUEST_TIMED_OUT && answers.size() < 10);
        return answers;
    }

    private Errors produceBatch(int listenerIndex, int batchIndex) {
        return produceValues(listenerIndex, batchIndex * BATCH_SIZE, createValues(batchIndex * BATCH_SIZE, BATCH_SIZE));
    }

    private Errors produceValues(int listenerIndex, int firstSequence, List<Integer> values) {
        return listeners.awaitResult(listeners.sendBatch(listenerIndex, 0, firstSequence, values));
    }

    private static List<Integer> createValues(int firstValue, int count) {
        return IntStream.range(firstValue, firstValue + count).boxed().toList();
    }
}
