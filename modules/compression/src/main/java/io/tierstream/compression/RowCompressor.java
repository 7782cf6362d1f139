package io.tierstream.compression;

import static io.tierstream.compression.Sequences.MAX_BLOCK_BYTES;

/** Writes standard zstd frames with the matches of a {@link RowMatchFinder}. Not thread-safe. */
public final class RowCompressor {
    private final Sequences sequences = new Sequences();
    private final RowMatchFinder finder = new RowMatchFinder(sequences);
    private final SequenceCompressor compressor;

    /** Borrows {@code compressor}. */
    public RowCompressor(SequenceCompressor compressor) {
        this.compressor = compressor;
    }

    /**
     * Compresses the first {@code length} bytes of {@code input}. {@code output} must hold their compression bound.
     *
     * @param searching false to make every byte a literal
     */
    public int compressBytes(byte[] input, int length, boolean searching, byte[] output) {
        sequences.clear();
        for (int index = 0; index < length; index += MAX_BLOCK_BYTES) {
            int blockLength = Math.min(MAX_BLOCK_BYTES, length - index);
            if (searching) {
                finder.findSequences(input, index, blockLength);
            } else {
                sequences.addLastLiterals(blockLength);
            }
        }
        return compressor.compressBytes(sequences.getFields(), sequences.getCount(), input, length, output);
    }
}
