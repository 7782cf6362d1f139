package io.tierstream.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore has recovered.
 *
 * @param completeBefore no stream that existed at this time is missing, nor any of its earlier events; null if the bucket
 *     has no manifest
 * @param omittedStreamNames streams that were created after {@code completeBefore}, of which no key has its first event in a manifest
 */
public record RestoreResult(
        @Nullable Instant completeBefore, List<RestoredStream> streams, List<String> omittedStreamNames) {
    /** Each key has a gap-free prefix of its events, with all that were appended before {@code completeBefore}. */
    public record RestoredStream(String name, Instant completeBefore) {}
}
