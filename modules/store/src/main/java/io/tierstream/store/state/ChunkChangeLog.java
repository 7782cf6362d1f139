package io.tierstream.store.state;

import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.model.StreamInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each stream, the chunks that were added and removed since its Iceberg table last acknowledged them. A removed chunk
 * must not be deleted while it is in this log. A stream that has never had a chunk of its own or a table has no log.
 */
public final class ChunkChangeLog {
    private final Map<Long, StreamLog> logs = new LinkedHashMap<>();

    /** For each log that is not empty, the container's record count at its last change. */
    private final Map<Long, Long> recordCountsByStreamId = new LinkedHashMap<>();

    private final LongSupplier recordCount;
    private long changeCount;

    /** Immutable, so that a checkpoint copies only references. */
    public record StreamLog(long streamId, String streamName, long firstSequence, List<ChunkChange> changes) {
        public long getEndSequence() {
            return firstSequence + changes.size();
        }

        /** Returns the keys that the changes below {@code endSequence} remove. */
        public Stream<String> streamRemovedKeys(long endSequence) {
            return changes.stream()
                    .limit(Math.max(0, endSequence - firstSequence))
                    .filter(change -> change.kind() == ChunkChange.Kind.REMOVED)
                    .map(ChunkChange::objectKey);
        }
    }

    ChunkChangeLog(LongSupplier recordCount) {
        this.recordCount = recordCount;
    }

    public @Nullable StreamLog findLog(long streamId) {
        return logs.get(streamId);
    }

    /** Returns the logs that have changes. */
    public List<StreamLog> listChangedLogs() {
        return recordCountsByStreamId.keySet().stream()
                .map(streamId -> Objects.requireNonNull(logs.get(streamId)))
                .toList();
    }

    /** Returns the number of changes in all logs. */
    public long getChangeCount() {
        return changeCount;
    }

    public int getChangedLogCount() {
        return recordCountsByStreamId.size();
    }

    /** Returns the record count from which a manifest includes all changes of a stream, or null if it has none. */
    public @Nullable Long findRecordCount(long streamId) {
        return recordCountsByStreamId.get(streamId);
    }

    /** Returns the keys of the removed chunks that a table may still list. */
    public Set<String> collectHeldKeys() {
        return listChangedLogs().stream()
                .flatMap(log -> log.streamRemovedKeys(log.getEndSequence()))
                .collect(Collectors.toSet());
    }

    void addChanges(StreamInfo stream, List<ChunkChange> changes) {
        StreamLog log = getLog(stream);
        putLog(new StreamLog(
                log.streamId,
                log.streamName,
                log.firstSequence,
                Stream.concat(log.changes.stream(), changes.stream()).toList()));
    }

    /** Has no effect on a stream without a log, which has no table. */
    void markSelectionChanged(StreamInfo stream) {
        if (logs.containsKey(stream.streamId())) {
            addChanges(stream, List.of(ChunkChange.SELECTION_CHANGED));
        }
    }

    /** {@code stream} is null once the container has no other state of the stream. */
    void applyAcknowledgement(AcknowledgeChanges acknowledgement, @Nullable StreamInfo stream) {
        long streamId = acknowledgement.streamId();
        StreamLog log = stream == null ? logs.get(streamId) : getLog(stream);
        if (log == null) {
            return;
        }
        int count = Math.clamp(acknowledgement.endSequence() - log.firstSequence, 0, log.changes.size());
        List<ChunkChange> remaining = List.copyOf(log.changes.subList(count, log.changes.size()));
        putLog(new StreamLog(
                streamId,
                log.streamName,
                log.firstSequence + count,
                remaining.isEmpty() && acknowledgement.incomplete()
                        ? List.of(ChunkChange.SELECTION_CHANGED)
                        : remaining));
        if (stream == null) {
            removeIfEmpty(streamId);
        }
    }

    void removeIfEmpty(long streamId) {
        if (!recordCountsByStreamId.containsKey(streamId)) {
            logs.remove(streamId);
        }
    }

    List<StreamLog> createSnapshot() {
        return List.copyOf(logs.values());
    }

    void putLog(StreamLog log) {
        StreamLog previous = logs.put(log.streamId, log);
        changeCount += log.changes.size() - (previous == null ? 0 : previous.changes.size());
        if (log.changes.isEmpty()) {
            recordCountsByStreamId.remove(log.streamId);
        } else {
            recordCountsByStreamId.put(log.streamId, recordCount.getAsLong());
        }
    }

    private StreamLog getLog(StreamInfo stream) {
        return logs.getOrDefault(stream.streamId(), new StreamLog(stream.streamId(), stream.name(), 0, List.of()));
    }
}
