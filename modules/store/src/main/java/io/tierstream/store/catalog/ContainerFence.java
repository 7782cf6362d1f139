package io.tierstream.store.catalog;

import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.index.Tasks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets one history of a container continue, in the current buckets. A new owner checks that its log contains every record and
 * manifest, appends a record, and checks again. Any other owner checks for such a record after each write. So of two owners with
 * different logs, at least one finds the other before anything relies on its write.
 *
 * <p>After a restart of all stores, only one container may have evidence of a rollback or an old copy. All containers therefore
 * check before any appends its record, and all append theirs before any continues. Confined to the container's loop.
 */
final class ContainerFence implements UploadFence {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** After this wait for the other containers, the attempt fails, and the next one checks the bucket again. */
    private static final long MAX_BARRIER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int REPORTED_TIMEOUT_COUNT = 3;

    private static final long MAX_EXTRA_BUCKET_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A check counts as unanswered once its attempts have made no progress for this long, and until one has a result. */
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SPREAD_NANOS_PER_WITNESS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long CHECK_TIMER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A running owner checks once in each check interval. The others allow for its requests and their retries. */
    private static final int TAKEOVER_INTERVAL_COUNT = 3;

    private final CatalogContext context;
    private final BucketAccess access;
    private final ObjectStore objectStore;
    private final FenceRegistry registry;
    private final BucketClaimer claimer;
    private final HistoryVerifier verifier;
    private final ManifestTracker manifests;
    private final List<BucketFence> buckets;
    private final FenceMonitor openingMonitor;
    private final ProblemRegistry.Reporter barrierReporter;
    private final boolean logInherited;

    private Phase phase = Phase.UNCHECKED;

    /** Runs from the first attempt after the last result of a check. */
    private @Nullable Timer answerTimer;

    /** The answered requests of the present attempt to compare the log with the bucket, and of the one that got furthest. */
    private int answerCount;

    private int maxAnswerCount;
    private boolean answerTimedOut;
    private int barrierTimeoutCount;
    private boolean barrierTimedOut;
    private boolean open;
    private long openNanos;

    /** Must precede this owner's first record. */
    ContainerFence(CatalogContext context, BucketAccess access, ObjectStore objectStore) {
        this.context = context;
        this.access = access;
        this.objectStore = objectStore;
        this.registry = access.getFenceRegistry();
        this.logInherited = context.getState().getRecordCount() > 0;
        this.claimer = new BucketClaimer(context, access);
        this.verifier = new HistoryVerifier(context, access);
        this.manifests = new ManifestTracker(context, registry);
        this.openingMonitor = new FenceMonitor(context, 0);
        this.barrierReporter = context.getLoop().getProblemRegistry().createReporter(ProblemCode.CONTAINERS_AWAITED);
        this.buckets = IntStream.range(0, objectStore.getBucketCount())
                .mapToObj(index ->
                        new BucketFence(context, objectStore, verifier, registry, manifests::findLastKey, index))
                .toList();
        context.bucket().setAnswerListener(this::countAnswer);
    }

    List<BucketFence> getBuckets() {
        return buckets;
    }

    int getContainerCount() {
        return registry.getContainerCount();
    }

    ManifestTracker getManifests() {
        return manifests;
    }

    /** Fails unless this owner may write a manifest. Until one call has succeeded, each tries to open the fence. One runs at a time. */
    CompletableFuture<Void> checkBeforeManifest() {
        if (open) {
            return checkBucket(buckets.getFirst());
        }
        return (phase == Phase.EXTENDED ? repeatCheck() : takeOverChain())
                .thenCompose(_ -> awaitCluster(Phase.EXTENDED))
                .thenCompose(_ -> spreadOpening())
                .thenRun(() -> {
                    open = true;
                    openNanos = context.getLoop().getNanos();
                    buckets.forEach(this::checkPeriodically);
                });
    }

    /** Reports the failure or delay of an {@code attempt} to pass the fence and to store the first manifest. */
    CompletableFuture<Void> observeOpening(CompletableFuture<Void> attempt) {
        barrierTimedOut = false;
        var _ = openingMonitor.observeCheck(attempt.exceptionallyCompose(failure ->
                barrierTimedOut ? CompletableFuture.completedFuture(null) : CompletableFuture.failedFuture(failure)));
        return attempt.whenComplete((_, failure) -> {
            if (failure == null || !barrierTimedOut) {
                barrierReporter.clearProblem();
            } else if (++barrierTimeoutCount >= REPORTED_TIMEOUT_COUNT) {
                barrierReporter.raiseProblem(
                        String.valueOf(Completions.unwrapFailure(failure).getMessage()));
            }
        });
    }

    /** A manifest names its log position, and every new owner lists it, so it needs no record. */
    CompletableFuture<Void> confirmManifest(String key, CompletableFuture<Void> upload) {
        BucketFence first = buckets.getFirst();
        return manifests.confirmUpload(
                key, upload, () -> first.checkBucket().thenCompose(_ -> first.requireWrittenObject(key)));
    }

    @Override
    public CompletableFuture<Void> checkBeforeUpload(String key) {
        return findBucket(key).checkBeforeWrite();
    }

    @Override
    public CompletableFuture<Void> confirmObject(String key) {
        BucketFence bucket = findBucket(key);
        return bucket.extendChain().thenCompose(_ -> bucket.requireWrittenObject(key));
    }

    @Override
    public boolean isInExtraBucket(String key) {
        return objectStore.getBucketIndex(key) > 0;
    }

    @Override
    public void logConfirmations() {
        buckets.forEach(bucket -> bucket.getChain().logHead());
    }

    /** Like {@link #confirmObject} for an object that can be written again, and so needs no record. */
    CompletableFuture<Void> checkObject(String key) {
        BucketFence bucket = findBucket(key);
        return bucket.checkBucket().thenCompose(_ -> bucket.requireWrittenObject(key));
    }

    CompletableFuture<Void> checkAllBuckets() {
        return Tasks.mapInParallel(buckets, BucketFence::checkBucket).thenAccept(_ -> {});
    }

    /** Moves every head past the records of earlier incarnations, which the log cannot recognize once it has removed those. */
    CompletableFuture<Void> extendAllChains() {
        return Tasks.mapInParallel(buckets, BucketFence::extendChain).thenRun(this::logConfirmations);
    }

    /**
     * Returns whether the previous owner, if it still runs in another copy of the cluster, has had the time to stop this one. No
     * unexpired event depends on that. It keeps the chunks of the history that an operator may prefer.
     */
    boolean isDataDeletionAllowed() {
        return !logInherited
                || context.getLoop().getNanos() - openNanos >= TAKEOVER_INTERVAL_COUNT * getCheckIntervalNanos();
    }

    void close() {
        cancelAnswerTimer();
        registry.removeContainer(context.keys());
        openingMonitor.clearProblems();
        barrierReporter.clearProblem();
        buckets.forEach(bucket -> bucket.getMonitor().clearProblems());
    }

    private CompletableFuture<Void> checkBucket(BucketFence bucket) {
        return bucket.equals(buckets.getFirst())
                ? manifests.deleteUnconfirmedIfCopy(bucket.checkBucket())
                : bucket.checkBucket();
    }

    private BucketFence findBucket(String key) {
        return buckets.get(objectStore.getBucketIndex(key));
    }

    /** It has a limit, since a copy of the cluster can have other settings. */
    private long getCheckIntervalNanos() {
        return Math.min(context.getConfig().intervalNanos(), CatalogConfig.DEFAULT.intervalNanos());
    }

    /** While the container awaits the others, its report must show whether the bucket still answers this store. */
    private CompletableFuture<Void> repeatCheck() {
        if (registry.isOpen()) {
            return CompletableFuture.completedFuture(null);
        }
        startAnswerTimer();
        return verifier.verifyManifests().thenRun(() -> recordAnswer(Phase.EXTENDED));
    }

    private void startAnswerTimer() {
        if (answerTimer == null) {
            setPhase(phase);
            answerTimer = context.getLoop().schedule(ANSWER_TIMEOUT_NANOS, () -> {
                answerTimedOut = true;
                setPhase(phase);
            });
        }
    }

    /** A slow bucket is no outage. An attempt that only repeats the requests of an earlier one must not extend the timeout. */
    private void countAnswer() {
        if (phase == Phase.UNCHECKED && answerTimer != null && !answerTimedOut && ++answerCount > maxAnswerCount) {
            maxAnswerCount = answerCount;
            cancelAnswerTimer();
            startAnswerTimer();
        }
    }

    private CompletableFuture<Void> takeOverChain() {
        BucketFence first = buckets.getFirst();
        answerCount = 0;
        startAnswerTimer();
        return claimer.claimIfPending()
                .thenCompose(_ -> verifier.verifyManifests())
                .thenCompose(_ -> first.verifyRecords())
                .thenCompose(lastSequence -> verifyExtraBuckets().thenApply(_ -> lastSequence))
                .thenCompose(lastSequence -> {
                    // Writes and chunks show no rollback, so serving does not wait for them.
                    recordAnswer(phase == Phase.UNCHECKED ? Phase.COMPARED : phase);
                    return context.bucket()
                            .sendRequest(access::checkWrites)
                            .thenCompose(_ -> first.requireNewestChunks())
                            .thenApply(_ -> lastSequence);
                })
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        // In the first bucket, the barrier already awaits each container's check of its head.
                        buckets.stream()
                                .skip(1)
                                .forEach(bucket -> bucket.getChain().publishHead());
                    }
                    recordCheck(failure);
                })
                .thenCompose(lastSequence ->
                        awaitCluster(Phase.CHECKED).thenCompose(_ -> first.appendFirstRecord(lastSequence)))
                .thenCompose(_ -> verifier.verifyManifests())
                .thenAccept(keys -> {
                    manifests.addInheritedKeys(keys);
                    recordAnswer(Phase.EXTENDED);
                });
    }

    /**
     * The only evidence of a rollback may be a record in an extra bucket. Any other failure does not delay the first bucket, since
     * each bucket's own chain protects it.
     */
    private CompletableFuture<Void> verifyExtraBuckets() {
        if (registry.isOpen() || phase == Phase.CHECKED) {
            return CompletableFuture.completedFuture(null);
        }
        return Tasks.mapInParallel(
                        buckets.subList(1, buckets.size()),
                        bucket -> bucket.observeCheck(bucket.verifyRecords())
                                .<Void>handle((_, _) -> null)
                                .acceptEither(context.bucket().awaitDelay(MAX_EXTRA_BUCKET_WAIT_NANOS), _ -> {}))
                .thenRun(() -> {
                    if (verifier.isDiverged()) {
                        throw new TierstreamException(
                                ErrorCode.FOREIGN_BUCKET, "an extra bucket has a fence record of another history");
                    }
                });
    }

    /** A bucket that is incomplete, corrupt or another cluster's stops tiering, but is no evidence of a rollback. */
    private void recordCheck(@Nullable Throwable failure) {
        if (failure == null) {
            recordAnswer(Phase.CHECKED);
        } else if (verifier.isDiverged()) {
            recordAnswer(Phase.UNCHECKED);
        } else if (FenceMonitor.isMissingObject(failure)
                || Completions.hasCode(failure, ErrorCode.FOREIGN_BUCKET)
                || Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)) {
            recordAnswer(Phase.COMPARED);
        } else {
            setPhase(phase == Phase.UNCHECKED ? Phase.UNCHECKED : Phase.COMPARED);
        }
    }

    private void recordAnswer(Phase newPhase) {
        cancelAnswerTimer();
        setPhase(newPhase);
    }

    private void cancelAnswerTimer() {
        if (answerTimer != null) {
            answerTimer.cancel();
            answerTimer = null;
        }
        answerTimedOut = false;
    }

    private void setPhase(Phase newPhase) {
        phase = newPhase;
        registry.setPhase(context.keys(), newPhase, !answerTimedOut);
    }

    /**
     * Containers that open together would each read the record of every other. The first manifests displace those witnesses, so
     * the later containers read only a few.
     */
    private CompletableFuture<Void> spreadOpening() {
        int excessCount = registry.getWitnesses(0).size() - Tasks.MAX_PARALLEL_TASKS;
        return excessCount > 0
                ? context.bucket()
                        .awaitDelay(context.getLoop().getRandom().nextLong(excessCount * SPREAD_NANOS_PER_WITNESS))
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> awaitCluster(Phase clusterPhase) {
        long startNanos = context.getLoop().getNanos();
        return Tasks.repeatWhileTrue(() -> {
            if (registry.hasReached(clusterPhase)) {
                return CompletableFuture.completedFuture(false);
            }
            if (context.getLoop().getNanos() - startNanos >= MAX_BARRIER_WAIT_NANOS) {
                barrierTimedOut = true;
                List<Integer> awaitedIds = registry.getAwaitedContainerIds();
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "after a start of all stores, nothing is tiered or deleted until every container has recovered and checked the bucket; awaiting "
                                + (awaitedIds.isEmpty() ? "the controller's leader" : "containerIds=" + awaitedIds));
            }
            return context.bucket().awaitDelay(POLL_INTERVAL_NANOS).thenApply(_ -> true);
        });
    }

    /** Checks a bucket when no write has: during a long interval, with a full journal and after a failure, which its monitor reports. */
    private void checkPeriodically(BucketFence bucket) {
        CompletableFuture<Void> check = bucket.isCheckDue(getCheckIntervalNanos() + CHECK_TIMER_NANOS)
                ? checkBucket(bucket)
                : CompletableFuture.completedFuture(null);
        Runnable scheduleNext = () -> {
            var _ = context.bucket().awaitDelay(CHECK_TIMER_NANOS).thenRun(() -> checkPeriodically(bucket));
        };
        Tasks.handleOutcome(context.getLoop(), check, _ -> scheduleNext.run(), _ -> scheduleNext.run());
    }
}
