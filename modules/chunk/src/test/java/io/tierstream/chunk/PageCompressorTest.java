package io.tierstream.chunk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PageCompressorTest {
    private static final int PAGE_BYTES = 64 << 10;
    private static final int PAGES_TO_ADAPT = 32;

    @Test
    void choosesTheMatchFinderAgainSoonAfterTheValuesChange() {
        Bytes randomBytes = SliceFixture.generateBytes(new Random(1), PAGE_BYTES, 256);
        var generator = new TelemetryGenerator(1);
        SliceFixture reports = SliceFixture.create(400, index -> null, index -> generator.generatePositionReport(0));

        try (var compressor = new PageCompressor();
                var freshCompressor = new PageCompressor()) {
            int bestLength = measurePage(freshCompressor, reports);
            assertThat(compressPage(compressor, SliceFixture.create(1, index -> null, index -> randomBytes)))
                    .isNull();
            for (int pageNumber = 1; pageNumber < PAGES_TO_ADAPT; pageNumber++) {
                assertThat(measurePage(compressor, reports)).isGreaterThan(bestLength);
            }

            assertThat(measurePage(compressor, reports)).isEqualTo(bestLength);
            assertThat(measurePage(compressor, reports)).isEqualTo(bestLength);
        }
    }

    private static int measurePage(PageCompressor compressor, SliceFixture page) {
        return requireNonNull(compressPage(compressor, page)).writerIndex();
    }

    private static ByteBuf compressPage(PageCompressor compressor, SliceFixture page) {
        try (var values = new EventValues()) {
            new SortedRows(values, compressor).loadSlice(page.createInput());
            int length = page.events().stream()
                    .mapToInt(event -> event.value().getLength())
                    .sum();
            return compressor.tryCompressRows(
                    Unpooled.buffer(), new PagePayload(values, 0, values.getRowCount(), length));
        }
    }
}
