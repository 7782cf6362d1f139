package io.tierstream.client.group;

import io.tierstream.protocol.message.GroupMessage.Grant;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.List;

/**
 * A member's progress in one assignment of a segment. Invariant: {@code savedOffset <= processedOffset <= polledOffset}.
 * The segment is released only when it has ended or is revoked, and all its polled events are processed.
 */
final class AssignedSegment {
    final long segmentId;
    final long generation;
    /** Queue entries with a smaller number belong to an earlier assignment. */
    final long firstEntryNumber;

    long polledOffset;
    long processedOffset;
    long savedOffset;
    boolean revoked;
    /** Whether the next event is at or after the member's end time. The segment stays assigned. */
    boolean atEndTime;
    /** Empty until every event of the sealed segment has been polled. */
    List<SegmentInfo> successors = List.of();

    AssignedSegment(Grant grant, long firstEntryNumber) {
        this.segmentId = grant.position().getSegmentId();
        this.generation = grant.generation();
        this.firstEntryNumber = firstEntryNumber;
        this.polledOffset = grant.position().offset();
        this.processedOffset = polledOffset;
        this.savedOffset = polledOffset;
    }

    boolean isReading() {
        return !revoked && !atEndTime;
    }

    boolean isReleasable() {
        return processedOffset == polledOffset && (revoked || !successors.isEmpty());
    }

    Progress createProgress() {
        boolean released = isReleasable();
        return new Progress(segmentId, generation, processedOffset, released, released ? successors : List.of());
    }
}
