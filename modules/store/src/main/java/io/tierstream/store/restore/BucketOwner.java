package io.tierstream.store.restore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the records {@code owner/N} of a bucket, of which the last names the cluster that may change it. Records are
 * created conditionally and never deleted, so two clusters cannot both hold a generation.
 *
 * @param restoring whether the cluster has taken the bucket over, but must not change it until its restore is complete
 */
record BucketOwner(long generation, String clusterId, boolean restoring) {
    static final String PREFIX = "owner/";

    /** Precedes the first record. */
    static final BucketOwner NONE = new BucketOwner(-1, "", false);

    private static final Pattern CONTENT =
            Pattern.compile("format_version=1\ncluster_id=(.+)\nrestoring=(true|false)\n");

    /** Returns the last record of the bucket, which is this one or a later one. */
    CompletableFuture<BucketOwner> fetchLatest(ObjectStore objectStore) {
        return fetchLatest(objectStore, () -> {});
    }

    private CompletableFuture<BucketOwner> fetchLatest(ObjectStore objectStore, Runnable answerListener) {
        return fetchNext(objectStore).thenCompose(next -> {
            answerListener.run();
            return next.map(owner -> owner.fetchLatest(objectStore, answerListener))
                    .orElseGet(() -> CompletableFuture.completedFuture(this));
        });
    }

    /**
     * Like {@link #fetchLatest}, but reads this record again too. If it is gone, the bucket is read from its first record.
     *
     * @param answerListener runs after each answered request, on any thread
     */
    CompletableFuture<BucketOwner> refetchLatest(ObjectStore objectStore, Runnable answerListener) {
        if (generation <= 0) {
            return NONE.fetchLatest(objectStore, answerListener);
        }
        return new BucketOwner(generation - 1, "", false)
                .fetchLatest(objectStore, answerListener)
                .thenCompose(latest -> latest.generation < generation
                        ? NONE.fetchLatest(objectStore, answerListener)
                        : CompletableFuture.completedFuture(latest));
    }

    /** Returns whether the bucket has this record. */
    CompletableFuture<Boolean> isStored(ObjectStore objectStore) {
        return new BucketOwner(generation - 1, "", false)
                .fetchNext(objectStore)
                .thenApply(stored -> stored.equals(Optional.of(this)));
    }

    /** Creates this existing record again, with the same bytes, and returns whether the service has refused that. */
    CompletableFuture<Boolean> probeConditionalWrite(ObjectStore objectStore) {
        return createRecord(objectStore).thenApply(created -> !created);
    }

    /** Creates the next record unless it exists, and returns the last record of the bucket. */
    CompletableFuture<BucketOwner> createNext(ObjectStore objectStore, String nextClusterId, boolean nextRestoring) {
        var next = new BucketOwner(generation + 1, nextClusterId, nextRestoring);
        return next.createRecord(objectStore)
                .thenCompose(created -> created ? CompletableFuture.completedFuture(next) : fetchLatest(objectStore));
    }

    boolean allowsChangesBy(String otherClusterId) {
        return clusterId.equals(otherClusterId) && !restoring;
    }

    private CompletableFuture<Optional<BucketOwner>> fetchNext(ObjectStore objectStore) {
        return objectStore
                .getObject(getNextKey())
                .thenApply(content -> Optional.of(decodeNext(content)))
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Boolean> createRecord(ObjectStore objectStore) {
        byte[] content = "format_version=1\ncluster_id=%s\nrestoring=%b\n"
                .formatted(clusterId, restoring)
                .getBytes(StandardCharsets.UTF_8);
        return objectStore.createObject(PREFIX + generation, Unpooled.wrappedBuffer(content));
    }

    private String getNextKey() {
        return PREFIX + (generation + 1);
    }

    private BucketOwner decodeNext(ByteBuf content) {
        Matcher matcher = CONTENT.matcher(content.toString(StandardCharsets.UTF_8));
        content.release();
        if (!matcher.matches()) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "key='%s' is not an owner record of format_version=1".formatted(getNextKey()));
        }
        return new BucketOwner(generation + 1, matcher.group(1), Boolean.parseBoolean(matcher.group(2)));
    }
}
