package io.tierstream.journal.replica;

import static io.tierstream.journal.replica.ReplicaFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.ReplicaFixture.Session;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.AppendEntry;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocol.message.JournalMessage.Fence;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.message.JournalMessage.WriteEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaProtocolTest {
    private final ReplicaFixture fixture = new ReplicaFixture(1);
    private final Session session = fixture.openSession(0, 1);

    @Test
    void acknowledgesABurstWithFewSyncs() {
        fixture.disk.setLatency(Latency.between(Duration.ofMillis(10), Duration.ofMillis(10)));
        for (int index = 0; index < 30; index++) {
            session.sendEntry(index, 20);
        }
        fixture.world.runFor(Duration.ofMillis(19)); // A batch and its sync mark take 20 ms.
        assertThat(session.getStatus().syncedEndIndex()).isZero();
        fixture.world.runFor(Duration.ofMillis(30));
        assertThat(session.getStatus().syncedEndIndex()).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"50, 200", "400, 1000", "2000, 4000"})
    void pausesAfterAFastWriteForAtMostItsDuration(int writeMicros, int expectedIntervalMicros) {
        Duration writeDuration = Duration.ofNanos(1000L * writeMicros);
        fixture.disk.setLatency(Latency.between(writeDuration, writeDuration));
        fixture.world.getNetwork().setLatency(Latency.between(Duration.ofNanos(1000), Duration.ofNanos(1000)));
        int initialCount = session.handler.getMessages(SessionStatus.class).size();
        int entryCount = 1000;
        int gapMicros = expectedIntervalMicros / 10;
        for (int index = 0; index < entryCount; index++) {
            session.sendEntry(index, 1);
            fixture.world.runFor(Duration.ofNanos(1000L * gapMicros));
        }
        session.awaitSync(entryCount);

        assertThat(session.handler.getMessages(SessionStatus.class).size() - initialCount)
                .isBetween(70, 125);
    }

    @Test
    void neverAcknowledgesAnEntryThatWasUnsyncedAtTheFence() {
        fixture.disk.setLatency(Latency.between(Duration.ofMillis(20), Duration.ofMillis(20)));
        session.sendEntry(0, 100);
        fixture.world.runFor(Duration.ofMillis(5));
        fixture.fenceContainer(2);
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(session.handler.getMessages(SessionStatus.class)).allMatch(status -> status.syncedEndIndex() == 0);
        assertRefused(session, ErrorCode.FENCED);
    }

    @Test
    void stopsWhenAnOwnerWritesTwoValuesAtOneIndex() {
        session.syncEntries(0, 1, 20);
        Session secondSession = fixture.openSession(0, 1);

        assertThatThrownBy(() -> secondSession.syncEntries(0, 1, 30))
                .hasStackTraceContaining("two values at one index");
    }

    @Test
    void keepsAFenceThroughAPowerLossAndOnlyForItsContainer() {
        fixture.fenceContainer(2);
        fixture.restart();
        assertRefused(fixture.openSession(0, 1), ErrorCode.FENCED);
        assertFailure(fixture.readEntry(1, 0), ErrorCode.FENCED);
        assertThat(fixture.openSession(1, 1).getStatus().incarnation()).isEqualTo(2);
    }

    @Test
    void sessionAndFenceOfOneEpochShareOneManifestWrite() {
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.disk.setLatency(Latency.between(Duration.ofMillis(20), Duration.ofMillis(20)));
        long startNanos = fixture.world.getNanos();
        fixture.startSession(0, 2);
        fixture.world.runFor(Duration.ofMillis(5));
        fixture.fenceContainer(2);

        assertThat(Duration.ofNanos(fixture.world.getNanos() - startNanos))
                .isBetween(Duration.ofMillis(40), Duration.ofMillis(59));
        fixture.disk.setLatency(Latency.between(Duration.ofMillis(1), Duration.ofMillis(1)));
        fixture.restart();
        assertRefused(fixture.openSession(0, 1), ErrorCode.FENCED);
    }

    @Test
    void aReadFencesEarlierOwners() {
        fixture.readEntry(2, 0);
        assertRefused(session, ErrorCode.FENCED);
    }

    @Test
    void aNewSessionReplacesTheOldOneOfItsContainer() {
        fixture.openSession(0, 1).syncEntries(0, 1, 10);
        assertRefused(session, ErrorCode.UNAVAILABLE);
    }

    @Test
    void refusesAGapInASession() {
        session.syncEntries(7, 8, 10);
        session.sendEntry(9, 10);
        assertRefused(session, ErrorCode.OUT_OF_ORDER);
    }

    @Test
    void refusesANegativeIndexInASession() {
        Session fresh = fixture.openSession(0, 2);
        fresh.sendEntry(-5, 10);
        assertRefused(fresh, ErrorCode.OUT_OF_ORDER);
    }

    @Test
    void refusesAnEntryThatChangedInTransit() {
        session.connection.send(new AppendEntry(0, 0, 12_345, createContent(0, 10)));
        assertRefused(session, ErrorCode.DATA_CORRUPT);
        assertThat(fixture.fenceContainer(1).epochs()).isEmpty();
    }

    @Test
    void refusesMisdirectedAndMalformedRequestsWithoutFencing() {
        assertFailure(
                fixture.sendRequest(new Fence(new Origin("other", 1, 0, 9), List.of())), ErrorCode.INVALID_ARGUMENT);
        assertFailure(
                fixture.sendRequest(new Fence(new Origin("test", 2, 0, 9), List.of())), ErrorCode.INVALID_ARGUMENT);
        assertFailure(fixture.sendRequest(new Success()), ErrorCode.INVALID_ARGUMENT);
        var truncated = new Entries(1, 0, List.of(new EntryInfo(99, 0)), createContent(0, 10));
        assertFailure(
                fixture.sendRequest(new WriteEntries(fixture.createOrigin(1), true, truncated)),
                ErrorCode.DATA_CORRUPT);
        session.syncEntries(0, 1, 10);
        assertThat(fixture.readEntry(1, -5)).isEqualTo(LogStart.INITIAL);
    }

    @Test
    void leavesServiceAfterAFailedSync() {
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.disk.failNextSync();
        session.sendEntry(0, 100);
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(fixture.outOfServiceCause).contains("sync failure");
        assertThat(session.getStatus().syncedEndIndex()).isZero();
        assertThat(session.handler.isClosed()).isTrue();
        assertThat(fixture.openSession(0, 1).handler.getMessages()).isEmpty();
        fixture.process.getAllocator().checkNoLeaks();
    }

    @Test
    void aFullJournalHoldsAppendsBackButStillFencesAndRecovers() {
        for (int index = 0; index < 100; index++) {
            session.sendEntry(index, 3_000);
        }
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(session.getStatus().syncedEndIndex()).isBetween(60L, 99L);
        assertThat(session.getStatus().freeBytes()).isLessThanOrEqualTo(3_000);

        fixture.fenceContainer(2);
        assertFailure(writeCopy(false), ErrorCode.THROTTLED);
        assertThat(writeCopy(true)).isEqualTo(new Success());
        assertThat(fixture.disk.getUsedBytes()).isLessThan(fixture.config.capacityBytes());
    }

    @Test
    void waitingAppendsResumeWhenAnotherContainerTruncates() {
        session.syncEntries(0, 50, 3_000);
        Session other = fixture.openSession(1, 1);
        for (int index = 0; index < 40; index++) {
            other.sendEntry(index, 3_000);
        }
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(other.getStatus().syncedEndIndex()).isLessThan(40);
        session.connection.send(new LogStart(1, 49));
        other.awaitSync(40);
    }

    @Test
    void recyclesFilesAroundAPinnedOneInsteadOfGrowing() {
        session.syncEntries(0, 1, 100);
        Session busy = fixture.openSession(1, 1);
        for (int index = 0; index < 300; index++) {
            busy.syncEntries(index, index + 1, 2_000);
            busy.connection.send(new LogStart(1, index));
        }
        assertThat(fixture.replica.getRecycledFileCount()).isGreaterThan(60);
        assertThat(fixture.disk.getUsedBytes()).isLessThan(6L * fixture.config.fileBytes());
        assertThat(((Entries) fixture.readEntry(1, 0)).content()).isEqualTo(createContent(0, 100));
    }

    @Test
    void answersAReadOfDiscardedEntriesWithTheLogStart() {
        session.syncEntries(0, 3, 100);
        session.connection.send(new LogStart(1, 2));
        fixture.world.runFor(Duration.ofMillis(10));
        assertThat(fixture.readEntry(1, 1)).isEqualTo(new LogStart(1, 2));
    }

    @Test
    void limitsTheScatteredEntriesOfOneRead() {
        fixture.config = JournalConfig.createSmall(3, 32 << 20);
        fixture.restart();
        Session slow = fixture.openSession(0, 1);
        Session busy = fixture.openSession(1, 1);
        for (int index = 0; index < 150; index++) {
            slow.syncEntries(index, index + 1, 10);
            busy.syncEntries(index, index + 1, 70_000);
        }

        Message result =
                fixture.sendRequest(new ReadEntries(fixture.createOrigin(1), 1, new IndexRange(0, 150), 1 << 20));

        assertThat(((Entries) result).infos()).hasSize(128);
    }

    @Test
    void dropsTheQueuedReadsOfAClosedConnection() {
        session.syncEntries(0, 1, 100);
        fixture.disk.setSpanReadDuration(Duration.ofMillis(100));
        var read = new ReadEntries(fixture.createOrigin(1), 1, new IndexRange(0, 1), 1);
        for (int requestId = 0; requestId < 1_000; requestId++) {
            session.connection.send(new Request(requestId, read));
        }
        fixture.world.runFor(Duration.ofMillis(50));

        session.connection.close();

        assertThat(((Entries) fixture.readEntry(1, 0)).content()).isEqualTo(createContent(0, 100));
    }

    private Message writeCopy(boolean recovery) {
        ByteBuf content = createContent(500, 10_000);
        var entries = new Entries(1, 500, List.of(new EntryInfo(10_000, Checksums.computeChecksum(content))), content);
        return fixture.sendRequest(new WriteEntries(fixture.createOrigin(2), recovery, entries));
    }

    private void assertRefused(Session refused, ErrorCode code) {
        fixture.world.runUntil(refused.handler::isClosed, Duration.ofSeconds(1));
        assertFailure(refused.handler.getMessages().getLast(), code);
    }

    private static void assertFailure(Message message, ErrorCode code) {
        assertThat(message)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(code));
    }
}
