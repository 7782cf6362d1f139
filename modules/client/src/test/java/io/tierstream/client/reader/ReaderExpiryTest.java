package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a segment whose events "0" to "3" have consecutive append times, and are all still stored. */
class ReaderExpiryTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final FakeSegment segment = cluster.createStream().get(0);
    private final long firstTimeMicros = cluster.appendTimeMicros;
    private ReaderOptions afterFirstEvent;

    @BeforeEach
    void storeEvents() {
        storeEvent("0");
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.awaitEnd(reader);
        afterFirstEvent = ReaderOptions.DEFAULT.withFromCut(reader.reader.getCut());
        List.of("1", "2", "3").forEach(this::storeEvent);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutIsReadableUntilItsNextEventExpires(boolean tiered) {
        if (tiered) {
            cluster.tierSegment(segment, 4);
        }
        cluster.startTimeMicros = firstTimeMicros + 1;
        assertThat(fixture.readAll(afterFirstEvent)).containsExactly("a=1", "a=2", "a=3");

        cluster.startTimeMicros++;

        assertExpired(fixture.openReader(afterFirstEvent));
        assertThat(fixture.readAll(ReaderOptions.DEFAULT)).containsExactly("a=2", "a=3");
    }

    @Test
    void openReaderFailsAtASliceThatHasPartlyExpiredSince() {
        cluster.tierSegment(segment, 4);
        cluster.silentContainerIds.add(segment.info.containerId());
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withFollow(true));

        cluster.startTimeMicros = firstTimeMicros + 2;
        cluster.silentContainerIds.clear();
        cluster.publishChanges();

        assertExpired(reader);
    }

    private void storeEvent(String value) {
        cluster.storeEvent("a", value);
        cluster.appendTimeMicros++;
    }

    private void assertExpired(RecordingReader reader) {
        fixture.runForMillis(100);
        assertThat(reader.events).isEmpty();
        assertThat(reader.failure.getCode()).isEqualTo(ErrorCode.DATA_EXPIRED);
    }
}
