package io.tierstream.checker.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults into a local cluster in a seeded order, and records whether it recovers from each. */
public final class FaultInjector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
    private static final String OBJECT_STORE_LATENCY_QUERY = "put_latency_ms=300&get_latency_ms=100";

    private final LocalCluster cluster;
    private final ProxyNetwork network;
    private final MembershipChanges membership;
    private final SingleNodeFaults singleNodeFaults;
    private final History history;
    private final Random random;
    private final Duration progressTimeout;

    public FaultInjector(LocalCluster cluster, History history, long seed, Duration progressTimeout) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.membership = new MembershipChanges(cluster, progressTimeout);
        this.singleNodeFaults = new SingleNodeFaults(cluster, history, progressTimeout);
        this.history = history;
        this.random = new Random(seed);
        this.progressTimeout = progressTimeout;
    }

    /**
     * Injects shuffled rounds of {@code faults} for {@code duration}, or until {@code maxRoundCount} have ended. Returns false if
     * the cluster fails to recover.
     *
     * @param hasAppendedSince tests whether events that were sent after a time have been acknowledged
     */
    public boolean injectFaults(
            List<Fault> faults, Duration duration, int maxRoundCount, LongPredicate hasAppendedSince) {
        try {
            return injectRounds(faults, duration, (long) maxRoundCount * faults.size(), hasAppendedSince);
        } finally {
            List<String> skippedNames = faults.stream()
                    .map(fault -> fault.name().toLowerCase(Locale.ROOT))
                    .filter(name -> !history.getFaults().contains(name))
                    .toList();
            if (!skippedNames.isEmpty()) {
                history.recordSkippedCheck("faults=%s, because the run ended first".formatted(skippedNames));
            }
        }
    }

    /** Returns the result of {@code verification}, during which every upload and download is delayed. */
    public boolean verifyWithSlowObjectStore(BooleanSupplier verification) {
        setObjectStoreFaults(OBJECT_STORE_LATENCY_QUERY);
        boolean hasFinished = verification.getAsBoolean();
        setObjectStoreFaults("");
        return hasFinished;
    }

    private boolean injectRounds(
            List<Fault> faults, Duration duration, long maxFaultCount, LongPredicate hasAppendedSince) {
        long endMicros = RunClock.getMicrosAfter(duration);
        List<Fault> remainingFaults = new ArrayList<>();
        for (long faultCount = 0; faultCount < maxFaultCount && RunClock.getMicros() < endMicros; faultCount++) {
            if (remainingFaults.isEmpty()) {
                remainingFaults.addAll(faults);
                Collections.shuffle(remainingFaults, random);
            }
            sleepBetween(0, 3_000);
            Fault fault = remainingFaults.removeLast();
            int victimId = chooseVictim(fault == Fault.HUNG_DISK);
            LOGGER.info("Injecting fault={} with victimId={}", fault, victimId);
            history.recordFault(fault.name().toLowerCase(Locale.ROOT));
            injectFault(fault, victimId);
            network.healPartitions();
            cluster.startProcesses();
            setObjectStoreFaults("");
            LOGGER.info("Ended fault={}", fault);
            long healMicros = RunClock.getMicros();
            boolean hasAppended = RunClock.waitUntil(() -> hasAppendedSince.test(healMicros), progressTimeout);
            history.recordObservation(
                    Promise.PROGRESS, "every stream accepts appends after fault=" + fault, true, hasAppended);
            if (!waitUntilHealthy() || !hasAppended) {
                return false;
            }
        }
        return true;
    }

    /** Waits for the state in which docs/guarantees.md permits the loss of the next disk, and records the outcome. */
    public boolean waitUntilHealthy() {
        boolean isHealthy = RunClock.waitUntil(
                () -> cluster.getNodeIds().stream().map(cluster::fetchStatus).allMatch(this::isHealthy),
                progressTimeout);
        history.recordObservation(
                Promise.PROGRESS,
                "cluster status at " + Instant.now(),
                "healthy",
                isHealthy
                        ? "healthy"
                        : cluster.getNodeIds().stream()
                                .map(cluster::fetchStatus)
                                .toList());
        return isHealthy;
    }

    private boolean isHealthy(JsonNode status) {
        return status.path("controller_available").asBoolean()
                && status.path("awaited").isEmpty()
                && status.path("under_replicated_extent_count").asInt() == 0
                && status.path("container_count").asInt() > 0
                && status.path("ready_container_count").equals(status.path("container_count"))
                && status.path("nodes")
                        .findValuesAsText("state")
                        .equals(Collections.nCopies(cluster.getNodeIds().size(), "up"));
    }

    private int chooseVictim(boolean needsLeader) {
        int nodeId = chooseNode(cluster.getNodeIds());
        if (random.nextBoolean() && !needsLeader) {
            return nodeId;
        }
        return cluster.fetchStatus(nodeId)
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("controller_leader").asBoolean())
                .map(node -> node.path("id").asInt())
                .findFirst()
                .orElse(nodeId);
    }

    private void injectFault(Fault fault, int victimId) {
        List<Integer> otherIds = getOtherIds(victimId);
        switch (fault) {
            case KILL -> cluster.killNodes(List.of(victimId));
            case TERMINATE -> cluster.getNode(victimId).stopProcess(false).join();
            case PAUSE -> pauseNode(victimId);
            case ISOLATE -> isolateNode(victimId, 16_000);
            case ONE_WAY_PARTITION -> {
                boolean isOutbound = random.nextBoolean();
                otherIds.forEach(id -> network.blockDirection(isOutbound ? victimId : id, isOutbound ? id : victimId));
                sleepBetween(1_000, 5_000);
            }
            case PARTIAL_PARTITION -> {
                network.blockPair(victimId, chooseNode(otherIds));
                sleepBetween(1_000, 5_000);
            }
            case ROTATING_PARTITION -> {
                for (int step = 0; step < 6; step++) {
                    network.healPartitions();
                    isolateNode(
                            cluster.getNodeIds()
                                    .get((victimId + step)
                                            % cluster.getNodeIds().size()),
                            2_500);
                }
            }
            case LOST_RESPONSES -> discardResponses(victimId);
            case KILL_MAJORITY -> {
                isolateNode(victimId, 3_000);
                cluster.killNodes(otherIds);
                network.closeConnections();
                network.healPartitions();
            }
            case KILL_ALL -> cluster.killNodes(cluster.getNodeIds());
            case REPEATED_KILLS -> {
                for (int step = 0; step < 4; step++) {
                    restartRandomNode();
                    sleepBetween(500, 5_000);
                }
            }
            case EMPTY_DISK -> {
                cluster.killNodes(List.of(victimId));
                cluster.deleteDisk(victimId);
            }
            case OLD_DISK -> revertDisk(victimId, () -> cluster.killNodes(List.of(victimId)));
            case KILL_ALL_WITH_EMPTY_DISK -> {
                killAllWithLaggingNode(chooseNode(otherIds));
                cluster.deleteDisk(victimId);
            }
            case KILL_ALL_WITH_OLD_DISK -> revertDisk(victimId, () -> killAllWithLaggingNode(chooseNode(otherIds)));
            case CORRUPT_DISK -> {
                cluster.killNodes(List.of(victimId));
                corruptDisk(victimId);
            }
            case KILL_ALL_WITH_CORRUPT_DISK -> {
                killAllWithLaggingNode(chooseNode(otherIds));
                corruptDisk(victimId);
            }
            case REPLACE_NODE -> replaceNode(victimId);
            case REPLACE_DEAD_NODE -> {
                cluster.killNodes(List.of(victimId));
                membership.replaceVoter(victimId, cluster.startReplacement(victimId, random.nextBoolean()));
                membership.declareNodeLost(victimId);
                membership.removeNode(victimId);
            }
            case OBJECT_STORE_PARTITION -> singleNodeFaults.partitionObjectStore(victimId);
            case HUNG_DISK -> singleNodeFaults.freezeDisk(victimId);
            case SLOW_LINK -> singleNodeFaults.limitLink(victimId);
            case INBOUND_PARTITION -> singleNodeFaults.blockInboundTraffic(victimId);
            case FULL_DISKS -> List.of(victimId, chooseNode(otherIds)).forEach(singleNodeFaults::fillDisk);
            case EARLY_TERMINATE -> singleNodeFaults.terminateEarly(victimId, chooseNode(otherIds));
            case CLIENT_CUT_OFF -> singleNodeFaults.cutOffClients(victimId);
            case SLOW_OBJECT_STORE -> {
                setObjectStoreFaults(OBJECT_STORE_LATENCY_QUERY + "&write_bytes_per_s=1000000&error_rate=0.2");
                sleepBetween(5_000, 10_000);
                pauseNode(victimId);
            }
            case OBJECT_STORE_OUTAGE -> {
                Set<String> earlierProblems = Set.copyOf(SingleNodeFaults.listProblems(cluster.fetchStatus(victimId)));
                cluster.getObjectStore().stopProcess(true).join();
                sleepBetween(20_000, 30_000);
                checkOutageStatus(victimId, earlierProblems);
                cluster.killNodes(List.of(victimId));
            }
        }
        sleepBetween(0, 3_000);
    }

    /** Every store must report an outage of the whole object store, and none may be put on probation for it. */
    private void checkOutageStatus(int observerId, Set<String> earlierProblems) {
        history.recordObservation(
                Promise.STATUS,
                "the problems during an outage of the object store",
                cluster.getNodeIds().stream()
                        .map(id -> "object_store_failing@" + id)
                        .collect(Collectors.toSet()),
                SingleNodeFaults.listProblems(cluster.fetchStatus(observerId)).stream()
                        .filter(problem -> problem.startsWith("object_store_failing")
                                || (problem.startsWith("node_on_probation") && !earlierProblems.contains(problem)))
                        .collect(Collectors.toSet()));
    }

    private void restartRandomNode() {
        cluster.killNodes(List.of(chooseNode(cluster.getNodeIds())));
        cluster.startProcesses();
    }

    private void replaceNode(int oldId) {
        int newId = cluster.startReplacement(oldId, random.nextBoolean());
        if (!waitUntilHealthy()) {
            return;
        }
        CompletableFuture<Void> restart = CompletableFuture.runAsync(() -> {
            sleepBetween(0, 2_000);
            restartRandomNode();
        });
        membership.replaceVoter(oldId, newId);
        membership.drainNode(oldId);
        restart.join();
        membership.drainNode(oldId); // A drained node takes extents again while a majority needs it.
        cluster.killNodes(List.of(oldId));
        membership.removeNode(oldId);
    }

    private void corruptDisk(int nodeId) {
        var fileRandom = new Random(random.nextLong());
        Stream.of("raft", "journal")
                .map(name -> Path.of(cluster.getDataDirectory(nodeId), name))
                .filter(Files::exists)
                .forEach(directory -> DiskCorruption.corruptFiles(directory, fileRandom));
    }

    private void pauseNode(int nodeId) {
        cluster.getNode(nodeId).sendSignal("STOP");
        sleepBetween(300, 8_000);
        cluster.getNode(nodeId).sendSignal("CONT");
    }

    private void isolateNode(int nodeId, int maxMillis) {
        getOtherIds(nodeId).forEach(otherId -> network.blockPair(nodeId, otherId));
        sleepBetween(maxMillis / 8, maxMillis);
    }

    private void discardResponses(int victimId) {
        for (int step = 0; step < 4; step++) {
            cluster.getNodeIds().forEach(nodeId -> network.blockDirection(nodeId, ProxyNetwork.CLIENT_ID));
            network.blockDirection(ProxyNetwork.OBJECT_STORE_ID, victimId);
            sleepBetween(200, 1_500);
            network.closeConnections();
            network.healPartitions();
            sleepBetween(200, 1_500);
        }
    }

    /** The latest events are then only on the other nodes, of which one is about to lose its disk. */
    private void killAllWithLaggingNode(int laggingId) {
        isolateNode(laggingId, 3_000);
        cluster.killNodes(cluster.getNodeIds());
        network.closeConnections();
    }

    private void revertDisk(int nodeId, Runnable kill) {
        cluster.getNode(nodeId).sendSignal("STOP");
        RunClock.sleepMillis(100); // System calls that are in progress still complete.
        cluster.saveDisk(nodeId);
        cluster.getNode(nodeId).sendSignal("CONT");
        sleepBetween(2_000, 6_000);
        if (waitUntilHealthy()) {
            kill.run();
            cluster.restoreSavedDisk(nodeId);
        }
    }

    private void setObjectStoreFaults(String query) {
        if (!RunClock.waitUntil(() -> cluster.setObjectStoreFaults(query), progressTimeout)) {
            throw new IllegalStateException(
                    "the emulator did not accept query='%s' within timeout=%s".formatted(query, progressTimeout));
        }
    }

    private List<Integer> getOtherIds(int nodeId) {
        return cluster.getNodeIds().stream().filter(id -> id != nodeId).toList();
    }

    private int chooseNode(List<Integer> nodeIds) {
        return nodeIds.get(random.nextInt(nodeIds.size()));
    }

    private void sleepBetween(int minMillis, int maxMillis) {
        RunClock.sleepMillis(random.nextInt(minMillis, maxMillis));
    }
}
