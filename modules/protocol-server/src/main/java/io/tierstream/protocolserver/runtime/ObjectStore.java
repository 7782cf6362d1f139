package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * One bucket of immutable objects. Thread-safe and non-blocking.
 *
 * <p>Every future completes within a bounded time, on an arbitrary thread. Callers retry failures themselves. A failed
 * write or delete has an unknown outcome, and can still take effect later.
 */
public interface ObjectStore {
    int MAX_DELETE_KEYS = 1000;

    /** How often a waiting uploader calls {@link #chooseChunkKey} again. */
    long KEY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Takes ownership of one reference to {@code content}, and leaves its indexes unchanged. */
    CompletableFuture<Void> putObject(String key, ByteBuf content);

    /**
     * Like {@link #putObject}, but returns false and changes nothing if the object exists. It may exist because of the
     * caller's own failed attempt. A deleted key can be created again, so this is not a fence.
     */
    CompletableFuture<Boolean> createObject(String key, ByteBuf content);

    /**
     * Stores {@code ranges}, of which there is at least one, followed by {@code suffix}. Fails with {@code DATA_CORRUPT} if a
     * range does not have its checksum. The bytes pass through this process, all at once, unless every range is in the
     * bucket of {@code key} and has at least {@link #getMinCopyBytes}.
     */
    default CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return ObjectRange.composeInMemory(this, key, ranges, suffix);
    }

    /** Returns the least length of a range that the service copies by itself. */
    default int getMinCopyBytes() {
        return Integer.MAX_VALUE;
    }

    default int getBucketCount() {
        return 1;
    }

    /** Returns a string that tells the bucket {@code index} from a copy of it, also at another endpoint. */
    default String getBucketLocation(int index) {
        return getUrl("");
    }

    /** Makes {@link #chooseChunkKey} avoid the bucket {@code index} for {@code durationNanos}, unless it avoids all others. */
    default void avoidBucket(int index, long durationNanos) {}

    /** Returns which of the store's buckets has {@code key}. */
    default int getBucketIndex(String key) {
        return 0;
    }

    /** Discards what interrupted calls of {@link #composeObject} have left, for the keys that pass {@code keyFilter}. */
    default CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return CompletableFuture.completedFuture(null);
    }

    /** Like {@link #getRange}, for the whole of a small object whose length is unknown. */
    CompletableFuture<ByteBuf> getObject(String key);

    /** Returns the length of an object. Fails as {@link #getRange} does when it is absent. */
    CompletableFuture<Long> getObjectSize(String key);

    /**
     * Reads exactly {@code length} bytes, at least 1, into a buffer that the caller owns. Fails with a
     * {@code TierstreamException} of code {@code OBJECT_NOT_FOUND} when the object is absent.
     */
    CompletableFuture<ByteBuf> getRange(String key, long offset, int length);

    /** Reads the last {@code maxLength} bytes of an object that is not empty, or all of a shorter one. Fails as {@link #getRange} does. */
    default CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        return getObjectSize(key).thenCompose(sizeBytes -> {
            int length = (int) Math.min(sizeBytes, maxLength);
            return getRange(key, sizeBytes - length, length)
                    .thenApply(content -> ObjectTail.copyAndRelease(sizeBytes, content));
        });
    }

    /**
     * Deletes at most {@link #MAX_DELETE_KEYS} objects, and returns the keys whose deletion failed. An absent object counts
     * as deleted.
     */
    CompletableFuture<List<String>> deleteObjects(List<String> keys);

    /** Returns one page of the keys that start with {@code prefix} and sort after {@code startAfter}; empty at the end. */
    CompletableFuture<List<String>> listKeys(String prefix, String startAfter);

    /**
     * Returns the key under which to upload a new chunk: {@code key}, or a variant of it while the bucket of {@code key} is
     * much slower than another. An uploader asks again while it waits.
     */
    default String chooseChunkKey(String key) {
        return key;
    }

    /** Returns a reading of the service's own wall clock, which can be rounded down to a second. Fails if it has none. */
    default CompletableFuture<Instant> fetchServerTime() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("the object store has no clock"));
    }

    /** Returns the {@code s3://} URL of an object. */
    String getUrl(String key);
}
