package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encoding of a payload with small events, in the journal and in pushes. Most of their blocks hold one event, whose headers and key
 * would take a quarter of the bytes. Numbers are varints, and differences are signed and from the previous block, or from 0.
 *
 * <pre>
 * i32 the length of the original payload
 * i32 the length of its blocks
 * for each block:
 *   segmentNumber * 8 + flags      segments are numbered as they occur in the payload
 *   of a new segment: the difference of its id from that of the last new one, and firstOffset
 *   with flag 1, the difference of appendTimeMicros; with flag 2, sessionNumber; with flag 4, eventCount, which is otherwise 1
 *   the difference of lastSequence
 *   for each record: u8 flags, the length of the key prefix that the segment's previous key shares, the length of the rest of the
 *   key, the length of what follows the key, and the bytes of those two. A new segment continues from the previous key of any.
 * the rest of the original payload
 * </pre>
 *
 * An instance expands one payload. It works on {@link ByteBuffer}s, whose accessors cost a fraction of Netty's.
 */
public final class CompactBlocks {
    public static final int HEADER_BYTES = 2 * Integer.BYTES;
    public static final int NEW_TIME = 1;
    public static final int NEW_SESSION = 2;
    public static final int EVENT_COUNT = 4;
    public static final int FLAG_BITS = 3;

    private static final int INITIAL_SEGMENT_COUNT = 32;

    private final ByteBuffer source;
    private final ByteBuffer target;

    // By segment number.
    private long[] segmentIds = new long[INITIAL_SEGMENT_COUNT];
    private long[] nextOffsets = new long[INITIAL_SEGMENT_COUNT];
    private int[] keyIndexes = new int[INITIAL_SEGMENT_COUNT];

    private int segmentCount;

    /** The index in {@link #target} of the key that the next one continues. */
    private int keyIndex;

    private CompactBlocks(ByteBuffer source, ByteBuffer target) {
        this.source = source;
        this.target = target;
    }

    public static int getOriginalLength(ByteBuf payload) {
        return payload.getInt(payload.readerIndex());
    }

    /**
     * Returns the original of an untrusted {@code payload}, which it borrows.
     *
     * @throws TierstreamException when the payload is malformed
     */
    public static ByteBuf expandPayload(ByteBuf payload) {
        int length = payload.readableBytes() < HEADER_BYTES ? -1 : getOriginalLength(payload);
        if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "compact blocks have originalLength=%d, outside the range [0, %d]"
                            .formatted(length, Limits.MAX_FRAME_BYTES));
        }
        ByteBuf original = payload.alloc().directBuffer(length, length);
        try {
            expandPayload(payload, original);
            return original.retain();
        } finally {
            original.release();
        }
    }

    /** Like {@link #expandPayload(ByteBuf)}, but appends to {@code output}, which is contiguous and has the capacity. */
    public static void expandPayload(ByteBuf payload, ByteBuf output) {
        int length = getOriginalLength(payload);
        ByteBuffer source = payload.nioBuffer().slice().position(Integer.BYTES);
        ByteBuffer target = output.nioBuffer(output.writerIndex(), length).slice();
        try {
            new CompactBlocks(source, target).expandBlocks(source.getInt());
            if (source.remaining() != target.remaining()) {
                throw new IllegalArgumentException("the expanded length differs");
            }
            target.put(source);
        } catch (IndexOutOfBoundsException
                | IllegalArgumentException
                | BufferUnderflowException
                | BufferOverflowException exception) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "compact blocks with originalLength=%d are malformed at index=%d"
                            .formatted(length, source.position()),
                    exception);
        }
        output.writerIndex(output.writerIndex() + length);
    }

    private void expandBlocks(int blocksLength) {
        long timeMicros = 0;
        long sequence = 0;
        int sessionNumber = 0;
        while (target.position() < blocksLength) {
            long control = readUnsigned();
            int segmentNumber = (int) (control >>> FLAG_BITS);
            if (segmentNumber == segmentCount) {
                addSegment();
            }
            timeMicros += (control & NEW_TIME) == 0 ? 0 : readSigned();
            sessionNumber = (control & NEW_SESSION) == 0 ? sessionNumber : (int) readUnsigned();
            int eventCount = (control & EVENT_COUNT) == 0 ? 1 : (int) readUnsigned();
            sequence += readSigned();
            int blockIndex = target.position();
            target.putInt(0).putInt(eventCount).putLong(segmentIds[segmentNumber]);
            target.putLong(nextOffsets[segmentNumber])
                    .putLong(timeMicros)
                    .putLong(sequence)
                    .putInt(sessionNumber);
            nextOffsets[segmentNumber] += eventCount;
            keyIndex = keyIndexes[segmentNumber];
            for (int count = 0; count < eventCount; count++) {
                expandRecord();
            }
            keyIndexes[segmentNumber] = keyIndex;
            target.putInt(blockIndex, target.position() - blockIndex);
        }
    }

    private void addSegment() {
        if (segmentCount == segmentIds.length) {
            segmentIds = Arrays.copyOf(segmentIds, 2 * segmentCount);
            nextOffsets = Arrays.copyOf(nextOffsets, 2 * segmentCount);
            keyIndexes = Arrays.copyOf(keyIndexes, 2 * segmentCount);
        }
        segmentIds[segmentCount] = (segmentCount == 0 ? 0 : segmentIds[segmentCount - 1]) + readSigned();
        nextOffsets[segmentCount] = readUnsigned();
        keyIndexes[segmentCount++] = keyIndex;
    }

    private void expandRecord() {
        target.put(source.get());
        int prefixLength = (int) readUnsigned();
        int suffixLength = (int) readUnsigned();
        int copiedLength = suffixLength + (int) readUnsigned();
        target.putChar((char) (prefixLength + suffixLength)).putInt(prefixLength + copiedLength);
        int index = target.position();
        target.put(index, target, keyIndex, prefixLength);
        target.put(index + prefixLength, source, source.position(), copiedLength);
        source.position(source.position() + copiedLength);
        target.position(index + prefixLength + copiedLength);
        keyIndex = index;
    }

    private long readUnsigned() {
        return Varints.readUnsigned(source);
    }

    private long readSigned() {
        return Varints.decodeSigned(readUnsigned());
    }
}
