package io.tierstream.chunk.shredding;

/** What an entry of an integer column is expected to be. The ordinals are stored. */
enum Predictor {
    ZERO(0, 0),
    PREVIOUS(-1, 0),
    /** The previous entry plus its difference from the one before, if both are of the key. */
    LINEAR(-1, -1);

    final long valueMask;
    final long slopeMask;

    Predictor(long valueMask, long slopeMask) {
        this.valueMask = valueMask;
        this.slopeMask = slopeMask;
    }
}
