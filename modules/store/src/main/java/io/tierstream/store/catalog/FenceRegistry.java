package io.tierstream.store.catalog;

import io.tierstream.protocol.message.FenceMessage.ContainerPhase;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocol.model.ClusterView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a store process knows about the fence chains of its cluster. Heartbeats exchange it with the other stores. It is only in
 * memory, since a copy of the cluster inherits every file. Thread-safe.
 */
public final class FenceRegistry {
    private final Map<Integer, ContainerPhase> phasesByContainerId = new TreeMap<>();
    private final Set<Integer> unansweredContainerIds = new HashSet<>();
    private List<Witness> witnesses = List.of();
    private Phase clusterPhase = Phase.UNCHECKED;
    private List<Integer> awaitedContainerIds = List.of();

    private int containerCount;

    public synchronized void setContainerCount(int count) {
        containerCount = count;
    }

    synchronized int getContainerCount() {
        return containerCount;
    }

    /** Returns whether every container has extended its chain since the last restart of all stores. That stays true. */
    public synchronized boolean isOpen() {
        return clusterPhase == Phase.EXTENDED;
    }

    /** Returns what containers await before they serve, since their logs may be old copies, or an empty string. */
    public synchronized String getAwaitedComparison() {
        return hasReached(Phase.COMPARED)
                ? ""
                : "the comparison of all containers with the bucket, after a start of all stores"
                        + (awaitedContainerIds.isEmpty() ? "" : "; awaiting containerIds=" + awaitedContainerIds);
    }

    /** {@code neverReached} is whether the process has failed to read the bucket's owner since its start. */
    public synchronized FenceReport createReport(@Nullable ClusterView view, boolean neverReached) {
        return new FenceReport(
                clusterPhase,
                neverReached
                        || (!unansweredContainerIds.isEmpty()
                                && unansweredContainerIds.containsAll(phasesByContainerId.keySet())),
                FenceReport.computeMemberDigest(view),
                isOpen() ? List.of() : List.copyOf(phasesByContainerId.values()),
                witnesses);
    }

    public synchronized void applyState(FenceState state) {
        witnesses = Witness.selectNewest(Stream.concat(witnesses.stream(), state.witnesses().stream()));
        if (!isOpen()) {
            clusterPhase =
                    state.phase() == Phase.UNCHECKED && hasReached(Phase.COMPARED) ? Phase.COMPARED : state.phase();
            awaitedContainerIds = state.awaitedContainerIds();
        }
    }

    synchronized boolean hasReached(Phase phase) {
        return clusterPhase.compareTo(phase) >= 0;
    }

    /** Empty until a leader has answered. */
    synchronized List<Integer> getAwaitedContainerIds() {
        return awaitedContainerIds;
    }

    /** {@code answered} is false once the container's check has timed out. */
    synchronized void setPhase(ObjectKeys keys, Phase phase, boolean answered) {
        if (answered) {
            unansweredContainerIds.remove(keys.getContainerId());
        } else {
            unansweredContainerIds.add(keys.getContainerId());
        }
        phasesByContainerId.put(
                keys.getContainerId(), new ContainerPhase(keys.getContainerId(), keys.getOwnerEpoch(), phase));
    }

    synchronized void removeContainer(ObjectKeys keys) {
        ContainerPhase latest = phasesByContainerId.get(keys.getContainerId());
        if (latest != null && latest.epoch() == keys.getOwnerEpoch()) {
            phasesByContainerId.remove(keys.getContainerId());
            unansweredContainerIds.remove(keys.getContainerId());
        }
    }

    synchronized List<Witness> getWitnesses(int bucketIndex) {
        return witnesses.stream()
                .filter(witness -> witness.bucketIndex() == bucketIndex)
                .toList();
    }

    /** Returns {@link Witness#startMicros} for an upload that starts at {@code timeMicros}, also after a clock was set back. */
    synchronized long getUploadStartMicros(int bucketIndex, long timeMicros) {
        return getWitnesses(bucketIndex).stream()
                .mapToLong(witness -> witness.endMicros() + 1)
                .reduce(timeMicros, Math::max);
    }

    synchronized void addWitness(Witness witness) {
        witnesses = Witness.selectNewest(Stream.concat(witnesses.stream(), Stream.of(witness)));
    }
}
