package io.tierstream.checker.workload;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.client.Event;
import io.tierstream.client.EventCursor;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.ResumableReader;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads through the Java client. Readers are closed at random times, and continued from the text of their cut. */
final class JavaReaders {
    static final Duration NEVER_RESUMED = Duration.ofDays(365);

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private JavaReaders() {}

    /** Follows the stream from its start until the stop signal, and then until it has every confirmed event. */
    static void followStream(ClientContext context, Duration maxResumeInterval) {
        runRead(
                context,
                ReadHistory.Kind.READER,
                Selection.ALL,
                ReaderOptions.DEFAULT.withFollow(true),
                maxResumeInterval);
    }

    static ReadHistory readWholeStream(ClientContext context) {
        return runRead(context, ReadHistory.Kind.FINAL, Selection.ALL, ReaderOptions.DEFAULT, NEVER_RESUMED);
    }

    /** Reads a stream that must have every event before its last flush, and before {@code completeMicros}. */
    static void readRestoredStream(ClientContext context, Interval flush, long completeMicros) {
        readWholeStream(context).recordEnd(flush);
        runRead(
                context,
                ReadHistory.Kind.FINAL,
                Selection.ALL.withTimes(Long.MIN_VALUE, completeMicros),
                ReaderOptions.DEFAULT,
                NEVER_RESUMED);
    }

    static void readKey(ClientContext context, String key) {
        runRead(
                context,
                ReadHistory.Kind.FINAL,
                Selection.ALL.withKeys(key, true),
                ReaderOptions.DEFAULT,
                NEVER_RESUMED);
    }

    /** Reads from a cut at an earlier start of the stream, which must fail if its next event has since expired. */
    static void readFromOldStart(ClientContext context) {
        var attempt = new ReadAttempt(context, Selection.ALL);
        GroupStart.Cut cut;
        try (var reader = context.client().createReader(context.getStreamName(), ReaderOptions.DEFAULT)) {
            cut = reader.getCut();
        } catch (TierstreamException exception) {
            throw attempt.recordExpiry(exception);
        }
        RunClock.sleepMillis(context.random().nextInt(4_000));
        runAttempt(context, ReadHistory.Kind.READER, attempt, ReaderOptions.DEFAULT.withFromCut(cut), NEVER_RESUMED);
    }

    /** Follows the stream for {@code duration}, without waiting for an outage to end. */
    static void followBriefly(ClientContext context, Selection selection, Duration duration) {
        followBriefly(context, selection, duration, () -> {});
    }

    static void followBriefly(ClientContext context, Selection selection, Duration duration, Runnable onOpened) {
        var attempt = new ReadAttempt(context, selection);
        long requestMicros = RunClock.getMicros();
        try (var reader = context.client()
                .createReader(context.getStreamName(), addStart(ReaderOptions.DEFAULT.withFollow(true), selection))) {
            ReadHistory read = attempt.getOrAddRead(ReadHistory.Kind.READER, RunClock.getIntervalSince(requestMicros));
            onOpened.run();
            long endMicros = RunClock.getMicrosAfter(duration);
            while (RunClock.getMicros() < endMicros && context.isRunning()) {
                pollEvents(context, reader, read);
            }
        } catch (TierstreamException exception) {
            throw attempt.recordExpiry(exception);
        }
    }

    static void readRandomSelection(ClientContext context) {
        Selection selection = Selections.chooseKeysAndTimes(context);
        ReaderOptions options = ReaderOptions.DEFAULT;
        int variant = context.random().nextInt(8);
        if (variant < 2) {
            long toMicros = context.chooseDeadlineMicros(Duration.ofSeconds(2));
            selection = variant == 0
                    ? selection.withTimes(Long.MIN_VALUE, toMicros).withFromTail()
                    : selection.withTimes(toMicros - 2_000_000, toMicros);
            options = options.withFollow(true);
        } else if (variant == 2 && selection.hasFromTime()) {
            options = options.withSpeed(5);
        } else if (variant == 3) {
            options = options.withBufferBytes(1 << 20);
        }
        runRead(context, ReadHistory.Kind.READER, selection, options, Duration.ofSeconds(1));
    }

    private static ReadHistory runRead(
            ClientContext context,
            ReadHistory.Kind kind,
            Selection selection,
            ReaderOptions baseOptions,
            Duration maxResumeInterval) {
        return runAttempt(context, kind, new ReadAttempt(context, selection), baseOptions, maxResumeInterval);
    }

    private static ReadHistory runAttempt(
            ClientContext context,
            ReadHistory.Kind kind,
            ReadAttempt attempt,
            ReaderOptions baseOptions,
            Duration maxResumeInterval) {
        Selection selection = attempt.getSelection();
        ReaderOptions options = addFilters(baseOptions, selection);
        long requestMicros = RunClock.getMicros();
        ResumableReader reader;
        try {
            reader = context.client().createReader(context.getStreamName(), addStart(options, selection));
        } catch (TierstreamException exception) {
            throw attempt.recordExpiry(exception);
        }
        try {
            Interval opening = RunClock.getIntervalSince(requestMicros);
            ReadHistory read = attempt.getOrAddRead(kind, opening);
            long resumeMicros = context.chooseDeadlineMicros(maxResumeInterval.dividedBy(4));
            while (!reader.isEndOfStream()) {
                boolean hasEvents = !pollEvents(context, reader, read).isEmpty();
                if (options.follow()
                        && !selection.hasToTime()
                        && !context.isRunning()
                        && !hasEvents
                        && (context.stream().canExpire() || read.hasReachedTail())) {
                    return read;
                }
                // A paced reader that is reopened this often can be slower than the writers were.
                if (hasEvents && context.isRunning() && RunClock.getMicros() > resumeMicros) {
                    GroupStart.Cut cut =
                            GroupStart.Cut.decodeText(reader.getCut().encodeText());
                    reader.close();
                    requestMicros = RunClock.getMicros();
                    reader = reopenReader(context, options.withFromCut(cut));
                    opening = RunClock.getIntervalSince(requestMicros);
                    resumeMicros = context.chooseDeadlineMicros(maxResumeInterval);
                }
            }
            // No selected event may appear after a follower has ended.
            read.recordEnd(options.follow() ? new Interval(Interval.NEVER, Interval.NEVER) : opening);
            return read;
        } catch (TierstreamException exception) {
            throw attempt.recordExpiry(exception);
        } finally {
            reader.close();
        }
    }

    private static ResumableReader reopenReader(ClientContext context, ReaderOptions options) {
        while (true) {
            try {
                return context.client().createReader(context.getStreamName(), options);
            } catch (TierstreamException exception) {
                if (!exception.isRetryable()) {
                    throw exception;
                }
                context.recordFailure(exception);
            }
        }
    }

    /** Polls once, for a list or a cursor, and records the events. */
    static List<Delivery> pollEvents(ClientContext context, EventReader reader, ReadHistory read) {
        long requestMicros = RunClock.getMicros();
        List<Event> events = context.random().nextBoolean()
                ? reader.poll(POLL_TIMEOUT)
                : copyEvents(reader.pollCursor(POLL_TIMEOUT));
        Interval poll = RunClock.getIntervalSince(requestMicros);
        List<Delivery> deliveries = events.stream()
                .map(event -> EventCodec.decodeDelivery(context.getStreamName(), event))
                .toList();
        deliveries.forEach(delivery -> read.recordDelivery(delivery, poll));
        return deliveries;
    }

    /** Takes every second event from the cursor's buffers and times, and the others only from {@code toEvent}. */
    private static List<Event> copyEvents(EventCursor cursor) {
        List<Event> events = new ArrayList<>();
        while (cursor.advance()) {
            if (events.size() % 2 == 0) {
                byte[] key = copyBytes(cursor.getKey());
                byte[] value = copyBytes(cursor.getValue());
                Event event = cursor.toEvent();
                events.add(new Event(
                        key,
                        value,
                        event.headers(),
                        cursor.getEventTimeMicros(),
                        cursor.getAppendTimeMicros(),
                        event.segmentId(),
                        event.offset()));
            } else {
                events.add(cursor.toEvent());
            }
        }
        return events;
    }

    private static byte @Nullable [] copyBytes(@Nullable ByteBuffer buffer) {
        if (buffer == null) {
            return null;
        }
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    private static ReaderOptions addFilters(ReaderOptions options, Selection selection) {
        ReaderOptions filtered = selection.isExactKey()
                ? options.withKey(selection.keyText())
                : options.withKeyPrefix(selection.keyText());
        return selection.hasToTime() ? filtered.withToTime(RunClock.toInstant(selection.toMicros())) : filtered;
    }

    private static ReaderOptions addStart(ReaderOptions options, Selection selection) {
        if (selection.isFromTail()) {
            return options.withFromTail();
        }
        return selection.hasFromTime() ? options.withFromTime(RunClock.toInstant(selection.fromMicros())) : options;
    }
}
