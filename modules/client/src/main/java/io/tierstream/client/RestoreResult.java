package io.tierstream.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore has recovered.
 *
 * @param completeBefore no stream that existed at this time is missing, nor any of its earlier events; null if the bucket
 *     has no manifest. That excludes streams that were wholly in {@code missingContainerIds}.
 * @param omittedStreamNames streams that were created after {@code completeBefore}, of which no key has its first event in a manifest
 * @param missingChunks what the manifests name and the bucket lacks. Reads of those events fail until the chunks are put back.
 * @param missingContainerIds the lost cluster's containers of which the bucket has nothing, since they never reached it or it is
 *     an incomplete copy. Only the run that finishes the restore reports them.
 */
public record RestoreResult(
        @Nullable Instant completeBefore,
        List<RestoredStream> streams,
        List<String> omittedStreamNames,
        MissingChunks missingChunks,
        List<Integer> missingContainerIds) {
    public RestoreResult(
            @Nullable Instant completeBefore, List<RestoredStream> streams, List<String> omittedStreamNames) {
        this(completeBefore, streams, omittedStreamNames, new MissingChunks(0, List.of()), List.of());
    }

    /** The number of events in absent or truncated chunks, and up to {@link #MAX_KEY_COUNT} of those chunks' keys. */
    public record MissingChunks(long eventCount, List<String> objectKeys) {
        public static final int MAX_KEY_COUNT = 1000;
    }

    /** Unless chunks are missing, each key has a gap-free prefix of its events. It has all that were appended before {@code completeBefore}. */
    public record RestoredStream(String name, Instant completeBefore) {}
}
