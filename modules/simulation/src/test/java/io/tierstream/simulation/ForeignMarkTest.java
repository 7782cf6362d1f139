package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.SaveLineageMark;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The bucket has a lineage mark that a copy of the cluster wrote, with segment ids that the original has allocated too. */
class ForeignMarkTest {
    private static final String STREAM_NAME = "fleet";
    private static final int LATER_EVENT_COUNT = 12;

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    enum Difference {
        EARLIER_TIME,
        OTHER_CONTAINERS,
        OTHER_RANGES,
        OMITTED_SPLIT
    }

    @ParameterizedTest
    @EnumSource
    void seekUsesThePrecedingMark(Difference difference) {
        Instant markTime = createHistory(difference);

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(markTime)))
                .hasSize(LATER_EVENT_COUNT);
        assertThat(scenario.awaitResult(StreamStarts.resolve(scenario.getClient(), STREAM_NAME, toMicros(markTime)))
                        .segments())
                .isNotEqualTo(fetchLayout(true).segments());
    }

    @ParameterizedTest
    @EnumSource
    void truncationKeepsTheLaterEvents(Difference difference) {
        Instant markTime = createHistory(difference);
        List<SegmentInfo> firstSegments = fetchLayout(true).segments();

        scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, markTime.plusSeconds(5)));

        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(LATER_EVENT_COUNT / 2);
        assertThat(fetchLayout(true).segments()).isNotEqualTo(firstSegments);
    }

    @Test
    void cutBeforeExpiredEventsFails() {
        Instant markTime = createHistory(Difference.EARLIER_TIME);
        var cut = GroupStart.Cut.ofLayout(fetchLayout(true), toMicros(markTime) + 1);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        for (int count = 0; count < 2; count++) { // The second search for a mark follows the removal of the slices.
            scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, scenario.getWallTime()));
            scenario.world.runFor(Duration.ofSeconds(20));
        }

        assertThat(catchThrowable(() -> scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromCut(cut))))
                .as("the read from the cut")
                .matches(failure -> failure != null && Completions.hasCode(failure, ErrorCode.DATA_EXPIRED));
    }

    /** Returns the time of the foreign mark. One append follows it by 1 s, and one by more than 10 s. */
    private Instant createHistory(Difference difference) {
        scenario.createStream(STREAM_NAME, 1);
        List<Bytes> boundary = List.of(Bytes.ofUtf8("d"));
        for (int epoch = 0; epoch <= LineageMark.INTERVAL_EPOCHS; epoch++) {
            scenario.awaitResult(scenario.getAdmin()
                    .scaleStream(
                            STREAM_NAME, epoch % 2 == 0 ? boundary : List.of(), epoch % 2 == 0 ? List.of() : boundary));
            scenario.appendEvents(STREAM_NAME);
        }
        SegmentInfo left = fetchLayout(false).segments().getFirst();
        if (difference != Difference.EARLIER_TIME) {
            splitBothSegments();
        }
        scenario.world.runFor(Duration.ofSeconds(1));
        Instant markTime = scenario.getWallTime();
        scenario.world.runFor(Duration.ofSeconds(1));
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.appendEvents(STREAM_NAME);
        if (difference == Difference.EARLIER_TIME) {
            splitBothSegments();
        }
        Layout layout = fetchLayout(false);
        List<SegmentInfo> actual = layout.segments();
        int containerCount =
                scenario.getClient().getViewTracker().getView().containers().size();
        List<SegmentInfo> marked = switch (difference) {
            case EARLIER_TIME -> actual;
            case OTHER_CONTAINERS ->
                actual.stream()
                        .map(segment -> new SegmentInfo(
                                segment.segmentId(), segment.range(), (segment.containerId() + 1) % containerCount))
                        .toList();
            case OTHER_RANGES ->
                List.of(new SegmentInfo(
                        actual.getLast().segmentId(),
                        KeyRange.ALL,
                        actual.getLast().containerId()));
            case OMITTED_SPLIT -> List.of(left, actual.get(2), actual.get(3));
        };
        var request = new SaveLineageMark(layout.stream().streamId(), new LineageMark(toMicros(markTime), marked));
        scenario.awaitResult(scenario.getClient().callContainer(layout.homeContainerId(), request, Success.class));
        scenario.world.runFor(Duration.ofSeconds(10));
        return markTime;
    }

    private void splitBothSegments() {
        for (String key : List.of("b", "e")) {
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8(key)), List.of()));
        }
    }

    private Layout fetchLayout(boolean initial) {
        return scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, initial));
    }

    private static long toMicros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
