package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A large socket write on a loop's side thread. The kernel's copy of log entries to replicas and readers is a third of a
 * container's work, and needs none of its state.
 *
 * <p>It writes as much of {@code buffers} as the socket takes without blocking, skips those bytes, closes {@code descriptor} and
 * runs {@code onDone}. It ignores an error, which the channel meets again when it writes the rest.
 */
record BulkWrite(int descriptor, List<ByteBuf> buffers, Runnable onDone) implements Runnable {
    /** A shorter write takes less time than waking a thread. */
    static final int MIN_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BulkWrite.class);

    @Override
    public void run() {
        var socket = new FileDescriptor(descriptor);
        try {
            try {
                ByteBuffer[] views = buffers.stream()
                        .takeWhile(ByteBuf::isDirect)
                        .flatMap(buffer -> Arrays.stream(buffer.nioBuffers()))
                        .toArray(ByteBuffer[]::new);
                skipBytes(socket.writev(views, 0, views.length, Integer.MAX_VALUE));
            } finally {
                socket.close();
            }
        } catch (IOException exception) {
            LOG.debug("A write to descriptor={} failed", descriptor, exception);
        } finally {
            onDone.run();
        }
    }

    private void skipBytes(long byteCount) {
        long remainingBytes = byteCount;
        for (ByteBuf buffer : buffers) {
            int skippedBytes = (int) Math.min(remainingBytes, buffer.readableBytes());
            buffer.skipBytes(skippedBytes);
            remainingBytes -= skippedBytes;
        }
    }
}
