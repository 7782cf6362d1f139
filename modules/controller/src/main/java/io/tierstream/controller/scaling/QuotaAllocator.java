package io.tierstream.controller.scaling;

import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Divides each stream's rate quota among the containers, from their latest load reports. A container gets its measured
 * rate plus an equal part of what is unused or overdrawn, and never less than an equal part of the quota. Not thread-safe.
 */
final class QuotaAllocator {
    /** A container whose writers wait for the quota receives bursts. In a shorter time it can look idle, and lose its share. */
    private static final long MIN_MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private final LongUnaryOperator quotaFinder;
    private final Map<Integer, Measurement> measurementsByContainer = new TreeMap<>();
    private final Map<Integer, Map<Long, Double>> ratesByContainer = new TreeMap<>();

    /** The sum of a container's reports since its rates were last computed. */
    private static final class Measurement {
        final Map<Long, Long> bytesByStream = new TreeMap<>();
        long durationNanos;
    }

    /** {@code quotaFinder} maps a stream id to its quota, or to 0. */
    QuotaAllocator(LongUnaryOperator quotaFinder) {
        this.quotaFinder = quotaFinder;
    }

    void recordReport(int containerId, LoadReport report) {
        Measurement measurement = measurementsByContainer.computeIfAbsent(containerId, _ -> new Measurement());
        measurement.durationNanos += report.intervalNanos();
        for (SegmentLoad load : report.segments()) {
            if (quotaFinder.applyAsLong(load.streamId()) > 0) {
                measurement.bytesByStream.merge(
                        load.streamId(), load.byteCount() + load.eventCount() * Long.BYTES, Long::sum);
            }
        }
        if (measurement.durationNanos < MIN_MEASURED_NANOS) {
            return;
        }
        measurementsByContainer.remove(containerId);
        Map<Long, Double> rates = new TreeMap<>();
        measurement.bytesByStream.forEach((streamId, byteCount) ->
                rates.put(streamId, (double) byteCount * 1e9 / (double) measurement.durationNanos));
        ratesByContainer.put(containerId, rates);
    }

    /** Returns the shares of the streams that have load in other containers. */
    List<QuotaShare> computeShares(int containerId) {
        Map<Long, DoubleSummaryStatistics> othersByStream = new TreeMap<>();
        ratesByContainer.forEach((otherId, rates) -> {
            if (otherId != containerId) {
                rates.forEach((streamId, rate) -> othersByStream
                        .computeIfAbsent(streamId, _ -> new DoubleSummaryStatistics())
                        .accept(rate));
            }
        });
        List<QuotaShare> shares = new ArrayList<>();
        othersByStream.forEach((streamId, others) -> {
            double quota = (double) quotaFinder.applyAsLong(streamId);
            double ownRate =
                    ratesByContainer.getOrDefault(containerId, Map.of()).getOrDefault(streamId, 0.0);
            double containerCount = (double) (others.getCount() + 1);
            double share =
                    Math.max(quota / containerCount, ownRate + (quota - ownRate - others.getSum()) / containerCount);
            shares.add(new QuotaShare(streamId, (long) share));
        });
        return shares;
    }
}
