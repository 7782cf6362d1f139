package io.tierstream.controller.scaling;

import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Divides each stream's rate quota among the containers, from their latest load reports. A container gets its measured
 * rate plus an equal part of what is unused or overdrawn, and never less than an equal part of the quota. Not thread-safe.
 */
final class QuotaAllocator {
    private final LongUnaryOperator quotaFinder;
    private final Map<Integer, Map<Long, Double>> ratesByContainer = new TreeMap<>();

    /** {@code quotaFinder} maps a stream id to its quota, or to 0. */
    QuotaAllocator(LongUnaryOperator quotaFinder) {
        this.quotaFinder = quotaFinder;
    }

    void recordReport(int containerId, LoadReport report) {
        Map<Long, Double> rates = new TreeMap<>();
        for (SegmentLoad load : report.segments()) {
            if (quotaFinder.applyAsLong(load.streamId()) > 0) {
                double batchBytes = (double) (load.byteCount() + load.eventCount() * Long.BYTES);
                rates.merge(
                        load.streamId(), batchBytes * 1e9 / (double) Math.max(report.intervalNanos(), 1), Double::sum);
            }
        }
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
