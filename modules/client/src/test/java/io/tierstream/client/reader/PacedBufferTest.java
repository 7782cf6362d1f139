package io.tierstream.client.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.event.EventRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Paced readers whose segments' next slices exceed their buffer. Each segment has an event in each second. */
class PacedBufferTest {
    private static final int SEGMENT_COUNT = 12;
    private static final int SECOND_COUNT = 30;
    private static final int BUFFER_BYTES = 256 << 10;
    private static final ReaderOptions OPTIONS =
            ReaderOptions.DEFAULT.withSpeed(1).withBufferBytes(BUFFER_BYTES);

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final List<FakeSegment> segments = cluster.createStream(
            IntStream.range(1, SEGMENT_COUNT).mapToObj("%02d"::formatted).toArray(String[]::new));

    @AfterEach
    void checkNoLeaks() {
        fixture.checkNoLeaks();
    }

    @ParameterizedTest
    @CsvSource({"false, 30", "true, 30", "true, 7", "true, 0"})
    void deliversEverySegmentOnTime(boolean byEventTime, int sliceEventCount) {
        storeEvents(byEventTime, sliceEventCount, 5000);
        RecordingReader reader =
                fixture.openReader(byEventTime ? OPTIONS.withEventTimes(Instant.EPOCH, null) : OPTIONS);
        fixture.world.runUntil(() -> !reader.events.isEmpty(), ClientFixture.TIMEOUT);
        fixture.runForMillis(900);

        for (int second = 1; second <= SECOND_COUNT; second++) {
            assertThat(reader.events.size()).as("the events after %d s", second).isEqualTo(second * SEGMENT_COUNT);
            fixture.runForMillis(1000);
        }
        assertAllEventsAreRead(fixture.awaitEnd(reader));
    }

    @ParameterizedTest
    @CsvSource({"false, 30", "true, 30", "true, 4", "false, 0", "true, 0"})
    void keepsUpWithEventsOfWhichOneSecondExceedsTheBuffer(boolean byEventTime, int sliceEventCount) {
        storeEvents(byEventTime, sliceEventCount, 100_000);
        RecordingReader reader =
                fixture.openReader(byEventTime ? OPTIONS.withEventTimes(Instant.EPOCH, null) : OPTIONS);
        fixture.world.runUntil(() -> !reader.events.isEmpty(), ClientFixture.TIMEOUT);
        fixture.runForMillis(3000);

        for (int second = 1; second <= SECOND_COUNT; second++) {
            assertThat(reader.events.size())
                    .as("the events after %d s", second + 2)
                    .isGreaterThanOrEqualTo(second * SEGMENT_COUNT);
            fixture.runForMillis(1000);
        }
        assertAllEventsAreRead(fixture.awaitEnd(reader));
    }

    @Test
    void cutsAndSegmentEndsDoNotPassDiscardedEvents() {
        storeEvents(false, SECOND_COUNT, 5000);
        cluster.scaleSegments(segments);
        cluster.storeEvent("00", "last");

        List<String> events = new ArrayList<>();
        ReaderOptions options = OPTIONS;
        for (boolean ended = false; !ended; ) {
            RecordingReader reader = fixture.openReader(options);
            for (int index = 0; index < 70; index++) {
                fixture.runForMillis(100);
                options = options.withFromCut(reader.reader.getCut());
            }
            reader.reader.close();
            assertThat(reader.events).isNotEmpty();
            events.addAll(reader.events);
            ended = reader.ended;
        }
        assertAllEventsAreRead(events);
    }

    @Test
    void stopsReadingForAConsumerThatReleasesNothing() {
        storeEvents(false, 3, 20_000);
        RecordingReader reader = fixture.openReader(OPTIONS);
        reader.holdsBatches = true;
        fixture.runForMillis(2000L * SECOND_COUNT);

        assertThat(reader.heldBatches.stream().mapToLong(EventBatch::byteCount).sum())
                .isLessThan(3L * BUFFER_BYTES);
        reader.resumeConsuming();
        assertAllEventsAreRead(fixture.awaitEnd(reader));
    }

    /** By event time, the segments are imported one after another. With a {@code sliceEventCount} of 0, they stay untiered. */
    private void storeEvents(boolean byEventTime, int sliceEventCount, int valueBytes) {
        for (int index = 0; index < SEGMENT_COUNT * SECOND_COUNT; index++) {
            int second = byEventTime ? index % SECOND_COUNT : index / SEGMENT_COUNT;
            int segmentIndex = byEventTime ? index / SECOND_COUNT : index % SEGMENT_COUNT;
            cluster.appendTimeMicros = byEventTime ? 1000 + index : (second + 1) * 1_000_000L;
            cluster.storeRecord(EventRecord.encode(
                    "%02d".formatted(segmentIndex).getBytes(UTF_8),
                    (second + " ".repeat(valueBytes)).getBytes(UTF_8),
                    second * 1_000_000L,
                    List.of()));
        }
        if (sliceEventCount > 0) {
            segments.forEach(segment -> cluster.tierSegment(segment, sliceEventCount));
        }
    }

    private void assertAllEventsAreRead(List<String> events) {
        assertThat(FakeCluster.groupByKey(events.stream().map(String::strip).toList()))
                .isEqualTo(FakeCluster.groupByKey(
                        cluster.getStoredEvents().stream().map(String::strip).toList()));
    }
}
