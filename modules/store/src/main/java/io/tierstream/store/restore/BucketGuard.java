package io.tierstream.store.restore;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.store.retention.LineageArchive;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node change its bucket only while its cluster is the {@link BucketOwner}. The first cluster to use an
 * unowned bucket claims it. Every deletion reads the owner again; uploads rely on the last reading, since the names of
 * a later owner's objects have greater epochs. Thread-safe.
 */
public final class BucketGuard {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIRST_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_CHECK_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ObjectStore bucket;
    private final EventLoop loop;
    private final String restoredClusterId;
    private final @Nullable RevocationMarker revocation;
    private final Consumer<TierstreamException> refusalHandler;
    private final AtomicReference<BucketOwner> knownOwner = new AtomicReference<>(BucketOwner.NONE);
    private final CompletableFuture<Void> firstView = new CompletableFuture<>();
    private volatile String clusterId = "";

    // Confined to the loop.
    private boolean stopped;
    private boolean firstCheckPending = true;

    /**
     * Guards {@code bucket}. {@link #onViewChanged} must precede {@link #openBucket}.
     *
     * @param restoredClusterId another owner with which the node may keep running, or empty
     * @param initialSecretHash of this cluster's token 0, or null without security
     * @param refusalHandler is called once, on {@code loop}, when the bucket has any other owner, or a {@link RevocationMarker}
     *     forbids its restore
     */
    public BucketGuard(
            ObjectStore bucket,
            EventLoop loop,
            String restoredClusterId,
            @Nullable Bytes initialSecretHash,
            Consumer<TierstreamException> refusalHandler) {
        this.bucket = bucket;
        this.loop = loop;
        this.restoredClusterId = restoredClusterId;
        this.refusalHandler = refusalHandler;
        this.revocation =
                initialSecretHash == null ? null : new RevocationMarker(openBucket(Long.MAX_VALUE), initialSecretHash);
    }

    /** The first view starts the watching of the owner. Call it on the loop. */
    public void onViewChanged(ClusterView view) {
        if (clusterId.isEmpty()) {
            clusterId = view.clusterId();
            loop.schedule(FIRST_CHECK_TIMEOUT_NANOS, () -> firstCheckPending = false);
            checkPeriodically();
            firstView.complete(null);
        }
    }

    /** Returns the bucket for the container owner with {@code ownerEpoch}. */
    public ObjectStore openBucket(long ownerEpoch) {
        return new ContainerBucket(Generations.getGeneration(ownerEpoch));
    }

    /** Completes once no cluster with this one's token 0 can restore from the bucket. The caller retries a failure. */
    public CompletableFuture<Void> recordInitialTokenRevocation() {
        return firstView.thenCompose(_ -> Objects.requireNonNull(revocation).createMarker(clusterId));
    }

    /** Returns whether the bucket may yet be refused at start-up. An outage ends this wait too. Call it on the loop. */
    public boolean isFirstCheckPending() {
        return firstCheckPending;
    }

    /** Call it on the loop. */
    public void stop() {
        stopped = true;
    }

    /** The name of a mark has no epoch. A restore deletes those that follow its cut, which no data depends on. */
    private static boolean isLineageMark(String key) {
        return key.startsWith(LineageArchive.PREFIX);
    }

    private BucketOwner getKnownOwner() {
        return Objects.requireNonNull(knownOwner.get());
    }

    private CompletableFuture<BucketOwner> refreshOwner() {
        return getKnownOwner()
                .fetchLatest(bucket)
                .thenCompose(owner -> owner.equals(BucketOwner.NONE) && restoredClusterId.isEmpty()
                        ? owner.createNext(bucket, clusterId, false)
                        : CompletableFuture.completedFuture(owner))
                .thenApply(owner -> knownOwner.accumulateAndGet(
                        owner, BinaryOperator.maxBy(Comparator.comparingLong(BucketOwner::generation))));
    }

    private CompletableFuture<Void> checkInitialToken() {
        return revocation == null ? CompletableFuture.completedFuture(null) : revocation.checkCluster(clusterId);
    }

    /** An outage decides nothing, so the node serves from its journal meanwhile. */
    private void checkPeriodically() {
        var _ = refreshOwner()
                .thenCompose(owner -> owner.clusterId().equals(restoredClusterId)
                        ? checkInitialToken().thenApply(_ -> owner)
                        : CompletableFuture.completedFuture(owner))
                .whenComplete((owner, error) -> loop.execute(() -> {
                    if (stopped) {
                        return;
                    }
                    if (error != null && Completions.hasCode(error, ErrorCode.FOREIGN_BUCKET)) {
                        refusalHandler.accept((TierstreamException) Completions.unwrapFailure(error));
                    } else if (error != null
                            || (!owner.clusterId().isEmpty()
                                    && (owner.clusterId().equals(clusterId)
                                            || owner.clusterId().equals(restoredClusterId)))) {
                        firstCheckPending &= error != null;
                        loop.schedule(
                                firstCheckPending ? FIRST_CHECK_RETRY_DELAY_NANOS : CHECK_INTERVAL_NANOS,
                                this::checkPeriodically);
                    } else {
                        refusalHandler.accept(createRefusal(owner));
                    }
                }));
    }

    private TierstreamException createRefusal(BucketOwner owner) {
        String url = bucket.getUrl("");
        String message;
        if (owner.equals(BucketOwner.NONE)) {
            message = "bucket %s has no owner record, expected restore.cluster-id=%s".formatted(url, restoredClusterId);
        } else if (owner.clusterId().equals(clusterId)) {
            message = "the restore from bucket %s is incomplete; run `tierstream restore` again".formatted(url);
        } else {
            message =
                    ("bucket %s belongs to clusterId=%s, not to this clusterId=%s, which will not change it. Use another bucket;"
                                    + " or, to take it over, start a new cluster with restore.cluster-id=%s and run `tierstream restore`")
                            .formatted(url, owner.clusterId(), clusterId, owner.clusterId());
        }
        return new TierstreamException(ErrorCode.FOREIGN_BUCKET, message);
    }

    private final class ContainerBucket implements ObjectStore {
        private final long generation;

        ContainerBucket(long generation) {
            this.generation = generation;
        }

        @Override
        public CompletableFuture<Void> putObject(String key, ByteBuf content) {
            return runUpload(key, content, () -> bucket.putObject(key, content));
        }

        @Override
        public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
            return runUpload(key, content, () -> bucket.createObject(key, content));
        }

        @Override
        public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
            return refreshOwner()
                    .thenCompose(owner -> allowsChanges(owner)
                                    || (owner.clusterId().equals(clusterId)
                                            && keys.stream().allMatch(BucketGuard::isLineageMark))
                            ? bucket.deleteObjects(keys)
                            : CompletableFuture.failedFuture(createRefusal(owner)));
        }

        @Override
        public CompletableFuture<ByteBuf> getObject(String key) {
            return bucket.getObject(key);
        }

        @Override
        public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
            return bucket.getRange(key, offset, length);
        }

        @Override
        public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
            return bucket.listKeys(prefix, startAfter);
        }

        @Override
        public String getUrl(String key) {
            return bucket.getUrl(key);
        }

        private <T> CompletableFuture<T> runUpload(String key, ByteBuf content, Supplier<CompletableFuture<T>> upload) {
            return checkUpload(key)
                    .handle((_, error) -> {
                        if (error == null) {
                            return upload.get();
                        }
                        content.release();
                        return CompletableFuture.<T>failedFuture(error);
                    })
                    .thenCompose(Function.identity());
        }

        private CompletableFuture<Void> checkUpload(String key) {
            if (key.startsWith(BucketOwner.PREFIX)) {
                return checkInitialToken();
            }
            if (allowsChanges(getKnownOwner()) && !isLineageMark(key)) {
                return CompletableFuture.completedFuture(null);
            }
            return refreshOwner().thenAccept(owner -> {
                if (!allowsChanges(owner)) {
                    throw createRefusal(owner);
                }
            });
        }

        /** A container whose epoch predates a restore is empty, so every object would be an orphan to it. */
        private boolean allowsChanges(BucketOwner owner) {
            return owner.allowsChangesBy(clusterId) && owner.generation() <= generation + 1;
        }
    }
}
