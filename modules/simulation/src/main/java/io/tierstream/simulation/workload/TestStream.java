package io.tierstream.simulation.workload;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.History;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.swarm.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What the actors of one stream share: its settings, keys and history, and the phase of the run. */
final class TestStream {
    /** The phases follow each other in this order. */
    enum Phase {
        RUNNING,
        /** Faults have healed. Each writer appends to each of its keys once more, and waits for all acknowledgements. */
        FINISHING_WRITES,
        /** Each reader reaches its end, or the last acknowledged event. */
        FINISHING_READS
    }

    /** Longer than any run, so that an event which expires under wrong clocks is reported as lost. */
    private static final long RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(20);

    final String name;
    final StreamConfig config;
    final List<Bytes> keys = new ArrayList<>();
    final History history = new History();
    final Choices choices;
    final Coverage coverage;

    /** Whether append times can be days apart or in the future: a paced reader waits for those, and a truncation refuses them. */
    final boolean wrongClocks;

    /** A sample of the append times that readers have seen, from which later readers choose their bounds. */
    final List<Long> appendTimesMicros = new ArrayList<>();

    Phase phase = Phase.RUNNING;
    boolean created;

    /** False once a segment may span Kafka partitions. */
    boolean topicDense = true;

    int manualScaleCount;

    /** The encoded size of the events that have been acknowledged. */
    long acknowledgedBytes;

    TestStream(String name, boolean wrongClocks, Choices choices, Coverage coverage) {
        this.wrongClocks = wrongClocks;
        this.name = name;
        this.choices = choices;
        this.coverage = coverage;
        this.config = new StreamConfig(
                choices.chooseBoolean(0.7) ? Routing.ORDERED : Routing.HASHED,
                choices.chooseMagnitude(4000, 200_000),
                wrongClocks ? RETENTION_MILLIS : 0,
                choices.chooseOne(List.of(Priority.values())));
        int regionCount = choices.chooseInt(1, 4);
        for (int index = choices.chooseMagnitude(2, 24); index > 0; index--) {
            keys.add(Bytes.ofUtf8("r" + index % regionCount + "/" + index));
        }
        keys.addAll(choices.chooseSubset(
                List.of(Bytes.EMPTY, keys.getFirst().getSuccessor(), Bytes.wrap(new byte[] {(byte) 0xff})), 0.3));
        coverage.incrementCounter("stream." + config.routing());
    }

    /**
     * Accepts an error that faults explain, and throws a {@link Violation} for any other.
     *
     * @param createdAtStart whether the stream's creation had been acknowledged when the operation started
     */
    void checkError(String operation, TierstreamException error, boolean createdAtStart) {
        if (!error.isRetryable() && (createdAtStart || error.getCode() != ErrorCode.STREAM_NOT_FOUND)) {
            throw createViolation(operation, error);
        }
        coverage.incrementCounter("clientError." + error.getCode());
    }

    Violation createViolation(String operation, TierstreamException error) {
        var violation = new Violation(
                Violation.Kind.UNEXPECTED_ERROR,
                "%s on stream=%s failed with %s: %s".formatted(operation, name, error.getCode(), error.getMessage()));
        violation.addSuppressed(error);
        return violation;
    }
}
