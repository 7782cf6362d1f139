package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryLoader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs the journal reads of a container's lagging readers one at a time and at a limited rate, which protects syncs. */
final class JournalReadQueue {
    private static final int READ_BYTES = 2 << 20;

    private final ContainerContext context;
    private final EntryLoader loader;
    private final Deque<Read> reads = new ArrayDeque<>();
    private boolean busy;
    private boolean closed;

    private record Read(long firstIndex, Consumer<List<ByteBuf>> consumer) {}

    JournalReadQueue(ContainerContext context) {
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
    }

    private void startNextRead() {
        busy = !reads.isEmpty() && !closed;
        if (!busy) {
            return;
        }
        Read read = reads.removeFirst();
        EventLoop loop = context.loop();
        long startNanos = loop.getNanos();
        int maxBytes = (int) Math.min(READ_BYTES, context.budget().getWindowBytes());
        loader.readEntries(read.firstIndex, context.writer().getCommittedIndex(), maxBytes, entries -> {
            long byteCount = entries.stream().mapToLong(ByteBuf::readableBytes).sum();
            long durationNanos =
                    TimeUnit.SECONDS.toNanos(byteCount) / context.config().journalReadBytesPerSecond();
            loop.schedule(Math.max(0, startNanos + durationNanos - loop.getNanos()), this::startNextRead);
            read.consumer.accept(entries);
        });
    }
}
