package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.PartitionLog.Match;
import io.tierstream.protocol.model.StreamInfo;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record with a partition's greatest timestamp. Samples at growing distances from the end give a lower bound. It then
 * alternates between a search for the first record beyond that bound, and a scan from there that raises it. After a failure, the next
 * request continues it. Confined to its event loop.
 */
final class MaxTimestampSearch {
    private static final int SAMPLE_RECORD_COUNT = 1_000;
    private static final int DISTANCE_FACTOR = 4;
    private static final int MAX_SCANNED_RECORD_COUNT = 100_000;

    /** Records that are appended within this time of their timestamps need no further sample. */
    private static final long MAX_USUAL_DELAY_MILLIS = 1_000;

    private final TokenContext context;
    private final SearchQueue searches;
    private final PartitionLog log;
    private final long startOffset;
    private final long endOffset;
    private final Progress progress;

    /** What a search keeps between requests. It holds for any later end. */
    private static final class Progress {
        @Nullable
        Match greatest;

        /** Whether all records before {@code greatest} are known to have earlier timestamps. */
        boolean confirmed;

        /** The number of offsets between the next sample's start and the end, or 0 once no further sample is needed. */
        long sampleDistance = SAMPLE_RECORD_COUNT;
    }

    private MaxTimestampSearch(
            TokenContext context,
            SearchQueue searches,
            PartitionLog log,
            long startOffset,
            long endOffset,
            @Nullable Progress earlier) {
        this.context = context;
        this.searches = searches;
        this.log = log;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
        this.progress = earlier == null || (earlier.greatest != null && earlier.greatest.offset() < startOffset)
                ? new Progress()
                : earlier;
    }

    static CompletableFuture<Optional<Match>> findRecord(
            TokenContext context, SearchQueue searches, PartitionLog log, StreamInfo stream, int partition) {
        var key = new InterruptedSearches.Key(stream, partition, ListOffsetsRequest.MAX_TIMESTAMP);
        InterruptedSearches interrupted = InterruptedSearches.of(context);
        return log.findStartOffset()
                .thenCompose(startOffset -> log.findEndOffset().thenCompose(endOffset -> {
                    var search = new MaxTimestampSearch(
                            context,
                            searches,
                            log,
                            startOffset,
                            endOffset,
                            interrupted.removeProgress(key, Progress.class));
                    return interrupted.keepOnFailure(
                            key,
                            search.progress,
                            search.sampleRecords().thenCompose(_ -> search.searchGreaterRecord()));
                }));
    }

    /**
     * Stops at a record that was appended by the time of the bound, since the search then reads only later ones. A sample is only a hint,
     * so one that has failed is not repeated.
     */
    private CompletableFuture<Void> sampleRecords() {
        long distance = progress.sampleDistance;
        if (distance == 0) {
            return CompletableFuture.allOf();
        }
        boolean last = distance >= endOffset - startOffset;
        progress.sampleDistance = last ? 0 : Math.min(distance, Long.MAX_VALUE / DISTANCE_FACTOR) * DISTANCE_FACTOR;
        return scanRecords(last ? startOffset : endOffset - distance, SAMPLE_RECORD_COUNT)
                .thenCompose(_ -> sampleRecords());
    }

    private CompletableFuture<Optional<Match>> searchGreaterRecord() {
        Match known = progress.greatest;
        long minTimestamp = known == null ? 0 : Math.max(known.timestamp() + (progress.confirmed ? 1 : 0), 0);
        if (progress.confirmed && minTimestamp > OffsetQueries.MAX_TIMESTAMP) {
            return completedFuture(Optional.ofNullable(known));
        }
        return log.findRecord(Math.min(minTimestamp, OffsetQueries.MAX_TIMESTAMP))
                .thenCompose(found -> {
                    if (found.isEmpty() || found.get().offset() >= endOffset) {
                        return completedFuture(Optional.ofNullable(known).filter(match -> match.timestamp() >= 0));
                    }
                    progress.greatest = found.get();
                    progress.confirmed = true;
                    return scanRecords(found.get().offset(), MAX_SCANNED_RECORD_COUNT)
                            .thenCompose(_ -> searchGreaterRecord());
                });
    }

    private CompletableFuture<Void> scanRecords(long firstOffset, int maxCount) {
        long scanEndOffset = Math.min(firstOffset + maxCount, endOffset);
        return RecordScan.scanRecords(context, searches, log, firstOffset, scanEndOffset, (offset, event) -> {
            long timestamp = FetchedBatch.getTimestamp(event);
            if (progress.greatest == null || timestamp > progress.greatest.timestamp()) {
                progress.greatest = new Match(offset, timestamp);
            }
            if (event.appendTimeMicros() / 1000 - MAX_USUAL_DELAY_MILLIS <= progress.greatest.timestamp()) {
                progress.sampleDistance = 0;
            }
            return true;
        });
    }
}
