package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the last event of each key of a slice, without decoding its values. Thread-safe. */
public final class KeyReader {
    private KeyReader() {}

    /**
     * Returns those events without their records, in no order.
     *
     * @param range a slice, or the result of {@link PageIndex#locateLeadingColumns}
     * @throws TierstreamException with {@code DATA_CORRUPT} if {@code bytes} fails its checksum or is malformed
     */
    public static Collection<LatestEvent> readLatestEvents(long segmentId, Slice range, ByteBuf bytes) {
        SliceReader.verifyChecksum(range, bytes);
        ByteBuf input = bytes.slice();
        try (var pages = new PageReader(input)) {
            SliceReader.readVersion(range, input);
            var columns = new ColumnReader(pages, range.eventCount());
            columns.skipConstant();
            columns.skipConstant();
            long[] offsets = columns.readLongs(BuiltInColumns.EVENT_OFFSET);
            @Nullable Bytes[] keys = columns.readKeys();
            long[] appendTimes = columns.readLongs(BuiltInColumns.APPEND_TIME);
            Map<Bytes, LatestEvent> eventsByKey = new HashMap<>();
            for (int row = 0; row < keys.length; row++) {
                // Adjacent rows of a key are in offset order, whether or not the slice is sorted by key.
                if (row + 1 == keys.length || !Objects.equals(keys[row], keys[row + 1])) {
                    Bytes key = Objects.requireNonNullElse(keys[row], Bytes.EMPTY);
                    eventsByKey.merge(
                            key,
                            new LatestEvent(key, appendTimes[row], segmentId, offsets[row], null),
                            LatestEvent::selectLater);
                }
            }
            return eventsByKey.values();
        } catch (IOException | RuntimeException exception) {
            throw SliceReader.createCorruptionError(range, String.valueOf(exception.getMessage()), exception);
        }
    }
}
