package io.tierstream.controller.clock;

import io.tierstream.controller.clock.ClockReports.Median;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.state.ClockState;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ClockMessage.ClockSample;
import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.ClockMessage.ReportClock;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster time, for one leadership. Confined to its event loop.
 *
 * <p>It advances with the leader's monotonic clock, and a new leader takes it over from any node that has kept running.
 * That node's report may be old, so for some seconds the estimates of further reports can raise the time.
 * It follows the wall clocks of a majority while they are plausible: forward by steps, which are committed first, and
 * backward by running slower. Otherwise it continues without them, until they return or an operator confirms them.
 */
public final class ClusterClock {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LOG_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(30);
    private static final long MAX_IGNORED_OFFSET_MICROS = TimeUnit.MILLISECONDS.toMicros(250);
    private static final long MAX_PLAUSIBLE_OFFSET_MICROS = TimeUnit.MINUTES.toMicros(5);

    /** A longer downtime needs the clocks of a majority. */
    private static final long MAX_PLAUSIBLE_DOWNTIME_MICROS = TimeUnit.DAYS.toMicros(30);

    /** A longer downtime needs an operator, because append times do not return from the future. */
    private static final long MAX_UNCONFIRMED_DOWNTIME_MICROS = TimeUnit.DAYS.toMicros(730);

    private static final long MAX_AGE_MICROS = Long.MAX_VALUE / 2;

    /** While it is ahead, the cluster time loses this much in each tick. */
    private static final long SLEW_MICROS = TICK_NANOS / 1000 / 10;

    /** Long enough for each node to find a new leader. */
    private static final long TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A report that was queued or retransmitted for longer is no reading of the present clock. */
    private static final long MAX_REPORT_DELAY_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** Long enough to read the reports that have queued during a pause of the leader. */
    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final ControllerConfig config;
    private final MetadataState state;
    private final Proposer proposer;
    private final ClockReports reports;
    private final ProblemRegistry.Reporter problem;
    private final long startNanos;

    /** The cluster time minus the monotonic time; null until it is known. */
    private @Nullable Long offsetMicros;

    /** Not null while the time may lag by the unknown age of the report that it was taken from. */
    private @Nullable Takeover takeover;

    /** The time of the last {@link #detectPause}. */
    private long activeNanos;

    /** Until then, a report may have been queued during a pause of the leader. */
    private long backlogEndNanos;

    /** By node id, the version in the last report, if that had an estimate. */
    private final Map<Integer, Long> reportedVersions = new HashMap<>();

    /** The least version that a node may have used until a report that {@link #extendLateSteps} has not processed. */
    private long minUsedVersion = Long.MAX_VALUE;

    /** The version before the last one that this leader has proposed. A node that uses it until {@link #graceEndNanos} is not late. */
    private long replacedVersion = -1;

    private long graceEndNanos;
    private boolean extendingSteps;
    private boolean committing;
    private boolean closed;

    /** Since {@code version}, the time has been set only forward. */
    private record Takeover(long version, long startNanos) {}

    public ClusterClock(EventLoop loop, ControllerConfig config, MetadataState state, Proposer proposer) {
        this.loop = loop;
        this.config = config;
        this.state = state;
        this.proposer = proposer;
        this.reports = new ClockReports(loop, state);
        this.problem = loop.getProblemRegistry().createReporter(ProblemCode.CLUSTER_TIME_SUSPECT);
        this.startNanos = loop.getNanos();
        this.activeNanos = startNanos;
        this.backlogEndNanos = startNanos;
        loop.schedule(TICK_NANOS, this::runTick);
    }

    /** Returns 0 while the time is not known. */
    public long getTimeMicros() {
        return offsetMicros == null ? 0 : offsetMicros + loop.getNanos() / 1000;
    }

    /** Returns whether the clocks of a majority of the nodes confirm the time, and no extension of a step is pending. */
    public boolean isTrusted() {
        Median median = reports.findMedian();
        return offsetMicros != null
                && median != null
                && isPlausible(median, getTimeMicros())
                && !extendingSteps
                && !hasLateSteps();
    }

    /** Like a store, it takes the wall clock while that agrees, so that {@code now} follows the stamps of earlier appends. */
    public ClusterTimeReading readTime(long ageMicros) {
        if (offsetMicros == null) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the cluster time is not known yet");
        }
        Limits.checkRange("ageMicros", ageMicros, -MAX_AGE_MICROS, MAX_AGE_MICROS);
        long nowMicros = ClockMessage.selectTime(loop.getWallTimeMicros(), getTimeMicros());
        return new ClusterTimeReading(
                ageMicros > 0 ? getLoggedState().computeAgeCutoff(nowMicros, ageMicros) : nowMicros - ageMicros);
    }

    public ClockSample handleReport(ReportClock report) {
        detectPause();
        recordVersion(report);
        boolean recorded = recordReport(report);
        ClockState logged = state.getClock();
        ClusterTime estimate = report.clusterTime();
        if (offsetMicros == null && !committing) {
            if (logged != null && estimate != null && estimate.version() == logged.version()) {
                offsetMicros = Math.max(estimate.timeMicros(), logged.timeMicros()) - loop.getNanos() / 1000;
                takeover = new Takeover(logged.version(), loop.getNanos());
            } else if (recorded) {
                startWithoutEstimate(logged);
            }
        } else if (takeover != null && estimate != null && estimate.version() >= takeover.version) {
            // A delay only makes an estimate earlier. The wall clock limits one that is too late, and adds nothing
            // itself.
            offsetMicros = Math.max(
                    Objects.requireNonNull(offsetMicros),
                    Math.min(estimate.timeMicros(), loop.getWallTimeMicros()) - loop.getNanos() / 1000);
        }
        return new ClockSample(
                report.sentNanos(),
                offsetMicros == null ? null : new ClusterTime(getLoggedState().version(), getTimeMicros()));
    }

    /**
     * Returns whether the report counts. The lag of an estimate of the present version measures its delay, whatever the
     * node's wall clock shows. If the estimate itself was wrong, the response corrects it, and the node's next report counts.
     */
    private boolean recordReport(ReportClock report) {
        ClusterTime estimate = report.clusterTime();
        Long delayMicros = offsetMicros != null
                        && estimate != null
                        && estimate.version() == getLoggedState().version()
                ? getTimeMicros() - estimate.timeMicros()
                : null;
        if (delayMicros == null ? loop.getNanos() - backlogEndNanos < 0 : delayMicros > MAX_REPORT_DELAY_MICROS) {
            return false;
        }
        reports.addReport(report.nodeId(), report.wallTimeMicros(), delayMicros != null);
        return true;
    }

    /** The response to a report can be delayed, so the node may have used that report's version until its next one. */
    private void recordVersion(ReportClock report) {
        ClusterTime estimate = report.clusterTime();
        Long previousVersion = reportedVersions.remove(report.nodeId());
        if (previousVersion != null) {
            recordUsedVersion(previousVersion);
        }
        if (estimate != null) {
            reportedVersions.put(report.nodeId(), estimate.version());
            recordUsedVersion(estimate.version());
        }
    }

    /** A version may add no step, so {@link ClockState#extendSteps} would take its predecessor for that of an earlier step. */
    private void recordUsedVersion(long version) {
        if (version != replacedVersion || loop.getNanos() - graceEndNanos >= 0) {
            minUsedVersion = Math.min(minUsedVersion, version);
        }
    }

    private boolean hasLateSteps() {
        ClockState logged = getLoggedState();
        return !logged.extendSteps(minUsedVersion, getTimeMicros()).equals(logged);
    }

    /** Commits an extension of the steps that a node has learned late, if there are any. */
    private void extendLateSteps() {
        if (hasLateSteps()) {
            long nowMicros = getTimeMicros();
            long usedVersion = minUsedVersion;
            extendingSteps = true;
            minUsedVersion = Long.MAX_VALUE;
            commitTime(getLoggedState().extendSteps(usedVersion, nowMicros).withTime(nowMicros), result -> {
                extendingSteps = false;
                if (!(result instanceof Success)) {
                    minUsedVersion = Math.min(minUsedVersion, usedVersion);
                }
            });
        } else {
            minUsedVersion = Long.MAX_VALUE;
        }
    }

    private void detectPause() {
        long nowNanos = loop.getNanos();
        if ((nowNanos - activeNanos) / 1000 > MAX_REPORT_DELAY_MICROS) {
            backlogEndNanos = nowNanos + BACKLOG_NANOS;
        }
        activeNanos = nowNanos;
    }

    /** Takes the time of the majority, however implausible, if it is near {@code operatorTimeMicros}, which breaks a tie. */
    public void confirmClocks(long operatorTimeMicros, Consumer<Message> reply) {
        Median median = reports.findMedian();
        if (state.getClock() == null || median == null || committing) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "a majority of the nodes has not reported its clocks");
        }
        long newMicros =
                Math.abs(median.lowMicros() - operatorTimeMicros) < Math.abs(median.highMicros() - operatorTimeMicros)
                        ? median.lowMicros()
                        : median.highMicros();
        if (Math.abs(newMicros - operatorTimeMicros) > MAX_PLAUSIBLE_OFFSET_MICROS) {
            throw Validation.createError(
                    "the clocks of most nodes show %s to %s, which is more than %d s from the caller's time %s; correct the wrong clocks"
                            .formatted(
                                    toInstant(median.lowMicros()),
                                    toInstant(median.highMicros()),
                                    TimeUnit.MICROSECONDS.toSeconds(MAX_PLAUSIBLE_OFFSET_MICROS),
                                    toInstant(operatorTimeMicros)));
        }
        long nowMicros = offsetMicros == null ? getLoggedState().timeMicros() : getTimeMicros();
        LOG.info("An operator has confirmed time={} at clusterTime={}", toInstant(newMicros), toInstant(nowMicros));
        takeover = null;
        commitTime(getLoggedState().applyStep(nowMicros, newMicros, false).confirmDowntime(), reply);
    }

    public void close() {
        closed = true;
        problem.clearProblem();
    }

    /**
     * After a stop of all nodes, the downtime is known only from their wall clocks. A long one is taken from the clocks
     * of a majority that agree. Without those, the time is provisional and follows the earliest clock, since a time that is
     * too late would stay in the segments' append times. For the same reason, a long one waits for the reports of a majority.
     */
    private void startWithoutEstimate(@Nullable ClockState logged) {
        List<Integer> firstVoterIds = state.getView().members().isEmpty() ? config.getVoterIds() : List.of();
        boolean complete = reports.isComplete(firstVoterIds)
                || loop.getNanos() - startNanos >= config.startupTimeout().toNanos();
        List<Long> clocks = reports.listClocks();
        Long agreedMicros = reports.findAgreedTime(MAX_PLAUSIBLE_OFFSET_MICROS);
        if (logged == null) {
            if (complete) {
                commitTime(
                        ClockState.createInitial(clocks.get((clocks.size() - 1) / 2))
                                .withProvisional(agreedMicros == null),
                        _ -> {});
            }
            return;
        }
        long loggedMicros = logged.timeMicros();
        Median median = reports.findMedian();
        if (median != null && isPlausible(median, loggedMicros)) {
            commitStep(loggedMicros, Math.max(loggedMicros, median.lowMicros()), false, _ -> {});
        } else if (complete) {
            long startMicros = agreedMicros != null && agreedMicros > loggedMicros
                    ? agreedMicros
                    : clocks.stream()
                            .filter(clockMicros -> clockMicros - loggedMicros >= -MAX_PLAUSIBLE_OFFSET_MICROS)
                            .findFirst()
                            .orElse(loggedMicros);
            long downtimeMicros = startMicros - loggedMicros;
            if (median == null && downtimeMicros > MAX_PLAUSIBLE_OFFSET_MICROS) {
                problem.raiseProblem(
                        "after a stop of all nodes, only %d have reported their clocks, and appends wait for those of a majority; start the other nodes, or declare them lost"
                                .formatted(clocks.size()));
            } else if (median != null
                    && downtimeMicros > MAX_PLAUSIBLE_DOWNTIME_MICROS
                    && median.lowMicros() < startMicros) {
                assumeDowntime(loggedMicros, loggedMicros, agreedMicros == null);
            } else if (downtimeMicros > MAX_UNCONFIRMED_DOWNTIME_MICROS) {
                problem.raiseProblem(
                        "after a stop of all nodes, most clocks are %d days after the last cluster time, and appends wait; correct the clocks or, if they are right, run `tierstream cluster confirm-clocks`"
                                .formatted(TimeUnit.MICROSECONDS.toDays(downtimeMicros)));
            } else {
                assumeDowntime(loggedMicros, Math.max(loggedMicros, startMicros), agreedMicros == null);
            }
        }
    }

    /** Continues at {@code toMicros}. The step is undone if all clocks return within a day, and adds to no event's age. */
    private void assumeDowntime(long fromMicros, long toMicros, boolean provisional) {
        LOG.info("Assuming a downtime from {} to {}", toInstant(fromMicros), toInstant(toMicros));
        commitTime(getLoggedState().applyStep(fromMicros, toMicros, true).withProvisional(provisional), _ -> {});
    }

    private void runTick() {
        if (closed) {
            return;
        }
        detectPause();
        if (offsetMicros != null && !committing) {
            extendLateSteps();
        }
        if (offsetMicros != null && !committing) {
            if (takeover != null && loop.getNanos() - takeover.startNanos >= TAKEOVER_NANOS) {
                takeover = null;
            }
            followMajority(offsetMicros);
        }
        loop.schedule(TICK_NANOS, this::runTick);
    }

    private void followMajority(long currentOffsetMicros) {
        long nowMicros = getTimeMicros();
        ClockState logged = getLoggedState();
        Long agreedMicros = logged.provisional() ? reports.findAgreedTime(MAX_PLAUSIBLE_OFFSET_MICROS) : null;
        // The time of a first start may be that of a clock that has never been set.
        if (agreedMicros != null
                && (logged.version() == 1 || agreedMicros - nowMicros <= MAX_UNCONFIRMED_DOWNTIME_MICROS)) {
            long gapMicros = agreedMicros - nowMicros;
            if (gapMicros > MAX_PLAUSIBLE_OFFSET_MICROS) {
                assumeDowntime(nowMicros, agreedMicros, false);
            } else {
                commitTime(logged.withTime(nowMicros).withProvisional(false), _ -> {});
            }
            return;
        }
        Median median = reports.findMedian();
        if (median == null || isPlausible(median, nowMicros)) {
            problem.clearProblem();
        } else if (hasUndoneDowntime(median, nowMicros, logged) && isRejectedByAllClocks(nowMicros)) {
            LOG.info(
                    "Undoing an assumed downtime, from {} to {}", toInstant(nowMicros), toInstant(median.highMicros()));
            takeover = null;
            commitTime(logged.undoDowntime(nowMicros, median.highMicros()), _ -> {});
            return;
        } else if (isPlausible(median, nowMicros + logged.getRedoableDowntimeMicros(nowMicros))
                && isRejectedByAllClocks(nowMicros)) {
            LOG.info(
                    "Restoring an undone downtime, from {} to {}", toInstant(nowMicros), toInstant(median.lowMicros()));
            commitTime(logged.redoDowntime(nowMicros, median.lowMicros()), _ -> {});
            return;
        } else {
            problem.raiseProblem(
                    ("the clocks of most nodes differ from the cluster time by %d s or more, so appends are stamped"
                                    + " without them and retention by age is suspended; correct the clocks or, if"
                                    + " they are right, run `tierstream cluster confirm-clocks`")
                            .formatted(60 * TimeUnit.MICROSECONDS.toMinutes(getDistanceMicros(median, nowMicros))));
            median = null;
        }
        if (median != null && median.lowMicros() - nowMicros > MAX_IGNORED_OFFSET_MICROS) {
            commitStep(nowMicros, median.lowMicros(), false, _ -> {});
        } else if (nowMicros - logged.timeMicros() >= LOG_INTERVAL_MICROS) {
            commitTime(logged.withTime(nowMicros), _ -> {});
        } else if (median != null && nowMicros - median.highMicros() > MAX_IGNORED_OFFSET_MICROS) {
            offsetMicros = currentOffsetMicros - SLEW_MICROS;
        }
    }

    /** Returns whether the clocks have been set back into the interval that was taken for downtime. */
    private static boolean hasUndoneDowntime(Median median, long nowMicros, ClockState logged) {
        long jumpMicros = nowMicros - median.highMicros();
        return jumpMicros > MAX_PLAUSIBLE_OFFSET_MICROS
                && jumpMicros <= logged.getUndoableDowntimeMicros(nowMicros) + MAX_PLAUSIBLE_OFFSET_MICROS;
    }

    /** A jump of a majority can be a fault as well as a correction, so one clock that still confirms the time outweighs it. */
    private boolean isRejectedByAllClocks(long nowMicros) {
        return reports.listClocks().stream()
                        .allMatch(clockMicros -> Math.abs(clockMicros - nowMicros) > MAX_PLAUSIBLE_OFFSET_MICROS)
                && reports.isComplete(List.of())
                && reports.areAllDelaysBounded();
    }

    private static boolean isPlausible(Median median, long timeMicros) {
        return getDistanceMicros(median, timeMicros) <= MAX_PLAUSIBLE_OFFSET_MICROS;
    }

    private static long getDistanceMicros(Median median, long timeMicros) {
        return Math.max(Math.abs(median.lowMicros() - timeMicros), Math.abs(median.highMicros() - timeMicros));
    }

    private void commitStep(long fromMicros, long toMicros, boolean assumedDowntime, Consumer<Message> callback) {
        LOG.info("Setting the cluster time from {} to {}", toInstant(fromMicros), toInstant(toMicros));
        commitTime(getLoggedState().applyStep(fromMicros, toMicros, assumedDowntime), callback);
    }

    private void commitTime(ClockState newState, Consumer<Message> callback) {
        long newOffsetMicros = newState.timeMicros() - loop.getNanos() / 1000;
        ClockState logged = state.getClock();
        if (logged != null && logged.version() != newState.version()) {
            replacedVersion = logged.version();
            if (minUsedVersion == replacedVersion) { // It was current at the time of those reports.
                minUsedVersion = Long.MAX_VALUE;
            }
            graceEndNanos = loop.getNanos() + TimeUnit.MICROSECONDS.toNanos(ClockState.PROPAGATION_MICROS);
        }
        committing = true;
        proposer.submitCommand(new Command.RecordClock(newState), result -> {
            committing = false;
            if (result instanceof Success) {
                offsetMicros = takeover == null
                        ? newOffsetMicros
                        : Math.max(Objects.requireNonNull(offsetMicros), newOffsetMicros);
            }
            callback.accept(result);
        });
    }

    private ClockState getLoggedState() {
        return Objects.requireNonNull(state.getClock());
    }

    private static Instant toInstant(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
    }
}
