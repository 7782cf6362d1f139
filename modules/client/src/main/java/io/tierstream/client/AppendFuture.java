package io.tierstream.client;

import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A future that is its own callback, so that the future form of an append costs one extra object. */
final class AppendFuture extends CompletableFuture<Void> implements AppendCallback {
    @Override
    public void onComplete(long context, @Nullable TierstreamException error) {
        if (error == null) {
            complete(null);
        } else {
            completeExceptionally(error);
        }
    }
}
