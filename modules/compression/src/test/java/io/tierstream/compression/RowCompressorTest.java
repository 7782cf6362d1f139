package io.tierstream.compression;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowCompressorTest {
    private final Random random = new Random(1);

    @Test
    void writesFramesThatZstdDecodesToTheInput() {
        try (var sequenceCompressor = new SequenceCompressor()) {
            var compressor = new RowCompressor(sequenceCompressor);
            for (int trial = 0; trial < 3000; trial++) {
                int length = trial % 50 == 0
                        ? Sequences.MAX_BLOCK_BYTES * (1 + random.nextInt(3)) + random.nextInt(-30, 30)
                        : random.nextInt(1 << random.nextInt(15));
                byte[] input = generateRows(length);
                byte[] output = new byte[(int) Zstd.compressBound(length)];

                int outputLength = compressor.compressBytes(input, length, trial % 10 != 9, output);

                assertThat(Arrays.mismatch(Zstd.decompress(Arrays.copyOf(output, outputLength), length), input))
                        .as("first differing index in trial=%d", trial)
                        .isEqualTo(-1);
            }
        }
    }

    /** Each row copies the previous one, with changed, inserted and deleted bytes. */
    private byte[] generateRows(int length) {
        int alphabetSize = 1 << random.nextInt(9);
        int offset = 1 + random.nextInt(1 << random.nextInt(11));
        int changeInterval = 1 << random.nextInt(8);
        byte[] rows = new byte[length];
        for (int index = 0; index < length; index++) {
            boolean changed = random.nextInt(changeInterval) == 0;
            if (changed && random.nextInt(4) == 0) {
                offset = Math.max(1, offset + random.nextInt(-2, 3));
            }
            rows[index] = changed || index < offset ? (byte) random.nextInt(alphabetSize) : rows[index - offset];
        }
        return rows;
    }
}
