package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.KEY_COUNT;
import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a {@link ModelProducer} under faults: even seeds on a partitioned stream, odd seeds on an ordered one. */
class RandomizedProduceTest {
    private static final int ROUND_COUNT = 300;
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(2);

    /**
     * With seed 177, a listener has taken a gap for permanent that another one had filled under its lease. With 253, one whose update of
     * the table was stalled has refused ten attempts at once.
     */
    static LongStream listSeeds() {
        return LongStream.concat(LongStream.range(0, Long.getLong("kafka.seeds", 20)), LongStream.of(177, 253));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesEachAcknowledgedRecordOnceAndInKeyOrder(long seed) {
        boolean partitioned = seed % 2 == 0;
        var listeners = new SimulatedListeners(seed, partitioned);
        var producer = new ModelProducer(listeners);
        for (int round = 0; round < ROUND_COUNT; round++) {
            injectRandomFault(listeners, partitioned);
            producer.runRandomRound();
        }
        checkValues(listeners, producer, partitioned);
    }

    /** A killed listener has acknowledged batches that its table does not list, and a flush moves their fingerprints to the bucket. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesEachRecordOnceWhileListenersAreKilled(long seed) {
        var listeners = new SimulatedListeners(seed, false);
        var producer = new ModelProducer(listeners);
        RandomGenerator random = listeners.world.createRandom();
        for (int round = 0; round < ROUND_COUNT; round++) {
            injectRandomFault(listeners, false);
            if (random.nextInt(10) == 0) {
                listeners.replaceListener(random.nextInt(SimulatedListeners.LISTENER_COUNT));
            }
            if (random.nextInt(20) == 0) {
                listeners.admin.flushStream(TOPIC);
            }
            producer.runRandomRound();
        }
        checkValues(listeners, producer, false);
    }

    private static void checkValues(SimulatedListeners listeners, ModelProducer producer, boolean partitioned) {
        listeners.world.runFor(MAX_FAULT_DURATION);
        producer.flushBatches();

        List<Integer> values = listeners.readValues();
        assertThat(values).doesNotHaveDuplicates().containsAll(producer.acknowledgedValues);
        assertThat(values.stream()
                        .collect(Collectors.groupingBy(value -> partitioned ? 0 : value % KEY_COUNT))
                        .values())
                .allSatisfy(valuesOfKey -> assertThat(valuesOfKey).isSorted());
    }

    /** After any answer but a success, or none, the producer may give the same sequences to other records. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void acknowledgesOnlyStoredRecordsOfAProducerThatRewinds(long seed) {
        boolean partitioned = seed % 2 == 0;
        var listeners = new SimulatedListeners(seed, partitioned);
        var producer = new RewindingProducer(listeners);
        for (int round = 0; round < ROUND_COUNT; round++) {
            injectRandomFault(listeners, partitioned);
            if (round % 100 == 50) {
                loseResponsesUntilTimeout(listeners, producer);
            }
            producer.runRandomRound();
        }
        listeners.world.runFor(MAX_FAULT_DURATION.plus(TokenContext.REQUEST_TIMEOUT));

        assertThat(producer.acknowledgedValues).hasSizeGreaterThan(ROUND_COUNT / 10);
        assertThat(listeners.readValues())
                .doesNotHaveDuplicates()
                .containsAll(producer.acknowledgedValues)
                .doesNotContainAnyElementsOf(producer.refusedValues);
    }

    /** The nodes receive some batches, and no listener learns their outcome. */
    private static void loseResponsesUntilTimeout(SimulatedListeners listeners, RewindingProducer producer) {
        listeners.processes.forEach(listener -> listeners
                .cluster
                .getAddresses()
                .forEach(node -> listeners.world.getNetwork().blockLink(node, listener.getAddress())));
        producer.runRandomRound();
        producer.runRandomRound();
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT.plusSeconds(1));
        listeners.world.getNetwork().heal();
    }

    private static void injectRandomFault(SimulatedListeners listeners, boolean partitioned) {
        SimulatedWorld world = listeners.world;
        RandomGenerator random = world.getRandom();
        SimulatedProcess listener = listeners.processes.get(random.nextInt(listeners.processes.size()));
        SimulatedNode node = listeners.cluster.getNodes().get(random.nextInt(3));
        long durationNanos = random.nextLong(MAX_FAULT_DURATION.toNanos());
        List<Bytes> boundary = List.of(Bytes.ofUtf8(String.valueOf(random.nextInt(1, KEY_COUNT))));
        switch (random.nextInt(60)) {
            case 0, 1, 2 -> {
                listener.pause();
                world.schedule(durationNanos, listener::resume);
            }
            case 3, 4 -> {
                world.getNetwork().blockLink(listener.getAddress(), node.getAddress());
                world.schedule(durationNanos, world.getNetwork()::heal);
            }
            case 5 -> world.getNetwork().resetConnections(listener.getAddress());
            case 6 -> node.restart();
            case 7, 8 -> {
                if (partitioned) {
                    listeners.admin.movePartitions(TOPIC, List.of(0));
                } else if (random.nextBoolean()) {
                    listeners.admin.scaleStream(TOPIC, boundary, List.of());
                } else {
                    listeners.admin.scaleStream(TOPIC, List.of(), boundary);
                }
            }
            default -> {}
        }
    }
}
