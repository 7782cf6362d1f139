package io.tierstream.protocol.runtime;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One bucket of immutable objects. Thread-safe and non-blocking.
 *
 * <p>Every future completes within a bounded time, on an arbitrary thread. Callers retry failures themselves. A failed
 * write or delete has an unknown outcome, and can still take effect later.
 */
public interface ObjectStore {
    /** Takes ownership of one reference to {@code content}, and leaves its indexes unchanged. */
    CompletableFuture<Void> putObject(String key, ByteBuf content);

    /**
     * Reads exactly {@code length} bytes into a buffer that the caller owns. Fails with a {@code TierstreamException} of
     * code {@code OBJECT_NOT_FOUND} when the object is absent.
     */
    CompletableFuture<ByteBuf> getRange(String key, long offset, int length);

    /** Deletes an object. Succeeds when it is already absent. */
    CompletableFuture<Void> deleteObject(String key);

    /** Returns one page of the keys that start with {@code prefix} and sort after {@code startAfter}; empty at the end. */
    CompletableFuture<List<String>> listKeys(String prefix, String startAfter);

    /** Returns the {@code s3://} URL of an object. */
    String getUrl(String key);
}
