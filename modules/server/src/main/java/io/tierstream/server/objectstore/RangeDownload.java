package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern OBJECT_SIZE = Pattern.compile("/(\\d{1,18})$");

    private final ByteBufAllocator allocator;
    private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();

    /** For a suffix, it is negative until the response has stated the size of the object. */
    private long offset;

    private int length;
    private @Nullable ByteBuf content;
    private boolean discarded;

    RangeDownload(ByteBufAllocator allocator, long offset, int length) {
        this.allocator = allocator;
        this.offset = offset;
        this.length = length;
    }

    /** Requests the last {@code maxLength} bytes, or all of a shorter object. */
    static RangeDownload ofSuffix(ByteBufAllocator allocator, int maxLength) {
        return new RangeDownload(allocator, -maxLength, maxLength);
    }

    synchronized String getRangeHeader() {
        return "bytes=" + formatRange();
    }

    /** Returns the size of the object, after the successful download of a suffix. */
    synchronized long getObjectBytes() {
        return offset + length;
    }

    private String formatRange() {
        return offset < 0 ? "-" + length : offset + "-" + (offset + length - 1);
    }

    @Override
    public CompletableFuture<ByteBuf> prepare() {
        return result;
    }

    @Override
    public void onResponse(GetObjectResponse response) {
        String contentRange = response.contentRange();
        String byteRange = resolveRange(Objects.requireNonNullElse(contentRange, ""));
        if (contentRange == null && Objects.requireNonNullElse(response.contentLength(), 0L) == 0) {
            result.completeExceptionally(
                    new TierstreamException(ErrorCode.UNAVAILABLE, "the response has no Content-Range and no content"));
        } else if (contentRange == null || !contentRange.startsWith("bytes " + byteRange + "/")) {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "Content-Range=%s is not the requested range %s".formatted(contentRange, byteRange)));
        }
    }

    private synchronized String resolveRange(String contentRange) {
        Matcher size = OBJECT_SIZE.matcher(contentRange);
        if (offset < 0 && size.find()) {
            long objectBytes = Long.parseLong(size.group(1));
            length = Math.clamp(objectBytes, 1, length);
            offset = Math.max(0, objectBytes - length);
        }
        return formatRange();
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
        int expectedBytes;
        synchronized (this) {
            received = content;
            expectedBytes = length;
            receivedBytes = received == null ? 0 : received.readableBytes();
        }
        if (receivedBytes == expectedBytes) {
            result.complete(received);
        } else {
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "the response ended after %d of %d bytes".formatted(receivedBytes, expectedBytes)));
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
