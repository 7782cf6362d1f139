package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.CatalogState;
import io.tierstream.store.state.StoreRecord.ManifestConfirmed;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds that the bucket lacks what a container has stored, as an old or incomplete copy does. An object that is written there
 * is lost when the real bucket returns, and a manifest would replace the only one that can be restored. Confined to the
 * container's loop. It passes the objects of each extra bucket to an {@link ExtraBucketVerifier}.
 */
final class OldCopyDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(OldCopyDetector.class);

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final Predicate<String> isInFirstBucket;
    private final List<ExtraBucketVerifier> extraVerifiers;
    private final ProblemRegistry.Reporter reporter;
    private @Nullable String lastManifestKey;

    /** The last chunk that this owner has stored since that manifest. Only a later manifest allows its deletion. */
    private @Nullable String lastChunkKey;

    /** The last manifest, if its upload or confirmation has failed and it has not been deleted. */
    private @Nullable String unconfirmedManifestKey;

    private boolean objectMissing;
    private Runnable missingObjectListener = () -> {};

    OldCopyDetector(CatalogContext context, ObjectStore objectStore) {
        this.context = context;
        this.objectStore = objectStore;
        this.isInFirstBucket = key -> objectStore.getBucketIndex(key) == 0;
        this.extraVerifiers = IntStream.range(1, objectStore.getBucketCount())
                .mapToObj(index -> new ExtraBucketVerifier(context, objectStore, index))
                .toList();
        this.reporter = context.getLoop().getProblemRegistry().createReporter(ProblemCode.BUCKET_INCOMPLETE);
    }

    /** {@code listener} runs whenever a check finds that the first bucket lacks an object. */
    void setMissingObjectListener(Runnable listener) {
        missingObjectListener = listener;
    }

    /**
     * Fails if {@code upload} of a manifest does, or may have reached an old copy. Each check that finds a copy then tries to
     * delete the manifest, since it would prevent a restore from that copy.
     */
    CompletableFuture<Void> confirmManifest(String key, CompletableFuture<Void> upload) {
        return upload.thenCompose(_ -> checkWrittenObjects(List.of(key)))
                .exceptionallyCompose(failure -> {
                    unconfirmedManifestKey = key;
                    return deleteUnconfirmedManifest(failure);
                })
                .thenRun(() -> {
                    unconfirmedManifestKey = null;
                    lastManifestKey = key;
                    lastChunkKey = null;
                });
    }

    /** Makes later owners require the last confirmed manifest. With a full journal, they require an earlier one. */
    void logLastManifest() {
        if (lastManifestKey != null
                && !lastManifestKey.equals(context.getCatalogState().getConfirmedManifestKey())
                && context.hasJournalSpace()) {
            context.container().writer().appendRecord(new ManifestConfirmed(lastManifestKey));
        }
    }

    /** Fails if one of the objects that were just written may have reached an old copy. */
    CompletableFuture<Void> checkWrittenObjects(List<String> keys) {
        return checkBucket()
                .thenCompose(_ -> Tasks.mapInParallel(
                        keys.stream().filter(isInFirstBucket).toList(), context::requireWrittenObject))
                .thenAccept(_ -> {});
    }

    /** Fails unless the bucket has the index root, and the container's last manifest or chunk. */
    CompletableFuture<Void> checkBucket() {
        return checkIndexRoot()
                .thenCompose(_ -> checkLastObject())
                .thenRun(() -> {
                    objectMissing = false;
                    reporter.clearProblem();
                })
                .exceptionallyCompose(this::deleteUnconfirmedManifest);
    }

    /**
     * Runs {@code upload} of a chunk, whose future may complete on any thread, and fails if it may have reached an old copy. That
     * usually needs two requests. A failed check is repeated first, so that retries add nothing to a known copy.
     */
    CompletableFuture<Void> runCheckedUpload(String key, Supplier<CompletableFuture<Void>> upload) {
        if (!isInFirstBucket.test(key)) {
            return runExtraUpload(key, upload); // It must not wait for the first bucket.
        }
        return (objectMissing ? checkBucket() : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> upload.get())
                .thenComposeAsync(_ -> objectMissing ? checkBucket() : checkLastObject(), context.getLoop())
                .thenCompose(_ -> context.requireWrittenObject(key))
                .thenAccept(_ -> {});
    }

    /** Makes later checks require the chunk. Its window must not be tiered yet, so that no manifest can have released it. */
    void recordStoredChunk(String key) {
        if (isInFirstBucket.test(key)) {
            lastChunkKey = key;
        }
        recordExtraChunk(key);
    }

    List<ExtraBucketVerifier> getExtraVerifiers() {
        return extraVerifiers;
    }

    /** Runs {@code upload}, and checks it only if {@code key} is in an extra bucket, which {@link #checkWrittenObjects} omits. */
    CompletableFuture<Void> runExtraUpload(String key, Supplier<CompletableFuture<Void>> upload) {
        return findExtraVerifier(key)
                .map(verifier -> verifier.runCheckedUpload(key, upload))
                .orElseGet(upload);
    }

    /** Fails if {@code key} is in an extra bucket that lacks the container's last object. */
    CompletableFuture<Void> checkExtraBucket(String key) {
        return findExtraVerifier(key)
                .map(ExtraBucketVerifier::checkLastObject)
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    /** See {@link ExtraBucketVerifier#recordStoredObject}. */
    void recordExtraChunk(String key) {
        findExtraVerifier(key).ifPresent(verifier -> verifier.recordStoredObject(key));
    }

    /** Must follow the record that refers to the new {@code chunkKeys}, and makes {@code garbageKeys} garbage. */
    void logExtraChunks(Collection<String> chunkKeys, Collection<String> garbageKeys) {
        for (ExtraBucketVerifier verifier : extraVerifiers) {
            verifier.discardObjects(garbageKeys);
            verifier.logCommittedObjects(chunkKeys);
        }
    }

    void close() {
        reporter.clearProblem();
        extraVerifiers.forEach(ExtraBucketVerifier::close);
    }

    private Optional<ExtraBucketVerifier> findExtraVerifier(String key) {
        return extraVerifiers.isEmpty() || isInFirstBucket.test(key)
                ? Optional.empty()
                : Optional.of(extraVerifiers.get(objectStore.getBucketIndex(key) - 1));
    }

    /** Deletes only if {@code failure} reports a missing object. The result always fails. */
    private CompletableFuture<Void> deleteUnconfirmedManifest(Throwable failure) {
        String key = unconfirmedManifestKey;
        if (key == null || !Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)) {
            return CompletableFuture.failedFuture(failure);
        }
        return context.bucket().deleteObjects(List.of(key)).thenCompose(remainingKeys -> {
            if (remainingKeys.isEmpty() && key.equals(unconfirmedManifestKey)) {
                unconfirmedManifestKey = null;
            }
            return CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<Void> checkIndexRoot() {
        PageReference root = context.getCatalogState().getRoot();
        if (root == null) {
            return CompletableFuture.completedFuture(null);
        }
        return context.isStored(root.objectKey()).thenCompose(stored -> {
            if (stored) {
                return CompletableFuture.completedFuture(null);
            }
            return root.equals(context.getCatalogState().getRoot())
                    ? reportMissingObject(root.objectKey(), "the index root")
                    : checkIndexRoot();
        });
    }

    private CompletableFuture<Void> checkLastObject() {
        if (lastChunkKey != null) {
            return requireLastObject(lastChunkKey, "the last chunk");
        }
        return lastManifestKey == null
                ? checkLoggedManifest().thenCompose(_ -> checkLoggedChunk())
                : requireLastObject(lastManifestKey, "the last manifest");
    }

    /** Checks again if a later manifest has allowed the deletion of {@code key} during the request. */
    private CompletableFuture<Void> requireLastObject(String key, String description) {
        String manifestKey = lastManifestKey;
        return context.isStored(key).thenCompose(stored -> {
            if (stored) {
                return CompletableFuture.completedFuture(null);
            }
            return Objects.equals(manifestKey, lastManifestKey)
                    ? reportMissingObject(key, description)
                    : checkLastObject();
        });
    }

    private CompletableFuture<Void> checkLoggedManifest() {
        String key = context.getCatalogState().getConfirmedManifestKey();
        return key == null ? CompletableFuture.completedFuture(null) : requireLastObject(key, "the last manifest");
    }

    /** A bucket that lacks the chunk is no old copy if its manifest has the chunk's window. Only reads of that chunk fail. */
    private CompletableFuture<Void> checkLoggedChunk() {
        CatalogState state = context.getCatalogState();
        long windowCount = state.getWindowCount();
        return state.copyRecentEntries().reversed().stream()
                .filter(SliceEntry.class::isInstance)
                .map(entry -> ((SliceEntry) entry).slice().objectKey())
                .filter(isInFirstBucket)
                .findFirst()
                .map(key -> context.isStored(key)
                        .thenCompose(
                                stored -> stored ? CompletableFuture.completedFuture(true) : hasManifestOf(windowCount))
                        .thenCompose(current -> current
                                ? CompletableFuture.<Void>completedFuture(null)
                                : reportMissingObject(key, "the last chunk")))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Boolean> hasManifestOf(long windowCount) {
        return listEarlierManifestKeys()
                .thenCompose(keys -> keys.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : context.bucket()
                                .readObject(
                                        keys.getLast(),
                                        content -> CatalogManifest.decodeManifest(keys.getLast(), content))
                                .thenApply(manifest ->
                                        manifest.checkpoint().catalog().windowCount() >= windowCount));
    }

    /** Returns only the logged manifest if there is one. Omits the manifests of this owner, which has confirmed none. */
    private CompletableFuture<List<String>> listEarlierManifestKeys() {
        String loggedKey = context.getCatalogState().getConfirmedManifestKey();
        if (loggedKey != null) {
            return CompletableFuture.completedFuture(List.of(loggedKey));
        }
        return CatalogManifest.listKeys(
                        context.bucket(), ManifestKey.getPrefix(context.keys().getContainerId()))
                .thenApply(keys -> keys.stream()
                        .filter(key -> ManifestKey.parseKey(key)
                                .filter(manifest ->
                                        manifest.ownerEpoch() != context.keys().getOwnerEpoch())
                                .isPresent())
                        .toList());
    }

    /** A later owner may have deleted the object, but then this one cannot confirm its ownership. */
    private CompletableFuture<Void> reportMissingObject(String key, String description) {
        return context.confirmOwnership().thenRun(() -> {
            String message =
                    ("the bucket lacks key='%s', %s of containerId=%d, which keeps new events in the journal and deletes"
                                    + " nothing until the object is back. If the bucket is an old copy and the real one is lost, see"
                                    + " 'Who owns a bucket' in docs/history.md")
                            .formatted(key, description, context.keys().getContainerId());
            if (!objectMissing) {
                LOGGER.warn("{}", message); // Status shows only one container of each node.
            }
            objectMissing = true;
            reporter.raiseProblem(message);
            missingObjectListener.run();
            throw new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, message);
        });
    }
}
