package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.FenceKeys;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which copies of an extra bucket a container detects. See also the simulation's {@code ExtraBucketSafetyTest}. */
class ExtraBucketCopyTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration COMPACTION_AGE = Duration.ofMinutes(10);

    private final List<String> storedKeys = new ArrayList<>();
    private Predicate<String> isInExtraBucket = key -> key.startsWith("data/") || FenceKeys.parseBucketIndex(key) == 1;
    private CompletableFuture<Void> firstReplyReleased = CompletableFuture.completedFuture(null);
    private int writerCount;

    /** Until then, owners log nothing about the extra bucket, like those of format version 2. */
    private boolean upgraded;

    @Override
    StoreConfig getConfig() {
        long dayNanos = Duration.ofDays(1).toNanos();
        return CONFIG.withCatalog(new CatalogConfig(
                        3, 1, 64, INTERVAL.toNanos(), dayNanos, dayNanos, 8 << 10, COMPACTION_AGE.toNanos(), 1 << 20)
                .withTable(64 << 10, false));
    }

    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getBucketCount" -> upgraded ? 2 : 1;
                    case "getBucketIndex" -> upgraded && isInExtraBucket.test((String) arguments[0]) ? 1 : 0;
                    case "putObject" ->
                        ((CompletableFuture<?>) method.invoke(client, arguments))
                                .thenCompose(_ -> storedKeys.indexOf((String) arguments[0]) == 0
                                        ? firstReplyReleased
                                        : CompletableFuture.completedFuture(null));
                    default -> method.invoke(client, arguments);
                });
    }

    @BeforeEach
    void observeUploads() {
        bucket.setUploadObserver(key -> {
            if (isInExtraBucket.test(key)) {
                storedKeys.add(key);
            }
        });
    }

    @Test
    void upgradedContainerFindsItsLastChunkInTheIndex() {
        for (int count = 0; count < 6; count++) {
            tierEvents(4);
            world.runFor(INTERVAL.multipliedBy(10));
        }
        List<String> firstBucketKeys = List.copyOf(storedKeys.subList(3, 6));
        String lastKey = storedKeys.get(2);
        isInExtraBucket = isInExtraBucket.and(key -> !firstBucketKeys.contains(key));
        upgraded = true;

        checkCopyTakesNoUpload(lastKey::equals);
    }

    @Test
    void copyFromBeforeAMergedChunkIsFound() {
        upgradeStore();
        for (int count = 0; count < 3; count++) {
            tierEvents(40);
            world.runFor(INTERVAL.multipliedBy(5));
        }
        storedKeys.clear();
        world.runFor(COMPACTION_AGE.multipliedBy(2));
        assertThat(listStoredChunks()).hasSize(1);

        checkCopyTakesNoUpload(storedKeys::contains);
    }

    @Test
    void copyWithOnlyTheChunkWhoseReplyCameLastIsFound() {
        upgradeStore();
        firstReplyReleased = new CompletableFuture<>();
        startUpload();
        startUpload();
        assertThat(listStoredChunks()).hasSize(2);
        firstReplyReleased.complete(null);
        world.runFor(INTERVAL.multipliedBy(3));

        checkCopyTakesNoUpload(key -> storedKeys.indexOf(key) > 0);
    }

    /** Restarts on a copy without the keys of {@code isMissing}, and asserts that events stay in the journal until they are back. */
    private void checkCopyTakesNoUpload(Predicate<String> isMissing) {
        Runnable restoreObjects = bucket.removeObjects(isMissing);
        restartStore();
        startUpload();
        assertThat(getTotals().untieredBytes()).isPositive();

        restoreObjects.run();
        flushStream();
        assertThat(getTotals().untieredBytes()).isZero();
    }

    private void upgradeStore() {
        upgraded = true;
        restartStore();
        world.runFor(INTERVAL);
        storedKeys.clear();
    }

    private List<String> listStoredChunks() {
        return storedKeys.stream().filter(key -> key.startsWith("data/")).toList();
    }

    private void startUpload() {
        appendEvents(openWriter(), 0, 4);
        connect().sendRequest(new FlushStream(STREAM.streamId()));
        world.runFor(INTERVAL.multipliedBy(5));
    }

    private void tierEvents(int eventCount) {
        appendEvents(openWriter(), 0, eventCount);
        flushStream();
    }

    private TestConnection openWriter() {
        return connect().openWriter(new WriterSession("writer-" + writerCount++, 1, false));
    }
}
