package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The consecutive events of one segment in one window, with a sparse index from offsets to log entries. */
public final class Run {
    /** The growth of the window, in bytes of the log, after which the next block of a run is indexed. */
    private static final long INDEX_INTERVAL_BYTES = 1 << 20;

    /** The heap of a run with one index element, including the references to it and its encoding. */
    private static final int BASE_HEAP_BYTES = 192;

    private final Segment segment;
    private final Window window;
    private final LongArrayList indexedOffsets = new LongArrayList(1);
    private final LongArrayList entryIndexes = new LongArrayList(1);
    private long windowBytesAtLastIndexing = -INDEX_INTERVAL_BYTES;
    private long endOffset;
    private long byteCount;
    private long lastAppendTimeMicros;

    Run(Segment segment, Window window) {
        this.segment = segment;
        this.window = window;
    }

    /** Restores a run from the fields that {@link #writeSnapshot} wrote. */
    Run(Segment segment, Window window, ByteBuf snapshot) {
        this(segment, window);
        entryIndexes.add(window.getFirstIndex() + Varints.readUnsigned(snapshot));
        indexedOffsets.add(Varints.readUnsigned(snapshot));
        endOffset = getFirstOffset() + Varints.readUnsigned(snapshot);
        byteCount = Varints.readUnsigned(snapshot);
        lastAppendTimeMicros = window.getMinAppendTimeMicros() + Varints.readUnsigned(snapshot);
    }

    public Segment getSegment() {
        return segment;
    }

    public Window getWindow() {
        return window;
    }

    public long getFirstOffset() {
        return indexedOffsets.getLong(0);
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Returns the total length of the event records. */
    public long getByteCount() {
        return byteCount;
    }

    public long getLastAppendTimeMicros() {
        return lastAppendTimeMicros;
    }

    /** Returns the index of an entry at or before the one that holds {@code offset}, which is in this run. */
    public long findEntryIndex(long offset) {
        int index = Arrays.binarySearch(indexedOffsets.elements(), 0, indexedOffsets.size(), offset);
        return entryIndexes.getLong(index >= 0 ? index : -index - 2);
    }

    long getHeapBytes() {
        return BASE_HEAP_BYTES + 2L * Long.BYTES * (indexedOffsets.elements().length - 1);
    }

    void addBlock(long entryIndex, long firstOffset, int eventCount, int recordBytes, long appendTimeMicros) {
        if (window.getLoggedBytes() - windowBytesAtLastIndexing >= INDEX_INTERVAL_BYTES) {
            windowBytesAtLastIndexing = window.getLoggedBytes();
            indexedOffsets.add(firstOffset);
            entryIndexes.add(entryIndex);
        }
        endOffset = firstOffset + eventCount;
        byteCount += recordBytes;
        lastAppendTimeMicros = appendTimeMicros;
    }

    /** Writes five varints. A checkpoint holds only the first index element. */
    void writeSnapshot(ByteBuf output) {
        Varints.writeUnsigned(entryIndexes.getLong(0) - window.getFirstIndex(), output);
        Varints.writeUnsigned(getFirstOffset(), output);
        Varints.writeUnsigned(endOffset - getFirstOffset(), output);
        Varints.writeUnsigned(byteCount, output);
        Varints.writeUnsigned(lastAppendTimeMicros - window.getMinAppendTimeMicros(), output);
    }
}
