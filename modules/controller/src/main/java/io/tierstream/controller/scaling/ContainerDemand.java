package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.Placement.Store;
import io.tierstream.protocol.model.WorkReport.Delays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many containers the load needs. Every writer sends each loaded container its own requests, so the fewest that commit
 * in time cost the least CPU. The count grows within a second and shrinks cautiously; see {@code journal/container-packing.md}. Not
 * thread-safe.
 */
final class ContainerDemand {
    private static final Logger LOG = LoggerFactory.getLogger(ContainerDemand.class);

    /** A container is full at this many segments, since containers recover in parallel after a failure. */
    static final int MAX_SEGMENT_COUNT = 500;

    /** A loop is full at this use of a core. */
    static final int MAX_CPU_PERCENT = 85;

    /** The use of a core at which a growth aims. */
    static final int GROWN_CPU_PERCENT = 70;

    /** The use of a core that a shrink may cause if CPU is proportional to load. Most of it is spent for each request instead. */
    private static final int SHRUNK_CPU_PERCENT = 80;

    private static final long MAX_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(Delays.MAX_PROMPT_APPEND_MICROS);
    private static final long PREFERRED_DELAY_NANOS = MAX_DELAY_NANOS * 9 / 10;

    /**
     * The cost bytes that a store should have between arrival and commit. More form bursts on its link, whose queue shows in the slowest
     * appends long before the mean is late. A slower network so gets more stores for a load; see {@code journal/fleet-network.md}.
     */
    private static final double PREFERRED_UNCOMMITTED_BYTES = 640 << 10;

    private static final double MAX_UNCOMMITTED_BYTES = PREFERRED_UNCOMMITTED_BYTES * Placement.MAX_IMBALANCE_RATIO;

    /** Shorter commits have no queue on a link, whatever their bytes, and gain nothing from a store that must compile its code first. */
    private static final long MIN_QUEUEING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A failure then stalls only a part of the keys, and the stores that take over run compiled code. */
    private static final int MIN_STORE_COUNT = 3;

    /** A container with less than this load, in cost bytes per second, is not the cause of its delay. */
    static final double MIN_LOAD = 2_000_000;

    /** A rising use of CPU is extrapolated by about this time, which covers its detection and the moves. */
    private static final double FORECAST_NANOS = 1e9;

    private static final double MAX_FORECAST_RISE_PERCENT = 15;

    /** One round can be a pause of the collector or the disk. */
    private static final int BUSY_ROUNDS = 2;

    /** A stall of half a second can appear in three reports. */
    private static final int LATE_ROUNDS = 4;

    /** The time with spare capacity before containers are emptied. It quadruples whenever that has proved wrong. */
    private static final long MIN_SHRINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** It also applies under a steady load, where spare capacity may be a phase of the machines. */
    private static final long MAX_SHRINK_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A growth within this time after a shrink shows that the shrink was wrong. */
    private static final long SHRINK_TRIAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long pollIntervalNanos;

    /** Moving averages of the sum over the active containers, and of their median. */
    private double averageCpuPercent;

    private double averageDelayNanos;
    private int busyRoundCount;
    private int lateRoundCount;
    private long sparseNanos;
    private long shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;
    private long nanosSinceShrink = MAX_SHRINK_DELAY_NANOS;

    ContainerDemand(long pollIntervalNanos) {
        this.pollIntervalNanos = pollIntervalNanos;
    }

    /** Returns the next count of {@code active}, or 0 until a container has load. Called once per poll interval. */
    int computeCount(List<Store> stores, List<ContainerLoad> active, boolean steady) {
        int count = active.size();
        if (count == 0) {
            return 0;
        }
        double load = ContainerLoad.computeSum(active, ContainerLoad::getLoad);
        double cpuPercent = ContainerLoad.computeSum(active, container -> container.cpuPercent);
        long delayNanos = load > MIN_LOAD * count ? findMedianDelayNanos(active) : 0;
        double weight = SegmentHistory.computeWeight(pollIntervalNanos, FORECAST_NANOS);
        averageCpuPercent += (cpuPercent - averageCpuPercent) * weight;
        averageDelayNanos += (Math.min(delayNanos, 2 * MAX_DELAY_NANOS) - averageDelayNanos) * weight;
        nanosSinceShrink += pollIntervalNanos;

        long usableStoreCount =
                stores.stream().filter(store -> store.weight() > 0).count();
        int minCount = Math.max(
                (int) Math.min(MIN_STORE_COUNT, usableStoreCount),
                Math.ceilDiv(
                        (int) ContainerLoad.computeSum(active, ContainerLoad::getSegmentCount), MAX_SEGMENT_COUNT));
        double uncommittedBytes = load * averageDelayNanos / 1e9;
        boolean late = delayNanos > MAX_DELAY_NANOS
                || (delayNanos > MIN_QUEUEING_DELAY_NANOS && uncommittedBytes > MAX_UNCOMMITTED_BYTES * count);
        int nextCount = tryGrowth(stores, count, cpuPercent, late);
        if (nextCount == count) {
            nextCount = tryShrink(count, minCount, usableStoreCount, uncommittedBytes, steady);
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

    /** Returns a greater count if the loops have been full or the commits late for long enough, and otherwise {@code count}. */
    private int tryGrowth(List<Store> stores, int count, double cpuPercent, boolean late) {
        double forecastCpuPercent =
                cpuPercent + Math.clamp(cpuPercent - averageCpuPercent, 0, MAX_FORECAST_RISE_PERCENT * count);
        busyRoundCount = forecastCpuPercent > MAX_CPU_PERCENT * count ? busyRoundCount + 1 : 0;
        lateRoundCount = late ? lateRoundCount + 1 : 0;
        int grownCount = Math.max(
                busyRoundCount >= BUSY_ROUNDS ? (int) Math.ceil(forecastCpuPercent / GROWN_CPU_PERCENT) : count,
                lateRoundCount >= LATE_ROUNDS ? count + countReliefContainers(stores, count) : count);
        if (grownCount == count || stores.stream().noneMatch(Store::canActivate)) {
            return count;
        }
        busyRoundCount = 0;
        lateRoundCount = 0;
        sparseNanos = 0;
        if (nanosSinceShrink < SHRINK_TRIAL_NANOS) {
            shrinkDelayNanos = Math.min(4 * shrinkDelayNanos, MAX_SHRINK_DELAY_NANOS);
            nanosSinceShrink = SHRINK_TRIAL_NANOS;
        } else if (nanosSinceShrink > 2 * MAX_SHRINK_DELAY_NANOS) {
            shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;
        }
        return grownCount;
    }

    /** Returns a lower count if it has long sufficed, even with CPU and delay proportional to load, and otherwise {@code count}. */
    private int tryShrink(int count, int minCount, long storeCount, double uncommittedBytes, boolean steady) {
        double neededStoreCount = Math.max(
                count * averageDelayNanos / PREFERRED_DELAY_NANOS, uncommittedBytes / PREFERRED_UNCOMMITTED_BYTES);
        double neededCount = Math.max(
                Math.max(count / 2.0, averageCpuPercent / SHRUNK_CPU_PERCENT),
                Math.min(neededStoreCount, (double) storeCount));
        int shrunkCount = Math.max(minCount, (int) Math.ceil(neededCount));
        sparseNanos = shrunkCount < count ? sparseNanos + pollIntervalNanos : 0;
        if (sparseNanos < (steady ? MAX_SHRINK_DELAY_NANOS : shrinkDelayNanos)) {
            return count;
        }
        sparseNanos = 0;
        nanosSinceShrink = 0;
        return shrunkCount;
    }

    /**
     * Returns how many containers to add against late commits, whose offered load is unknown. Another store relieves the network, the
     * disk and the journal. Another loop of a loaded store shares them, and adds packets.
     */
    private static int countReliefContainers(List<Store> stores, int count) {
        return (int) stores.stream()
                .filter(store -> store.countActive() == 0 && store.canActivate())
                .limit(count)
                .count();
    }

    /**
     * The median leaves a single slow store to its weight. It is the lower one, since after a doubling, half of the stores are late
     * until they have compiled their code. A throttled container is late, however quickly it commits.
     */
    private static long findMedianDelayNanos(List<ContainerLoad> active) {
        return active.stream()
                .mapToLong(container -> Math.max(container.delayNanos, container.throttled ? 2 * MAX_DELAY_NANOS : 0))
                .sorted()
                .toArray()[(active.size() - 1) / 2];
    }
}
