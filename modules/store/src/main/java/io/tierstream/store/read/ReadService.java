package io.tierstream.store.read;

import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.log.ContainerContext;
import java.util.LinkedHashSet;
import java.util.Set;

/** The readers of a container. */
public final class ReadService {
    private final ContainerContext context;
    private final Catalog catalog;
    private final JournalReadQueue journalReads;
    private final Set<ReadCursor> cursors = new LinkedHashSet<>();

    public ReadService(ContainerContext context, Catalog catalog) {
        this.catalog = catalog;
        this.context = context;
        this.journalReads = new JournalReadQueue(context);
    }

    public ReadCursor createCursor(Connection connection) {
        var cursor = new ReadCursor(context, catalog, journalReads, connection);
        cursors.add(cursor);
        return cursor;
    }

    public void removeCursor(ReadCursor cursor) {
        cursors.remove(cursor);
        cursor.close();
    }

    /** Pushes newly committed events and seals to every reader that has credit. */
    public void onCommitted() {
        for (ReadCursor cursor : cursors) {
            cursor.sendAvailable();
        }
    }

    /** Called when a seal has been added to the log. Readers learn of it when it has committed. */
    public void onSegmentSealed(long segmentId) {
        cursors.forEach(cursor -> cursor.invalidateSubscription(segmentId));
    }

    public void close() {
        journalReads.close();
    }
}
