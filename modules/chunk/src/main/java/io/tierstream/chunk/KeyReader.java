package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Yields the last event of each key of a slice, in key order and without its record. It holds them in one buffer, with each key as
 * its difference from the previous one, so it can wait between two events at little cost. One thread uses it at a time.
 */
public final class KeyReader implements Iterator<LatestEvent> {
    private final long segmentId;

    /** For each event: the lengths of its key's shared prefix and of the rest, that rest, its append time and its offset. */
    private final ByteBuf entries;

    private byte[] previousKey = {};

    private KeyReader(long segmentId, ByteBuf entries) {
        this.segmentId = segmentId;
        this.entries = entries;
    }

    /**
     * Decodes the key columns, and no values.
     *
     * @param range a slice, or the result of {@link PageIndex#locateLeadingColumns}
     * @throws TierstreamException with {@code DATA_CORRUPT} if {@code bytes} fails its checksum or is malformed
     */
    public static KeyReader readLatestEvents(long segmentId, Slice range, ByteBuf bytes) {
        SliceReader.verifyChecksum(range, bytes);
        ByteBuf input = bytes.slice();
        try (var pages = new PageReader(input)) {
            SliceReader.readVersion(range, input);
            var columns = new ColumnReader(pages, range.eventCount());
            columns.skipConstant();
            columns.skipConstant();
            long[] offsets = columns.readLongs(BuiltInColumns.EVENT_OFFSET);
            @Nullable Bytes[] keys = columns.readKeys();
            ByteBuf entries = encodeEntries(keys, columns.readLongs(BuiltInColumns.APPEND_TIME), offsets);
            // G1 allocates an array of this size among the old objects, where it keeps its elements alive until a
            // marking cycle.
            Arrays.fill(keys, null);
            return new KeyReader(segmentId, entries);
        } catch (IOException | RuntimeException exception) {
            throw SliceReader.createCorruptionError(range, String.valueOf(exception.getMessage()), exception);
        }
    }

    @Override
    public boolean hasNext() {
        return entries.isReadable();
    }

    @Override
    public LatestEvent next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        int prefixLength = entries.readShort();
        int suffixLength = entries.readShort();
        previousKey = Arrays.copyOf(previousKey, prefixLength + suffixLength);
        entries.readBytes(previousKey, prefixLength, suffixLength);
        return new LatestEvent(Bytes.wrap(previousKey), entries.readLong(), segmentId, entries.readLong(), null);
    }

    private static ByteBuf encodeEntries(@Nullable Bytes[] keys, long[] appendTimes, long[] offsets) {
        int[] rows = IntStream.range(0, keys.length).toArray();
        IntArrays.mergeSort(rows, (left, right) -> {
            int keyOrder = getKey(keys, left).compareTo(getKey(keys, right));
            return keyOrder != 0 ? keyOrder : Long.compare(offsets[left], offsets[right]);
        });
        ByteBuf entries = Unpooled.buffer();
        byte[] previousKey = {};
        for (int index = 0; index < rows.length; index++) {
            int row = rows[index];
            if (index + 1 == rows.length || !getKey(keys, row).equals(getKey(keys, rows[index + 1]))) {
                byte[] key = getKey(keys, row).getArray();
                int prefixLength = Math.max(Arrays.mismatch(previousKey, key), 0);
                entries.writeShort(prefixLength)
                        .writeShort(key.length - prefixLength)
                        .writeBytes(key, prefixLength, key.length - prefixLength)
                        .writeLong(appendTimes[row])
                        .writeLong(offsets[row]);
                previousKey = key;
            }
        }
        return entries;
    }

    private static Bytes getKey(@Nullable Bytes[] keys, int row) {
        return Objects.requireNonNullElse(keys[row], Bytes.EMPTY);
    }
}
