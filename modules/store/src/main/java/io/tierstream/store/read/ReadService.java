package io.tierstream.store.read;

import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.throttle.TimeSlicedQueue;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The readers of a container. */
public final class ReadService {
    private final ContainerContext context;
    private final Catalog catalog;
    private final JournalReadQueue journalReads;
    private final TimeSlicedQueue catchUps;
    private final ReaderMemory memory;
    private final SubscriptionLimit subscriptionLimit;
    private final Set<ReadCursor> cursors = new LinkedHashSet<>();
    private final DictionarySender.Registry dictionaries = new DictionarySender.Registry();
    private final BlockIndex.Cache blockIndexes = new BlockIndex.Cache();
    private long lastPushNanos;
    private @Nullable Timer pushTimer;

    public ReadService(ContainerContext context, Catalog catalog, SubscriptionLimit subscriptionLimit) {
        this.subscriptionLimit = subscriptionLimit;
        this.catalog = catalog;
        this.context = context;
        this.catchUps = new TimeSlicedQueue(context.loop());
        this.journalReads = new JournalReadQueue(context, catchUps);
        this.memory = new ReaderMemory(context.budget());
        this.lastPushNanos = context.loop().getNanos();
    }

    public ReadCursor createCursor(Connection connection) {
        var cursor = new ReadCursor(
                context,
                catalog,
                journalReads,
                catchUps,
                memory,
                subscriptionLimit,
                dictionaries,
                blockIndexes,
                connection);
        cursors.add(cursor);
        return cursor;
    }

    public void removeCursor(ReadCursor cursor) {
        cursors.remove(cursor);
        cursor.close();
    }

    /**
     * Pushes newly committed events and seals to every reader that has credit. A push costs a socket call for each reader, so
     * pushes are at least {@code intervalNanos} apart, and further with many readers.
     */
    public void onCommitted(long intervalNanos) {
        if (pushTimer != null) {
            return;
        }
        long delayNanos = lastPushNanos
                + BatchPolicy.computePushNanos(intervalNanos, cursors.size())
                - context.loop().getNanos();
        if (delayNanos > 0 && !cursors.isEmpty()) {
            pushTimer = context.loop().schedule(delayNanos, this::pushEvents);
        } else {
            pushEvents();
        }
    }

    private void pushEvents() {
        pushTimer = null;
        lastPushNanos = context.loop().getNanos();
        cursors.forEach(ReadCursor::sendAvailable);
        context.writer().getCompressor().releaseBlocks(context.writer().getCommittedIndex());
    }

    /** Called when a seal has been added to the log. Readers learn of it when it has committed. */
    public void onSegmentSealed(long segmentId) {
        cursors.forEach(cursor -> cursor.invalidateSubscription(segmentId));
    }

    public void close() {
        if (pushTimer != null) {
            pushTimer.cancel();
        }
        cursors.forEach(ReadCursor::close);
        journalReads.close();
    }
}
