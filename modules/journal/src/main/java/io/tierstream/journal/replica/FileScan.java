package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.replica.BatchFormat.Batch;
import io.tierstream.protocol.codec.Checksums;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of a data file that has no usable footer.
 *
 * <p>Batches are written one at a time, so an invalid batch is a torn write only if it is the last one and neither the
 * manifest nor {@link SyncMarks} records it as synced, so that it was never acknowledged. Any other is corruption. The
 * payloads of the other batches are verified when they are read.
 *
 * @param syncedPosition the start of the last batch if its sync may have failed, and otherwise {@code endPosition}
 * @param endPosition where the next batch or the footer belongs
 * @param damaged whether synced batches are missing, and with them the identities of their entries
 */
record FileScan(List<Fragment> fragments, int syncedPosition, int endPosition, boolean damaged) {
    static FileScan scanFile(BatchFormat format, long generation, int syncedBytes, ByteBuf content) {
        List<Batch> batches = new ArrayList<>();
        boolean hasGap = false;
        int endPosition = 0;
        int position = 0;
        while (position < content.writerIndex()) {
            Batch batch = format.parseBatch(content, position, BatchFormat.BATCH_MAGIC, generation, position);
            if (batch == null) {
                position += format.getBlockBytes();
            } else {
                batches.add(batch);
                hasGap |= position > endPosition;
                position += batch.length();
                endPosition = position;
            }
        }
        if (endPosition > syncedBytes && !hasIntactPayload(batches.getLast(), content)) {
            endPosition = batches.removeLast().position();
        }
        List<Fragment> fragments = new ArrayList<>();
        batches.forEach(batch -> fragments.addAll(batch.fragments()));
        int syncedPosition = endPosition > syncedBytes && !batches.isEmpty()
                ? batches.getLast().position()
                : endPosition;
        return new FileScan(fragments, syncedPosition, endPosition, hasGap || endPosition < syncedBytes);
    }

    private static boolean hasIntactPayload(Batch batch, ByteBuf content) {
        return batch.fragments().stream()
                .allMatch(fragment -> Checksums.computeChecksum(content, fragment.position(), fragment.length())
                        == fragment.checksum());
    }
}
