package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterEntryPackerTest {
    private static final WriterSession FIRST = new WriterSession("gateway", 1, true);
    private static final WriterSession SECOND = new WriterSession("gateway", 2, true);

    private final WriterEntryPacker packer = new WriterEntryPacker();

    @Test
    void restoresTheEntriesOfSeveralSegmentsWithOneSessionList() {
        Bytes start = Bytes.ofUtf8("region-1/truck-100");
        List<WriterEntry> lowEntries = List.of(new WriterEntry(SECOND, new KeyRange(Bytes.EMPTY, start), 0, 0));
        List<WriterEntry> highEntries = List.of(
                new WriterEntry(FIRST, new KeyRange(start, null), Long.MAX_VALUE, 604_800_000),
                new WriterEntry(SECOND, KeyRange.ofKey(Bytes.ofUtf8("region-1/truck-1000")), 7, 1),
                new WriterEntry(SECOND, new KeyRange(Bytes.ofUtf8("region-2"), Bytes.ofUtf8("s")), 8, 2));

        Bytes low = packEntries(packer, Bytes.EMPTY, lowEntries);
        Bytes high = packEntries(packer, start, highEntries);

        assertThat(packer.getSessions()).containsExactly(SECOND, FIRST);
        assertThat(WriterEntryPacker.unpackEntries(Bytes.EMPTY, low, packer.getSessions()))
                .isEqualTo(lowEntries);
        assertThat(WriterEntryPacker.unpackEntries(start, high, packer.getSessions()))
                .isEqualTo(highEntries);
    }

    @Test
    void doesNotRepeatALongCommonPrefix() {
        String prefix = "p".repeat(1000);
        var entry = new WriterEntry(FIRST, KeyRange.ofKey(Bytes.ofUtf8(prefix + "b")), 1, 1);

        assertThat(packEntries(packer, Bytes.ofUtf8(prefix + "a"), List.of(entry))
                        .getLength())
                .isLessThan(16);
    }

    private static Bytes packEntries(WriterEntryPacker packer, Bytes segmentStart, List<WriterEntry> entries) {
        packer.startSegment(segmentStart);
        entries.forEach(packer::addEntry);
        return packer.finishSegment();
    }
}
