package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.LogEntry.Fragment;
import io.tierstream.store.state.Incarnations.Incarnation;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.IncarnationStarted;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Decides which entries of stopped replicas belong to a container's log, without the controller's extents. The result can have
 * gaps. Confined to the event loop of its {@link StoredLog}.
 *
 * <p>An owner starts at the index where it sealed the earlier epochs, with an entry that names the epoch of the entry before. So
 * an epoch ends at the entry that names it. If the replicas lack that, only the entries that are proven committed count.
 */
public final class MergedLog {
    private static final int READ_BYTES = 4 << 20;

    private final StoredLog stored;
    private final NavigableMap<Long, Part> partsByFirstIndex = new TreeMap<>();

    /** The epochs whose end is only inferred, since the next stored epoch is of a format that names no predecessor. */
    private final Set<Long> inferredEpochs;

    /** Those of them after which an owner may be missing, or the next owner's first entries. */
    private final Set<Long> doubtfulEpochs;

    private final LongPredicate hasKnownEnd;

    private record Part(long writerEpoch, long endIndex) {}

    private MergedLog(StoredLog stored, LongPredicate hasKnownEnd, Set<Long> inferredEpochs, Set<Long> doubtfulEpochs) {
        this.stored = stored;
        this.hasKnownEnd = hasKnownEnd;
        this.inferredEpochs = inferredEpochs;
        this.doubtfulEpochs = doubtfulEpochs;
        long nextFirstIndex = Long.MAX_VALUE;
        for (StoredLog.Epoch epoch : stored.listEpochs().reversed()) {
            long endIndex = nextFirstIndex == Long.MAX_VALUE
                            || hasKnownEnd.test(epoch.writerEpoch())
                            || inferredEpochs.contains(epoch.writerEpoch())
                    ? nextFirstIndex
                    : Math.min(nextFirstIndex, epoch.commitIndex());
            for (IndexRange range : epoch.ranges()) {
                if (range.firstIndex() < endIndex) {
                    partsByFirstIndex.put(
                            range.firstIndex(), new Part(epoch.writerEpoch(), Math.min(range.endIndex(), endIndex)));
                }
            }
            nextFirstIndex = Math.min(nextFirstIndex, epoch.getFirstIndex());
        }
    }

    /**
     * Merges the epochs of {@code stored}.
     *
     * @param incarnationEpoch an epoch that is known to have started an incarnation, or {@link Long#MAX_VALUE}. Owners of format
     *     version 1 start none, so an epoch that may be theirs begins at its first stored entry.
     */
    public static CompletableFuture<MergedLog> mergeEpochs(StoredLog stored, long incarnationEpoch) {
        return Tasks.mapInParallel(
                        stored.listEpochs(),
                        epoch -> stored.readEntries(
                                        epoch.writerEpoch(),
                                        epoch.getFirstIndex(),
                                        epoch.getFirstIndex() + 1,
                                        READ_BYTES)
                                .thenApply(MergedLog::findIncarnationStart))
                .thenApply(starts -> createLog(stored, starts, incarnationEpoch));
    }

    /** Before format version 4, a first entry names no epoch, and is taken to follow the previous stored one. */
    private static MergedLog createLog(
            StoredLog stored, List<Optional<IncarnationStarted>> starts, long incarnationEpoch) {
        List<StoredLog.Epoch> epochs = stored.listEpochs();
        Set<Long> endedEpochs = new HashSet<>();
        Set<Long> inferredEpochs = new HashSet<>();
        Set<Long> doubtfulEpochs = new HashSet<>();
        for (int index = 1; index < epochs.size(); index++) {
            long writerEpoch = epochs.get(index).writerEpoch();
            long namedEpoch = starts.get(index)
                    .map(IncarnationStarted::previousOwnerEpoch)
                    .orElse(0L);
            if (namedEpoch == 0) {
                if (starts.get(index).isPresent()
                        || (writerEpoch < incarnationEpoch
                                && starts.subList(0, index).stream().allMatch(Optional::isEmpty))) {
                    long previousEpoch = epochs.get(index - 1).writerEpoch();
                    inferredEpochs.add(previousEpoch);
                    if (starts.get(index).isEmpty() || previousEpoch + 1 < writerEpoch) {
                        doubtfulEpochs.add(previousEpoch);
                    }
                }
            } else if (namedEpoch < writerEpoch) { // An owner's later incarnations name its own epoch.
                endedEpochs.add(namedEpoch);
            }
        }
        return new MergedLog(stored, endedEpochs::contains, inferredEpochs, doubtfulEpochs);
    }

    public boolean hasInferredEnds() {
        return !inferredEpochs.isEmpty();
    }

    /** Returns a log in which each epoch whose end was inferred has only the entries that are proven committed. */
    public MergedLog withoutInferredEnds() {
        return new MergedLog(stored, hasKnownEnd, Set.of(), Set.of());
    }

    /** Returns whether an epoch whose end is inferred has an entry from the first index of a later owner's {@code incarnation} on. */
    public boolean isContradictedBy(Incarnation incarnation) {
        return partsByFirstIndex.values().stream()
                .anyMatch(part -> inferredEpochs.contains(part.writerEpoch)
                        && part.writerEpoch < incarnation.ownerEpoch()
                        && part.endIndex > incarnation.previousEndIndex());
    }

    /** Returns a log that also has the entries that may or may not have committed before the next stored epoch. */
    public MergedLog withUnprovenEntries() {
        return new MergedLog(stored, _ -> true, Set.of(), Set.of());
    }

    /** Returns the first index from {@code firstIndex} on whose entry a missing owner may have replaced, or {@link Long#MAX_VALUE}. */
    public long findDoubtfulIndex(long firstIndex) {
        return stored.listEpochs().stream()
                .filter(epoch -> doubtfulEpochs.contains(epoch.writerEpoch()))
                .flatMapToLong(epoch -> LongStream.of(Math.max(firstIndex, epoch.commitIndex()))
                        .filter(index -> partsByFirstIndex.values().stream()
                                .anyMatch(part -> part.writerEpoch == epoch.writerEpoch() && part.endIndex > index)))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns the index below which every entry is proven committed. */
    public long getCommitIndex() {
        return stored.listEpochs().stream()
                .mapToLong(StoredLog.Epoch::commitIndex)
                .reduce(0, Math::max);
    }

    public long getEndIndex() {
        return partsByFirstIndex.lastEntry().getValue().endIndex;
    }

    /** Returns the epoch of the owner that wrote the last entry below {@code endIndex}, which must exist. */
    public long getWriterEpoch(long endIndex) {
        return Objects.requireNonNull(partsByFirstIndex.lowerEntry(endIndex)).getValue().writerEpoch;
    }

    /** Like {@link StoredLog#readEntries}. */
    CompletableFuture<List<ByteBuf>> readEntries(long firstIndex, long endIndex, int maxBytes) {
        Map.Entry<Long, Part> part = partsByFirstIndex.floorEntry(firstIndex);
        return part == null || firstIndex >= Math.min(endIndex, part.getValue().endIndex)
                ? CompletableFuture.completedFuture(List.of())
                : stored.readEntries(
                        part.getValue().writerEpoch,
                        firstIndex,
                        Math.min(endIndex, part.getValue().endIndex),
                        maxBytes);
    }

    /**
     * Lends {@code visitor} the event blocks of each entry from {@code firstIndex}, and returns the index of the first entry that
     * is missing or corrupt, or {@code endIndex}.
     */
    public CompletableFuture<Long> scanBlocks(long firstIndex, long endIndex, Consumer<ByteBuf> visitor) {
        var nextIndex = new AtomicLong(Math.min(firstIndex, endIndex));
        return Tasks.repeatWhileTrue(() -> readEntries(nextIndex.get(), endIndex, READ_BYTES)
                        .thenApply(entries -> {
                            entries.forEach(entry -> visitBlocks(entry, visitor));
                            nextIndex.addAndGet(entries.size());
                            return !entries.isEmpty();
                        }))
                .thenApply(_ -> nextIndex.get());
    }

    /** Like {@link #scanBlocks}, but skips the gaps, up to the end of the log. */
    public CompletableFuture<Void> scanRemainingBlocks(long firstIndex, Consumer<ByteBuf> visitor) {
        var nextIndex = new AtomicLong(firstIndex);
        return Tasks.repeatWhileTrue(() -> scanBlocks(nextIndex.get(), getEndIndex(), visitor)
                .thenApply(gapIndex -> {
                    nextIndex.set(findStoredIndex(gapIndex + 1));
                    return nextIndex.get() < getEndIndex();
                }));
    }

    /** Returns the greatest end index up to which a {@link LogRecovery} finds a checkpoint and all later entries, or 0. */
    public CompletableFuture<Long> findReplayableEnd() {
        var endIndex = new AtomicLong(getEndIndex());
        return Tasks.repeatWhileTrue(() -> findGapSinceCheckpoint(endIndex.get())
                        .thenApply(gapIndex -> {
                            if (gapIndex == endIndex.get()) {
                                return false;
                            }
                            Map.Entry<Long, Part> part = partsByFirstIndex.lowerEntry(gapIndex);
                            endIndex.set(part == null ? 0 : Math.min(gapIndex, part.getValue().endIndex));
                            return endIndex.get() > 0;
                        }))
                .thenApply(_ -> endIndex.get());
    }

    private CompletableFuture<Long> findGapSinceCheckpoint(long endIndex) {
        return readEntries(endIndex - 1, endIndex, READ_BYTES).thenCompose(entries -> {
            if (entries.isEmpty()) {
                return CompletableFuture.completedFuture(endIndex - 1);
            }
            long checkpointIndex = LogEntry.getCheckpointIndex(entries.getFirst());
            entries.getFirst().release();
            return scanBlocks(Math.max(checkpointIndex, 0), endIndex, _ -> {});
        });
    }

    /** Returns the least index from {@code index} on that has an entry, or {@link Long#MAX_VALUE}. */
    private long findStoredIndex(long index) {
        Map.Entry<Long, Part> part = partsByFirstIndex.floorEntry(index);
        return part != null && index < part.getValue().endIndex
                ? index
                : Objects.requireNonNullElse(partsByFirstIndex.higherKey(index), Long.MAX_VALUE);
    }

    /** Takes ownership of {@code storedEntry}. */
    private static void visitBlocks(ByteBuf storedEntry, Consumer<ByteBuf> visitor) {
        ByteBuf uncompressed = LogEntry.retainUncompressed(storedEntry);
        storedEntry.release();
        ByteBuf entry = LogEntry.retainPlain(uncompressed);
        uncompressed.release();
        try {
            int endIndex = LogEntry.getBlocksEndIndex(entry);
            for (int index = LogEntry.getBlocksIndex(entry); index < endIndex; ) {
                int length = EventBlock.getLength(entry, index);
                visitor.accept(entry.slice(index, length));
                index += length;
            }
        } finally {
            entry.release();
        }
    }

    /** Takes ownership of {@code entries}. */
    private static Optional<IncarnationStarted> findIncarnationStart(List<ByteBuf> entries) {
        Optional<IncarnationStarted> start = entries.stream()
                .flatMap(entry -> LogEntry.decodeTrailer(entry).fragments().stream())
                .filter(fragment -> fragment.first() && fragment.last())
                .map(Fragment::bytes)
                .map(bytes -> RecordCodec.decode(StoreRecord.class, bytes.getArray()))
                .filter(IncarnationStarted.class::isInstance)
                .map(IncarnationStarted.class::cast)
                .findFirst();
        entries.forEach(ByteBuf::release);
        return start;
    }
}
