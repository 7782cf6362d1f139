package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.ContainerTimestamp;
import io.tierstream.protocol.message.AppendMessage.GetStamp;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.GetContainerMetrics;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterExpiryTest extends StoreFixture {
    private static final int WINDOW_SECONDS = 20;
    private static final WriterSession ANONYMOUS = new WriterSession("anonymous", 0, false, WINDOW_SECONDS);
    private static final Duration AFTER_WINDOW = Duration.ofSeconds(WINDOW_SECONDS + 5);

    private int nextAttempt = 1;

    @Test
    void recognizesAResendWithinTheWindowAndRefusesOneAfterIt() {
        int stamp = fetchStamp();
        assertThat(append(ROOT, stamp, "a:1")).isNull();
        connect().openWriter(SESSION).append(ROOT, "b:1");

        world.runFor(Duration.ofSeconds(WINDOW_SECONDS - 1));
        assertThat(append(ROOT, stamp, "a:1")).isNull();
        world.runFor(AFTER_WINDOW);

        assertThat(fetchMetrics().writerSlotCount()).isEqualTo(1);
        assertThat(append(ROOT, stamp, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        assertThat(append(ROOT, fetchStamp(), "z:2")).isNull();
        assertThat(append(ROOT, stamp, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        assertThat(readEvents(ROOT)).containsExactly("a:1", "b:1", "z:2");
    }

    @Test
    void horizonSurvivesACheckpointAndPassesToSuccessors() {
        int stamp = fetchStamp();
        append(ROOT, stamp, "a:1");
        world.runFor(AFTER_WINDOW);
        journal.requestTruncation(Long.MAX_VALUE);
        world.runFor(Duration.ofSeconds(1));
        startNextEpoch();

        assertThat(fetchMetrics().writerSlotCount()).isZero();
        assertThat(append(ROOT, stamp, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        scale(List.of(ROOT), LEFT, RIGHT);
        scale(List.of(LEFT.segmentId(), RIGHT.segmentId()), MERGED);
        startNextEpoch();
        assertThat(append(MERGED.segmentId(), stamp, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        assertThat(append(MERGED.segmentId(), fetchStamp(), "a:2")).isNull();
    }

    @Test
    void replayedAndInheritedEntryKeepsItsStampUnderASlowerClock() {
        int stamp = fetchStamp();
        append(ROOT, stamp, "a:1");
        node.jumpWallClock(Duration.ofDays(-20));
        restartStore();
        scale(List.of(ROOT), LEFT, RIGHT);
        world.runFor(AFTER_WINDOW);

        assertThat(append(LEFT.segmentId(), stamp, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        assertThat(append(LEFT.segmentId(), fetchStamp(), "a:2")).isNull();
    }

    @Test
    void expiryOfAShortWindowDoesNotRefuseASessionWithALongOne() {
        int stamp = fetchStamp();
        append(ROOT, stamp, "a:1");
        world.runFor(AFTER_WINDOW);

        assertThat(connect()
                        .openWriter(new WriterSession("other", 0, false, 60))
                        .useStamp(stamp)
                        .append(ROOT, "b:1"))
                .isNull();
    }

    @Test
    void refusesNewWritersAtTheMemoryLimitUntilEntriesExpire() {
        TestConnection known = connect().openWriter(SESSION);
        known.append(ROOT, "a:1");
        var range = KeyRange.ofKey(Bytes.ofUtf8("k".repeat(1000)));
        List<WriterEntry> entries = IntStream.range(0, 500)
                .mapToObj(index ->
                        new WriterEntry(new WriterSession("w" + index, 0, false, WINDOW_SECONDS), range, 0, 0, 1))
                .toList();
        createSegments(STREAM, false, MERGED);
        connect().sendRequest(new ActivateSegment(MERGED.segmentId(), List.of(new Handoff(ROOT, 0, entries))));
        TestConnection added = connect().openWriter(new WriterSession("added", 1, false));

        assertThat(added.append(ROOT, "b:1")).isEqualTo(ErrorCode.THROTTLED);
        assertThat(added.getRefusals().getFirst().failure().message()).contains("memory.budget");
        assertThat(node.getProblemRegistry().listProblems(1))
                .extracting(Problem::code)
                .contains(ProblemCode.TOO_MANY_WRITERS);
        assertThat(known.append(ROOT, "a:2")).isNull();
        world.runFor(AFTER_WINDOW);

        assertThat(added.append(ROOT, "b:1")).isNull();
        assertThat(node.getProblemRegistry().listProblems(1)).isEmpty();
    }

    /** Sends one event of the anonymous session on a new connection. */
    private ErrorCode append(long segmentId, int stamp, String event) {
        return connect().openWriter(ANONYMOUS).useStamp(stamp).sendBatch(segmentId, nextAttempt++, 0, 0, event);
    }

    private int fetchStamp() {
        TestConnection connection = connect();
        connection.send(new GetStamp());
        return connection
                .received
                .getMessages(ContainerTimestamp.class)
                .getFirst()
                .stamp();
    }

    private ContainerMetrics fetchMetrics() {
        return (ContainerMetrics) connect().sendRequest(new GetContainerMetrics(0));
    }
}
