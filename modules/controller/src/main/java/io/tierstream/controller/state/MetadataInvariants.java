package io.tierstream.controller.state;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import java.util.Collection;
import java.util.Objects;

/** Checks a change of the metadata before any observer learns of it. The cost follows the size of the change. */
final class MetadataInvariants {
    private MetadataInvariants() {}

    static void checkViewChange(ClusterView previous, ClusterView next) {
        checkInvariant(
                previous.version() == 0 || previous.clusterId().equals(next.clusterId()),
                "the cluster id never changes",
                previous.clusterId(),
                next.clusterId());
        checkInvariant(
                next.version() > previous.version()
                        && next.containers().size() >= previous.containers().size(),
                "a view has a greater version, and keeps every container",
                previous,
                next);
        for (Ownership owner : previous.containers()) {
            Ownership nextOwner = next.containers().get(owner.containerId());
            checkInvariant(
                    nextOwner.equals(owner) || nextOwner.epoch() > owner.epoch(),
                    "each epoch of a container is granted to one node incarnation, in ascending order",
                    owner,
                    nextOwner);
        }
    }

    /** Checks that {@code segments} adjoin their neighbours among the latest segments of {@code stream}. */
    static void checkCoverage(StreamState stream, Collection<Segment> segments) {
        for (Segment segment : segments) {
            Segment previous = stream.findPreviousSegment(segment);
            boolean startAdjoins = previous == null
                    ? segment.getStart().getLength() == 0
                    : Objects.equals(segment.getStart(), previous.info().range().end());
            boolean endAdjoins = segment.info().range().end() == null || stream.findNextSegment(segment) != null;
            checkInvariant(
                    startAdjoins && endAdjoins,
                    "the latest segments of a stream cover the key space exactly",
                    previous,
                    segment);
        }
    }
}
