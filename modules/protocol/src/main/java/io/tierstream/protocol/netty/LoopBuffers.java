package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;

/** The memory that the connections of one loop share, so that an idle connection holds no buffer. Confined to it. */
final class LoopBuffers {
    /** The limit on the total length of the frames whose buffers were allocated before their bytes arrived. */
    static final int MAX_PREALLOCATED_BYTES = 64 << 20;

    static final int READ_BUFFER_BYTES = 128 << 10;
    private static final int SHORT_READ_BYTES = 1 << 10;

    private final ByteBufAllocator allocator;

    /** Payloads may be slices of it. It is not read into while one of them is retained. */
    private final ByteBuf lendableBuffer;

    private final ByteBuf readBuffer;
    private final ByteBuf shortReadBuffer;
    private final ByteBuf sizingBuffer = Unpooled.buffer();
    private int preallocatedBytes;

    LoopBuffers(ByteBufAllocator allocator) {
        this.allocator = allocator;
        this.lendableBuffer = allocator.directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
        this.readBuffer = allocator.directBuffer(READ_BUFFER_BYTES, READ_BUFFER_BYTES);
        this.shortReadBuffer = readBuffer.slice(0, SHORT_READ_BYTES);
    }

    ByteBufAllocator getAllocator() {
        return allocator;
    }

    /** Returns a new reference to an empty buffer, whose content is valid until the next call unless it is lendable. */
    ByteBuf retainReadBuffer(boolean shortRead) {
        if (shortRead) {
            return shortReadBuffer.clear().retain();
        }
        return (lendableBuffer.refCnt() == 1 ? lendableBuffer : readBuffer)
                .clear()
                .retain();
    }

    /** Returns whether slices of {@code input} stay valid for as long as they are retained. */
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares content.
    boolean isLendable(ByteBuf input) {
        return input == lendableBuffer;
    }

    /** Charges {@code byteCount} to {@link #MAX_PREALLOCATED_BYTES}, or returns false if that would exceed it. */
    boolean tryReserve(int byteCount) {
        if (byteCount > MAX_PREALLOCATED_BYTES - preallocatedBytes) {
            return false;
        }
        preallocatedBytes += byteCount;
        return true;
    }

    void cancelReservation(int byteCount) {
        preallocatedBytes -= byteCount;
    }

    /** Returns the length that the frame of {@code message} would have, without reading its payload. */
    int computeFrameBytes(Message message) {
        return FrameEncoder.LENGTH_BYTES + RecordCodec.computeLength(Message.class, message, sizingBuffer);
    }

    void release() {
        lendableBuffer.release();
        readBuffer.release();
    }
}
