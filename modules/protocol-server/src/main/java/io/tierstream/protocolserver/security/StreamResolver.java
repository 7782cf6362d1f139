package io.tierstream.protocolserver.security;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Implemented by the {@code ConnectionHandler} of a service whose messages name streams by id. The handler must act on a
 * message before {@code onMessage} returns, so that it sees the state from which the message was authorized, or else
 * check {@code Connection.hasRight} when it resolves the ids.
 */
public interface StreamResolver {
    /** Runs {@code task} on the loop once the lookups are valid, which may be before this method returns. */
    void runWhenReady(Runnable task);

    /** Returns the name of a stream, or null when the service holds nothing of it. */
    @Nullable
    String findStreamName(long streamId);

    /** Returns the name of a segment's stream, or null when the segment is not in the service's memory. */
    @Nullable
    String findSegmentStreamName(long segmentId);

    /** Also finds a segment that has moved to object storage. Completes on the loop; empty if there is no such segment. */
    CompletableFuture<Optional<String>> loadSegmentStreamName(long segmentId);
}
