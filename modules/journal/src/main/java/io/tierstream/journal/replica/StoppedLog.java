package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocolserver.log.StoredLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The union of what stopped replicas hold of one container's log. Confined to their event loop. */
public final class StoppedLog implements StoredLog {
    private final int containerId;
    private final List<StoppedEpoch> owners;
    private final List<Epoch> epochs;

    private StoppedLog(int containerId, List<StoppedEpoch> owners) {
        this.containerId = containerId;
        this.owners = owners;
        this.epochs = owners.stream().map(StoppedEpoch::toEpoch).toList();
    }

    /** Returns the log of each container of which {@code replicas} hold an entry. Requires that {@link #findFork} finds none. */
    public static List<StoredLog> mergeReplicas(List<StoppedReplica> replicas) {
        return streamLogs(replicas).map(StoredLog.class::cast).toList();
    }

    /** Describes the first evidence that {@code replicas} hold two histories. A single replica can hold both. */
    public static Optional<String> findFork(List<StoppedReplica> replicas) {
        return streamLogs(replicas)
                .flatMap(log -> log.findForkIndex().stream()
                        .mapToObj(index ->
                                ("the journals have two histories at index=%d of containerId=%d, since the cluster has"
                                                + " run on old directories or a copy of it has run; if both copies are among the"
                                                + " directories, pass those of one copy at a time")
                                        .formatted(index, log.containerId)))
                .findFirst();
    }

    /** Returns one log for each owner of each container. Its last epoch is that owner's, so every entry is in one last epoch. */
    public static List<StoredLog> splitByOwner(List<StoppedReplica> replicas) {
        return streamLogs(replicas)
                .flatMap(log -> log.owners.stream().map(log::createLogEndingWith))
                .toList();
    }

    @Override
    public int getContainerId() {
        return containerId;
    }

    @Override
    public List<Epoch> listEpochs() {
        return epochs;
    }

    @Override
    public CompletableFuture<List<ByteBuf>> readEntries(
            long writerEpoch, long firstIndex, long endIndex, int maxBytes) {
        var range = new IndexRange(firstIndex, endIndex);
        CompletableFuture<List<ByteBuf>> result = CompletableFuture.completedFuture(List.of());
        for (StoppedEpoch owner : owners) {
            if (owner.getWriterEpoch() == writerEpoch) {
                for (StoppedReplica replica : owner.listReplicas()) {
                    result = result.thenCompose(entries -> entries.isEmpty()
                            ? replica.readEntries(containerId, writerEpoch, range, maxBytes)
                            : CompletableFuture.completedFuture(entries));
                }
            }
        }
        return result;
    }

    private static Stream<StoppedLog> streamLogs(List<StoppedReplica> replicas) {
        return replicas.stream()
                .flatMap(replica -> replica.listContainerIds().stream())
                .distinct()
                .sorted()
                .map(containerId -> new StoppedLog(containerId, StoppedEpoch.groupByOwner(containerId, replicas)))
                .filter(log -> !log.owners.isEmpty());
    }

    /** In one history, an epoch has one owner, which starts after every committed entry. */
    private OptionalLong findForkIndex() {
        long commitIndex = 0;
        for (int index = 1; index < epochs.size(); index++) {
            Epoch previous = epochs.get(index - 1);
            Epoch epoch = epochs.get(index);
            commitIndex = Math.max(commitIndex, previous.commitIndex());
            if (epoch.writerEpoch() == previous.writerEpoch() || epoch.getFirstIndex() < commitIndex) {
                return OptionalLong.of(epoch.getFirstIndex());
            }
        }
        return OptionalLong.empty();
    }

    /** Of two owners of an earlier epoch, prefers one that shares a replica with {@code last}. */
    private StoredLog createLogEndingWith(StoppedEpoch last) {
        Map<Long, StoppedEpoch> ownersByEpoch = new TreeMap<>(Map.of(last.getWriterEpoch(), last));
        for (StoppedEpoch owner : owners) {
            if (owner.getWriterEpoch() < last.getWriterEpoch()) {
                ownersByEpoch.merge(
                        owner.getWriterEpoch(),
                        owner,
                        (first, second) ->
                                Collections.disjoint(first.listReplicas(), last.listReplicas()) ? second : first);
            }
        }
        return new StoppedLog(containerId, new ArrayList<>(ownersByEpoch.values()));
    }
}
