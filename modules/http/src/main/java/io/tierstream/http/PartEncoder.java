package io.tierstream.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.tierstream.client.Event;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.text.EventPrinter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Formats one read's events as the parts of its response, in order. Escaping JSON is three times slower than sending it,
 * so workers format several parts ahead for a bulk read. Confined to its event loop.
 */
final class PartEncoder {
    private static final int PART_BYTES = 128 << 10;
    private static final int MAX_PARALLEL_PART_COUNT = 8;

    private final Exchange exchange;
    private final EventPrinter.Format format;
    private final boolean parallel;
    private final Runnable onEncoded;
    private final Deque<EventBatch> batches = new ArrayDeque<>();
    private final Deque<CompletableFuture<Part>> parts = new ArrayDeque<>();
    private long remainingEventCount;

    /** The index of the next event in the first batch. */
    private int eventIndex;

    /**
     * Consecutive lines, whose buffer the receiver releases.
     *
     * @param completedBatches the batches whose last event is in {@code lines}
     * @param endsBatch whether the last line is such an event
     */
    record Part(ByteBuf lines, List<EventBatch> completedBatches, boolean endsBatch) {}

    /** {@code onEncoded} runs on the loop when a worker has finished a part. */
    PartEncoder(
            Exchange exchange, EventPrinter.Format format, long maxEventCount, boolean parallel, Runnable onEncoded) {
        this.exchange = exchange;
        this.format = format;
        this.remainingEventCount = maxEventCount;
        this.parallel = parallel;
        this.onEncoded = onEncoded;
    }

    void addBatch(EventBatch batch) {
        batches.add(batch);
    }

    boolean isEmpty() {
        return batches.isEmpty() && parts.isEmpty();
    }

    boolean hasReachedLimit() {
        return remainingEventCount == 0 && parts.isEmpty();
    }

    /**
     * Returns the next part, or null if there is none or a worker is still formatting it.
     *
     * @param stopAtBatchEnd whether the parts that start now end with the first batch that they complete
     */
    @Nullable
    Part pollPart(boolean stopAtBatchEnd) {
        while (parts.size() < (parallel ? MAX_PARALLEL_PART_COUNT : 1)
                && !batches.isEmpty()
                && remainingEventCount > 0) {
            parts.add(startPart(stopAtBatchEnd));
        }
        return !parts.isEmpty() && parts.element().isDone() ? parts.remove().join() : null;
    }

    void close() {
        batches.clear();
        parts.forEach(pending -> pending.thenAccept(part -> part.lines.release()));
        parts.clear();
    }

    private CompletableFuture<Part> startPart(boolean stopAtBatchEnd) {
        List<Event> events = new ArrayList<>();
        List<EventBatch> completedBatches = new ArrayList<>();
        long byteCount = 0;
        do {
            EventBatch batch = batches.element();
            // The mean spares the loop a cache miss for each event.
            long eventBytes = Math.max(batch.byteCount() / batch.events().size(), 1);
            long maxCount = Math.min(Math.ceilDiv(PART_BYTES - byteCount, eventBytes), remainingEventCount);
            int count = (int) Math.min(maxCount, batch.events().size() - eventIndex);
            events.addAll(batch.events().subList(eventIndex, eventIndex + count));
            eventIndex += count;
            remainingEventCount -= count;
            byteCount += count * eventBytes;
            if (eventIndex == batch.events().size()) {
                eventIndex = 0;
                completedBatches.add(batches.remove());
            }
        } while (!batches.isEmpty() && remainingEventCount > 0 && byteCount < PART_BYTES && !stopAtBatchEnd);

        boolean endsBatch = eventIndex == 0;
        int capacityBytes = 2 * (int) Math.min(byteCount, PART_BYTES);
        Supplier<Part> encoding = () -> new Part(formatEvents(events, capacityBytes), completedBatches, endsBatch);
        if (!parallel || byteCount < PART_BYTES) {
            return CompletableFuture.completedFuture(encoding.get());
        }
        CompletableFuture<Part> part =
                CompletableFuture.supplyAsync(encoding, exchange.getLoop().getWorkers());
        exchange.awaitResult(part, _ -> onEncoded.run());
        return part;
    }

    /** May run on any thread. */
    private ByteBuf formatEvents(List<Event> events, int capacityBytes) {
        ByteBuf lines = exchange.getLoop().getEventLoop().getAllocator().buffer(capacityBytes);
        try {
            var printer = new EventPrinter(new ByteBufOutputStream(lines), format);
            for (Event event : events) {
                printer.printEvent(event);
            }
            printer.flush();
            return lines;
        } catch (IOException exception) {
            lines.release();
            throw new UncheckedIOException(exception);
        }
    }
}
