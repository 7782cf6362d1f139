package io.tierstream.controller.state;

import io.tierstream.protocol.model.SegmentInfo;
import java.util.List;

/**
 * Committed work that containers have yet to confirm. Every leader drives every operation until it is removed.
 *
 * @param configVersion the version of the stream's settings when the operation started
 * @param parents empty when the operation creates a stream's first segments, or delivers settings
 */
public record Operation(
        long operationId,
        long streamId,
        long configVersion,
        Phase phase,
        List<SegmentInfo> parents,
        List<SegmentInfo> successors) {
    /** Encoded by ordinal: add constants only at the end. */
    public enum Phase {
        /** Create the successors, seal the parents, activate the successors. Followed by {@link #RELEASE}. */
        ACTIVATE,
        /** Let the parents drop their writer entries. */
        RELEASE,
        /** Deliver the current settings to the stream's containers. */
        CONFIGURE
    }

    Operation withPhase(Phase nextPhase) {
        return new Operation(operationId, streamId, configVersion, nextPhase, parents, successors);
    }
}
