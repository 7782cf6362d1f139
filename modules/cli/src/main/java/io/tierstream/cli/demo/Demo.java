package io.tierstream.cli.demo;

import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.cli.output.Output;
import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.server.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The steps of {@code tierstream demo}. Every line that it prints is observed on the cluster or measured. */
public final class Demo {
    private static final String STREAM_NAME = "fleet";
    private static final int NODE_COUNT = 3;
    private static final Map<String, String> NODE_SETTINGS = Map.of(
            Settings.JOURNAL_CAPACITY.name(), "512MiB",
            Settings.MEMORY_BUDGET.name(), "512MiB",
            Settings.TIERING_WINDOW_AGE.name(), "3s");
    /** A third of the load of events of about 1 KB, so that the first segment must split. */
    private static final int SEGMENT_TARGET_BYTES_PER_EVENT = 300;

    private static final Duration PHASE_DURATION = Duration.ofSeconds(4);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_PRINTED_BOUNDARY_COUNT = 3;

    private final Transcript transcript;
    private final LocalCluster cluster;
    private final TierstreamClient client;
    private final Admin admin;
    private int reportedSegmentCount = 1;
    private boolean tieringReported;

    private Demo(Transcript transcript, LocalCluster cluster, TierstreamClient client) {
        this.transcript = transcript;
        this.cluster = cluster;
        this.client = client;
        this.admin = client.getAdmin();
    }

    /** Runs the demo on a temporary cluster, and throws if a step times out or the replay is wrong. */
    public static void runDemo(long seed, int eventsPerSecond) throws IOException {
        var transcript = new Transcript();
        transcript.printStep(
                "start", "Starting %d nodes and an S3 emulator, each its own process".formatted(NODE_COUNT));
        try (TemporaryCluster temporary = TemporaryCluster.start(NODE_COUNT, NODE_SETTINGS);
                TierstreamClient client =
                        TierstreamClient.connect(temporary.getCluster().getEndpoints())) {
            LocalCluster cluster = temporary.getCluster();
            transcript.printStep("ready", "%s, data in %s".formatted(cluster.getEndpoints(), cluster.getDirectory()));
            new Demo(transcript, cluster, client)
                    .runSteps(new Fleet(seed, eventsPerSecond, System.currentTimeMillis()));
        }
        transcript.printStep("done", "Stopped the cluster and deleted its data");
    }

    private void runSteps(Fleet fleet) throws IOException {
        FleetLoad load = startLoad(fleet);
        transcript.beginPhase("JVM warm-up and split", 0);
        waitForStep("a split and a first chunk", () -> {
            reportStreamChanges();
            return reportedSegmentCount > 1 && tieringReported;
        });
        runPhase("three nodes", load);
        transcript.beginPhase("failover", load.getDueEventIndex());
        killBusiestNode(load);
        runPhase("two nodes", load);

        long[] latenciesNanos = load.stopAndGetLatenciesNanos();
        flushStream(latenciesNanos.length);
        replayRegion(fleet, latenciesNanos.length);
        transcript.printLatencies(latenciesNanos);
    }

    private FleetLoad startLoad(Fleet fleet) {
        long segmentTarget = (long) fleet.eventsPerSecond() * SEGMENT_TARGET_BYTES_PER_EVENT;
        admin.createStream(
                STREAM_NAME, new StreamConfig(Routing.ORDERED, segmentTarget, 0, Priority.NORMAL), List.of());
        transcript.printStep(
                "append",
                "%d JSON events/s from %d trucks in %d regions (seed %d), into one segment with a target of %s/s"
                        .formatted(
                                fleet.eventsPerSecond(),
                                Fleet.TRUCK_COUNT,
                                Fleet.REGIONS.size(),
                                fleet.seed(),
                                Output.formatSize(segmentTarget)));
        return new FleetLoad(fleet, client.createWriter(STREAM_NAME));
    }

    private void runPhase(String name, FleetLoad load) throws IOException {
        transcript.beginPhase(name, load.getDueEventIndex());
        Polling.waitUntil(
                () -> {
                    reportStreamChanges();
                    return false;
                },
                PHASE_DURATION);
    }

    private void reportStreamChanges() {
        StreamDescription stream = admin.describeStream(STREAM_NAME);
        List<SegmentInfo> segments = stream.activeSegments();
        if (segments.size() != reportedSegmentCount) {
            String boundaries = segments.stream()
                    .skip(1)
                    .limit(MAX_PRINTED_BOUNDARY_COUNT)
                    .map(segment -> segment.range().start().toString())
                    .collect(Collectors.joining(
                            ", ", "", segments.size() - 1 > MAX_PRINTED_BOUNDARY_COUNT ? ", ..." : ""));
            transcript.printStep(
                    segments.size() > reportedSegmentCount ? "split" : "merge",
                    "Epoch %d: from %d to %d segments, divided at %s"
                            .formatted(stream.epoch(), reportedSegmentCount, segments.size(), boundaries));
            reportedSegmentCount = segments.size();
        }
        if (!tieringReported && stream.storedBytes() > 0) {
            transcript.printStep(
                    "tiering",
                    "%s of events became %s of Parquet: %s"
                            .formatted(
                                    Output.formatSize(stream.appendedBytes() - stream.untieredBytes()),
                                    Output.formatSize(stream.storedBytes()),
                                    listChunkUrls().getFirst()));
            tieringReported = true;
        }
    }

    private void killBusiestNode(FleetLoad load) throws IOException {
        ClusterStatus status = admin.getClusterStatus();
        int nodeId = ClusterProbe.findBusiestNode(status);
        transcript.printStep(
                "kill -9",
                "Node %d (pid %d), which owns %d segments%s"
                        .formatted(
                                nodeId,
                                cluster.getNode(nodeId)
                                        .findHandle()
                                        .orElseThrow()
                                        .pid(),
                                ClusterProbe.countSegments(status, nodeId),
                                status.leaderNodeId() == nodeId ? " and leads the controller" : ""));
        cluster.getNode(nodeId).kill();
        waitForStep("the failover", () -> {
            ClusterStatus current = admin.getClusterStatus();
            return ClusterProbe.areAllContainersReady(current)
                    && current.view().containers().stream().noneMatch(owner -> owner.nodeId() == nodeId);
        });
        int dueCount = load.getDueEventIndex();
        waitForStep("acknowledgements after the failover", () -> load.getAcknowledgedCount() >= dueCount);
        transcript.printStep("failover", "The other nodes own its segments, and the writer has caught up");
    }

    private void flushStream(int acknowledgedCount) {
        admin.flushStream(STREAM_NAME);
        StreamDescription stream = admin.describeStream(STREAM_NAME);
        transcript.printStep(
                "flush",
                "%d events acknowledged; their %s are %s in %d chunks"
                        .formatted(
                                acknowledgedCount,
                                Output.formatSize(stream.appendedBytes()),
                                Output.formatSize(stream.storedBytes()),
                                listChunkUrls().size()));
    }

    private void replayRegion(Fleet fleet, int acknowledgedCount) throws IOException {
        String keyPrefix = Fleet.REGIONS.get(Math.floorMod(fleet.seed(), Fleet.REGIONS.size())) + "/";
        transcript.printStep("replay", "Reading the keys with prefix %s from the start".formatted(keyPrefix));
        var checker = new ReplayChecker(fleet, acknowledgedCount, keyPrefix);
        long startNanos = System.nanoTime();
        try (EventReader reader = client.createReader(STREAM_NAME, ReaderOptions.DEFAULT.withKeyPrefix(keyPrefix))) {
            while (!reader.isEndOfStream() && System.nanoTime() - startNanos < STEP_TIMEOUT.toNanos()) {
                for (Event event : reader.poll(POLL_TIMEOUT)) {
                    checker.checkEvent(event);
                }
            }
        }
        transcript.printStep(
                "verified",
                "All %d acknowledged events of the region: once, byte for byte, in order for each truck"
                        .formatted(checker.checkCompleteness()));
    }

    private List<String> listChunkUrls() {
        return admin.listChunkUrls(STREAM_NAME, Bytes.EMPTY, null, null);
    }

    private static void waitForStep(String description, Polling.Condition condition) throws IOException {
        if (!Polling.waitUntil(condition, STEP_TIMEOUT)) {
            throw new IOException(
                    "timed out after %d s waiting for %s".formatted(STEP_TIMEOUT.toSeconds(), description));
        }
    }
}
