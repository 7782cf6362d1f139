package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.ChecksummedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.reactivestreams.Subscriber;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.SdkPublisher;

/**
 * Publishes the readable bytes of a buffer as views, which the socket reads without a copy.
 *
 * <p>The views hold no reference count. The buffer must stay allocated until the upload has succeeded, or until
 * {@link #stopPublishing} has been called and the pending writes have ended.
 */
final class UploadBody implements AsyncRequestBody {
    private final List<ByteBuffer> parts = new ArrayList<>();
    private final ByteBuf content;
    private final int maxPartBytes;
    private final long sizeBytes;
    private volatile boolean stopped;

    /** Each write has at most {@code maxPartBytes}, and must complete within the idle timeout. */
    UploadBody(ByteBuf content, int maxPartBytes) {
        this.content = content;
        this.maxPartBytes = maxPartBytes;
        this.sizeBytes = content.readableBytes();
    }

    /** Returns the value of the {@code x-amz-checksum-crc32c} header. It may read the whole content. */
    String computeChecksum() {
        return formatChecksum(ChecksummedBuffer.getOrComputeChecksum(content));
    }

    static String formatChecksum(int checksum) {
        return Base64.getEncoder()
                .encodeToString(
                        ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
    }

    void stopPublishing() {
        stopped = true;
    }

    @Override
    public Optional<Long> contentLength() {
        return Optional.of(sizeBytes);
    }

    @Override
    public void subscribe(Subscriber<? super ByteBuffer> subscriber) {
        SdkPublisher.fromIterable(getParts()).map(this::createView).subscribe(subscriber);
    }

    /** Creates the parts on first use. A chunk has thousands of components, which would delay the caller's event loop. */
    private synchronized List<ByteBuffer> getParts() {
        if (parts.isEmpty()) {
            for (ByteBuffer component : content.nioBuffers()) {
                for (int index = component.position(); index < component.limit(); index += maxPartBytes) {
                    parts.add(component.slice(index, Math.min(maxPartBytes, component.limit() - index)));
                }
            }
        }
        return parts;
    }

    private ByteBuffer createView(ByteBuffer part) {
        if (stopped) {
            throw new CancellationException("the upload has already failed");
        }
        return part.duplicate();
    }
}
