package io.tierstream.chunk;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The buffers and zstd contexts with which one thread encodes a chunk. They are pooled, since allocating megabytes of native memory
 * for each chunk costs page faults, and unmapping them interrupts every thread of the process.
 */
record ChunkWorkspace(PageCompressor compressor, EventValues values, SortedRows rows) implements AutoCloseable {
    /** A workspace that large events or slices have grown beyond this is not kept. */
    private static final int MAX_IDLE_BYTES = 8 << 20;

    /** The most recently used first. There are at most as many as have been in use at once. */
    private static final Deque<ChunkWorkspace> IDLE = new ConcurrentLinkedDeque<>();

    static ChunkWorkspace acquireWorkspace() {
        ChunkWorkspace idle = IDLE.poll();
        if (idle != null) {
            return idle;
        }
        var compressor = new PageCompressor();
        var values = new EventValues();
        return new ChunkWorkspace(compressor, values, new SortedRows(values, compressor));
    }

    @Override
    public void close() {
        if (compressor.estimateBufferBytes() + values.getBufferBytes() > MAX_IDLE_BYTES) {
            compressor.close();
            values.close();
        } else {
            compressor.forgetTrial();
            values.forgetInput();
            IDLE.push(this);
        }
    }
}
