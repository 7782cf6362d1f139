package io.tierstream.client.group;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.LeaveGroup;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking form of {@link GroupReader}, which documents the operations. Confined to its event loop, on which its
 * futures complete; a poll never completes inside the call that started it.
 *
 * <p>Transitions: joining, then polling, then leaving, then terminated. A failure ends polling but still allows leaving.
 */
public final class GroupMember {
    private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MIN_REPORTS_PER_SESSION_TIMEOUT = 5;
    /** The first intervals are shorter, so that a short bounded read ends soon. */
    private static final long FIRST_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    private static final long MAX_POLL_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    private final EventLoop loop;
    private final StreamGroups stream;
    private final GroupKey key;
    private final GroupOptions options;
    private final MemberAssignment assignment;
    private final MemberSession session;
    /** Null for a follower. */
    private final @Nullable GroupEnd end;

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private CompletableFuture<List<Event>> lastPoll = CompletableFuture.completedFuture(List.of());
    private @Nullable Timer pollTimer;
    private @Nullable CompletableFuture<Void> departure;
    private @Nullable TierstreamException failure;
    /** Becomes the {@code failure} in a poll that finds no queued event. */
    private @Nullable TierstreamException readFailure;
    /** An expiry that lost the events of earlier polls. A commit covers those too, while a close covers only the last poll. */
    private @Nullable TierstreamException unreportedExpiry;

    private long lastActivityNanos;
    private long nextEndCheckNanos;
    private int pendingCommitCount;
    private boolean deliveryScheduled;
    private boolean checkingEnd;
    private boolean ended;

    private GroupMember(
            StreamGroups stream, Executor workers, String groupName, GroupOptions options, @Nullable GroupEnd end) {
        this.loop = stream.cluster().getLoop();
        this.stream = stream;
        this.key = stream.createKey(groupName);
        this.options = options;
        this.end = end;
        this.lastActivityNanos = loop.getNanos();
        this.nextEndCheckNanos = loop.getNanos();
        var listener = new PartListener();
        this.assignment = new MemberAssignment(stream, workers, options, listener);
        this.session = new MemberSession(stream, key, options, assignment, listener);
    }

    /** Creates the group if it does not exist, and joins it. {@code workers} decode slices. */
    public static CompletableFuture<GroupMember> join(
            ClusterClient cluster, Executor workers, String streamName, String groupName, GroupOptions options) {
        if (options.selection().eventTimes().fromAge() == null) {
            return ensureGroupAndJoin(cluster, workers, streamName, groupName, options);
        }
        return StreamGroups.locateGroup(cluster, streamName, groupName)
                .thenCompose(stream -> adoptGroupBound(stream, groupName, options))
                .thenCompose(adopted -> ensureGroupAndJoin(cluster, workers, streamName, groupName, adopted));
    }

    private static CompletableFuture<GroupMember> ensureGroupAndJoin(
            ClusterClient cluster, Executor workers, String streamName, String groupName, GroupOptions options) {
        TierstreamException orderError = options.selection().eventTimes().findOrderError();
        if (orderError != null) {
            return CompletableFuture.failedFuture(orderError);
        }
        return new GroupOperations(cluster, workers)
                .ensureGroup(streamName, groupName, options)
                .thenCompose(stream -> stream.skipRemovedSegments(
                                groupName,
                                new EventFilter(
                                        options.selection(),
                                        stream.getStream().config().routing()))
                        .thenApply(ignored -> stream))
                .thenCompose(stream -> options.follow()
                        ? startMember(stream, workers, groupName, options, null)
                        : stream.resolveTail()
                                .thenApply(tail -> new GroupEnd(
                                        tail,
                                        TimeBounds.of(null, options.selection().toTime())
                                                .toMicros()))
                                .thenCompose(end -> startMember(stream, workers, groupName, options, end)));
    }

    /** The coordinator refuses any other filter than the group's, so a member with a relative bound joins again if another has set it meanwhile. */
    private static CompletableFuture<GroupMember> startMember(
            StreamGroups stream, Executor workers, String groupName, GroupOptions options, @Nullable GroupEnd end) {
        var member = new GroupMember(stream, workers, groupName, options, end);
        Duration age = options.selection().eventTimes().fromAge();
        return member.start().exceptionallyCompose(error -> {
            if (age == null || Failures.unwrapError(error).getCode() != ErrorCode.INVALID_ARGUMENT) {
                return CompletableFuture.failedFuture(error);
            }
            return adoptGroupBound(stream, groupName, options)
                    .thenCompose(adopted -> adopted.selection().equals(options.selection())
                            ? CompletableFuture.failedFuture(error)
                            : startMember(stream, workers, groupName, adopted, end));
        });
    }

    /** Returns {@code options}, which must have an age, with the lower bound of the group, or of the cut at which it starts. */
    private static CompletableFuture<GroupOptions> adoptGroupBound(
            StreamGroups stream, String groupName, GroupOptions options) {
        return stream.fetchSnapshot(groupName).handle((group, error) -> {
            GroupFilter filter;
            if (error == null) {
                filter = group.filter() != null ? group.filter() : group.startFilter();
            } else if (Failures.unwrapError(error).getCode() == ErrorCode.GROUP_NOT_FOUND) {
                filter = options.start() instanceof GroupStart.Cut cut ? cut.filter() : null;
            } else {
                throw Failures.unwrapError(error);
            }
            ReaderOptions.EventTimes times = options.selection().eventTimes().continueFilter(filter);
            return options.withSelection(options.selection()
                    .withEventTimes(times.from(), times.to())
                    .withEventFromAge(Objects.requireNonNull(times.fromAge())));
        });
    }

    public CompletableFuture<List<Event>> poll(long timeoutNanos) {
        if (failure != null) {
            lastPoll = CompletableFuture.failedFuture(failure);
            return lastPoll;
        }
        if (!lastPoll.isDone()) {
            return CompletableFuture.failedFuture(new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "another poll of group='%s' is in progress".formatted(key.name())));
        }
        recordActivity();
        if (!options.manualCommit()) {
            assignment.markProcessed();
            TierstreamException expiry = session.takeLostProgress();
            unreportedExpiry = expiry == null ? unreportedExpiry : expiry;
        }
        lastPoll = new CompletableFuture<>();
        pollTimer =
                loop.schedule(Math.max(Math.min(timeoutNanos, MAX_POLL_TIMEOUT_NANOS), 0), () -> deliverEvents(true));
        scheduleDelivery();
        return lastPoll;
    }

    /** Ends a pending poll without events, and returns the result of the last poll. */
    public CompletableFuture<List<Event>> endPoll() {
        completePoll(List.of());
        return lastPoll;
    }

    /** Returns the id in descriptions of the group, which changes when the session expires. */
    public long getMemberId() {
        return session.getMemberId();
    }

    public boolean isEndOfStream() {
        return ended;
    }

    /**
     * Removes the next change for the application's listener, or returns null. While there is one, a poll completes at once
     * without events. Call it only after an empty poll.
     */
    public @Nullable AssignmentChange takeChange() {
        return assignment.takeChange();
    }

    public CompletableFuture<Void> commit() {
        return verifyExpiredOffsets(commitEvents(assignment::markProcessed));
    }

    public CompletableFuture<Void> commit(Event lastEvent) {
        return commitEvents(() -> assignment.markProcessed(lastEvent));
    }

    /** {@code markAction} returns whether an expiry prevents the commit of its last event. */
    private CompletableFuture<Void> commitEvents(BooleanSupplier markAction) {
        if (departure != null || termination.isDone()) {
            return CompletableFuture.failedFuture(Objects.requireNonNull(failure));
        }
        try {
            if (markAction.getAsBoolean()) {
                unreportedExpiry = session.getLastExpiry();
            }
        } catch (TierstreamException exception) {
            return CompletableFuture.failedFuture(exception);
        }
        TierstreamException expiry = unreportedExpiry;
        unreportedExpiry = null;
        return expiry == null
                ? saveProgress()
                : saveProgress().thenCompose(ignored -> CompletableFuture.failedFuture(expiry));
    }

    public CompletableFuture<Void> commitAndClose() {
        if (departure == null && termination.isDone()) {
            departure = CompletableFuture.failedFuture(Objects.requireNonNull(failure));
        }
        if (departure == null && !options.manualCommit() && assignment.markProcessed()) {
            TierstreamException expiry = Objects.requireNonNull(session.getLastExpiry());
            departure = leaveGroup().thenCompose(ignored -> CompletableFuture.failedFuture(expiry));
        }
        if (departure == null) {
            departure = verifyExpiredOffsets(leaveGroup());
        }
        return departure;
    }

    /**
     * Returns the outcome of {@code commit}, but fails if all its events precede an expiry, and the group has not passed them.
     * It does not fail a commit that saves later events, since an application that discards them on that error would skip them.
     */
    private CompletableFuture<Void> verifyExpiredOffsets(CompletableFuture<Void> commit) {
        Map<Long, Long> endOffsets = assignment.getExpiredEndOffsets();
        if (endOffsets.isEmpty()) {
            return commit;
        }
        TierstreamException expiry = Objects.requireNonNull(session.getLastExpiry());
        return commit.thenCompose(ignored -> stream.fetchSnapshot(key.name())).thenAccept(group -> {
            if (group.segments().stream()
                    .map(SegmentState::position)
                    .anyMatch(position -> position.offset() < endOffsets.getOrDefault(position.getSegmentId(), 0L))) {
                throw expiry;
            }
            assignment.confirmExpiredOffsets(endOffsets);
        });
    }

    public CompletableFuture<Void> close() {
        if (departure == null) {
            departure = termination.isDone() ? termination : leaveGroup();
        }
        return departure;
    }

    /** Stops at once, without a commit. The segments stay assigned until the session expires. */
    public void terminate(TierstreamException error) {
        stopPolling(error);
        termination.complete(null);
        session.close(error);
    }

    /** Returns a future that completes when the member has no connection or timer left. Any thread may query it. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    private CompletableFuture<GroupMember> start() {
        session.start();
        scheduleReport(FIRST_REPORT_INTERVAL_NANOS);
        return saveProgress()
                .whenComplete((ignored, error) -> {
                    if (error != null) {
                        terminate(Failures.unwrapError(error));
                    }
                })
                .thenApply(ignored -> this);
    }

    /** After a timeout the coordinator is not asked to remove the member, which would take as long again. */
    private CompletableFuture<Void> leaveGroup() {
        var closed = new TierstreamException(ErrorCode.CLOSED, "the reader is closed");
        stopPolling(closed);
        CompletableFuture<Void> commit = saveProgress();
        return commit.handle((ignored, error) ->
                        error == null || !Failures.unwrapError(error).isRetryable())
                .thenCompose(reachable -> {
                    session.close(closed);
                    return reachable ? stream.sendCommand(new LeaveGroup(key, session.getMemberId())) : commit;
                })
                .handle((ignored, leaveError) -> commit) // A member that could not leave expires.
                .thenCompose(Function.identity())
                .whenComplete((ignored, error) -> terminate(closed));
    }

    private CompletableFuture<Void> saveProgress() {
        recordActivity();
        CompletableFuture<Void> result = session.commit();
        long timeoutNanos = stream.cluster().getRequestTimeoutNanos();
        Timer timer = loop.schedule(
                timeoutNanos,
                () -> result.completeExceptionally(new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "containerId=%d did not save the state of group='%s' within %d ms"
                                .formatted(stream.getContainerId(), key.name(), timeoutNanos / 1_000_000))));
        pendingCommitCount++;
        return result.whenComplete((ignored, error) -> {
            pendingCommitCount--;
            timer.cancel();
        });
    }

    private void recordActivity() {
        lastActivityNanos = loop.getNanos();
        session.setSuspended(false);
    }

    private void scheduleReport(long intervalNanos) {
        long maxIntervalNanos = Math.min(
                MAX_REPORT_INTERVAL_NANOS, options.sessionTimeout().toNanos() / MIN_REPORTS_PER_SESSION_TIMEOUT);
        loop.schedule(intervalNanos, () -> {
            if (!termination.isDone()) {
                checkProcessingTimeout();
                session.sendHeartbeat();
                checkEnd();
                scheduleReport(Math.min(2 * intervalNanos, maxIntervalNanos));
            }
        });
    }

    private void checkProcessingTimeout() {
        if (!lastPoll.isDone()
                || pendingCommitCount > 0
                || (failure == null && readFailure == null && !assignment.isAwaitingApplication())) {
            lastActivityNanos = loop.getNanos();
        } else if (loop.getNanos() - lastActivityNanos
                > options.processingTimeout().toNanos()) {
            session.setSuspended(true);
        }
    }

    /** The end depends on the whole group: the segments of a dead member, for example, come here after its expiry. */
    private void checkEnd() {
        GroupEnd groupEnd = end;
        if (groupEnd == null
                || ended
                || checkingEnd
                || failure != null
                || loop.getNanos() - nextEndCheckNanos < 0
                || assignment.hasSegmentBefore(groupEnd)) {
            return;
        }
        checkingEnd = true;
        Futures.handleOutcome(
                loop,
                stream.fetchSnapshot(key.name()),
                snapshot -> {
                    checkingEnd = false;
                    nextEndCheckNanos = loop.getNanos() + GroupEnd.computeCheckDelayNanos(snapshot);
                    ended = groupEnd.isReachedBy(snapshot);
                    scheduleDelivery();
                },
                error -> checkingEnd = false); // The session reports a permanent failure.
    }

    /** Delivers in a later task, so that one poll takes everything that arrives in this loop iteration. */
    private void scheduleDelivery() {
        if (deliveryScheduled || lastPoll.isDone()) {
            return;
        }
        deliveryScheduled = true;
        loop.execute(() -> {
            deliveryScheduled = false;
            deliverEvents(false);
        });
    }

    private void deliverEvents(boolean timedOut) {
        if (lastPoll.isDone()) {
            return;
        }
        List<Event> events = ended || !session.hasLease() ? List.of() : assignment.takeEvents();
        if (ended || !events.isEmpty() || assignment.hasChanges()) {
            completePoll(events);
        } else if (readFailure != null && !assignment.hasQueuedEvents()) {
            stopPolling(readFailure);
        } else if (timedOut) {
            completePoll(events);
        }
    }

    private void completePoll(List<Event> events) {
        cancelPollTimer();
        lastPoll.complete(events);
    }

    private void stopPolling(TierstreamException error) {
        failure = error;
        assignment.stopReading();
        cancelPollTimer();
        lastPoll.completeExceptionally(error);
    }

    private void cancelPollTimer() {
        if (pollTimer != null) {
            pollTimer.cancel();
            pollTimer = null;
        }
    }

    private final class PartListener implements MemberAssignment.Listener, MemberSession.Listener {
        @Override
        public void onEventsQueued() {
            scheduleDelivery();
        }

        @Override
        public void onSegmentReleasable() {
            session.requestReport();
        }

        @Override
        public void onReadFailure(TierstreamException error) {
            StreamStarts.explainFailure(stream.cluster(), stream.getStream(), error, cause -> {
                readFailure = cause;
                scheduleDelivery();
            });
        }

        @Override
        public CompletableFuture<GroupSnapshot> fetchSnapshot() {
            return stream.fetchSnapshot(key.name());
        }

        @Override
        public void onLeaseExtended() {
            scheduleDelivery();
        }

        @Override
        public void onRefused(TierstreamException error) {
            terminate(error);
        }
    }
}
