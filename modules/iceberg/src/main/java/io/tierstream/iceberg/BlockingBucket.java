package io.tierstream.iceberg;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.runtime.ObjectTail;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** An {@link ObjectStore} for threads that may block. Each request is attempted a few times. Thread-safe. */
final class BlockingBucket {
    private static final int MAX_ATTEMPTS = 6;
    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(20);

    private final ObjectStore store;

    BlockingBucket(ObjectStore store) {
        this.store = store;
    }

    String getUrl(String key) {
        return store.getUrl(key);
    }

    /** Returns the key of an {@code s3://BUCKET/KEY} URL. */
    static String getKey(String url) {
        return url.substring(url.indexOf('/', "s3://".length()) + 1);
    }

    byte[] readObject(String key) {
        return sendRequest(() -> store.getObject(key).thenApply(BlockingBucket::copyAndRelease));
    }

    ByteBuf readRange(String key, long offset, int length) {
        return Unpooled.wrappedBuffer(
                sendRequest(() -> store.getRange(key, offset, length).thenApply(BlockingBucket::copyAndRelease)));
    }

    ObjectTail readTail(String key, int maxLength) {
        return sendRequest(() -> store.getTail(key, maxLength));
    }

    void writeObject(String key, byte[] content) {
        sendRequest(() -> store.putObject(key, Unpooled.wrappedBuffer(content)).thenApply(_ -> true));
    }

    /** Returns whether the object has {@code content} afterwards, which an attempt without an answer may have caused. */
    boolean createObject(String key, byte[] content) {
        return sendRequest(() -> store.createObject(key, Unpooled.wrappedBuffer(content)))
                || Arrays.equals(readObject(key), content);
    }

    /** Returns whether all objects were deleted. */
    boolean deleteObjects(List<String> keys) {
        return keys.stream()
                        .gather(Gatherers.windowFixed(ObjectStore.MAX_DELETE_KEYS))
                        .mapToInt(batch ->
                                sendRequest(() -> store.deleteObjects(batch)).size())
                        .sum()
                == 0;
    }

    /** Returns the keys with {@code prefix} that sort after {@code startAfter}, in order. It fetches pages on demand. */
    Stream<String> listKeys(String prefix, String startAfter) {
        return Stream.iterate(
                        listPage(prefix, startAfter), page -> !page.isEmpty(), page -> listPage(prefix, page.getLast()))
                .flatMap(List::stream);
    }

    private List<String> listPage(String prefix, String startAfter) {
        return sendRequest(() -> store.listKeys(prefix, startAfter));
    }

    private static <T> T sendRequest(Supplier<CompletableFuture<T>> request) {
        for (int attemptIndex = 0; ; attemptIndex++) {
            try {
                return Blocking.awaitResult(request.get());
            } catch (TierstreamException exception) {
                if (!exception.isRetryable() || attemptIndex == MAX_ATTEMPTS - 1) {
                    throw exception;
                }
                Blocking.awaitDelay(INITIAL_RETRY_DELAY.multipliedBy(1L << attemptIndex));
            }
        }
    }

    private static byte[] copyAndRelease(ByteBuf content) {
        try {
            return ByteBufUtil.getBytes(content);
        } finally {
            content.release();
        }
    }
}
