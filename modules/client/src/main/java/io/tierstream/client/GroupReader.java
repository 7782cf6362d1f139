package io.tierstream.client;

import java.time.Duration;
import java.util.List;

/**
 * One member of a reader group. The members share the segments of a stream, and together read each key in append order, at
 * least once. An event is delivered again only if its member fails, is cut off or calls {@link #close} before the event is committed.
 *
 * <p>By default, the events of one {@link #poll} count as processed at the next {@code poll}, {@link #commit} or
 * {@link #commitAndClose}, and processed events are committed in the background. A segment moves to another member, and its successors
 * start, only when its polled events are processed.
 *
 * <pre>{@code
 * try (GroupReader reader = client.joinReaderGroup("fleet", "dispatch")) {
 *     while (running) {
 *         reader.poll(Duration.ofSeconds(1)).forEach(this::process);
 *     }
 *     reader.commitAndClose();
 * }
 * }</pre>
 *
 * <p>Thread-safe, but only one thread may poll at a time.
 */
public interface GroupReader extends EventReader {
    /**
     * Returns the next events of this member's segments, waiting up to {@code timeout} for the first. The member waits
     * through outages, and joins again by itself after its session has expired. A permanent failure is thrown by this and
     * every later call; that of a read follows the events that precede it.
     */
    @Override
    List<Event> poll(Duration timeout);

    /** Returns whether the whole group has reached the end of a member that does not {@link GroupOptions#follow}. */
    @Override
    boolean isEndOfStream();

    /**
     * Counts all polled events as processed, and blocks until they are committed. It fails with {@code TIMEOUT} after
     * {@link ClientOptions#requestTimeout}, and with {@code MEMBER_EXPIRED} if the session has expired and some may be
     * delivered again. The member remains usable in both cases. After an expiry, it fails until a poll returns an event or
     * another member has committed those events, so continue to poll instead of retrying.
     */
    void commit();

    /**
     * Like {@link #commit()}, but only for the events that polls have returned up to and including {@code lastEvent}, in all
     * segments. Unless {@link GroupOptions#manualCommit} is set, the next poll still counts the later ones as processed.
     * Pass the instance that the poll returned, which tells a repeated delivery from the first. An instance from before a
     * reset commits nothing. For one that an expiry left uncommitted, every call fails with {@code MEMBER_EXPIRED} until this
     * member has passed its position again, so continue to poll instead of retrying.
     */
    void commit(Event lastEvent);

    /**
     * Commits the processed events and leaves the group. Unless {@link GroupOptions#manualCommit} is set, they include those
     * of the last poll. It fails like {@link #commit}, also after {@link #close}, but the reader is closed in any case. A second
     * call has the outcome of the first.
     */
    void commitAndClose();

    /**
     * Like {@link #commitAndClose}, but never counts further events as processed, because an exception may have interrupted
     * their processing. The events of the last poll are delivered again.
     */
    @Override
    void close();
}
