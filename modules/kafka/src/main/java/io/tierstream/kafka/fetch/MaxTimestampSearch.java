package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.PartitionLog.Match;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record with a partition's greatest timestamp. The last records give a lower bound. It then alternates between a
 * search for the first record beyond that bound, and a scan from there that raises it. Confined to its event loop.
 */
final class MaxTimestampSearch {
    private static final int LAST_RECORD_COUNT = 1_000;
    private static final int MAX_SCANNED_RECORD_COUNT = 100_000;

    private final TokenContext context;
    private final SearchQueue searches;
    private final PartitionLog log;
    private final long endOffset;
    private @Nullable Match greatest;

    private MaxTimestampSearch(TokenContext context, SearchQueue searches, PartitionLog log, long endOffset) {
        this.context = context;
        this.searches = searches;
        this.log = log;
        this.endOffset = endOffset;
    }

    static CompletableFuture<Optional<Match>> findRecord(TokenContext context, SearchQueue searches, PartitionLog log) {
        return log.findStartOffset()
                .thenCompose(startOffset -> log.findEndOffset()
                        .thenCompose(endOffset ->
                                new MaxTimestampSearch(context, searches, log, endOffset).runSearch(startOffset)));
    }

    private CompletableFuture<Optional<Match>> runSearch(long startOffset) {
        return scanRecords(Math.max(startOffset, endOffset - LAST_RECORD_COUNT)).thenCompose(_ -> {
            long minTimestamp = greatest == null ? 0 : Math.max(greatest.timestamp(), 0);
            greatest = null; // An earlier record can have the same timestamp.
            return searchFrom(minTimestamp);
        });
    }

    private CompletableFuture<Optional<Match>> searchFrom(long minTimestamp) {
        return log.findRecord(minTimestamp).thenCompose(found -> {
            if (found.isEmpty() || found.get().offset() >= endOffset) {
                return CompletableFuture.completedFuture(Optional.ofNullable(greatest));
            }
            greatest = found.get();
            return scanRecords(found.get().offset()).thenCompose(_ -> {
                long timestamp = Objects.requireNonNull(greatest).timestamp();
                return timestamp >= OffsetQueries.MAX_TIMESTAMP
                        ? CompletableFuture.completedFuture(Optional.of(greatest))
                        : searchFrom(timestamp + 1);
            });
        });
    }

    private CompletableFuture<Void> scanRecords(long startOffset) {
        long scanEndOffset = Math.min(startOffset + MAX_SCANNED_RECORD_COUNT, endOffset);
        return RecordScan.scanRecords(context, searches, log, startOffset, scanEndOffset, (offset, event) -> {
            long timestamp = FetchedBatch.getTimestamp(event);
            if (greatest == null || timestamp > greatest.timestamp()) {
                greatest = new Match(offset, timestamp);
            }
            return true;
        });
    }
}
