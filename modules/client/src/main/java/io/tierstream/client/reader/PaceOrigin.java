package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether a paced reader has received its oldest event. The subscription of an idle segment is as silent as one
 * whose events are being looked up, so it asks for their tails. Confined to its event loop.
 */
final class PaceOrigin {
    private final ClusterClient cluster;
    private final Collection<SegmentCursor> cursors;
    private final Predicate<SegmentCursor> isReceiving;
    private final Map<Long, SegmentTail> tails = new HashMap<>();
    private final Set<Long> requestedSegmentIds = new HashSet<>();

    /**
     * @param cursors a view of the reader's cursors
     * @param isReceiving false for a cursor that needs the memory of delayed events, so that a wait for it would never end
     */
    PaceOrigin(ClusterClient cluster, Collection<SegmentCursor> cursors, Predicate<SegmentCursor> isReceiving) {
        this.cluster = cluster;
        this.cursors = cursors;
        this.isReceiving = isReceiving;
    }

    /** Returns whether each cursor that satisfies {@code mayHaveOlderEvent} is idle, or cannot receive. */
    boolean isKnown(Predicate<SegmentCursor> mayHaveOlderEvent) {
        boolean known = true;
        List<SegmentCursor> unrequested = new ArrayList<>();
        for (SegmentCursor cursor : cursors) {
            SegmentTail tail = tails.get(cursor.getSegmentId());
            if (mayHaveOlderEvent.test(cursor)
                    && (tail == null || !cursor.isIdleAt(tail))
                    && isReceiving.test(cursor)) {
                known = false;
                if (requestedSegmentIds.add(cursor.getSegmentId())) {
                    unrequested.add(cursor);
                }
            }
        }
        if (known) {
            tails.clear();
            requestedSegmentIds.clear();
        } else if (!unrequested.isEmpty()) {
            fetchTails(unrequested);
        }
        return known;
    }

    /** The next check repeats a failed request. A permanent failure also ends the subscription. */
    private void fetchTails(List<SegmentCursor> batch) {
        Futures.handleOutcome(
                cluster.getLoop(),
                StreamCut.fetchTails(
                        cluster, batch.stream().map(SegmentCursor::getSegment).toList()),
                results -> results.forEach(tail -> tails.put(tail.segmentId(), tail)),
                error -> batch.forEach(cursor -> requestedSegmentIds.remove(cursor.getSegmentId())));
    }
}
