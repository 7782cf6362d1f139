package io.tierstream.controller;

import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;

/**
 * When one leadership last proposed a manual split or merge at each boundary. Boundaries share slots by their hash, and the
 * changes of earlier leaders count as of this one's start, so a time can be too late but never too early. Confined to its event loop.
 */
final class BoundaryChangeTimes {
    private static final int SLOT_COUNT = 4096;

    private final EventLoop loop;
    private final long[] splitNanos = new long[SLOT_COUNT];
    private final long[] mergeNanos = new long[SLOT_COUNT];

    BoundaryChangeTimes(EventLoop loop) {
        this.loop = loop;
        Arrays.fill(splitNanos, loop.getNanos());
        Arrays.fill(mergeNanos, loop.getNanos());
    }

    void recordProposal(ScaleStream request) {
        recordBoundaries(splitNanos, request.streamId(), request.splitBoundaries());
        recordBoundaries(mergeNanos, request.streamId(), request.mergeBoundaries());
    }

    /** Revokes the deadline of {@code request} if it would undo a scale that its client may have sent after abandoning it. */
    void revokeIfSuperseded(ScaleStream request, RequestDeadline deadline) {
        for (Bytes boundary : request.splitBoundaries()) {
            deadline.revokeUnlessRenewedAfter(mergeNanos[computeSlotIndex(request.streamId(), boundary)]);
        }
        for (Bytes boundary : request.mergeBoundaries()) {
            deadline.revokeUnlessRenewedAfter(splitNanos[computeSlotIndex(request.streamId(), boundary)]);
        }
    }

    private void recordBoundaries(long[] slots, long streamId, List<Bytes> boundaries) {
        long nowNanos = loop.getNanos();
        boundaries.forEach(boundary -> slots[computeSlotIndex(streamId, boundary)] = nowNanos);
    }

    private static int computeSlotIndex(long streamId, Bytes boundary) {
        return Math.floorMod(Long.hashCode(streamId) * 0x9E3779B9 + boundary.hashCode(), SLOT_COUNT);
    }
}
