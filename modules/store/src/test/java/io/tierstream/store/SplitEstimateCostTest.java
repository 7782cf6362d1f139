package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.SegmentMessage.EstimateSplit;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitEstimateCostTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 1000;
    private static final int SLICES_PER_SEGMENT = 25;

    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(1L << 30).withCatalog(CONFIG.catalog());
    }

    /** One scale request asks for up to 10,000 estimates, and each must be answered within 2 s. */
    @Test
    void anEstimateTakesNoLongerWhileManySlicesWaitForTheIndex() {
        SegmentInfo[] segments = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(index -> new SegmentInfo(100 + index, KeyRange.ALL, 0))
                .toArray(SegmentInfo[]::new);
        createSegments(STREAM, true, segments);
        long initialNanos = measureEstimateCpuNanos();
        for (int sliceIndex = 0; sliceIndex < SLICES_PER_SEGMENT; sliceIndex++) {
            TestConnection writer = connect().openWriter(new WriterSession("writer" + sliceIndex, 1, false));
            for (SegmentInfo segment : segments) {
                assertThat(writer.append(segment.segmentId(), "a:0")).isNull();
            }
            flushStream();
        }

        assertThat(measureEstimateCpuNanos()).isLessThan(4 * initialNanos);
    }

    /** The fastest batch has the least compilation and interference. */
    private long measureEstimateCpuNanos() {
        TestConnection connection = connect();
        long minNanos = Long.MAX_VALUE;
        for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int index = 0; index < 50; index++) {
                assertThat(connection.sendRequest(new EstimateSplit(ROOT, List.of(Bytes.ofUtf8("m")))))
                        .isInstanceOf(SplitEstimate.class);
            }
            minNanos = Math.min(minNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        }
        return minNanos;
    }
}
