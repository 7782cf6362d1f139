package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.codec.UnknownValueException;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.TypeId;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one connection's incoming frames (see {@link FrameEncoder}). Confined to the connection's loop.
 *
 * <p>Small frames are read many at a time into a buffer of the loop, and decoded there. While a payload pins that buffer, each
 * frame is copied to one of its own length instead. The socket writes the rest of a large frame straight into its own buffer.
 * A declared length is allocated in advance only within the loop's budget; beyond it, the buffer grows as bytes arrive.
 */
final class FrameDecoder {
    private static final int LARGE_FRAME_BYTES = 16 << 10;

    private final LoopBuffers buffers;
    private int lengthByteCount;
    private int frameBytes;
    private @Nullable ByteBuf frame;
    private int reservedBytes;
    private boolean largeFrameExpected;
    private @Nullable IntConsumer versionListener;
    private int maxFrameBytes = Limits.MAX_FRAME_BYTES;
    private int maxLaterFrameBytes = Limits.MAX_FRAME_BYTES;
    private int maxListElements = Integer.MAX_VALUE;

    FrameDecoder(LoopBuffers buffers) {
        this.buffers = buffers;
    }

    /** Lowers the limits, before the first frame. */
    void setLimits(int firstFrameBytes, int laterFrameBytes, int listElements) {
        maxFrameBytes = firstFrameBytes;
        maxLaterFrameBytes = laterFrameBytes;
        maxListElements = listElements;
    }

    /** Accepts the frames without a message that the accepting end of a connection may send: empty ones, and its version. */
    void allowControlFrames(IntConsumer listener) {
        versionListener = listener;
    }

    /** Returns the memory that an incomplete frame holds. */
    int getHeldBytes() {
        return frame == null ? 0 : frame.capacity();
    }

    /** Returns the bytes of an incomplete frame that have arrived. */
    int getReceivedBytes() {
        return frame == null ? 0 : frame.writerIndex();
    }

    /** Returns a new reference to the buffer into which the socket reads next. */
    ByteBuf retainReadBuffer() {
        if (frame == null || frameBytes - frame.writerIndex() < LARGE_FRAME_BYTES) {
            return buffers.retainReadBuffer(frame == null && largeFrameExpected);
        }
        ensureWritable(frame, 1);
        return frame.retain();
    }

    /**
     * Consumes {@code input} up to the end of the next frame.
     *
     * @return a message that the caller owns, or null when more input is needed. The body of a request or a response that only
     *     a later release knows is a {@link Failure}.
     * @throws TierstreamException when the frame is malformed or too large
     */
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares content.
    @Nullable
    Message readMessage(ByteBuf input) {
        if (frame == null) {
            if (!readLength(input)) {
                return null;
            }
            if (input.readableBytes() >= frameBytes && buffers.isLendable(input)) {
                return decodeFrame(input.readSlice(frameBytes));
            }
            frame = allocateFrame();
        }
        if (input != frame) {
            int byteCount = Math.min(input.readableBytes(), frameBytes - frame.writerIndex());
            ensureWritable(frame, byteCount);
            frame.writeBytes(input, byteCount);
        }
        return frame.writerIndex() < frameBytes ? null : decodeFrame(frame);
    }

    private Message decodeFrame(ByteBuf content) {
        largeFrameExpected = frameBytes >= LoopBuffers.READ_BUFFER_BYTES / 2;
        maxFrameBytes = maxLaterFrameBytes;
        int startIndex = content.readerIndex();
        try {
            return RecordCodec.decode(Message.class, content, maxListElements);
        } catch (TierstreamException exception) {
            if (exception.getCause() instanceof UnknownValueException cause) {
                return replaceUnknownMessage(content.readerIndex(startIndex), cause);
            }
            throw exception;
        } finally {
            releaseFrame();
        }
    }

    /** A request or a response of a later release fails by itself, and leaves the connection open. */
    private static Message replaceUnknownMessage(ByteBuf content, UnknownValueException cause) {
        var failure = new Failure(
                ErrorCode.UNSUPPORTED_VERSION,
                "a message needs a later protocol version than %d: %s"
                        .formatted(RecordCodec.FORMAT_VERSION, cause.getMessage()));
        long typeId = Varints.readSigned(content);
        if (typeId == Request.class.getAnnotation(TypeId.class).value()) {
            return new Request(Varints.readSigned(content), failure);
        } else if (typeId == Response.class.getAnnotation(TypeId.class).value()) {
            return new Response(Varints.readSigned(content), failure);
        }
        throw failure.toException();
    }

    /** Discards the current frame, if there is one. */
    void releaseFrame() {
        if (frame != null) {
            frame.release();
            frame = null;
        }
        buffers.cancelReservation(reservedBytes);
        reservedBytes = 0;
        lengthByteCount = 0;
    }

    private boolean readLength(ByteBuf input) {
        while (lengthByteCount < FrameEncoder.LENGTH_BYTES) {
            if (!input.isReadable()) {
                return false;
            }
            frameBytes = frameBytes << Byte.SIZE | input.readUnsignedByte();
            if (++lengthByteCount == FrameEncoder.LENGTH_BYTES
                    && versionListener != null
                    && frameBytes <= 0
                    && frameBytes >= -RecordCodec.FORMAT_VERSION) {
                lengthByteCount = 0;
                if (frameBytes < 0) {
                    versionListener.accept(-frameBytes);
                }
            }
        }
        if (frameBytes < 1 || frameBytes > maxFrameBytes) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "frame length=%d is outside the range [1, %d]"
                            .formatted(Integer.toUnsignedLong(frameBytes), maxFrameBytes));
        }
        return true;
    }

    private ByteBuf allocateFrame() {
        reservedBytes = frameBytes > LARGE_FRAME_BYTES && buffers.tryReserve(frameBytes) ? frameBytes : 0;
        int capacity = Math.max(reservedBytes, Math.min(frameBytes, LARGE_FRAME_BYTES));
        return buffers.getAllocator().directBuffer(capacity, frameBytes);
    }

    private void ensureWritable(ByteBuf buffer, int byteCount) {
        if (buffer.writableBytes() < byteCount) {
            buffer.capacity(Math.min(frameBytes, 2 * (buffer.writerIndex() + byteCount)));
        }
    }
}
