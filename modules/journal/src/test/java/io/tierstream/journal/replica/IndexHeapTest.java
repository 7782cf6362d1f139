package io.tierstream.journal.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.ReplicaFixture.Session;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexHeapTest {
    private static final int MAX_INDEX_BYTES = 16 << 10;

    private final ReplicaFixture fixture = new ReplicaFixture(1);

    @Test
    void reportsNoFreeSpaceWhileSmallEntriesFillTheIndex() {
        fixture.config = new JournalConfig(
                3,
                4 << 20,
                64 << 10,
                64 << 10,
                32 << 10,
                1 << 20,
                1 << 20,
                1 << 20,
                50_000_000,
                500_000_000,
                1_000_000_000,
                60_000_000_000L,
                MAX_INDEX_BYTES);
        fixture.restart();
        Session session = fixture.openSession(0, 1);
        long capacityBytes = session.getStatus().capacityBytes();

        session.syncEntries(0, 448, 20);
        assertThat(session.getStatus().freeBytes()).isBetween(capacityBytes * 45 / 100, capacityBytes * 55 / 100);
        assertThat(listProblemCodes()).isEmpty();

        // The replica still accepts entries, since owners need some in order to truncate.
        session.syncEntries(448, 1000, 20);
        assertThat(session.getStatus().freeBytes()).isZero();
        assertThat(listProblemCodes()).containsExactly(ProblemCode.APPENDS_THROTTLED);

        fixture.restart();
        session = fixture.openSession(0, 2);
        assertThat(session.getStatus().freeBytes()).isZero();
        assertThat(listProblemCodes()).containsExactly(ProblemCode.APPENDS_THROTTLED);

        session.connection.send(new LogStart(2, 0));
        fixture.world.runFor(Duration.ofMillis(200));
        assertThat(session.getStatus().freeBytes()).isGreaterThan(capacityBytes * 90 / 100);
        assertThat(listProblemCodes()).isEmpty();
    }

    private List<ProblemCode> listProblemCodes() {
        return fixture.process.getProblemRegistry().listProblems(1).stream()
                .map(Problem::code)
                .toList();
    }
}
