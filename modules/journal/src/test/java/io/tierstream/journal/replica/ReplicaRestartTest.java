package io.tierstream.journal.replica;

import static io.tierstream.journal.replica.ReplicaFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.ReplicaFixture.Session;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRestartTest {
    private static final String FIRST_FILE = "data-000000";

    /** An entry of this length makes a batch of {@link #BATCH_BYTES}. */
    private static final int ENTRY_BYTES = 150;

    private static final int BATCH_BYTES = 256;
    private static final int BATCHES_PER_FILE = 26;

    private final ReplicaFixture fixture = new ReplicaFixture(1);
    private final Session session = fixture.openSession(0, 1);

    @Test
    void aTornWriteLosesOnlyUnacknowledgedEntriesAndIsNotDamage() {
        for (long seed = 0; seed < 200; seed++) {
            var torn = new ReplicaFixture(seed);
            Session tornSession = torn.openSession(0, 1);
            for (int index = 0; index < 12; index++) {
                tornSession.sendEntry(index, 1_500);
            }
            tornSession.awaitSync(1);
            torn.world.runFor(Duration.ofNanos(seed * 10_000));
            torn.restart();

            Inventory inventory = torn.fenceContainer(2);
            IndexRange range = getRanges(inventory).getFirst();
            assertThat(inventory.knownIncarnations()).containsExactly(1L);
            assertThat(range.endIndex())
                    .isGreaterThanOrEqualTo(tornSession.getStatus().syncedEndIndex());
            for (long index = 0; index < range.endIndex(); index++) {
                assertThat(((Entries) torn.readEntry(2, index)).content()).isEqualTo(createContent(index, 1_500));
            }
        }
    }

    @Test
    void whatIsReportedAfterAFailedSyncSurvivesAPowerLoss() {
        for (long seed = 0; seed < 20; seed++) {
            var failing = new ReplicaFixture(seed);
            Session failingSession = failing.openSession(0, 1);
            failingSession.syncEntries(0, 1, ENTRY_BYTES);
            failSync(failing, () -> failingSession.sendEntry(1, ENTRY_BYTES));
            failing.restart();
            long lastIndex = getRanges(failing.fenceContainer(2)).getFirst().endIndex() - 1;

            failing.restart();

            assertThat(failing.fenceContainer(2).knownIncarnations()).containsExactly(1L);
            assertThat(((Entries) failing.readEntry(2, lastIndex)).content())
                    .isEqualTo(createContent(lastIndex, ENTRY_BYTES));
        }
    }

    @Test
    void aManifestSurvivesFailedSyncsInTwoIncarnationsAndAPowerLoss() {
        for (long seed = 0; seed < 400; seed++) {
            var failing = new ReplicaFixture(seed);
            failing.openSession(0, 1).syncEntries(0, 1, ENTRY_BYTES);
            int lastContainerId = 20; // The manifest then has several sectors.
            IntStream.rangeClosed(1, lastContainerId).forEach(containerId -> failing.openSession(containerId, 1));
            failSync(failing, () -> failing.startSession(lastContainerId, 2));
            failing.disk.failNextSync();
            failing.restart();

            failing.restart();

            assertThat(failing.fenceContainer(2).knownIncarnations()).containsExactly(1L);
        }
    }

    @Test
    void powerLossesDuringStartUpKeepEveryAcknowledgedEntry() {
        for (long runMicros = 0; runMicros < 10_000; runMicros += 20) {
            var interrupted = new ReplicaFixture(runMicros);
            interrupted.openSession(0, 1).syncEntries(0, 3, ENTRY_BYTES);
            interrupted.restart(Duration.ofNanos(runMicros * 1000));

            interrupted.restart();

            assertThat(interrupted.fenceContainer(2).knownIncarnations()).contains(1L);
            assertThat(((Entries) interrupted.readEntry(2, 2)).content()).isEqualTo(createContent(2, ENTRY_BYTES));
        }
    }

    @Test
    void aCorruptBatchBeforeAnIntactOneMakesEarlierIncarnationsUnknown() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.disk.flipBit(FIRST_FILE, BATCH_BYTES + 8);
        fixture.restart();
        Inventory inventory = fixture.fenceContainer(2);
        assertThat(inventory.knownIncarnations()).isEmpty();
        assertThat(getRanges(inventory)).containsExactly(new IndexRange(0, 1), new IndexRange(2, 3));
    }

    @Test
    void aCorruptLastBatchIsDamageOnceTheManifestRecordsIt() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.disk.flipBit(FIRST_FILE, 2 * BATCH_BYTES + 8);
        fixture.restart();
        assertThat(fixture.fenceContainer(2).knownIncarnations()).isEmpty();
    }

    /** The damaged batch is the last one of the first file, also after the second file has begun. */
    @Test
    void damageToAnyAcknowledgedByteIsReportedAfterAnImmediatePowerLoss() {
        for (int entryCount = 1; entryCount <= 30; entryCount++) {
            for (int offset = 0; offset < BATCH_BYTES - SimulatedDisk.SECTOR_BYTES / 2; offset += 13) {
                var damaged = new ReplicaFixture(offset);
                Session damagedSession = damaged.openSession(0, 1);
                damagedSession.syncEntries(0, entryCount, ENTRY_BYTES);
                damaged.process.losePower();
                int index = Math.min(entryCount, BATCHES_PER_FILE) - 1;
                damaged.disk.flipBit(FIRST_FILE, index * BATCH_BYTES + offset);
                damaged.restart();

                boolean readable = damaged.readEntry(2, index) instanceof Entries;
                Inventory inventory = damaged.fenceContainer(2);
                assertThat(readable
                                || inventory.knownIncarnations().isEmpty()
                                || inventory.epochs().stream().anyMatch(epoch -> epoch.damagedEndIndex() > index))
                        .as("entryCount=%d offset=%d: %s", entryCount, offset, inventory)
                        .isTrue();
            }
        }
    }

    /** Entries of varied sizes arrive during writes, so that marks both follow their batches directly and overlap later ones. */
    @Test
    void damageToTheLastAcknowledgedEntryOfABacklogIsReportedAfterAPowerLossAtAnyTime() {
        for (long seed = 0; seed < 300; seed++) {
            var damaged = new ReplicaFixture(seed);
            Session damagedSession = damaged.openSession(0, 1);
            var random = new SplittableRandom(seed);
            int[] lengths = random.ints(20, 100, 3_000).toArray();
            int entryCount = random.nextInt(1, lengths.length);
            for (int index = 0; index < entryCount; index++) {
                damagedSession.sendEntry(index, lengths[index]);
                damaged.world.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
            }
            damagedSession.awaitSync(random.nextInt(entryCount) + 1);
            damaged.process.losePower();
            int lastIndex = (int) damagedSession.getStatus().syncedEndIndex() - 1;
            damaged.flipBitOfEntry(lastIndex, lengths[lastIndex]);
            damaged.restart();

            assertThat(damaged.readEntry(2, lastIndex)).isInstanceOf(Failure.class);
            Inventory inventory = damaged.fenceContainer(2);
            assertThat(inventory.knownIncarnations().isEmpty()
                            || inventory.epochs().stream().anyMatch(epoch -> epoch.damagedEndIndex() > lastIndex))
                    .as("seed=%d lastIndex=%d: %s", seed, lastIndex, inventory)
                    .isTrue();
        }
    }

    @Test
    void aCorruptSyncMarkLosesNothing() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.disk.flipBit("sync-marks", 9);
        fixture.restart();
        assertIntact(0, 3);
    }

    @Test
    void aCorruptPayloadIsReportedAsDamagedAndNeverReturned() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.disk.flipBit(FIRST_FILE, BATCH_BYTES + 100);
        assertThat(fixture.readEntry(1, 1)).isInstanceOf(Failure.class);
        Inventory inventory = fixture.fenceContainer(2);
        assertThat(inventory.epochs().getFirst().damagedEndIndex()).isEqualTo(2);
        assertThat(getRanges(inventory)).containsExactly(new IndexRange(0, 1), new IndexRange(2, 3));
    }

    @Test
    void aCorruptFooterLosesNothing() {
        session.syncEntries(0, 40, ENTRY_BYTES);
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.disk.flipBit(FIRST_FILE, fixture.disk.getContent(FIRST_FILE).length - 200);
        fixture.restart();
        assertIntact(0, 40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest-0", "manifest-1"})
    void oneCorruptManifestLosesNothing(String fileName) {
        session.syncEntries(0, 40, ENTRY_BYTES);
        fixture.disk.flipBit(fileName, 20);
        fixture.restart();
        assertIntact(0, 40);
    }

    @Test
    void aMissingDataFileMakesEarlierIncarnationsUnknown() {
        session.syncEntries(0, 40, ENTRY_BYTES);
        fixture.disk.deleteFile(FIRST_FILE);
        fixture.restart();
        assertThat(fixture.fenceContainer(2).knownIncarnations()).isEmpty();
    }

    @Test
    void aWipedDiskKnowsNoEarlierIncarnation() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.disk.wipe();
        fixture.restart();
        assertThat(fixture.fenceContainer(2).knownIncarnations()).isEmpty();
    }

    @Test
    void anOldCopyReportsANewIncarnation() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
        session.syncEntries(3, 6, ENTRY_BYTES);
        fixture.disk.restoreSnapshot(snapshot);
        fixture.restart();
        assertIntact(0, 3);
        assertThat(fixture.fenceContainer(2).incarnation()).isEqualTo(2);
    }

    @Test
    void ignoresTheOldContentOfARecycledFile() {
        for (int index = 0; index < 200; index++) {
            session.syncEntries(index, index + 1, ENTRY_BYTES);
            session.connection.send(new LogStart(1, index));
        }
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(fixture.replica.getRecycledFileCount()).isPositive();
        fixture.restart();
        assertIntact(199, 200);
    }

    @Test
    void loadsFootersInsteadOfDataAndJoinsFragments() {
        session.syncEntries(0, 8, 20_000);
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.restart();
        assertThat(fixture.disk.getReadBytes()).isLessThan(3L * fixture.config.fileBytes());
        assertIntact(0, 8);
        assertThat(((Entries) fixture.readEntry(2, 3)).content()).isEqualTo(createContent(3, 20_000));
    }

    @Test
    void repeatedRestartsUseNoSpace() {
        for (int index = 0; index < 20; index++) {
            fixture.openSession(0, 1).syncEntries(index, index + 1, ENTRY_BYTES);
            fixture.restart();
        }
        assertIntact(0, 20);
        assertThat(fixture.disk.getContent(FIRST_FILE)).hasSize(20 * BATCH_BYTES);
    }

    @Test
    void keepsEntriesAndDeletesFreeFilesWhenTheCapacityShrinks() {
        session.syncEntries(0, 60, 3_000);
        session.connection.send(new LogStart(1, 59));
        fixture.world.runFor(Duration.ofSeconds(1));
        fixture.config = new JournalConfig(
                3,
                64 << 10,
                8192,
                8192,
                4096,
                1 << 20,
                1 << 20,
                1 << 20,
                50_000_000,
                500_000_000,
                1_000_000_000,
                1_000_000_000);
        fixture.restart();
        assertIntact(59, 60);
        assertThat(fixture.disk.getUsedBytes()).isLessThan(11 * 8192);
    }

    @Test
    void releasesTheSpaceThatWasPreallocatedBehindTheFooterOfAFullFile() {
        session.syncEntries(0, 40, ENTRY_BYTES);
        fixture.world.runFor(Duration.ofSeconds(1));
        int length = fixture.disk.getContent(FIRST_FILE).length;
        fixture.disk.extendFile(FIRST_FILE, 4 * fixture.config.fileBytes());
        fixture.config = JournalConfig.createSmall(3, 1 << 20);

        fixture.restart();

        assertThat(fixture.disk.getContent(FIRST_FILE)).hasSize(length);
        fixture.restart();
        assertIntact(0, 40);
    }

    @Test
    void refusesTheDirectoryOfAnotherClusterAndLeavesItUnchanged() {
        session.syncEntries(0, 3, ENTRY_BYTES);
        fixture.clusterId = "other";
        fixture.restart();
        assertThat(fixture.outOfServiceCause).contains("clusterId=test", "clusterId=other");
        fixture.clusterId = "test";
        fixture.restart();
        assertIntact(0, 3);
    }

    @Test
    void refusesAnotherFormatVersion() {
        ByteBuf content = Unpooled.wrappedBuffer(fixture.disk.getContent("manifest-0"));
        content.setInt(8, 2).setInt(0, Checksums.computeChecksum(content, 4, 8 + content.getInt(4)));
        assertThatThrownBy(() -> Manifest.decode(content)).hasMessageContaining("formatVersion=2, expected 1");
    }

    private void assertIntact(long firstIndex, long endIndex) {
        Inventory inventory = fixture.fenceContainer(2);
        assertThat(inventory.knownIncarnations()).containsExactly(1L);
        assertThat(getRanges(inventory)).containsExactly(new IndexRange(firstIndex, endIndex));
    }

    private static List<IndexRange> getRanges(Inventory inventory) {
        return inventory.epochs().getFirst().ranges();
    }

    /** Fails the write that {@code trigger} causes, and kills the process, which keeps the page cache. */
    private static void failSync(ReplicaFixture failing, Runnable trigger) {
        failing.disk.failNextSync();
        trigger.run();
        failing.world.runUntil(() -> failing.outOfServiceCause != null, Duration.ofSeconds(5));
        failing.process.kill();
    }
}
