package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A store that wraps another, and leaves to it where keys are placed. Reads are forwarded; a subclass must implement each change. */
public abstract class ForwardingObjectStore implements ObjectStore {
    protected final ObjectStore delegate;

    protected ForwardingObjectStore(ObjectStore delegate) {
        this.delegate = delegate;
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        return delegate.getObject(key);
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return delegate.getObjectSize(key);
    }

    @Override
    public CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        return delegate.getTail(key, maxLength);
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return delegate.getRange(key, offset, length);
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return delegate.listKeys(prefix, startAfter);
    }

    @Override
    public final int getMinCopyBytes() {
        return delegate.getMinCopyBytes();
    }

    @Override
    public final int getBucketCount() {
        return delegate.getBucketCount();
    }

    @Override
    public final String getBucketLocation(int index) {
        return delegate.getBucketLocation(index);
    }

    @Override
    public final void avoidBucket(int index, long durationNanos) {
        delegate.avoidBucket(index, durationNanos);
    }

    @Override
    public final int getBucketIndex(String key) {
        return delegate.getBucketIndex(key);
    }

    @Override
    public final String chooseChunkKey(String key) {
        return delegate.chooseChunkKey(key);
    }

    @Override
    public final CompletableFuture<Instant> fetchServerTime() {
        return delegate.fetchServerTime();
    }

    @Override
    public final String getUrl(String key) {
        return delegate.getUrl(key);
    }
}
