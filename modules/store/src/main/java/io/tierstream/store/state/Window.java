package io.tierstream.store.state;

import io.tierstream.store.state.StoreRecord.WindowSnapshot;
import java.util.ArrayList;
import java.util.List;

/** A range of log entries whose events are tiered together. Its first and last entries hold events. */
public final class Window {
    private final long firstIndex;
    private final List<Run> runs = new ArrayList<>();
    private long endIndex;
    private long byteCount;
    private long minAppendTimeMicros;
    private boolean closed;

    Window(long firstIndex, long endIndex, long minAppendTimeMicros, boolean closed) {
        this.minAppendTimeMicros = minAppendTimeMicros;
        this.firstIndex = firstIndex;
        this.endIndex = endIndex;
        this.closed = closed;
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
        return new WindowSnapshot(
                firstIndex,
                endIndex,
                minAppendTimeMicros,
                closed,
                runs.stream().map(Run::createSnapshot).toList());
    }
}
