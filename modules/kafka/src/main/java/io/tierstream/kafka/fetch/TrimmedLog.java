package io.tierstream.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A {@link PartitionLog} without the records that DeleteRecords has removed.
 *
 * @param startSupplier returns the offset after those records, in their present numbering
 */
record TrimmedLog(
        TokenContext context,
        SearchQueue searches,
        PartitionLog log,
        Supplier<CompletableFuture<Long>> startSupplier,
        StreamInfo stream,
        int partition)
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
        var key = new InterruptedSearches.Key(stream, partition, timestamp);
        AtomicLong scannedOffset = InterruptedSearches.of(context).removeProgress(key, AtomicLong.class);
        if (scannedOffset != null) {
            return scanForRecord(key, scannedOffset);
        }
        return startSupplier
                .get()
                .thenCompose(startOffset -> log.findRecord(timestamp)
                        .thenCompose(match -> match.isPresent() && match.get().offset() < startOffset
                                ? scanForRecord(key, new AtomicLong(startOffset))
                                : completedFuture(match)));
    }

    @Override
    public CompletableFuture<Long> translateOffset(long offset) {
        return log.translateOffset(offset)
                .thenCompose(translated -> translated == offset
                        ? completedFuture(offset)
                        : startSupplier.get().thenApply(startOffset -> Math.max(translated, startOffset)));
    }

    /** An offset that a renumbering has replaced continues at the start. Only a read shows whether a prefix topic has missed a record. */
    @Override
    public CompletableFuture<Optional<Location>> locateOffset(long offset, boolean checkStart) {
        return startSupplier.get().thenCompose(startOffset -> {
            if (offset >= startOffset) {
                return log.locateOffset(offset, checkStart);
            }
            return translateOffset(offset).thenCompose(next -> {
                if (next != offset) {
                    return log.locateOffset(next, checkStart)
                            .thenApply(found -> found.map(location -> skipTo(next, location)));
                }
                return stream.findOwnPrefixTopic() == null
                        ? completedFuture(Optional.empty())
                        : log.locateOffset(offset, checkStart)
                                .thenApply(found -> found.map(location ->
                                        new Location(location.endOffset(), startOffset, location.readerFactory())));
            });
        });
    }

    private static Location skipTo(long offset, Location location) {
        return new Location(location.endOffset(), (feed, listener) -> {
            listener.onProgress(offset);
            return location.readerFactory().apply(feed, listener);
        });
    }

    /** No record before {@code scannedOffset} matches. The scan raises it. */
    private CompletableFuture<Optional<Match>> scanForRecord(InterruptedSearches.Key key, AtomicLong scannedOffset) {
        List<Match> matches = new ArrayList<>(1);
        RecordScan.Visitor visitor = (offset, event) -> {
            if (FetchedBatch.getTimestamp(event) >= key.timestamp()) {
                matches.add(new Match(offset, FetchedBatch.getTimestamp(event)));
            }
            scannedOffset.set(offset);
            return matches.isEmpty();
        };
        CompletableFuture<Void> scan = findStartOffset()
                .thenCompose(startOffset -> findEndOffset()
                        .thenCompose(endOffset -> RecordScan.scanRecords(
                                context,
                                searches,
                                log,
                                Math.max(startOffset, scannedOffset.get()),
                                endOffset,
                                visitor)));
        return InterruptedSearches.of(context)
                .keepOnFailure(key, scannedOffset, scan)
                .thenApply(_ -> matches.stream().findFirst());
    }
}
