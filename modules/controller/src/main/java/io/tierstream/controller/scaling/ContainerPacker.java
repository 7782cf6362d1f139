package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.ContainerLoad.Use;
import io.tierstream.controller.scaling.Placement.Store;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Selects the containers of the cluster that receive load: as many as the {@link ContainerDemand}, evenly over the stores. Not thread-safe. */
final class ContainerPacker {
    /** A container that uses this part of a core is worth emptying, however few its bytes. */
    private static final int MIN_CPU_PERCENT = 10;

    /** A loop below this use of a core can take more, whatever the others use. */
    private static final int SPARE_CPU_PERCENT = 60;

    private static final double MIN_EFFICIENCY = 0.25;
    private static final double EFFICIENCY_RISE_PER_ROUND = 0.01;

    private static final double MIN_EXCHANGE_GAIN = 1.25;

    /** The count comes before the weight: a second container on a healthy store adds packets to a link that may be full. */
    private static final Comparator<Store> BY_FILL =
            Comparator.comparingInt(Store::countActive).thenComparingDouble(store -> -store.weight());

    /** Up to this growth of the active containers or their stores, the others gain too little from a prompt move. */
    private static final double MAX_SMALL_GROWTH_RATIO = 1.2;

    private final ContainerDemand demand;

    /** The active containers of the stores that were not slow in the previous round, and the stores that had any. */
    private int previousContainerCount;

    private int previousStoreCount;

    /** The containers that a round has activated. */
    enum Activation {
        NONE,
        FEW,
        /** The active containers or their stores have grown by more than {@link #MAX_SMALL_GROWTH_RATIO}, or such a store still recovers. */
        MANY
    }

    ContainerPacker(long pollIntervalNanos) {
        this.demand = new ContainerDemand(pollIntervalNanos);
    }

    /** Adapts the active containers of {@code stores}, which is not empty. Under a {@code steady} load, only a slow store is replaced. */
    Activation runRound(List<Store> stores, boolean steady) {
        for (Store store : stores) {
            store.readyContainers().forEach(ContainerPacker::updateUse);
        }
        List<ContainerLoad> active = listActive(stores);
        updateEfficiencies(active);
        int count = demand.computeCount(stores, active, steady);
        for (Store store : stores) {
            if (store.weight() == 0) {
                store.containers().forEach(container -> container.use = Use.DRAINING);
            }
        }
        int activeCount = listActive(stores).size();
        // Only a store without load replaces one of weight 0. A second container would double a loaded store's share.
        int usableStoreCount = (int) stores.stream()
                .filter(store -> store.countActive() > 0 || store.canActivate())
                .count();
        count = Math.max(count - (active.size() - activeCount), Math.min(count, usableStoreCount));
        for (; activeCount > count; activeCount--) {
            drainContainer(findFullestStore(stores));
        }
        boolean activated = false;
        for (List<Store> targets = listTargets(stores); !targets.isEmpty(); targets = listTargets(stores)) {
            Store target = Collections.min(targets, BY_FILL);
            Store source = findFullestStore(stores);
            if (activeCount < count) {
                activeCount++;
            } else if (isWorthExchange(source, target, steady)) {
                drainContainer(source);
            } else {
                break;
            }
            activateContainer(target);
            activated = true;
        }
        boolean grown = detectLargeGrowth(stores);
        boolean recovered = detectRecoveryStep(stores, steady);
        // As for an added store, the others gain too little from the recovery of one of many.
        if (grown || (recovered && previousStoreCount > (previousStoreCount - 1) * MAX_SMALL_GROWTH_RATIO)) {
            return Activation.MANY;
        }
        return activated ? Activation.FEW : Activation.NONE;
    }

    /**
     * Returns whether the weight of a store that has lost load has risen by another step. A recovery can take minutes, and has few
     * steps. A weight that only varies has none, since the load does not follow its fall.
     */
    private static boolean detectRecoveryStep(List<Store> stores, boolean steady) {
        boolean risen = false;
        for (Store store : stores) {
            for (ContainerLoad container : store.containers()) {
                double stepWeight = Math.min(1, container.balancedWeight * Placement.MAX_IMBALANCE_RATIO);
                if (!steady || store.isSlow() || container.use != Use.ACTIVE) {
                    container.balancedWeight = store.weight();
                } else if (container.balancedWeight < 1 && store.weight() >= stepWeight) {
                    container.balancedWeight = store.weight();
                    risen = true;
                }
            }
        }
        return risen;
    }

    /** Compares with the previous round. A store that has ceased to be slow counts as added, since its load has left. */
    private boolean detectLargeGrowth(List<Store> stores) {
        int[] activeCounts = stores.stream()
                .filter(store -> !store.isSlow())
                .mapToInt(Store::countActive)
                .filter(count -> count > 0)
                .toArray();
        int containerCount = Arrays.stream(activeCounts).sum();
        boolean large = containerCount > previousContainerCount * MAX_SMALL_GROWTH_RATIO
                || activeCounts.length > previousStoreCount * MAX_SMALL_GROWTH_RATIO;
        previousContainerCount = containerCount;
        previousStoreCount = activeCounts.length;
        return large;
    }

    /** Load also arrives without a decision: in new streams, in idle segments, and under an earlier leader. */
    private static void updateUse(ContainerLoad container) {
        if (container.getLoadedSegments().isEmpty()) {
            container.use = container.use == Use.DRAINING ? Use.SPARE : container.use;
        } else if (container.use == Use.SPARE
                && container.storeWeight > 0
                && (container.getLoad() >= ContainerDemand.MIN_LOAD
                        || container.averageCpuPercent >= MIN_CPU_PERCENT)) {
            container.use = Use.ACTIVE;
        }
    }

    /**
     * Streams differ in their cost for each byte, and machines in their speed, so a loop can be full at an equal share. Only then is
     * its CPU a measure of its capacity: one with spare time uses it for smaller batches.
     */
    private static void updateEfficiencies(List<ContainerLoad> active) {
        double meanCpuPercent =
                ContainerLoad.computeSum(active, container -> container.averageCpuPercent) / active.size();
        double meanLoad = ContainerLoad.computeSum(active, container -> container.averageAcceptedLoad) / active.size();
        for (ContainerLoad container : active) {
            double cpuRatio = container.averageCpuPercent / meanCpuPercent;
            if (container.averageCpuPercent >= ContainerDemand.GROWN_CPU_PERCENT
                    && cpuRatio > Placement.MAX_IMBALANCE_RATIO
                    && meanLoad > 0) {
                container.relativeEfficiency = Math.clamp(
                        container.averageAcceptedLoad / meanLoad / cpuRatio,
                        MIN_EFFICIENCY,
                        container.relativeEfficiency);
            } else if (container.averageCpuPercent < Math.max(meanCpuPercent, SPARE_CPU_PERCENT)) {
                container.relativeEfficiency = Math.min(1, container.relativeEfficiency + EFFICIENCY_RISE_PER_ROUND);
            }
        }
    }

    private static List<ContainerLoad> listActive(List<Store> stores) {
        return stores.stream()
                .flatMap(store -> store.containers().stream())
                .filter(container -> container.use == Use.ACTIVE)
                .toList();
    }

    private static List<Store> listTargets(List<Store> stores) {
        return stores.stream().filter(Store::canActivate).toList();
    }

    /** Among equals, returns a store with little load, or else the last, so that those that were activated first keep running. */
    private static Store findFullestStore(List<Store> stores) {
        double maxLoad = stores.stream().mapToDouble(Store::getLoad).max().orElseThrow();
        return Collections.max(stores.reversed(), BY_FILL.thenComparing(store -> store.getLoad() < maxLoad / 2));
    }

    private static boolean isWorthExchange(Store source, Store target, boolean steady) {
        int difference = source.countActive() - target.countActive();
        return difference > 1
                || (difference == 1
                        && (!steady || source.isSlow())
                        && target.weight() > source.weight() * MIN_EXCHANGE_GAIN);
    }

    private static void activateContainer(Store store) {
        ContainerLoad container = store.readyContainers().stream()
                .filter(candidate -> candidate.use != Use.ACTIVE)
                .max(Comparator.comparingDouble(ContainerLoad::getLoad))
                .orElseThrow();
        container.use = Use.ACTIVE;
        container.relativeEfficiency = 1;
    }

    private static void drainContainer(Store store) {
        ContainerLoad container = store.containers().stream()
                .filter(candidate -> candidate.use == Use.ACTIVE)
                .min(Comparator.comparingDouble(ContainerLoad::getLoad))
                .orElseThrow();
        container.use = Use.DRAINING;
    }
}
