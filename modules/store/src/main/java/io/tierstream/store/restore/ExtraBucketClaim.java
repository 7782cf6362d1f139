package io.tierstream.store.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the objects {@code claim/bucket-B/SEQUENCE} of the extra bucket with the index B, of which the last names the cluster that
 * may change that bucket. They are created conditionally. A takeover of a copy of the first bucket does not stop the owner of the
 * original, and no object tells the two buckets apart. So a claim also has the locations at which its cluster reaches both buckets.
 *
 * @param generation that of the cluster's {@link BucketOwner}
 */
public record ExtraBucketClaim(
        long sequence, long generation, String clusterId, String firstLocation, String extraLocation) {
    /** Precedes the first claim. */
    static final ExtraBucketClaim NONE = new ExtraBucketClaim(-1, -1, "", "", "");

    private static final String PREFIX = "claim/bucket-";
    private static final Pattern BUCKET_INDEX = Pattern.compile(PREFIX + "(\\d{1,9})/");
    private static final Pattern CONTENT = Pattern.compile(
            "format_version=1\ngeneration=(\\d{1,18})\ncluster_id=(.+)\nfirst_bucket=(.+)\nextra_bucket=(.+)\n");

    /** Returns the index of the bucket that has the claim {@code key}, and 0 for any other string. */
    public static int parseBucketIndex(String key) {
        Matcher matcher = BUCKET_INDEX.matcher(key);
        return matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    /**
     * Returns the last claim of bucket {@code index}, and starts the search at this one. Fails with {@code FOREIGN_BUCKET} unless
     * {@code claimantId} has that claim, or can inherit it from an owner of the first bucket.
     */
    CompletableFuture<ExtraBucketClaim> verifyLatest(ObjectStore buckets, int index, String claimantId) {
        return (equals(NONE) ? CompletableFuture.completedFuture(NONE) : fetchClaim(buckets, index, sequence))
                .thenCompose(claim -> claim.fetchLatest(buckets, index))
                .thenCompose(claim -> claim.equals(NONE) || claim.clusterId.equals(claimantId)
                        ? CompletableFuture.completedFuture(claim)
                        : claim.checkInheritance(buckets, index).thenApply(_ -> claim));
    }

    boolean hasLocations(ObjectStore buckets, int index) {
        return firstLocation.equals(buckets.getBucketLocation(0))
                && extraLocation.equals(buckets.getBucketLocation(index));
    }

    /** Creates the next claim, for {@code owner}. Returns false if that key exists. */
    CompletableFuture<Boolean> createNext(ObjectStore buckets, int index, BucketOwner owner) {
        String content = "format_version=1\ngeneration=%s\ncluster_id=%s\nfirst_bucket=%s\nextra_bucket=%s\n"
                .formatted(
                        owner.generation(),
                        owner.clusterId(),
                        buckets.getBucketLocation(0),
                        buckets.getBucketLocation(index));
        return buckets.createObject(getPrefix(index) + (sequence + 1), Unpooled.wrappedBuffer(content.getBytes(UTF_8)));
    }

    private CompletableFuture<ExtraBucketClaim> fetchLatest(ObjectStore buckets, int index) {
        return fetchClaim(buckets, index, sequence + 1)
                .thenCompose(next ->
                        next.equals(NONE) ? CompletableFuture.completedFuture(this) : next.fetchLatest(buckets, index));
    }

    /** An extra bucket at another location than the claim's is a copy itself, which the claim's cluster does not use. */
    private CompletableFuture<Void> checkInheritance(ObjectStore buckets, int index) {
        boolean onlyFirstMoved = extraLocation.equals(buckets.getBucketLocation(index))
                && !firstLocation.equals(buckets.getBucketLocation(0));
        return new BucketOwner(generation, clusterId, false).isStored(buckets).thenAccept(stored -> {
            if (onlyFirstMoved || !stored) {
                throw new TierstreamException(
                        ErrorCode.FOREIGN_BUCKET,
                        ("extra bucket %s belongs to clusterId=%s with the first bucket %s, so this cluster"
                                        + " will not change it. List a copy of it in"
                                        + " object-store.extra-buckets; or, if that cluster is stopped permanently, delete the objects under prefix='%s' from it")
                                .formatted(
                                        buckets.getBucketLocation(index), clusterId, firstLocation, getPrefix(index)));
            }
        });
    }

    private static String getPrefix(int index) {
        return PREFIX + index + "/";
    }

    /** Returns {@link #NONE} if the object is absent. */
    private static CompletableFuture<ExtraBucketClaim> fetchClaim(ObjectStore buckets, int index, long sequence) {
        return buckets.getObject(getPrefix(index) + sequence)
                .thenApply(content -> decodeClaim(content, index, sequence))
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND)
                        ? CompletableFuture.completedFuture(NONE)
                        : CompletableFuture.failedFuture(error));
    }

    private static ExtraBucketClaim decodeClaim(ByteBuf content, int index, long sequence) {
        Matcher matcher = CONTENT.matcher(content.toString(UTF_8));
        content.release();
        if (!matcher.matches()) {
            throw new TierstreamException(
                    ErrorCode.FOREIGN_BUCKET,
                    "key='%s' is not a claim of format_version=1; if no other cluster uses bucket index=%d, delete the objects under prefix='%s' from it"
                            .formatted(getPrefix(index) + sequence, index, getPrefix(index)));
        }
        return new ExtraBucketClaim(
                sequence, Long.parseLong(matcher.group(1)), matcher.group(2), matcher.group(3), matcher.group(4));
    }
}
