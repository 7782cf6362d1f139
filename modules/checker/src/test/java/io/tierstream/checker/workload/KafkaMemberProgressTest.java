package io.tierstream.checker.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.Retention;
import io.tierstream.checker.history.Selection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.junit.jupiter.api.Test;

class KafkaMemberProgressTest {
    private static final TopicPartition PARTITION = new TopicPartition("fleet", 0);
    private static final Set<TopicPartition> PARTITIONS = Set.of(PARTITION);
    private static final Optional<Integer> LEADER_EPOCH = Optional.of(7);
    private static final ReadHistory.IndexRange UNCOMMITTED_RANGE = new ReadHistory.IndexRange(1, 3);

    private final History history = new History();
    private final ReadHistory group = history.addStream("fleet", Retention.NONE)
            .addRead("kafka-group", ReadHistory.Kind.GROUP, Selection.ALL, new Interval(0, 1));
    private final KafkaMemberProgress progress =
            new KafkaMemberProgress(history, group, Map.of("a", UNCOMMITTED_RANGE));
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");

    private void receiveRecord(long offset) {
        var record = new ConsumerRecord<>(PARTITION.topic(), PARTITION.partition(), offset, new byte[0], new byte[0]);
        progress.recordPoll(new ConsumerRecords<>(
                Map.of(PARTITION, List.of(record)),
                Map.of(PARTITION, new OffsetAndMetadata(offset + 1, LEADER_EPOCH, ""))));
    }

    @Test
    void commitsAPartitionWithoutAValidPosition() {
        consumer.assign(PARTITIONS); // Without a seek, the position is invalid, as it is during validation.
        receiveRecord(4);
        progress.recordPoll(ConsumerRecords.empty());
        consumer.commitSync();
        assertThat(consumer.committed(PARTITIONS)).isEmpty();

        progress.commitOffsets(consumer);

        assertThat(consumer.committed(PARTITIONS)).containsEntry(PARTITION, new OffsetAndMetadata(5, LEADER_EPOCH, ""));
    }

    @Test
    void recordsUncommittedEventsAtARevocation() {
        assertThat(group.isRepetitionPermitted("a", UNCOMMITTED_RANGE)).isFalse();

        progress.onPartitionsLost(PARTITIONS);

        assertThat(group.isRepetitionPermitted("a", UNCOMMITTED_RANGE)).isTrue();
        assertThat(group.isRepetitionPermitted("a", new ReadHistory.IndexRange(0, 3)))
                .isFalse();
        assertThatThrownBy(() -> progress.commitOffsets(consumer)).isInstanceOf(RebalanceInProgressException.class);
    }

    @Test
    void reportsARewindOnlyWithinOneAssignment() {
        receiveRecord(4);
        progress.onPartitionsRevoked(PARTITIONS);
        receiveRecord(3);
        receiveRecord(4);
        assertThat(history.getObservations()).isEmpty();

        receiveRecord(4);

        assertThat(history.getObservations())
                .extracting(History.Observation::promise, History.Observation::expected, History.Observation::actual)
                .containsExactly(tuple(Promise.GROUP_DELIVERY, 5L, 4L));
    }
}
