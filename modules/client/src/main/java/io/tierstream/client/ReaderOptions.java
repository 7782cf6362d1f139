package io.tierstream.client;

import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link EventReader}. Start from {@link #DEFAULT}, which reads every key from the start of the stream
 * to its tail as of the reader's creation. {@code fromTime} and {@code toTime} are append times.
 *
 * @param fromTail whether to skip the events that were stored before the reader's creation
 * @param fromTime the inclusive lower bound, or null
 * @param toTime the exclusive upper bound, or null
 * @param follow whether to continue beyond the tail as of the reader's creation, until {@code toTime} if there is one
 * @param keyPrefix only keys that start with these bytes are read. A null key counts as the empty key.
 * @param exactKey whether {@code keyPrefix} must be the whole key
 * @param bufferBytes the approximate limit on events that are requested or received, but not yet polled
 * @param fromCut the positions to start at, or null. It excludes {@code fromTail} and {@code fromTime}.
 * @param speed the seconds of append time that are returned in one second, or null to read as fast as possible. With a bound on event time, they are seconds of event time.
 * @param eventTimes see {@link #withEventTimes}
 */
public record ReaderOptions(
        boolean fromTail,
        @Nullable Instant fromTime,
        @Nullable Instant toTime,
        boolean follow,
        Bytes keyPrefix,
        boolean exactKey,
        long bufferBytes,
        GroupStart.@Nullable Cut fromCut,
        @Nullable Double speed,
        EventTimes eventTimes) {
    public static final ReaderOptions DEFAULT =
            new ReaderOptions(false, null, null, false, Bytes.EMPTY, false, 128 << 20, null, null, EventTimes.ALL);

    /**
     * An inclusive lower and an exclusive upper bound on event time, of which either may be null.
     *
     * @param fromAge see {@link ReaderOptions#withEventFromAge}
     */
    public record EventTimes(
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable Duration fromAge) {
        /** Selects every event, with or without an event time. */
        public static final EventTimes ALL = new EventTimes(null, null);

        public EventTimes {
            if (fromAge != null && from == null) {
                throw OptionChecks.createError("event time fromAge=%s needs a bound from".formatted(fromAge));
            }
        }

        public EventTimes(@Nullable Instant from, @Nullable Instant to) {
            this(from, to, null);
        }

        /** Returns the bounds with which to continue at a position that was read with {@code filter}: its lower one, if it had this age. */
        public EventTimes continueFilter(@Nullable GroupFilter filter) {
            if (fromAge == null
                    || filter == null
                    || filter.eventTimes() == null
                    || !Objects.equals(filter.eventFromAgeMillis(), TimeUnit.MILLISECONDS.convert(fromAge))) {
                return this;
            }
            return new EventTimes(Instant.EPOCH.plus(filter.eventTimes().minMicros(), ChronoUnit.MICROS), to, fromAge);
        }

        /** Returns the error of a reader with these bounds, or null if {@code from} is not after {@code to}. */
        public @Nullable TierstreamException findOrderError() {
            return from != null && to != null && from.isAfter(to)
                    ? OptionChecks.createError("event time from=%s must not be after to=%s".formatted(from, to))
                    : null;
        }
    }

    public ReaderOptions {
        if (fromTime != null && toTime != null && fromTime.isAfter(toTime)) {
            throw OptionChecks.createError("fromTime=%s must not be after toTime=%s".formatted(fromTime, toTime));
        }
        OptionChecks.checkRange("keyPrefix length", keyPrefix.getLength(), 0, Limits.MAX_KEY_BYTES);
        OptionChecks.checkRange("bufferBytes", bufferBytes, 1, 1L << 40);
        if (fromCut != null && (fromTail || fromTime != null)) {
            throw OptionChecks.createError(
                    "fromCut excludes fromTail=%s and fromTime=%s".formatted(fromTail, fromTime));
        }
        OptionChecks.checkSpeed(speed);
        eventTimes = eventTimes.continueFilter(fromCut == null ? null : fromCut.filter());
    }

    /** Starts at the tail. Useful together with {@link #withFollow}. */
    public ReaderOptions withFromTail() {
        return new ReaderOptions(true, null, toTime, follow, keyPrefix, exactKey, bufferBytes, null, speed, eventTimes);
    }

    public ReaderOptions withFromTime(Instant time) {
        return new ReaderOptions(
                false, time, toTime, follow, keyPrefix, exactKey, bufferBytes, null, speed, eventTimes);
    }

    /** Starts at a cut from {@link ResumableReader#getCut} or {@link GroupDescription#getCut} that covers the selected keys. */
    public ReaderOptions withFromCut(GroupStart.Cut cut) {
        return new ReaderOptions(false, null, toTime, follow, keyPrefix, exactKey, bufferBytes, cut, speed, eventTimes);
    }

    /** Paces the events by their append times, or by their event times if those are selected, beginning with the oldest one. */
    public ReaderOptions withSpeed(double factor) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, follow, keyPrefix, exactKey, bufferBytes, fromCut, factor, eventTimes);
    }

    public ReaderOptions withToTime(Instant time) {
        return new ReaderOptions(
                fromTail, fromTime, time, follow, keyPrefix, exactKey, bufferBytes, fromCut, speed, eventTimes);
    }

    /**
     * Selects the events whose event time is in [{@code from}, {@code to}). A null bound is open, and any other excludes the
     * events that have no event time. {@code to} does not end a follower, since an event can arrive late.
     * Creating a reader fails if {@code from} is after {@code to}, unless {@link #withEventFromAge} replaces {@code from}.
     */
    public ReaderOptions withEventTimes(@Nullable Instant from, @Nullable Instant to) {
        return replaceEventTimes(new EventTimes(from, to));
    }

    /**
     * Declares that the lower bound of the preceding {@link #withEventTimes} was computed as {@code age} before the present.
     * At a cut that was read with the same {@code age}, and in a reader group whose first member declared it, that earlier bound applies instead.
     */
    public ReaderOptions withEventFromAge(Duration age) {
        return replaceEventTimes(new EventTimes(eventTimes.from(), eventTimes.to(), age));
    }

    private ReaderOptions replaceEventTimes(EventTimes times) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, follow, keyPrefix, exactKey, bufferBytes, fromCut, speed, times);
    }

    public ReaderOptions withFollow(boolean enabled) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, enabled, keyPrefix, exactKey, bufferBytes, fromCut, speed, eventTimes);
    }

    public ReaderOptions withKeyPrefix(Bytes prefix) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, follow, prefix, false, bufferBytes, fromCut, speed, eventTimes);
    }

    public ReaderOptions withKeyPrefix(String prefix) {
        return withKeyPrefix(Bytes.ofUtf8(prefix));
    }

    public ReaderOptions withKey(Bytes key) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, follow, key, true, bufferBytes, fromCut, speed, eventTimes);
    }

    public ReaderOptions withKey(String key) {
        return withKey(Bytes.ofUtf8(key));
    }

    public ReaderOptions withBufferBytes(long byteCount) {
        return new ReaderOptions(
                fromTail, fromTime, toTime, follow, keyPrefix, exactKey, byteCount, fromCut, speed, eventTimes);
    }
}
