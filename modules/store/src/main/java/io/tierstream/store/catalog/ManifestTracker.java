package io.tierstream.store.catalog;

import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocol.model.Generations;
import io.tierstream.store.log.AppendClock;
import io.tierstream.store.state.StoreRecord.ManifestConfirmed;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The manifests of a container that its owner knows of, so that it can delete them without a listing. Confined to its loop. */
final class ManifestTracker {
    private final CatalogContext context;
    private final FenceRegistry registry;
    private final NavigableSet<String> keys = new TreeSet<>();

    private @Nullable String confirmedKey;

    /** The manifest that was logged before the last one. It stays too, for {@link BucketFence#MIN_SUCCESSOR_COUNT}. */
    private @Nullable String oldestRetainedKey;

    /** The last manifest, if its upload or confirmation has failed and it has not been deleted. */
    private @Nullable String unconfirmedKey;

    ManifestTracker(CatalogContext context, FenceRegistry registry) {
        this.context = context;
        this.registry = registry;
    }

    /** Returns the last manifest that this or an earlier owner has confirmed. */
    @Nullable
    String findLastKey() {
        return confirmedKey == null ? findLoggedKey() : confirmedKey;
    }

    /** With a full journal, that is an earlier one than {@link #findLastKey}. */
    @Nullable
    String findLoggedKey() {
        return context.getCatalogState().getConfirmedManifestKey();
    }

    /**
     * Adds the logged manifest, and those of {@code laterKeys} from before a restore. The others can be of an offline tiering, whose
     * objects the {@link OrphanCollector} deletes first.
     */
    void addInheritedKeys(List<String> laterKeys) {
        long generation = Generations.getGeneration(context.keys().getOwnerEpoch());
        laterKeys.stream()
                .flatMap(key -> ManifestKey.parseKey(key).stream())
                .filter(key -> key.incarnationId() == null || Generations.getGeneration(key.ownerEpoch()) < generation)
                .forEach(key -> keys.add(key.objectKey()));
        String loggedKey = findLoggedKey();
        if (loggedKey != null) {
            keys.add(loggedKey);
        }
    }

    /**
     * Runs {@code check} after {@code upload}, which has just started. Once both have succeeded, this owner, later ones and the other
     * containers require the manifest.
     */
    CompletableFuture<Void> confirmUpload(
            String key, CompletableFuture<Void> upload, Supplier<CompletableFuture<Void>> check) {
        keys.add(key);
        AppendClock clock = context.container().clock();
        long startMicros = registry.getUploadStartMicros(0, clock.getTimeMicros());
        CompletableFuture<Witness> witness =
                upload.thenApply(_ -> new Witness(0, key, startMicros, Math.max(startMicros, clock.getTimeMicros())));
        return deleteUnconfirmedIfCopy(witness.thenCompose(_ -> check.get())
                        .whenComplete((_, failure) -> unconfirmedKey = failure == null ? null : key))
                .thenRun(() -> {
                    confirmedKey = key;
                    registry.addWitness(witness.resultNow());
                    if (context.hasJournalSpace()) {
                        oldestRetainedKey = findLoggedKey();
                        context.container().writer().appendRecord(new ManifestConfirmed(key));
                    }
                });
    }

    /** If {@code check} finds an old copy, deletes the manifest that may have reached it, and would prevent a restore from it. */
    CompletableFuture<Void> deleteUnconfirmedIfCopy(CompletableFuture<Void> check) {
        return check.exceptionallyCompose(failure -> {
            String key = unconfirmedKey;
            if (key == null || !FenceMonitor.isMissingObject(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            return context.bucket().deleteObjects(List.of(key)).thenCompose(remainingKeys -> {
                if (remainingKeys.isEmpty() && key.equals(unconfirmedKey)) {
                    unconfirmedKey = null;
                }
                return CompletableFuture.failedFuture(failure);
            });
        });
    }

    /** Returns the manifests before the last two logged ones. The caller deletes them once the log has committed. */
    List<String> takeObsoleteKeys() {
        if (oldestRetainedKey == null) {
            return List.of();
        }
        SortedSet<String> obsolete = keys.headSet(oldestRetainedKey);
        List<String> result = List.copyOf(obsolete);
        obsolete.clear();
        return result;
    }

    /** Like {@link #takeObsoleteKeys}, by a listing. It finds late uploads, and what earlier owners and releases have left. */
    CompletableFuture<List<String>> listObsoleteKeys() {
        String endKey = oldestRetainedKey;
        return context.bucket()
                .listAllKeys(ManifestKey.getPrefix(context.keys().getContainerId()), "")
                .thenApply(listed -> listed.stream()
                        .filter(key -> endKey != null && key.compareTo(endKey) < 0)
                        .toList());
    }
}
