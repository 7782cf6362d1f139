package io.tierstream.server.scratch;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An object store that accepts every write, and stays empty. */
final class DiscardingObjectStore implements ObjectStore {
    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        content.release();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return putObject(key, content).thenApply(_ -> true);
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return getObject(key);
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        return CompletableFuture.failedFuture(
                new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, "key=%s was discarded".formatted(key)));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public String getUrl(String key) {
        return "s3://discarded/" + key;
    }
}
