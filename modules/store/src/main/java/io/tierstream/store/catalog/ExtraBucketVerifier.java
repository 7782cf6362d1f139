package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.state.StoreRecord.ExtraObjectConfirmed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds that an extra bucket lacks the last object that a container has stored there, as an old copy does. That object is a
 * chunk, or a placeholder of one byte that has replaced it. No object is deleted while this owner, the
 * log or the newest manifest names it as the last. Confined to the container's loop.
 */
final class ExtraBucketVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExtraBucketVerifier.class);
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int SEARCH_GROWTH_FACTOR = 8;
    private static final IndexRange ALL_SLICES = new IndexRange(
            IndexRange.ofStream(Long.MIN_VALUE).firstKey(),
            IndexRange.ofStream(Long.MAX_VALUE).lastKey());

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final int bucketIndex;
    private final ProblemRegistry.Reporter reporter;

    /** The objects that were stored after the logged one and are no garbage, oldest first. */
    private final List<String> unloggedKeys = new ArrayList<>();

    /** The last of {@link #unloggedKeys} to which the log refers. The later ones become orphans if this owner stops. */
    private @Nullable String committedKey;

    /** The logged object as of the previous {@link #refreshLastObject}. */
    private @Nullable String refreshedKey;

    private int runningUploadCount;

    /** Whether uploads have overlapped or failed since the last placeholder, so that a copy with the last object may lack another. */
    private boolean orderUnknown;

    private boolean objectMissing;

    ExtraBucketVerifier(CatalogContext context, ObjectStore objectStore, int bucketIndex) {
        this.context = context;
        this.objectStore = objectStore;
        this.bucketIndex = bucketIndex;
        this.reporter = context.getLoop().getProblemRegistry().createReporter(ProblemCode.BUCKET_INCOMPLETE);
    }

    /**
     * Logs the bucket's chunk with the newest event if the log names no object, as after an upgrade. It reads the index, so it must
     * precede this owner's uploads, which do not wait for the first bucket. A lost index page does not fail it.
     */
    CompletableFuture<Void> initializeLastObject() {
        if (getLastKey() != null) {
            return CompletableFuture.completedFuture(null);
        }
        return context.index()
                .summarizeSlices(ALL_SLICES, Long.MIN_VALUE)
                .thenCompose(summary -> summary.storedBytes() == 0
                        ? CompletableFuture.completedFuture(Optional.<Slice>empty())
                        : findNewestSlice(summary, TimeUnit.SECONDS.toMicros(1)))
                .thenAccept(slice -> slice.map(Slice::objectKey).ifPresent(key -> {
                    recordStoredObject(key);
                    logCommittedObjects(List.of(key));
                }))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                                || Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Like {@link OldCopyDetector#runCheckedUpload}, with requests to this bucket only. */
    CompletableFuture<Void> runCheckedUpload(String key, Supplier<CompletableFuture<Void>> upload) {
        orderUnknown |= runningUploadCount > 0;
        runningUploadCount++;
        return (objectMissing ? avoidBucketOnFailure(checkLastObject()) : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> upload.get())
                .thenComposeAsync(_ -> confirmUpload(key), context.getLoop())
                .whenCompleteAsync(
                        (_, failure) -> {
                            runningUploadCount--;
                            orderUnknown |= failure != null;
                        },
                        context.getLoop());
    }

    /** Makes this owner require the object. The caller must later pass it to {@link #logCommittedObjects} or {@link #discardObjects}. */
    void recordStoredObject(String key) {
        unloggedKeys.add(key);
    }

    /** Makes later owners require the last stored one of {@code keys}, to which the log now refers. */
    void logCommittedObjects(Collection<String> keys) {
        unloggedKeys.reversed().stream().filter(keys::contains).findFirst().ifPresent(key -> {
            unloggedKeys.subList(0, unloggedKeys.indexOf(key)).clear();
            committedKey = key;
        });
        logCommittedKey();
    }

    /** Stops requiring those of {@code keys} that are not logged, since they are garbage or orphans. */
    void discardObjects(Collection<String> keys) {
        unloggedKeys.removeAll(keys);
    }

    /** Like {@link #discardObjects} for a chunk whose commit has ended, unless that has succeeded. */
    void discardUncommittedObject(String key) {
        if (!key.equals(committedKey)) {
            unloggedKeys.remove(key);
        }
    }

    /**
     * Checks the bucket. Replaces the logged object by a placeholder if it awaits its deletion, or if it may not be the newest and no
     * upload has followed it since the previous call.
     */
    CompletableFuture<Void> refreshLastObject() {
        return checkLastObject().thenCompose(_ -> {
            logCommittedKey();
            String loggedKey = getLoggedKey();
            boolean idle = Objects.equals(loggedKey, refreshedKey) && runningUploadCount == 0 && unloggedKeys.isEmpty();
            refreshedKey = loggedKey;
            return loggedKey != null
                            && ((idle && orderUnknown)
                                    || context.getCatalogState()
                                            .getGarbageKeys()
                                            .contains(loggedKey))
                    ? storePlaceholder(loggedKey)
                    : CompletableFuture.completedFuture(null);
        });
    }

    /** Fails unless the bucket has the last object. Checks again if that was replaced, and so perhaps deleted, meanwhile. */
    CompletableFuture<Void> checkLastObject() {
        String key = getLastKey();
        return (key == null ? CompletableFuture.completedFuture(true) : context.isStored(key)).thenCompose(stored -> {
            if (key != null && !stored) {
                return key.equals(getLastKey()) ? reportMissingObject(key) : checkLastObject();
            }
            objectMissing = false;
            reporter.clearProblem();
            return CompletableFuture.completedFuture(null);
        });
    }

    void close() {
        reporter.clearProblem();
    }

    private CompletableFuture<Void> confirmUpload(String key) {
        return avoidBucketOnFailure(checkLastObject()
                .thenCompose(_ -> context.requireWrittenObject(key))
                .thenAccept(_ -> {}));
    }

    /** The store observes only the PUT, so without this an unreadable last object would block a window for good. */
    private CompletableFuture<Void> avoidBucketOnFailure(CompletableFuture<Void> check) {
        return check.whenComplete((_, failure) -> {
            if (failure != null) {
                objectStore.avoidBucket(bucketIndex, AVOIDANCE_NANOS);
            }
        });
    }

    private @Nullable String getLastKey() {
        return unloggedKeys.isEmpty() ? getLoggedKey() : unloggedKeys.getLast();
    }

    private @Nullable String getLoggedKey() {
        return context.getCatalogState().getLastExtraKeys().get(bucketIndex);
    }

    /** With a full journal, a later call logs it. */
    private void logCommittedKey() {
        if (committedKey != null && context.hasJournalSpace() && unloggedKeys.remove(committedKey)) {
            context.container().writer().appendRecord(new ExtraObjectConfirmed(bucketIndex, committedKey));
        }
    }

    /** The placeholder stays an orphan if it is not needed any more, or if its incarnation has ended and so may be collected. */
    private CompletableFuture<Void> storePlaceholder(String loggedKey) {
        long incarnationId = context.keys().getIncarnationId();
        String key = Stream.generate(context.keys()::createPlaceholderKey)
                .filter(candidate -> objectStore.getBucketIndex(candidate) == bucketIndex)
                .findFirst()
                .orElseThrow();
        return runCheckedUpload(key, () -> context.bucket().writeObject(key, new byte[1]))
                .thenRun(() -> {
                    if (context.hasJournalSpace()
                            && loggedKey.equals(getLoggedKey())
                            && incarnationId == context.keys().getIncarnationId()) {
                        orderUnknown = runningUploadCount > 0 || !unloggedKeys.isEmpty();
                        context.container().writer().appendRecord(new ExtraObjectConfirmed(bucketIndex, key));
                    }
                });
    }

    /** Searches the last {@code spanMicros} of the history {@code total}, and then ever longer parts of it. */
    private CompletableFuture<Optional<Slice>> findNewestSlice(IndexSummary total, long spanMicros) {
        long sinceMicros = total.maxLastTimeMicros() - spanMicros;
        return context.index()
                .collectSlices(
                        ALL_SLICES,
                        summary -> summary.maxLastTimeMicros() >= sinceMicros,
                        Collectors.mapping(
                                SliceEntry::slice,
                                Collectors.filtering(
                                        slice -> objectStore.getBucketIndex(slice.objectKey()) == bucketIndex,
                                        Collectors.maxBy(Comparator.comparingLong(Slice::lastAppendTimeMicros)))))
                .thenCompose(slice -> slice.isPresent() || sinceMicros <= total.minLastTimeMicros()
                        ? CompletableFuture.completedFuture(slice)
                        : findNewestSlice(total, spanMicros * SEARCH_GROWTH_FACTOR));
    }

    /** A later owner may have deleted the object, but then this one cannot confirm its ownership. */
    private CompletableFuture<Void> reportMissingObject(String key) {
        return context.confirmOwnership().thenRun(() -> {
            String message =
                    ("the extra bucket with index=%d lacks key='%s', the last object of containerId=%d, which stores and deletes"
                                    + " nothing there until the object is back. See 'Who owns a bucket' in docs/history.md")
                            .formatted(bucketIndex, key, context.keys().getContainerId());
            objectStore.avoidBucket(bucketIndex, AVOIDANCE_NANOS);
            reporter.raiseProblem(message);
            if (!objectMissing) {
                objectMissing = true;
                LOGGER.warn("{}", message);
            }
            throw new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, message);
        });
    }
}
