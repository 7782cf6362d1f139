package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;

/**
 * Bounds on those events of a partition whose event time is more than {@link #USUAL_LEAD_MICROS} after their append time.
 * With them, a search by event time can start at an append time, which is indexed, and miss no event.
 *
 * @param allEventsTimed whether every event is known to have an event time, so that a search can skip slices by those
 */
public record FutureEventTimes(
        long firstAppendTimeMicros,
        long maxEventTimeMicros,
        long maxLeadMicros,
        @Since(3) boolean allEventsTimed) {
    public static final FutureEventTimes NONE = new FutureEventTimes(0, 0, 0, true);

    /** Covers producers whose clocks are slightly ahead. Every search reads this much of the partition. */
    private static final long USUAL_LEAD_MICROS = 10_000_000;

    /** Returns the bounds after another event. {@code appendTimeMicros} is not negative, and never decreases. */
    public FutureEventTimes addEvent(long eventTimeMicros, long appendTimeMicros) {
        if (eventTimeMicros <= appendTimeMicros + USUAL_LEAD_MICROS) {
            return this;
        }
        return new FutureEventTimes(
                maxLeadMicros == 0 ? appendTimeMicros : firstAppendTimeMicros,
                Math.max(maxEventTimeMicros, eventTimeMicros),
                Math.max(maxLeadMicros, eventTimeMicros - appendTimeMicros),
                allEventsTimed);
    }

    /** Returns the bounds after an event without an event time. */
    public FutureEventTimes addUntimedEvent() {
        return allEventsTimed
                ? new FutureEventTimes(firstAppendTimeMicros, maxEventTimeMicros, maxLeadMicros, false)
                : this;
    }

    /** Returns a lower bound on the append times of the events at or after {@code eventTimeMicros}, which is not negative. */
    public long computeMinAppendTime(long eventTimeMicros) {
        long usualMicros = eventTimeMicros - USUAL_LEAD_MICROS;
        return eventTimeMicros > maxEventTimeMicros
                ? usualMicros
                : Math.min(usualMicros, Math.max(firstAppendTimeMicros, eventTimeMicros - maxLeadMicros));
    }
}
