package io.tierstream.store.restore;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps the {@link ExtraBucketClaim} of one extra bucket for the owner of the first bucket. Thread-safe. */
final class ExtraBucketGuard {
    private static final int CLAIM_FEATURE_LEVEL = 5;
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final ObjectStore buckets;
    private final int index;
    private final ProblemRegistry.Reporter refusalReporter;
    private volatile boolean claimsEnabled;

    /** A process records its locations only once, since nodes can reach a bucket at different endpoints. */
    private volatile boolean locationsRecorded;

    private volatile ExtraBucketClaim lastClaim = ExtraBucketClaim.NONE;
    private volatile boolean checkPending;

    ExtraBucketGuard(ObjectStore buckets, int index, EventLoop loop) {
        this.buckets = buckets;
        this.index = index;
        this.refusalReporter = loop.getProblemRegistry().createReporter(ProblemCode.OBJECT_STORE_FAILING);
    }

    void onViewChanged(ClusterView view) {
        claimsEnabled = view.featureLevel() >= CLAIM_FEATURE_LEVEL;
    }

    /** Starts {@link #claimBucket} unless the last such start is pending. Call it on the loop. */
    void startCheck(BucketOwner owner) {
        if (!checkPending) {
            checkPending = true;
            var _ = claimBucket(owner).whenComplete((_, _) -> checkPending = false);
        }
    }

    /** Reads the claim, and stores that of {@code owner} if it is absent or inherited. Fails if the bucket is another cluster's. */
    CompletableFuture<Void> claimBucket(BucketOwner owner) {
        return verifyOrCreateClaim(owner).whenComplete((_, error) -> {
            if (error == null) {
                refusalReporter.clearProblem();
            } else if (Completions.hasCode(error, ErrorCode.FOREIGN_BUCKET)) {
                buckets.avoidBucket(index, AVOIDANCE_NANOS);
                refusalReporter.raiseProblem(
                        String.valueOf(Completions.unwrapFailure(error).getMessage()));
            }
        });
    }

    void stop() {
        refusalReporter.clearProblem();
    }

    private CompletableFuture<Void> verifyOrCreateClaim(BucketOwner owner) {
        return lastClaim.verifyLatest(buckets, index, owner.clusterId()).thenCompose(claim -> {
            lastClaim = claim;
            if (claim.generation() > owner.generation()) {
                throw new TierstreamException(
                        ErrorCode.FOREIGN_BUCKET,
                        "clusterId=%s has taken bucket index=%d over".formatted(claim.clusterId(), index));
            }
            if (!claimsEnabled
                    || (claim.generation() == owner.generation()
                            && (locationsRecorded || claim.hasLocations(buckets, index)))) {
                return CompletableFuture.completedFuture(null);
            }
            return claim.createNext(buckets, index, owner).thenCompose(created -> {
                if (!created) {
                    return verifyOrCreateClaim(owner);
                }
                locationsRecorded = true;
                return CompletableFuture.completedFuture(null);
            });
        });
    }
}
