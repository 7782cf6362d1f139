package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A {@link PartitionLog} without the records that DeleteRecords has removed.
 *
 * @param startSupplier returns the offset after those records, in their present numbering
 * @param prefixTopic whether the deleted records can all have had other keys, so that a consumer before them has missed none
 */
record TrimmedLog(
        TokenContext context,
        SearchQueue searches,
        PartitionLog log,
        Supplier<CompletableFuture<Long>> startSupplier,
        boolean prefixTopic)
        implements PartitionLog {
    @Override
    public CompletableFuture<Long> findStartOffset() {
        return log.findStartOffset().thenCombine(startSupplier.get(), Math::max);
    }

    @Override
    public CompletableFuture<Long> findEndOffset() {
        return log.findEndOffset();
    }

    @Override
    public CompletableFuture<Optional<Match>> findRecord(long timestamp) {
        return startSupplier
                .get()
                .thenCompose(startOffset -> log.findRecord(timestamp)
                        .thenCompose(match -> match.isPresent() && match.get().offset() < startOffset
                                ? findEndOffset()
                                        .thenCompose(endOffset -> scanForRecord(timestamp, startOffset, endOffset))
                                : completedFuture(match)));
    }

    @Override
    public CompletableFuture<Long> translateOffset(long offset) {
        return log.translateOffset(offset)
                .thenCompose(translated -> translated == offset
                        ? completedFuture(offset)
                        : startSupplier.get().thenApply(startOffset -> Math.max(translated, startOffset)));
    }

    /** An offset that a renumbering has replaced continues at the start, and so does any of a prefix topic. */
    @Override
    public CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart) {
        return startSupplier.get().thenCompose(startOffset -> {
            if (offset >= startOffset) {
                return log.locateOffset(offset, checkStart);
            }
            return translateOffset(offset)
                    .thenApply(
                            translated -> prefixTopic && offset >= 0 ? Math.max(translated, startOffset) : translated)
                    .thenCompose(next -> next == offset
                            ? completedFuture(Optional.empty())
                            : log.locateOffset(next, checkStart)
                                    .thenApply(found -> found.map(location -> skipTo(next, location))));
        });
    }

    private static Location skipTo(long offset, Location location) {
        return new Location(location.endOffset(), (feed, listener) -> {
            listener.onProgress(offset);
            return location.readerFactory().apply(feed, listener);
        });
    }

    private CompletableFuture<Optional<Match>> scanForRecord(long timestamp, long startOffset, long endOffset) {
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
