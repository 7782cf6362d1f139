package io.tierstream.store.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A queue of one segment's runs in packed windows. It stores the position of each run in its window's encoding. */
final class PackedRuns {
    /** The heap of one element, including the unused capacity of the lists. */
    static final int ELEMENT_BYTES = 12;

    private final ArrayList<@Nullable Window> windows = new ArrayList<>();
    private final IntArrayList positions = new IntArrayList();
    private int removedCount;
    private long byteCount;

    int getRunCount() {
        return positions.size() - removedCount;
    }

    /** Returns the total length of the event records. */
    long getByteCount() {
        return byteCount;
    }

    Run decodeRun(Segment segment, int runIndex) {
        int listIndex = removedCount + Objects.checkIndex(runIndex, getRunCount());
        return Objects.requireNonNull(windows.get(listIndex)).decodeRun(segment, positions.getInt(listIndex));
    }

    void addRun(Run run, int position) {
        windows.add(run.getWindow());
        positions.add(position);
        byteCount += run.getByteCount();
    }

    Run removeFirstRun(Segment segment) {
        Run run = decodeRun(segment, 0);
        byteCount -= run.getByteCount();
        windows.set(removedCount++, null);
        if (removedCount > getRunCount() / 4) {
            windows.subList(0, removedCount).clear();
            windows.trimToSize();
            positions.removeElements(0, removedCount);
            positions.trim();
            removedCount = 0;
        }
        return run;
    }
}
