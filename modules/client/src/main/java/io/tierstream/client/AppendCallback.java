package io.tierstream.client;

import io.tierstream.protocol.model.TierstreamException;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of appends on a client thread, which it must not block. One instance can serve every event. */
@FunctionalInterface
public interface AppendCallback {
    /**
     * Called once for each accepted event; for one key, in append order.
     *
     * @param context the value passed with the event
     * @param error null when the event is durable. Otherwise the writer has failed, and the event may or may not be stored.
     */
    void onComplete(long context, @Nullable TierstreamException error);
}
