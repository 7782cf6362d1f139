package io.tierstream.controller.scaling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tierstream.controller.scaling.SplitPlanner.Part;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SplitPlannerTest {
    @Test
    void cutsAtQuantilesWithShortestBoundaries() {
        List<Bytes> sample = Stream.of("ap-south", "eu-north", "eu-west", "us-east")
                .flatMap(region -> IntStream.range(10, 40).mapToObj(truck -> Bytes.ofUtf8(region + "/truck-" + truck)))
                .toList();

        assertThat(SplitPlanner.planSplit(KeyRange.ALL, sample, 2))
                .containsExactly(
                        createPart("", 0.25), createPart("e", 0.25), createPart("eu-w", 0.25), createPart("u", 0.25));
    }

    @Test
    void isolatesOnlyKeyAndThenStops() {
        Bytes key = Bytes.ofUtf8("k");
        List<Bytes> sample = Collections.nCopies(100, key);

        assertThat(SplitPlanner.planSplit(KeyRange.ALL, sample, 5))
                .containsExactly(createPart("", 0), createPart("k", 1), createPart("k\0", 0));
        assertThat(SplitPlanner.planSplit(KeyRange.ofKey(key), sample, 5)).containsExactly(createPart("k", 1));
    }

    @Property(seed = "1", tries = 500)
    void partsAreOrderedWithinRangeAndHoldTheirShares(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 1024) int sampleSize,
            @ForAll @DoubleRange(min = 1.01, max = 1000) double overload) {
        var random = new Random(seed);
        var range = new KeyRange(Bytes.wrap(new byte[] {0}), Bytes.wrap(new byte[] {1, 1, 0}));
        List<Bytes> sample = Stream.generate(() -> drawKey(random))
                .filter(range::contains)
                .limit(sampleSize)
                .sorted()
                .toList();

        List<Part> parts = SplitPlanner.planSplit(range, sample, overload);

        assertThat(parts).hasSizeGreaterThan(1);
        assertThat(parts.getFirst().start()).isEqualTo(range.start());
        for (int index = 0; index < parts.size(); index++) {
            var partRange = new KeyRange(
                    parts.get(index).start(),
                    index + 1 < parts.size() ? parts.get(index + 1).start() : range.end());
            assertThat(parts.get(index).share() * sampleSize)
                    .isCloseTo(
                            (double) sample.stream().filter(partRange::contains).count(), within(1e-6));
        }
    }

    /** Draws from a small alphabet, so that keys repeat and are prefixes of each other. */
    private static Bytes drawKey(Random random) {
        byte[] key = new byte[random.nextInt(8)];
        for (int index = 0; index < key.length; index++) {
            key[index] = (byte) (random.nextInt(3) - 1);
        }
        return Bytes.wrap(key);
    }

    private static Part createPart(String start, double share) {
        return new Part(Bytes.ofUtf8(start), share);
    }
}
