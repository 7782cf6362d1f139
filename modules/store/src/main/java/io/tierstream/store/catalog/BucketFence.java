package io.tierstream.store.catalog;

import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The fencing rule for one container and one bucket. An upload counts only once a later record of the {@link FenceChain} is
 * confirmed. That needs the bucket to have, after the record's creation: the previous head, the cluster's newest witnesses and, in the
 * first bucket, the last manifest and the index root. It makes no request to another bucket once the chain has a head. Confined to
 * the container's loop.
 */
final class BucketFence {
    /** A record or manifest is deleted only once it has this many successors. A failed attempt can leave one in an old copy. */
    static final int MIN_SUCCESSOR_COUNT = 2;

    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final FenceRegistry registry;
    private final FenceStore store;
    private final FenceMonitor monitor;
    private final FenceChain chain;
    private final UnfencedChunkFinder unfencedChunks;
    private final MissingChunkFinder missingChunks;
    private final Supplier<@Nullable String> lastManifestKey;
    private final int bucketIndex;

    private CompletableFuture<Void> lastExtension = CompletableFuture.completedFuture(null);
    private boolean extensionQueued;
    private CompletableFuture<Void> lastRecheck = CompletableFuture.completedFuture(null);

    /** Whether a listing has shown that the head is the last record. */
    private boolean listed;

    private boolean failed;
    private long successNanos;

    BucketFence(
            CatalogContext context,
            ObjectStore objectStore,
            HistoryVerifier verifier,
            FenceRegistry registry,
            Supplier<@Nullable String> lastManifestKey,
            int bucketIndex) {
        this.context = context;
        this.objectStore = objectStore;
        this.registry = registry;
        this.lastManifestKey = lastManifestKey;
        this.bucketIndex = bucketIndex;
        this.store = new FenceStore(context, objectStore, bucketIndex);
        this.monitor = new FenceMonitor(context, bucketIndex);
        this.chain = new FenceChain(context, store, monitor, verifier, registry, bucketIndex);
        this.unfencedChunks = new UnfencedChunkFinder(context, objectStore, bucketIndex);
        this.missingChunks = new MissingChunkFinder(context, objectStore, bucketIndex);
    }

    FenceChain getChain() {
        return chain;
    }

    FenceMonitor getMonitor() {
        return monitor;
    }

    /** A new owner's check, which writes nothing. Returns the last sequence of the chain. */
    CompletableFuture<Long> verifyBucket() {
        return verifyRecords().thenCompose(lastSequence -> requireNewestChunks().thenApply(_ -> lastSequence));
    }

    /** The part of {@link #verifyBucket} that can show a rollback. */
    CompletableFuture<Long> verifyRecords() {
        return chain.verifyListedRecords()
                .thenCompose(lastSequence -> requireObjects().thenApply(_ -> lastSequence));
    }

    /**
     * The rest of {@link #verifyBucket}. A cluster opens only after every container has passed it in the first bucket, so a failover
     * does not repeat it there. An operator who has replaced the head has accepted the bucket as it is.
     */
    CompletableFuture<Void> requireNewestChunks() {
        if (chain.getHeadSequence() == 0 || chain.isExtended() || (bucketIndex == 0 && registry.isOpen())) {
            return CompletableFuture.completedFuture(null);
        }
        return missingChunks
                .findMissingKey()
                .thenCompose(key -> key.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : store.readRecord(chain.getHeadSequence())
                                .thenCompose(head ->
                                        head.isPresent() && head.get().content() == null
                                                ? CompletableFuture.completedFuture(null)
                                                : context.confirmOwnership().thenRun(() -> {
                                                    throw monitor.reportMissingChunk(key.get());
                                                })))
                .thenRun(monitor::clearMissingChunk);
    }

    /** Confirms this owner's first record. The earlier listing is repeated, since its sequence may have been deleted meanwhile. */
    CompletableFuture<Void> appendFirstRecord(long lastSequence) {
        return chain.appendRecord(lastSequence)
                .thenCompose(created -> verifyBucket().thenCompose(_ -> chain.confirmRecord(created)))
                .thenRun(() -> {
                    listed = true;
                    successNanos = context.getLoop().getNanos();
                });
    }

    /** Fails if the bucket is an old copy, or if another history has continued the chain. */
    CompletableFuture<Void> checkBucket() {
        if (listed) {
            return observeCheck(chain.verifyNextRecords().thenCompose(_ -> requireObjects(getCheckedWitnessCount())));
        }
        return observeCheck(verifyBucket()).thenCompose(lastSequence -> {
            listed |= lastSequence > 0 && lastSequence == chain.getHeadSequence();
            return listed ? CompletableFuture.completedFuture(null) : extendChain();
        });
    }

    /** Repeats the last check if it has failed, so that retries of a write add nothing to a known copy. */
    CompletableFuture<Void> checkBeforeWrite() {
        if (failed && lastRecheck.isDone()) {
            lastRecheck = checkBucket();
        }
        return failed ? lastRecheck : CompletableFuture.completedFuture(null);
    }

    /** Returns whether the last check has failed, or none has passed for {@code intervalNanos}. */
    boolean isCheckDue(long intervalNanos) {
        return failed || !listed || context.getLoop().getNanos() - successNanos >= intervalNanos;
    }

    /** Confirms a record that is created after this call. The calls of one task, and those during an extension, share one. */
    CompletableFuture<Void> extendChain() {
        if (!extensionQueued) {
            extensionQueued = true;
            lastExtension = lastExtension
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> context.bucket().awaitDelay(0))
                    .thenCompose(_ -> {
                        extensionQueued = false;
                        return observeCheck(
                                chain.isExtended()
                                        ? appendNextRecord()
                                        : verifyBucket().thenCompose(this::appendFirstRecord));
                    });
        }
        return lastExtension;
    }

    /** Must follow the checks of the bucket, since the endpoint may have left a copy between the write and those. */
    CompletableFuture<Void> requireWrittenObject(String key) {
        return store.isStored(key).thenAccept(stored -> {
            if (!stored) {
                throw CatalogContext.createLostWriteError(key);
            }
        });
    }

    private CompletableFuture<Void> appendNextRecord() {
        return (failed ? requireObjects() : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> chain.appendRecord(chain.getHeadSequence()))
                .thenCompose(created -> requireObjects().thenCompose(_ -> chain.confirmRecord(created)));
    }

    /** Uploads avoid an extra bucket that fails, so that tiering continues in the others. */
    <T> CompletableFuture<T> observeCheck(CompletableFuture<T> check) {
        return monitor.observeCheck(check).whenComplete((_, failure) -> {
            failed = failure != null;
            if (!failed) {
                successNanos = context.getLoop().getNanos();
            } else if (bucketIndex > 0) {
                objectStore.avoidBucket(bucketIndex, AVOIDANCE_NANOS);
            }
        });
    }

    /**
     * No upload to an extra bucket counts by {@link #checkBucket}. No manifest displaces its witnesses either, so idle containers
     * would read all records of the last burst in each interval.
     */
    private int getCheckedWitnessCount() {
        return bucketIndex == 0 || failed ? Integer.MAX_VALUE : 1;
    }

    private CompletableFuture<Void> requireObjects() {
        return requireObjects(Integer.MAX_VALUE);
    }

    private CompletableFuture<Void> requireObjects(int maxWitnessCount) {
        return chain.requireHead()
                .thenCompose(_ -> bucketIndex == 0
                        ? CompletableFuture.allOf(
                                requireObject(lastManifestKey, "the last manifest"),
                                requireObject(this::findRootKey, "the index root"))
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ ->
                        chain.getHeadSequence() == 0 ? requireUnfencedChunk() : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> Tasks.mapInParallel(
                        registry.getWitnesses(bucketIndex).stream()
                                .limit(maxWitnessCount)
                                .toList(),
                        this::requireWitness))
                .thenRun(monitor::clearMissingObject);
    }

    private CompletableFuture<Void> requireUnfencedChunk() {
        return unfencedChunks
                .findMissingKey()
                .thenCompose(key -> key.isPresent()
                        ? reportMissingObject(key.get(), "the last chunk")
                        : CompletableFuture.completedFuture(null));
    }

    private @Nullable String findRootKey() {
        PageReference root = context.getCatalogState().getRoot();
        return root == null ? null : root.objectKey();
    }

    /** Checks again if the object was replaced, and so perhaps deleted, during the request. */
    private CompletableFuture<Void> requireObject(Supplier<@Nullable String> keySupplier, String description) {
        String key = keySupplier.get();
        if (key == null) {
            return CompletableFuture.completedFuture(null);
        }
        return store.isStored(key).thenCompose(stored -> {
            if (stored) {
                return CompletableFuture.completedFuture(null);
            }
            return key.equals(keySupplier.get())
                    ? reportMissingObject(key, description)
                    : requireObject(keySupplier, description);
        });
    }

    /**
     * Finds a copy that lacks only what another container has stored, or an earlier owner that could not log it. The witness may have
     * been deleted since.
     */
    private CompletableFuture<Void> requireWitness(Witness witness) {
        String key = witness.objectKey();
        if (key.equals(store.formatKey(chain.getHeadSequence())) || key.equals(lastManifestKey.get())) {
            return CompletableFuture.completedFuture(null);
        }
        return store.isStored(key)
                .thenCompose(stored -> stored
                        ? CompletableFuture.completedFuture(true)
                        : context.bucket()
                                .listAllKeys(key.substring(0, key.lastIndexOf('/') + 1), key)
                                .thenApply(successors -> successors.size() >= MIN_SUCCESSOR_COUNT))
                .thenCompose(current -> current
                        ? CompletableFuture.completedFuture(null)
                        : reportMissingObject(key, "which another container has stored"));
    }

    /** A later owner may have deleted the object, but then this one cannot confirm its ownership. */
    private CompletableFuture<Void> reportMissingObject(String key, String description) {
        return context.confirmOwnership().thenRun(() -> {
            throw monitor.reportMissingObject(key, description);
        });
    }
}
