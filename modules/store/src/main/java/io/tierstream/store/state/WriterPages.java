package io.tierstream.store.state;

import io.tierstream.store.state.StoreRecord.SavedWriterEntries;
import io.tierstream.store.state.StoreRecord.WriterEntriesSaved;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * The writer entries of one checkpoint, as a sequence of records. Each is read from the live state when it is logged, so
 * nothing is copied and appends continue in between. A recovery applies it at its position in the log, where it replaces
 * what the replay knows of its writers. An entry that expired before its turn is covered by the record's horizon.
 */
public final class WriterPages {
    private final ContainerState state;
    private final Iterator<StoredStream> streams;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private long nextHash;

    /** Covers the writers that {@code state} has now. */
    public WriterPages(ContainerState state) {
        this.state = state;
        this.streams = List.copyOf(state.getStreams()).iterator();
    }

    public boolean hasNextPage() {
        return !segments.isEmpty() || streams.hasNext();
    }

    /** Visits about {@code maxItemCount} entries, shards and streams. The result must be logged before any other change. */
    public WriterEntriesSaved collectNextPage(int maxItemCount, long nowNanos) {
        var packer = new WriterEntryPacker();
        List<SavedWriterEntries> parts = new ArrayList<>();
        for (int itemCount = 0; itemCount < maxItemCount && hasNextPage(); itemCount++) {
            Segment segment = segments.peekFirst();
            if (segment == null) {
                segments.addAll(streams.next().getUnfinishedSegments());
                continue;
            }
            WriterShard shard = segment.getWriters().expireShard(nextHash, nowNanos);
            int previousCount = packer.getEntryCount();
            if (state.isUnfinished(segment)) {
                packer.startSegment(segment.getRange().start());
                shard.packEntries(packer, nowNanos);
                if (packer.getEntryCount() > previousCount || segment.getExpiryHorizon() > 0) {
                    parts.add(new SavedWriterEntries(
                            segment.getId(), segment.getExpiryHorizon(), packer.finishSegment()));
                }
            }
            itemCount += packer.getEntryCount() - previousCount;
            nextHash = shard.getEndHash() % WriterTable.END_HASH;
            if (nextHash == 0) {
                segments.removeFirst();
            }
        }
        return new WriterEntriesSaved(packer.getSessions(), parts);
    }
}
