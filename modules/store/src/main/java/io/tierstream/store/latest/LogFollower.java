package io.tierstream.store.latest;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryLoader;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyTable} for each stream with recent lookups, from the entry that was the first untiered one at its creation.
 * Without a table it does nothing. Confined to the container's loop, apart from the tables and the scanner, which only the one
 * running step uses, on {@code executor}.
 */
final class LogFollower {
    /** Bounds what a lookup waits for. */
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** For a table with only some of the keys. A stream can have many, and each adds to the cost of a scan. */
    private static final long PARTIAL_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** This long after an overflow, a key outside the table starts another one at a later entry, which may hold all keys. */
    private static final long RENEWAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_PARTIAL_TABLES = 128;
    private static final int MAX_AWAITED_TABLES = 64;

    private static final int STEP_BYTES = 2 << 20;
    private static final int MAX_BUILDING_TABLES = 4;
    private static final int MAX_WAITING_QUERIES = 4096;

    /** All tables have this part of the container's heap, and one of them half of that. */
    private static final int MEMORY_DIVISOR = 4;

    private static final long MIN_MEMORY_BYTES = 16 << 10;
    private static final int TABLE_BYTES = 1 << 10;

    private final ContainerContext context;
    private final Catalog catalog;
    private final Executor executor;
    private final EntryLoader loader;
    private final EntryScanner scanner = new EntryScanner();

    /** The least recently queried one first. */
    private final SequencedSet<FollowedTable> tables = new LinkedHashSet<>();

    private @Nullable Timer timer;
    private boolean running;
    private long createdTableCount;

    /** The size to which all tables must shrink, since their sum exceeds the limit and none may be removed. */
    private long fairShareBytes = Long.MAX_VALUE;

    /**
     * The events of a table's entries.
     *
     * @param indexUpdater completes when the key index covers all earlier entries
     * @param maxEarlierMicros no event of the stream in those earlier entries has a later append time
     */
    record Result(KeyTable.Page page, Supplier<CompletableFuture<Void>> indexUpdater, long maxEarlierMicros) {}

    /** Waits until its table has the entries below {@code endIndex}. */
    private record Query(KeyRange keys, int maxBytes, long endIndex, CompletableFuture<Result> result) {}

    private record Answer(FollowedTable table, Query query, KeyTable.@Nullable Page page) {}

    private final class FollowedTable {
        final long streamId;
        final KeyTable content;
        final long maxEarlierMicros;
        final Deque<Query> queries = new ArrayDeque<>();
        final long sequenceNumber = createdTableCount++;
        long queryNanos = context.loop().getNanos();
        long overflowNanos = queryNanos;
        long nextIndex = Math.min(
                context.state().getFirstUntieredIndex(), context.writer().getCommittedIndex());
        boolean building = true;
        CompletableFuture<Void> indexUpdate;

        /** Whether its last lookup that needed {@link #indexUpdate} had to wait. Another table would need another update. */
        boolean awaited;

        // Of the content after the last step.
        KeyRange range;
        long byteCount = TABLE_BYTES;

        FollowedTable(long streamId, KeyRange range) {
            this.streamId = streamId;
            this.range = range;
            this.content = new KeyTable(range);
            StoredStream stream = context.state().findLiveStream(streamId);
            boolean hasSlices = stream != null && stream.getSliceTotals().storedBytes() > 0;
            this.maxEarlierMicros = context.state().getRetention().getIntervals(streamId).stream()
                    .mapToLong(StoredInterval::lastMicros)
                    .max()
                    .orElse(hasSlices ? Long.MAX_VALUE : Long.MIN_VALUE);
            this.indexUpdate = catalog.getKeyIndex().updateStream(streamId);
        }

        CompletableFuture<Void> updateIndex() {
            if (indexUpdate.isCompletedExceptionally()) {
                indexUpdate = catalog.getKeyIndex().updateStream(streamId);
            }
            awaited = !indexUpdate.isDone()
                    && (awaited
                            || tables.stream().filter(table -> table.awaited).count() < MAX_AWAITED_TABLES);
            return indexUpdate;
        }

        boolean isPartial() {
            return !range.equals(KeyRange.ALL);
        }

        boolean isIndexed() {
            return indexUpdate.state() == CompletableFuture.State.SUCCESS;
        }

        /** The latest of the indexed tables is the best, and without one the earliest table, whose update ends first. */
        boolean isBetterThan(FollowedTable other) {
            return isIndexed() != other.isIndexed()
                    ? isIndexed()
                    : isIndexed() == (sequenceNumber > other.sequenceNumber);
        }

        boolean isUnneeded(long nowNanos) {
            long timeoutNanos = isPartial() && !awaited ? PARTIAL_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS;
            return queries.isEmpty()
                    && (context.state().findLiveStream(streamId) == null || nowNanos - queryNanos > timeoutNanos);
        }
    }

    LogFollower(ContainerContext context, Catalog catalog, Executor executor) {
        this.context = context;
        this.catalog = catalog;
        this.executor = executor;
        this.loader = new EntryLoader(context.log());
    }

    /** Returns the first events of {@code keys} in a suffix of the entries that are committed now. Failures are retryable. */
    CompletableFuture<Result> findEvents(long streamId, KeyRange keys, int maxBytes) {
        FollowedTable table = selectTable(streamId, keys);
        if (table.queries.size() >= MAX_WAITING_QUERIES) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED,
                    "%d lookups of streamId=%d are waiting".formatted(MAX_WAITING_QUERIES, streamId));
        }
        var query = new Query(keys, maxBytes, context.writer().getCommittedIndex(), new CompletableFuture<>());
        table.queries.addLast(query);
        table.queryNanos = context.loop().getNanos();
        tables.addLast(table);
        startRound();
        return query.result;
    }

    private FollowedTable selectTable(long streamId, KeyRange keys) {
        FollowedTable best = null;
        boolean renewalDue = true;
        for (FollowedTable table : tables) {
            if (table.streamId != streamId) {
                continue;
            } else if (table.range.contains(keys.start()) && (best == null || table.isBetterThan(best))) {
                best = table;
            }
            renewalDue &= !table.range.contains(Bytes.EMPTY)
                    || (!table.awaited && context.loop().getNanos() - table.overflowNanos > RENEWAL_DELAY_NANOS);
        }
        if (best != null) {
            return best;
        }
        if (tables.stream().filter(table -> table.building).count() >= MAX_BUILDING_TABLES) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED, "%d other lookups are scanning the journal".formatted(MAX_BUILDING_TABLES));
        }
        return new FollowedTable(streamId, renewalDue ? KeyRange.ALL : keys);
    }

    /** A round has one step for each position in the log at which there are tables. Those at the tail share it. */
    private void startRound() {
        if (running) {
            return;
        }
        running = true;
        if (timer != null) {
            timer.cancel();
        }
        long endIndex = context.writer().getCommittedIndex();
        Map<Long, List<FollowedTable>> groups = new TreeMap<>(Comparator.reverseOrder());
        tables.stream()
                .filter(table -> table.nextIndex < endIndex || !table.queries.isEmpty())
                .forEach(table -> groups.computeIfAbsent(table.nextIndex, _ -> new ArrayList<>())
                        .add(table));
        CompletableFuture<Void> round = CompletableFuture.completedFuture(null);
        for (List<FollowedTable> group : groups.values()) {
            round = round.thenCompose(_ -> runStep(group, endIndex));
        }
        Tasks.handleOutcome(context.loop(), round, _ -> finishRound(endIndex), error -> {
            List.copyOf(tables).forEach(table -> removeTable(table, error));
            finishRound(endIndex);
        });
    }

    private void finishRound(long endIndex) {
        long nowNanos = context.loop().getNanos();
        tables.removeIf(table -> table.isUnneeded(nowNanos));
        long excessBytes = tables.stream().mapToLong(table -> table.byteCount).sum() - getMemoryBytes();
        long excessCount = tables.stream().filter(FollowedTable::isPartial).count() - MAX_PARTIAL_TABLES;
        for (FollowedTable table : List.copyOf(tables)) {
            if ((excessBytes > 0 || (excessCount > 0 && table.isPartial()))
                    && table.queries.isEmpty()
                    && !table.awaited
                    && !table.equals(tables.getLast())) {
                excessBytes -= table.byteCount;
                excessCount -= table.isPartial() ? 1 : 0;
                tables.remove(table);
            }
        }
        fairShareBytes = excessBytes > 0 ? computeFairShareBytes() : Long.MAX_VALUE;
        running = false;
        if (tables.stream().anyMatch(table -> table.nextIndex < endIndex || !table.queries.isEmpty())) {
            context.loop().execute(this::startRound);
        } else if (!tables.isEmpty()) {
            timer = context.loop().schedule(SCAN_INTERVAL_NANOS, this::startRound);
        }
    }

    /** Divides the memory that the smaller tables leave among the larger ones. */
    private long computeFairShareBytes() {
        long[] sizes =
                tables.stream().mapToLong(table -> table.byteCount).sorted().toArray();
        long freeBytes = getMemoryBytes();
        for (int index = 0; index < sizes.length; index++) {
            long shareBytes = freeBytes / (sizes.length - index);
            if (sizes[index] > shareBytes) {
                return shareBytes;
            }
            freeBytes -= sizes[index];
        }
        return Long.MAX_VALUE;
    }

    private CompletableFuture<Void> runStep(List<FollowedTable> group, long endIndex) {
        long firstIndex = group.getFirst().nextIndex;
        List<ByteBuf> entries = new ArrayList<>();
        for (long byteCount = 0; firstIndex + entries.size() < endIndex && byteCount < STEP_BYTES; ) {
            ByteBuf entry = context.cache().findEntry(firstIndex + entries.size());
            if (entry == null) {
                break;
            }
            entries.add(entry.retain());
            byteCount += entry.readableBytes();
        }
        if (firstIndex == endIndex || !entries.isEmpty()) {
            return scanEntries(group, entries);
        }
        var step = new CompletableFuture<CompletableFuture<Void>>();
        loader.readEntries(firstIndex, endIndex, STEP_BYTES, loaded -> {
            if (loaded.isEmpty()) {
                var error = new TierstreamException(ErrorCode.UNAVAILABLE, "tiering has overtaken the lookup's scan");
                group.forEach(table -> removeTable(table, error));
                step.complete(CompletableFuture.completedFuture(null));
            } else {
                step.complete(scanEntries(group, loaded));
            }
        });
        return step.thenCompose(scan -> scan);
    }

    /** Takes ownership of {@code entries}. After a segment that the scanner does not know, the next round repeats them. */
    private CompletableFuture<Void> scanEntries(List<FollowedTable> group, List<ByteBuf> entries) {
        long endIndex = group.getFirst().nextIndex + entries.size();
        long maxTableBytes = Math.min(getMemoryBytes() / 2, fairShareBytes);
        List<EntryScanner.Target> targets = new ArrayList<>();
        List<Answer> answers = new ArrayList<>();
        for (FollowedTable table : group) {
            targets.add(new EntryScanner.Target(table.streamId, table.content));
            table.queries.stream()
                    .takeWhile(query -> query.endIndex <= endIndex)
                    .forEach(query -> answers.add(new Answer(table, query, null)));
        }
        return CompletableFuture.supplyAsync(() -> scanAndAnswer(entries, targets, maxTableBytes, answers), executor)
                .whenCompleteAsync((_, _) -> {}, context.loop())
                .thenCompose(unknownIds -> {
                    for (FollowedTable table : group) {
                        if (!table.range.equals(table.content.getRange())) {
                            table.range = table.content.getRange();
                            table.overflowNanos = context.loop().getNanos();
                        }
                        table.byteCount = TABLE_BYTES + table.content.getByteCount();
                    }
                    if (!unknownIds.isEmpty()) {
                        return resolveSegments(unknownIds);
                    }
                    group.forEach(table -> table.nextIndex = endIndex);
                    answers.forEach(LogFollower::completeQuery);
                    return CompletableFuture.completedFuture(null);
                });
    }

    /** Runs on the executor. It sets the pages of {@code answers}, unless it returns unknown segments. */
    private List<Long> scanAndAnswer(
            List<ByteBuf> entries, List<EntryScanner.Target> targets, long maxTableBytes, List<Answer> answers) {
        try {
            List<Long> unknownIds = scanner.scanEntries(entries, targets, maxTableBytes);
            if (unknownIds.isEmpty()) {
                findPages(answers);
            }
            return unknownIds;
        } finally {
            entries.forEach(ByteBuf::release);
        }
    }

    /** Removes the answers beyond the size of a step, whose queries stay for the next round. */
    private static void findPages(List<Answer> answers) {
        int count = 0;
        for (long byteCount = 0; count < answers.size() && byteCount < STEP_BYTES; count++) {
            Answer answer = answers.get(count);
            KeyTable.Page page = answer.table.content.findEvents(answer.query.keys, answer.query.maxBytes);
            answers.set(count, new Answer(answer.table, answer.query, page));
            byteCount += page == null
                    ? 0
                    : page.events().stream()
                            .mapToLong(LatestEvent::getByteCount)
                            .sum();
        }
        answers.subList(count, answers.size()).clear();
    }

    private CompletableFuture<Void> resolveSegments(List<Long> segmentIds) {
        Map<Long, Long> streamIds = new HashMap<>();
        return Tasks.mapInParallel(
                        segmentIds,
                        segmentId -> catalog.loadSegment(segmentId)
                                .thenAccept(found -> streamIds.put(
                                        segmentId,
                                        found.map(segment -> segment.getStream().streamId())
                                                .orElse(-1L))))
                .thenRun(() -> scanner.addSegments(streamIds));
    }

    private static void completeQuery(Answer answer) {
        answer.table.queries.removeFirst();
        answer.table.building = false;
        if (answer.page == null) {
            answer.query.result.completeExceptionally(new TierstreamException(
                    ErrorCode.THROTTLED, "the stream's untiered keys exceed the memory for lookups"));
        } else {
            answer.query.result.complete(
                    new Result(answer.page, answer.table::updateIndex, answer.table.maxEarlierMicros));
        }
    }

    private void removeTable(FollowedTable table, TierstreamException error) {
        tables.remove(table);
        table.queries.forEach(query -> query.result.completeExceptionally(error));
    }

    private long getMemoryBytes() {
        return Math.max(context.budget().getHeapBytes() / MEMORY_DIVISOR, MIN_MEMORY_BYTES);
    }
}
