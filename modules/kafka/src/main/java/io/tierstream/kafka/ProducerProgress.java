package io.tierstream.kafka;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * The range of a producer's sequences that a keyed stream has stored without a gap, kept in a table. The high bits of each
 * sequence are the producer's epoch. An update fails if another node has made one. Confined to its event loop.
 */
final class ProducerProgress {
    private static final String START_KEY = "start";
    private static final String END_KEY = "progress";

    /**
     * Only the progress tells how often Kafka's 31 bits have wrapped. If it expired before a segment's writer entries, that
     * segment would take the producer's next events for duplicates.
     */
    private static final Duration WRAPPED_TIME_TO_LIVE = Duration.ofDays(3650);

    private final TableHandle table;
    private long startSequence;
    private long endSequence;

    record Progress(long sequence) {}

    private ProducerProgress(TableHandle table, Table content) {
        this.table = table;
        this.startSequence = decodeBound(content, START_KEY);
        this.endSequence = Math.max(startSequence, decodeBound(content, END_KEY));
    }

    static CompletableFuture<ProducerProgress> fetchProgress(ClusterClient cluster, ProducerKey key) {
        int containerId = ProduceRequests.getProgressContainerId(key.producerId());
        String name = "kafka-producer/%d/%d/%d".formatted(key.streamId(), key.producerId(), key.partition());
        return TableHandle.fetchTable(cluster, containerId, name)
                .thenApply(content -> new ProducerProgress(
                        new TableHandle(cluster, containerId, name, content.version(), Limits.DEDUPLICATION_WINDOW),
                        content));
    }

    static long getEpoch(long sequence) {
        return sequence >>> PartitionBatch.SEQUENCE_BITS;
    }

    static long getFirstSequence(long epoch) {
        return epoch << PartitionBatch.SEQUENCE_BITS;
    }

    long getStartSequence() {
        return startSequence;
    }

    long getEndSequence() {
        return endSequence;
    }

    /** Fails if any node has stored a later epoch. The error is retryable, since it also reaches the batches behind this one. */
    CompletableFuture<Void> confirmEpoch(short epoch) {
        return table.fetchLatest().thenAccept(content -> {
            if (epoch < getEpoch(decodeBound(content, END_KEY))) {
                throw Errors.NOT_LEADER_OR_FOLLOWER.exception("producerEpoch=%d is not the latest".formatted(epoch));
            }
        });
    }

    CompletableFuture<Void> saveStartSequence(long sequence) {
        startSequence = sequence;
        return saveBound(START_KEY, sequence);
    }

    CompletableFuture<Void> saveEndSequence(long sequence) {
        endSequence = Math.max(endSequence, sequence); // Dependents of a future run in no fixed order.
        return saveBound(END_KEY, endSequence);
    }

    private CompletableFuture<Void> saveBound(String key, long sequence) {
        if (sequence - getFirstSequence(getEpoch(sequence)) > Integer.MAX_VALUE) {
            table.setTimeToLive(WRAPPED_TIME_TO_LIVE);
        }
        // The events are stored even if the tables are full, so the error must not say that the batch was refused.
        return table.updateEntries(List.of(TableCodec.encode(key, Progress.class, new Progress(sequence))))
                .exceptionallyCompose(error -> failedFuture(
                        Completions.hasCode(error, ErrorCode.EVENT_TOO_LARGE)
                                ? Errors.REQUEST_TIMED_OUT.exception(error.getMessage())
                                : error));
    }

    private static long decodeBound(Table content, String key) {
        return content.entries().stream()
                .filter(entry -> entry.key().equals(key))
                .mapToLong(entry -> TableCodec.decode(Progress.class, entry).sequence())
                .findFirst()
                .orElse(0);
    }
}
