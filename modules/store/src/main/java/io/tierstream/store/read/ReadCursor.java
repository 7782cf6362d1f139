package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.message.ReadMessage.CreditNeeded;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.LimitOverdraft;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.Unsubscribe;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LogEntry;
import io.tierstream.store.state.Segment;
import io.tierstream.store.throttle.TimeSlicedQueue;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The read side of one client connection: a position in the container's log, from which the blocks of subscribed segments
 * are sent. Tail and catch-up reads are the same scan, over cached entries or entries read from the journal.
 *
 * <p>Invariant: no resolved subscription has its next block in an entry below {@link #nextIndex}. A new subscription moves
 * the cursor back, and a cache miss moves it forward to the first entry that any subscription needs. A reader without
 * credit pins nothing in the cache.
 */
public final class ReadCursor {
    private static final int MAX_SUBSCRIPTIONS = 1 << 17;
    private static final long MAX_CREDIT_BYTES = 1L << 40;
    private static final long LOOKUP_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long QUEUE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** After scanning this many plain bytes, the cursor continues in its turn among the lagging readers. */
    private static final int MAX_SCAN_BYTES = 4 << 20;

    /** A cursor that is more entries behind scans only in its turn, so that many new readers cannot take the loop together. */
    private static final int MAX_TAIL_LAG_ENTRIES = 256;

    /** A lagging cursor tries to skip entries after scanning this much for each subscription, which repays the search. */
    private static final int SKIP_INTERVAL_BYTES = 16 << 10;

    private final ContainerContext context;
    private final Catalog catalog;
    private final JournalReadQueue journalReads;
    private final TimeSlicedQueue catchUps;
    private final ReaderMemory memory;
    private final SubscriptionLimit subscriptionLimit;
    private final Connection connection;
    private final PushBuilder output;
    private final DictionarySender dictionarySender;
    private final BlockIndex.Cache blockIndexes;
    private final Long2ObjectMap<Subscription> subscriptions = new Long2ObjectLinkedOpenHashMap<>();

    /** The subscriptions that wait for the index. They are not in {@link #subscriptions} meanwhile. */
    private final Long2ObjectMap<Subscription> lookups = new Long2ObjectOpenHashMap<>();

    /** Holds at least the segments of {@link #subscriptions} and {@link #lookups}. */
    private final BlockIndex.SegmentFilter segmentFilter = new BlockIndex.SegmentFilter();

    /** Segment ids of the subscriptions that may have to end, or to move the cursor back. */
    private final LongSet unresolvedIds = new LongLinkedOpenHashSet();

    private List<ByteBuf> loadedEntries = List.of();
    private long loadedFirstIndex;
    private long nextIndex;
    private int filterSegmentCount;
    private long creditBytes;
    private int maxOverdraftBytes = Integer.MAX_VALUE;
    private long reportedQueuedBytes;
    private int reportedSubscriptionCount;
    private boolean creditRequested;
    private boolean loading;
    private boolean catchUpQueued;
    private boolean resumeScheduled;
    private boolean closed;

    ReadCursor(
            ContainerContext context,
            Catalog catalog,
            JournalReadQueue journalReads,
            TimeSlicedQueue catchUps,
            ReaderMemory memory,
            SubscriptionLimit subscriptionLimit,
            DictionarySender.Registry dictionaries,
            BlockIndex.Cache blockIndexes,
            Connection connection) {
        this.blockIndexes = blockIndexes;
        this.subscriptionLimit = subscriptionLimit;
        this.context = context;
        this.catalog = catalog;
        this.journalReads = journalReads;
        this.catchUps = catchUps;
        this.memory = memory;
        this.connection = connection;
        this.output = new PushBuilder(context, memory, connection);
        this.dictionarySender = new DictionarySender(dictionaries, output);
        this.nextIndex = context.writer().getCommittedIndex();
    }

    /** Handles a message. An invalid one throws a {@code TierstreamException}, and the caller closes the connection. */
    public void handleMessage(ReadMessage message) {
        switch (message) {
            case Subscribe request
            when request.offset() >= 0 && subscriptions.size() + lookups.size() < MAX_SUBSCRIPTIONS -> {
                subscriptionLimit.checkCapacity();
                lookups.remove(request.segmentId());
                subscriptions.put(request.segmentId(), new Subscription(request));
                addToFilter(request.segmentId());
                unresolvedIds.add(request.segmentId());
            }
            case Unsubscribe(long segmentId) -> removeSubscription(segmentId);
            case LimitOverdraft(int byteCount) when byteCount >= 0 -> maxOverdraftBytes = byteCount;
            case GrantCredit(long byteCount)
            when byteCount >= 0 ->
                creditBytes = Math.min(creditBytes + Math.min(byteCount, MAX_CREDIT_BYTES), MAX_CREDIT_BYTES);
            default ->
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s is not a valid read message, or exceeds the limit of %d subscriptions"
                                .formatted(message, MAX_SUBSCRIPTIONS));
        }
        creditRequested = false;
        reportSubscriptions();
        scheduleResume(0); // Many subscriptions that arrive together then share one scan.
    }

    /** Rebuilds the filter once half of its segments may have ended. */
    private void addToFilter(long segmentId) {
        segmentFilter.addSegment(segmentId);
        if (++filterSegmentCount > 2 * (subscriptions.size() + lookups.size())) {
            segmentFilter.clear();
            subscriptions.keySet().forEach((long id) -> segmentFilter.addSegment(id));
            lookups.keySet().forEach((long id) -> segmentFilter.addSegment(id));
            filterSegmentCount = subscriptions.size() + lookups.size();
        }
    }

    private void removeSubscription(long segmentId) {
        subscriptions.remove(segmentId);
        lookups.remove(segmentId);
        unresolvedIds.remove(segmentId);
    }

    void invalidateSubscription(long segmentId) {
        if (subscriptions.containsKey(segmentId)) {
            unresolvedIds.add(segmentId);
        }
    }

    /** Sends what is committed, as far as credit, the socket and a fair share of the loop allow. */
    void sendAvailable() {
        sendAvailable(false);
    }

    /** {@code inTurn} is true in a task of the {@link TimeSlicedQueue}. */
    private void sendAvailable(boolean inTurn) {
        sendEntries(inTurn);
        output.flushBlocks();
        reportQueuedBytes(closed ? 0 : connection.getQueuedBytes());
        reportSubscriptions();
    }

    private void reportSubscriptions() {
        int count = closed ? 0 : subscriptions.size() + lookups.size();
        if (count != reportedSubscriptionCount) {
            subscriptionLimit.addSubscriptions(count - reportedSubscriptionCount);
            reportedSubscriptionCount = count;
        }
    }

    private void reportQueuedBytes(long queuedBytes) {
        memory.addQueuedBytes(queuedBytes - reportedQueuedBytes);
        reportedQueuedBytes = queuedBytes;
    }

    private void sendEntries(boolean inTurn) {
        long committedIndex = context.writer().getCommittedIndex();
        long scannedBytes = 0;
        long bytesAtLastSkip = 0;
        while (true) {
            nextIndex = Math.min(nextIndex, resolveSubscriptions());
            if (subscriptions.isEmpty() || nextIndex >= committedIndex) {
                nextIndex = committedIndex;
                releaseLoadedEntries();
                return;
            }
            if (creditBytes <= 0 || creditRequested || catchUpQueued) {
                return;
            }
            boolean lagging = committedIndex - nextIndex > MAX_TAIL_LAG_ENTRIES;
            if (lagging && loading) {
                return;
            }
            if (scannedBytes >= MAX_SCAN_BYTES || (lagging && !inTurn)) {
                queueCatchUp();
                return;
            }
            if (lagging && scannedBytes - bytesAtLastSkip >= (long) SKIP_INTERVAL_BYTES * subscriptions.size()) {
                bytesAtLastSkip = scannedBytes;
                skipToNeededEntry();
                continue;
            }
            if (connection.getQueuedBytes() >= memory.getMaxQueuedBytes()) {
                scheduleResume(QUEUE_POLL_NANOS);
                return;
            }
            ByteBuf entry = findEntry(nextIndex);
            if (entry != null) {
                if (requestMissingCredit(entry)) {
                    return;
                }
                scannedBytes += LogEntry.getPlainLength(entry);
                sendBlocks(entry);
                nextIndex++;
            } else if (!handleCacheMiss()) {
                return;
            }
        }
    }

    void close() {
        closed = true;
        reportQueuedBytes(0);
        reportSubscriptions();
        releaseLoadedEntries();
    }

    /**
     * Ends the unresolved subscriptions that have left the log, and returns the first entry that the others need. One
     * whose segment has an uncommitted seal or slice stays unresolved until the next commit.
     */
    private long resolveSubscriptions() {
        long committedIndex = context.writer().getCommittedIndex();
        if (unresolvedIds.isEmpty()) {
            return committedIndex;
        }
        long neededIndex = committedIndex;
        for (LongIterator iterator = unresolvedIds.iterator(); iterator.hasNext(); ) {
            Subscription subscription = subscriptions.get(iterator.nextLong());
            Segment segment = context.state().findSegment(subscription.getSegmentId());
            if (segment != null && segment.getLastRecordIndex() >= committedIndex) {
                continue;
            }
            if (subscription.needsLookup(context.state(), segment)) {
                subscriptions.remove(subscription.getSegmentId());
                lookups.put(subscription.getSegmentId(), subscription);
                catchUps.addTask(() -> startLookup(subscription));
            } else if (segment != null) {
                ReadMessage finalMessage = subscription.findSegmentEnd(segment);
                if (finalMessage == null) {
                    finalMessage = subscription.findEndTime(segment, committedIndex);
                }
                if (finalMessage != null) {
                    subscriptions.remove(subscription.getSegmentId());
                    output.sendMessage(finalMessage);
                } else {
                    neededIndex = Math.min(neededIndex, subscription.findEntryIndex(segment));
                }
            }
            iterator.remove();
        }
        return neededIndex;
    }

    private void startLookup(Subscription subscription) {
        if (!isAwaitingLookup(subscription)) {
            return;
        }
        long updateCount = context.state().getCatalog().getUpdateCount();
        Tasks.handleOutcome(
                context.loop(),
                TieredLookup.resolveSubscription(context.state(), catalog, subscription),
                result -> {
                    subscription.recordLookup(updateCount);
                    context.writer().runAfterCommit(() -> finishLookup(subscription, result));
                },
                error -> {
                    if (error.isRetryable()) {
                        context.loop().schedule(LOOKUP_RETRY_DELAY_NANOS, () -> startLookup(subscription));
                    } else {
                        // A page that this owner misses may have been superseded by a later owner.
                        context.writer()
                                .runAfterCommit(() -> context.log()
                                        .confirmOwnership(() -> finishLookup(
                                                subscription, new TieredLookup.Result(List.of(), Failure.of(error)))));
                    }
                });
    }

    private void finishLookup(Subscription subscription, TieredLookup.Result result) {
        if (!isAwaitingLookup(subscription)) {
            return;
        }
        lookups.remove(subscription.getSegmentId());
        Message finalMessage = result.finalMessage();
        if (finalMessage != null) {
            // A secured connection looks up the segment's stream when it sends.
            context.state().runWithSegments(result.segments(), () -> output.sendMessage(finalMessage));
        } else {
            subscriptions.put(subscription.getSegmentId(), subscription);
            unresolvedIds.add(subscription.getSegmentId());
            scheduleResume(0);
        }
    }

    private boolean isAwaitingLookup(Subscription subscription) {
        return !closed && subscription.equals(lookups.get(subscription.getSegmentId()));
    }

    /** Returns whether the cursor moved; otherwise it waits for a journal read. */
    private boolean handleCacheMiss() {
        if (loading) {
            return false;
        }
        if (skipToNeededEntry()) {
            return true;
        }
        loading = true;
        long firstIndex = nextIndex;
        releaseLoadedEntries();
        journalReads.readEntries(firstIndex, entries -> {
            loading = false;
            loadedEntries = entries;
            loadedFirstIndex = firstIndex;
            memory.addLoad(
                    this, entries.stream().mapToLong(ByteBuf::readableBytes).sum());
            if (closed) {
                releaseLoadedEntries();
            } else {
                sendAvailable(true);
            }
        });
        return false;
    }

    /** Moves the cursor forward as far as the segments' sparse indexes allow, and returns whether it moved. */
    private boolean skipToNeededEntry() {
        unresolvedIds.addAll(subscriptions.keySet());
        long previousIndex = nextIndex;
        nextIndex = Math.max(nextIndex, resolveSubscriptions());
        return nextIndex > previousIndex;
    }

    private @Nullable ByteBuf findEntry(long index) {
        long loadedIndex = index - loadedFirstIndex;
        return loadedIndex >= 0 && loadedIndex < loadedEntries.size()
                ? loadedEntries.get((int) loadedIndex)
                : context.cache().findEntry(index);
    }

    /** Returns whether the push from {@code entry} would exceed the overdraft limit, and then asks for credit. */
    private boolean requestMissingCredit(ByteBuf entry) {
        long maxPushBytes = creditBytes + maxOverdraftBytes;
        if (LogEntry.getPlainLength(entry) <= maxPushBytes) {
            return false;
        }
        int pushBytes = 0;
        int blocksEndIndex = LogEntry.getBlocksEndIndex(entry);
        for (int index = LogEntry.getBlocksIndex(entry);
                index < blocksEndIndex;
                index += EventBlock.getLength(entry, index)) {
            Subscription subscription = subscriptions.get(EventBlock.getSegmentId(entry, index));
            if (subscription != null && subscription.needsBlock(entry, index)) {
                pushBytes += EventBlock.HEADER_BYTES + EventBlock.computeRecordBytes(entry, index);
            }
        }
        creditRequested = pushBytes > maxPushBytes;
        if (creditRequested) {
            output.sendMessage(new CreditNeeded(pushBytes));
        }
        return creditRequested;
    }

    private void sendBlocks(ByteBuf content) {
        ByteBuf entry = FlatBuffer.borrowView(content);
        boolean packed = LogEntry.isPacked(entry);
        dictionarySender.startEntry();
        BlockIndex blocks = blockIndexes.getIndex(nextIndex, entry);
        for (int number = blocks.findBlock(0, segmentFilter);
                number >= 0;
                number = blocks.findBlock(number + 1, segmentFilter)) {
            int index = entry.readerIndex() + blocks.getOffset(number);
            int blockEndIndex = entry.readerIndex() + blocks.getOffset(number + 1);
            Subscription subscription = subscriptions.get(EventBlock.getSegmentId(entry, index));
            if (subscription == null) {
                continue;
            }
            Segment segment = context.state().findSegment(subscription.getSegmentId());
            if (subscription.consumeBlock(entry, index)) {
                if (segment != null
                        && subscription.needsExpiredEvent(segment, EventBlock.getAppendTimeMicros(entry, index))) {
                    removeSubscription(segment.getId());
                    output.sendMessage(subscription.createExpiredFailure(segment));
                    continue;
                }
                output.selectBlock(index, blockEndIndex);
                creditBytes -= blockEndIndex - index;
                if (packed) {
                    creditBytes -= dictionarySender.prepareBlock(entry, index, blockEndIndex);
                }
            }
            if (segment == null || subscription.isAtEnd(segment)) {
                unresolvedIds.add(subscription.getSegmentId());
            }
        }
        output.finishEntry(nextIndex, content);
    }

    private void queueCatchUp() {
        catchUpQueued = true;
        catchUps.addTask(() -> {
            catchUpQueued = false;
            if (!closed) {
                sendAvailable(true);
            }
        });
    }

    private void scheduleResume(long delayNanos) {
        if (!resumeScheduled) {
            resumeScheduled = true;
            context.loop().schedule(delayNanos, () -> {
                resumeScheduled = false;
                if (!closed) {
                    sendAvailable();
                }
            });
        }
    }

    void releaseLoadedEntries() {
        memory.removeLoad(this);
        loadedEntries.forEach(ByteBuf::release);
        loadedEntries = List.of();
    }
}
