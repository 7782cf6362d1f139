package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.protocol.codec.AdaptiveCompressor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.log.PackedBlocks.KafkaSource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks each log entry once, for all replicas and for the readers that follow the tail. It substitutes the Kafka batches from
 * which records were converted, or else compresses an entry whose values are mostly plain. Confined to the container's loop.
 */
public final class EntryCompressor {
    /** Readers of parts of an entry may cause this multiple of its length to be compressed, however many they are. */
    private static final int PARTIAL_COMPRESSION_FACTOR = 2;

    private final AdaptiveCompressor entryCompressor = new AdaptiveCompressor();
    private final AdaptiveCompressor partCompressor = new AdaptiveCompressor();
    private final Long2ObjectLinkedOpenHashMap<CompressedBlocks> blocksByEntryIndex =
            new Long2ObjectLinkedOpenHashMap<>();

    /** Those of the open entry. */
    private final List<KafkaSource> kafkaSources = new ArrayList<>();

    /** The bytes that they would save. */
    private int kafkaSavedBytes;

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

    /** Notes that the open entry's block {@code blockNumber}, with {@code recordBytes}, was converted from {@code batch}. */
    void addKafkaBatch(int blockNumber, int recordBytes, Bytes batch) {
        kafkaSources.add(new KafkaSource(blockNumber, batch));
        kafkaSavedBytes += recordBytes - batch.getLength();
    }

    void close() {
        releaseBlocks(Long.MAX_VALUE);
    }

    /** Returns a new reference to the form in which the journal stores {@code entry}. */
    ByteBuf compressEntry(long entryIndex, ByteBuf entry) {
        ByteBuf payload = LogEntry.slicePayload(entry);
        int blocksLength = LogEntry.getBlocksEndIndex(entry) - LogEntry.getBlocksIndex(entry);
        ByteBuf stored = null;
        if (!kafkaSources.isEmpty()) {
            if (blocksLength - kafkaSavedBytes <= blocksLength * PackedValue.MAX_USEFUL_FRACTION) {
                stored = substituteKafkaBatches(entry, payload, blocksLength);
                blocksByEntryIndex.put(entryIndex, new CompressedBlocks(null, blocksLength));
            }
            kafkaSources.clear();
            kafkaSavedBytes = 0;
        }
        if (stored != null || blocksLength <= LogEntry.getPlainLength(entry) * PackedValue.MAX_USEFUL_FRACTION) {
            return stored == null ? entry.retainedSlice() : stored;
        }
        ByteBuf compressed = entryCompressor.tryCompress(payload);
        if (compressed == null) {
            return entry.retainedSlice();
        }
        stored = LogEntry.copyWithPayload(entry, compressed, LogEntry.getFlags(entry) | LogEntry.COMPRESSED);
        if (LogEntry.isPacked(entry)) { // Readers must not receive all of its dictionaries.
            compressed.release();
            compressed = null;
        }
        blocksByEntryIndex.put(entryIndex, new CompressedBlocks(compressed, blocksLength));
        return stored;
    }

    /** Releases the compressed blocks of the entries below {@code endIndex}, which readers at the tail have been sent. */
    public void releaseBlocks(long endIndex) {
        while (!blocksByEntryIndex.isEmpty() && blocksByEntryIndex.firstLongKey() < endIndex) {
            ReferenceCountUtil.release(blocksByEntryIndex.removeFirst().payload);
        }
    }

    private ByteBuf substituteKafkaBatches(ByteBuf entry, ByteBuf payload, int blocksLength) {
        ByteBuf output = entry.alloc()
                .directBuffer(
                        payload.readableBytes() - kafkaSavedBytes + kafkaSources.size() + PackedBlocks.FOOTER_BYTES);
        PackedBlocks.substituteKafkaBatches(payload.slice(0, blocksLength), kafkaSources, output);
        int storedLength = output.readableBytes();
        if (LogEntry.isPacked(entry)) {
            output.writeBytes(payload, blocksLength, payload.writerIndex() - PackedBlocks.FOOTER_BYTES - blocksLength);
        }
        PackedBlocks.writeSuffix(output, List.of(), storedLength, LogEntry.getPlainLength(entry));
        ByteBuf stored = LogEntry.copyWithPayload(entry, output, LogEntry.PACKED);
        output.release();
        return stored;
    }
}
