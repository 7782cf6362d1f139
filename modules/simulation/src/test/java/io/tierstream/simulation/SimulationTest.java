package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.testkit.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final long FULL_JOURNAL_SEED = 73;
    private static final long SLOW_AUDIT_SEED = 1100;

    private static final int SEED_COUNT = 2000;
    private static final int DETERMINISM_SEED_COUNT = 20;
    private static final long HEAP_BYTES_PER_THREAD = 256 << 20;
    private static final int THREAD_COUNT = (int) Math.min(
            Runtime.getRuntime().availableProcessors(),
            Math.ceilDiv(Runtime.getRuntime().maxMemory(), HEAP_BYTES_PER_THREAD));

    /** Paths that at least one seed in a hundred must reach. */
    private static final List<String> REQUIRED_COUNTERS = List.of(
            "admin.FLUSH",
            "admin.MERGE",
            "admin.SPLIT",
            "cluster.replicationFactor5",
            "failure.FENCED",
            "fault.BARE_MAJORITY_LOSS",
            "fault.CONTROLLER_STALL",
            "fault.DELAYED_RESENDS",
            "fault.DUPLICATE_REQUESTS",
            "fault.MINORITY_TAIL_LOSS",
            "fault.atCrashPoint",
            "fault.duringRecovery",
            "fault.rollback.ALL",
            "fault.rollback.CONTROLLER_LOG",
            "fault.rollback.MAJORITY",
            "fault.rollback.MINORITY",
            "fault.oldBucketCopyWhileRunning",
            "failure.MEMBER_EXPIRED",
            "group.ABORT",
            "group.CLOSE",
            "group.deliveries",
            "group.expiredCommits",
            "group.redeliveries",
            "group.revokedSegments",
            "journal.recoveryWrites",
            "journal.repairWrites",
            "message.BatchPaced",
            "message.EndTimeReached",
            "message.Entries",
            "message.Events",
            "message.Fence",
            "message.RequestTruncation",
            "message.SegmentEnd",
            "message.SessionConfirmed",
            "message.SliceData",
            "reader.ended",
            "reader.fromTail",
            "reader.fromTime",
            "reader.keyPrefix",
            "reader.slow",
            "refusal.BATCH_EXPIRED",
            "refusal.DUPLICATE_UNVERIFIED",
            "refusal.OUT_OF_ORDER",
            "refusal.SEGMENT_NOT_READY",
            "refusal.SEGMENT_SEALED",
            "refusal.SESSION_SUPERSEDED",
            "refusal.THROTTLED",
            "scaling.automaticEpochsAtLeast",
            "scaling.merges",
            "scaling.splits",
            "stream.HASHED",
            "tailProbe.answers",
            "writer.acknowledged.RUNNING",
            "writer.duplicatesSuppressed",
            "writer.reusesRefused",
            "writer.expiredResends");

    /** Each has an expected failure of its own. */
    private static final Set<Long> OPEN_BUG_SEEDS = Set.of(FULL_JOURNAL_SEED, SLOW_AUDIT_SEED);

    @Test
    @Tag("long")
    @ExpectedFailure(
            bug = "checkpoints-spend-final-reserve",
            message = "NO_PROGRESS: the last appends did not complete")
    void continuesAfterLogsWithoutAnOwnerHavePinnedFullJournals() {
        assertSeedPasses(FULL_JOURNAL_SEED);
    }

    @Test
    @Tag("long")
    @ExpectedFailure(bug = "restore-audit-outlasts-timeout", message = "NO_PROGRESS: restoreCluster did not complete")
    void restoreEndsIfAPageOfItsAuditOutlastsTheRequestTimeout() {
        assertSeedPasses(SLOW_AUDIT_SEED);
    }

    private static void assertSeedPasses(long seed) {
        assertThat(SeedSummary.runSeeds(seed, 1, 1, failure -> {}).getFailures())
                .extracting(SeedResult::describeFailure)
                .isEmpty();
    }

    @Test
    @Tag("long")
    void keepsEveryGuaranteeUnderFaults() {
        SeedSummary summary = SeedSummary.runSeeds(0, SEED_COUNT, THREAD_COUNT, failure -> {});

        assertThat(summary.getFailures())
                .filteredOn(result -> !OPEN_BUG_SEEDS.contains(result.seed()))
                .extracting(SeedResult::describeFailure)
                .isEmpty();
        assertThat(summary.getPassedCount() + summary.getFailures().size()).isEqualTo(SEED_COUNT);
        assertThat(REQUIRED_COUNTERS)
                .allSatisfy(name -> assertThat(summary.getCoveringSeedCount(name))
                        .as("seeds that reached %s", name)
                        .isGreaterThanOrEqualTo(SEED_COUNT / 100));
    }

    @Test
    void givesTheSameExecutionWithATrace() {
        SeedResult result = Simulation.runSeed(1, null);
        var traceOutput = new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);

        assertThat(Simulation.runSeed(1, traceOutput)).isEqualTo(result);
        assertThat(Simulation.runSeed(2, null).traceHash()).isNotEqualTo(result.traceHash());
    }

    /** Another JVM has other identity hashes, and another iteration order of {@code Set.of} and {@code Map.of}. */
    @Test
    void givesTheSameExecutionInAnotherJvm() throws IOException, InterruptedException {
        String outcome = SeedSummary.runSeeds(0, DETERMINISM_SEED_COUNT, THREAD_COUNT, failure -> {})
                .formatOutcome();
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulateCommand.class.getName(),
                        "--seeds=" + DETERMINISM_SEED_COUNT,
                        "--threads=1")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(outcome);
        assertThat(child.waitFor()).isZero();
    }
}
