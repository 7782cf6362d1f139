package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Distributes the interleaved {@link EventBlock}s of many segments among {@link SliceInput}s, in order. It reads only
 * headers, and borrows the buffers as the inputs do. Not thread-safe.
 */
public final class BlockScanner {
    private final LongFunction<SliceInput> inputsBySegmentId;
    private final Prefetcher prefetcher = new Prefetcher(EventBlock::getLength, EventBlock.HEADER_BYTES);
    private final List<Range> pendingRanges = new ArrayList<>();

    /** Equal dictionaries share one object, which the decoder then recognizes without comparing its bytes. */
    private final Map<Bytes, Bytes> dictionaries = new HashMap<>();

    private record Range(BlockBuffer buffer, int startIndex, int endIndex) {}

    /** {@code inputsBySegmentId} is called once for each block, after all earlier blocks have been added to their inputs. */
    public BlockScanner(LongFunction<SliceInput> inputsBySegmentId) {
        this.inputsBySegmentId = inputsBySegmentId;
    }

    /**
     * Queues the validated blocks in {@code [startIndex, endIndex)}. They have reached their inputs after {@link #flush}.
     *
     * @param dictionariesBySlot those of the packed values; empty if all are plain. The scanner takes the array over.
     */
    public void addBlocks(ByteBuf buffer, int startIndex, int endIndex, Bytes[] dictionariesBySlot) {
        for (int slot = 0; slot < dictionariesBySlot.length; slot++) {
            if (dictionariesBySlot[slot] != null) {
                dictionariesBySlot[slot] =
                        dictionaries.computeIfAbsent(dictionariesBySlot[slot], dictionary -> dictionary);
            }
        }
        var blocks = new BlockBuffer(buffer, dictionariesBySlot);
        pendingRanges.add(new Range(blocks, startIndex, endIndex));
        if (blocks.mayHavePackedValues()) {
            prefetcher.loadBytes(blocks.getView(), startIndex, endIndex);
            flush();
            return;
        }
        prefetcher.addRange(blocks.getView(), startIndex, endIndex);
        if (prefetcher.isGroupFull()) {
            flush();
        }
    }

    public void flush() {
        prefetcher.loadGroup();
        pendingRanges.forEach(this::distributeBlocks);
        pendingRanges.clear();
    }

    private void distributeBlocks(Range range) {
        ByteBuffer blocks = range.buffer.getView();
        for (int index = range.startIndex; index < range.endIndex; index += EventBlock.getLength(blocks, index)) {
            inputsBySegmentId.apply(EventBlock.getSegmentId(blocks, index)).addBlock(range.buffer, index);
        }
    }
}
