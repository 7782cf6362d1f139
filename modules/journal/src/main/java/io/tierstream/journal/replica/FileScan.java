package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.replica.BatchFormat.Batch;
import io.tierstream.journal.replica.Manifest.FileState;
import io.tierstream.protocol.codec.Checksums;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of a data file that has no usable footer.
 *
 * <p>Batches are written one at a time, so an invalid batch is a torn write only if it is the last one and the manifest
 * does not record it as synced. Any other is corruption. The payloads of earlier batches are verified when they are read.
 *
 * @param syncedPosition the start of the last batch if its sync may have failed, and otherwise {@code endPosition}
 * @param endPosition where the next batch or the footer belongs
 * @param damaged whether synced batches are missing, and with them the identities of their entries
 */
record FileScan(List<Fragment> fragments, int syncedPosition, int endPosition, boolean damaged) {
    static FileScan scanFile(BatchFormat format, FileState state, ByteBuf content) {
        List<Batch> batches = new ArrayList<>();
        boolean hasGap = false;
        int endPosition = 0;
        int position = 0;
        while (position < content.writerIndex()) {
            Batch batch = format.parseBatch(content, position, BatchFormat.BATCH_MAGIC, state.generation(), position);
            if (batch == null) {
                position += format.getBlockBytes();
            } else {
                batches.add(batch);
                hasGap |= position > endPosition;
                position += batch.length();
                endPosition = position;
            }
        }
        if (endPosition > state.syncedBytes() && !hasIntactPayload(batches.getLast(), content)) {
            endPosition = batches.removeLast().position();
        }
        List<Fragment> fragments = new ArrayList<>();
        batches.forEach(batch -> fragments.addAll(batch.fragments()));
        int syncedPosition = endPosition > state.syncedBytes() && !batches.isEmpty()
                ? batches.getLast().position()
                : endPosition;
        return new FileScan(fragments, syncedPosition, endPosition, hasGap || endPosition < state.syncedBytes());
    }

    private static boolean hasIntactPayload(Batch batch, ByteBuf content) {
        return batch.fragments().stream()
                .allMatch(fragment -> Checksums.computeChecksum(content, fragment.position(), fragment.length())
                        == fragment.checksum());
    }
}
