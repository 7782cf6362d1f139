package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ForwardingObjectStore;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.restore.SecuredMarker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Records in the object {@code secured} that a bucket's writer ids and groups belong to principals, and keeps a cluster without
 * security from owning such a bucket. Both happen at the conditional write of an owner record, which every process sends before
 * it changes the bucket: as a claim, as the takeover of a restore, or as its probe of conditional writes. Thread-safe.
 */
public final class SecurityModeGuard extends ForwardingObjectStore {
    private static final String OWNER_PREFIX = "owner/";

    private final boolean securityEnabled;

    public SecurityModeGuard(ObjectStore delegate, boolean securityEnabled) {
        super(delegate);
        this.securityEnabled = securityEnabled;
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        if (!key.startsWith(OWNER_PREFIX)) {
            return delegate.createObject(key, content);
        }
        if (securityEnabled) {
            return delegate.createObject(key, content)
                    .thenCompose(
                            created -> delegate.createObject(SecuredMarker.KEY, Unpooled.wrappedBuffer(new byte[1]))
                                    .thenApply(_ -> created));
        }
        return delegate.getObjectSize(SecuredMarker.KEY)
                .handle((_, error) -> {
                    if (error != null && Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND)) {
                        return delegate.createObject(key, content);
                    }
                    content.release();
                    return CompletableFuture.<Boolean>failedFuture(error != null ? error : createRefusal());
                })
                .thenCompose(Function.identity());
    }

    private TierstreamException createRefusal() {
        return new TierstreamException(
                ErrorCode.FOREIGN_BUCKET,
                ("bucket %s has key='%s', so it was used with security, without which applications would lose their writer"
                                + " ids and groups. Set security.directory, or follow 'Disabling security' in docs/security.md")
                        .formatted(getUrl(""), SecuredMarker.KEY));
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        return delegate.putObject(key, content);
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return delegate.composeObject(key, ranges, suffix);
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return delegate.abortUploads(keyFilter);
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return delegate.deleteObjects(keys);
    }
}
