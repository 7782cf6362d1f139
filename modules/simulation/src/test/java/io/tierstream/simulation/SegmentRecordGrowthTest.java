package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state of a stream does not grow with its age. */
class SegmentRecordGrowthTest {
    private static final String STREAM_NAME = "fleet";

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    @Test
    @ExpectedFailure(bug = "expired-segment-records-accumulate", message = "the remaining records")
    void removesMostRecordsOfSegmentsWhoseEventsHaveExpired() {
        scenario.createStream(STREAM_NAME, 1);
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("c"));
        List<SegmentInfo> segments = new ArrayList<>();
        for (int count = 0; count < 4 * LineageMark.INTERVAL_EPOCHS; count++) {
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, boundaries, List.of()));
            segments.addAll(scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME))
                    .segments());
            scenario.appendEvents(STREAM_NAME);
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(), boundaries));
            scenario.world.runFor(Duration.ofMillis(500));
        }

        scenario.truncateStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofMinutes(2));

        assertThat(scenario.readEvents(STREAM_NAME)).isEmpty();
        assertThat(segments.stream().filter(this::hasRecord).count())
                .as("the remaining records of %d expired segments", segments.size())
                .isLessThan(segments.size() / 2);
    }

    private boolean hasRecord(SegmentInfo segment) {
        return scenario.awaitResult(
                StreamCut.fetchTails(scenario.getClient(), List.of(segment)).handle((_, error) -> error == null));
    }
}
