package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.admin.RecordDeletions;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** DeleteRecords through one listener, while a consumer of another has read ahead. Each fetch returns one record. */
class RunningConsumerDeletionTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final SimulatedConsumer consumer = new SimulatedConsumer(listeners, 0, 0);

    RunningConsumerDeletionTest() {
        new TopicAppender(listeners).appendEvents("0", 10, 600_000);
        assertThat(consumer.fetchRecords(0).records().sizeInBytes()).isPositive();
        listeners.world.runFor(Duration.ofMillis(200));
    }

    @Test
    void fetchAfterTheDeletionReturnsNoDeletedRecord() {
        deleteRecords(9);

        PartitionData first = consumer.fetchRecords(1);
        assertThat(first.records().sizeInBytes()).isZero();
        assertThat(first.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(consumer.fetchRecords(1).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void deletionOfConsumedRecordsDoesNotInterruptTheConsumer() {
        deleteRecords(1);

        assertThat(consumer.fetchRecords(1).records().sizeInBytes()).isPositive();
    }

    @Test
    void silentControllerDelaysOnlyTheFirstFetches() {
        listeners.isolateListener(0);
        listeners.world.runFor(Duration.ofSeconds(3));
        for (int index = 0; index < 2; index++) { // Each waits for 500 ms.
            assertThat(consumer.fetchRecords(1).records().sizeInBytes()).isZero();
        }
        listeners.world.runFor(Duration.ofMillis(10));

        long startNanos = listeners.world.getNanos();
        assertThat(consumer.fetchRecords(1).records().sizeInBytes()).isPositive();
        assertThat(consumer.fetchRecords(2).records().sizeInBytes()).isPositive();
        assertThat(Duration.ofNanos(listeners.world.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    private void deleteRecords(long offset) {
        var request = new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new DeleteRecordsPartition().setOffset(offset)))));
        assertThat(listeners
                        .awaitResult(listeners.callListener(
                                1, context -> new RecordDeletions(context).deleteRecords(request, ChangeGuard.NONE)))
                        .topics()
                        .find(TOPIC)
                        .partitions()
                        .find(0)
                        .lowWatermark())
                .isEqualTo(offset);
    }
}
