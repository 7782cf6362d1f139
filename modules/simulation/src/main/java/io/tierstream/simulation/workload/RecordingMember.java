package io.tierstream.simulation.workload;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.group.GroupMember;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.GroupHistory;
import io.tierstream.simulation.history.GroupHistory.Delivery;
import io.tierstream.simulation.swarm.Choices;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An application around one group member: it polls, takes some time to process, and sometimes commits. */
final class RecordingMember {
    static final String GROUP_NAME = "group";

    private final TestStream stream;
    private final Choices choices;
    private final GroupHistory history;
    private final ClientProcess client;
    private final GroupOptions options;
    private final int maxProcessingMillis;
    private final List<Delivery> unprocessed = new ArrayList<>();
    private final List<Delivery> uncommitted = new ArrayList<>();
    private @Nullable GroupMember member;
    private @Nullable Departure departure;
    private boolean ended;
    private boolean closed;

    /** The ways in which a member can end. */
    enum Departure {
        CLOSE,
        ABORT,
        /** Like a crash of the process. */
        TERMINATE
    }

    /** Starts joining the stream's group. */
    RecordingMember(TestStream stream, ClientProcess client, GroupOptions options, int maxProcessingMillis) {
        this.stream = stream;
        this.choices = new Choices(client.process().getWorld().createRandom());
        this.history = stream.history.getGroup();
        this.client = client;
        this.options = options;
        this.maxProcessingMillis = maxProcessingMillis;
        boolean created = stream.created;
        client.handleOutcome(
                GroupMember.join(client.cluster(), client.process().getWorkers(), stream.name, GROUP_NAME, options),
                joined -> {
                    member = joined;
                    continueApplication(joined);
                },
                error -> {
                    stream.checkError("joining the group", error, created);
                    closed = true;
                });
    }

    /** Returns whether the group has reached the end of a member that does not follow. */
    boolean isEnded() {
        return ended;
    }

    boolean isClosed() {
        return closed;
    }

    /** Ends the member after its present step. */
    void requestDeparture(Departure kind) {
        departure = departure == null ? kind : departure;
    }

    @Override
    public String toString() {
        return "member of stream=%s with %s, joined=%b, departure=%s"
                .formatted(stream.name, options, member != null, departure);
    }

    private void continueApplication(GroupMember joined) {
        ended = joined.isEndOfStream();
        if (departure != null || ended) {
            leaveGroup(joined, Objects.requireNonNullElse(departure, Departure.CLOSE));
            return;
        }
        if (!options.manualCommit()) {
            markProcessed();
        }
        client.handleOutcome(
                joined.poll(choices.chooseNanos(5, 300)).thenApply(events -> recordEvents(joined, events)),
                idle -> client.loop()
                        .schedule(
                                idle ? 0 : choices.chooseNanos(1, maxProcessingMillis),
                                () -> finishProcessing(joined, idle)),
                error -> {
                    throw stream.createViolation("polling the group", error);
                });
    }

    /** Returns whether the poll was empty. */
    private boolean recordEvents(GroupMember joined, List<Event> events) {
        for (Event event : events) {
            stream.coverage.incrementCounter(history.hasProcessed(event) ? "group.redeliveries" : "group.deliveries");
            unprocessed.add(history.recordDelivery(joined.getMemberId(), event));
        }
        return events.isEmpty();
    }

    private void finishProcessing(GroupMember joined, boolean idle) {
        if (options.manualCommit() ? idle || choices.chooseBoolean(0.5) : choices.chooseBoolean(0.1)) {
            markProcessed();
            awaitCommit(joined, joined.commit(), () -> continueApplication(joined));
        } else {
            continueApplication(joined);
        }
    }

    private void leaveGroup(GroupMember joined, Departure kind) {
        stream.coverage.incrementCounter("group." + kind);
        switch (kind) {
            case CLOSE -> {
                if (!options.manualCommit()) {
                    markProcessed();
                }
                awaitCommit(joined, joined.commitAndClose(), () -> closed = true);
            }
            case ABORT -> awaitCommit(joined, joined.close(), () -> closed = true);
            case TERMINATE -> {
                joined.terminate(new TierstreamException(ErrorCode.CLOSED, "the member was terminated"));
                closed = true;
            }
        }
    }

    private void markProcessed() {
        history.recordProcessed(unprocessed);
        uncommitted.addAll(unprocessed);
        unprocessed.clear();
    }

    private void awaitCommit(GroupMember joined, CompletableFuture<Void> commit, Runnable continuation) {
        long memberId = joined.getMemberId();
        client.handleOutcome(
                commit,
                _ -> {
                    history.recordCommitted(memberId, uncommitted);
                    uncommitted.clear();
                    continuation.run();
                },
                error -> {
                    if (error.getCode() == ErrorCode.MEMBER_EXPIRED) {
                        stream.coverage.incrementCounter("group.expiredCommits");
                    } else {
                        stream.checkError("committing to the group", error, true);
                    }
                    continuation.run();
                });
    }
}
