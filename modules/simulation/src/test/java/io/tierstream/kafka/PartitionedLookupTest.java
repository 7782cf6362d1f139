package io.tierstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.junit.jupiter.api.Test;

/** Lookups of a key that producers have put in two partitions. */
class PartitionedLookupTest {
    private static final String STREAM_NAME = "clicks";

    private final SimulatedListeners listeners = new SimulatedListeners(1, true);

    @Test
    void prefersALaterTieredEventOfAnotherPartition() {
        Layout layout = listeners.awaitResult(
                listeners.admin.createStream(STREAM_NAME, StreamConfig.DEFAULT.withPartitions(2), List.of()));
        int containerId = layout.segments().getLast().containerId();
        assertThat(containerId).isNotEqualTo(layout.segments().getFirst().containerId());
        produceValue(0, 0);
        listeners.world.runFor(Duration.ofMillis(100));
        produceValue(1, SimulatedListeners.KEY_COUNT);
        FlushStarted flush = listeners.awaitResult(listeners.client.callContainer(
                containerId, new FlushStream(layout.stream().streamId()), FlushStarted.class));
        listeners.awaitResult(
                listeners.client.callContainer(containerId, new AwaitTiered(flush.endIndex()), Success.class));

        Event event = listeners
                .awaitResult(LatestReader.findEvent(
                        listeners.client, new LayoutCache(listeners.client), STREAM_NAME, Bytes.ofUtf8("0")))
                .orElseThrow();

        assertThat(event.value()).asString().isEqualTo(String.valueOf(SimulatedListeners.KEY_COUNT));
    }

    private void produceValue(int partition, int value) {
        TopicProduceData topic = listeners
                .createProduceRequest(-1, -1, -1, List.of(value))
                .topicData()
                .iterator()
                .next()
                .duplicate()
                .setName(STREAM_NAME);
        topic.partitionData().getFirst().setIndex(partition);
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(topic);
        assertThat(listeners.awaitResult(listeners.sendRequest(0, request)).errorCode())
                .isZero();
    }
}
