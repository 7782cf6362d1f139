package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.ContainerLoad.Use;
import io.tierstream.controller.scaling.Placement.Store;
import io.tierstream.protocol.model.WorkReport.Delays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the containers of the cluster that receive load. Every writer sends each loaded container its own requests, so the
 * fewest that commit in time cost the least CPU. It adds containers within a second and removes them cautiously; see
 * {@code journal/container-packing.md}. Not thread-safe.
 */
final class ContainerPacker {
    private static final Logger LOG = LoggerFactory.getLogger(ContainerPacker.class);

    /** A container is full at this many segments, since containers recover in parallel after a failure. */
    static final int MAX_SEGMENT_COUNT = 500;

    /** A loop is full at this use of a core. */
    static final int MAX_CPU_PERCENT = 85;

    /** From this use of a core, a loop may be the cause of late commits. */
    static final int BUSY_CPU_PERCENT = 60;

    /** The use of a core at which a growth aims. */
    private static final int GROWN_CPU_PERCENT = 70;

    /** The use of a core that a shrink may cause if CPU is proportional to load. Most of it is spent for each request instead. */
    private static final int SHRUNK_CPU_PERCENT = 80;

    private static final long MAX_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(Delays.MAX_PROMPT_APPEND_MICROS);
    private static final long PREFERRED_DELAY_NANOS = MAX_DELAY_NANOS * 9 / 10;

    /** A failure then stalls only a part of the keys, and the stores that take over run compiled code. */
    private static final int MIN_STORE_COUNT = 3;

    /** A container with less than this load, in cost bytes per second, and this use of a core is neither spread nor emptied. */
    private static final double MIN_LOAD = 2_000_000;

    private static final int MIN_CPU_PERCENT = 10;

    /** A rising use of CPU is extrapolated by about this time, which covers its detection and the moves. */
    private static final double FORECAST_NANOS = 1e9;

    private static final double MAX_FORECAST_RISE_PERCENT = 15;
    private static final double MIN_EFFICIENCY = 0.25;
    private static final double EFFICIENCY_RISE_PER_ROUND = 0.01;

    /** One round can be a pause of the collector or the disk. */
    private static final int BUSY_ROUNDS = 2;

    private static final int LATE_ROUNDS = 3;

    /** The time with spare capacity before containers are emptied. It quadruples whenever that has proved wrong. */
    private static final long MIN_SHRINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long MAX_SHRINK_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A growth within this time after a shrink shows that the shrink was wrong. */
    private static final long SHRINK_TRIAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final double MIN_EXCHANGE_GAIN = 1.25;

    private final long pollIntervalNanos;

    /** Moving averages of the sum over the active containers, and of their median. */
    private double averageCpuPercent;

    private double averageDelayNanos;
    private int busyRoundCount;
    private int lateRoundCount;
    private long sparseNanos;
    private long shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;
    private long nanosSinceShrink = MAX_SHRINK_DELAY_NANOS;

    ContainerPacker(long pollIntervalNanos) {
        this.pollIntervalNanos = pollIntervalNanos;
    }

    /** Adapts the active containers of {@code stores}, which is not empty, and returns whether it has activated one. */
    boolean runRound(List<Store> stores) {
        for (Store store : stores) {
            store.readyContainers().forEach(ContainerPacker::updateUse);
        }
        List<ContainerLoad> active = listActive(stores);
        updateEfficiencies(active);
        int count = computeCount(stores, active);
        for (Store store : stores) {
            if (store.weight() == 0) {
                store.containers().forEach(container -> container.use = Use.DRAINING);
            }
        }
        int activeCount = listActive(stores).size();
        for (; activeCount > count; activeCount--) {
            drainContainer(findFullestStore(stores));
        }
        boolean activated = false;
        for (List<Store> targets = listTargets(stores); !targets.isEmpty(); targets = listTargets(stores)) {
            Store target = Collections.min(targets, Comparator.comparingDouble(store -> computeFill(store, 1)));
            Store source = findFullestStore(stores);
            if (activeCount < count) {
                activeCount++;
            } else if (computeFill(target, 1) * MIN_EXCHANGE_GAIN < computeFill(source, 0)) {
                drainContainer(source);
            } else {
                break;
            }
            activateContainer(target);
            activated = true;
        }
        return activated;
    }

    /** Load also arrives without a decision: in new streams, in idle segments, and under an earlier leader. */
    private static void updateUse(ContainerLoad container) {
        if (container.getLoadedSegments().isEmpty()) {
            container.use = container.use == Use.DRAINING ? Use.SPARE : container.use;
        } else if (container.use == Use.SPARE
                && container.storeWeight > 0
                && (container.getLoad() >= MIN_LOAD || container.averageCpuPercent >= MIN_CPU_PERCENT)) {
            container.use = Use.ACTIVE;
        }
    }

    /**
     * Streams differ in their cost for each byte, and machines in their speed, so a loop can be full at an equal share. Only then is
     * its CPU a measure of its capacity: one with spare time uses it for smaller batches.
     */
    private static void updateEfficiencies(List<ContainerLoad> active) {
        double meanCpuPercent = computeSum(active, container -> container.averageCpuPercent) / active.size();
        double meanLoad = computeSum(active, container -> container.averageAcceptedLoad) / active.size();
        for (ContainerLoad container : active) {
            double cpuRatio = container.averageCpuPercent / meanCpuPercent;
            if (container.averageCpuPercent >= GROWN_CPU_PERCENT
                    && cpuRatio > Placement.MAX_IMBALANCE_RATIO
                    && meanLoad > 0) {
                container.relativeEfficiency = Math.clamp(
                        container.averageAcceptedLoad / meanLoad / cpuRatio,
                        MIN_EFFICIENCY,
                        container.relativeEfficiency);
            } else if (container.averageCpuPercent < Math.max(meanCpuPercent, BUSY_CPU_PERCENT)) {
                container.relativeEfficiency = Math.min(1, container.relativeEfficiency + EFFICIENCY_RISE_PER_ROUND);
            }
        }
    }

    /** Returns the number of containers that the load needs. */
    private int computeCount(List<Store> stores, List<ContainerLoad> active) {
        int count = active.size();
        int minCount = Math.max(
                (int) Math.min(
                        MIN_STORE_COUNT,
                        stores.stream().filter(store -> store.weight() > 0).count()),
                Math.ceilDiv((int) computeSum(active, ContainerLoad::getSegmentCount), MAX_SEGMENT_COUNT));
        if (count == 0) {
            return 0;
        }
        double load = computeSum(active, ContainerLoad::getLoad);
        double cpuPercent = computeSum(active, container -> container.cpuPercent);
        long delayNanos = findMedianDelayNanos(active);
        double weight = SegmentHistory.computeWeight(pollIntervalNanos, FORECAST_NANOS);
        averageCpuPercent += (cpuPercent - averageCpuPercent) * weight;
        averageDelayNanos += (Math.min(delayNanos, 2 * MAX_DELAY_NANOS) - averageDelayNanos) * weight;
        double forecastCpuPercent =
                cpuPercent + Math.clamp(cpuPercent - averageCpuPercent, 0, MAX_FORECAST_RISE_PERCENT * count);
        boolean loaded = load > MIN_LOAD * count;
        busyRoundCount = forecastCpuPercent > MAX_CPU_PERCENT * count ? busyRoundCount + 1 : 0;
        lateRoundCount = loaded && delayNanos > MAX_DELAY_NANOS ? lateRoundCount + 1 : 0;
        int grownCount = Math.max(
                busyRoundCount >= BUSY_ROUNDS ? (int) Math.ceil(forecastCpuPercent / GROWN_CPU_PERCENT) : count,
                lateRoundCount >= LATE_ROUNDS ? count + countReliefContainers(stores, count, cpuPercent) : count);
        double neededCount = Math.max(
                Math.max(count / 2.0, averageCpuPercent / SHRUNK_CPU_PERCENT),
                loaded ? count * averageDelayNanos / PREFERRED_DELAY_NANOS : 0);
        int shrunkCount = Math.max(minCount, (int) Math.ceil(neededCount));
        sparseNanos = shrunkCount < count ? sparseNanos + pollIntervalNanos : 0;
        nanosSinceShrink += pollIntervalNanos;
        int nextCount = count;
        if (grownCount > count && !listTargets(stores).isEmpty()) {
            nextCount = grownCount;
            busyRoundCount = 0;
            lateRoundCount = 0;
            if (nanosSinceShrink < SHRINK_TRIAL_NANOS) {
                shrinkDelayNanos = Math.min(4 * shrinkDelayNanos, MAX_SHRINK_DELAY_NANOS);
                nanosSinceShrink = SHRINK_TRIAL_NANOS;
            } else if (nanosSinceShrink > 2 * MAX_SHRINK_DELAY_NANOS) {
                shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;
            }
        } else if (sparseNanos >= shrinkDelayNanos) {
            nextCount = shrunkCount;
            sparseNanos = 0;
            nanosSinceShrink = 0;
        }
        if (nextCount != count) {
            LOG.info(
                    "The load needs {} containers instead of {}: loadMegabytesPerSecond={} meanCpuPercent={} medianDelayMicros={}",
                    nextCount,
                    count,
                    Math.round(load / 1e6),
                    Math.round(cpuPercent / count),
                    TimeUnit.NANOSECONDS.toMicros(delayNanos));
        }
        LOG.debug("Active containers: {}", active);
        return Math.max(minCount, nextCount);
    }

    /**
     * Returns how many containers to add against late commits, whose cause and whose offered load are unknown. Another store
     * relieves the network, the disk and the journal; another loop of every store helps only if the loops are busy.
     */
    private static int countReliefContainers(List<Store> stores, int count, double cpuPercent) {
        int maxActiveCount = stores.stream().mapToInt(Store::countActive).max().orElseThrow();
        List<Store> targets = listTargets(stores);
        int unevenCount = (int) targets.stream()
                .filter(store -> store.countActive() < maxActiveCount)
                .count();
        if (unevenCount > 0) {
            return Math.min(count, unevenCount);
        }
        return cpuPercent >= BUSY_CPU_PERCENT * count ? targets.size() : 0;
    }

    /** The median leaves a single slow store to its weight. A throttled container is late, however quickly it commits. */
    private static long findMedianDelayNanos(List<ContainerLoad> active) {
        return active.stream()
                .mapToLong(container -> Math.max(container.delayNanos, container.throttled ? 2 * MAX_DELAY_NANOS : 0))
                .sorted()
                .toArray()[active.size() / 2];
    }

    private static List<ContainerLoad> listActive(List<Store> stores) {
        return stores.stream()
                .flatMap(store -> store.containers().stream())
                .filter(container -> container.use == Use.ACTIVE)
                .toList();
    }

    /** Returns the stores with a container that can be activated. */
    private static List<Store> listTargets(List<Store> stores) {
        return stores.stream()
                .filter(store -> store.weight() > 0
                        && store.countActive() < store.loopCount()
                        && store.readyContainers().stream().anyMatch(container -> container.use != Use.ACTIVE))
                .toList();
    }

    /** Among equals, returns a store with little load, or else the last, so that those that were activated first keep running. */
    private static Store findFullestStore(List<Store> stores) {
        double maxLoad = stores.stream().mapToDouble(Store::getLoad).max().orElseThrow();
        return Collections.max(
                stores.reversed(),
                Comparator.<Store>comparingDouble(store -> computeFill(store, 0))
                        .thenComparing(store -> store.getLoad() < maxLoad / 2));
    }

    private static double computeFill(Store store, int addedCount) {
        return store.weight() == 0 ? 0 : (store.countActive() + addedCount) / store.weight();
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

    private static double computeSum(List<ContainerLoad> containers, ToDoubleFunction<ContainerLoad> figure) {
        return containers.stream().mapToDouble(figure).sum();
    }
}
