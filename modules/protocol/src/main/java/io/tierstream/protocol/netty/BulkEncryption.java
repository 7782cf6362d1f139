package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the output of a {@link BulkWrite} with the engine of a socket's TLS handler, which is thread-safe.
 *
 * <p>Records must reach the socket in the order of their encryption. BoringSSL sends the reply to a key update with the next
 * output, so until the loop writes again, the handler produces only the alerts that end a connection. The JDK's engine replies
 * at once, and is therefore used only on the loop.
 *
 * @param handlerContext its writes bypass the handler, and so take only ciphertext
 */
record BulkEncryption(SSLEngine engine, ChannelHandlerContext handlerContext) {
    private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

    /** The header, content type and tag of a TLS 1.3 record. An underestimate costs only a copy. */
    private static final int RECORD_OVERHEAD_BYTES = 22;

    /** Returns null unless {@code socket} has completed a handshake with BoringSSL. */
    static @Nullable BulkEncryption findEncryption(Channel socket) {
        ChannelHandlerContext context = socket.pipeline().context(SslHandler.class);
        return context != null
                        && context.handler() instanceof SslHandler handler
                        && handler.handshakeFuture().isSuccess()
                        && handler.engine() instanceof ReferenceCountedOpenSslEngine
                ? new BulkEncryption(handler.engine(), context)
                : null;
    }

    /** Returns a new buffer with the records of all of {@code buffers}. After an exception, the connection is unusable. */
    ByteBuf encryptBuffers(List<ByteBuf> buffers) throws SSLException {
        List<ByteBuffer> plaintext = buffers.stream()
                .flatMap(buffer -> Arrays.stream(buffer.nioBuffers()))
                .toList();
        int packetBytes = engine.getSession().getPacketBufferSize();
        long capacity = packetBytes;
        for (ByteBuffer source : plaintext) {
            capacity +=
                    source.remaining() + (source.remaining() / MAX_RECORD_PLAINTEXT_BYTES + 1L) * RECORD_OVERHEAD_BYTES;
        }
        ByteBuf ciphertext = NettyRuntime.getAllocator().directBuffer(Math.toIntExact(capacity));
        try {
            for (ByteBuffer source : plaintext) {
                while (source.hasRemaining()) {
                    appendRecord(source, ciphertext.ensureWritable(packetBytes));
                }
            }
            return ciphertext.retain();
        } finally {
            ciphertext.release();
        }
    }

    private void appendRecord(ByteBuffer source, ByteBuf ciphertext) throws SSLException {
        SSLEngineResult result =
                engine.wrap(source, ciphertext.internalNioBuffer(ciphertext.writerIndex(), ciphertext.writableBytes()));
        if (result.getStatus() == SSLEngineResult.Status.CLOSED || result.bytesProduced() == 0) {
            throw new SSLException("the TLS engine accepts no output: " + result);
        }
        ciphertext.writerIndex(ciphertext.writerIndex() + result.bytesProduced());
    }
}
