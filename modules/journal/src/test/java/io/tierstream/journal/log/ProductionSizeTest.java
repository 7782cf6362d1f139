package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocolserver.log.ContainerLog;
import org.junit.jupiter.api.Test;

class ProductionSizeTest {
    private final JournalConfig config = JournalConfig.createDefault(1, JournalConfig.MIN_CAPACITY_BYTES);
    private final TestCluster cluster = new TestCluster(1, 1, config);
    private final TestOwner owner = cluster.recoverOwner(0);

    @Test
    void theSmallestJournalCyclesEntriesOfTheMaximumSize() {
        for (int count = 0; count < 6; count++) {
            cluster.commitEntries(owner, 1, ContainerLog.MAX_ENTRY_BYTES);
            owner.truncate(owner.commitIndex - 1);
        }
        assertThat(cluster.getNode(0).disk.getUsedBytes()).isLessThan(config.capacityBytes());
        cluster.getNode(0).restart();
        assertThat(cluster.recoverOwner(0).recoveredIndex).isEqualTo(6);
    }

    @Test
    void refusesALargerEntry() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> owner.appendEntry(ContainerLog.MAX_ENTRY_BYTES + 1))
                .withMessageContaining("exceeds the limit of " + ContainerLog.MAX_ENTRY_BYTES);
        cluster.commitEntries(owner, 1, 0);
        cluster.closeAndCheckLeaks();
    }
}
