package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.AdaptiveCompressor;
import io.tierstream.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the blocks of each log entry once, for all replicas and for the readers that follow the tail. An entry holds the
 * events of many writers, so it compresses far better than their batches. Confined to the container's loop.
 */
public final class EntryCompressor {
    /** Readers of parts of an entry may cause this multiple of its length to be compressed, however many they are. */
    private static final int PARTIAL_COMPRESSION_FACTOR = 2;

    private final AdaptiveCompressor entryCompressor = new AdaptiveCompressor();
    private final AdaptiveCompressor partCompressor = new AdaptiveCompressor();
    private final Long2ObjectLinkedOpenHashMap<CompressedBlocks> blocksByEntryIndex =
            new Long2ObjectLinkedOpenHashMap<>();

    private static final class CompressedBlocks {
        final ByteBuf payload;
        final int originalBytes;
        long partBytes;

        CompressedBlocks(ByteBuf payload, int originalBytes) {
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
            return compressed.payload.retainedSlice();
        }
        compressed.partBytes += blocks.readableBytes();
        return compressed.partBytes <= (long) PARTIAL_COMPRESSION_FACTOR * compressed.originalBytes
                ? partCompressor.tryCompressIfIdle(loop::getCpuPercent, blocks)
                : null;
    }

    /** Returns a new reference to the form in which the journal stores {@code entry}. */
    ByteBuf compressEntry(long entryIndex, ByteBuf entry) {
        ByteBuf blocks = LogEntry.sliceBlocks(entry);
        ByteBuf payload = entryCompressor.tryCompress(blocks);
        if (payload == null) {
            return entry.retainedSlice();
        }
        blocksByEntryIndex.put(entryIndex, new CompressedBlocks(payload, blocks.readableBytes()));
        return LogEntry.copyCompressed(entry, payload);
    }

    /** Releases the compressed blocks of the entries below {@code endIndex}, which readers at the tail have been sent. */
    public void releaseBlocks(long endIndex) {
        while (!blocksByEntryIndex.isEmpty() && blocksByEntryIndex.firstLongKey() < endIndex) {
            blocksByEntryIndex.removeFirst().payload.release();
        }
    }
}
