package io.tierstream.kafka.fetch;

import io.tierstream.client.Event;
import io.tierstream.client.topic.EventLeases;
import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.SegmentFeed;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.CompletableFuture;

/** Reads consecutive records of a {@link PartitionLog} for one request. Confined to its event loop. */
final class RecordScan implements PartitionListener {
    private final long endOffset;
    private final Visitor visitor;
    private final EventLeases leases = new EventLeases();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private boolean stopped;
    private int eventCount;

    interface Visitor {
        /** Returns whether the scan continues. */
        boolean visitRecord(long offset, Event event);
    }

    private RecordScan(long endOffset, Visitor visitor) {
        this.endOffset = endOffset;
        this.visitor = visitor;
    }

    /** Visits the records in [{@code startOffset}, {@code endOffset}), or none if the first has expired. */
    static CompletableFuture<Void> scanRecords(
            TokenContext context,
            SearchQueue searches,
            PartitionLog log,
            long startOffset,
            long endOffset,
            Visitor visitor) {
        if (startOffset >= endOffset) {
            return CompletableFuture.allOf();
        }
        return log.locateOffset(startOffset, true)
                .thenCompose(found -> found.isEmpty()
                        ? CompletableFuture.allOf()
                        : searches.submitSearch(() -> new RecordScan(endOffset, visitor)
                                .runScan(context, found.get(), searches.getRemainingNanos())));
    }

    private CompletableFuture<Void> runScan(TokenContext context, PartitionLog.Location location, long timeoutNanos) {
        EventLoop loop = context.getCluster().getLoop();
        var feed = new SegmentFeed(context.getCluster(), _ -> context.getLoop().openReadShare());
        PartitionLog.Reader reader = location.readerFactory().apply(feed, this);
        Timer timer = loop.schedule(
                timeoutNanos,
                () -> result.completeExceptionally(new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "the records before offset=%d were not read within %s"
                                .formatted(endOffset, TokenContext.REQUEST_TIMEOUT))));
        return result.whenCompleteAsync(
                (_, _) -> {
                    timer.cancel();
                    reader.close();
                    feed.closeIdleReaders();
                },
                loop);
    }

    @Override
    public EventLeases getLeases() {
        return leases;
    }

    @Override
    public void onEvent(long offset, Event event) {
        eventCount++;
        stopped = stopped || offset >= endOffset || !visitor.visitRecord(offset, event);
    }

    @Override
    public void onProgress(long nextOffset) {
        leases.releaseEvents(eventCount);
        eventCount = 0;
        if (stopped || nextOffset >= endOffset) {
            result.complete(null);
        }
    }

    @Override
    public long getBacklogBytes() {
        return 0;
    }

    @Override
    public void onFailure(TierstreamException error, boolean attributed) {
        result.completeExceptionally(error);
    }
}
