package io.tierstream.protocolserver.log;

import org.jspecify.annotations.Nullable;

/**
 * The result of the offline tiering of one container's {@link StoredLog}.
 *
 * @param tieredEventCount the events that this run has uploaded
 * @param exportedEventCount the events that the journals have, and that cannot enter the bucket
 * @param completeBeforeMicros the bucket has every event with an earlier append time; null for an unused log
 * @param cause why the outcome is not {@link Outcome#COMPLETE}, or empty
 */
public record TieringResult(
        int containerId,
        Outcome outcome,
        long tieredEventCount,
        long exportedEventCount,
        @Nullable Long completeBeforeMicros,
        String cause) {
    /** What has become of the log. */
    public enum Outcome {
        /** The bucket has every event that the journals have, and nothing shows that they lack an entry. */
        COMPLETE,

        /** The journals lack an entry. The bucket has the events before it, and those after it were exported. */
        GAP,

        /** The log is not of the bucket's history, or cannot be replayed. Nothing was written, and its events were exported. */
        UNUSED
    }
}
