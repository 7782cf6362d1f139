package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Sends Kafka's DeleteRecords. */
final class KafkaDeletions {
    /** Leaves followers time to read an event. */
    private static final long MIN_AGE_MICROS = 3_000_000;

    private KafkaDeletions() {}

    /** Deletes the records before a recent one. {@code adminEndpoints} must have both the admin and the read right. */
    static void deleteRecords(ClientContext context, Endpoints adminEndpoints) {
        List<KeyHistory> keys = context.stream().getKeys();
        if (keys.isEmpty()) {
            return;
        }
        KeyHistory key = context.chooseElement(keys);
        long maxAppendMicros = RunClock.getMicros() - MIN_AGE_MICROS;
        for (int index = key.getConfirmedCount() - 1; index >= 0; index--) {
            Position.Native position = key.findPosition(index);
            Position.Kafka kafkaPosition = key.findKafkaPosition(index);
            if (position != null && kafkaPosition != null && position.appendMicros() < maxAppendMicros) {
                // Deleted records can have the same append time as this one. Native readers may still get them.
                context.stream()
                        .recordTruncation(
                                position.appendMicros() + 1, new Interval(RunClock.getMicros(), Interval.NEVER));
                deleteBefore(context, adminEndpoints, kafkaPosition);
                return;
            }
        }
    }

    private static void deleteBefore(ClientContext context, Endpoints adminEndpoints, Position.Kafka position) {
        var partition = new TopicPartition(context.getStreamName(), position.partition());
        try (Admin admin = Admin.create(KafkaClients.createSettings(adminEndpoints))) {
            awaitResult(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(position.offset())))
                    .all());
            long earliestOffset = awaitResult(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                            .partitionResult(partition))
                    .offset();
            context.history()
                    .recordObservation(
                            Promise.EXPIRY,
                            "earliestOffset=%d of partition=%s is at least the deleted offset=%d"
                                    .formatted(earliestOffset, partition, position.offset()),
                            true,
                            earliestOffset >= position.offset());
        }
    }

    private static <T> T awaitResult(KafkaFuture<T> future) {
        try {
            return future.toCompletionStage().toCompletableFuture().join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
