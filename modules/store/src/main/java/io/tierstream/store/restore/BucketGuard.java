package io.tierstream.store.restore;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.ForwardingObjectStore;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.catalog.FenceKeys;
import io.tierstream.store.catalog.FenceRegistry;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.retention.LineageArchive;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node change its bucket only while its cluster is the {@link BucketOwner}. A new cluster claims a bucket without a
 * history, through {@link #claimBucket}. Every deletion, manifest, fence record and lineage mark reads the owner record first.
 * Other uploads start on the last reading, since no other cluster uses their keys. An upload that no fence confirms counts only if the
 * record is still there afterwards, since it may have reached an empty substitute for the bucket. A deletion or fence record in
 * an extra bucket first passes its {@link ExtraBucketGuard}. Thread-safe.
 */
public final class BucketGuard implements BucketAccess {
    /** A bucket with an object under one of these has had an owner. */
    private static final List<String> HISTORY_PREFIXES =
            List.of(BucketOwner.PREFIX, "data/", "index/", "manifest/", FenceKeys.PREFIX, LineageArchive.PREFIX);

    /** The container's fence confirms these uploads. */
    private static final List<String> FENCED_PREFIXES = List.of("data/", "index/", "manifest/", FenceKeys.PREFIX);

    /** Uploads under the other prefixes start on the last reading, so a running cluster can leave them in an emptied bucket. */
    private static final List<String> CHECKED_PREFIXES =
            List.of(BucketOwner.PREFIX, "manifest/", LineageArchive.PREFIX);

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIRST_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_CHECK_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ObjectStore bucket;
    private final List<ExtraBucketGuard> extraBuckets;
    private final EventLoop loop;
    private final boolean restarted;
    private final String restoredClusterId;
    private final FenceRegistry fenceRegistry = new FenceRegistry();
    private final Consumer<TierstreamException> refusalHandler;
    private final Consumer<String> divergenceHandler;
    private final ProblemRegistry.Reporter refusalReporter;
    /** The result of the reading that started last, of those that have completed. */
    private final AtomicReference<Reading> lastReading = new AtomicReference<>(new Reading(0, BucketOwner.NONE));

    private final AtomicLong readingCount = new AtomicLong();
    private volatile String clusterId = "";
    private volatile boolean ownerSeen;
    private volatile boolean emptyBucketSeen;
    private volatile boolean containerRefused;
    private volatile boolean probed;
    private volatile boolean readAnswered;
    private volatile boolean startingUp = true;
    private volatile boolean firstCheckPending = true;

    // Confined to the loop.
    private boolean stopped;

    private record Reading(long number, BucketOwner owner) {}

    /**
     * Guards {@code bucket}. {@link #onViewChanged} must precede {@link #openBucket}.
     *
     * @param restarted whether this node has run in its cluster before
     * @param restoredClusterId another owner with which the node may keep running, or empty
     * @param refusalHandler is called once, on {@code loop}, when the bucket has any other owner, has a history but no
     *     owner at start-up, or ignores write conditions
     * @param divergenceHandler is called on {@code loop}, with the cause and the remedy, when the node's containers must stop
     */
    public BucketGuard(
            ObjectStore bucket,
            EventLoop loop,
            boolean restarted,
            String restoredClusterId,
            Consumer<TierstreamException> refusalHandler,
            Consumer<String> divergenceHandler) {
        this.divergenceHandler = divergenceHandler;
        this.refusalReporter = loop.getProblemRegistry().createReporter(ProblemCode.BUCKET_REFUSED);
        this.bucket = bucket;
        this.extraBuckets = IntStream.range(1, bucket.getBucketCount())
                .mapToObj(index -> new ExtraBucketGuard(bucket, index, loop))
                .toList();
        this.loop = loop;
        this.restarted = restarted;
        this.restoredClusterId = restoredClusterId;
        this.refusalHandler = refusalHandler;
    }

    /** The first view starts the watching of the owner. Call it on the loop. */
    public void onViewChanged(ClusterView view) {
        fenceRegistry.setContainerCount(view.containers().size());
        extraBuckets.forEach(extra -> extra.onViewChanged(view));
        if (clusterId.isEmpty()) {
            clusterId = view.clusterId();
            loop.schedule(FIRST_CHECK_TIMEOUT_NANOS, () -> startingUp = false);
            checkPeriodically();
        }
    }

    @Override
    public ObjectStore openBucket(long ownerEpoch) {
        return new ContainerBucket(Generations.getGeneration(ownerEpoch));
    }

    @Override
    public CompletableFuture<Void> checkOwner(long ownerEpoch, Runnable answerListener) {
        return new ContainerBucket(Generations.getGeneration(ownerEpoch)).checkOwner(answerListener);
    }

    @Override
    public CompletableFuture<Void> checkWrites() {
        return probed ? CompletableFuture.completedFuture(null) : refreshOwner().thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> claimBucket() {
        return refreshOwner()
                .thenCompose(_ -> isUnused(HISTORY_PREFIXES, false))
                .thenCompose(unused -> unused
                        ? BucketOwner.NONE
                                .createNext(bucket, clusterId, false)
                                .thenCompose(_ -> refreshOwner())
                                .thenAccept(_ -> {})
                        : CompletableFuture.<Void>completedFuture(null))
                .thenRun(() -> {
                    BucketOwner owner = getKnownOwner();
                    if (owner.equals(BucketOwner.NONE) || !owner.clusterId().equals(clusterId)) {
                        containerRefused = true;
                        throw createRefusal(owner);
                    }
                });
    }

    /** The report of an outage ends the wait for the comparisons. Until those have ended, a bucket that has answered may only be slow. */
    public FenceReport createFenceReport(@Nullable ClusterView view) {
        boolean maybeSlow =
                readAnswered && !fenceRegistry.getAwaitedComparison().isEmpty();
        return fenceRegistry.createReport(view, firstCheckPending && !startingUp && !maybeSlow);
    }

    @Override
    public FenceRegistry getFenceRegistry() {
        return fenceRegistry;
    }

    @Override
    public void onHistoryDiverged(String key) {
        String message =
                ("the data directories are an old copy, or a copy of them is running: their log lacks key='%s'. Nothing"
                                + " more is deleted. Stop all nodes, and start them from their newer directories. If there are none, run"
                                + " `tierstream tier-journals`, and then `tierstream restore` in a new cluster with restore.cluster-id=%s; see docs/history.md")
                        .formatted(key, clusterId);
        loop.execute(() -> divergenceHandler.accept(message));
    }

    /** Reads whether the bucket has an owner record. Fails unless this node is in {@code expectedClusterId}, and may run on it. */
    public CompletableFuture<Boolean> fetchOwnership(String expectedClusterId) {
        if (!clusterId.equals(expectedClusterId)) {
            return CompletableFuture.failedFuture(new TierstreamException(
                    ErrorCode.UNAVAILABLE, "the node has no view of clusterId=%s".formatted(expectedClusterId)));
        }
        return examineOwner().thenApply(owner -> {
            if (!allowsRunning(owner)) {
                throw createRefusal(owner);
            }
            return !owner.equals(BucketOwner.NONE);
        });
    }

    /** Returns whether the bucket may yet be refused at start-up. An outage ends this wait too, and so does the check of another store. */
    public boolean isFirstCheckPending() {
        return firstCheckPending && startingUp && !fenceRegistry.isOpen();
    }

    /** Returns whether the last reading has found an owner record. Without one, the bucket may be an empty substitute. */
    public boolean hasOwnerRecord() {
        return !getKnownOwner().equals(BucketOwner.NONE);
    }

    /** Call it on the loop. */
    public void stop() {
        stopped = true;
        extraBuckets.forEach(ExtraBucketGuard::stop);
        refusalReporter.clearProblem();
    }

    /** The name of a mark has no epoch. A restore deletes those that follow its cut, which no data depends on. */
    private static boolean isLineageMark(String key) {
        return key.startsWith(LineageArchive.PREFIX);
    }

    private static boolean isPartOfTakeover(String key) {
        return key.startsWith(BucketOwner.PREFIX) || key.startsWith(SecuredMarker.KEY);
    }

    private BucketOwner getKnownOwner() {
        return Objects.requireNonNull(lastReading.get()).owner();
    }

    private CompletableFuture<BucketOwner> readOwner(Runnable answerListener) {
        return getKnownOwner().refetchLatest(bucket, () -> {
            readAnswered = true;
            answerListener.run();
        });
    }

    private CompletableFuture<BucketOwner> refreshOwner() {
        long number = readingCount.incrementAndGet();
        return readOwner(() -> {})
                .thenCompose(owner -> probeService(owner).thenApply(_ -> owner))
                .thenApply(owner -> {
                    if (!owner.equals(BucketOwner.NONE)) {
                        ownerSeen = true;
                    }
                    lastReading.accumulateAndGet(
                            new Reading(number, owner),
                            BinaryOperator.maxBy(Comparator.comparingLong(Reading::number)));
                    if (getKnownOwner().allowsChangesBy(clusterId)) {
                        refusalReporter.clearProblem();
                    }
                    return owner;
                });
    }

    /**
     * Returns whether the bucket has no object under {@code prefixes}, and no other sign of an owner.
     *
     * @param ignoresRestoredClusterId whether that setting is no such sign, since it may remain from a finished restore
     */
    private CompletableFuture<Boolean> isUnused(List<String> prefixes, boolean ignoresRestoredClusterId) {
        return ownerSeen || (!ignoresRestoredClusterId && !restoredClusterId.isEmpty())
                ? CompletableFuture.completedFuture(false)
                : Tasks.mapInParallel(prefixes, prefix -> bucket.listKeys(prefix, ""))
                        .thenApply(pages -> pages.stream().allMatch(List::isEmpty));
    }

    /** Reads the owner again if there are objects, since another node of this cluster may just have claimed the bucket. */
    private CompletableFuture<BucketOwner> examineOwnerlessBucket() {
        return isUnused(restarted ? CHECKED_PREFIXES : HISTORY_PREFIXES, restarted)
                .thenCompose(unused -> {
                    if (!unused) {
                        return refreshOwner();
                    }
                    emptyBucketSeen = true;
                    return CompletableFuture.completedFuture(BucketOwner.NONE);
                });
    }

    /** Fails if the service would let two clusters create the same owner record. It succeeds once for each process. */
    private CompletableFuture<Void> probeService(BucketOwner owner) {
        if (probed || !owner.clusterId().equals(clusterId)) {
            return CompletableFuture.completedFuture(null);
        }
        return owner.probeConditionalWrite(bucket).thenAccept(refused -> {
            if (!refused) {
                throw new TierstreamException(
                        ErrorCode.FOREIGN_BUCKET,
                        ("the service of bucket %s has replaced an object despite If-None-Match, so two clusters could both own the"
                                        + " bucket. Use a service that supports conditional writes")
                                .formatted(bucket.getUrl("")));
            }
            probed = true;
        });
    }

    private CompletableFuture<BucketOwner> examineOwner() {
        return refreshOwner()
                .thenCompose(owner -> owner.equals(BucketOwner.NONE) && !ownerSeen && !emptyBucketSeen
                        ? examineOwnerlessBucket()
                        : CompletableFuture.completedFuture(owner));
    }

    /** An outage decides nothing, so the node serves from its journal meanwhile. */
    private void checkPeriodically() {
        var _ = examineOwner()
                .whenComplete((owner, error) -> loop.execute(() -> {
                    if (stopped) {
                        return;
                    }
                    if (error != null && Completions.hasCode(error, ErrorCode.FOREIGN_BUCKET)) {
                        refusalHandler.accept((TierstreamException) Completions.unwrapFailure(error));
                    } else if (error == null && !allowsRunning(owner)) {
                        refusalHandler.accept(createRefusal(owner));
                    } else {
                        if (error == null) {
                            // A new cluster claims its bucket only when its containers open, and has until the next
                            // check for that.
                            if (ownerSeen || (containerRefused && !firstCheckPending)) {
                                reportOwner(getKnownOwner());
                            }
                            firstCheckPending = false;
                            if (owner.allowsChangesBy(clusterId)) {
                                extraBuckets.forEach(extra -> extra.startCheck(owner));
                            }
                        }
                        loop.schedule(
                                firstCheckPending && startingUp ? FIRST_CHECK_RETRY_DELAY_NANOS : CHECK_INTERVAL_NANOS,
                                this::checkPeriodically);
                    }
                }));
    }

    private boolean isRestoreSource(BucketOwner owner) {
        return !restoredClusterId.isEmpty() && owner.clusterId().equals(restoredClusterId);
    }

    /** A node whose bucket is empty, or whose owner record has vanished, keeps its events in the journal meanwhile. */
    private boolean allowsRunning(BucketOwner owner) {
        return owner.equals(BucketOwner.NONE)
                ? ownerSeen || emptyBucketSeen
                : owner.clusterId().equals(clusterId) || isRestoreSource(owner);
    }

    private void reportOwner(BucketOwner owner) {
        if (!owner.allowsChangesBy(clusterId)) {
            refusalReporter.raiseProblem(String.valueOf(createRefusal(owner).getMessage()));
        }
    }

    private TierstreamException createRefusal(BucketOwner owner) {
        String url = bucket.getUrl("");
        String message;
        if (owner.equals(BucketOwner.NONE)) {
            message =
                    ("bucket %s has no owner record owner/0, so clusterId=%s will not change it. If it is an incomplete copy or"
                                    + " has been recreated, put all its objects back; for a new history, use an empty bucket without restore.cluster-id")
                            .formatted(url, clusterId);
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

    private final class ContainerBucket extends ForwardingObjectStore {
        private final long generation;

        ContainerBucket(long generation) {
            super(bucket);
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
                            ? claimExtraBuckets(owner, keys.stream().mapToInt(this::getBucketIndex))
                                    .thenCompose(_ -> bucket.deleteObjects(keys))
                            : CompletableFuture.failedFuture(createRefusal(owner)));
        }

        @Override
        public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
            return checkUpload(key)
                    .thenCompose(_ -> bucket.composeObject(key, ranges, suffix))
                    .thenCompose(_ -> confirmUpload(key));
        }

        @Override
        public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
            return fetchPermittingOwner()
                    .thenCompose(owner -> claimExtraBuckets(owner, IntStream.range(0, getBucketCount())))
                    .thenCompose(_ -> bucket.abortUploads(keyFilter));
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
                    .thenCompose(Function.identity())
                    .thenCompose(result -> confirmUpload(key).thenApply(_ -> result));
        }

        private CompletableFuture<Void> confirmUpload(String key) {
            if (isPartOfTakeover(key) || FENCED_PREFIXES.stream().anyMatch(key::startsWith)) {
                return CompletableFuture.completedFuture(null);
            }
            return getKnownOwner()
                    .isStored(bucket)
                    .thenCompose(stored -> stored
                            ? CompletableFuture.completedFuture(null)
                            : refreshOwner().thenAccept(_ -> {
                                throw createRefusal(BucketOwner.NONE);
                            }));
        }

        private CompletableFuture<Void> checkUpload(String key) {
            if (isPartOfTakeover(key)) {
                return CompletableFuture.completedFuture(null);
            }
            // An extra bucket has no owner records, and its uploads must not wait for the first.
            boolean fenceRecord = key.startsWith(FenceKeys.PREFIX);
            boolean readsOwner =
                    isLineageMark(key) || key.startsWith("manifest/") || (fenceRecord && getBucketIndex(key) == 0);
            BucketOwner knownOwner = getKnownOwner();
            return (allowsChanges(knownOwner) && !readsOwner
                            ? CompletableFuture.completedFuture(knownOwner)
                            : fetchPermittingOwner())
                    .thenCompose(owner -> claimExtraBuckets(
                            owner, fenceRecord ? IntStream.of(getBucketIndex(key)) : IntStream.empty()));
        }

        private CompletableFuture<Void> claimExtraBuckets(BucketOwner owner, IntStream bucketIndexes) {
            return CompletableFuture.allOf(bucketIndexes
                    .filter(index -> index > 0)
                    .distinct()
                    .mapToObj(index -> extraBuckets.get(index - 1).claimBucket(owner))
                    .toArray(CompletableFuture<?>[]::new));
        }

        /** It changes nothing, so it omits the probe. The owner becomes the known one, which permits uploads, only after that. */
        CompletableFuture<Void> checkOwner(Runnable answerListener) {
            return readOwner(answerListener)
                    .thenCompose(owner -> allowsChanges(owner)
                            ? CompletableFuture.completedFuture(null)
                            : fetchPermittingOwner().thenAccept(_ -> {}));
        }

        private CompletableFuture<BucketOwner> fetchPermittingOwner() {
            return refreshOwner().thenApply(owner -> {
                if (!allowsChanges(owner)) {
                    containerRefused = true;
                    throw createRefusal(owner);
                }
                return owner;
            });
        }

        /** A container whose epoch predates a restore is empty, so every object would be an orphan to it. */
        private boolean allowsChanges(BucketOwner owner) {
            return owner.allowsChangesBy(clusterId) && owner.generation() <= generation + 1;
        }
    }
}
