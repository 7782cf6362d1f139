package io.tierstream.store.append;

import io.tierstream.store.log.ContainerContext;

/** Samples the time in which a container commits its uncommitted entries. Confined to the container's loop. */
public final class CommitProbe {
    private final ContainerContext context;
    private boolean pending;
    private long startNanos;
    private long latencyNanos;

    public CommitProbe(ContainerContext context) {
        this.context = context;
    }

    /** Returns the age of the pending sample. If there is none, returns the previous sample and starts the next. */
    public long sampleLatencyNanos() {
        if (pending) {
            return context.loop().getNanos() - startNanos;
        }
        long previousNanos = latencyNanos;
        pending = true;
        startNanos = context.loop().getNanos();
        context.writer().runAfterCommit(() -> {
            pending = false;
            latencyNanos = context.loop().getNanos() - startNanos;
        });
        return previousNanos;
    }
}
