package io.tierstream.chunk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Compresses pages with zstd where that saves space. It owns native memory until it is closed. Not thread-safe. */
final class PageCompressor implements AutoCloseable {
    private static final int LEVEL = 1;
    private static final int MIN_INPUT_BYTES = 128;

    /** A compressed page is kept if it is smaller by at least the input length divided by this. */
    private static final int MIN_SAVING_DIVISOR = 16;

    private static final int SAMPLE_RANGE_COUNT = 16;
    private static final int SAMPLE_RANGE_BYTES = 256;

    /** A shorter payload is compressed without sampling. */
    private static final int MIN_SAMPLED_BYTES = 2 * SAMPLE_RANGE_COUNT * SAMPLE_RANGE_BYTES;

    private final ByteBuf sample = Unpooled.buffer(0);
    private final ByteBuf compressed = Unpooled.buffer(0);
    private @Nullable ZstdCompressCtx context;

    /** Returns whether compressing a sample shows that {@code payload} is not worth compressing. */
    boolean isIncompressible(PagePayload payload) {
        if (payload.length() < MIN_SAMPLED_BYTES) {
            return false;
        }
        payload.writeSample(SAMPLE_RANGE_COUNT, SAMPLE_RANGE_BYTES, sample.clear());
        return tryCompress(sample) == null;
    }

    /**
     * Compresses the heap buffer {@code input} from index 0.
     *
     * @return a buffer that is valid until the next call, or null when compression saves too little
     */
    @Nullable
    ByteBuf tryCompress(ByteBuf input) {
        int inputLength = input.writerIndex();
        if (inputLength < MIN_INPUT_BYTES) {
            return null;
        }
        if (context == null) {
            context = new ZstdCompressCtx().setLevel(LEVEL);
        }
        compressed.clear().ensureWritable((int) Zstd.compressBound(inputLength));
        int length =
                context.compressByteArray(compressed.array(), 0, compressed.capacity(), input.array(), 0, inputLength);
        return length <= inputLength - inputLength / MIN_SAVING_DIVISOR ? compressed.writerIndex(length) : null;
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }
}
