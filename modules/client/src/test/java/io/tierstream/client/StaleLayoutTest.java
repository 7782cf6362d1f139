package io.tierstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter that is cut off answers from the state before a truncation, or before the stream's name was reused. */
class StaleLayoutTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;

    @Test
    void newReaderOmitsTruncatedEvents() {
        cluster.createStream();
        cluster.storeEvent("a", "truncated");
        cluster.staleLayout = fixture.awaitResult(fixture.client.fetchLayout(FakeCluster.STREAM_NAME, true));
        cluster.appendTimeMicros++;
        cluster.startTimeMicros = cluster.appendTimeMicros;
        cluster.storeEvent("a", "retained");

        assertThat(fixture.readAll(ReaderOptions.DEFAULT)).containsExactly("a=retained");
    }

    @Test
    void newWriterAndReaderReachTheStreamThatReplacedADeletedOne() {
        cluster.createStream();
        var deletedStream = new StreamInfo(0, FakeCluster.STREAM_NAME, StreamConfig.DEFAULT, 0);
        cluster.staleLayout = new Layout(
                deletedStream, 0, List.of(new SegmentInfo(99, KeyRange.ALL, 0)), List.of(0), 0, Long.MIN_VALUE);

        fixture.openWriter(WriterOptions.DEFAULT).appendKeys("a");
        fixture.runForMillis(20);

        assertThat(fixture.readAll(ReaderOptions.DEFAULT)).hasSize(1);
    }
}
