package io.tierstream.compression;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.lwjgl.util.zstd.Zstd;
import org.lwjgl.util.zstd.ZstdErrors;
import org.lwjgl.util.zstd.ZstdX;

/**
 * Writes standard zstd frames from given sequences, with the entropy coding of the zstd library. Nothing verifies the sequences, so a wrong
 * one makes a wrong frame. It owns native memory until it is closed. Not thread-safe.
 */
public final class SequenceCompressor implements AutoCloseable {
    /** The greatest offset of a match is 2 to this power. */
    private static final int WINDOW_LOG = 20;

    /** The least that zstd accepts. It clears its tables for each frame, although it searches nothing here. */
    private static final int TABLE_LOG = 6;

    /** zstd may read this far beyond the literals. */
    private static final int PADDING_BYTES = 8;

    private final long context;

    /** The sequences, the input and the output. */
    private MemorySegment scratch = MemorySegment.NULL;

    private long inputOffset;
    private long outputOffset;

    public SequenceCompressor() {
        SequenceLibrary.loadLibrary();
        context = Zstd.ZSTD_createCCtx();
        if (context == 0) {
            throw new OutOfMemoryError("cannot allocate a zstd context");
        }
        setParameter(Zstd.ZSTD_c_compressionLevel, 1);
        setParameter(Zstd.ZSTD_c_windowLog, WINDOW_LOG);
        setParameter(Zstd.ZSTD_c_hashLog, TABLE_LOG);
        setParameter(Zstd.ZSTD_c_minMatch, Sequences.MIN_MATCH_BYTES);
        setParameter(ZstdX.ZSTD_c_blockDelimiters, ZstdX.ZSTD_sf_explicitBlockDelimiters);
        setParameter(ZstdX.ZSTD_c_repcodeResolution, ZstdX.ZSTD_ps_enable);
    }

    /** Compresses the first {@code length} bytes of {@code input} into {@code output}, which must hold their compression bound. */
    int compressBytes(long[] sequences, int sequenceCount, byte[] input, int length, byte[] output) {
        long address = copyInput(sequences, sequenceCount, input, length, output.length);
        return copyOutput(
                ZstdX.nZSTD_compressSequences(
                        context,
                        address + outputOffset,
                        output.length,
                        address,
                        sequenceCount,
                        address + inputOffset,
                        length),
                output);
    }

    /**
     * Compresses {@code plainLength} bytes of which only the literals are given. {@code output} must hold their compression bound.
     *
     * @param sequences in the layout of {@link Sequences}
     * @return the length of the frame, or -1 if a block grows so much that zstd would need its plain bytes
     */
    public int compressLiterals(
            long[] sequences, int sequenceCount, byte[] literals, int literalCount, int plainLength, byte[] output) {
        long address = copyInput(sequences, sequenceCount, literals, literalCount, output.length);
        long result = ZstdX.nZSTD_compressSequencesAndLiterals(
                context,
                address + outputOffset,
                output.length,
                address,
                sequenceCount,
                address + inputOffset,
                literalCount,
                literalCount + PADDING_BYTES,
                plainLength);
        int errorCode = Zstd.ZSTD_getErrorCode(result);
        boolean grown = errorCode == ZstdErrors.ZSTD_error_cannotProduce_uncompressedBlock
                || errorCode == ZstdErrors.ZSTD_error_dstSize_tooSmall;
        return grown ? -1 : copyOutput(result, output);
    }

    @Override
    public void close() {
        Zstd.ZSTD_freeCCtx(context);
    }

    /** Starts a frame, and returns the address of the scratch space. */
    private long copyInput(long[] sequences, int sequenceCount, byte[] input, int length, int outputCapacity) {
        checkResult(Zstd.ZSTD_CCtx_reset(context, Zstd.ZSTD_reset_session_only));
        inputOffset = (long) sequenceCount * Sequences.SEQUENCE_BYTES;
        outputOffset = inputOffset + length + PADDING_BYTES;
        if (scratch.byteSize() < outputOffset + outputCapacity) {
            scratch = Arena.ofAuto().allocate(2 * Long.highestOneBit(outputOffset + outputCapacity), Long.BYTES);
        }
        MemorySegment.copy(sequences, 0, scratch, JAVA_LONG, 0, 2 * sequenceCount);
        MemorySegment.copy(input, 0, scratch, JAVA_BYTE, inputOffset, length);
        return scratch.address();
    }

    private int copyOutput(long result, byte[] output) {
        int length = (int) checkResult(result);
        MemorySegment.copy(scratch, JAVA_BYTE, outputOffset, output, 0, length);
        return length;
    }

    private void setParameter(int parameter, int value) {
        checkResult(Zstd.ZSTD_CCtx_setParameter(context, parameter, value));
    }

    private static long checkResult(long result) {
        if (Zstd.ZSTD_isError(result)) {
            throw new IllegalStateException("zstd failed: " + Zstd.ZSTD_getErrorName(result));
        }
        return result;
    }
}
