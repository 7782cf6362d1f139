package io.tierstream.simulation.workload;

import static io.tierstream.simulation.workload.ProgressWaiter.waitForProgress;

import io.tierstream.client.Event;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.simulation.history.BucketChecker;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Truncates or deletes each stream after its final read, and fails nodes and the object store while the containers drop
 * its slices. Exactly the later events must then be readable, and no expired slice may stay in an index.
 */
public final class ExpiryVerifier {
    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final Verifier verifier;
    private final BucketChecker bucketChecker;
    private final Choices choices;

    public ExpiryVerifier(
            SimulatedWorld world, SimulatedCluster cluster, Verifier verifier, BucketChecker bucketChecker) {
        this.world = world;
        this.cluster = cluster;
        this.verifier = verifier;
        this.bucketChecker = bucketChecker;
        this.choices = new Choices(world.createRandom());
    }

    public void expireStreams(Workload workload) {
        for (TestStream stream : workload.getStreams()) {
            List<Event> events = stream.history.getReads().getLast().getEvents();
            long streamId =
                    verifier.runOperation("getLayout", () -> verifier.getAdmin().getLayout(stream.name)).stream()
                            .streamId();
            long eventMicros = choices.chooseOne(events).appendTimeMicros();
            long startMicros = stream.wrongClocks ? Math.min(eventMicros, verifier.getWallTimeMicros()) : eventMicros;
            truncateStream(stream, startMicros);
            injectFaults();
            waitForProgress(
                    world,
                    "the drop of expired slices",
                    () -> bucketChecker.describeSlicesBefore(streamId, startMicros));
            verifier.readStream(stream);
            List<Event> remaining = stream.history.getReads().getLast().getEvents();
            Set<String> expected = collectPositions(events.stream()
                    .filter(event -> event.appendTimeMicros() >= startMicros)
                    .toList());
            if (remaining.size() != expected.size()
                    || !collectPositions(remaining).equals(expected)) {
                throw new Violation(
                        Violation.Kind.LOST_EVENT,
                        "after a truncation at startMicros=%d, stream=%s has %s, expected %s"
                                .formatted(startMicros, stream.name, collectPositions(remaining), expected));
            }
            if (choices.chooseBoolean(0.5)) {
                stream.coverage.incrementCounter("admin.DELETE");
                verifier.runOperation(
                        "deleteStream",
                        () -> verifier.getAdmin().deleteStream(stream.name).thenApply(_ -> true));
                injectFaults();
                waitForProgress(
                        world,
                        "the drop of a deleted stream",
                        () -> bucketChecker.describeSlicesBefore(streamId, Long.MAX_VALUE));
            }
        }
    }

    private void truncateStream(TestStream stream, long startMicros) {
        stream.coverage.incrementCounter("admin.TRUNCATE");
        Instant time = Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS);
        verifier.runOperation(
                "truncateStream",
                () -> verifier.getAdmin().truncateStream(stream.name, time).thenApply(_ -> true));
    }

    /** A paused owner resumes after its successor has taken over, and goes on with its updates and deletions. */
    private void injectFaults() {
        SimulatedObjectStore bucket = cluster.getObjectStore();
        setFailureProbability(bucket, choices.chooseOne(List.of(0.0, 0.1, 0.2)));
        List<SimulatedNode> nodes =
                cluster.getNodes().stream().filter(node -> !node.isLost()).toList();
        for (int count = choices.chooseInt(1, 2); count > 0; count--) {
            world.runFor(choices.chooseDuration(100, 2000));
            SimulatedNode node = choices.chooseOne(nodes);
            if (choices.chooseBoolean(0.5)) {
                node.getProcess().pause();
                world.runFor(choices.chooseDuration(500, 2000));
                node.getProcess().resume();
            } else {
                node.getProcess().losePower();
                node.start();
            }
        }
        setFailureProbability(bucket, 0);
    }

    private static void setFailureProbability(SimulatedObjectStore bucket, double probability) {
        bucket.setErrorProbability(probability);
        bucket.setLostReplyProbability(probability);
        bucket.setLateWriteProbability(probability);
    }

    private static Set<String> collectPositions(List<Event> events) {
        return events.stream()
                .map(event -> event.segmentId() + ":" + event.offset())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
