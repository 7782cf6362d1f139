package io.tierstream.protocolserver.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Checks that stay active in production. A violation is a defect, so its exception ends the event loop's task and with it the
 * node, before the wrong state reaches a disk, another node or a client.
 */
public final class Invariants {
    private Invariants() {}

    /** Throws unless {@code holds}. The message names {@code rule} and the two values that it relates. */
    public static void checkInvariant(boolean holds, String rule, @Nullable Object first, @Nullable Object second) {
        if (!holds) {
            throw new IllegalStateException(
                    "invariant violated: %s, but found %s and %s".formatted(rule, first, second));
        }
    }
}
