package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Extent.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/**
 * Derives the extents that an old list lacks from the inventories of all journal nodes.
 *
 * <p>An owner appends only after the controller has stored where it sealed the earlier epochs, and it starts at that index.
 * So each epoch ends at the first index of the next one that has entries, and what it holds beyond was never committed.
 */
final class ExtentRebuilder {
    /**
     * @param extents sealed, from the later of {@code startIndex} and the listed sealed end
     * @param tail the end of the last extent that no answer proves committed
     * @param awaitedCondition why the result must not be used, or empty
     */
    record Result(long startIndex, List<Extent> extents, IndexRange tail, String awaitedCondition) {}

    private ExtentRebuilder() {}

    static Result rebuildExtents(
            List<Extent> listed, long listedStartIndex, Inventories inventories, long ownerEpoch, int factor) {
        long startIndex = Math.max(listedStartIndex, inventories.getStartIndex());
        long firstIndex = listed.stream().mapToLong(Extent::endIndex).reduce(startIndex, Math::max);
        long minEpoch = listed.isEmpty()
                ? 0
                : listed.getLast().ownerEpoch() + (listed.getLast().isSealed() ? 1 : 0);
        NavigableMap<Long, Long> firstIndexes =
                inventories.findFirstIndexesByEpoch().tailMap(minEpoch, true);
        firstIndexes.replaceAll((_, index) -> Math.max(index, firstIndex));
        long lastEpoch = firstIndexes.isEmpty() ? minEpoch : firstIndexes.lastKey();
        long lastFirstIndex = firstIndexes.getOrDefault(lastEpoch, firstIndex);
        long endIndex = inventories.findRunEnd(lastEpoch, lastFirstIndex);

        List<Extent> extents = new ArrayList<>();
        long coveredIndex = endIndex;
        for (var entry : firstIndexes.descendingMap().entrySet()) {
            long epoch = entry.getKey();
            long epochFirstIndex = entry.getValue();
            if (epochFirstIndex < coveredIndex) {
                if (inventories.findRunEnd(epoch, epochFirstIndex) < coveredIndex) {
                    break;
                }
                List<Replica> replicas = inventories.findHolderIds(epoch).stream()
                        .map(Replica::createUnverified)
                        .toList();
                extents.addFirst(
                        new Extent(chooseId(listed, epoch), epoch, epochFirstIndex, coveredIndex, factor, replicas));
                coveredIndex = epochFirstIndex;
            }
        }

        String awaited = "";
        if (lastEpoch >= ownerEpoch) {
            awaited = "a later epoch, since an old controller log has granted ownerEpoch=%d again; restart this node"
                    .formatted(ownerEpoch);
        } else if (coveredIndex > firstIndex) {
            awaited = describeMissingEntry(coveredIndex - 1);
        } else if (lastFirstIndex > Math.max(firstIndex, inventories.getCommitIndex())) {
            // Each append carries a commit index at or after its epoch's first index, so lastEpoch may start earlier.
            awaited = describeMissingEntry(lastFirstIndex - 1);
        } else if (endIndex < inventories.getCommitIndex()
                || inventories.countDamagedNodes(lastEpoch, endIndex) >= LogContext.computeMajority(factor)) {
            awaited = describeMissingEntry(endIndex);
        }
        long tailFirstIndex = Math.min(endIndex, Math.max(lastFirstIndex, inventories.getCommitIndex()));
        return new Result(startIndex, extents, new IndexRange(tailFirstIndex, endIndex), awaited);
    }

    /** The listed extents of an epoch may include one with the epoch's first id. */
    private static long chooseId(List<Extent> listed, long epoch) {
        return !listed.isEmpty() && listed.getLast().ownerEpoch() == epoch
                ? listed.getLast().extentId()
                : epoch << Integer.SIZE;
    }

    private static String describeMissingEntry(long index) {
        return "a journal node with an intact copy of index=%d, which the controller's old log does not locate; start all nodes"
                .formatted(index);
    }
}
