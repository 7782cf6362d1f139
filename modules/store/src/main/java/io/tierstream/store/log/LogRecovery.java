package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.log.LogEntry.Fragment;
import io.tierstream.store.log.LogEntry.Trailer;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import io.tierstream.store.state.StoreRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a container's state from the last checkpoint and the entries that follow it. The work is independent of the
 * untiered backlog.
 */
public final class LogRecovery {
    private static final int READ_BYTES = 4 << 20;

    /** Entries are scattered among those of other logs, so one read at a time would wait for the disk at each. */
    private static final int PARALLEL_READ_COUNT = 8;

    /** Other containers share the loop, so a long replay yields to them after this many bytes. */
    private static final int STEP_BYTES = 128 << 10;

    /** After a longer wait for the loop, a step is longer too, so that a busy loop does not multiply the recovery time. */
    private static final int WAITED_NANOS_PER_STEP_BYTE = 8;

    private final EventLoop loop;
    private final EntryLoader loader;
    private final ContainerState state;
    private final EntryCache cache;
    private final long endIndex;
    private final Consumer<Result> callback;
    private final Int2ObjectMap<LoggedSession> sessions = new Int2ObjectOpenHashMap<>();
    private final ByteArrayOutputStream recordBytes = new ByteArrayOutputStream();
    private final Long2ObjectMap<ByteBuf> loadedEntries = new Long2ObjectOpenHashMap<>();
    private final KeyScanner scanner = new KeyScanner();
    private Consumer<RuntimeException> failureHandler = failure -> {
        throw failure;
    };
    private long checkpointIndex = LogEntry.NO_CHECKPOINT;
    private long nextIndex;

    /** Once the checkpoint is found, its entries are those in [{@code recordStartIndex}, {@code searchIndex}). */
    private long recordStartIndex;

    private long searchIndex;
    private boolean checkpointApplied;
    private boolean stepScheduled;
    private long checkpointBytes;
    private long replayedBytes;
    private long recordGrowthBytes;

    /** The position from which the new owner continues the log. */
    public record Result(
            long endIndex, long checkpointIndex, long checkpointBytes, long replayedBytes, long recordGrowthBytes) {}

    /** {@code callback} does not run if the log is closed first. */
    public LogRecovery(
            EventLoop loop,
            ContainerLog log,
            ContainerState state,
            EntryCache cache,
            long endIndex,
            Consumer<Result> callback) {
        this.loop = loop;
        this.loader = new EntryLoader(log);
        this.state = state;
        this.cache = cache;
        this.endIndex = endIndex;
        this.callback = callback;
    }

    /** {@code handler} gets the exception of an entry that contradicts the state, and must close this recovery and its log. */
    void setFailureHandler(Consumer<RuntimeException> handler) {
        failureHandler = handler;
    }

    public void start() {
        if (endIndex == 0) {
            finishIfComplete();
            return;
        }
        loader.readEntries(endIndex - 1, endIndex, READ_BYTES, entries -> {
            // Only a later owner truncates beyond our checkpoint, and its fence then closes this container.
            if (!entries.isEmpty()) {
                checkpointIndex = LogEntry.getCheckpointIndex(entries.getFirst());
                entries.forEach(ByteBuf::release);
                nextIndex = Math.max(checkpointIndex, 0);
                searchIndex = nextIndex;
                startReads();
            }
        });
    }

    /** Releases the entries that were read ahead. The log must be closed too. */
    public void close() {
        loadedEntries.values().forEach(ByteBuf::release);
        loadedEntries.clear();
    }

    private void startReads() {
        long entriesPerRange = Math.ceilDiv(endIndex - nextIndex, PARALLEL_READ_COUNT);
        for (long firstIndex = nextIndex; firstIndex < endIndex; firstIndex += entriesPerRange) {
            readRange(firstIndex, Math.min(firstIndex + entriesPerRange, endIndex));
        }
    }

    private void readRange(long firstIndex, long rangeEndIndex) {
        loader.readEntries(firstIndex, rangeEndIndex, READ_BYTES, entries -> {
            long index = firstIndex;
            for (ByteBuf entry : entries) {
                loadedEntries.put(index++, entry);
            }
            if (!entries.isEmpty() && index < rangeEndIndex) {
                readRange(index, rangeEndIndex);
            }
            if (!stepScheduled) {
                runStep(STEP_BYTES);
            }
        });
    }

    private void runStep(long maxBytes) {
        stepScheduled = false;
        for (int byteCount = 0; loadedEntries.containsKey(getAwaitedIndex()); ) {
            if (byteCount >= maxBytes) {
                stepScheduled = true;
                long yieldNanos = loop.getNanos();
                loop.execute(() ->
                        runStep(Math.max(STEP_BYTES, (loop.getNanos() - yieldNanos) / WAITED_NANOS_PER_STEP_BYTE)));
                return;
            }
            byteCount += loadedEntries.get(getAwaitedIndex()).readableBytes();
            try {
                if (isSearching()) {
                    searchEntry();
                } else {
                    replayEntry();
                }
            } catch (RuntimeException failure) {
                failureHandler.accept(failure);
                return;
            }
        }
        finishIfComplete();
    }

    private long getAwaitedIndex() {
        return isSearching() ? searchIndex : nextIndex;
    }

    private void finishIfComplete() {
        if (nextIndex == endIndex) {
            callback.accept(new Result(endIndex, checkpointIndex, checkpointBytes, replayedBytes, recordGrowthBytes));
        }
    }

    private boolean isSearching() {
        return checkpointIndex != LogEntry.NO_CHECKPOINT && !checkpointApplied;
    }

    /** Applies the checkpoint if it ends in the next entry. Its pages precede it, among the entries of that time. */
    private void searchEntry() {
        for (Fragment fragment :
                LogEntry.decodeTrailer(loadedEntries.get(searchIndex)).fragments()) {
            if (fragment.first()) {
                recordStartIndex = searchIndex;
            }
            StoreRecord record = assembleRecord(fragment);
            if (record instanceof StoreRecord.Checkpoint) {
                state.applyRecord(record, searchIndex, loop.getNanos());
                checkpointApplied = true;
            }
            if (record instanceof StoreRecord.Checkpoint || record instanceof StoreRecord.WriterEntriesSaved) {
                checkpointBytes += recordBytes.size();
            }
        }
        searchIndex++;
        if (isSearching() && searchIndex == endIndex) {
            throw new IllegalStateException("the entries from checkpointIndex=%d to endIndex=%d have no checkpoint"
                    .formatted(checkpointIndex, endIndex));
        }
    }

    /** Returns the record that {@code fragment} completes, or null. */
    private @Nullable StoreRecord assembleRecord(Fragment fragment) {
        if (fragment.first()) {
            recordBytes.reset();
        }
        recordBytes.writeBytes(fragment.bytes().getArray());
        return fragment.last() ? RecordCodec.decode(StoreRecord.class, recordBytes.toByteArray()) : null;
    }

    private void replayEntry() {
        ByteBuf entry = loadedEntries.get(nextIndex);
        if (nextIndex < recordStartIndex || nextIndex >= searchIndex) {
            applyEntry(FlatBuffer.borrowView(entry));
        }
        replayedBytes += LogEntry.getCostBytes(entry);
        loadedEntries.remove(nextIndex);
        cache.addEntry(nextIndex++, entry);
    }

    private void applyEntry(ByteBuf entry) {
        long nowNanos = loop.getNanos();
        Trailer trailer = LogEntry.decodeTrailer(entry);
        for (LogEntry.SessionDefinition definition : trailer.sessions()) {
            var session = new LoggedSession(definition.session());
            session.setStamp(definition.stamp());
            sessions.put(definition.sessionNumber(), session);
        }
        int blocksEndIndex = LogEntry.getBlocksEndIndex(entry);
        for (int index = LogEntry.getBlocksIndex(entry);
                index < blocksEndIndex;
                index += EventBlock.getLength(entry, index)) {
            replayBlock(entry, index, nowNanos);
        }
        for (Fragment fragment : trailer.fragments()) {
            StoreRecord record = assembleRecord(fragment);
            if (record != null) {
                recordGrowthBytes += state.applyAndMeasureRecord(record, recordBytes.size(), nextIndex, nowNanos);
            }
        }
    }

    private void replayBlock(ByteBuf entry, int blockIndex, long nowNanos) {
        Segment segment = state.getSegment(EventBlock.getSegmentId(entry, blockIndex));
        LoggedSession session = Objects.requireNonNull(sessions.get(EventBlock.getSessionNumber(entry, blockIndex)));
        SegmentWriter writer = segment.getWriter(session);
        if (!writer.selectSession(session.getSession())) {
            writer.resetSession(session.getSession()); // The later session's entries had expired, which is not logged.
        }
        int recordsIndex = EventBlock.getRecordsIndex(blockIndex);
        int blockEndIndex = blockIndex + EventBlock.getLength(entry, blockIndex);
        KeyRange addedRange = scanner.findAddedRange(writer, segment.getRouting(), entry, recordsIndex, blockEndIndex);
        int recordBytes = EventBlock.computeRecordBytes(entry, blockIndex);
        state.applyBlock(segment, writer, addedRange, entry, blockIndex, recordBytes, nextIndex, nowNanos);
        writer.recordStamp(session.getStamp());
    }
}
