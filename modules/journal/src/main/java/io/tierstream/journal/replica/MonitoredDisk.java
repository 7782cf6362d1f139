package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Measures for how long a {@link Disk} has completed none of its pending writes. Confined to its event loop. */
final class MonitoredDisk implements Disk {
    private final EventLoop loop;
    private final Disk disk;
    private int pendingCount;
    private long progressNanos;
    private LongConsumer writeListener = _ -> {};

    MonitoredDisk(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
    }

    /** {@code listener} gets the nanoseconds that each write took after the one before it had completed. */
    void setWriteListener(LongConsumer listener) {
        writeListener = listener;
    }

    long getStalledNanos() {
        return pendingCount == 0 ? 0 : loop.getNanos() - progressNanos;
    }

    @Override
    public void open(EventLoop eventLoop, Consumer<List<FileInfo>> onOpened, Consumer<String> onFailure) {
        disk.open(eventLoop, onOpened, onFailure);
    }

    @Override
    public int getBlockBytes() {
        return disk.getBlockBytes();
    }

    @Override
    public ByteBuf allocateBuffer(int capacity) {
        return disk.allocateBuffer(capacity);
    }

    @Override
    public void writeInOrder(List<Write> writes, Runnable onSynced) {
        if (pendingCount++ == 0) {
            progressNanos = loop.getNanos();
        }
        disk.writeInOrder(writes, () -> {
            long durationNanos = getStalledNanos();
            pendingCount--;
            progressNanos += durationNanos;
            onSynced.run();
            writeListener.accept(durationNanos);
        });
    }

    @Override
    public void read(List<Span> spans, Consumer<ByteBuf> consumer) {
        disk.read(spans, consumer);
    }

    @Override
    public void truncate(String fileName, long length, Runnable onTruncated) {
        disk.truncate(fileName, length, onTruncated);
    }

    @Override
    public void delete(String fileName, Runnable onDeleted) {
        disk.delete(fileName, onDeleted);
    }
}
