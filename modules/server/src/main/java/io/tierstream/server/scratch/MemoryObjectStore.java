package io.tierstream.server.scratch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** An object store on the heap, without a size limit. */
final class MemoryObjectStore implements ObjectStore {
    private final ConcurrentNavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        objects.put(key, takeBytes(content));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return CompletableFuture.completedFuture(objects.putIfAbsent(key, takeBytes(content)) == null);
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return getObject(key).thenApply(content -> (long) content.readableBytes());
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return getObject(key).thenApply(content -> content.slice(Math.toIntExact(offset), length));
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        byte[] content = objects.get(key);
        return content == null
                ? CompletableFuture.failedFuture(
                        new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, "key=%s does not exist".formatted(key)))
                : CompletableFuture.completedFuture(Unpooled.wrappedBuffer(content));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        keys.forEach(objects::remove);
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return CompletableFuture.completedFuture(objects.tailMap(startAfter, false).keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList());
    }

    @Override
    public CompletableFuture<Instant> fetchServerTime() {
        return CompletableFuture.completedFuture(Instant.now());
    }

    @Override
    public String getUrl(String key) {
        return "s3://memory/" + key;
    }

    private static byte[] takeBytes(ByteBuf content) {
        byte[] bytes = ByteBufUtil.getBytes(content);
        content.release();
        return bytes;
    }
}
