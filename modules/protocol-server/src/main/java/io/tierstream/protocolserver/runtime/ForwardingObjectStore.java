package io.tierstream.protocolserver.runtime;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** A store that wraps another, and leaves to it where keys are placed. A subclass passes on the requests. */
public abstract class ForwardingObjectStore implements ObjectStore {
    protected final ObjectStore delegate;

    protected ForwardingObjectStore(ObjectStore delegate) {
        this.delegate = delegate;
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
