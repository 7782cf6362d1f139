package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.state.StoreRecord.WindowSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A range of log entries whose events are tiered together. Its first and last entries hold events.
 *
 * <p>Transitions: open, then closed, then optionally packed. A packed window keeps its runs only in the encoding of a
 * checkpoint, without their sparse indexes, and decodes them on demand.
 */
public final class Window {
    /** The heap of a window without runs, including the references to it and its snapshot. */
    private static final int BASE_HEAP_BYTES = 192;

    private static final int PACKED_RUN_BYTES = PackedRuns.ELEMENT_BYTES + Integer.BYTES;

    private final long firstIndex;
    private List<Run> runs = new ArrayList<>();
    private long endIndex;
    private long byteCount;

    /** A snapshot does not have this count, so each of its events counts as a block. */
    private long maxBlockCount;

    /** The length of the blocks that were added to this object, whose values may be packed. */
    private long loggedBytes;

    private long minAppendTimeMicros;
    private boolean closed;
    private long heapBytes;

    /** The segment of each run in {@link #closedRuns}, or null if the window is not packed. */
    private Segment @Nullable [] packedSegments;

    /** The encoding of the runs, once they can no longer change. */
    private @Nullable Bytes closedRuns;

    Window(long firstIndex, long endIndex, long minAppendTimeMicros, boolean closed) {
        this.minAppendTimeMicros = minAppendTimeMicros;
        this.firstIndex = firstIndex;
        this.endIndex = endIndex;
        this.closed = closed;
    }

    /** Restores a window, and adds its runs to their segments. */
    static Window restoreSnapshot(WindowSnapshot snapshot, LongFunction<Segment> segmentsById) {
        var window = new Window(
                snapshot.firstIndex(), snapshot.endIndex(), snapshot.minAppendTimeMicros(), snapshot.closed());
        if (snapshot.closed()) {
            window.maxBlockCount = window.setPackedRuns(snapshot.runs(), segmentsById);
            return window;
        }
        ByteBuf input = Unpooled.wrappedBuffer(snapshot.runs().getArray());
        while (input.isReadable()) {
            Segment segment = segmentsById.apply(Varints.readUnsigned(input));
            var run = new Run(segment, window, input);
            segment.addRun(run);
            window.maxBlockCount += run.getEndOffset() - run.getFirstOffset();
        }
        return window;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public long getEndIndex() {
        return endIndex;
    }

    /** Returns the total length of the event records. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns at least the length of the event blocks, which an upload holds. Their headers can far exceed small records. */
    public long getBlockBytes() {
        return byteCount + maxBlockCount * EventBlock.HEADER_BYTES;
    }

    public long getMaxBlockCount() {
        return maxBlockCount;
    }

    public long getMinAppendTimeMicros() {
        return minAppendTimeMicros;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns one run for each segment with events in the window. The caller must not modify the list. */
    public List<Run> getRuns() {
        if (packedSegments == null) {
            return runs;
        }
        List<Run> decodedRuns = new ArrayList<>(packedSegments.length);
        ByteBuf input = wrapClosedRuns();
        for (Segment segment : packedSegments) {
            Varints.readUnsigned(input); // The segment id.
            decodedRuns.add(new Run(segment, this, input));
        }
        return decodedRuns;
    }

    public int getRunCount() {
        return packedSegments == null ? runs.size() : packedSegments.length;
    }

    /** Returns the approximate heap of a closed window, or 0 for an open one. */
    long getHeapBytes() {
        return heapBytes;
    }

    /** Decodes the run of {@code segment} whose fields start at {@code position} in this packed window. */
    Run decodeRun(Segment segment, int position) {
        return new Run(segment, this, wrapClosedRuns().readerIndex(position));
    }

    void addRun(Run run) {
        runs.add(run);
        byteCount += run.getByteCount();
    }

    long getLoggedBytes() {
        return loggedBytes;
    }

    void addBlock(long entryIndex, int blockBytes, int recordBytes, long appendTimeMicros) {
        loggedBytes += blockBytes;
        minAppendTimeMicros = Math.min(minAppendTimeMicros, appendTimeMicros);
        endIndex = entryIndex + 1;
        byteCount += recordBytes;
        maxBlockCount++;
    }

    void close() {
        closed = true;
        heapBytes = BASE_HEAP_BYTES + runs.stream().mapToLong(Run::getHeapBytes).sum();
    }

    /** Packs this closed window. All earlier windows must be packed or tiered. */
    void releaseRuns(LongFunction<Segment> segmentsById) {
        Bytes encodedRuns = createSnapshot().runs();
        runs.forEach(run -> run.getSegment().removeUnpackedRun());
        setPackedRuns(encodedRuns, segmentsById);
    }

    /** Returns the number of events in {@code encodedRuns}. */
    private long setPackedRuns(Bytes encodedRuns, LongFunction<Segment> segmentsById) {
        long eventCount = 0;
        closedRuns = encodedRuns;
        runs = List.of();
        byteCount = 0;
        List<Segment> segments = new ArrayList<>();
        ByteBuf input = wrapClosedRuns();
        while (input.isReadable()) {
            Segment segment = segmentsById.apply(Varints.readUnsigned(input));
            int position = input.readerIndex();
            var run = new Run(segment, this, input);
            segment.addPackedRun(run, position);
            segments.add(segment);
            eventCount += run.getEndOffset() - run.getFirstOffset();
            byteCount += run.getByteCount();
        }
        packedSegments = segments.toArray(Segment[]::new);
        heapBytes = BASE_HEAP_BYTES + encodedRuns.getLength() + (long) PACKED_RUN_BYTES * segments.size();
        return eventCount;
    }

    private ByteBuf wrapClosedRuns() {
        return Unpooled.wrappedBuffer(Objects.requireNonNull(closedRuns).getArray());
    }

    WindowSnapshot createSnapshot() {
        Bytes packedRuns = closedRuns != null ? closedRuns : packRuns();
        closedRuns = closed ? packedRuns : null;
        return new WindowSnapshot(firstIndex, endIndex, minAppendTimeMicros, closed, packedRuns);
    }

    private Bytes packRuns() {
        ByteBuf output = Unpooled.buffer();
        for (Run run : runs) {
            Varints.writeUnsigned(run.getSegment().getId(), output);
            run.writeSnapshot(output);
        }
        return Bytes.wrap(ByteBufUtil.getBytes(output));
    }
}
