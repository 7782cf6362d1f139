package io.tierstream.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.BucketClient;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ObjectScanTest {
    private static final String PATH = "container-1/b/";
    private static final List<String> DIRECTORIES =
            List.of("data/shared/", "data/stream-1/", "data/stream-10/", "index/");

    @Test
    void tenTimesTheOtherObjectsCostNoFurtherRequest() {
        assertThat(countScanPages(500)).isEqualTo(countScanPages(50));
    }

    private static int countScanPages(int objectsPerOtherPath) {
        var world = new SimulatedWorld(1);
        SimulatedProcess process = world.startProcess("node");
        ObjectStore bucket = new SimulatedObjectStore(world).createClient(process);
        List<String> expectedKeys = new ArrayList<>();
        for (String directory : DIRECTORIES) {
            expectedKeys.addAll(putObjects(bucket, directory + PATH, 20));
            for (String path : List.of("container-0/b/", "container-1/a/", "container-1/c/", "container-10/b/")) {
                putObjects(bucket, directory + path, objectsPerOtherPath);
            }
        }
        world.runFor(Duration.ofSeconds(1));

        var scan = new ObjectScan(
                new BucketClient(process.createEventLoop(), bucket, process.getWorkers()), List.of(PATH));
        List<String> keys = new ArrayList<>();
        while (!scan.isFinished()) {
            CompletableFuture<List<String>> page = scan.listNextPage();
            world.runUntil(page::isDone, Duration.ofSeconds(1));
            keys.addAll(page.join());
        }
        assertThat(keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
        return scan.getPageCount();
    }

    private static List<String> putObjects(ObjectStore bucket, String prefix, int count) {
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            keys.add(prefix + index);
            var _ = bucket.putObject(keys.getLast(), Unpooled.wrappedBuffer(new byte[1]));
        }
        return keys;
    }
}
