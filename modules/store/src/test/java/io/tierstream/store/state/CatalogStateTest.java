package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.index.IndexEntry.SegmentEntry;
import io.tierstream.store.state.StoreRecord.IndexUpdated;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
    private final CatalogState state = new CatalogState();

    @Test
    void keepsTheTotalSizeOfTheSegmentsOutsideTheIndex() {
        addSegment(1, 10);
        addSegment(2, 200);
        addSegment(2, 300);
        assertThat(state.getRecentSegmentBytes()).isEqualTo(310);

        flushEntries(2);
        assertThat(state.getRecentSegmentBytes()).isEqualTo(300);

        flushEntries(1);
        assertThat(state.getRecentSegmentBytes()).isZero();
    }

    private void addSegment(long segmentId, int byteCount) {
        state.addEntry(new SegmentEntry(1, segmentId, Bytes.ofUtf8("x".repeat(byteCount))));
    }

    private void flushEntries(int entryCount) {
        state.applyUpdate(new IndexUpdated(null, entryCount, List.of(), List.of(), List.of(), List.of()));
    }
}
