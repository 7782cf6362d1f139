package io.tierstream.simulation.history;

import io.netty.buffer.Unpooled;
import io.tierstream.simulation.history.Violation.Kind;
import io.tierstream.simulation.swarm.Coverage;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.ObjectEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexPage;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.StoreRecord.CatalogSnapshot;
import io.tierstream.store.state.StoredStream;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads every container's newest manifest and its whole index from the bucket. No object to which they refer may be missing
 * at any time, their counts and totals must be exact, and after collection nothing else may be left.
 */
public final class BucketChecker {
    private static final Pattern CONTAINER_KEY = Pattern.compile("(data|index|manifest)/.*");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Exceeds the pause between two passes of orphan collection. */
    private static final Duration COLLECTION_TIMEOUT = Duration.ofMinutes(10);

    private final SimulatedWorld world;
    private final SimulatedObjectStore bucket;
    private final Coverage coverage;
    private final Map<String, Contents> contentsByManifest = new HashMap<>();

    /** {@code objectKeys} are those of a manifest and of the objects that it counts. */
    private record Contents(Set<String> objectKeys, List<SliceEntry> slices, List<IndexEntry> treeEntries) {}

    public BucketChecker(SimulatedWorld world, SimulatedObjectStore bucket, Coverage coverage) {
        this.world = world;
        this.bucket = bucket;
        this.coverage = coverage;
        bucket.setDeletionObserver(this::checkDeletion);
    }

    /** Runs the world, which has no writers or faults any more, until the bucket holds only referenced objects. */
    public void waitForCollection() {
        long deadlineNanos = world.getNanos() + COLLECTION_TIMEOUT.toNanos();
        Set<String> unreferencedKeys = new TreeSet<>(bucket.getKeys());
        unreferencedKeys.removeIf(key -> !CONTAINER_KEY.matcher(key).matches());
        while (true) {
            unreferencedKeys.retainAll(new TreeSet<>(bucket.getKeys()));
            findNewestManifestKeys().forEach(key -> unreferencedKeys.removeAll(getContents(key).objectKeys));
            if (unreferencedKeys.isEmpty()) {
                return;
            }
            if (world.getNanos() >= deadlineNanos) {
                throw new Violation(Kind.ORPHAN_OBJECT, "collection has left " + unreferencedKeys);
            }
            world.runFor(POLL_INTERVAL);
        }
    }

    /** Describes a slice of a stream that ends before {@code timeMicros}, or returns an empty string. */
    public String describeSlicesBefore(long streamId, long timeMicros) {
        return findNewestManifestKeys().stream()
                .flatMap(key -> getContents(key).slices.stream())
                .filter(entry -> entry.streamId() == streamId && entry.slice().lastAppendTimeMicros() < timeMicros)
                .map(SliceEntry::toString)
                .findFirst()
                .orElse("");
    }

    /** Returns the entries in the index trees of the newest manifests. */
    public List<IndexEntry> listTreeEntries() {
        return findNewestManifestKeys().stream()
                .flatMap(key -> getContents(key).treeEntries.stream())
                .toList();
    }

    private void checkDeletion(String objectKey) {
        coverage.incrementCounter("bucket.deleted." + objectKey.substring(0, objectKey.indexOf('/')));
        for (String manifestKey : findNewestManifestKeys()) {
            if (manifestKey.equals(objectKey) && bucket.hasServedCopy()) {
                checkPredecessor(manifestKey);
            } else if (getContents(manifestKey).objectKeys.contains(objectKey)) {
                throw new Violation(Kind.MISSING_OBJECT, "%s needs the deleted %s".formatted(manifestKey, objectKey));
            }
        }
    }

    /**
     * A container deletes a manifest whose confirmation has met an old copy. The previous one must still be complete, and a
     * container's first has no events.
     */
    private void checkPredecessor(String manifestKey) {
        String prefix = manifestKey.substring(0, manifestKey.lastIndexOf('/') + 1);
        Optional<String> previousKey = bucket.getKeys().stream()
                .filter(key -> key.startsWith(prefix) && key.compareTo(manifestKey) < 0)
                .max(Comparator.naturalOrder());
        if (previousKey.isPresent()) {
            checkManifest(previousKey.get());
        } else if (!getContents(manifestKey).slices.isEmpty()) {
            throw new Violation(Kind.MISSING_OBJECT, "the only manifest %s is deleted".formatted(manifestKey));
        }
    }

    private List<String> findNewestManifestKeys() {
        Map<String, String> newestKeys = new TreeMap<>();
        bucket.getKeys().stream()
                .filter(key -> key.startsWith("manifest/"))
                .forEach(key -> newestKeys.put(key.substring(0, key.lastIndexOf('/')), key));
        return List.copyOf(newestKeys.values());
    }

    private Contents getContents(String manifestKey) {
        return contentsByManifest.computeIfAbsent(manifestKey, this::checkManifest);
    }

    private Contents checkManifest(String manifestKey) {
        var manifest = CatalogManifest.decodeManifest(
                manifestKey, Unpooled.wrappedBuffer(getObject(manifestKey, manifestKey)));
        CatalogSnapshot catalog = manifest.checkpoint().catalog();
        List<IndexEntry> entries = new ArrayList<>(catalog.packChanges());
        Map<String, Integer> uncounted = new TreeMap<>();
        Stream.ofNullable(catalog.root()).forEach(root -> readPage(manifestKey, root, entries, uncounted));
        for (IndexEntry entry : entries) {
            if (entry instanceof ObjectEntry object) {
                uncounted.merge(object.objectKey(), -object.referenceCount(), Integer::sum);
            }
            Stream.ofNullable(entry.getReferencedKey()).forEach(key -> uncounted.merge(key, 1, Integer::sum));
        }
        if (uncounted.values().stream().anyMatch(count -> count != 0)) {
            throw new Violation(
                    Kind.WRONG_ACCOUNTING, "%s has uncounted references: %s".formatted(manifestKey, uncounted));
        }
        List<SliceEntry> slices = Stream.concat(entries.stream(), catalog.recentEntries().stream())
                .filter(SliceEntry.class::isInstance)
                .map(SliceEntry.class::cast)
                .toList();
        checkTotals(manifestKey, manifest, slices);
        Set<String> keys = new TreeSet<>(uncounted.keySet());
        catalog.recentEntries()
                .forEach(entry -> Stream.ofNullable(entry.getReferencedKey()).forEach(keys::add));
        keys.add(manifestKey);
        keys.forEach(key -> getObject(manifestKey, key));
        return new Contents(keys, slices, entries);
    }

    private static void checkTotals(String manifestKey, CatalogManifest manifest, List<SliceEntry> slices) {
        var state = new ContainerState();
        state.applyRecord(manifest.createTieredCheckpoint(), 0, 0);
        Map<Long, Long> unaccountedBytes = new TreeMap<>();
        for (StoredStream stream : state.getStreams()) {
            unaccountedBytes.put(
                    stream.getInfo().streamId(),
                    -stream.getSliceTotals().storedBytes()
                            - stream.getSliceTotals().compactableBytes());
        }
        for (SliceEntry slice : slices) {
            unaccountedBytes.merge(
                    slice.streamId(), slice.slice().byteLength() + slice.getCompactableBytes(), Long::sum);
        }
        if (unaccountedBytes.values().stream().anyMatch(byteCount -> byteCount != 0)) {
            throw new Violation(
                    Kind.WRONG_ACCOUNTING,
                    "%s has unaccounted bytes by streamId: %s".formatted(manifestKey, unaccountedBytes));
        }
    }

    private void readPage(
            String manifestKey, PageReference reference, List<IndexEntry> entries, Map<String, Integer> counts) {
        byte[] pack = getObject(manifestKey, reference.objectKey());
        IndexPage page = FrameCodec.decodeFrame(
                IndexPage.class,
                Unpooled.wrappedBuffer(pack, (int) reference.byteOffset(), reference.byteLength()),
                reference.toString());
        if (reference.level() == 2) {
            coverage.incrementCounter("bucket.thirdLevelPages");
        }
        counts.merge(reference.objectKey(), 1, Integer::sum);
        entries.addAll(page.entries());
        page.children().forEach(child -> readPage(manifestKey, child, entries, counts));
    }

    private byte[] getObject(String manifestKey, String objectKey) {
        byte[] content = bucket.findObject(objectKey);
        if (content == null) {
            throw new Violation(Kind.MISSING_OBJECT, "%s refers to the absent %s".formatted(manifestKey, objectKey));
        }
        return content;
    }
}
