package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.FenceRecord;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The manifests of a container that has no owner. Each new one directly follows the newest, so that every later manifest of an
 * owner replaces it. Confined to the loop of its bucket client.
 */
public final class OfflineManifests {
    private final BucketClient bucket;
    private final int containerId;
    private @Nullable ManifestKey newestKey;
    private int containerCount;

    public OfflineManifests(BucketClient bucket, int containerId) {
        this.bucket = bucket;
        this.containerId = containerId;
    }

    /** Reads the newest manifest. It precedes the other calls. */
    public CompletableFuture<Optional<LogSnapshot>> readNewest() {
        return findNewestKey().thenCompose(found -> {
            newestKey = found.orElse(null);
            return found.map(this::readSnapshot).orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
        });
    }

    /** Returns the key of the newest manifest, which must exist. */
    public String getNewestKey() {
        return Objects.requireNonNull(newestKey).objectKey();
    }

    /** Returns whether {@code log} contains the position of the newest manifest, or there is none. */
    public CompletableFuture<Boolean> isNewestInLog(LogSnapshot log) {
        ManifestKey key = newestKey;
        if (key == null) {
            return CompletableFuture.completedFuture(true);
        }
        long generation = Generations.getGeneration(key.ownerEpoch());
        return key.isInLog(log.state().getCatalog(), log.getGeneration(), bucket)
                .thenApply(contained -> contained
                        && (generation < log.getGeneration()
                                || (generation == log.getGeneration() && key.logEndIndex() <= log.logEndIndex())));
    }

    /** Returns the container's last fence record if {@code log} does not contain its position. It can follow the newest manifest. */
    public CompletableFuture<Optional<FenceRecord>> findLaterRecord(LogSnapshot log) {
        return FenceStore.readLastRecord(bucket, containerId)
                .thenApply(last ->
                        last.filter(record -> Generations.getGeneration(record.ownerEpoch()) >= log.getGeneration()
                                && log.findEndIndex(record.incarnationId()) < record.logEndIndex()));
    }

    /**
     * Returns an object that {@code state} has added since {@code manifestState} and that the bucket lacks, as an old copy of it
     * does. The index root stands for all objects that the tree names.
     */
    public CompletableFuture<Optional<String>> findMissingObject(ContainerState state, ContainerState manifestState) {
        Set<String> keys = collectRecentKeys(state);
        keys.removeAll(collectRecentKeys(manifestState));
        return Tasks.mapInParallel(
                        List.copyOf(keys),
                        key -> bucket.readRange(key, 0, 1, _ -> Optional.<String>empty())
                                .exceptionallyCompose(
                                        failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                                                ? CompletableFuture.completedFuture(Optional.of(key))
                                                : CompletableFuture.failedFuture(failure)))
                .thenApply(results -> results.stream().flatMap(Optional::stream).findFirst());
    }

    /** Stores {@code snapshot}, whose last entry is of {@code writerEpoch}. Fails if another process has stored a manifest. */
    public CompletableFuture<Void> writeManifest(LogSnapshot snapshot, long writerEpoch, long nowNanos) {
        ManifestKey previous = newestKey;
        boolean laterEpoch = previous == null || writerEpoch > previous.ownerEpoch();
        String key = ManifestKey.formatKey(
                containerId,
                laterEpoch ? writerEpoch : Objects.requireNonNull(previous).ownerEpoch(),
                laterEpoch ? 0 : Objects.requireNonNull(previous).getSequence() + 1,
                Objects.requireNonNull(snapshot.incarnationId()),
                snapshot.logEndIndex(),
                snapshot.completeBeforeMicros());
        var manifest = new CatalogManifest(
                containerId,
                snapshot.completeBeforeMicros(),
                snapshot.state().createCheckpoint(nowNanos),
                containerCount);
        return checkNewestKey()
                .thenCompose(_ -> bucket.runOnWorker(() -> FrameCodec.encodeFrame(CatalogManifest.class, manifest)))
                .thenCompose(content -> bucket.writeObject(key, content))
                .thenCompose(_ -> {
                    newestKey = ManifestKey.parseKey(key).orElseThrow();
                    return checkNewestKey();
                });
    }

    private CompletableFuture<Void> checkNewestKey() {
        return findNewestKey().thenAccept(found -> {
            if (!found.equals(Optional.ofNullable(newestKey))) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        ("another process has changed the manifests of containerId=%d, whose newest is now key='%s'; stop all"
                                        + " nodes, and run the command again")
                                .formatted(
                                        containerId,
                                        found.map(ManifestKey::objectKey).orElse("")));
            }
        });
    }

    private CompletableFuture<Optional<ManifestKey>> findNewestKey() {
        return bucket.listAllKeys(ManifestKey.getPrefix(containerId), "")
                .thenApply(keys -> keys.reversed().stream()
                        .flatMap(key -> ManifestKey.parseKey(key).stream())
                        .findFirst());
    }

    private CompletableFuture<Optional<LogSnapshot>> readSnapshot(ManifestKey key) {
        return bucket.readObject(key.objectKey(), content -> CatalogManifest.decodeManifest(key.objectKey(), content))
                .thenApply(manifest -> {
                    containerCount = manifest.containerCount();
                    var state = new ContainerState();
                    state.applyRecord(manifest.checkpoint(), 0, 0);
                    return Optional.of(new LogSnapshot(
                            state, key.incarnationId(), key.logEndIndex(), manifest.completeBeforeMicros()));
                });
    }

    private static Set<String> collectRecentKeys(ContainerState state) {
        Set<String> keys = new TreeSet<>();
        Stream.ofNullable(state.getCatalog().getRoot()).forEach(root -> keys.add(root.objectKey()));
        for (IndexEntry entry : state.getCatalog().copyRecentEntries()) {
            if (entry instanceof SliceEntry slice) {
                keys.add(slice.slice().objectKey());
            }
        }
        return keys;
    }
}
