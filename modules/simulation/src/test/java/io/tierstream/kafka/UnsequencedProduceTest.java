package io.tierstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers to producers without idempotence. */
class UnsequencedProduceTest {
    private static final int BATCH_COUNT = 15;

    private SimulatedListeners listeners;

    /** The seed decides how many answers the reset loses. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void returnsEveryOffsetAfterLostAnswersAmongTheBatchesOfAnotherWriter(long seed) {
        listeners = new SimulatedListeners(seed, true);
        listeners.awaitResult(sendValues(0, List.of(-1)));
        var listenerAddress = listeners.processes.getFirst().getAddress();
        listeners
                .cluster
                .getAddresses()
                .forEach(node -> listeners.world.getNetwork().blockLink(node, listenerAddress));
        List<CompletableFuture<PartitionProduceResponse>> responses = new ArrayList<>();
        for (int index = 0; index < BATCH_COUNT; index++) {
            responses.add(sendValues(0, List.of(index, 100 + index)));
            listeners.world.runFor(Duration.ofMillis(20));
            listeners.awaitResult(sendValues(1, List.of(200 + index)));
        }
        listeners.world.getNetwork().resetConnections(listenerAddress);
        listeners.world.getNetwork().heal();
        responses.forEach(listeners::awaitResult);

        List<Integer> values = listeners.readValues();
        assertThat(values).hasSize(1 + 3 * BATCH_COUNT);
        for (int index = 0; index < BATCH_COUNT; index++) {
            assertThat(responses.get(index).join().baseOffset()).isEqualTo(values.indexOf(index));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesTheFirstBatchOfANewConnectionInARecreatedTopic(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        listeners.awaitResult(sendValues(0, List.of(-1)));
        var config = listeners.awaitResult(listeners.admin.getLayout(SimulatedListeners.TOPIC)).stream()
                .config();
        listeners.awaitResult(listeners.admin.deleteStream(SimulatedListeners.TOPIC));
        listeners.awaitResult(listeners.admin.createStream(SimulatedListeners.TOPIC, config, List.of()));
        listeners.world.runFor(Duration.ofSeconds(10));

        PartitionProduceResponse response = listeners.awaitResult(listeners.sendRequest(
                0,
                new ProducePipeline(new SplittableRandom(7)),
                listeners.createProduceRequest(-1, -1, -1, List.of(0))));

        assertThat(response.errorCode()).isZero();
        assertThat(listeners.readValues()).containsExactly(0);
    }

    /** A connection admits one request at a time, so the waits of its topics would add up. */
    @Test
    void onlyOneTopicWaitsForASilentController() {
        listeners = new SimulatedListeners(1, true);
        List<String> topics = List.of("a", "b", "c", "d");
        for (String topic : topics) {
            listeners.awaitResult(listeners.admin.createStream(topic, StreamConfig.DEFAULT, List.of()));
            admitBatch(topic);
        }
        listeners.world.runFor(Duration.ofSeconds(5));
        listeners.isolateListener(0);

        long startNanos = listeners.client.getLoop().getNanos();
        topics.forEach(this::admitBatch);

        assertThat(Duration.ofNanos(listeners.client.getLoop().getNanos() - startNanos))
                .isLessThan(Duration.ofMillis(1500));
    }

    private void admitBatch(String topic) {
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(new TopicProduceData().setName(topic));
        var pipeline = new ProducePipeline(new SplittableRandom(1));
        var layouts = listeners.awaitResult(listeners.callListener(
                0, context -> new ProduceRequests(context, pipeline, () -> {}).admitRequest(request)));
        assertThat(layouts)
                .singleElement()
                .satisfies(layout -> assertThat(layout).isCompleted());
    }

    /** Five batches fill the window, so the values 5 to 8 are concatenated. The connections of 5 and 7 close in turn. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void returnsTheOffsetsOfAConcatenatedBatchAfterRemovingAbandonedParts(boolean storedBeforeClose) {
        listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(sendValues(0, List.of(-1)));
        List<ProducePipeline> pipelines = new ArrayList<>();
        List<CompletableFuture<PartitionProduceResponse>> responses = new ArrayList<>();
        for (int value = 0; value < 9; value++) {
            pipelines.add(new ProducePipeline(new SplittableRandom(value)));
            responses.add(listeners.sendRequest(
                    0, pipelines.getLast(), listeners.createProduceRequest(-1, -1, -1, List.of(value))));
        }
        listeners.awaitResult(responses.get(4));
        var network = listeners.world.getNetwork();
        var listenerAddress = listeners.processes.getFirst().getAddress();
        if (storedBeforeClose) {
            listeners.cluster.getAddresses().forEach(node -> network.blockLink(node, listenerAddress));
        } else {
            listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        }
        for (int value : List.of(5, 7)) {
            listeners.world.runFor(Duration.ofSeconds(1));
            pipelines.get(value).close();
            network.resetConnections(listenerAddress);
        }
        listeners.world.runFor(Duration.ofSeconds(4));
        network.heal();
        if (!storedBeforeClose) {
            listeners.cluster.getNodes().forEach(SimulatedNode::start);
        }
        responses.forEach(listeners::awaitResult);

        List<Integer> values = listeners.readValues();
        assertThat(values.subList(6, values.size())).isEqualTo(storedBeforeClose ? List.of(5, 6, 7, 8) : List.of(6, 8));
        for (int value = 0; value < 9; value++) {
            assertThat(responses.get(value).join().baseOffset()).isEqualTo(values.indexOf(value));
        }
    }

    private CompletableFuture<PartitionProduceResponse> sendValues(int listenerIndex, List<Integer> values) {
        return listeners.sendRequest(listenerIndex, listeners.createProduceRequest(-1, -1, -1, values));
    }
}
