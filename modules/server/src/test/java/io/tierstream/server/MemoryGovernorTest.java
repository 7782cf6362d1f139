package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.server.MemoryGovernor.Shares;
import org.junit.jupiter.api.Test;

class MemoryGovernorTest {
    private static final long MIB = 1 << 20;
    private static final long DEFAULT_BUDGET_BYTES = 4096 * MIB;

    @Test
    void leavesContainersHalfOfTheDefaultBudgetWithASmallHeap() {
        assertThat(MemoryGovernor.divideBudget(DEFAULT_BUDGET_BYTES, 320 * MIB).storeBytes())
                .isGreaterThanOrEqualTo(DEFAULT_BUDGET_BYTES / 2);
    }

    @Test
    void staysWithinTheDefaultBudgetWithTheLargestHeap() {
        long heapBytes = 2048 * MIB;

        Shares shares = MemoryGovernor.divideBudget(DEFAULT_BUDGET_BYTES, heapBytes);

        assertThat(heapBytes + MemoryGovernor.JVM_NATIVE_BYTES + shares.bufferBytes())
                .isLessThan(DEFAULT_BUDGET_BYTES);
        assertThat(shares.storeBytes()).isEqualTo(shares.bufferBytes() - DEFAULT_BUDGET_BYTES / 4);
    }

    @Test
    void leavesBuffersWhenTheJvmAloneExceedsTheBudget() {
        assertThat(MemoryGovernor.divideBudget(256 * MIB, 512 * MIB)).isEqualTo(new Shares(256 * MIB, 192 * MIB));
        assertThat(MemoryGovernor.divideBudget(2048 * MIB, 2048 * MIB)).isEqualTo(new Shares(512 * MIB, 256 * MIB));
    }
}
