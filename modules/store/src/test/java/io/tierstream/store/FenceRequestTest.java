package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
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
import org.junit.jupiter.api.Test;

/** The requests that the fence adds, and what happens when they stall or fail. */
class FenceRequestTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    /** Each is a method of {@link ObjectStore}, a space and the first argument. */
    private final List<String> requests = new ArrayList<>();

    private Predicate<String> isStalled = _ -> false;

    @Override
    StoreConfig getConfig() {
        return CONFIG.withCatalog(CatalogConfig.create(INTERVAL.toNanos(), 0, 0, 0));
    }

    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(client, arguments);
                    if (!(result instanceof CompletableFuture)) {
                        return result;
                    }
                    requests.add(method.getName() + " " + arguments[0]);
                    return isStalled.test(requests.getLast()) ? new CompletableFuture<>() : result;
                });
    }

    @Test
    void idleContainerWritesOnlyItsManifestAndListsNothing() {
        world.runFor(INTERVAL.multipliedBy(2));
        requests.clear();

        world.runFor(INTERVAL.multipliedBy(20));

        assertThat(findRequests("listKeys")).isEmpty();
        assertThat(findRequests("createObject")).isEmpty();
        assertThat(findRequests("putObject")).hasSizeBetween(19, 20).allMatch(request -> request.contains("manifest/"));
        assertThat(findRequests("deleteObjects")).hasSizeBetween(19, 20);
        assertThat(bucket.getKeys()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void chunksOfAWindowShareOneRecord() {
        createSegments(new StreamInfo(2, "other", StreamConfig.DEFAULT, 0), true, new SegmentInfo(10, KeyRange.ALL, 0));
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        writer.append(10, "a:1");
        world.runFor(Duration.ofSeconds(1));
        requests.clear();

        flushStream();

        assertThat(findRequests("putObject data/")).hasSize(2);
        assertThat(findRequests("createObject")).hasSize(1);
        assertThat(findRequests("listKeys")).isEmpty();
    }

    @Test
    void oldRecordsAreDeletedExceptTheFirstAndTheLastTwo() {
        appendEvents(connect().openWriter(SESSION), 0, 2000);
        flushStream();
        assertThat(findRequests("createObject")).hasSizeGreaterThan(5);

        world.runFor(INTERVAL.multipliedBy(2));

        assertThat(bucket.getKeys())
                .filteredOn(key -> key.startsWith(FenceKeys.PREFIX))
                .hasSize(3)
                .startsWith(FenceKeys.formatKey(0, 0, 1));
    }

    @Test
    void stalledRecordIsSentAgainWithoutAnotherUploadOfTheChunk() {
        connect().openWriter(SESSION).append(ROOT, "a:1");
        world.runFor(Duration.ofSeconds(1));
        requests.clear();
        isStalled = request -> request.startsWith("createObject")
                && findRequests("createObject").size() == 1;

        flushStream();

        assertThat(findRequests("createObject"))
                .hasSize(2)
                .containsOnly("createObject " + FenceKeys.formatKey(0, 0, 2));
        assertThat(findRequests("putObject data/")).hasSize(1);
    }

    @Test
    void newOwnerRequiresAWitnessThatItsPredecessorDidNotLog() {
        world.runFor(Duration.ofSeconds(1));
        restartStore();
        var witness = new Witness(0, FenceKeys.formatKey(0, 0, 9), 0, Long.MAX_VALUE / 2);
        fenceRegistry.applyState(new FenceState(Phase.EXTENDED, List.of(), List.of(witness)));
        requests.clear();

        world.runFor(INTERVAL);

        assertThat(findRequests("getRange " + witness.objectKey())).isNotEmpty();
        assertThat(findRequests("putObject")).isEmpty();
    }

    private List<String> findRequests(String prefix) {
        return requests.stream().filter(request -> request.startsWith(prefix)).toList();
    }
}
