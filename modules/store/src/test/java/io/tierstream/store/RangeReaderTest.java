package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RangeReaderTest implements RangeReader.Listener {
    private static final String KEY = "data/chunk";
    private static final int MAX_REQUESTS_PER_SECOND = 500;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedObjectStore bucket = new SimulatedObjectStore(world);
    private final SimulatedProcess node = world.startProcess("node");
    private final EventLoop loop = node.createEventLoop();
    private final ObjectStore objectStore = bucket.createClient(node);
    private final RangeReader reader = new RangeReader(loop, objectStore, MAX_REQUESTS_PER_SECOND, this);
    private final byte[] content = new byte[200_000];
    private final List<Slice> readSlices = new ArrayList<>();
    private final List<Slice> failedSlices = new ArrayList<>();

    @BeforeEach
    void createObject() {
        new Random(1).nextBytes(content);
        var upload = objectStore.putObject(KEY, loop.getAllocator().buffer().writeBytes(content));
        world.runUntil(upload::isDone, Duration.ofSeconds(10));
    }

    @AfterEach
    void checkNoBufferLeaks() {
        node.getAllocator().checkNoLeaks();
    }

    @Test
    void combinesAdjacentAndOverlappingSlicesButNotDistantOnes() {
        List<Slice> slices =
                List.of(createSlice(1010, 1000), createSlice(0, 1000), createSlice(500, 100), createSlice(9000, 1000));

        slices.forEach(reader::readSlice);
        world.runFor(Duration.ofSeconds(1));

        assertThat(readSlices).containsExactlyInAnyOrderElementsOf(slices);
        assertThat(bucket.getGetCount()).isEqualTo(2);
    }

    @Test
    void failsOnlyTheSliceThatEndsAfterItsObject() {
        Slice valid = createSlice(content.length - 200, 100);
        Slice invalid = createSlice(content.length - 100, 101);

        reader.readSlice(valid);
        reader.readSlice(invalid);
        world.runFor(Duration.ofSeconds(1));

        assertThat(readSlices).containsExactly(valid);
        assertThat(failedSlices).containsExactly(invalid);
    }

    @Test
    void raisesItsRequestRateGraduallyToTheLimit() {
        for (int index = 0; index < 2000; index++) {
            reader.readSlice(createSlice(100 * index, 10));
        }

        world.runFor(Duration.ofMillis(500));
        assertThat(bucket.getGetCount()).isBetween(100L, 200L);
        world.runFor(Duration.ofMillis(1500));
        long initialCount = bucket.getGetCount();
        world.runFor(Duration.ofSeconds(1));
        assertThat(bucket.getGetCount() - initialCount)
                .isBetween(MAX_REQUESTS_PER_SECOND - 25L, MAX_REQUESTS_PER_SECOND + 25L);
        world.runFor(Duration.ofSeconds(5));
        assertThat(readSlices).hasSize(2000);
    }

    @Override
    public void onSliceRead(Slice slice, ByteBuf bytes) {
        int offset = (int) slice.byteOffset();
        assertThat(ByteBufUtil.getBytes(bytes))
                .isEqualTo(Arrays.copyOfRange(content, offset, offset + slice.byteLength()));
        bytes.release();
        readSlices.add(slice);
    }

    @Override
    public void onSliceFailed(Slice slice, Throwable failure) {
        failedSlices.add(slice);
    }

    private static Slice createSlice(int offset, int length) {
        return new Slice(KEY, offset, length, 0, 0, 1, 0, 0, length, 0, 0, null);
    }
}
