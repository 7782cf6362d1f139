package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingWriter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Events that wait in a writer keep their bytes and their packed form, while their slabs are reused and dictionaries change. */
class BacklogTest {
    private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final Random random = new Random(1);

    @Test
    void sendsEachValueUnderTheDictionaryThatPackedIt() {
        List<FakeSegment> segments = cluster.createStream("b", "c", "d", "e", "f", "g", "h");
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        KEYS.forEach(writer::appendKeys);
        fixture.awaitResult(writer.session.flush());
        segments.forEach(segment -> segment.refusalCode = ErrorCode.THROTTLED);

        for (int dictionaryIndex = 0; dictionaryIndex < 3; dictionaryIndex++) {
            String text = createText();
            cluster.dictionaries.add(Bytes.ofUtf8(text));
            cluster.publishChanges();
            fixture.runForMillis(10);
            for (int count = 0; count < 1000; count++) {
                writer.append(KEYS.get(random.nextInt(KEYS.size()) * random.nextInt(2)), text + count);
            }
        }
        segments.forEach(segment -> segment.refusalCode = null);

        awaitDelivery(writer);
        assertThat(cluster.packedEventCount).isEqualTo(3000);
    }

    @Test
    void keepsTheEventsOfAStalledRangeWhileOthersReuseTheirSlabs() {
        FakeSegment stalled = cluster.createStream("m").get(0);
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        stalled.refusalCode = ErrorCode.THROTTLED;

        for (int count = 0; count < 5000; count++) {
            writer.append(count % 70 == 0 ? "a" : "z", createText());
            fixture.world.runFor(Duration.ofNanos(100_000));
        }
        stalled.refusalCode = null;

        awaitDelivery(writer);
    }

    private String createText() {
        return random.ints(50).mapToObj(Integer::toHexString).collect(Collectors.joining());
    }

    private void awaitDelivery(RecordingWriter writer) {
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofSeconds(2));
        assertThat(FakeCluster.groupByKey(cluster.getStoredEvents()))
                .isEqualTo(FakeCluster.groupByKey(writer.appended));
        fixture.checkNoLeaks();
    }
}
