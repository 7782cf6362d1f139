package io.tierstream.controller.clock;

import static io.tierstream.controller.clock.StartTime.MAX_OFFSET_MICROS;
import static io.tierstream.controller.clock.StartTime.toInstant;

import io.tierstream.controller.clock.ClockReports.Median;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ClockMessage.ClockSample;
import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.message.ClockMessage.ReportClock;
import io.tierstream.protocol.message.ClockMessage.SampleEcho;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster time and the ages of events, for one leadership. Confined to its event loop.
 *
 * <p>The time advances with the leader's monotonic clock. A new leader takes it over from any node that has kept running, and
 * otherwise waits for a {@link StartTime}. It follows the wall clocks of a majority while they agree with it: forward at once,
 * and backward slowly. Otherwise it continues without them, until they return or an operator confirms them. Every change is
 * committed first, and so is each second that has elapsed.
 */
public final class ClusterClock {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long RECORD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_IGNORED_OFFSET_MICROS = TimeUnit.MILLISECONDS.toMicros(250);
    private static final long MAX_AGE_MICROS = Long.MAX_VALUE / 2;

    /** While it is ahead, the cluster time loses this much with each record. */
    private static final long SLEW_MICROS = RECORD_INTERVAL_NANOS / 1000 / 10;

    /** A new leader accepts reports with up to this delay. The limit then grows, so that a slow network has a time too. */
    private static final long INITIAL_DELAY_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_DELAY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int DELAY_LIMIT_DIVISOR = 10;

    /** Limits the effect of the rate of a node's monotonic clock on the measured delay. */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ControllerConfig config;
    private final MetadataState state;
    private final Proposer proposer;
    private final ClockReports reports;
    private final BoundConfirmations confirmations;
    private final ProblemRegistry.Reporter problem;
    private final long leadershipId;
    private final long startNanos;

    /** The cluster time minus the monotonic time; null until it is known. */
    private @Nullable Long offsetMicros;

    /** The time until which the state's elapsed time counts this leadership. */
    private long recordedNanos;

    private boolean committing;
    private boolean closed;

    /** {@code isRecovered} returns whether an owner has fenced its predecessors. */
    public ClusterClock(
            EventLoop loop,
            ControllerConfig config,
            MetadataState state,
            Proposer proposer,
            Predicate<Ownership> isRecovered) {
        this.loop = loop;
        this.config = config;
        this.state = state;
        this.proposer = proposer;
        this.reports = new ClockReports(loop, state);
        this.confirmations = new BoundConfirmations(loop, state, isRecovered);
        this.problem = loop.getProblemRegistry().createReporter(ProblemCode.CLUSTER_TIME_SUSPECT);
        this.leadershipId = loop.getRandom().nextLong();
        this.startNanos = loop.getNanos();
        this.recordedNanos = startNanos;
        loop.schedule(TICK_NANOS, this::runTick);
    }

    /** Returns 0 while the time is not known. */
    public long getTimeMicros() {
        return offsetMicros == null ? 0 : offsetMicros + loop.getNanos() / 1000;
    }

    /** Returns a time such that every event with an earlier append time reached its store at least {@code ageMicros} ago. */
    public long computeAgeCutoff(long ageMicros) {
        return state.getTime().computeAgeCutoff(ageMicros - (loop.getNanos() - recordedNanos) / 1000);
    }

    /** Like a store, it takes the wall clock while that agrees, so that {@code now} follows the stamps of earlier appends. */
    public ClusterTimeReading readTime(long ageMicros) {
        if (offsetMicros == null) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "the cluster time is not known yet; see cluster status");
        }
        Limits.checkRange("ageMicros", ageMicros, -MAX_AGE_MICROS, MAX_AGE_MICROS);
        return new ClusterTimeReading(
                ageMicros > 0
                        ? computeAgeCutoff(ageMicros)
                        : ClockMessage.selectTime(loop.getWallTimeMicros(), getTimeMicros()) - ageMicros,
                state.getTime().time().version());
    }

    public ClockSample handleReport(ReportClock report) {
        confirmations.addReport(report);
        Long delayMicros = measureDelay(report.echo());
        if (delayMicros != null) {
            reports.addReport(report, delayMicros);
            if (offsetMicros == null && !committing && !takeOverTime(report.clusterTime(), delayMicros)) {
                startFromWallClocks();
            }
        }
        ClusterTime logged = state.getTime().time();
        return new ClockSample(
                report.sentNanos(),
                leadershipId,
                loop.getNanos(),
                offsetMicros == null
                        ? null
                        : new ClusterTime(logged.version(), getTimeMicros(), logged.adjustmentMicros()),
                state.getTime().bound());
    }

    /** Takes the time of the majority, however implausible, if it is near {@code operatorTimeMicros}, which breaks a tie. */
    public void confirmClocks(long operatorTimeMicros, Consumer<Message> reply) {
        Median median = reports.findMedian();
        if (median == null) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "reportedNodeCount=%d nodes have reported their clocks, below majorityCount=%d"
                            .formatted(reports.listClocks().size(), reports.getMajorityCount()));
        } else if (committing) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the last record of the time has not committed yet");
        }
        long newMicros =
                Math.abs(median.lowMicros() - operatorTimeMicros) < Math.abs(median.highMicros() - operatorTimeMicros)
                        ? median.lowMicros()
                        : median.highMicros();
        if (Math.abs(newMicros - operatorTimeMicros) > MAX_OFFSET_MICROS) {
            throw Validation.createError(
                    "the clocks of most nodes show %s to %s, which is more than %d s from the caller's time %s; correct the wrong clocks"
                            .formatted(
                                    toInstant(median.lowMicros()),
                                    toInstant(median.highMicros()),
                                    TimeUnit.MICROSECONDS.toSeconds(MAX_OFFSET_MICROS),
                                    toInstant(operatorTimeMicros)));
        }
        LOG.info("An operator has confirmed the clocks");
        setTime(newMicros, reply);
    }

    public void close() {
        closed = true;
        problem.clearProblem();
        confirmations.close();
    }

    /** Returns an upper bound: the round trip of the echoed sample and the report. Returns null unless that is known and short. */
    private @Nullable Long measureDelay(@Nullable SampleEcho echo) {
        if (echo == null || echo.leadershipId() != leadershipId || echo.holdNanos() > MAX_HOLD_NANOS) {
            return null;
        }
        long nowNanos = loop.getNanos();
        long delayNanos = Math.max(nowNanos - echo.leaderNanos() - echo.holdNanos(), 0);
        long limitNanos = Math.clamp(
                (nowNanos - startNanos) / DELAY_LIMIT_DIVISOR, INITIAL_DELAY_LIMIT_NANOS, MAX_DELAY_LIMIT_NANOS);
        return delayNanos <= limitNanos ? delayNanos / 1000 : null;
    }

    /** Returns whether {@code estimate} continues the logged time. That of a machine that was suspended precedes it. */
    private boolean takeOverTime(@Nullable ClusterTime estimate, long delayMicros) {
        ClusterTime logged = state.getTime().time();
        if (estimate == null || estimate.version() != logged.version()) {
            return false;
        }
        long minMicros = estimate.timeMicros() - estimate.adjustmentMicros() + logged.adjustmentMicros();
        if (minMicros < logged.timeMicros() - ClockMessage.TOLERANCE_MICROS) {
            return false;
        }
        offsetMicros =
                Math.clamp(loop.getWallTimeMicros(), minMicros, minMicros + delayMicros) - loop.getNanos() / 1000;
        return true;
    }

    private void startFromWallClocks() {
        ClusterTime logged = state.getTime().time();
        boolean timedOut =
                loop.getNanos() - startNanos >= config.startupTimeout().toNanos();
        boolean complete = timedOut || reports.isComplete(logged.version() == 0 ? config.getVoterIds() : List.of());
        if (logged.version() == 0 && !complete) {
            return; // The view may not have the members yet, so the first node would be a majority.
        }
        switch (StartTime.selectTime(reports, logged, complete)) {
            case StartTime.Known(long timeMicros) -> setTime(timeMicros, _ -> {});
            case StartTime.Unknown(String reason) -> {
                if (timedOut) {
                    problem.raiseProblem("no running node has the cluster time, and " + reason);
                }
            }
        }
    }

    private void runTick() {
        if (closed) {
            return;
        }
        if (offsetMicros != null && !committing) {
            followMajority();
        }
        loop.schedule(TICK_NANOS, this::runTick);
    }

    private void followMajority() {
        long nowMicros = getTimeMicros();
        Median median = reports.findMedian();
        long stepMicros = 0;
        long distanceMicros = median == null
                ? 0
                : Math.max(Math.abs(median.lowMicros() - nowMicros), Math.abs(median.highMicros() - nowMicros));
        if (distanceMicros > MAX_OFFSET_MICROS) {
            problem.raiseProblem(
                    "the clocks of most nodes differ from the cluster time by %d s or more, so appends are stamped without them; correct the clocks or, if they are right, run `tierstream cluster confirm-clocks`"
                            .formatted(60 * TimeUnit.MICROSECONDS.toMinutes(distanceMicros)));
        } else {
            problem.clearProblem();
            if (median != null && median.lowMicros() - nowMicros > MAX_IGNORED_OFFSET_MICROS) {
                stepMicros = median.lowMicros() - nowMicros;
                LOG.info("Advancing the cluster time by stepMicros={}", stepMicros);
            } else if (median != null && nowMicros - median.highMicros() > MAX_IGNORED_OFFSET_MICROS) {
                stepMicros = -SLEW_MICROS;
            }
        }
        if (stepMicros > 0 || loop.getNanos() - recordedNanos >= RECORD_INTERVAL_NANOS) {
            ClusterTime logged = state.getTime().time();
            commitTime(
                    new ClusterTime(logged.version(), nowMicros + stepMicros, logged.adjustmentMicros() + stepMicros),
                    confirmations.findConfirmedTime(),
                    _ -> {});
        }
    }

    private void setTime(long timeMicros, Consumer<Message> callback) {
        ClusterTime logged = state.getTime().time();
        LOG.info("Setting the cluster time to {}, after {}", toInstant(timeMicros), toInstant(logged.timeMicros()));
        problem.clearProblem();
        commitTime(new ClusterTime(logged.version() + 1, timeMicros, 0), 0, callback);
    }

    private void commitTime(ClusterTime time, long confirmedMicros, Consumer<Message> callback) {
        long nowNanos = loop.getNanos();
        committing = true;
        proposer.submitCommand(
                new Command.RecordTime(time, (nowNanos - recordedNanos) / 1000, confirmedMicros), result -> {
                    committing = false;
                    if (result instanceof Success) {
                        recordedNanos = nowNanos;
                        offsetMicros = time.timeMicros() - nowNanos / 1000;
                    }
                    callback.accept(result);
                });
    }
}
