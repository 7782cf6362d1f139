package io.tierstream.chunk;

import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys and byte ranges of a slice's value pages, with which a reader of some keys fetches and verifies only their
 * pages. It ends every slice that has several value pages.
 *
 * @param boundaries the start of each value page, followed by the end of the last one
 */
public record PageIndex(List<Boundary> boundaries) {
    /**
     * A position between two pages.
     *
     * @param byteIndex counted from the start of the slice
     * @param checksum CRC32C of the slice's bytes before {@code byteIndex}
     * @param key the key of the row at {@code rowIndex}, or of the last row at the end; empty for a null key
     */
    public record Boundary(int rowIndex, int byteIndex, int checksum, Bytes key) {}

    /**
     * The byte ranges that hold the rows in [{@code startRowIndex}, {@code endRowIndex}).
     *
     * @param leadingColumns all columns but the values, for every row of the slice
     */
    public record Selection(Slice leadingColumns, Slice valuePages, int startRowIndex, int endRowIndex) {}

    /** Returns the byte range of the page index of {@code slice}, or null if it has none. */
    public static @Nullable Slice locateIndex(Slice slice) {
        int length = slice.pageIndexLength();
        return length == 0 ? null : slice.withByteRange(slice.byteLength() - length, length, slice.pageIndexChecksum());
    }

    /** Returns the byte range of all columns of {@code slice} before the values. */
    public Slice locateLeadingColumns(Slice slice) {
        Boundary first = boundaries.get(0);
        return slice.withByteRange(0, first.byteIndex(), first.checksum());
    }

    /** Selects the pages of {@code slice} that may hold a key of {@code keys}. Returns null if there is none. */
    public @Nullable Selection selectPages(Slice slice, KeyRange keys) {
        int startIndex = 0;
        int endIndex = boundaries.size() - 1;
        while (startIndex < endIndex && boundaries.get(startIndex + 1).key().compareTo(keys.start()) < 0) {
            startIndex++;
        }
        Bytes endKey = keys.end();
        while (startIndex < endIndex
                && endKey != null
                && boundaries.get(endIndex - 1).key().compareTo(endKey) >= 0) {
            endIndex--;
        }
        if (startIndex == endIndex) {
            return null;
        }
        Boundary start = boundaries.get(startIndex);
        Boundary end = boundaries.get(endIndex);
        int length = end.byteIndex() - start.byteIndex();
        int checksum = Checksums.computeSuffixChecksum(start.checksum(), end.checksum(), length);
        return new Selection(
                locateLeadingColumns(slice),
                slice.withByteRange(start.byteIndex(), length, checksum),
                start.rowIndex(),
                end.rowIndex());
    }
}
