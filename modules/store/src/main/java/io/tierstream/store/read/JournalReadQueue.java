package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryLoader;
import io.tierstream.store.throttle.TimeSlicedQueue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Runs the journal reads of a container's lagging readers one at a time and at a limited rate, which protects syncs. A read
 * serves every reader that waits for one of its entries. Most reads go to the reader that is furthest behind, so that it
 * catches up with the others, and all continue as one scan.
 */
final class JournalReadQueue {
    private static final int READ_BYTES = 2 << 20;

    /** One in this many reads goes to the reader that has waited longest, which new readers therefore cannot starve. */
    private static final int FAIR_READ_INTERVAL = 4;

    private final ContainerContext context;
    private final EntryLoader loader;
    private final TimeSlicedQueue catchUps;
    private final Deque<Read> reads = new ArrayDeque<>();

    /** The retained results that wait in {@link #catchUps}, whose tasks do not run after the container has closed. */
    private final Deque<List<ByteBuf>> undeliveredResults = new ArrayDeque<>();

    private int readCount;
    private boolean busy;
    private boolean closed;

    private record Read(long firstIndex, Consumer<List<ByteBuf>> consumer) {}

    JournalReadQueue(ContainerContext context, TimeSlicedQueue catchUps) {
        this.catchUps = catchUps;
        this.context = context;
        this.loader = new EntryLoader(context.log());
    }

    /** Reads committed entries from {@code firstIndex}, with the results of {@code ContainerLog.read}. */
    void readEntries(long firstIndex, Consumer<List<ByteBuf>> consumer) {
        reads.addLast(new Read(firstIndex, consumer));
        if (!busy) {
            startNextRead();
        }
    }

    void close() {
        closed = true;
        undeliveredResults.forEach(entries -> entries.forEach(ByteBuf::release));
        undeliveredResults.clear();
    }

    private void startNextRead() {
        busy = !reads.isEmpty() && !closed;
        if (!busy) {
            return;
        }
        readCount = (readCount + 1) % FAIR_READ_INTERVAL;
        long firstIndex = (readCount == 0
                        ? reads.getFirst()
                        : Collections.min(reads, Comparator.comparingLong(Read::firstIndex)))
                .firstIndex;
        EventLoop loop = context.loop();
        long startNanos = loop.getNanos();
        int maxBytes = (int) Math.min(READ_BYTES, context.budget().getWindowBytes());
        loader.readEntries(firstIndex, context.writer().getCommittedIndex(), maxBytes, entries -> {
            long byteCount = entries.stream().mapToLong(ByteBuf::readableBytes).sum();
            long durationNanos =
                    TimeUnit.SECONDS.toNanos(byteCount) / context.config().journalReadBytesPerSecond();
            completeReads(firstIndex, entries);
            // By then, the readers that were served have asked for their next entries.
            catchUps.addTask(() ->
                    loop.schedule(Math.max(0, startNanos + durationNanos - loop.getNanos()), this::startNextRead));
        });
    }

    /** Takes ownership of {@code entries}. An empty result applies only to the reads at {@code firstIndex}. */
    private void completeReads(long firstIndex, List<ByteBuf> entries) {
        long endIndex = firstIndex + Math.max(entries.size(), 1);
        Predicate<Read> isServed = read -> read.firstIndex >= firstIndex && read.firstIndex < endIndex;
        List<Read> servedReads = reads.stream().filter(isServed).toList();
        reads.removeIf(isServed);
        for (Read read : servedReads) {
            List<ByteBuf> shared = entries.subList((int) (read.firstIndex - firstIndex), entries.size());
            shared.forEach(ByteBuf::retain);
            undeliveredResults.addLast(shared);
            catchUps.addTask(() -> {
                if (!closed) {
                    read.consumer.accept(undeliveredResults.removeFirst());
                }
            });
        }
        entries.forEach(ByteBuf::release);
    }
}
