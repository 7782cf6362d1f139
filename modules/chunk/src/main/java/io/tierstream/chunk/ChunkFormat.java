package io.tierstream.chunk;

/**
 * Constants that the writer and the reader share. Integers are big-endian here, and as Parquet specifies elsewhere.
 *
 * <pre>
 * chunk: "PAR1", slices, Parquet footer, footer length, "PAR1"
 * slice: "TSS", u8 version, the pages of each {@link Column} of the {@link ChunkSchema}, [{@link PageIndex}]
 * </pre>
 *
 * A slice of {@link #SHREDDED_VERSION} has no page index. The pages of its column {@code value} are followed by a section of {@link
 * io.tierstream.chunk.shredding.ValueShredder}, which rebuilds the values that are null there.
 *
 * Parquet readers locate pages through the footer, so they never see the bytes between the columns of a slice.
 */
final class ChunkFormat {
    static final int VERSION = 1;
    static final int SHREDDED_VERSION = 2;
    static final int PARQUET_MAGIC = 0x50415231;
    static final int SLICE_MAGIC = 0x545353;

    private ChunkFormat() {}
}
