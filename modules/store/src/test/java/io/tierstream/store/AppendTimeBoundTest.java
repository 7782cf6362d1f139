package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No event is stamped before a time for which a reader has received the tails. */
class AppendTimeBoundTest extends StoreFixture {
    private static final Duration CLOCK_JUMP = Duration.ofHours(-1);

    private final long timeMicros = node.createEventLoop().getWallTimeMicros();

    @Test
    void refusesATimeThatItsClockHasNotReached() {
        assertThat(connect().sendRequest(new GetTailsAfterTime(List.of(ROOT), timeMicros + 60_000_000)))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void keepsTheBoundAcrossARecoveryAndACheckpointUnderASlowerClock() {
        createSegments(new StreamInfo(2, "idle", StreamConfig.DEFAULT, 0), true, MERGED);
        setBoundAndReverseClock();

        startNextEpoch();
        appendEvents(connect().openWriter(SESSION), 0, 200);
        startNextEpoch();
        connect().openWriter(SESSION).append(MERGED.segmentId(), "key:1");

        var result = (SegmentTails) connect().sendRequest(new GetSegmentTails(List.of(ROOT, MERGED.segmentId())));
        assertThat(result.tails()).map(SegmentTail::lastAppendTimeMicros).containsExactly(timeMicros, timeMicros);
    }

    @Test
    void handsTheBoundToTheSuccessorsOfAnEmptySegment() {
        setBoundAndReverseClock();

        assertThat(seal(ROOT, LEFT, RIGHT).lastAppendTimeMicros()).isEqualTo(timeMicros);
    }

    private void setBoundAndReverseClock() {
        assertThat(connect().sendRequest(new GetTailsAfterTime(List.of(ROOT), timeMicros)))
                .isInstanceOf(SegmentTails.class);
        node.jumpWallClock(CLOCK_JUMP);
        restartStore();
    }
}
