package io.tierstream.controller.state;

import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Committed work that containers have yet to confirm. Every leader drives every operation until it is removed.
 *
 * @param configVersion the version of the stream's settings when the operation started
 * @param parents empty when the operation creates a stream's first segments, or does not scale it; a
 *     deletion lists the latest segments
 * @param start what the phases from {@link Phase#EXPIRE} on retain; null if the stream is deleted, and in other phases
 */
public record Operation(
        long operationId,
        long streamId,
        long configVersion,
        Phase phase,
        List<SegmentInfo> parents,
        List<SegmentInfo> successors,
        @Nullable LineageMark start) {
    public enum Phase {
        /** Create the successors, seal the parents, activate the successors. Followed by {@link #RELEASE}. */
        @TypeId(0)
        ACTIVATE,
        /** Let the parents drop their writer entries. */
        @TypeId(1)
        RELEASE,
        /** Deliver the current settings to the stream's containers. */
        @TypeId(2)
        CONFIGURE,
        /** Let the containers drop what precedes the stream's start. Followed by {@link #PURGE} if it has marks. */
        @TypeId(3)
        EXPIRE,
        /** Like {@link #EXPIRE}. Only commands from before format 4 start it. */
        @TypeId(4)
        EXPIRE_DEFERRED,
        /** Remove a deleted stream from its containers. Followed by {@link #PURGE} if it has marks. */
        @TypeId(5)
        DELETE,
        /** Delete the lineage marks that precede the stream's start, or all those of a deleted stream. */
        @TypeId(6)
        PURGE
    }

    Operation withPhase(Phase nextPhase) {
        return new Operation(operationId, streamId, configVersion, nextPhase, parents, successors, start);
    }
}
