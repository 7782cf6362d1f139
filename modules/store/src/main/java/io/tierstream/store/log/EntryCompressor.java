package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.protocol.codec.AdaptiveCompressor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks the blocks of each log entry once, for all replicas and for the readers that follow the tail. It keeps the values that
 * the writers have packed, and otherwise compresses the entry as a whole. Confined to the container's loop.
 */
public final class EntryCompressor {
    /** Readers of parts of an entry may cause this multiple of its length to be compressed, however many they are. */
    private static final int PARTIAL_COMPRESSION_FACTOR = 2;

    private final AdaptiveCompressor entryCompressor = new AdaptiveCompressor();
    private final AdaptiveCompressor partCompressor = new AdaptiveCompressor();
    private final Long2ObjectLinkedOpenHashMap<CompressedBlocks> blocksByEntryIndex =
            new Long2ObjectLinkedOpenHashMap<>();

    private final PackedBlocks packedBlocks = new PackedBlocks();
    private final Long2ObjectLinkedOpenHashMap<PackedEntry> packedEntries = new Long2ObjectLinkedOpenHashMap<>();
    private long packedBytes;

    /** An entry as the journal stores it, whose blocks end at {@code blocksEndIndex} and may have packed values. */
    public record PackedEntry(ByteBuf content, int blocksEndIndex, List<LoggedDictionary> dictionaries) {}

    private static final class CompressedBlocks {
        /** Null until a reader needs it, if the journal holds the entry in a form that readers cannot decode. */
        @Nullable
        ByteBuf payload;

        final int originalBytes;
        long partBytes;

        CompressedBlocks(@Nullable ByteBuf payload, int originalBytes) {
            this.payload = payload;
            this.originalBytes = originalBytes;
        }
    }

    /**
     * Returns a compressed payload that the caller owns, or null if the blocks should be sent as they are.
     *
     * @param blocks some or all of the blocks of the entry {@code entryIndex}, in order
     */
    public @Nullable ByteBuf tryCompressBlocks(EventLoop loop, long entryIndex, ByteBuf blocks) {
        CompressedBlocks compressed = blocksByEntryIndex.get(entryIndex);
        if (compressed == null) {
            return null;
        }
        if (blocks.readableBytes() == compressed.originalBytes) {
            if (compressed.payload == null) {
                compressed.payload = partCompressor.tryCompressIfIdle(loop::getCpuPercent, blocks);
            }
            return compressed.payload == null ? null : compressed.payload.retainedSlice();
        }
        compressed.partBytes += blocks.readableBytes();
        return compressed.partBytes <= (long) PARTIAL_COMPRESSION_FACTOR * compressed.originalBytes
                ? partCompressor.tryCompressIfIdle(loop::getCpuPercent, blocks)
                : null;
    }

    /** Returns the packed form of a recent entry, which is valid until {@link #releaseBlocks}, or null. */
    public @Nullable PackedEntry findPackedEntry(long entryIndex) {
        return packedEntries.get(entryIndex);
    }

    public long getPackedBytes() {
        return packedBytes;
    }

    /** See {@link PackedBlocks#addBlock}. */
    void addBlock(ByteBuf entry, int blockIndex, @Nullable PackedSource source) {
        packedBlocks.addBlock(entry, blockIndex, source);
    }

    void close() {
        releaseBlocks(Long.MAX_VALUE, 0);
        packedBlocks.close();
    }

    /** Returns a new reference to the form in which the journal stores {@code entry}. */
    ByteBuf compressEntry(long entryIndex, ByteBuf entry) {
        ByteBuf blocks = LogEntry.sliceBlocks(entry);
        if (packedBlocks.isStarted()) {
            List<LoggedDictionary> dictionaries = packedBlocks.getDictionaries();
            boolean readable = !packedBlocks.hasKafkaBatch();
            ByteBuf encoding = packedBlocks.finishEntry(blocks.readableBytes());
            // A few events do not repay their dictionary.
            if (encoding.readableBytes() <= blocks.readableBytes() * PackedValue.MAX_USEFUL_FRACTION) {
                ByteBuf packed = LogEntry.copyCompressed(entry, encoding, LogEntry.PACKED);
                if (!readable) {
                    blocksByEntryIndex.put(entryIndex, new CompressedBlocks(null, blocks.readableBytes()));
                    return packed;
                }
                packedBytes += packed.readableBytes();
                packedEntries.put(
                        entryIndex,
                        new PackedEntry(
                                packed,
                                LogEntry.getBlocksIndex(packed) + PackedBlocks.getBlocksLength(encoding),
                                dictionaries));
                return packed.retainedSlice();
            }
        }
        ByteBuf payload = entryCompressor.tryCompress(blocks);
        if (payload == null) {
            return entry.retainedSlice();
        }
        blocksByEntryIndex.put(entryIndex, new CompressedBlocks(payload, blocks.readableBytes()));
        return LogEntry.copyCompressed(entry, payload, LogEntry.COMPRESSED);
    }

    /** Releases the compressed blocks of the entries below {@code endIndex}, which readers at the tail have been sent.
     * Packed entries of up to {@code keptBytes} remain, so that a reader that lags slightly does not need several times the bytes.
     */
    public void releaseBlocks(long endIndex, long keptBytes) {
        while (!blocksByEntryIndex.isEmpty() && blocksByEntryIndex.firstLongKey() < endIndex) {
            ReferenceCountUtil.release(blocksByEntryIndex.removeFirst().payload);
        }
        while (!packedEntries.isEmpty() && packedEntries.firstLongKey() < endIndex && packedBytes > keptBytes) {
            ByteBuf content = packedEntries.removeFirst().content;
            packedBytes -= content.readableBytes();
            content.release();
        }
    }
}
