package io.tierstream.controller.state;

import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ClockMessage.ClusterTime;
import io.tierstream.protocol.model.AppendTimeBound;
import io.tierstream.protocol.schema.Since;
import java.util.List;

/**
 * The record of the cluster time in format versions 2 and 3, from which the first {@link TimeState} is derived.
 *
 * @param steps the forward steps, which add to no event's age
 * @param originMicros the time of the first start or of the last restore. Earlier events have the times of other clocks.
 */
public record ClockState(
        long version,
        long timeMicros,
        List<Step> steps,
        long originMicros,
        @Since(3) boolean provisional,
        @Since(3) long undoneDowntimeMicros) {
    public record Step(long endMicros, long sizeMicros, boolean assumedDowntime) {}

    ClockState withOrigin(long newOriginMicros) {
        return new ClockState(version, timeMicros, steps, newOriginMicros, provisional, undoneDowntimeMicros);
    }

    /**
     * Nothing recorded when each store learned a step, so all steps are subtracted from the age of every event. Events from before
     * the origin get the age of the origin. The elapsed time starts at {@code timeMicros}.
     */
    TimeState convertToTimeState() {
        long offsetMicros = steps.stream().mapToLong(Step::sizeMicros).sum() + ClockMessage.TOLERANCE_MICROS;
        long endMicros = timeMicros - ClockMessage.TOLERANCE_MICROS;
        return new TimeState(
                new ClusterTime(version, timeMicros, 0),
                timeMicros,
                new AppendTimeBound(version, endMicros),
                AgeIndex.EMPTY
                        .addMark(Math.min(originMicros, endMicros), Math.min(originMicros + offsetMicros, timeMicros))
                        .addMark(new AgeIndex.Mark(endMicros, timeMicros, offsetMicros)));
    }
}
