package io.tierstream.checker.workload;

import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/** Tracks and commits the offsets that the only member of a Kafka group has received. Confined to the member's thread. */
final class KafkaMemberProgress implements ConsumerRebalanceListener {
    private final History history;
    private final ReadHistory group;
    private final Map<String, ReadHistory.IndexRange> uncommittedRanges;
    private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    private boolean hasLostPartitions;

    /** {@code uncommittedRanges} is the map that {@link GroupMembers#consumeEvents} updates. */
    KafkaMemberProgress(History history, ReadHistory group, Map<String, ReadHistory.IndexRange> uncommittedRanges) {
        this.history = history;
        this.group = group;
        this.uncommittedRanges = uncommittedRanges;
    }

    /** The member resumes from the committed offsets, and an aborted run can check the history before the member exits. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        hasLostPartitions = true;
        partitions.forEach(nextOffsets::remove);
        group.recordUncommittedEvents(uncommittedRanges);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

    /** Reports a rewind within one assignment separately, because OffsetCommit and OffsetFetch cannot cause it. */
    void recordPoll(ConsumerRecords<byte[], byte[]> records) {
        for (TopicPartition partition : records.partitions()) {
            OffsetAndMetadata expected = nextOffsets.get(partition);
            long firstOffset = records.records(partition).getFirst().offset();
            if (expected != null && firstOffset < expected.offset()) {
                history.recordObservation(
                        Promise.GROUP_DELIVERY,
                        "offset that client=%s fetched from partition=%s at %s, without a rebalance"
                                .formatted(group.getClientName(), partition, Instant.now()),
                        expected.offset(),
                        firstOffset);
            }
        }
        nextOffsets.putAll(records.nextOffsets());
    }

    /**
     * Commits every received record. {@code commitSync()} without arguments would silently omit each partition whose position awaits
     * validation by a new leader.
     */
    void commitOffsets(Consumer<byte[], byte[]> consumer) {
        if (hasLostPartitions) {
            throw new RebalanceInProgressException("a rebalance has reset the positions that were to be committed");
        }
        consumer.commitSync(Map.copyOf(nextOffsets));
    }
}
