package io.tierstream.journal.replica;

import io.tierstream.journal.IndexRanges;
import io.tierstream.protocol.message.JournalMessage.EpochRanges;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocolserver.log.StoredLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The copies of one owner's entries on stopped replicas. An old controller log can assign an epoch to a second owner. */
final class StoppedEpoch {
    private final long writerEpoch;
    private final Map<StoppedReplica, EpochEntries> copies = new LinkedHashMap<>();

    private StoppedEpoch(long writerEpoch) {
        this.writerEpoch = writerEpoch;
    }

    /** Returns the owners in the order of their epochs. Copies of an epoch that differ at an index are of different owners. */
    static List<StoppedEpoch> groupByOwner(int containerId, List<StoppedReplica> replicas) {
        List<StoppedEpoch> owners = new ArrayList<>();
        for (StoppedReplica replica : replicas) {
            ContainerEntries container = replica.getContainer(containerId);
            for (EpochRanges epoch : container.getRanges()) {
                if (!epoch.ranges().isEmpty()) {
                    EpochEntries copy = Objects.requireNonNull(container.findEpoch(epoch.writerEpoch()));
                    StoppedEpoch owner = owners.stream()
                            .filter(candidate -> candidate.matchesCopy(epoch, copy))
                            .findFirst()
                            .orElseGet(() -> new StoppedEpoch(epoch.writerEpoch()));
                    if (owner.copies.isEmpty()) {
                        owners.add(owner);
                    }
                    owner.copies.put(replica, copy);
                }
            }
        }
        owners.sort(Comparator.comparingLong(StoppedEpoch::getWriterEpoch));
        return owners;
    }

    long getWriterEpoch() {
        return writerEpoch;
    }

    List<StoppedReplica> listReplicas() {
        return List.copyOf(copies.keySet());
    }

    StoredLog.Epoch toEpoch() {
        var union = new IndexRanges();
        copies.values().forEach(copy -> union.addAll(copy.getRanges(writerEpoch).ranges()));
        return new StoredLog.Epoch(
                writerEpoch,
                union.toList(),
                copies.values().stream().mapToLong(EpochEntries::getCommitIndex).reduce(0, Math::max));
    }

    private boolean matchesCopy(EpochRanges epoch, EpochEntries copy) {
        return epoch.writerEpoch() == writerEpoch
                && copies.values().stream().allMatch(other -> hasEqualEntries(copy, other, epoch.ranges()));
    }

    private static boolean hasEqualEntries(EpochEntries copy, EpochEntries other, List<IndexRange> ranges) {
        for (IndexRange range : ranges) {
            for (long index = range.firstIndex(); index < range.endIndex(); index++) {
                StoredEntry entry = other.findIntactEntry(index);
                if (entry != null
                        && entry.checksum()
                                != Objects.requireNonNull(copy.findIntactEntry(index))
                                        .checksum()) {
                    return false;
                }
            }
        }
        return true;
    }
}
