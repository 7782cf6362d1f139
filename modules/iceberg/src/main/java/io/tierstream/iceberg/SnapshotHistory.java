package io.tierstream.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Lists the snapshots of a version, oldest first, so that an incremental reader gets every row once or fails. Such a reader returns the
 * files that each {@code append} adds, whole, and skips a {@code replace}.
 *
 * <p>A version therefore adds an {@code append} of the rows that it newly shows, and then its real snapshot as a {@code replace}. A
 * history that lacks the table's beginning starts with an {@code overwrite} of a parent with the same files. A reader would take a lone
 * first snapshot for the whole history, whereas it refuses to pass from a parent to an overwrite.
 *
 * <p>Readers compare the times of snapshots, so those are cluster times, and increase. The library would use the node's wall clock.
 */
final class SnapshotHistory {
    /** Bounds the metadata file to about 5 MB, for a stream that is flushed more often than once a second. */
    private static final int MAX_SNAPSHOT_COUNT = 8192;

    private SnapshotHistory() {}

    /** Returns a history that no incremental reader can continue from an earlier one. */
    static List<Snapshot> restartHistory(Snapshot original, long timeMillis) {
        Snapshot snapshot = editSnapshot(original, json -> json.put("timestamp-ms", timeMillis));
        long parentId = snapshot.snapshotId() ^ 1;
        Snapshot parent = editSnapshot(snapshot, json -> {
            json.put("snapshot-id", parentId).put("sequence-number", snapshot.sequenceNumber() - 1);
            json.remove("parent-snapshot-id");
            json.putObject("summary").put("operation", DataOperations.OVERWRITE);
        });
        Snapshot overwrite = editSnapshot(snapshot, json -> {
            json.put("parent-snapshot-id", parentId);
            json.withObjectProperty("summary").put("operation", DataOperations.OVERWRITE);
        });
        return List.of(parent, overwrite);
    }

    /** Both {@code append} and {@code snapshot} were derived from the last of {@code earlier}, or from an empty table. */
    static List<Snapshot> extendHistory(
            List<Snapshot> earlier, Snapshot append, Snapshot snapshot, HistoryContext context) {
        long timeMillis = Math.max(
                context.fetchTimeMillis(),
                earlier.isEmpty() ? 0 : earlier.getLast().timestampMillis() + 1);
        List<Snapshot> history = new ArrayList<>(expireSnapshots(earlier, context.fetchExpiryTimeMillis()));
        if (!history.isEmpty()) {
            // Only the current snapshot keeps its summary, which can be long.
            history.add(editSnapshot(
                    history.removeLast(),
                    json -> json.withObjectProperty("summary").retain("operation")));
        }
        history.add(editSnapshot(append, json -> json.put("timestamp-ms", timeMillis)));
        history.add(editSnapshot(snapshot, json -> {
            json.put("parent-snapshot-id", append.snapshotId())
                    .put("sequence-number", snapshot.sequenceNumber() + 1)
                    .put("timestamp-ms", timeMillis + 1);
            json.withObjectProperty("summary").put("operation", DataOperations.REPLACE);
        }));
        return history;
    }

    /** Each version has two snapshots. An {@code append} stays while the next one is recent, since a reader's position may be its end. */
    private static List<Snapshot> expireSnapshots(List<Snapshot> history, long minTimeMillis) {
        int index = 0;
        while (index + 2 < history.size()
                && (history.get(index + 2).timestampMillis() < minTimeMillis
                        || history.size() - index > MAX_SNAPSHOT_COUNT)) {
            index += 2;
        }
        if (index == 0) {
            return history;
        }
        Snapshot lastExpired = history.get(index - 1);
        List<Snapshot> retained = new ArrayList<>(restartHistory(lastExpired, lastExpired.timestampMillis()));
        retained.addAll(history.subList(index, history.size()));
        return retained;
    }

    private static Snapshot editSnapshot(Snapshot snapshot, Consumer<ObjectNode> editor) {
        return JsonUtil.parse(SnapshotParser.toJson(snapshot), json -> {
            editor.accept((ObjectNode) json);
            return SnapshotParser.fromJson(json.toString());
        });
    }
}
