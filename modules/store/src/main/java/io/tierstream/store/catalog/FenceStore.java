package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.state.FenceRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and creates the objects of one container's fence chain in one bucket. Confined to the container's loop. */
final class FenceStore {
    /** Every window waits for these requests, so one that stalls is sent a second time instead of awaiting its timeout. */
    private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final int bucketIndex;

    /** {@code content} is null for an object of one byte, with which an operator replaces a lost record. It fits every log. */
    record StoredRecord(long sequence, @Nullable FenceRecord content) {
        boolean matches(FenceRecord expected) {
            return content == null || content.equals(expected);
        }
    }

    FenceStore(CatalogContext context, ObjectStore objectStore, int bucketIndex) {
        this.context = context;
        this.objectStore = objectStore;
        this.bucketIndex = bucketIndex;
    }

    /** Returns the last record of a container's chain in the first bucket, for a program that is not its owner. */
    static CompletableFuture<Optional<FenceRecord>> readLastRecord(BucketClient bucket, int containerId) {
        return bucket.listAllKeys(FenceKeys.getPrefix(0, containerId), "")
                .thenCompose(keys -> keys.reversed().stream()
                        .filter(key -> FenceKeys.parseSequence(key) > 0)
                        .findFirst()
                        .map(key -> bucket.readObject(key, frame -> Optional.ofNullable(decodeRecord(key, frame))))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    String formatKey(long sequence) {
        return FenceKeys.formatKey(bucketIndex, context.keys().getContainerId(), sequence);
    }

    /** Returns false if the object exists, perhaps from a repeat of this request. */
    CompletableFuture<Boolean> createRecord(long sequence, FenceRecord content) {
        byte[] frame = FrameCodec.encodeFrame(FenceRecord.class, content);
        return repeatIfStalled(() -> context.bucket()
                .sendRequest(() -> objectStore.createObject(formatKey(sequence), Unpooled.wrappedBuffer(frame))));
    }

    CompletableFuture<Optional<StoredRecord>> readRecord(long sequence) {
        String key = formatKey(sequence);
        return repeatIfStalled(() -> context.bucket()
                .readObject(key, frame -> Optional.of(new StoredRecord(sequence, decodeRecord(key, frame))))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure)));
    }

    CompletableFuture<Boolean> isStored(String key) {
        return repeatIfStalled(() -> context.isStored(key));
    }

    /** Returns the sequences after {@code startSequence}, in order. A versioned bucket then skips the earlier delete markers. */
    CompletableFuture<List<Long>> listSequences(long startSequence) {
        return context.bucket()
                .listAllKeys(
                        FenceKeys.getPrefix(bucketIndex, context.keys().getContainerId()), formatKey(startSequence))
                .thenApply(keys -> keys.stream()
                        .map(FenceKeys::parseSequence)
                        .filter(sequence -> sequence > 0)
                        .toList());
    }

    private static @Nullable FenceRecord decodeRecord(String key, ByteBuf frame) {
        return frame.readableBytes() == 1
                ? null
                : FrameCodec.decodeFrame(FenceRecord.class, frame, "the fence record with key='%s'".formatted(key));
    }

    private <T> CompletableFuture<T> repeatIfStalled(Supplier<CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        BiConsumer<T, @Nullable Throwable> completer = (value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        };
        Timer timer = context.getLoop().schedule(REPEAT_DELAY_NANOS, () -> {
            var _ = request.get().thenAccept(result::complete);
        });
        var _ = request.get().whenComplete(completer);
        return result.whenComplete((_, _) -> timer.cancel());
    }
}
