package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The start offsets of deletions whose records a restore has renumbered. They never change, and their search can need the object
 * store, which a consumer of recent records must not. Confined to its event loop.
 */
final class TranslatedDeletions implements TokenContext.Component {
    private static final int MAX_COUNT = 4 * Topic.MAX_PARTITION_COUNT;

    private final SequencedMap<Key, CompletableFuture<Long>> startOffsets = new LinkedHashMap<>(16, 0.75f, true);

    private record Key(long streamId, Topic.Deletion deletion, Topic.Numbering numbering) {}

    static TranslatedDeletions of(TokenContext context) {
        return context.getComponent(TranslatedDeletions.class, _ -> new TranslatedDeletions());
    }

    CompletableFuture<Long> findStartOffset(
            StreamInfo stream, Topic.Deletion deletion, Supplier<CompletableFuture<Long>> search) {
        CompletableFuture<Long> startOffset = startOffsets.compute(
                new Key(stream.streamId(), deletion, stream.getTopic().getLastNumbering()),
                (_, known) -> known == null || known.isCompletedExceptionally() ? search.get() : known);
        if (startOffsets.size() > MAX_COUNT) {
            startOffsets.pollFirstEntry();
        }
        return startOffset.copy();
    }
}
