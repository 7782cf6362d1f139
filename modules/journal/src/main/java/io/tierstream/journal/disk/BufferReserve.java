package io.tierstream.journal.disk;

import io.netty.buffer.ByteBuf;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Keeps a few buffers whose pages another thread has mapped. The first write to a huge page takes up to 25 ms on a virtual
 * machine, and a replica needs more buffers just when it has fallen behind. Thread-safe.
 */
final class BufferReserve {
    static final int BUFFER_COUNT = 4;

    private final Supplier<ByteBuf> allocator;
    private final Executor executor;
    private final Queue<ByteBuf> buffers = new ConcurrentLinkedQueue<>();
    private boolean closed;

    BufferReserve(Supplier<ByteBuf> allocator, Executor executor) {
        this.allocator = allocator;
        this.executor = executor;
    }

    /** Returns a buffer that the caller owns. It is a new one if the reserve is empty. */
    ByteBuf takeBuffer() {
        ByteBuf buffer = buffers.poll();
        executor.execute(this::fillReserve);
        return buffer == null ? allocator.get() : buffer;
    }

    synchronized void close() {
        closed = true;
        for (ByteBuf buffer = buffers.poll(); buffer != null; buffer = buffers.poll()) {
            buffer.release();
        }
    }

    private synchronized void fillReserve() {
        while (!closed && buffers.size() < BUFFER_COUNT) {
            ByteBuf buffer = allocator.get();
            buffers.add(buffer.setZero(0, buffer.capacity()));
        }
    }
}
