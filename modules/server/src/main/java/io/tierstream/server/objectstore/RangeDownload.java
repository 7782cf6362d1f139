package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.async.SdkPublisher;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Collects the response to one range request, and fails unless it is exactly that range. Thread-safe.
 *
 * <p>The buffer is allocated when data arrives, so a waiting request holds no memory. It belongs to the receiver of a
 * successful result; after a failure, {@link #discardContent} releases it.
 */
final class RangeDownload implements AsyncResponseTransformer<GetObjectResponse, ByteBuf> {
    private final ByteBufAllocator allocator;
    private final String byteRange;
    private final int length;
    private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    private @Nullable ByteBuf content;
    private boolean discarded;

    RangeDownload(ByteBufAllocator allocator, long offset, int length) {
        this.allocator = allocator;
        this.byteRange = offset + "-" + (offset + length - 1);
        this.length = length;
    }

    String getRangeHeader() {
        return "bytes=" + byteRange;
    }

    @Override
    public CompletableFuture<ByteBuf> prepare() {
        return result;
    }

    @Override
    public void onResponse(GetObjectResponse response) {
        String contentRange = response.contentRange();
        if (contentRange == null && Objects.requireNonNullElse(response.contentLength(), 0L) == 0) {
            result.completeExceptionally(
                    new TierstreamException(ErrorCode.UNAVAILABLE, "the response has no Content-Range and no content"));
        } else if (contentRange == null || !contentRange.startsWith("bytes " + byteRange + "/")) {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "Content-Range=%s is not the requested range %s".formatted(contentRange, byteRange)));
        }
    }

    @Override
    public void onStream(SdkPublisher<ByteBuffer> publisher) {
        publisher.subscribe(this::appendContent).whenComplete((_, failure) -> {
            if (failure == null) {
                completeResult();
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    @Override
    public void exceptionOccurred(Throwable failure) {
        result.completeExceptionally(failure);
    }

    /** An exception from this method cancels the transfer. */
    private synchronized void appendContent(ByteBuffer part) {
        if (discarded || result.isDone()) {
            throw new IllegalStateException("the download has already failed");
        }
        if (content == null) {
            content = allocator.directBuffer(length, length);
        }
        content.writeBytes(part);
    }

    private void completeResult() {
        ByteBuf received;
        int receivedBytes;
        synchronized (this) {
            received = content;
            receivedBytes = received == null ? 0 : received.readableBytes();
        }
        if (receivedBytes == length) {
            result.complete(received);
        } else {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.UNAVAILABLE, "the response ended after %d of %d bytes".formatted(receivedBytes, length)));
        }
    }

    synchronized void discardContent() {
        discarded = true;
        if (content != null) {
            content.release();
            content = null;
        }
    }
}
