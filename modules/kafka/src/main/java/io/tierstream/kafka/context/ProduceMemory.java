package io.tierstream.kafka.context;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Bounds the records of one loop's unanswered produce requests. Above half of the limit it admits only topics that hold
 * little, so that the producers of a throttled topic do not delay the others. Confined to that loop.
 */
public final class ProduceMemory {
    private static final int SMALL_TOPIC_DIVISOR = 16;

    private final EventLoop loop;
    private final long limitBytes;
    private final Map<String, Long> bytesByTopic = new HashMap<>();
    private final Map<String, Deque<WaitingRequest>> waitingByTopic = new LinkedHashMap<>();
    private long usedBytes;
    private boolean admissionQueued;

    private final class WaitingRequest {
        final CompletableFuture<Void> admission = new CompletableFuture<>();
        final String topic;
        final BooleanSupplier expirable;
        Timer timeout;

        WaitingRequest(String topic, BooleanSupplier expirable) {
            this.topic = topic;
            this.expirable = expirable;
            this.timeout = loop.schedule(TokenContext.REQUEST_TIMEOUT.toNanos(), this::handleTimeout);
        }

        private void handleTimeout() {
            if (!expirable.getAsBoolean()) {
                timeout = loop.schedule(TokenContext.REQUEST_TIMEOUT.toNanos(), this::handleTimeout);
                return;
            }
            waitingByTopic.computeIfPresent(topic, (_, requests) -> {
                requests.remove(this);
                return requests.isEmpty() ? null : requests;
            });
            admission.completeExceptionally(Errors.REQUEST_TIMED_OUT.exception(
                    "a produce request for topic='%s' has waited %d s behind %d unacknowledged bytes"
                            .formatted(topic, TokenContext.REQUEST_TIMEOUT.toSeconds(), usedBytes)));
        }
    }

    public ProduceMemory(EventLoop loop, long limitBytes) {
        this.loop = loop;
        this.limitBytes = limitBytes;
    }

    /**
     * Returns a future that completes when a request for {@code topic} may be decoded, or fails after {@link
     * TokenContext#REQUEST_TIMEOUT}. Its dependent action calls {@link #addBytes} before it returns.
     *
     * @param expirable is checked at each timeout. While it is false, the request keeps its position in the queue.
     */
    public CompletableFuture<Void> admitRequest(String topic, BooleanSupplier expirable) {
        if (hasCapacity(topic) && !waitingByTopic.containsKey(topic)) {
            return CompletableFuture.allOf();
        }
        var request = new WaitingRequest(topic, expirable);
        waitingByTopic.computeIfAbsent(topic, _ -> new ArrayDeque<>()).add(request);
        return request.admission;
    }

    /** Counts decoded records, or with a negative count, answered ones. */
    public void addBytes(String topic, long byteCount) {
        usedBytes += byteCount;
        bytesByTopic.merge(topic, byteCount, Long::sum);
        bytesByTopic.remove(topic, 0L);
        if (byteCount < 0 && !waitingByTopic.isEmpty() && !admissionQueued) {
            admissionQueued = true;
            loop.execute(this::admitWaitingRequests);
        }
    }

    private boolean hasCapacity(String topic) {
        return usedBytes < limitBytes / 2
                || (usedBytes < limitBytes && bytesByTopic.getOrDefault(topic, 0L) < limitBytes / SMALL_TOPIC_DIVISOR);
    }

    private void admitWaitingRequests() {
        admissionQueued = false;
        waitingByTopic.forEach((topic, requests) -> {
            while (!requests.isEmpty() && hasCapacity(topic)) {
                WaitingRequest request = requests.remove();
                request.timeout.cancel();
                request.admission.complete(null);
            }
        });
        waitingByTopic.values().removeIf(Deque::isEmpty);
    }
}
