package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent producer that has missed its last answers retries those batches on a restored cluster. */
class RestoredProducerTest {
    private SimulatedListeners listeners;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesOnlyTheRetriedBatchesThatTheRestoreHasLost(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        sendUntilStored(0, List.of(0, 4, 7));
        sendUntilStored(3, List.of(8, 12, 15));
        flushTopic();
        sendUntilStored(6, List.of(16, 20, 23));

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            restoreCluster();
            assertThat(listeners.readValues()).hasSize(restoreCount == 0 ? 6 : 9);
            sendUntilStored(3, List.of(8, 12, 15));
            sendUntilStored(6, List.of(16, 20, 23));
            assertThat(listeners.readValues()).containsExactlyInAnyOrder(0, 4, 7, 8, 12, 15, 16, 20, 23);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAProducerWhoseSequenceHasWrapped(boolean partitioned) {
        listeners = new SimulatedListeners(1, partitioned);
        sendUntilStored(Integer.MAX_VALUE - 1, List.of(0, 4, 7));
        sendUntilStored(1, List.of(8, 12, 15));
        flushTopic();

        restoreCluster();
        sendUntilStored(1, List.of(8, 12, 15));
        sendUntilStored(4, List.of(16, 20, 23));

        assertThat(listeners.readValues()).containsExactlyInAnyOrder(0, 4, 7, 8, 12, 15, 16, 20, 23);
    }

    @Test
    void storesARetryOnceWhoseProgressIsInNoManifest() {
        listeners = new SimulatedListeners(1, false);
        long producerId = selectProducerOutsideTopic();
        listeners.awaitResult(listeners.sendBatch(0, producerId, 0, 0, List.of(0)));
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));

        restoreCluster();
        assertThat(listeners.readValues()).containsExactly(0);
        listeners.awaitResult(listeners.sendBatch(0, producerId, 0, 0, List.of(0)));

        assertThat(listeners.readValues()).as("the records after the retry").containsExactly(0);
    }

    @Test
    void continuesAProducerWhoseProgressIsInNoManifest() {
        listeners = new SimulatedListeners(1, false);
        long producerId = selectProducerOutsideTopic();
        sendUntilStored(producerId, 0, List.of(0, 4, 7));
        sendUntilStored(producerId, 3, List.of(8, 12, 15));
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        sendUntilStored(producerId, 6, List.of(16, 20, 23));

        restoreCluster();
        assertThat(listeners.readValues()).hasSize(6);
        sendUntilStored(producerId, 3, List.of(8, 12, 15));
        sendUntilStored(producerId, 6, List.of(16, 20, 23));

        assertThat(listeners.readValues()).containsExactlyInAnyOrder(0, 4, 7, 8, 12, 15, 16, 20, 23);
    }

    /** With {@code untieredBatch}, the manifest also undoes the seal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesARetryOnceWhoseMovedPartitionIsInNoManifest(boolean untieredBatch) {
        listeners = new SimulatedListeners(1, true);
        Layout layout = listeners.awaitResult(listeners.admin.getLayout(TOPIC));
        int containerId = layout.segments().getFirst().containerId();
        sendUntilStored(0, List.of(0, 4, 7));
        long tieredEndIndex = listeners
                .awaitResult(listeners.client.callContainer(
                        containerId, new FlushStream(layout.stream().streamId()), FlushStarted.class))
                .endIndex();
        if (untieredBatch) {
            sendUntilStored(3, List.of(8, 12, 15));
        }
        listeners.awaitResult(listeners.admin.movePartitions(TOPIC, List.of(0)));
        listeners.world.runFor(Duration.ofSeconds(1));
        listeners.awaitResult(
                listeners.client.callContainer(containerId, new AwaitTiered(tieredEndIndex), Success.class));

        restoreCluster();
        assertThat(listeners.readValues()).containsExactly(0, 4, 7);
        sendUntilStored(0, List.of(0, 4, 7));
        sendUntilStored(3, List.of(8, 12, 15));

        assertThat(listeners.readValues()).containsExactly(0, 4, 7, 8, 12, 15);
    }

    /** Returns a producer id whose progress is in a container that a flush of the topic does not reach. */
    private long selectProducerOutsideTopic() {
        List<Integer> containerIds =
                listeners.awaitResult(listeners.admin.getLayout(TOPIC)).containerIds();
        return LongStream.range(0, 100)
                .filter(id -> !containerIds.contains(ProduceRequests.getProgressContainerId(id)))
                .findFirst()
                .orElseThrow();
    }

    /** Also waits for a manifest of the container with the producer's progress, which need not have a segment. */
    private void flushTopic() {
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.world.runFor(Duration.ofMinutes(1));
    }

    private void restoreCluster() {
        listeners = listeners.replaceCluster();
        listeners.awaitResult(listeners.admin.restoreCluster());
    }

    private void sendUntilStored(int firstSequence, List<Integer> values) {
        sendUntilStored(0, firstSequence, values);
    }

    /** An unknown producer that does not start at 0 is refused until its gap counts as permanent. */
    private void sendUntilStored(long producerId, int firstSequence, List<Integer> values) {
        Errors result = listeners.awaitResult(listeners.sendBatch(0, producerId, 0, firstSequence, values));
        for (int attempt = 0; attempt < 100 && result.exception() instanceof RetriableException; attempt++) {
            listeners.world.runFor(Duration.ofSeconds(1));
            result = listeners.awaitResult(listeners.sendBatch(0, producerId, 0, firstSequence, values));
        }
        assertThat(result).isEqualTo(Errors.NONE);
    }
}
