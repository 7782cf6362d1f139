package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one connection's outgoing messages into the buffers of a gathering write. A frame is an i32 length and that many
 * bytes of a {@link RecordCodec} message. Consecutive small frames share a buffer; a large payload is passed on as it is.
 * Confined to the connection's loop.
 */
final class FrameEncoder {
    static final int LENGTH_BYTES = Integer.BYTES;

    /** The smallest payload that is not copied. */
    static final int MIN_GATHERED_PAYLOAD_BYTES = 4 << 10;

    private static final int MIN_SHARED_BUFFER_BYTES = 128;
    private static final int MAX_SHARED_BUFFER_BYTES = 32 << 10;

    private final ByteBufAllocator allocator;
    private final Queue<ByteBuf> completedBuffers = new ArrayDeque<>(2);
    private long completedBytes;
    private @Nullable ByteBuf sharedBuffer;
    private int previousSharedBytes;
    private int peerVersion = RecordCodec.MIN_VERSION;

    FrameEncoder(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    void addPreamble(Service service) {
        Preamble.write(getSharedBuffer(), service);
    }

    void setPeerVersion(int version) {
        peerVersion = version;
    }

    /** Adds a frame that names the connection's version, as a negative length. */
    void addVersionFrame() {
        getSharedBuffer().writeInt(-peerVersion);
    }

    /** Adds a frame without a message, which only shows that the sender is reading. */
    void addEmptyFrame() {
        getSharedBuffer().writeInt(0);
    }

    /**
     * Takes ownership of the payload of {@code message}. A response beyond the frame limit becomes a failure, since the peer
     * would close the connection and repeat its request.
     */
    void addMessage(Message message) {
        ByteBuf output = getSharedBuffer();
        int lengthIndex = output.writerIndex();
        ByteBuf payload = RecordCodec.encode(Message.class, message, output.writeInt(0), peerVersion);
        int payloadBytes = payload == null ? 0 : payload.readableBytes();
        int frameBytes = output.writerIndex() - lengthIndex - LENGTH_BYTES + payloadBytes;
        if (frameBytes > Limits.MAX_FRAME_BYTES && message instanceof Response response) {
            output.writerIndex(lengthIndex);
            response.release();
            String reason = "the result %s has length=%d, over the limit of %d bytes; request less at once"
                    .formatted(response.body().getClass().getSimpleName(), frameBytes, Limits.MAX_FRAME_BYTES);
            addMessage(new Response(response.requestId(), new Failure(ErrorCode.INVALID_ARGUMENT, reason)));
            return;
        }
        output.setInt(lengthIndex, frameBytes);
        if (payload != null && payloadBytes >= MIN_GATHERED_PAYLOAD_BYTES) {
            completeSharedBuffer();
            addCompletedBuffer(payload.slice()); // A partial write moves the reader index.
            return;
        }
        if (payload != null) {
            output.writeBytes(payload, payload.readerIndex(), payloadBytes);
            payload.release();
        }
        if (output.readableBytes() >= MAX_SHARED_BUFFER_BYTES - MIN_GATHERED_PAYLOAD_BYTES) {
            completeSharedBuffer();
        }
    }

    long getQueuedBytes() {
        return completedBytes + (sharedBuffer == null ? 0 : sharedBuffer.readableBytes());
    }

    /** Passes the ownership of all buffers to {@code consumer}, in order. */
    void drainBuffers(Consumer<ByteBuf> consumer) {
        completeSharedBuffer();
        completedBytes = 0;
        for (ByteBuf buffer = completedBuffers.poll(); buffer != null; buffer = completedBuffers.poll()) {
            consumer.accept(buffer);
        }
    }

    private ByteBuf getSharedBuffer() {
        if (sharedBuffer == null) {
            sharedBuffer = allocator.directBuffer(
                    Math.min(previousSharedBytes + MIN_SHARED_BUFFER_BYTES, MAX_SHARED_BUFFER_BYTES));
        }
        return sharedBuffer;
    }

    private void completeSharedBuffer() {
        if (sharedBuffer != null) {
            previousSharedBytes = sharedBuffer.readableBytes();
            addCompletedBuffer(sharedBuffer);
            sharedBuffer = null;
        }
    }

    private void addCompletedBuffer(ByteBuf buffer) {
        completedBuffers.add(buffer);
        completedBytes += buffer.readableBytes();
    }
}
