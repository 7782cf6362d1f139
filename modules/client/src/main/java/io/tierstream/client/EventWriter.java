package io.tierstream.client;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends events to one stream, exactly once and in call order for each key. Thread-safe. Arrays may be reused as soon as
 * a call returns.
 *
 * <p>An append that <b>throws</b> was not accepted and stores nothing: {@code EVENT_TOO_LARGE}, {@code INVALID_ARGUMENT},
 * or {@code THROTTLED} when the buffer had no {@linkplain #hasSpace space} for the key during {@link WriterOptions#bufferTimeout} (at once on a client thread).
 * The writer remains usable; with caller sequences, its next append must repeat the sequence that found no space.
 *
 * <p>An accepted event is retried until it is durable. After {@link WriterOptions#deliveryTimeout} or a permanent refusal
 * the <b>writer fails</b>: all its pending events complete with the error, and every later call throws it. Futures and
 * callbacks complete on a client thread.
 */
public interface EventWriter extends AutoCloseable {
    /** The {@code eventTimeMicros} of an event that has no event time. */
    long NO_EVENT_TIME = EventRecord.NO_EVENT_TIME;

    /** Appends an event with a UTF-8 key. */
    default CompletableFuture<Void> append(String key, byte @Nullable [] value) {
        return append(key.getBytes(StandardCharsets.UTF_8), value);
    }

    /** Appends an event. The future completes when it is durable. */
    default CompletableFuture<Void> append(byte @Nullable [] key, byte @Nullable [] value) {
        return append(key, value, NO_EVENT_TIME, List.of());
    }

    /** Appends an event with headers and an event time, which is rounded down to a microsecond. */
    default CompletableFuture<Void> append(
            byte @Nullable [] key, byte @Nullable [] value, @Nullable Instant eventTime, List<Header> headers) {
        var future = new AppendFuture();
        append(key, value, eventTime, headers, future, 0);
        return future;
    }

    /** Appends an event with headers and an event time, without allocating a future. */
    void append(
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable Instant eventTime,
            List<Header> headers,
            AppendCallback callback,
            long context);

    /**
     * Appends an event with headers and an event time, in <b>microseconds</b> since the Unix epoch. A value in
     * [10<sup>9</sup>, 10<sup>13</sup>), such as the present time in seconds or milliseconds, throws {@code INVALID_ARGUMENT}.
     */
    default CompletableFuture<Void> append(
            byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, List<Header> headers) {
        var future = new AppendFuture();
        append(key, value, eventTimeMicros, headers, future, 0);
        return future;
    }

    /** Appends an event without allocating a future. */
    default void append(byte @Nullable [] key, byte @Nullable [] value, AppendCallback callback, long context) {
        append(key, value, NO_EVENT_TIME, List.of(), callback, context);
    }

    /** Like {@link #append(byte[], byte[], long, List)}, without allocating a future. */
    void append(
            byte @Nullable [] key,
            byte @Nullable [] value,
            long eventTimeMicros,
            List<Header> headers,
            AppendCallback callback,
            long context);

    /**
     * Appends an event on a writer opened {@link WriterOptions#withCallerSequences}. An event that an earlier writer with
     * the same id stored is acknowledged without being stored again, provided that every writer resends the same events
     * in the same order, from no later than the first one that was not acknowledged. It is acknowledged that way only if
     * the same sequence, key and value were stored within 7 days. Any other event is stored, or fails the writer with
     * {@code SEQUENCE_REUSED} if the id has passed its sequence.
     *
     * @param sequence not negative, and greater than the previous one of this writer. After {@code THROTTLED} or
     *     {@code INTERRUPTED}, repeat that sequence: once a greater one skips it, every append throws {@code THROTTLED}, and a new
     *     writer must resend from there. A sequence that was refused as invalid is given up when a greater one follows.
     */
    default CompletableFuture<Void> appendWithSequence(long sequence, byte @Nullable [] key, byte @Nullable [] value) {
        var future = new AppendFuture();
        appendWithSequence(sequence, key, value, NO_EVENT_TIME, List.of(), future, 0);
        return future;
    }

    /** Appends an event with a caller's sequence and an event time, without allocating a future. */
    void appendWithSequence(
            long sequence,
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable Instant eventTime,
            List<Header> headers,
            AppendCallback callback,
            long context);

    /** Like the previous overload, with an event time as in {@link #append(byte[], byte[], long, List)}. */
    void appendWithSequence(
            long sequence,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long eventTimeMicros,
            List<Header> headers,
            AppendCallback callback,
            long context);

    /**
     * Returns whether an append of this key and value would not wait now. The keys of a slow container run out of space before the
     * others, so a thread that serves many keys can set theirs aside and continue. The answer is only a hint if other threads append.
     */
    boolean hasSpace(byte @Nullable [] key, byte @Nullable [] value);

    /** Blocks until every event accepted before this call is durable and its callback has run, or throws the failure. */
    void flush();

    /** Returns the number of acknowledged events that an earlier writer with the same id had already stored. */
    long getDuplicateCount();

    /** Flushes, and releases the writer even if that throws. Later calls have no effect. */
    @Override
    void close();
}
