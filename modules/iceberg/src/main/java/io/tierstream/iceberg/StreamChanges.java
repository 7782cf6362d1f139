package io.tierstream.iceberg;

import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What has happened to a stream since a version of its table. The chunks that result hold every selected event once.
 *
 * @param complete whether {@code addedKeys} are all chunks of the stream, of which the table may have some already
 * @param removedChunks the keys of the removed chunks, each with one of its append times
 * @param loggedKeys the chunks that were added since the version, also those since removed; null if the logs do not continue at it, or
 *     events were dropped without having been in a chunk of the stream's own
 * @param sequences for each container, the end of the changes that are included
 * @param logPositions see {@link TableProgress}
 * @param laterTails the tails of the segments with events that follow the cut
 */
record StreamChanges(
        String clusterId,
        RowSelection selection,
        boolean complete,
        Set<String> addedKeys,
        Map<String, Long> removedChunks,
        @Nullable Set<String> loggedKeys,
        Map<Integer, Long> sequences,
        Map<Integer, LogPosition> logPositions,
        List<SegmentTail> laterTails) {
    /** Returns whether the next version may show other rows than the one with {@code progress}. */
    boolean mayChangeRows(TableProgress progress) {
        return complete
                || loggedKeys == null
                || !addedKeys.isEmpty()
                || !removedChunks.isEmpty()
                || progress.hasLaterRows()
                || selection.startMicros() != progress.startMicros();
    }
}
