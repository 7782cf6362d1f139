package io.tierstream.store.state;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import java.util.Collections;
import java.util.List;

/** Estimates the state that a split adds: every boundary inside the range of a writer entry causes another copy of it. */
public final class SplitEstimator {
    /** Pages are in the order of the writer ids' hashes, so the first one is a random sample. */
    private static final int SAMPLE_BYTES = 64 << 10;

    /** A slot in a half-full table. */
    private static final int INLINE_ENTRY_BYTES = 2 * WriterSlots.SLOT_BYTES;

    /** The objects of a frozen entry, a digest or a long range, apart from its bounds. */
    private static final int OVERFLOW_BYTES = 256;

    public record Growth(long heapBytes, long checkpointBytes) {}

    private SplitEstimator() {}

    /** {@code boundaries} must be ascending. */
    public static Growth estimateGrowth(Segment segment, List<Bytes> boundaries, long nowNanos) {
        long boundBytes = (long)
                (2 * boundaries.stream().mapToInt(Bytes::getLength).average().orElse(0));
        boolean longRanges = hasLongRange(boundaries);
        WriterTable.Page sample = segment.collectWriterEntries(0, SAMPLE_BYTES, nowNanos);
        double sampleGrowthBytes = 0;
        double sampleCheckpointBytes = 0;
        String previousWriterId = "";
        for (WriterEntry entry : sample.entries()) {
            boolean overflow = longRanges
                    || entry.digest() != null
                    || entry.session().writerId().equals(previousWriterId);
            previousWriterId = entry.session().writerId();
            double copyCount = countBoundaries(entry.range(), boundaries);
            sampleGrowthBytes += copyCount * (INLINE_ENTRY_BYTES + (overflow ? OVERFLOW_BYTES + boundBytes : 0));
            int encodedBytes = RecordCodec.encodeToArray(WriterEntry.class, entry.withRange(KeyRange.ALL)).length;
            sampleCheckpointBytes += copyCount * (encodedBytes + boundBytes);
        }
        double scale = (double) WriterTable.END_HASH / sample.endHash();
        return new Growth((long) (sampleGrowthBytes * scale), (long) (sampleCheckpointBytes * scale));
    }

    private static boolean hasLongRange(List<Bytes> boundaries) {
        byte[] slot = new byte[WriterSlots.SLOT_BYTES];
        Bytes start = Bytes.EMPTY;
        for (Bytes end : boundaries) {
            if (!WriterSlots.tryWriteRange(slot, 0, new KeyRange(start, end))) {
                return true;
            }
            start = end;
        }
        return false;
    }

    /** Counts those after the start of {@code range} and before its end. */
    private static int countBoundaries(KeyRange range, List<Bytes> boundaries) {
        int startIndex = Collections.binarySearch(boundaries, range.start());
        int endIndex = range.end() == null ? boundaries.size() : Collections.binarySearch(boundaries, range.end());
        return (endIndex < 0 ? -endIndex - 1 : endIndex) - Math.abs(startIndex + 1);
    }
}
