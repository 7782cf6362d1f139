package io.tierstream.chunk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.transcoding.PageSequences;
import io.tierstream.chunk.transcoding.TemplateTranscoder;
import io.tierstream.compression.RowCompressor;
import io.tierstream.compression.SequenceCompressor;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compresses pages with zstd where that saves space. It owns native memory until it is closed. Not thread-safe. */
final class PageCompressor implements AutoCloseable {
    private static final int MIN_INPUT_BYTES = 128;

    /** A compressed page is kept if it is smaller by at least the input length divided by this. */
    private static final int MIN_SAVING_DIVISOR = 16;

    private static final int SAMPLE_RANGE_COUNT = 16;
    private static final int SAMPLE_RANGE_BYTES = 256;

    /** A shorter payload is compressed without sampling. */
    private static final int MIN_SAMPLED_BYTES = 2 * SAMPLE_RANGE_COUNT * SAMPLE_RANGE_BYTES;

    /** A shorter page has too few rows for the row match finder to repay its set-up. */
    private static final int MIN_ROWS_PAGE_BYTES = 16 << 10;

    // A trial compresses a page with each parser, and the best one compresses the following pages.
    // The next trial comes early if the compression ratio changes by the factor below, or with the first page that can
    // be transcoded.
    private static final int MIN_PAGES_PER_TRIAL = 32;
    private static final int MAX_PAGES_PER_TRIAL = 1024;
    private static final double RATIO_CHANGE_FACTOR = 1.4;

    /** Transcoding needs neither decoding nor a search, and the sizes of two parsers differ by about this much from page to page. */
    private static final double MAX_TRANSCODING_FACTOR = 1.005;

    private final ByteBuf matchless = Unpooled.buffer(0);
    private final ByteBuf sample = Unpooled.buffer(0);
    private final ByteBuf compressed = Unpooled.buffer(0);

    /** For short and for long inputs, since zstd allocates a context's memory again if it stays too large. */
    private final @Nullable ZstdCompressCtx[] contexts = new ZstdCompressCtx[2];

    private final SequenceCompressor sequenceCompressor = new SequenceCompressor();
    private final RowCompressor rowCompressor = new RowCompressor(sequenceCompressor);
    private final TemplateTranscoder transcoder = new TemplateTranscoder();
    private int pageCountSinceTrial = MAX_PAGES_PER_TRIAL;
    private double trialRatio;
    private boolean ratioChanged;
    private boolean trialHadTemplates;
    private boolean transcodingPreferred;

    /** For the pages that are not transcoded. */
    private Parser preferredParser = Parser.ZSTD_LEVEL_1;

    /** The searches for a page's matches. Which of zstd's fast settings is best differs by 3 to 8% between real data sets. */
    private enum Parser {
        ZSTD_LEVEL_1(1, 0),
        /** The minimum match length of level 1 for inputs that are longer than a page. */
        ZSTD_LONG_MATCHES(1, 7),
        ZSTD_LEVEL_2(2, 0),
        ROW_SEARCH(0, 0);

        private final int level;

        /** 0 for the default of the level. */
        private final int minMatchBytes;

        Parser(int level, int minMatchBytes) {
            this.level = level;
            this.minMatchBytes = minMatchBytes;
        }
    }

    /** Makes the following results independent of the earlier pages. */
    void forgetTrial() {
        pageCountSinceTrial = MAX_PAGES_PER_TRIAL;
        preferredParser = Parser.ZSTD_LEVEL_1;
    }

    /** The row compressor holds the longest input and its output too. */
    long estimateBufferBytes() {
        return 4L * compressed.capacity();
    }

    /** Returns whether compressing a sample shows that {@code payload} is not worth compressing. */
    boolean isIncompressible(PagePayload payload) {
        if (payload.length() < MIN_SAMPLED_BYTES || payload.values().isAnyPacked()) {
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
        return selectIfSmaller(compressWithZstd(input), inputLength);
    }

    /**
     * Does what {@link #tryCompress} does for {@code input} followed by {@code payload}, whose rows are in key order. If the result is null,
     * it has appended the payload to {@code input}, and otherwise it may have.
     */
    @Nullable
    ByteBuf tryCompressRows(ByteBuf input, PagePayload payload) {
        if (payload.length() < MIN_ROWS_PAGE_BYTES) {
            payload.unpackTo(input);
            return tryCompress(input);
        }
        int pageLength = input.writerIndex() + payload.length();
        boolean trial = ++pageCountSinceTrial >= (ratioChanged ? MIN_PAGES_PER_TRIAL : MAX_PAGES_PER_TRIAL);
        PageSequences sequences =
                trial || transcodingPreferred || !trialHadTemplates ? payload.transcodeValues(input, transcoder) : null;
        trial |= sequences != null && !trialHadTemplates;
        ByteBuf result = sequences == null ? null : compressSequences(sequences, pageLength);
        if (trial || result == null) {
            payload.unpackTo(input);
            if (trial) {
                trialHadTemplates = sequences != null;
                runTrial(input, result == null ? Integer.MAX_VALUE : result.writerIndex());
            }
            result = sequences != null && result != null && transcodingPreferred
                    ? Objects.requireNonNull(compressSequences(sequences, pageLength))
                    : compressPage(input, preferredParser);
        }
        double ratio = (double) result.writerIndex() / pageLength;
        trialRatio = trial ? ratio : trialRatio;
        ratioChanged = ratio > trialRatio * RATIO_CHANGE_FACTOR || ratio < trialRatio / RATIO_CHANGE_FACTOR;
        return selectIfSmaller(result, pageLength);
    }

    private void runTrial(ByteBuf input, int transcodedLength) {
        int bestLength = Integer.MAX_VALUE;
        for (Parser parser : Parser.values()) {
            int length = compressPage(input, parser).writerIndex();
            if (length < bestLength) {
                bestLength = length;
                preferredParser = parser;
            }
        }
        transcodingPreferred = transcodedLength <= bestLength * MAX_TRANSCODING_FACTOR;
        pageCountSinceTrial = 0;
    }

    private ByteBuf compressPage(ByteBuf input, Parser parser) {
        return parser == Parser.ROW_SEARCH ? compressWithRowCompressor(input, true) : compressWithZstd(input, parser);
    }

    /** Returns null if that saves too little. */
    private @Nullable ByteBuf compressSequences(PageSequences sequences, int pageLength) {
        compressed.clear().ensureWritable((int) Zstd.compressBound(pageLength));
        int length = sequences.compressTo(sequenceCompressor, compressed.array());
        return length < 0 ? null : selectIfSmaller(compressed.writerIndex(length), pageLength);
    }

    @Override
    public void close() {
        Arrays.stream(contexts).filter(Objects::nonNull).forEach(ZstdCompressCtx::close);
        sequenceCompressor.close();
    }

    private static @Nullable ByteBuf selectIfSmaller(ByteBuf result, int inputLength) {
        return result.writerIndex() <= inputLength - inputLength / MIN_SAVING_DIVISOR ? result : null;
    }

    /** Like {@link #tryCompress}, but also when that saves nothing. */
    ByteBuf compressWithZstd(ByteBuf input) {
        return compressWithZstd(input, Parser.ZSTD_LEVEL_1);
    }

    /** Like {@link #compressWithZstd}, for bytes of a small alphabet, whose matches may be chance and cost more than they save. */
    ByteBuf compressSymbols(ByteBuf input) {
        matchless.clear().writeBytes(compressWithRowCompressor(input, false));
        return compressWithZstd(input).writerIndex() < matchless.writerIndex() ? compressed : matchless;
    }

    private ByteBuf compressWithZstd(ByteBuf input, Parser parser) {
        int contextIndex = input.writerIndex() < MIN_ROWS_PAGE_BYTES ? 0 : 1;
        ZstdCompressCtx context = Objects.requireNonNullElseGet(contexts[contextIndex], ZstdCompressCtx::new);
        contexts[contextIndex] = context;
        context.setLevel(parser.level).setMinMatch(parser.minMatchBytes);
        int inputLength = input.writerIndex();
        compressed.clear().ensureWritable((int) Zstd.compressBound(inputLength));
        return compressed.writerIndex(
                context.compressByteArray(compressed.array(), 0, compressed.capacity(), input.array(), 0, inputLength));
    }

    private ByteBuf compressWithRowCompressor(ByteBuf input, boolean searching) {
        compressed.clear().ensureWritable((int) Zstd.compressBound(input.writerIndex()));
        return compressed.writerIndex(
                rowCompressor.compressBytes(input.array(), input.writerIndex(), searching, compressed.array()));
    }
}
