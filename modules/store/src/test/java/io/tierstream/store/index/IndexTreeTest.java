package io.tierstream.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Slice;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.TreeRewriter.Change;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a tree under seeded random updates with a sorted map. */
class IndexTreeTest implements IndexReader.Source {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("node");
    private final BucketClient bucket = new BucketClient(
            process.createEventLoop(), new SimulatedObjectStore(world).createClient(process), process.getWorkers());
    private final PageCache cache = new PageCache(bucket, () -> 8 << 10);
    private final IndexReader reader = new IndexReader(this, cache);
    private final NavigableMap<IndexKey, SliceEntry> model = new TreeMap<>();
    private final Set<PageReference> livePages = new HashSet<>();
    private PageReference root;

    @Override
    public PageReference getRoot() {
        return root;
    }

    @Override
    public NavigableMap<IndexKey, IndexEntry> getRecentEntries() {
        return new TreeMap<>();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8, 128})
    void agreesWithASortedMapAndFreesEveryPage(int pageCapacity) {
        var random = new Random(pageCapacity);
        for (int round = 0; round < 40; round++) {
            NavigableMap<IndexKey, Change> changes = new TreeMap<>();
            for (int count = random.nextInt(1, 80); count > 0; count--) {
                SliceEntry entry = createEntry(random);
                boolean removal = random.nextInt(40) < round;
                changes.put(entry.getKey(), _ -> removal ? Optional.empty() : Optional.of(entry));
                model.compute(entry.getKey(), (_, _) -> removal ? null : entry);
            }
            updateTree("pack-" + round, pageCapacity, changes);
            checkSearches(random.nextInt(3), random.nextInt(1000), random.nextInt(1, 60));
        }
        NavigableMap<IndexKey, Change> removals = new TreeMap<>();
        model.keySet().forEach(key -> removals.put(key, _ -> Optional.empty()));

        updateTree("last-pack", pageCapacity, removals);

        assertThat(root).isNull();
        assertThat(livePages).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void keepsALogarithmicHeightUnderAscendingInsertions(int pageCapacity) {
        for (long segmentId = 0; segmentId < 64; segmentId++) {
            var link = new IndexEntry.SegmentLink(1, segmentId);
            updateTree("pack-" + segmentId, pageCapacity, new TreeMap<>(Map.of(link.getKey(), _ -> Optional.of(link))));
        }

        assertThat(root.level()).isLessThan(6);
    }

    @Test
    void holdsABoundedNumberOfLeavesWhileItRewritesAll() {
        int pageCapacity = 8;
        long leafCount = 2000;
        NavigableMap<IndexKey, Change> insertions = new TreeMap<>();
        for (long segmentId = 0; segmentId < leafCount * pageCapacity; segmentId++) {
            var link = new IndexEntry.SegmentLink(1, segmentId);
            insertions.put(link.getKey(), _ -> Optional.of(link));
        }
        updateTree("first-pack", pageCapacity, insertions);
        // The cache is too small for the tree, so only the update can keep a decoded entry reachable.
        List<WeakReference<IndexEntry>> sampledEntries = new ArrayList<>();
        List<Long> reachableLeafCounts = new ArrayList<>();
        NavigableMap<IndexKey, Change> changes = new TreeMap<>();
        for (long leafIndex = 0; leafIndex < leafCount; leafIndex++) {
            changes.put(IndexKey.ofSegmentLink(1, leafIndex * pageCapacity), entry -> {
                sampledEntries.add(new WeakReference<>(entry.orElseThrow()));
                if (sampledEntries.size() % 500 == 0) {
                    System.gc();
                    reachableLeafCounts.add(sampledEntries.stream()
                            .filter(sample -> !sample.refersTo(null))
                            .count());
                }
                return entry;
            });
        }

        updateTree("second-pack", pageCapacity, changes);

        assertThat(reachableLeafCounts).hasSize(4).allMatch(count -> count <= 300);
        assertThat(livePages.stream().collect(Collectors.groupingBy(PageReference::objectKey, Collectors.counting())))
                .allSatisfy((_, pageCount) -> assertThat(pageCount).isLessThan(600));
        assertThat(listKeys()).isEqualTo(List.copyOf(insertions.keySet()));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void agreesWithASortedSetWhenUpdatesChangeThousandsOfLeaves(int pageCapacity) {
        var random = new Random(pageCapacity);
        Set<IndexKey> expectedKeys = new TreeSet<>();
        for (int removalPercent : new int[] {0, 0, 10, 50, 90, 30, 99, 0, 100}) {
            NavigableMap<IndexKey, Change> changes = new TreeMap<>();
            int changePercent = removalPercent > 50 ? 100 : random.nextInt(5, 60);
            for (long segmentId = 0; segmentId < 10_000; segmentId++) {
                var link = new IndexEntry.SegmentLink(1, segmentId);
                if (random.nextInt(100) >= changePercent) {
                    continue;
                }
                if (random.nextInt(100) < removalPercent) {
                    changes.put(link.getKey(), _ -> Optional.empty());
                    expectedKeys.remove(link.getKey());
                } else {
                    changes.put(link.getKey(), _ -> Optional.of(link));
                    expectedKeys.add(link.getKey());
                }
            }

            updateTree("pack-" + random.nextLong(), pageCapacity, changes);

            assertThat(listKeys()).isEqualTo(List.copyOf(expectedKeys));
        }
        assertThat(root).isNull();
    }

    /** Reads the whole tree from the bucket, and asserts that it consists of exactly {@code livePages}. */
    private List<IndexKey> listKeys() {
        var emptyCache = new PageCache(bucket, () -> 0);
        List<IndexKey> keys = new ArrayList<>();
        Set<PageReference> reachablePages = new HashSet<>();
        List<PageReference> level = root == null ? List.of() : List.of(root);
        while (!level.isEmpty()) {
            reachablePages.addAll(level);
            List<IndexPage> pages = awaitResult(Tasks.mapInParallel(level, emptyCache::loadPage));
            pages.forEach(page -> page.entries().forEach(entry -> keys.add(entry.getKey())));
            level = pages.stream().flatMap(page -> page.children().stream()).toList();
        }
        assertThat(reachablePages).isEqualTo(livePages);
        return keys;
    }

    private void checkSearches(long streamId, long sinceMicros, int maxCount) {
        var expected = model.values().stream()
                .filter(entry -> entry.streamId() == streamId && entry.slice().lastAppendTimeMicros() >= sinceMicros)
                .toList();
        var range = IndexRange.ofStream(streamId);
        assertThat(awaitResult(
                        reader.findSlices(range, summary -> summary.maxLastTimeMicros() >= sinceMicros, maxCount)))
                .isEqualTo(expected.stream().limit(maxCount).toList());
        assertThat(awaitResult(reader.summarizeSlices(range, sinceMicros)))
                .isEqualTo(expected.stream()
                        .map(SliceEntry::getSummary)
                        .reduce(IndexSummary.EMPTY, IndexSummary::combineWith));
    }

    private void updateTree(String packKey, int pageCapacity, NavigableMap<IndexKey, Change> changes) {
        var packCount = new AtomicInteger();
        var writer = new TreeWriter(() -> packKey + "-" + packCount.incrementAndGet(), pageCapacity, cache, bucket);
        var tree = awaitResult(writer.storeTree(root, changes));
        tree.newPages().forEach(page -> assertThat(livePages.add(page)).isTrue());
        tree.supersededPages()
                .forEach(page -> assertThat(livePages.remove(page)).isTrue());
        root = tree.root();
    }

    private static SliceEntry createEntry(Random random) {
        long timeMicros = random.nextInt(1000);
        var slice = new Slice(
                "chunk", 0, random.nextInt(1, 100), 0, random.nextInt(50), 1, timeMicros, timeMicros, 1, 0, 0, null);
        return new SliceEntry(random.nextInt(3), random.nextInt(4), slice, random.nextInt(100));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofMinutes(1));
        return future.getNow(null);
    }
}
