package io.tierstream.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Admits the reports whose memory grows with the segments of a stream. A request that waits holds no layout. */
final class StreamReports {
    /** An estimate for a segment's layout entry, tail, JSON object and text. */
    private static final long HEAP_BYTES_PER_SEGMENT = 2 << 10;

    /** An estimate for the tail of a segment, while a lineage is followed. */
    static final long HEAP_BYTES_PER_TAIL = 512;

    private static final long SMALL_REPORT_BYTES = 256 << 10;

    private StreamReports() {}

    /** @param followsLineage whether the report also visits sealed segments */
    static void sendReport(
            Exchange exchange,
            String streamName,
            boolean followsLineage,
            Supplier<CompletableFuture<Map<String, Object>>> report) {
        HttpLoop loop = exchange.getLoop();
        ClusterClient cluster = exchange.getClients().getCluster().createTopicScope(); // A prefix topic has groups.
        loop.getSmallReports()
                .submitReport(
                        exchange,
                        SMALL_REPORT_BYTES,
                        () -> cluster.fetchLayout(streamName, false)
                                .thenApply(layout -> estimateBytes(layout, followsLineage)),
                        byteCount -> (byteCount > SMALL_REPORT_BYTES ? loop.getLargeReports() : loop.getSmallReports())
                                .submitReport(
                                        exchange,
                                        Math.max(byteCount, SMALL_REPORT_BYTES),
                                        report,
                                        fields -> exchange.sendJson(HttpResponseStatus.OK, fields)));
    }

    private static long estimateBytes(Layout layout, boolean followsLineage) {
        return layout.segments().size() * HEAP_BYTES_PER_SEGMENT
                + (followsLineage && layout.epoch() > 0 ? LineageReport.MAX_SEGMENT_COUNT * HEAP_BYTES_PER_TAIL : 0);
    }
}
