package io.tierstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.client.fake.RecordingWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writers and readers under seeded splits, merges, refusals, silences, tiering and connection resets. */
class RandomizedScalingTest {
    private static final int STEP_COUNT = 400;

    static LongStream getSeeds() {
        return LongStream.range(0, 150);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void storesAndReadsEveryEventOnceInKeyOrder(long seed) {
        var fixture = new ClientFixture(seed);
        FakeCluster cluster = fixture.cluster;
        RandomGenerator random = fixture.world.getRandom();
        fixture.world.getNetwork().setLatency(Latency.between(Duration.ofNanos(100_000), Duration.ofMillis(3)));
        cluster.createStream("f", "m", "s");
        List<RecordingWriter> writers =
                List.of(fixture.openWriter(WriterOptions.DEFAULT), fixture.openWriter(WriterOptions.DEFAULT));
        ReaderOptions follow = ReaderOptions.DEFAULT.withFollow(true).withBufferBytes(1L << random.nextInt(10, 26));
        RecordingReader follower = fixture.openReader(follow);

        for (int step = 0; step < STEP_COUNT; step++) {
            // The second writer is mostly idle, so its map is many epochs old.
            int writerIndex = random.nextInt(20) == 0 ? 1 : 0;
            for (int count = random.nextInt(5); count > 0; count--) {
                writers.get(writerIndex).appendKeys(Character.toString(random.nextInt('a', 'z')) + writerIndex);
            }
            injectChange(fixture, random);
            cluster.appendTimeMicros++;
            fixture.runForMillis(random.nextInt(3));
        }
        writers.forEach(writer -> fixture.awaitResult(writer.session.flush()));

        List<String> appended =
                writers.stream().flatMap(writer -> writer.appended.stream()).toList();
        Map<String, List<String>> expected = FakeCluster.groupByKey(appended);
        fixture.world.runUntil(() -> follower.events.size() >= appended.size(), ClientFixture.TIMEOUT);
        assertThat(FakeCluster.groupByKey(cluster.getStoredEvents())).isEqualTo(expected);
        assertThat(FakeCluster.groupByKey(writers.get(0).acknowledged))
                .isEqualTo(FakeCluster.groupByKey(writers.get(0).appended));
        assertThat(FakeCluster.groupByKey(follower.events)).isEqualTo(expected);
        assertThat(FakeCluster.groupByKey(fixture.readAll(ReaderOptions.DEFAULT)))
                .isEqualTo(expected);
        assertThat(fixture.readAll(ReaderOptions.DEFAULT.withKey("m0"))).isEqualTo(expected.get("m0"));
        fixture.checkNoLeaks();
    }

    private static void injectChange(ClientFixture fixture, RandomGenerator random) {
        FakeCluster cluster = fixture.cluster;
        List<FakeSegment> segments = cluster.getSegments();
        FakeSegment segment = segments.get(random.nextInt(Math.max(segments.size() - 8, 0), segments.size()));
        Integer containerId = segment.info.containerId();
        Runnable undo = () -> {};
        switch (random.nextInt(25)) {
            case 0, 1, 2 -> {
                List<FakeSegment> successors = cluster.sealRandomSegments(random);
                undo = () -> cluster.activateSegments(successors);
            }
            case 3 -> {
                segment.refusalCode = ErrorCode.THROTTLED;
                undo = () -> segment.refusalCode = null;
            }
            case 4 -> {
                cluster.silentContainerIds.add(containerId);
                undo = () -> cluster.silentContainerIds.remove(containerId);
            }
            case 5 -> fixture.world.getNetwork().resetRandomConnection();
            case 6 -> cluster.moveContainer(containerId, random.nextInt(3));
            case 7 -> cluster.tierSegment(segment, random.nextInt(1, 10));
            default -> {}
        }
        long delayNanos = random.nextLong(30_000_000);
        fixture.world.schedule(delayNanos, undo);
        fixture.world.schedule(delayNanos, cluster::publishChanges);
    }
}
