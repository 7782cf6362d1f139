package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.Placement.Store;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the load is steady. An imbalance then comes from the machines' varying speed, and may end before a move has paid
 * for itself; see {@code journal/bugs/balancer-never-settles.md}. Not thread-safe.
 */
final class LoadChangeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LoadChangeDetector.class);

    /** The time after a change in which the placement must converge. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long pollIntervalNanos;
    private List<List<ContainerLoad>> containersByStore = List.of();
    private long nanosSinceChange;

    LoadChangeDetector(long pollIntervalNanos) {
        this.pollIntervalNanos = pollIntervalNanos;
    }

    /** Called once per poll interval. A change of the containers' owners counts as one of the load. */
    void runRound(List<Store> stores) {
        boolean wasSteady = isSteady();
        List<List<ContainerLoad>> previous = containersByStore;
        containersByStore = stores.stream().map(Store::containers).toList();
        List<ContainerLoad> containers =
                containersByStore.stream().flatMap(List::stream).toList();
        double meanLoad = ContainerLoad.computeSum(containers, ContainerLoad::getLoad)
                / Math.max(1, stores.stream().mapToInt(Store::countActive).sum());
        double tolerance = Math.max(ContainerDemand.MIN_LOAD, meanLoad * (Placement.MAX_IMBALANCE_RATIO - 1));
        boolean loadChanged = containers.stream().anyMatch(container -> container.computeLoadChange() > tolerance);
        nanosSinceChange += pollIntervalNanos;
        if (loadChanged || !containersByStore.equals(previous)) {
            containers.forEach(ContainerLoad::resetLoadChange);
            nanosSinceChange = 0;
        }
        if (wasSteady != isSteady()) {
            // The end of a ramp may have stayed just below the tolerance, where noise would later exceed it.
            containers.forEach(ContainerLoad::resetLoadChange);
            LOG.info(
                    "{}: meanContainerMegabytesPerSecond={}",
                    isSteady() ? "The load is steady" : loadChanged ? "The load has changed" : "Containers have moved",
                    Math.round(meanLoad / 1e6));
        }
    }

    boolean isSteady() {
        return nanosSinceChange >= SETTLING_NANOS;
    }
}
