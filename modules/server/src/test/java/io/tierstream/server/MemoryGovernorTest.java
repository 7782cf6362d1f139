package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.server.MemoryGovernor.Shares;
import io.tierstream.testkit.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryGovernorTest {
    private static final long MIB = 1 << 20;
    private static final long DEFAULT_BUDGET_BYTES = 4096 * MIB;
    private static final long SMALL_BUDGET_BYTES = 1536 * MIB;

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

    @Test
    void limitsOnlyAHeapThatLeavesTooLittleForBuffers() {
        assertThat(MemoryGovernor.computeHeapLimitBytes(DEFAULT_BUDGET_BYTES, 256 * MIB))
                .isGreaterThan(2048 * MIB);
        assertThat(MemoryGovernor.computeHeapLimitBytes(2048 * MIB, 64 * MIB)).isEqualTo(960 * MIB);
        assertThat(MemoryGovernor.computeHeapLimitBytes(256 * MIB, 64 * MIB)).isEqualTo(512 * MIB);
    }

    @Test
    @ExpectedFailure(bug = "failover-exceeds-memory-budget", message = "the memory that the node may use")
    void keepsASmallBudgetWithTheHeapOfATakeover() {
        assertSmallBudgetHolds(850 * MIB);
    }

    private static void assertSmallBudgetHolds(long heapBytes) {
        long bufferBytes =
                MemoryGovernor.divideBudget(SMALL_BUDGET_BYTES, heapBytes).bufferBytes();

        assertThat(heapBytes + MemoryGovernor.JVM_NATIVE_BYTES + bufferBytes)
                .as("the memory that the node may use")
                .isLessThanOrEqualTo(SMALL_BUDGET_BYTES);
    }

    @Test
    void shrinksAMostlyEmptyHeapThatExceedsTheBudget() throws Exception {
        runWithNodeOptions(EmptyHeapProcess.class);
    }

    @Test
    void doesNotCollectContinuouslyIfLiveDataExceedsTheBudget() throws Exception {
        runWithNodeOptions(LiveHeapProcess.class);
    }

    private static void runWithNodeOptions(Class<?> mainClass) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../../bin/node.jvm-options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    private static void runGovernor(int iterationCount) throws InterruptedException {
        var startedIterations = new Semaphore(0);
        try (var _ = new MemoryGovernor(SMALL_BUDGET_BYTES, _ -> startedIterations.release())) {
            startedIterations.acquire(iterationCount);
        }
    }

    private static byte[][] allocateArrays() {
        return Stream.generate(() -> new byte[16 << 20]).limit(48).toArray(byte[][]::new);
    }

    static final class EmptyHeapProcess {
        static void main() throws InterruptedException {
            // With this much live, G1's own policy would keep a heap of 800 MiB.
            byte[][] arrays = allocateArrays();
            Arrays.fill(arrays, 14, arrays.length, new byte[0]);
            assertThat(Runtime.getRuntime().totalMemory()).isGreaterThan(768 * MIB);

            runGovernor(1);

            long heapBytes = Runtime.getRuntime().totalMemory();
            assertThat(heapBytes
                            + MemoryGovernor.JVM_NATIVE_BYTES
                            + MemoryGovernor.divideBudget(SMALL_BUDGET_BYTES, heapBytes)
                                    .bufferBytes())
                    .isLessThan(SMALL_BUDGET_BYTES);
            assertThat(arrays.length).isPositive(); // Keeps them live.
        }
    }

    static final class LiveHeapProcess {
        static void main() throws InterruptedException {
            byte[][] arrays = allocateArrays();
            long initialCount = countYoungCollections();

            runGovernor(10);

            assertThat(countYoungCollections() - initialCount).isLessThan(8);
            assertThat(arrays.length).isPositive(); // Keeps them live.
        }

        private static long countYoungCollections() {
            return ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> collector.getName().equals("G1 Young Generation"))
                    .findFirst()
                    .orElseThrow()
                    .getCollectionCount();
        }
    }
}
