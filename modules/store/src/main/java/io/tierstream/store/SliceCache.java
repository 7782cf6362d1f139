package io.tierstream.store;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.HistoryConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Reads and verifies slices, and keeps the most recently used ones. Readers that replay the same history then share one
 * object store request for each slice. Confined to its event loop.
 */
final class SliceCache implements RangeReader.Listener {
    /** The heap that a cached slice costs beyond its bytes. */
    private static final int SLICE_OVERHEAD_BYTES = 512;

    private final RangeReader rangeReader;
    private final SequencedMap<Slice, ByteBuf> cachedSlices = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Slice, List<Consumer<Message>>> waitingConsumers = new HashMap<>();
    private long freeBytes;
    private boolean closed;

    SliceCache(EventLoop loop, ObjectStore objectStore, HistoryConfig config) {
        this.rangeReader = new RangeReader(loop, objectStore, config.requestsPerSecond(), this);
        this.freeBytes = config.cacheBytes();
    }

    /** Passes {@code consumer} a {@link SliceData} that it owns, or a {@link Failure}, possibly inside this call. */
    void readSlice(Slice slice, Consumer<Message> consumer) {
        ByteBuf cached = cachedSlices.get(slice);
        if (cached != null) {
            consumer.accept(new SliceData(cached.retainedSlice()));
            return;
        }
        List<Consumer<Message>> consumers = waitingConsumers.computeIfAbsent(slice, _ -> new ArrayList<>());
        consumers.add(consumer);
        if (consumers.size() == 1) {
            rangeReader.readSlice(slice);
        }
    }

    @Override
    public void onSliceRead(Slice slice, ByteBuf bytes) {
        completeRead(slice, slice.hasChecksum() ? verifySlice(slice, bytes) : new SliceData(bytes));
    }

    @Override
    public void onSliceFailed(Slice slice, Throwable failure) {
        completeRead(slice, describeFailure(slice, failure));
    }

    void close() {
        closed = true;
        rangeReader.close();
        evictSlices();
    }

    private void completeRead(Slice slice, Message result) {
        List<Consumer<Message>> consumers = Objects.requireNonNull(waitingConsumers.remove(slice));
        if (!(result instanceof SliceData(ByteBuf bytes))) {
            consumers.forEach(consumer -> consumer.accept(result));
            return;
        }
        if (slice.hasChecksum()) {
            cachedSlices.put(slice, bytes.retain());
            freeBytes -= slice.byteLength() + SLICE_OVERHEAD_BYTES;
        }
        consumers.forEach(consumer -> consumer.accept(new SliceData(bytes.retainedSlice())));
        bytes.release();
        evictSlices();
    }

    private void evictSlices() {
        while (!cachedSlices.isEmpty() && (closed || freeBytes < 0)) {
            Map.Entry<Slice, ByteBuf> oldest = cachedSlices.pollFirstEntry();
            freeBytes += oldest.getKey().byteLength() + SLICE_OVERHEAD_BYTES;
            oldest.getValue().release();
        }
    }

    private static Message verifySlice(Slice slice, ByteBuf bytes) {
        try {
            SliceReader.verifyChecksum(slice, bytes);
            return new SliceData(bytes);
        } catch (TierstreamException exception) {
            bytes.release();
            return Failure.of(exception);
        }
    }

    private static Failure describeFailure(Slice slice, Throwable failure) {
        Throwable cause = Completions.unwrapFailure(failure);
        return cause instanceof TierstreamException exception
                ? Failure.of(exception)
                : new Failure(ErrorCode.UNAVAILABLE, "cannot read key=%s: %s".formatted(slice.objectKey(), cause));
    }
}
