package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The progress of searches over several scans that have failed, for their clients' retries. Confined to its event loop. */
final class InterruptedSearches implements TokenContext.Component {
    private static final int MAX_SEARCH_COUNT = 1024;

    private final SequencedMap<Key, Object> progressByKey = new LinkedHashMap<>();

    /** {@code timestamp} is that of the request. */
    record Key(String topicName, long streamId, int partition, Topic.Numbering numbering, long timestamp) {
        Key(StreamInfo stream, int partition, long timestamp) {
            this(stream.name(), stream.streamId(), partition, stream.getTopic().getLastNumbering(), timestamp);
        }
    }

    static InterruptedSearches of(TokenContext context) {
        return context.getComponent(InterruptedSearches.class, _ -> new InterruptedSearches());
    }

    <T> @Nullable T removeProgress(Key key, Class<T> type) {
        return type.cast(progressByKey.remove(key));
    }

    /** Keeps {@code progress}, which {@code search} updates, if that fails. */
    <T> CompletableFuture<T> keepOnFailure(Key key, Object progress, CompletableFuture<T> search) {
        return search.whenComplete((_, error) -> {
            if (error != null) {
                progressByKey.putLast(key, progress);
                if (progressByKey.size() > MAX_SEARCH_COUNT) {
                    progressByKey.pollFirstEntry();
                }
            }
        });
    }
}
