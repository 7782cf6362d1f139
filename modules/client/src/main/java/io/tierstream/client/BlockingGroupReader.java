package io.tierstream.client;

import io.tierstream.client.group.AssignmentChange;
import io.tierstream.client.group.GroupMember;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GroupReader} that runs each call of a {@link GroupMember} on its loop, and waits for it. The member's queue
 * stays on the loop, so it always knows exactly which events the application has received.
 */
final class BlockingGroupReader implements GroupReader {
    private final ClientLoop loop;
    private final GroupMember member;
    private final @Nullable AssignmentListener listener;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicBoolean finalCommitRequested = new AtomicBoolean();

    /** Completes when the first {@link #commitAndClose} ends, with null if it has succeeded. */
    private final CompletableFuture<@Nullable RuntimeException> finalCommitFailure = new CompletableFuture<>();

    private volatile boolean ended;

    private BlockingGroupReader(ClientLoop loop, GroupMember member, @Nullable AssignmentListener listener) {
        this.listener = listener;
        this.loop = loop;
        this.member = member;
    }

    static GroupReader join(
            ClientLoop loop, Executor decoders, String streamName, String groupName, GroupOptions options) {
        GroupMember member = loop.runOperation(
                () -> GroupMember.join(loop.getCluster(), decoders, streamName, groupName, options)
                        .thenApply(joined -> {
                            loop.registerResource(joined::terminate, joined.getTermination());
                            return joined;
                        }),
                GroupMember::close);
        return new BlockingGroupReader(loop, member, options.listener());
    }

    @Override
    public List<Event> poll(Duration timeout) {
        long timeoutNanos = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
        long startNanos = System.nanoTime();
        List<Event> events = pollEvents(timeoutNanos);
        while (events.isEmpty() && notifyListener()) {
            events = pollEvents(timeoutNanos - (System.nanoTime() - startNanos));
        }
        return events;
    }

    /** Returns whether there was a change. An interrupt must not lose one, since its segments would never be released. */
    private boolean notifyListener() {
        if (listener == null) {
            return false;
        }
        var change = new AtomicReference<@Nullable AssignmentChange>();
        runOnLoop(() -> change.set(member.takeChange()));
        AssignmentChange taken = change.get();
        if (taken == null) {
            return false;
        }
        try {
            taken.notifyListener(listener);
        } finally {
            if (!member.getTermination().isDone()) {
                runOnLoop(taken.completionAction());
            }
        }
        return true;
    }

    /** Runs {@code task} exactly once, and waits for it despite interrupts. */
    private void runOnLoop(Runnable task) {
        var started = new AtomicBoolean();
        runUninterruptibly(() -> {
            if (!started.getAndSet(true)) {
                task.run();
            }
            return CompletableFuture.completedFuture(true);
        });
    }

    private List<Event> pollEvents(long timeoutNanos) {
        try {
            return loop.runOperation(() -> member.poll(timeoutNanos).thenApply(this::recordEnd));
        } catch (TierstreamException exception) {
            // Events that the member has handed out meanwhile would otherwise count as processed at the next call.
            List<Event> events = isInterrupt(exception) ? runUninterruptibly(member::endPoll) : List.of();
            if (events.isEmpty()) {
                throw exception;
            }
            return events;
        }
    }

    @Override
    public boolean isEndOfStream() {
        return ended;
    }

    @Override
    public void commit() {
        loop.runOperation(member::commit);
    }

    @Override
    public void commit(Event lastEvent) {
        Objects.requireNonNull(lastEvent, "lastEvent");
        loop.runOperation(() -> member.commit(lastEvent));
    }

    @Override
    public void commitAndClose() {
        loop.checkMayBlock();
        if (!finalCommitRequested.getAndSet(true)) {
            runFinalCommit();
        }
        RuntimeException failure = finalCommitFailure.join();
        if (failure != null) {
            throw failure;
        }
    }

    private void runFinalCommit() {
        try {
            if (closed.getAndSet(true)) {
                throw new TierstreamException(ErrorCode.CLOSED, "the reader is closed");
            }
            runUninterruptibly(member::commitAndClose);
            finalCommitFailure.complete(null);
        } catch (RuntimeException exception) {
            finalCommitFailure.complete(exception);
        } catch (Error error) {
            finalCommitFailure.completeExceptionally(error);
            throw error;
        }
    }

    @Override
    public void close() {
        loop.checkMayBlock();
        if (!closed.getAndSet(true) && !member.getTermination().isDone()) {
            runUninterruptibly(member::close);
        }
    }

    private List<Event> recordEnd(List<Event> events) {
        ended = member.isEndOfStream();
        return events;
    }

    /** Repeats an idempotent {@code operation} after each interrupt, and keeps the interrupt status. */
    private <T> T runUninterruptibly(Supplier<CompletableFuture<T>> operation) {
        boolean interrupted = false;
        try {
            while (true) {
                interrupted |= Thread.interrupted();
                try {
                    return loop.runOperation(operation);
                } catch (TierstreamException exception) {
                    if (!isInterrupt(exception)) {
                        throw exception;
                    }
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static boolean isInterrupt(TierstreamException exception) {
        return exception.getCode() == ErrorCode.INTERRUPTED;
    }
}
