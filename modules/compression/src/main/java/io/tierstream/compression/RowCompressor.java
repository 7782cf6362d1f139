package io.tierstream.compression;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.luben.zstd.SequenceProducer;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes standard zstd frames, with given {@link Sequences} or those of a {@link RowMatchFinder}, and the entropy coding of the zstd library.
 * It owns native memory until it is closed. Not thread-safe.
 */
@SuppressWarnings("restricted")
public final class RowCompressor implements AutoCloseable {
    /** The length of every block of a frame but the last, unless zstd chooses to split one. */
    public static final int BLOCK_BYTES = RowMatchFinder.MAX_BLOCK_BYTES;

    /** {@code ZSTD_SEQUENCE_PRODUCER_ERROR}, after which zstd fails the compression. */
    private static final long PRODUCER_ERROR = -1;

    private static final ThreadLocal<BlockParser> PARSERS = ThreadLocal.withInitial(BlockParser::new);
    private static final long PRODUCER_ADDRESS = createProducerStub();

    private final ZstdCompressCtx context = new ZstdCompressCtx()
            .setLevel(1)
            .setMinMatch(MatchScanner.MIN_MATCH_BYTES)
            .setSearchForExternalRepcodes(Zstd.ParamSwitch.ENABLE)
            .registerSequenceProducer(new Producer());

    /** The input followed by the output. zstd-jni pins heap arrays, and a thread must not run Java code meanwhile. */
    private MemorySegment scratch = MemorySegment.NULL;

    /**
     * Compresses the first {@code length} bytes of {@code input}. {@code output} must hold their compression bound.
     *
     * @param blocks the sequences of the first blocks, after which all bytes are literals; or null to search for matches
     */
    public int compressBytes(byte[] input, int length, @Nullable List<Sequences> blocks, byte[] output) {
        int outputCapacity = (int) Zstd.compressBound(length);
        long requiredBytes = (long) length + outputCapacity;
        if (scratch.byteSize() < requiredBytes) {
            scratch = Arena.ofAuto().allocate(2 * Long.highestOneBit(requiredBytes));
        }
        MemorySegment.copy(input, 0, scratch, JAVA_BYTE, 0, length);
        PARSERS.get().startFrame(scratch.address(), length, blocks);
        var buffer = scratch.asByteBuffer();
        int outputLength = context.compressDirectByteBuffer(buffer, length, outputCapacity, buffer, 0, length);
        MemorySegment.copy(scratch, JAVA_BYTE, length, output, 0, outputLength);
        return outputLength;
    }

    @Override
    public void close() {
        context.close();
    }

    /** Returns the address of a {@code ZSTD_sequenceProducer_F} that ignores its state, dictionary, level and window. */
    private static long createProducerStub() {
        FunctionDescriptor used = FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);
        FunctionDescriptor complete =
                used.insertArgumentLayouts(0, ADDRESS).appendArgumentLayouts(ADDRESS, JAVA_LONG, JAVA_INT, JAVA_LONG);
        try {
            MethodHandle producer =
                    MethodHandles.lookup().findStatic(RowCompressor.class, "produceSequences", used.toMethodType());
            MethodHandle adapted = MethodHandles.dropArgumentsToMatch(
                    producer, 0, complete.toMethodType().parameterList(), 1);
            return Linker.nativeLinker()
                    .upcallStub(adapted, complete, Arena.global())
                    .address();
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot find the sequence producer", exception);
        }
    }

    /** Called by zstd for each block. An exception must not unwind native frames, since that ends the process. */
    static long produceSequences(MemorySegment output, long maxSequenceCount, MemorySegment input, long length) {
        try {
            Sequences sequences = PARSERS.get().parseBlock(input.reinterpret(length));
            sequences.copyTo(output.reinterpret(maxSequenceCount * Sequences.SEQUENCE_BYTES));
            return sequences.getCount();
        } catch (RuntimeException exception) {
            return PRODUCER_ERROR;
        }
    }

    /** Supplies the sequences of the frame that its thread is compressing. */
    private static final class BlockParser {
        private final RowMatchFinder finder = new RowMatchFinder();
        private long inputAddress;
        private int inputLength;
        private @Nullable List<Sequences> blocks;

        void startFrame(long address, int length, @Nullable List<Sequences> knownBlocks) {
            inputAddress = address;
            inputLength = length;
            blocks = knownBlocks;
        }

        /** zstd compresses a whole input in place, so a block's address gives its index. An unexpected block is searched. */
        Sequences parseBlock(MemorySegment block) {
            int length = (int) block.byteSize();
            long index = block.address() - inputAddress;
            if (blocks != null && index / BLOCK_BYTES >= blocks.size()) {
                finder.getSequences().clear();
                finder.getSequences().addLastLiterals(length);
            } else if (blocks != null
                    && index >= 0
                    && index % BLOCK_BYTES == 0
                    && length == Math.min(BLOCK_BYTES, inputLength - index)) {
                return blocks.get((int) (index / BLOCK_BYTES));
            } else {
                MemorySegment.copy(block, JAVA_BYTE, 0, finder.getBlock(), 0, length);
                finder.findSequences(length);
            }
            return finder.getSequences();
        }
    }

    private static final class Producer implements SequenceProducer {
        @Override
        public long getFunctionPointer() {
            return PRODUCER_ADDRESS;
        }

        @Override
        public long createState() {
            return 0;
        }

        @Override
        public void freeState(long statePointer) {}
    }
}
