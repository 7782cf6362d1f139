package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.state.StoreRecord.WindowSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A range of log entries whose events are tiered together. Its first and last entries hold events. */
public final class Window {
    private final long firstIndex;
    private final List<Run> runs = new ArrayList<>();
    private long endIndex;
    private long byteCount;
    private long minAppendTimeMicros;
    private boolean closed;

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
        window.closedRuns = snapshot.closed() ? snapshot.runs() : null;
        ByteBuf input = Unpooled.wrappedBuffer(snapshot.runs().getArray());
        while (input.isReadable()) {
            Segment segment = segmentsById.apply(Varints.readUnsigned(input));
            segment.addRun(new Run(segment, window, input));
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

    public long getMinAppendTimeMicros() {
        return minAppendTimeMicros;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns one run for each segment with events in the window. The caller must not modify the list. */
    public List<Run> getRuns() {
        return runs;
    }

    void addRun(Run run) {
        runs.add(run);
        byteCount += run.getByteCount();
    }

    void addBlock(long entryIndex, int recordBytes, long appendTimeMicros) {
        minAppendTimeMicros = Math.min(minAppendTimeMicros, appendTimeMicros);
        endIndex = entryIndex + 1;
        byteCount += recordBytes;
    }

    void close() {
        closed = true;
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
