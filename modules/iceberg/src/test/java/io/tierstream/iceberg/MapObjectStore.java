package io.tierstream.iceberg;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.runtime.ObjectTail;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** A bucket in memory that records which objects are read. */
final class MapObjectStore implements ObjectStore {
    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    final Set<String> readKeys = ConcurrentHashMap.newKeySet();
    final Queue<String> tailKeys = new ConcurrentLinkedQueue<>();
    private final String bucketName;

    MapObjectStore(String bucketName) {
        this.bucketName = bucketName;
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        objects.put(key, ByteBufUtil.getBytes(content));
        content.release();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return CompletableFuture.completedFuture(objects.putIfAbsent(key, ByteBufUtil.getBytes(content)) == null);
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        readKeys.add(key);
        return CompletableFuture.completedFuture(objects.get(key)).thenApply(content -> {
            if (content == null) {
                throw new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, key);
            }
            return Unpooled.wrappedBuffer(content);
        });
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return getObject(key).thenApply(content -> (long) content.capacity());
    }

    @Override
    public CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        tailKeys.add(key);
        return ObjectStore.super.getTail(key, maxLength);
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return getObject(key).thenApply(content -> content.slice((int) offset, length));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        objects.keySet().removeAll(Set.copyOf(keys));
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return CompletableFuture.completedFuture(objects.keySet().stream()
                .filter(key -> key.startsWith(prefix) && key.compareTo(startAfter) > 0)
                .limit(100)
                .toList());
    }

    @Override
    public String getUrl(String key) {
        return "s3://" + bucketName + "/" + key;
    }
}
