package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The format of a container's log entries. An entry is applied in the order: sessions, blocks, records.
 *
 * <pre>
 *  0 u8  format version
 *  1 i64 checkpointIndex   the entry before which the last checkpoint that is complete by the end of this entry took
 *                          the state, or -1. It is the first checkpoint from that entry on, and shares no entry.
 *  9 i32 payloadLength
 * 13 u8  flags             2 the payload is {@link PackedBlocks}. In the journal only, it is also wrapped in 1 a
 *                          {@link CompressedPayload}, or 4 {@link CompactBlocks}.
 * 14 payload               without a flag, event blocks
 *    {@link Trailer}, omitted when empty
 * </pre>
 */
public final class LogEntry {
    static final int HEADER_BYTES = 14;
    static final long NO_CHECKPOINT = -1;

    static final int PLAIN = 0;
    static final int COMPRESSED = 1;
    static final int PACKED = 2;
    static final int COMPACT = 4;

    private static final int FORMAT_VERSION = 1;

    /** The cost of caching or replaying an entry beyond its bytes, which keeps limits valid for tiny entries. */
    private static final int OVERHEAD_BYTES = 128;

    record Trailer(
            List<SessionDefinition> sessions,
            List<Fragment> fragments,
            @Since(4) @Nullable LoggedSequences sequences) {}

    /** Gives a meaning to the session number of later blocks, until the next checkpoint or redefinition. */
    record SessionDefinition(
            int sessionNumber,
            WriterSession session,
            @Since(2) int stamp) {}

    /** A part of an encoded record. A record whose owner failed before its last fragment committed is ignored. */
    record Fragment(boolean first, boolean last, Bytes bytes) {}

    private LogEntry() {}

    /** Returns the absolute index of the first block. */
    public static int getBlocksIndex(ByteBuf entry) {
        return entry.readerIndex() + HEADER_BYTES;
    }

    /** Returns the end of the blocks, whose values may be packed. */
    public static int getBlocksEndIndex(ByteBuf entry) {
        int endIndex = getPayloadEndIndex(entry);
        return isPacked(entry) ? getBlocksIndex(entry) + PackedBlocks.getBlocksLength(entry, endIndex) : endIndex;
    }

    /** Returns the length of the blocks with plain values. */
    public static int getPlainLength(ByteBuf entry) {
        int endIndex = getPayloadEndIndex(entry);
        return isPacked(entry) ? PackedBlocks.getPlainLength(entry, endIndex) : endIndex - getBlocksIndex(entry);
    }

    /** Returns whether any value may be packed. */
    public static boolean isPacked(ByteBuf entry) {
        return (getFlags(entry) & PACKED) != 0;
    }

    /** Returns copies of the dictionaries of the packed values, indexed by slot. */
    public static Bytes[] readDictionaries(ByteBuf entry) {
        return isPacked(entry) ? PackedBlocks.readDictionaries(slicePayload(entry)) : new Bytes[0];
    }

    /** Returns a view of the dictionary in a slot that a packed value of the entry names. */
    public static ByteBuf sliceDictionary(ByteBuf entry, int slot) {
        return Objects.requireNonNull(PackedBlocks.findDictionary(slicePayload(entry), slot));
    }

    /** Returns a new reference to the form of an uncompressed entry in which all values are plain. Runs on any thread. */
    public static ByteBuf retainPlain(ByteBuf entry) {
        if (!isPacked(entry)) {
            return entry.retain();
        }
        ByteBuf copy = startCopy(entry, getPlainLength(entry), PLAIN);
        PackedBlocks.unpackBlocks(
                FlatBuffer.borrowView(entry),
                getBlocksIndex(entry),
                getBlocksEndIndex(entry),
                readDictionaries(entry),
                copy);
        return copy.writeBytes(sliceTrailer(entry));
    }

    static int getCostBytes(ByteBuf entry) {
        return entry.readableBytes() + OVERHEAD_BYTES;
    }

    static void setHeader(ByteBuf buffer, int entryIndex, long checkpointIndex, int payloadLength, int flags) {
        buffer.setByte(entryIndex, FORMAT_VERSION);
        buffer.setLong(entryIndex + 1, checkpointIndex);
        buffer.setInt(entryIndex + 9, payloadLength);
        buffer.setByte(entryIndex + 13, flags);
    }

    static int getFlags(ByteBuf entry) {
        return entry.getByte(entry.readerIndex() + 13);
    }

    /** Returns a view of the payload, which is valid while the entry is. */
    static ByteBuf slicePayload(ByteBuf entry) {
        return entry.slice(getBlocksIndex(entry), getPayloadEndIndex(entry) - getBlocksIndex(entry));
    }

    /** Returns a copy of {@code entry} with another payload. */
    static ByteBuf copyWithPayload(ByteBuf entry, ByteBuf payload, int flags) {
        ByteBuf copy = startCopy(entry, payload.readableBytes(), flags);
        return copy.writeBytes(payload.slice()).writeBytes(sliceTrailer(entry));
    }

    /** Returns a copy of {@code entry}, which has {@code blockCount} blocks, as {@link CompactBlocks}. */
    static ByteBuf copyCompact(ByteBuf entry, int blockCount, BlockCompactor compactor) {
        int capacity = BlockCompactor.computeCapacity(entry.readableBytes(), blockCount);
        ByteBuf copy = entry.alloc().directBuffer(capacity, capacity).writerIndex(HEADER_BYTES);
        compactor.compactPayload(slicePayload(entry), getBlocksEndIndex(entry) - getBlocksIndex(entry), copy);
        setHeader(copy, 0, getCheckpointIndex(entry), copy.writerIndex() - HEADER_BYTES, getFlags(entry) | COMPACT);
        return copy.writeBytes(sliceTrailer(entry));
    }

    /** Returns a new reference to an entry from the journal, uncompressed and without Kafka batches. Values may stay packed. */
    static ByteBuf retainUncompressed(ByteBuf entry) {
        int flags = getFlags(entry);
        if ((flags & (COMPRESSED | COMPACT)) == 0) {
            return isPacked(entry) && PackedBlocks.hasKafkaBatch(slicePayload(entry))
                    ? retainPlain(entry)
                    : entry.retain();
        }
        ByteBuf payload = slicePayload(entry);
        ByteBuf copy;
        if ((flags & COMPACT) != 0) {
            copy = startCopy(entry, CompactBlocks.getOriginalLength(payload), flags & PACKED);
            CompactBlocks.expandPayload(payload, copy);
        } else {
            copy = startCopy(entry, CompressedPayload.getOriginalLength(payload), flags & PACKED);
            CompressedPayload.decompressInto(payload, copy);
        }
        return copy.writeBytes(sliceTrailer(entry));
    }

    static long getCheckpointIndex(ByteBuf entry) {
        int version = entry.getUnsignedByte(entry.readerIndex());
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "log entry has format version=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        return entry.getLong(entry.readerIndex() + 1);
    }

    static Trailer decodeTrailer(ByteBuf entry) {
        ByteBuf trailer = sliceTrailer(entry);
        return trailer.isReadable()
                ? RecordCodec.decode(Trailer.class, trailer)
                : new Trailer(List.of(), List.of(), null);
    }

    private static int getPayloadEndIndex(ByteBuf entry) {
        return getBlocksIndex(entry) + entry.getInt(entry.readerIndex() + 9);
    }

    private static ByteBuf sliceTrailer(ByteBuf entry) {
        return entry.slice(getPayloadEndIndex(entry), entry.writerIndex() - getPayloadEndIndex(entry));
    }

    /** Returns a buffer that holds the header of the copy, and has the capacity for its payload and trailer. */
    private static ByteBuf startCopy(ByteBuf entry, int payloadLength, int flags) {
        int length = HEADER_BYTES + payloadLength + entry.writerIndex() - getPayloadEndIndex(entry);
        ByteBuf copy = entry.alloc().directBuffer(length, length).writerIndex(HEADER_BYTES);
        setHeader(copy, 0, getCheckpointIndex(entry), payloadLength, flags);
        return copy;
    }
}
