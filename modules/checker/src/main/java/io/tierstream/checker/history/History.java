package io.tierstream.checker.history;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Everything that the clients of one run sent and received. Thread-safe. */
public final class History {
    /** An error that a client received. It is permitted if it is retryable, or documented for the client's situation. */
    public record Failure(String clientName, String code, boolean isPermitted, String message) {}

    /** A single result, such as a count or the outcome of a wait, and the value that {@code promise} requires. */
    public record Observation(Promise promise, String subject, Object expected, Object actual) {}

    private final Queue<StreamHistory> streams = new ConcurrentLinkedQueue<>();
    private final Queue<String> faults = new ConcurrentLinkedQueue<>();
    private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
    private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
    private final Queue<String> skippedChecks = new ConcurrentLinkedQueue<>();
    private volatile boolean areFinalReadsPending;

    public StreamHistory addStream(String name, Retention retention) {
        var stream = new StreamHistory(name, retention);
        streams.add(stream);
        return stream;
    }

    public void recordFault(String name) {
        faults.add(name);
    }

    public List<String> getFaults() {
        return List.copyOf(faults);
    }

    /** Records something that the run does not cover, with the reason. */
    public void recordSkippedCheck(String description) {
        skippedChecks.add(description);
    }

    public List<String> getSkippedChecks() {
        return List.copyOf(skippedChecks);
    }

    public void recordFailure(Failure failure) {
        failures.add(failure);
    }

    public void recordObservation(Promise promise, String subject, Object expected, Object actual) {
        observations.add(new Observation(promise, subject, expected, actual));
    }

    public void setFinalReadsPending(boolean arePending) {
        areFinalReadsPending = arePending;
    }

    /** Returns whether the final reads were skipped or are unfinished, so that no client may have seen some offsets. */
    public boolean areFinalReadsPending() {
        return areFinalReadsPending;
    }

    public List<StreamHistory> getStreams() {
        return List.copyOf(streams);
    }

    public List<Failure> getFailures() {
        return List.copyOf(failures);
    }

    public List<Observation> getObservations() {
        return List.copyOf(observations);
    }
}
