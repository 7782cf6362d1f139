package io.tierstream.simulation.workload;

import io.tierstream.protocol.model.Address;
import io.tierstream.simulation.history.HistoryChecker;
import io.tierstream.simulation.history.LatestRead;
import io.tierstream.simulation.history.TopicChecker;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.swarm.Coverage;
import io.tierstream.simulation.workload.TestStream.Phase;
import io.tierstream.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** A seeded set of streams, with their writers, readers and administrators spread over a few client machines. */
public final class Workload {
    /** Enough small streams for a container to put them in one shared chunk. */
    private static final int MANY_STREAMS = 7;

    private final List<ClientMachine> machines = new ArrayList<>();
    private final List<TestStream> streams = new ArrayList<>();
    private final List<Actor> actors = new ArrayList<>();
    private final RetentionActor retention;

    /** Starts the client machines and their actors. */
    public Workload(SimulatedWorld world, List<Address> endpoints, boolean wrongClocks, Coverage coverage) {
        var choices = new Choices(world.createRandom());
        for (int index = choices.chooseInt(1, 3); index > 0; index--) {
            machines.add(new ClientMachine(world, "client" + index, endpoints, choices));
        }
        int streamCount = choices.chooseBoolean(0.03) ? MANY_STREAMS : choices.chooseOne(List.of(1, 1, 1, 2));
        for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
            var stream = new TestStream("stream" + streamIndex, wrongClocks, choices, coverage);
            streams.add(stream);
            int maxActorCount = Math.max(1, 4 / streamCount);
            for (int index = choices.chooseInt(1, maxActorCount); index > 0; index--) {
                actors.add(new WriterActor(stream, stream.name + "-writer" + index));
            }
            for (int index = choices.chooseInt(1, maxActorCount); index > 0; index--) {
                actors.add(new ReaderActor(stream, stream.name + "-reader" + index));
            }
            for (int index = choices.chooseOne(List.of(1, 1, 2)); index > 0; index--) {
                actors.add(new AdminActor(stream));
            }
            for (int index = choices.chooseOne(List.of(0, 0, 2, 3)); index > 0; index--) {
                actors.add(new GroupActor(stream));
            }
            if (choices.chooseBoolean(0.5)) {
                actors.add(new TopicActor(stream));
            }
            if (choices.chooseBoolean(0.4)) {
                actors.add(new LatestActor(stream));
            }
        }
        if (choices.chooseBoolean(0.25)) {
            actors.add(new PartitionActor(streams.getFirst()));
        }
        retention = new RetentionActor(choices, coverage, () -> streams.getFirst().phase == Phase.RUNNING);
        if (choices.chooseBoolean(0.4)) {
            actors.add(retention);
        }
        actors.forEach(actor -> choices.chooseOne(machines).addActor(actor));
    }

    public List<ClientMachine> getMachines() {
        return machines;
    }

    /** Makes each writer append to each of its keys once more and stop, and each administrator stop. */
    public void finishWrites() {
        streams.forEach(stream -> stream.phase = Phase.FINISHING_WRITES);
    }

    /** Requires each open reader to reach its end, or the last acknowledged event. */
    public void finishReads() {
        streams.forEach(stream -> stream.phase = Phase.FINISHING_READS);
    }

    /** Describes the actors that still owe work in the current phase, or returns an empty string. */
    public String describeUnfinishedActors() {
        return String.join(
                "; ",
                actors.stream()
                        .filter(actor -> !actor.isFinished())
                        .map(Actor::toString)
                        .toList());
    }

    /** Describes the chunks and lineage marks among {@code objectKeys} that belong to deleted streams, if any. */
    public String describeDeletedObjects(Collection<String> objectKeys) {
        return objectKeys.stream()
                .filter(key -> retention.getDeletedStreamIds().stream()
                        .anyMatch(id -> key.matches(".*stream-" + id + "[./].*")))
                .collect(Collectors.joining(", "));
    }

    public void close() {
        machines.forEach(ClientMachine::close);
    }

    /** Checks the history of each stream, after a {@link Verifier} has read it to the end. */
    public void checkHistories() {
        streams.forEach(stream -> HistoryChecker.checkHistory(stream.history));
        streams.forEach(stream -> TopicChecker.checkHistory(stream.history, stream.topicDense));
        streams.forEach(stream -> LatestRead.checkHistory(stream.history));
    }

    /** Like {@link #checkHistories}, but without the reader groups, which need not have finished. */
    public void checkReads() {
        streams.forEach(stream -> HistoryChecker.checkReads(stream.history));
    }

    List<TestStream> getStreams() {
        return streams;
    }
}
