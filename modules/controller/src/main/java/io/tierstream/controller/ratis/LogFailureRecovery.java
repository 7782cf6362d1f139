package io.tierstream.controller.ratis;

import io.tierstream.protocol.runtime.ProblemRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a failed write to a voter's directory, and tells when the directory takes writes again. Ratis does not recover
 * from such a failure, so its server is closed meanwhile. Thread-safe, except {@link #tryClearFailure} and {@link #checkElection}.
 */
final class LogFailureRecovery {
    /** Space for the next log segment, a snapshot and the metadata files. */
    private static final long MIN_FREE_BYTES = 4 << 20;

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A new candidate has no election thread for a moment. */
    private static final long ELECTION_START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int PROBE_BYTES = 4096;

    private final Path directory;
    private final ProblemRegistry.Reporter reporter;
    private final SpaceReserve reserve;
    private volatile @Nullable Throwable failure;
    private long probeNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;
    private long electionSeenNanos = System.nanoTime();
    private int missingElectionCount;

    LogFailureRecovery(Path directory, ProblemRegistry.Reporter reporter, SpaceReserve reserve) {
        this.reserve = reserve;
        this.directory = directory;
        this.reporter = reporter;
    }

    void recordFailure(Throwable cause) {
        failure = cause;
        reporter.raiseProblem("the controller voter is suspended until directory=%s takes writes: %s"
                .formatted(directory, cause.getMessage()));
    }

    void checkNotFailed() throws IOException {
        Throwable cause = failure;
        if (cause != null) {
            throw new IOException("the voter cannot write to directory=" + directory, cause);
        }
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** Records a failure if a candidate has lost its election thread, which Ratis ends silently when it cannot save the term. */
    void checkElection(RaftServer.Division division) {
        if (!division.getInfo().isCandidate() || hasElectionThread(division.getThreadGroup())) {
            electionSeenNanos = System.nanoTime();
            missingElectionCount = 0;
        } else if (++missingElectionCount > 1 && System.nanoTime() - electionSeenNanos > ELECTION_START_TIMEOUT_NANOS) {
            missingElectionCount = 0;
            probeNanos = System.nanoTime();
            recordFailure(new IOException("it could not save the term of its election"));
        }
    }

    private static boolean hasElectionThread(ThreadGroup group) {
        var threads = new Thread[2 * group.activeCount() + 1];
        return Arrays.stream(threads, 0, group.enumerate(threads))
                .anyMatch(thread -> thread.getName().contains("LeaderElection"));
    }

    /** Records a failure if the file system is full. Ratis does not report that it could not save a term or a vote. */
    void checkFreeSpace() {
        try {
            requireFreeSpace();
        } catch (IOException exception) {
            recordFailure(exception);
        }
    }

    /** Returns whether a synced write has succeeded, which ends the failure. Most calls return false without a write. */
    boolean tryClearFailure() {
        if (System.nanoTime() - probeNanos < PROBE_INTERVAL_NANOS) {
            return false;
        }
        probeNanos = System.nanoTime();
        Path probe = directory.resolve("write-probe");
        try {
            requireFreeSpace();
            Files.write(probe, new byte[PROBE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            Files.delete(probe);
        } catch (IOException exception) {
            recordFailure(exception);
            return false;
        }
        failure = null;
        reporter.clearProblem();
        return true;
    }

    private void requireFreeSpace() throws IOException {
        if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
            reserve.releaseSpace();
        }
        long freeBytes = directory.toFile().getUsableSpace();
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException(
                    "the file system is full: freeBytes=%d is below %d".formatted(freeBytes, MIN_FREE_BYTES));
        }
    }
}
