package io.tierstream.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.tierstream.kafka.context.HeapLimit;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a gap in a producer's sequences is permanent. After a change of leader, a batch can overtake one that the
 * producer is about to retry. Producers retry in sequence order, so a gap is permanent only if the batch after it keeps
 * returning without an earlier one. Confined to its event loop.
 */
public final class SequenceGaps {
    public static final int REFUSALS_BEFORE_PERMANENT = 2;

    private static final int MAX_REFUSALS_PER_PRODUCER = 16;
    private static final long MAX_REFUSAL_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** Applies while the heap is short, so that producers that have left do not keep others waiting. */
    private static final long MIN_REFUSAL_AGE_NANOS = TimeUnit.SECONDS.toNanos(45);

    /** An estimate for the refusals of one producer in one partition. */
    private static final long PRODUCER_BYTES = 640;

    private final EventLoop loop;
    private final HeapLimit heap;
    private final Map<TopicPartition, Map<ProducerKey, Deque<Refusal>>> producersByPartition = new HashMap<>();

    private record Refusal(short producerEpoch, int firstSequence, int count, long timeNanos) {
        /** Compares modulo 2^31, where sequences wrap. */
        int compareSequence(ProducedBatch batch) {
            return (firstSequence - batch.getFirstSequence()) << 1;
        }
    }

    public SequenceGaps(EventLoop loop, HeapLimit heap) {
        this.loop = loop;
        this.heap = heap;
    }

    /** Returns how often {@code batch} was refused since an earlier batch last arrived. */
    int recordArrival(TopicPartition partition, ProducerKey producer, ProducedBatch batch) {
        removeRefusals(
                partition,
                producer,
                refusal -> refusal.producerEpoch != batch.getProducerEpoch() || refusal.compareSequence(batch) > 0);
        Deque<Refusal> refusals = findRefusals(partition, producer);
        return refusals == null
                ? 0
                : refusals.stream()
                        .filter(refusal -> refusal.compareSequence(batch) == 0)
                        .mapToInt(Refusal::count)
                        .max()
                        .orElse(0);
    }

    /**
     * Notes a gap before {@code batch}. {@code earlierCount} is from its arrival, so concurrent copies count once. Without heap,
     * a new producer is not counted until others have finished: clients retry in a cycle, so evictions would restart every count.
     */
    void recordRefusal(TopicPartition partition, ProducerKey producer, ProducedBatch batch, int earlierCount) {
        if (findRefusals(partition, producer) == null && !heap.tryAddBytes(PRODUCER_BYTES)) {
            return;
        }
        Deque<Refusal> refusals = producersByPartition
                .computeIfAbsent(partition, _ -> new HashMap<>())
                .computeIfAbsent(producer, _ -> new ArrayDeque<>(REFUSALS_BEFORE_PERMANENT));
        refusals.add(
                new Refusal(batch.getProducerEpoch(), batch.getFirstSequence(), earlierCount + 1, loop.getNanos()));
        if (refusals.size() > MAX_REFUSALS_PER_PRODUCER) {
            refusals.remove();
        }
    }

    /** Frees the counts up to {@code batch}, which is stored. */
    void recordSuccess(TopicPartition partition, ProducerKey producer, ProducedBatch batch) {
        removeRefusals(
                partition,
                producer,
                refusal -> refusal.producerEpoch == batch.getProducerEpoch() && refusal.compareSequence(batch) <= 0);
    }

    /** Restarts the counts after a batch for {@code partition} has failed before its producer was known. */
    void forgetRefusals(TopicPartition partition) {
        Map<ProducerKey, Deque<Refusal>> producers = producersByPartition.remove(partition);
        if (producers != null) {
            heap.addBytes(-producers.size() * PRODUCER_BYTES);
        }
    }

    public void removeExpiredRefusals() {
        long maxAgeNanos = heap.isHalfFull() ? MIN_REFUSAL_AGE_NANOS : MAX_REFUSAL_AGE_NANOS;
        removeProducers(refusals -> loop.getNanos() - refusals.getLast().timeNanos > maxAgeNanos);
    }

    public void close() {
        removeProducers(_ -> true);
    }

    private @Nullable Deque<Refusal> findRefusals(TopicPartition partition, ProducerKey producer) {
        Map<ProducerKey, Deque<Refusal>> producers = producersByPartition.get(partition);
        return producers == null ? null : producers.get(producer);
    }

    private void removeRefusals(TopicPartition partition, ProducerKey producer, Predicate<Refusal> condition) {
        Deque<Refusal> refusals = findRefusals(partition, producer);
        if (refusals != null && refusals.removeIf(condition) && refusals.isEmpty()) {
            requireNonNull(producersByPartition.get(partition)).remove(producer);
            heap.addBytes(-PRODUCER_BYTES);
        }
    }

    private void removeProducers(Predicate<Deque<Refusal>> condition) {
        for (Map<ProducerKey, Deque<Refusal>> producers : producersByPartition.values()) {
            long producerCount = producers.size();
            producers.values().removeIf(condition);
            heap.addBytes((producers.size() - producerCount) * PRODUCER_BYTES);
        }
        producersByPartition.values().removeIf(Map::isEmpty);
    }
}
