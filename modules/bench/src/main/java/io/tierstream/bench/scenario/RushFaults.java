package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.Report;
import io.tierstream.bench.chaos.ClusterHealth;
import io.tierstream.bench.chaos.NoProgressException;
import io.tierstream.bench.chaos.RunLog;
import io.tierstream.bench.check.CheckedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Kills the controller's leader a quarter into the growth of a rush, and another store two thirds into it, on a thread of
 * its own. Each is restarted after a second. A kill is postponed until the cluster has all its copies again. One reader
 * group follows the tail throughout, and another reads the stream from its start afterwards.
 */
final class RushFaults {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
    private static final int MEMBER_COUNT = 4;

    private final FaultControl control;
    private final LoadRun run;
    private final BenchOptions options;
    private final RunLog log;
    private final ClusterHealth health;
    private final List<Double> killSeconds = new ArrayList<>();
    private final CheckedReader tailGroup;
    private final Thread thread;

    RushFaults(BenchCluster cluster, LoadRun run, BenchOptions options) {
        this.control = cluster.getFaultControl("--kill-nodes");
        this.run = run;
        this.options = options;
        this.log = new RunLog(run.getReport());
        this.health = new ClusterHealth(control, log);
        this.tailGroup = run.startGroup("tail-group", MEMBER_COUNT, true);
        this.thread = Thread.ofPlatform().name("faults").daemon().unstarted(this::injectFaults);
    }

    void start() {
        thread.start();
    }

    /** Checks both groups, and adds the results to the run's report. The load has ended. */
    void finish() throws InterruptedException {
        thread.join();
        run.getReport().put("kill_seconds", killSeconds);
        run.getReport().put("tail_group_event_count", run.finishReader(tailGroup));
        System.err.println("Verifying the stream with a group that starts from the beginning.");
        CheckedReader replayGroup = run.startGroup("replay-group", MEMBER_COUNT, false);
        replayGroup.awaitEvents(Long.MAX_VALUE);
        run.getReport().put("replay_group_event_count", run.finishReader(replayGroup));
    }

    private void injectFaults() {
        try {
            awaitKillTime(options.duration().dividedBy(4));
            int formerLeaderId = health.getLeaderId();
            restartNode(formerLeaderId, "the controller's leader");
            awaitKillTime(options.duration().multipliedBy(2).dividedBy(3));
            List<Integer> otherIds = control.getNodeIds().stream()
                    .filter(nodeId -> nodeId != formerLeaderId && nodeId != health.getLeaderId())
                    .toList();
            restartNode(otherIds.isEmpty() ? formerLeaderId : otherIds.getFirst(), "a store");
            health.awaitHealth();
        } catch (IOException | NoProgressException | InterruptedException | RuntimeException exception) {
            log.addViolation("the cluster did not recover from a kill: " + exception);
        }
    }

    private void awaitKillTime(Duration timeIntoGrowth) throws IOException, InterruptedException, NoProgressException {
        run.getClock().sleepUntil(options.warmup().plus(timeIntoGrowth));
        health.awaitHealth();
    }

    private void restartNode(int nodeId, String description) throws IOException, InterruptedException {
        log.printLine("Killing nodeId=%d, %s.".formatted(nodeId, description));
        killSeconds.add(Report.roundDecimal(run.getClock().getMicros() / 1e6));
        control.killNode(nodeId);
        health.recordProcessEnd(nodeId);
        Thread.sleep(RESTART_DELAY);
        control.startNode(nodeId);
    }
}
