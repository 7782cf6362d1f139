package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage.CompactEvents;
import io.tierstream.protocol.message.ReadMessage.CompressedEvents;
import io.tierstream.protocol.message.ReadMessage.Events;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryCompressor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The output of one {@link ReadCursor}, in order. The blocks that it copies from consecutive entries share a message, since each
 * message costs both ends microseconds. Confined to the container's loop.
 */
final class PushBuilder {
    /** The largest buffer that the allocator caches for each thread. */
    private static final int MERGED_PUSH_BYTES = 32 << 10;

    private final ContainerContext context;
    private final ReaderMemory memory;
    private final Connection connection;

    /** Pairs of start and end indexes of the blocks to send from the present entry. */
    private final IntArrayList selectedRanges = new IntArrayList();

    private int selectedBytes;

    /** The blocks of earlier entries that {@link #flushBlocks} will send. */
    private @Nullable ByteBuf pendingBlocks;

    PushBuilder(ContainerContext context, ReaderMemory memory, Connection connection) {
        this.context = context;
        this.memory = memory;
        this.connection = connection;
    }

    /** Sends {@code message} behind the blocks of all finished entries. */
    void sendMessage(Message message) {
        flushBlocks();
        connection.send(message);
    }

    /** Selects the block in [{@code startIndex}, {@code endIndex}) of the present entry. */
    void selectBlock(int startIndex, int endIndex) {
        if (!selectedRanges.isEmpty() && selectedRanges.topInt() == startIndex) {
            selectedRanges.popInt();
        } else {
            selectedRanges.add(startIndex);
        }
        selectedRanges.add(endIndex);
        selectedBytes += endIndex - startIndex;
    }

    /** Sends or buffers the selected blocks of {@code entry}, which it borrows. */
    void finishEntry(long entryIndex, ByteBuf entry) {
        if (selectedBytes == 0) {
            return;
        }
        context.loop().getMetricRegistry().addCount(NodeMetric.READ_BYTES, "journal", selectedBytes);
        EntryCompressor compressor = context.writer().getCompressor();
        boolean compressible = !connection.isInProcess() && compressor.isCompressible(entryIndex);
        if (!compressible && selectedBytes <= MERGED_PUSH_BYTES / 2) {
            mergeSelectedBlocks(entry);
        } else {
            ByteBuf blocks = extractSelectedBlocks(entry);
            ByteBuf compressed = compressible ? compressor.tryCompressBlocks(context.loop(), entryIndex, blocks) : null;
            if (compressed != null) {
                blocks.release();
            }
            sendMessage(compressed == null ? createPush(blocks) : new CompressedEvents(compressed));
        }
        selectedRanges.clear();
        selectedBytes = 0;
    }

    /** Must end each turn of the cursor. */
    void flushBlocks() {
        ByteBuf blocks = pendingBlocks;
        pendingBlocks = null;
        if (blocks != null) {
            connection.send(createPush(blocks));
        }
    }

    /** Takes ownership of {@code blocks}. */
    private Message createPush(ByteBuf blocks) {
        boolean compacted = !connection.isOnSameHost() && memory.mayCopyPush(blocks.readableBytes());
        ByteBuf payload = compacted ? context.writer().getCompressor().tryCompactBlocks(blocks) : null;
        if (payload == null) {
            return new Events(blocks);
        }
        blocks.release();
        return new CompactEvents(payload);
    }

    private void mergeSelectedBlocks(ByteBuf entry) {
        if (pendingBlocks != null && pendingBlocks.readableBytes() + selectedBytes > MERGED_PUSH_BYTES) {
            flushBlocks();
        }
        ByteBuf blocks = pendingBlocks != null
                ? pendingBlocks
                : context.loop()
                        .getAllocator()
                        .directBuffer(Math.min(4 * selectedBytes, MERGED_PUSH_BYTES), MERGED_PUSH_BYTES);
        pendingBlocks = copySelectedBlocks(entry, blocks);
    }

    /** Shares the entry when most of it is selected, and otherwise copies, so that a few bytes do not pin it. */
    private ByteBuf extractSelectedBlocks(ByteBuf entry) {
        if (selectedRanges.size() == 2 && selectedBytes >= entry.readableBytes() / 2) {
            return entry.retainedSlice(selectedRanges.getInt(0), selectedBytes);
        }
        if (memory.mayCopyPush(selectedBytes)) {
            return copySelectedBlocks(entry, context.loop().getAllocator().directBuffer(selectedBytes));
        }
        CompositeByteBuf slices = context.loop().getAllocator().compositeDirectBuffer(Integer.MAX_VALUE);
        for (int index = 0; index < selectedRanges.size(); index += 2) {
            int startIndex = selectedRanges.getInt(index);
            slices.addComponent(true, entry.retainedSlice(startIndex, selectedRanges.getInt(index + 1) - startIndex));
        }
        return slices;
    }

    private ByteBuf copySelectedBlocks(ByteBuf entry, ByteBuf output) {
        for (int index = 0; index < selectedRanges.size(); index += 2) {
            int startIndex = selectedRanges.getInt(index);
            output.writeBytes(entry, startIndex, selectedRanges.getInt(index + 1) - startIndex);
        }
        return output;
    }
}
