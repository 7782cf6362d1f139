package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, true);
    private final SimulatedConsumer consumer = new SimulatedConsumer(listeners, 0, 0);

    @Test
    void keepsReportingTheEndOfAnIdlePartition() {
        for (int index = 0; index < 20; index++) {
            assertThat(consumer.fetchRecords(0).highWatermark()).isZero();
        }
    }

    @Test
    void closesAnIdleConnectionOnlyAfterItsResponseIsWritten() {
        KafkaLoop loop = listeners.loops.getFirst();
        EmbeddedChannel channel = KafkaChannels.openChannel(loop, new GroupRequests(loop));
        channel.write(Unpooled.wrappedBuffer(new byte[100]));

        channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
        assertThat(channel.isOpen()).isTrue();

        channel.flush();
        channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
        assertThat(channel.isOpen()).isFalse();
        channel.finishAndReleaseAll();
    }

    @Test
    void isolatedNodeReportsNoStaleEndAndThenAnError() {
        assertThat(consumer.fetchRecords(0).highWatermark()).isZero();
        listeners
                .world
                .getNetwork()
                .partition(List.of(listeners.processes.getFirst().getAddress()), listeners.cluster.getAddresses());
        listeners.awaitResult(listeners.sendBatch(1, 0, 0, List.of(0)));
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(consumer.fetchRecords(0).highWatermark()).isEqualTo(-1);
        listeners.world.runFor(TokenContext.REQUEST_TIMEOUT.plusSeconds(5));
        assertThat(consumer.fetchRecords(0).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsADamagedChunkAfterTheRecordsBeforeIt(boolean missing) {
        SimulatedObjectStore bucket = listeners.cluster.getObjectStore();
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0)));
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        List<String> intactKeys = bucket.getKeys();
        listeners.awaitResult(listeners.sendBatch(0, 0, 1, List.of(1)));
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        Predicate<String> isDamaged = key -> key.endsWith(".parquet") && !intactKeys.contains(key);
        if (missing) {
            bucket.removeObjects(isDamaged);
        } else {
            bucket.getKeys().stream().filter(isDamaged).forEach(key -> Arrays.fill(bucket.findObject(key), (byte) 0));
        }

        assertThat(fetchUntilAnswer(0).records().sizeInBytes()).isPositive();
        assertThat(fetchUntilAnswer(1).errorCode()).isEqualTo(Errors.CORRUPT_MESSAGE.code());
    }

    /** As in Kafka; see {@code KafkaContract}. */
    @Test
    void appliesAPositionWithoutAnEpochToARecreatedTopic() {
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0)));
        assertThat(fetchUntilAnswer(0).records().sizeInBytes()).isPositive();
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        assertThat(fetchUntilAnswer(1).errorCode()).isNotZero();
        listeners.awaitResult(listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of()));
        assertThat(listeners.awaitResult(listeners.sendBatch(1, 1, 0, 0, List.of(1, 2))))
                .isEqualTo(Errors.NONE);

        assertThat(fetchUntilAnswer(1).records().sizeInBytes()).isPositive();
        assertThat(fetchUntilAnswer(3).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    private PartitionData fetchUntilAnswer(long offset) {
        return Stream.generate(() -> consumer.fetchRecords(offset))
                .limit(60)
                .filter(data ->
                        data.errorCode() != Errors.NONE.code() || data.records().sizeInBytes() > 0)
                .findFirst()
                .orElseThrow();
    }
}
