package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;
import io.tierstream.protocol.netty.ChannelInput.Receiver;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a socket's TLS handler. After a handshake with BoringSSL, it has that handler's engine decrypt the input straight into
 * the buffers of the {@link Receiver}, which saves three allocations and a copy for each message. BoringSSL holds an incomplete
 * record itself, so all sockets of a loop can read into one buffer. Confined to the loop with which the channel is registered.
 */
final class TlsInput extends ChannelInboundHandlerAdapter {
    private static final int MAX_READ_BYTES = 256 << 10;

    private static final FastThreadLocal<ByteBuf> CIPHERTEXT_BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return NettyRuntime.getAllocator().directBuffer(MAX_READ_BYTES, MAX_READ_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
            buffer.release();
        }
    };

    private final Supplier<Receiver> receiver;

    /** Set by a read that began after the handshake. An earlier one can leave a part of a record in the TLS handler. */
    private @Nullable SSLEngine establishedEngine;

    /** Null while the TLS handler decrypts. */
    private @Nullable SSLEngine engine;

    TlsInput(Supplier<Receiver> receiver) {
        this.receiver = receiver;
    }

    /** Returns the source of the socket's read buffers. The TLS handler keeps those that it reads, so it gets new ones. */
    RecvByteBufAllocator createReadBufferSource(int maxReadsPerIteration) {
        return new AdaptiveRecvByteBufAllocator(1 << 10, 2 << 10, MAX_READ_BYTES) {
            @Override
            public ExtendedHandle newHandle() {
                return new ReadHandle((ExtendedHandle) super.newHandle());
            }
        }.maxMessagesPerRead(maxReadsPerIteration);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        if (engine == null) {
            BulkEncryption encryption = BulkEncryption.findEncryption(context.channel());
            establishedEngine = encryption == null ? null : encryption.engine();
            context.fireChannelRead(message);
            return;
        }
        var ciphertext = (ByteBuf) message;
        try {
            decryptInput(engine, ciphertext.internalNioBuffer(ciphertext.readerIndex(), ciphertext.readableBytes()));
        } finally {
            ciphertext.release();
        }
    }

    /** The TLS handler would resume a paused socket after a read that gave it no input. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (engine == null) {
            context.fireChannelReadComplete();
            engine = establishedEngine;
        }
    }

    private void decryptInput(SSLEngine decryptor, ByteBuffer ciphertext) throws SSLException {
        SSLEngineResult result;
        do {
            ByteBuf plaintext = receiver.get().retainReadBuffer();
            try {
                result = decryptor.unwrap(
                        ciphertext, plaintext.internalNioBuffer(plaintext.writerIndex(), plaintext.writableBytes()));
                if (result.bytesProduced() > 0) {
                    receiver.get().onRead(plaintext.writerIndex(plaintext.writerIndex() + result.bytesProduced()));
                }
            } finally {
                plaintext.release();
            }
            if (result.getStatus() == Status.CLOSED) {
                return;
            }
            // After a record that it refuses, the engine asks to send an alert. Closing the channel does that.
            if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING
                    || result.bytesConsumed() + result.bytesProduced() == 0) {
                throw new SSLException("the TLS engine accepts no input: " + result);
            }
        } while (ciphertext.hasRemaining() || result.getStatus() == Status.BUFFER_OVERFLOW);
    }

    private final class ReadHandle extends DelegatingHandle implements ExtendedHandle {
        ReadHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return engine == null
                    ? super.allocate(allocator)
                    : CIPHERTEXT_BUFFER.get().clear().retain();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier moreDataSupplier) {
            return ((ExtendedHandle) delegate()).continueReading(moreDataSupplier);
        }
    }
}
