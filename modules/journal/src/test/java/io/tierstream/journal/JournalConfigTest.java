package io.tierstream.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tierstream.protocolserver.log.ContainerLog;
import org.junit.jupiter.api.Test;

class JournalConfigTest {
    @Test
    void reserveHoldsAnEntryOfTheMaximumSizeAtEveryCapacity() {
        for (long capacityBytes = JournalConfig.MIN_CAPACITY_BYTES;
                capacityBytes < 1L << 42;
                capacityBytes += capacityBytes / 3) {
            assertThat(JournalConfig.createDefault(3, capacityBytes).reserveBytes())
                    .isGreaterThan(ContainerLog.MAX_ENTRY_BYTES);
        }
    }

    @Test
    void namesTheRejectedParameterAndItsLimit() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> JournalConfig.createDefault(2, 1L << 30))
                .withMessage("replicationFactor=2 is not 1, 3 or 5");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> JournalConfig.createDefault(3, 1000))
                .withMessage("capacityBytes=1000 is below the minimum of 67108864");
    }
}
