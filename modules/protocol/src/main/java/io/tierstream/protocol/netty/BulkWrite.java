package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A large socket write on a loop's side thread. Encrypting log entries for replicas and readers, and the kernel's copy of them,
 * are a third to half of a container's work, and need none of its state.
 *
 * <p>The side thread calls {@link #writeOutput}, and then the loop calls {@link #queueRemainder} and {@link #releaseBuffers}.
 */
final class BulkWrite {
    /** A shorter write takes less time than waking a thread. */
    static final int MIN_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BulkWrite.class);

    private final FileDescriptor descriptor;
    private final List<ByteBuf> buffers;
    private final @Nullable BulkEncryption encryption;

    /** Stays null if the encryption fails. */
    private @Nullable ByteBuf ciphertext;

    /** Takes ownership of {@code descriptor} and {@code buffers}. {@code encryption} is null for a socket without TLS. */
    BulkWrite(int descriptor, List<ByteBuf> buffers, @Nullable BulkEncryption encryption) {
        this.descriptor = new FileDescriptor(descriptor);
        this.buffers = buffers;
        this.encryption = encryption;
    }

    /**
     * Writes as much as the socket takes without blocking, and closes the descriptor. It ignores a write error, which the
     * channel meets again when it writes the rest.
     */
    void writeOutput() {
        try {
            try {
                if (encryption == null) {
                    writeBuffers(buffers);
                } else {
                    ciphertext = encryption.encryptBuffers(buffers);
                    writeBuffers(List.of(ciphertext));
                }
            } finally {
                descriptor.close();
            }
        } catch (IOException exception) {
            LOG.debug("A write to descriptor={} failed", descriptor.intValue(), exception);
        }
    }

    /** Queues the unwritten output in {@code socket}, or fails it if the output was not encrypted completely. */
    void queueRemainder(Channel socket) {
        if (encryption == null) {
            buffers.stream()
                    .filter(ByteBuf::isReadable)
                    .forEach(rest -> socket.write(rest.retain(), socket.voidPromise()));
        } else if (ciphertext == null) {
            socket.pipeline().firstContext().close(); // Bypasses the TLS handler, whose next record would follow a gap.
        } else if (ciphertext.isReadable()) {
            encryption.handlerContext().write(ciphertext.retain(), socket.voidPromise());
        }
    }

    void releaseBuffers() {
        buffers.forEach(ByteBuf::release);
        if (ciphertext != null) {
            ciphertext.release();
        }
    }

    private void writeBuffers(List<ByteBuf> output) throws IOException {
        ByteBuffer[] views = output.stream()
                .takeWhile(ByteBuf::isDirect)
                .flatMap(buffer -> Arrays.stream(buffer.nioBuffers()))
                .toArray(ByteBuffer[]::new);
        long remainingBytes = descriptor.writev(views, 0, views.length, Integer.MAX_VALUE);
        for (ByteBuf buffer : output) {
            int skippedBytes = (int) Math.min(remainingBytes, buffer.readableBytes());
            buffer.skipBytes(skippedBytes);
            remainingBytes -= skippedBytes;
        }
    }
}
