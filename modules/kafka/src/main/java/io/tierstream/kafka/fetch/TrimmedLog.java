package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A {@link PartitionLog} without the records before {@code startOffset}, which DeleteRecords has removed. */
record TrimmedLog(TokenContext context, SearchQueue searches, PartitionLog log, long startOffset)
        implements PartitionLog {
    @Override
    public CompletableFuture<Long> findStartOffset() {
        return log.findStartOffset().thenApply(offset -> Math.max(offset, startOffset));
    }

    @Override
    public CompletableFuture<Long> findEndOffset() {
        return log.findEndOffset();
    }

    @Override
    public CompletableFuture<Optional<Match>> findRecord(long timestamp) {
        return log.findRecord(timestamp)
                .thenCompose(match -> match.isPresent() && match.get().offset() < startOffset
                        ? findEndOffset().thenCompose(endOffset -> scanForRecord(timestamp, endOffset))
                        : completedFuture(match));
    }

    @Override
    public CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart) {
        return offset < startOffset ? completedFuture(Optional.empty()) : log.locateOffset(offset, checkStart);
    }

    private CompletableFuture<Optional<Match>> scanForRecord(long timestamp, long endOffset) {
        List<Match> matches = new ArrayList<>(1);
        return RecordScan.scanRecords(context, searches, log, startOffset, endOffset, (offset, event) -> {
                    if (FetchedBatch.getTimestamp(event) >= timestamp) {
                        matches.add(new Match(offset, FetchedBatch.getTimestamp(event)));
                    }
                    return matches.isEmpty();
                })
                .thenApply(_ -> matches.stream().findFirst());
    }
}
