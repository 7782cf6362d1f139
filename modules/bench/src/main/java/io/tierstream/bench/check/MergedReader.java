package io.tierstream.bench.check;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The members of a reader group as one reader, for one polling thread. Each member has a thread that queues a poll's events
 * before it polls again, so the queue has each key in the order in which the group had it processed.
 */
public final class MergedReader implements EventReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final BlockingQueue<List<Event>> batches = new ArrayBlockingQueue<>(16);
    private final List<Thread> threads;
    private volatile boolean closed;
    private volatile @Nullable RuntimeException failure;

    /** Starts polling {@code members}, and closes each when it has ended. */
    public MergedReader(List<EventReader> members) {
        threads = members.stream()
                .map(member -> Thread.ofPlatform().name("group-member").daemon().start(() -> pollMember(member)))
                .toList();
    }

    @Override
    public List<Event> poll(Duration timeout) {
        if (failure != null) {
            throw failure;
        }
        try {
            List<Event> events = batches.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return events == null ? List.of() : events;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public boolean isEndOfStream() {
        return !isAnyMemberRunning() && batches.isEmpty() && failure == null;
    }

    @Override
    public void close() {
        closed = true;
        while (isAnyMemberRunning()) {
            poll(POLL_TIMEOUT); // Unblocks a member that waits for space in the queue.
        }
    }

    private boolean isAnyMemberRunning() {
        return threads.stream().anyMatch(Thread::isAlive);
    }

    private void pollMember(EventReader member) {
        try (member) {
            while (!closed && !member.isEndOfStream()) {
                List<Event> events = member.poll(POLL_TIMEOUT);
                if (!events.isEmpty()) {
                    batches.put(events);
                }
            }
        } catch (InterruptedException exception) {
            failure = new IllegalStateException(exception);
        } catch (RuntimeException exception) {
            failure = exception;
        }
    }
}
