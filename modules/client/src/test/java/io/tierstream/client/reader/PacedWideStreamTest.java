package io.tierstream.client.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.testkit.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A paced reader of 300 segments, each of which has an event in each second. */
class PacedWideStreamTest {
    private static final int SEGMENT_COUNT = 300;
    private static final int SECOND_COUNT = 20;

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;

    @Test
    @ExpectedFailure(bug = "small-buffer-starves-paced-segments", message = "the segments with a delivered event")
    void deliversUntieredEventsOfEverySegmentWithASmallBuffer() {
        cluster.createStream(
                IntStream.range(1, SEGMENT_COUNT).mapToObj("%03d"::formatted).toArray(String[]::new));
        for (int index = 0; index < SEGMENT_COUNT * SECOND_COUNT; index++) {
            int second = index / SEGMENT_COUNT;
            cluster.appendTimeMicros = (second + 1) * 1_000_000L;
            cluster.storeRecord(EventRecord.encode(
                    "%03d".formatted(index % SEGMENT_COUNT).getBytes(UTF_8),
                    (second + " ".repeat(1000)).getBytes(UTF_8),
                    second * 1_000_000L,
                    List.of()));
        }
        ReaderOptions options = ReaderOptions.DEFAULT.withSpeed(1).withBufferBytes(64 << 10);
        RecordingReader reader = fixture.openReader(options);
        fixture.world.runUntil(() -> !reader.events.isEmpty(), ClientFixture.TIMEOUT);
        fixture.runForMillis(10_000);
        assertThat(FakeCluster.groupByKey(reader.events).size())
                .as("the segments with a delivered event")
                .isEqualTo(SEGMENT_COUNT);
    }
}
