package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The present offsets of commits and deletions from an earlier numbering. Their searches can need the object store, which a consumer of
 * recent records must not, and those of one OffsetFetch can outlast it. Confined to its event loop.
 */
final class TranslatedOffsets implements TokenContext.Component {
    private static final int MAX_COUNT = 4 * Topic.MAX_PARTITION_COUNT;

    private final SequencedMap<Key, CompletableFuture<Long>> offsets = new LinkedHashMap<>(16, 0.75f, true);

    private sealed interface Key {}

    private record DeletionKey(long streamId, Topic.Deletion deletion, Topic.Numbering numbering) implements Key {}

    /** A commit can stand for the partition's start, which moves with the retention and with deletions. */
    private record CommitKey(
            String topicName,
            long streamId,
            long configVersion,
            long startTimeMicros,
            long expiryTimeMicros,
            int partition,
            long offset)
            implements Key {}

    static TranslatedOffsets of(TokenContext context) {
        return context.getComponent(TranslatedOffsets.class, _ -> new TranslatedOffsets());
    }

    CompletableFuture<Long> translateDeletion(
            StreamInfo stream, Topic.Deletion deletion, Supplier<CompletableFuture<Long>> search) {
        return findOffset(
                new DeletionKey(stream.streamId(), deletion, stream.getTopic().getLastNumbering()), search);
    }

    CompletableFuture<Long> translateCommit(
            Layout layout, int partition, long offset, Supplier<CompletableFuture<Long>> search) {
        StreamInfo stream = layout.stream();
        return findOffset(
                new CommitKey(
                        stream.name(),
                        stream.streamId(),
                        stream.configVersion(),
                        layout.startTimeMicros(),
                        layout.expiryTimeMicros(),
                        partition,
                        offset),
                search);
    }

    private CompletableFuture<Long> findOffset(Key key, Supplier<CompletableFuture<Long>> search) {
        CompletableFuture<Long> offset = offsets.get(key);
        if (offset == null || offset.isCompletedExceptionally()) {
            offset = search.get();
            offsets.put(key, offset);
        }
        if (offsets.size() > MAX_COUNT) {
            offsets.pollFirstEntry();
        }
        return offset.copy();
    }
}
