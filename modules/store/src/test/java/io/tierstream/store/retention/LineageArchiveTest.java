package io.tierstream.store.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.AncestorEnds.Entry;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LineageArchiveTest {
    private static final long STREAM_ID = 1;
    private static final long SEGMENT_ID_LIMIT = 100;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final LineageArchive archive =
            new LineageArchive(new SimulatedObjectStore(world).createClient(world.startProcess("store")));

    /** A page of the simulated listing has 7 keys. Each of the 12 objects lacks another entry, and none lacks that of segment 22. */
    @Test
    void mergesTheEndsOfAllPagesOfTheListing() {
        LongStream.range(10, 22)
                .forEach(omittedId -> awaitResult(archive.saveEnds(
                        STREAM_ID,
                        new AncestorEnds(
                                SEGMENT_ID_LIMIT,
                                LongStream.rangeClosed(10, 22)
                                        .filter(segmentId -> segmentId != omittedId)
                                        .mapToObj(segmentId -> new Entry(segmentId, 1, 5))
                                        .toList()))));

        assertThat(awaitResult(archive.findEnds(STREAM_ID, SEGMENT_ID_LIMIT)).entries())
                .extracting(Entry::segmentId)
                .containsExactly(22L);
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        world.runUntil(result::isDone, Duration.ofMinutes(1));
        return result.join();
    }
}
