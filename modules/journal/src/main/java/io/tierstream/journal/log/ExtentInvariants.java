package io.tierstream.journal.log;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.model.Extent;
import java.util.List;
import java.util.Set;

/** Checks each extent list that an owner loads or is about to store, so that no owner recovers from a wrong one. */
final class ExtentInvariants {
    private ExtentInvariants() {}

    static void checkExtents(Extents list, long ownerEpoch) {
        Extent previous = null;
        for (Extent extent : list.extents()) {
            checkInvariant(extent.ownerEpoch() <= ownerEpoch, "no extent is of a later owner", extent, ownerEpoch);
            checkReplicas(extent);
            if (previous == null) {
                checkInvariant(
                        extent.firstIndex() <= list.startIndex(),
                        "the first extent contains the start index",
                        extent,
                        list.startIndex());
            } else {
                checkInvariant(
                        previous.isSealed()
                                ? extent.firstIndex() == previous.endIndex()
                                        && extent.ownerEpoch() >= previous.ownerEpoch()
                                : !extent.isSealed() && extent.ownerEpoch() == previous.ownerEpoch(),
                        "extents adjoin in epoch order, and the unsealed ones are last and of one owner",
                        previous,
                        extent);
            }
            previous = extent;
        }
    }

    /** A sealed end covers only committed entries, so it never moves back. */
    static void checkChange(Extents previous, Extents next) {
        checkInvariant(
                next.startIndex() >= previous.startIndex() && findSealedEnd(next) >= findSealedEnd(previous),
                "neither the start nor the sealed end of a log decreases",
                previous,
                next);
    }

    private static void checkReplicas(Extent extent) {
        List<Integer> nodeIds = extent.getNodeIds();
        checkInvariant(
                Set.copyOf(nodeIds).size() == nodeIds.size()
                        && (extent.isSealed()
                                || (nodeIds.size() >= LogContext.computeMajority(extent.replicationFactor())
                                        && nodeIds.size() <= extent.replicationFactor())),
                "replicas are on distinct nodes, and fill a majority of the slots of an unsealed extent",
                extent,
                nodeIds);
    }

    private static long findSealedEnd(Extents list) {
        return list.extents().stream()
                .filter(Extent::isSealed)
                .mapToLong(Extent::endIndex)
                .reduce(list.startIndex(), Math::max);
    }
}
