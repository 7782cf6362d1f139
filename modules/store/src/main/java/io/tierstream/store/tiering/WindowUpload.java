package io.tierstream.store.tiering;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.UploadFence;
import io.tierstream.store.fingerprint.FingerprintEncoder;
import io.tierstream.store.fingerprint.FingerprintEncoder.EncodedObject;
import io.tierstream.store.index.WindowFingerprints;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryLoader;
import io.tierstream.store.log.LogTruncator;
import io.tierstream.store.state.StoreRecord.SegmentSlice;
import io.tierstream.store.state.StoreRecord.WindowTiered;
import io.tierstream.store.state.Window;
import io.tierstream.store.tiering.ChunkEncoder.Chunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads one closed, committed window, encodes it on a worker and uploads its chunks, retrying without limit. The chunks of a
 * batch are confirmed when all are stored, so that they share one fence record. The next batch is encoded after that. */
final class WindowUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(WindowUpload.class);
    private static final int READ_BYTES = 4 << 20;
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ContainerContext context;
    private final EntryLoader loader;
    private final TieringTarget target;
    private final UploadFence fence;
    private final Window window;
    private final Consumer<WindowUpload> completionCallback;
    private final Runnable encodingCallback;
    private final List<SegmentSlice> slices = new ArrayList<>();
    private final List<Chunk> unsentChunks = new ArrayList<>();

    /** By the key that the encoder gave a chunk: the key of its latest request, and finally the one that it is stored under. */
    private final Map<String, String> uploadKeys = new HashMap<>();

    /** By the key that the encoder gave an unconfirmed chunk: its last successful request. */
    private final Map<String, StoredChunk> storedChunks = new HashMap<>();

    private final Set<String> confirmingKeys = new HashSet<>();

    /** Null once the last batch has been encoded. */
    private @Nullable ChunkEncoder encoder;

    private final long unencodedBytes;
    private @Nullable Timer keyTimer;
    private List<ByteBuf> entries = new ArrayList<>();
    private List<WindowFingerprints> fingerprints = List.of();
    private long storedBytes;
    private boolean encoding;
    private boolean repeated;
    private boolean complete;
    private boolean cancelled;
    private boolean failureLogged;

    private record StoredChunk(Chunk chunk, String key, Backoff backoff) {}

    WindowUpload(
            ContainerContext context,
            TieringTarget target,
            UploadFence fence,
            Window window,
            Runnable encodingCallback,
            Consumer<WindowUpload> completionCallback) {
        this.context = context;
        this.loader = new EntryLoader(context.log());
        this.target = target;
        this.fence = fence;
        this.window = window;
        this.encodingCallback = encodingCallback;
        this.completionCallback = completionCallback;
        this.encoder = new ChunkEncoder(window, target.keys(), context.config().sliceBytes());
        this.unencodedBytes = window.getBlockBytes() + encoder.getBatchMetadataBytes();
    }

    long getWindowBytes() {
        return window.getByteCount();
    }

    /** Returns the size of the entries and of a batch's metadata until all are encoded, and then that of the chunks until they are confirmed. */
    long getMemoryBytes() {
        if (complete) {
            return 0;
        }
        return encoder != null ? unencodedBytes : storedBytes;
    }

    int getRunCount() {
        return window.getRunCount();
    }

    /** Returns the size of the chunks, or 0 before they are encoded. */
    long getStoredBytes() {
        return storedBytes;
    }

    boolean isComplete() {
        return complete;
    }

    /** Says what an incomplete upload waits for. */
    String describeStage() {
        if (!unsentChunks.isEmpty()) {
            return "its upload to the bucket";
        }
        return encoding ? "its encoding; check the node's CPU" : "the reading of its entries from the journal";
    }

    /** The journal has a reservation for one range of event times in each slice. Without space for more, they are merged. */
    WindowTiered createRecord() {
        long unreservedBytes = LogTruncator.EVENT_TIME_RANGE_BYTES
                * slices.stream().mapToLong(WindowUpload::countUnreservedRanges).sum();
        if (unreservedBytes > 0
                && !context.budget()
                        .hasSpaceForUnreservedState(
                                unreservedBytes, context.writer().getUncommittedBytes())) {
            slices.replaceAll(original ->
                    new SegmentSlice(original.segmentId(), original.slice().mergeEventTimeRanges()));
        }
        return new WindowTiered(
                window.getFirstIndex(),
                slices.stream().map(this::applyUploadKey).toList(),
                fingerprints);
    }

    /** Takes the entries from the cache, and from the journal where they have been evicted. */
    void loadEntries() {
        for (long index = window.getFirstIndex() + entries.size(); index < window.getEndIndex(); index++) {
            ByteBuf entry = context.cache().findEntry(index);
            if (entry == null) {
                loader.readEntries(index, window.getEndIndex(), READ_BYTES, loaded -> {
                    // Only a later owner truncates an untiered window, and its fence then closes this container.
                    if (entries.addAll(loaded)) {
                        loadEntries();
                    }
                });
                return;
            }
            entries.add(entry.retain());
        }
        encodeEntries();
    }

    /** Sends the unfinished requests a second time, once. The first answer counts. */
    void repeatRequests() {
        if (!repeated && !unsentChunks.isEmpty()) {
            repeated = true;
            unsentChunks.stream()
                    .filter(chunk -> !storedChunks.containsKey(chunk.objectKey()))
                    .forEach(this::startPut);
        }
    }

    /** Stops the upload. A write in progress may still create an object, which is then an orphan. */
    void cancel() {
        cancelled = true;
        cancelKeyTimer();
        entries.forEach(ByteBuf::release);
        unsentChunks.forEach(chunk -> chunk.content().release());
    }

    /** The worker owns the entries while it encodes a batch. */
    private void encodeEntries() {
        ChunkEncoder workerEncoder = Objects.requireNonNull(encoder);
        FingerprintEncoder fingerprintEncoder = encoding
                ? null
                : new FingerprintEncoder(window, target.keys().getFingerprintsKey(window.getFirstIndex()));
        List<ByteBuf> workerEntries = entries;
        entries = List.of();
        encoding = true;
        EventLoop loop = context.loop();
        target.workers().execute(() -> {
            try {
                EncodedObject fingerprintObject = fingerprintEncoder == null
                        ? null
                        : fingerprintEncoder.encodeObject(loop.getAllocator(), workerEntries);
                List<Chunk> chunks = workerEncoder.encodeChunks(loop.getAllocator(), workerEntries);
                List<ByteBuf> retainedEntries = workerEncoder.hasNextBatch()
                        ? workerEntries.stream().map(ByteBuf::retain).toList()
                        : List.of();
                loop.execute(() -> {
                    retainEntries(retainedEntries);
                    uploadChunks(chunks, fingerprintObject);
                });
            } catch (RuntimeException | OutOfMemoryError failure) {
                loop.execute(() -> {
                    throw new IllegalStateException(
                            "cannot encode a window of containerId="
                                    + target.keys().getContainerId(),
                            failure);
                });
            } finally {
                workerEntries.forEach(ByteBuf::release);
            }
        });
    }

    /** Takes over the entries for the next batch, which are none after the last. */
    private void retainEntries(List<ByteBuf> retainedEntries) {
        if (cancelled) {
            retainedEntries.forEach(ByteBuf::release);
        } else if (retainedEntries.isEmpty()) {
            encoder = null;
        } else {
            entries = retainedEntries;
        }
    }

    /** The fingerprint object is uploaded like a chunk without slices. Its key never moves to another bucket. */
    private void uploadChunks(List<Chunk> encodedChunks, @Nullable EncodedObject fingerprintObject) {
        List<Chunk> chunks = new ArrayList<>(encodedChunks);
        if (fingerprintObject != null) {
            fingerprints = fingerprintObject.streams();
            chunks.add(new Chunk(fingerprintObject.objectKey(), fingerprintObject.content(), List.of()));
        }
        for (Chunk chunk : chunks) {
            if (cancelled) {
                chunk.content().release();
            } else {
                unsentChunks.add(chunk);
                slices.addAll(chunk.slices());
                storedBytes += chunk.content().readableBytes();
            }
        }
        startPutsWithNewKeys();
        if (!cancelled) {
            encodingCallback.run();
        }
    }

    /** A chunk whose bucket is slow is also sent to another. The first answer counts, and the other object is an orphan. */
    private void startPutsWithNewKeys() {
        if (unsentChunks.isEmpty()) {
            return;
        }
        for (Chunk chunk : unsentChunks) {
            String key = target.objectStore().chooseChunkKey(chunk.objectKey());
            if (!key.equals(uploadKeys.put(chunk.objectKey(), key))) {
                startPut(chunk);
            }
        }
        keyTimer = context.loop().schedule(ObjectStore.KEY_CHECK_INTERVAL_NANOS, this::startPutsWithNewKeys);
    }

    private void cancelKeyTimer() {
        if (keyTimer != null) {
            keyTimer.cancel();
        }
    }

    private String getUploadKey(String chunkKey) {
        return uploadKeys.getOrDefault(chunkKey, chunkKey);
    }

    private static long countUnreservedRanges(SegmentSlice segmentSlice) {
        EventTimeRanges eventTimes = segmentSlice.slice().eventTimes();
        return eventTimes == null ? 0 : Math.max(0, eventTimes.ranges().size() - 1);
    }

    private SegmentSlice applyUploadKey(SegmentSlice original) {
        String key = getUploadKey(original.slice().objectKey());
        return key.equals(original.slice().objectKey())
                ? original
                : new SegmentSlice(original.segmentId(), original.slice().withObjectKey(key));
    }

    private boolean isUnsent(Chunk chunk) {
        return !cancelled
                && unsentChunks.stream().anyMatch(unsent -> unsent.objectKey().equals(chunk.objectKey()));
    }

    private void startPut(Chunk chunk) {
        putChunk(
                chunk,
                getUploadKey(chunk.objectKey()),
                new Backoff(context.loop(), INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS));
    }

    /** Every attempt writes the same bytes, so a late one is harmless. */
    private void putChunk(Chunk chunk, String key, Backoff backoff) {
        if (!isUnsent(chunk) || !key.equals(getUploadKey(chunk.objectKey()))) {
            return;
        }
        var _ = fence.checkBeforeUpload(key)
                .thenCompose(_ -> isUnsent(chunk)
                        ? target.objectStore().putObject(key, chunk.content().retain())
                        : CompletableFuture.completedFuture(null))
                .whenComplete((_, failure) ->
                        context.loop().execute(() -> handlePutResult(new StoredChunk(chunk, key, backoff), failure)));
    }

    private void handlePutResult(StoredChunk attempt, @Nullable Throwable failure) {
        if (!isUnsent(attempt.chunk)) {
            return;
        }
        if (failure != null) {
            scheduleRetry(attempt, failure);
            return;
        }
        storedChunks.put(attempt.chunk.objectKey(), attempt);
        confirmIfAllStored();
    }

    private void confirmIfAllStored() {
        if (storedChunks.size() == unsentChunks.size()) {
            unsentChunks.stream()
                    .map(chunk -> Objects.requireNonNull(storedChunks.get(chunk.objectKey())))
                    .filter(stored -> confirmingKeys.add(stored.key))
                    .forEach(this::startConfirmation);
        }
    }

    private void startConfirmation(StoredChunk stored) {
        var _ = fence.confirmObject(stored.key)
                .whenComplete((_, failure) -> context.loop().execute(() -> handleConfirmation(stored, failure)));
    }

    private void scheduleRetry(StoredChunk attempt, Throwable failure) {
        if (!failureLogged) {
            failureLogged = true;
            LOGGER.warn("Upload of key={} failed and is being retried: {}", attempt.key, failure.toString());
        }
        attempt.backoff.scheduleRetry(() -> putChunk(attempt.chunk, attempt.key, attempt.backoff));
    }

    private void handleConfirmation(StoredChunk stored, @Nullable Throwable failure) {
        Chunk chunk = stored.chunk;
        String key = stored.key;
        confirmingKeys.remove(key);
        if (!isUnsent(chunk)) {
            return;
        }
        if (failure != null) {
            storedChunks.values().removeIf(other -> other.key.equals(key));
            scheduleRetry(stored, failure);
            return;
        }
        storedChunks.remove(chunk.objectKey());
        uploadKeys.put(chunk.objectKey(), key);
        unsentChunks.removeIf(unsent -> unsent.objectKey().equals(chunk.objectKey()));
        chunk.content().release();
        confirmIfAllStored();
        if (!unsentChunks.isEmpty()) {
            return;
        }
        cancelKeyTimer();
        if (encoder != null) {
            repeated = false;
            encodeEntries();
        } else {
            complete = true;
            completionCallback.accept(this);
        }
    }
}
