package io.tierstream.bench.chaos;

import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreFaults;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * Injects one seeded fault after another. Each starts on a healthy cluster, and after it has healed, the cluster must become
 * healthy and every client must make progress. Confined to one thread.
 */
final class FaultInjector {
    private static final int MAX_FAULT_MILLIS = 3_000;
    private static final int MAX_FAILOVER_MILLIS = 800;
    private static final int MAX_START_MILLIS = 4_000;
    private static final int MAX_BACKLOG_MILLIS = 50;
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(90);
    private static final Duration FULL_JOURNAL_SILENCE = Duration.ofSeconds(2);

    private final FaultControl control;
    private final ChaosClients clients;
    private final ClusterHealth health;
    private final SplittableRandom seeds;
    private final RunLog log;
    private final Deque<Fault> plannedFaults = new ArrayDeque<>();
    private final Set<Integer> stoppedNodeIds = new TreeSet<>();
    private final Set<Integer> pausedNodeIds = new TreeSet<>();
    private final Set<Integer> copiedNodeIds = new TreeSet<>();

    /** New for each fault, so that one fault's timing does not change the choices of later ones. */
    private SplittableRandom random;

    FaultInjector(FaultControl control, ChaosClients clients, long seed, RunLog log) {
        this.control = control;
        this.clients = clients;
        this.health = new ClusterHealth(control, log);
        this.seeds = new SplittableRandom(seed);
        this.random = seeds.split();
        this.log = log;
    }

    /** Injects the next fault, heals it, and returns the time from then until the cluster was healthy and up to date. */
    Duration runNextFault() throws IOException, InterruptedException, NoProgressException {
        if (plannedFaults.isEmpty()) {
            plannedFaults.addAll(Fault.createRound(seeds));
        }
        Fault fault = plannedFaults.remove();
        random = seeds.split();
        sleepUpTo(MAX_FAULT_MILLIS);
        health.awaitHealth();
        log.printLine("fault %s; the controller's leader is node %d".formatted(fault, health.getLeaderId()));
        log.addCount("fault_counts", fault, 1);
        injectFault(fault, chooseVictim());
        healFaults();
        long healedNanos = System.nanoTime();
        health.awaitHealth();
        clients.awaitDelivery();
        Duration recoveryTime = Duration.ofNanos(System.nanoTime() - healedNanos);
        log.printLine("  recovered in %d ms".formatted(recoveryTime.toMillis()));
        clients.awaitActivities();
        return recoveryTime;
    }

    private void injectFault(Fault fault, int nodeId) throws IOException, InterruptedException, NoProgressException {
        switch (fault) {
            case KILL -> {
                killNodes(List.of(nodeId));
                holdMinorityFault();
                if (random.nextBoolean()) {
                    saveDiskCopy(nodeId);
                }
            }
            case PAUSE -> {
                pauseNode(nodeId);
                holdMinorityFault();
            }
            case GRACEFUL_RESTART -> {
                stopNode(nodeId);
                holdMinorityFault();
            }
            case ROLLING_RESTART -> restartNodesInTurn();
            case KILL_MAJORITY -> {
                killNodes(shuffleNodeIds().subList(0, control.getReplicationFactor() / 2 + 1));
                sleepUpTo(MAX_FAULT_MILLIS);
            }
            case KILL_ALL -> killNodes(shuffleNodeIds());
            case SECOND_FAULT_DURING_FAILOVER -> injectSecondFault(nodeId);
            case SECOND_FAULT_DURING_RESTART -> {
                killNodes(shuffleNodeIds());
                healFaults();
                sleepUpTo(MAX_START_MILLIS);
                killNodes(List.of(nodeId));
            }
            case WIPED_DISK -> loseDisk(nodeId, List.of(nodeId), false);
            case OLD_DISK -> loseDisk(nodeId, List.of(nodeId), true);
            case KILL_ALL_WITH_LOST_DISK -> loseDisk(nodeId, shuffleNodeIds(), random.nextBoolean());
            case CORRUPT_JOURNAL -> {
                killNodes(List.of(nodeId));
                control.corruptJournal(nodeId, random.split());
            }
            case OBJECT_STORE_CRASH -> crashObjectStore();
            case DEGRADED_OBJECT_STORE -> degradeObjectStore(nodeId);
            case OBJECT_STORE_OUTAGE -> fillJournal(nodeId);
        }
    }

    /** Either ends the fault at a random point of the failover, or requires the other nodes to serve without the victim. */
    private void holdMinorityFault() throws IOException, InterruptedException, NoProgressException {
        sleepUpTo(MAX_FAILOVER_MILLIS);
        if (random.nextBoolean()) {
            sleepUpTo(MAX_FAULT_MILLIS);
            log.printLine("  awaiting progress before the fault heals");
            clients.awaitDelivery();
        }
    }

    private void restartNodesInTurn() throws IOException, InterruptedException, NoProgressException {
        for (int nodeId : shuffleNodeIds()) {
            stopNode(nodeId);
            clients.awaitDelivery();
            healFaults();
            health.awaitHealth();
        }
    }

    private void injectSecondFault(int nodeId) throws IOException, InterruptedException {
        killNodes(List.of(nodeId));
        sleepUpTo(MAX_FAILOVER_MILLIS);
        List<Integer> otherIds = shuffleNodeIds();
        otherIds.remove(Integer.valueOf(nodeId));
        if (random.nextBoolean()) {
            killNodes(otherIds.subList(0, 1));
        } else {
            pauseNode(otherIds.getFirst());
        }
        sleepUpTo(MAX_FAULT_MILLIS);
    }

    private void loseDisk(int nodeId, List<Integer> killedIds, boolean restoreCopy)
            throws IOException, InterruptedException, NoProgressException {
        if (restoreCopy && !copiedNodeIds.contains(nodeId)) {
            killNodes(List.of(nodeId));
            saveDiskCopy(nodeId);
            healFaults();
            health.awaitHealth();
            sleepUpTo(MAX_FAULT_MILLIS);
        }
        killNodes(killedIds);
        log.printLine("  node %d gets %s disk".formatted(nodeId, restoreCopy ? "an old" : "an empty"));
        if (restoreCopy) {
            copiedNodeIds.remove(nodeId);
            control.restoreDiskCopy(nodeId);
        } else {
            control.wipeDisk(nodeId);
        }
    }

    private void degradeObjectStore(int nodeId) throws IOException, InterruptedException {
        var faults = new ObjectStoreFaults(
                Duration.ofMillis(random.nextInt(2_000)),
                Duration.ofMillis(random.nextInt(300)),
                random.nextBoolean() ? 0 : random.nextInt(100_000, 2_000_000),
                random.nextBoolean() ? 0 : random.nextDouble(0.7));
        log.printLine("  " + faults);
        control.setObjectStoreFaults(faults);
        sleepUpTo(3 * MAX_FAULT_MILLIS);
        if (random.nextBoolean()) {
            killNodes(List.of(nodeId));
        }
        sleepUpTo(MAX_FAULT_MILLIS);
    }

    private void crashObjectStore() throws IOException, InterruptedException {
        control.pauseObjectStore();
        sleepUpTo(5 * MAX_FAULT_MILLIS);
        control.resumeObjectStore();
        if (random.nextBoolean()) {
            // It is now working through the requests that were waiting, so some lose only their reply.
            sleepUpTo(MAX_BACKLOG_MILLIS);
            log.printLine("  kill the object store");
            control.restartObjectStore();
        }
    }

    private void fillJournal(int nodeId) throws IOException, InterruptedException {
        control.setObjectStoreFaults(ObjectStoreFaults.OUTAGE);
        long startNanos = System.nanoTime();
        boolean full = false;
        while (!full && System.nanoTime() - startNanos < MAX_OUTAGE.toNanos()) {
            long acknowledgedCount = clients.getAcknowledgedCount();
            Thread.sleep(FULL_JOURNAL_SILENCE);
            full = clients.getAcknowledgedCount() == acknowledgedCount;
        }
        log.printLine(full ? "  appends have stopped" : "  appends continue");
        log.addCount("fault_counts", "full_journal", full ? 1 : 0);
        killNodes(List.of(List.<Integer>of(), List.of(nodeId), shuffleNodeIds()).get(random.nextInt(3)));
        startNodes();
        sleepUpTo(2 * MAX_START_MILLIS);
    }

    private void healFaults() throws IOException {
        log.printLine("  heal");
        control.setObjectStoreFaults(ObjectStoreFaults.NONE);
        for (int nodeId : pausedNodeIds) {
            control.resumeNode(nodeId);
        }
        pausedNodeIds.clear();
        startNodes();
    }

    private void startNodes() throws IOException {
        for (int nodeId : stoppedNodeIds) {
            control.startNode(nodeId);
        }
        stoppedNodeIds.clear();
    }

    private void killNodes(List<Integer> nodeIds) throws IOException {
        log.printLine("  kill nodes " + nodeIds);
        for (int nodeId : nodeIds) {
            recordStop(nodeId);
            control.killNode(nodeId);
        }
    }

    private void stopNode(int nodeId) throws IOException {
        log.printLine("  stop node " + nodeId);
        recordStop(nodeId);
        control.stopNode(nodeId);
    }

    private void recordStop(int nodeId) throws IOException {
        if (!control.isNodeRunning(nodeId)) {
            log.addViolation("nodeId=%d exited by itself".formatted(nodeId));
        }
        stoppedNodeIds.add(nodeId);
        health.recordProcessEnd(nodeId);
    }

    private void pauseNode(int nodeId) throws IOException {
        log.printLine("  pause node " + nodeId);
        pausedNodeIds.add(nodeId);
        control.pauseNode(nodeId);
    }

    private void saveDiskCopy(int nodeId) throws IOException {
        log.printLine("  copy the disk of node " + nodeId);
        copiedNodeIds.add(nodeId);
        control.saveDiskCopy(nodeId);
    }

    private int chooseVictim() {
        int nodeId = shuffleNodeIds().getFirst();
        return random.nextInt(4) == 0 ? health.getLeaderId() : nodeId;
    }

    private List<Integer> shuffleNodeIds() {
        List<Integer> nodeIds = new ArrayList<>(control.getNodeIds());
        Collections.shuffle(nodeIds, random);
        return nodeIds;
    }

    private void sleepUpTo(int maxMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(maxMillis));
    }
}
