package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.protocol.codec.AdaptiveCompressor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.log.PackedBlocks.KafkaSource;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks each log entry once, for all replicas and for the readers that follow the tail. It substitutes the Kafka batches from
 * which records were converted, or else compresses an entry whose values are mostly plain, or else compacts the headers of small
 * events. Confined to the container's loop.
 */
public final class EntryCompressor {
    /** Readers of parts of an entry may cause this multiple of its length to be compressed, however many they are. */
    private static final int PARTIAL_COMPRESSION_FACTOR = 2;

    /** With longer records on average, the copy costs more than sending and writing the saved bytes. */
    private static final int MAX_COMPACTED_EVENT_BYTES = 640;

    private static final int MIN_COMPACTED_EVENT_COUNT = 4;

    private final BlockCompactor compactor = new BlockCompactor();
    private final AdaptiveCompressor entryCompressor = new AdaptiveCompressor();
    private final AdaptiveCompressor partCompressor = new AdaptiveCompressor();
    private final Long2ObjectLinkedOpenHashMap<CompressedBlocks> blocksByEntryIndex =
            new Long2ObjectLinkedOpenHashMap<>();

    /** Those of the open entry. */
    private final List<KafkaSource> kafkaSources = new ArrayList<>();

    /** The bytes that they would save. */
    private int kafkaSavedBytes;

    private int blockCount;
    private int eventCount;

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

    /** Returns false if {@link #tryCompressBlocks} returns null for all blocks of the entry. */
    public boolean isCompressible(long entryIndex) {
        return blocksByEntryIndex.containsKey(entryIndex);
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

    /** Returns the borrowed {@code blocks} as {@code CompactBlocks} that the caller owns, or null if the events are too few or too long. */
    public @Nullable ByteBuf tryCompactBlocks(ByteBuf blocks) {
        ByteBuffer view = blocks.nioBuffer().slice();
        int length = view.limit();
        int pushedBlockCount = 0;
        int pushedEventCount = 0;
        for (int index = 0; index < length; index += EventBlock.getLength(view, index)) {
            pushedBlockCount++;
            pushedEventCount += EventBlock.getEventCount(view, index);
        }
        if (!isWorthCompacting(length, pushedEventCount)) {
            return null;
        }
        int capacity = BlockCompactor.computeCapacity(length, pushedBlockCount);
        ByteBuf payload = blocks.alloc().directBuffer(capacity, capacity);
        compactor.compactPayload(blocks, length, payload);
        return payload;
    }

    /** Notes the next block of the open entry. */
    void addBlock(AcceptedEvents events) {
        Bytes kafkaBatch = events.getKafkaBatch();
        if (kafkaBatch != null) {
            kafkaSources.add(new KafkaSource(blockCount, kafkaBatch));
            kafkaSavedBytes += events.getRecordBytes() - kafkaBatch.getLength();
        }
        blockCount++;
        eventCount += events.getEventCount();
    }

    void close() {
        releaseBlocks(Long.MAX_VALUE);
    }

    /** Returns a new reference to the form in which the journal stores {@code entry}. */
    ByteBuf compressEntry(long entryIndex, ByteBuf entry) {
        int blocksLength = LogEntry.getBlocksEndIndex(entry) - LogEntry.getBlocksIndex(entry);
        ByteBuf stored = null;
        if (!kafkaSources.isEmpty() && isUseful(blocksLength - kafkaSavedBytes, blocksLength)) {
            stored = substituteKafkaBatches(entry, blocksLength);
            blocksByEntryIndex.put(entryIndex, new CompressedBlocks(null, blocksLength));
        } else if (!isUseful(blocksLength, LogEntry.getPlainLength(entry))) {
            stored = tryCompressPayload(entryIndex, entry, blocksLength);
        }
        if (stored == null && isWorthCompacting(blocksLength, eventCount)) {
            stored = LogEntry.copyCompact(entry, blockCount, compactor);
        }
        kafkaSources.clear();
        kafkaSavedBytes = 0;
        blockCount = 0;
        eventCount = 0;
        return stored == null ? entry.retainedSlice() : stored;
    }

    /** Releases the compressed blocks of the entries below {@code endIndex}, which readers at the tail have been sent. */
    public void releaseBlocks(long endIndex) {
        while (!blocksByEntryIndex.isEmpty() && blocksByEntryIndex.firstLongKey() < endIndex) {
            ReferenceCountUtil.release(blocksByEntryIndex.removeFirst().payload);
        }
    }

    private static boolean isWorthCompacting(int blocksLength, int eventCount) {
        return eventCount >= MIN_COMPACTED_EVENT_COUNT && blocksLength / eventCount <= MAX_COMPACTED_EVENT_BYTES;
    }

    private static boolean isUseful(int length, int originalLength) {
        return length <= originalLength * PackedValue.MAX_USEFUL_FRACTION;
    }

    private @Nullable ByteBuf tryCompressPayload(long entryIndex, ByteBuf entry, int blocksLength) {
        ByteBuf compressed = entryCompressor.tryCompress(LogEntry.slicePayload(entry));
        if (compressed == null) {
            return null;
        }
        ByteBuf stored = LogEntry.copyWithPayload(entry, compressed, LogEntry.getFlags(entry) | LogEntry.COMPRESSED);
        if (LogEntry.isPacked(entry)) { // Readers must not receive all of its dictionaries.
            compressed.release();
            compressed = null;
        }
        blocksByEntryIndex.put(entryIndex, new CompressedBlocks(compressed, blocksLength));
        return stored;
    }

    private ByteBuf substituteKafkaBatches(ByteBuf entry, int blocksLength) {
        ByteBuf payload = LogEntry.slicePayload(entry);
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
