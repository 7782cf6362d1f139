package io.tierstream.controller.membership;

import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses container owners for one set of members, in proportion to the capacity of the stores that are up. */
final class ContainerPlanner {
    private final Collection<Member> members;
    private final List<Ownership> containers;
    private final Map<Integer, Store> stores = new TreeMap<>();

    record Store(NodeInfo node, List<Integer> containerIds) {
        /** Returns the containers per unit of capacity after adding {@code delta} containers. */
        double getUtilization(int delta) {
            return (double) (containerIds.size() + delta) / node.containerCapacity();
        }

        int countSegments(IntUnaryOperator segmentCounts) {
            return containerIds.stream().mapToInt(segmentCounts::applyAsInt).sum();
        }
    }

    /** Stores on probation get containers only if no other store is up. */
    ContainerPlanner(Collection<Member> members, List<Ownership> containers, IntPredicate isOnProbation) {
        this.members = members;
        this.containers = containers;
        for (Member member : members) {
            if (member.state() == NodeState.UP && member.node().roles().contains(Role.STORE)) {
                stores.put(member.node().nodeId(), new Store(member.node(), new ArrayList<>()));
            }
        }
        if (!stores.keySet().stream().allMatch(isOnProbation::test)) {
            stores.keySet().removeIf(isOnProbation::test);
        }
        for (Ownership container : containers) {
            Store owner = stores.get(container.nodeId());
            if (owner != null) {
                owner.containerIds.add(container.containerId());
            }
        }
    }

    /**
     * Assigns the containers that are new or have lost their owner. A store that restarted before its failure was noticed
     * keeps its containers, under new epochs. With no store up nothing changes, since the last owner may still run.
     */
    List<Assignment> planRequiredAssignments(
            Predicate<Ownership> isUnreachable, IntToDoubleFunction containerLoads, IntToDoubleFunction storeWeights) {
        int totalCapacity = members.stream()
                .filter(member -> member.state() != NodeState.LOST
                        && member.node().roles().contains(Role.STORE))
                .mapToInt(member -> member.node().containerCapacity())
                .sum();
        int containerCount = stores.isEmpty() ? 0 : Math.max(containers.size(), totalCapacity);
        List<Assignment> assignments = new ArrayList<>();
        List<Integer> orphanIds = new ArrayList<>();
        for (int containerId = 0; containerId < containerCount; containerId++) {
            Ownership ownership = containerId < containers.size() ? containers.get(containerId) : null;
            Store owner = ownership == null ? null : stores.get(ownership.nodeId());
            if (ownership == null || (owner == null && !isUnreachable.test(ownership))) {
                orphanIds.add(containerId);
            } else if (owner != null && owner.node.incarnation() != ownership.incarnation()) {
                assignments.add(new Assignment(containerId, owner.node.nodeId()));
            }
        }
        double meanUtilization = (double) containerCount
                / stores.values().stream()
                        .mapToInt(store -> store.node.containerCapacity())
                        .sum();
        orphanIds.sort(Comparator.comparingDouble(containerId -> -containerLoads.applyAsDouble(containerId)));
        for (int containerId : orphanIds) {
            Store owner = chooseOwner(containerId, meanUtilization, containerLoads, storeWeights);
            owner.containerIds.add(containerId);
            assignments.add(new Assignment(containerId, owner.node.nodeId()));
        }
        assignments.sort(Comparator.comparingInt(Assignment::containerId));
        return assignments;
    }

    /** A container with load goes to the store with the most spare capacity, among those that have less than their share of containers. */
    private Store chooseOwner(
            int containerId,
            double meanUtilization,
            IntToDoubleFunction containerLoads,
            IntToDoubleFunction storeWeights) {
        double load = containerLoads.applyAsDouble(containerId);
        Comparator<Store> byCount = Comparator.comparingDouble(store -> store.getUtilization(1));
        Comparator<Store> byLoad = Comparator.<Store, Boolean>comparing(
                        store -> store.getUtilization(0) >= meanUtilization)
                .thenComparingDouble(store -> (load
                                + store.containerIds.stream()
                                        .mapToDouble(containerLoads::applyAsDouble)
                                        .sum())
                        / (storeWeights.applyAsDouble(store.node.nodeId()) * store.node.containerCapacity()));
        return Collections.min(stores.values(), load > 0 ? byLoad.thenComparing(byCount) : byCount);
    }

    /** Returns the stores between which a move would improve the balance, or null. The target satisfies {@code isStable}. */
    @Nullable
    Imbalance findImbalance(Predicate<NodeInfo> isStable) {
        Store target = stores.values().stream()
                .filter(store -> isStable.test(store.node))
                .min(Comparator.comparingDouble(store -> store.getUtilization(1)))
                .orElse(null);
        if (target == null) {
            return null;
        }
        Store source = Collections.max(stores.values(), Comparator.comparingDouble(store -> store.getUtilization(0)));
        return target.getUtilization(1) < source.getUtilization(0) ? new Imbalance(source, target) : null;
    }

    record Imbalance(Store source, Store target) {
        /** Load is packed into few containers, so this moves the one that best evens out the two stores' segments. */
        Assignment planMove(IntUnaryOperator segmentCounts) {
            int difference = source.countSegments(segmentCounts) - target.countSegments(segmentCounts);
            int containerId = Collections.min(
                    source.containerIds.reversed(),
                    Comparator.<Integer>comparingInt(id -> Math.abs(difference - 2 * segmentCounts.applyAsInt(id)))
                            .thenComparingInt(segmentCounts::applyAsInt));
            return new Assignment(containerId, target.node.nodeId());
        }
    }
}
