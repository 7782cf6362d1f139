package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.List;

/**
 * The writer id and the sequences of those blocks of one entry whose session has fingerprints. They are computed from these
 * later, off the append path.
 *
 * @param blocks for each block, as varints: its offset from the first block with plain values, its index in {@code writerIds}, and for each event
 *     the difference from the previous sequence, or from 0
 */
public record LoggedSequences(List<String> writerIds, Bytes blocks) {
    /** Receives a block at the absolute {@code blockIndex} of {@code plainEntry}, which it borrows. */
    public interface BlockVisitor {
        void visitBlock(String writerId, ByteBuf plainEntry, int blockIndex, long[] sequences);
    }

    /** Visits the blocks with logged sequences of an uncompressed entry. */
    public static void visitBlocks(ByteBuf entry, BlockVisitor visitor) {
        LoggedSequences logged = LogEntry.decodeTrailer(entry).sequences();
        if (logged == null) {
            return;
        }
        ByteBuf plainEntry = LogEntry.retainPlain(entry);
        try {
            logged.visitPlainBlocks(plainEntry, visitor);
        } finally {
            plainEntry.release();
        }
    }

    private void visitPlainBlocks(ByteBuf entry, BlockVisitor visitor) {
        ByteBuf input = Unpooled.wrappedBuffer(blocks.getArray());
        while (input.isReadable()) {
            int blockIndex = LogEntry.getBlocksIndex(entry) + (int) Varints.readUnsigned(input);
            String writerId = writerIds.get((int) Varints.readUnsigned(input));
            long[] sequences = new long[EventBlock.getEventCount(entry, blockIndex)];
            for (int index = 0; index < sequences.length; index++) {
                sequences[index] = (index == 0 ? 0 : sequences[index - 1]) + Varints.readUnsigned(input);
            }
            visitor.visitBlock(writerId, entry, blockIndex, sequences);
        }
    }

    /** Collects the sequences of the open entry. */
    static final class Builder {
        private final Object2IntMap<String> indexesByWriterId = new Object2IntLinkedOpenHashMap<>();
        private final ByteBuf output = Unpooled.buffer();

        boolean isEmpty() {
            return indexesByWriterId.isEmpty();
        }

        /** Returns about the number of bytes that the block adds to the entry's trailer. */
        int addBlock(String writerId, int blockOffset, AcceptedEvents events) {
            int previousCount = indexesByWriterId.size();
            int writerIndex = indexesByWriterId.computeIfAbsent(writerId, (String _) -> previousCount);
            int startIndex = output.writerIndex();
            Varints.writeUnsigned(blockOffset, output);
            Varints.writeUnsigned(writerIndex, output);
            long previousSequence = 0;
            for (int index = 0; index < events.getEventCount(); index++) {
                long sequence = events.getSequence(index);
                Varints.writeUnsigned(sequence - previousSequence, output);
                previousSequence = sequence;
            }
            return output.writerIndex() - startIndex + (writerIndex == previousCount ? writerId.length() : 0);
        }

        /** Returns the collected sequences, and starts again. */
        LoggedSequences takeSequences() {
            var sequences = new LoggedSequences(
                    List.copyOf(indexesByWriterId.keySet()), Bytes.wrap(ByteBufUtil.getBytes(output)));
            indexesByWriterId.clear();
            output.clear();
            return sequences;
        }
    }
}
