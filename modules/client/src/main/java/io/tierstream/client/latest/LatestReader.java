package io.tierstream.client.latest;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the latest event of each selected key to a listener, in key order, one batch at a time. Once open, it waits
 * through outages. Confined to its cluster client's loop.
 */
public final class LatestReader {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An estimate of the memory that an event occupies besides its key and value. */
    static final int EVENT_OVERHEAD_BYTES = 128;

    private final ClusterClient cluster;
    private final StreamReader.Listener listener;
    private final LatestCursor cursor;
    private boolean closed;

    /** A cursor with its first events. */
    private record Start(LatestCursor cursor, List<Event> events) {}

    private LatestReader(ClusterClient cluster, LatestCursor cursor, StreamReader.Listener listener) {
        this.cluster = cluster;
        this.cursor = cursor;
        this.listener = listener;
    }

    /** Returns the latest event of {@code key}. It fails after the request timeout. With a cached layout, only an event that may precede the start time needs the controller. */
    public static CompletableFuture<Optional<Event>> findEvent(
            ClusterClient cluster, LayoutCache layouts, String streamName, Bytes key) {
        return startCursor(cluster, layouts, streamName, ReaderOptions.DEFAULT.withKey(key), ignored -> {})
                .thenApply(start -> start.events.stream().findFirst());
    }

    /** Starts a reader, when its first events have arrived. Of {@code options}, only the selection by key and the buffer size may be set. */
    public static CompletableFuture<LatestReader> open(
            ClusterClient cluster,
            LayoutCache layouts,
            String streamName,
            ReaderOptions options,
            StreamReader.Listener listener) {
        return open(cluster, layouts, streamName, options, listener, ignored -> {});
    }

    /**
     * Does the same for a node. {@code memoryMeter} receives each change of the bytes that have not been delivered yet. By
     * throwing for an increase, which then does not count, it fails the read.
     */
    public static CompletableFuture<LatestReader> open(
            ClusterClient cluster,
            LayoutCache layouts,
            String streamName,
            ReaderOptions options,
            StreamReader.Listener listener,
            LongConsumer memoryMeter) {
        checkOptions(options);
        return startCursor(cluster, layouts, streamName, options, memoryMeter).thenApply(start -> {
            var reader = new LatestReader(cluster, start.cursor, listener);
            cluster.getLoop().execute(() -> reader.deliverEvents(start.events));
            return reader;
        });
    }

    /** Throws {@code INVALID_ARGUMENT} if {@code options} has a setting that a read of the latest events cannot apply. */
    public static void checkOptions(ReaderOptions options) {
        ReaderOptions defaults = ReaderOptions.DEFAULT.withBufferBytes(options.bufferBytes());
        if (!options.withKeyPrefix(Bytes.EMPTY).equals(defaults)) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a read of the latest events selects only by key, and excludes a start, time bounds, follow and speed");
        }
    }

    /** Stops reading. The listener receives no further callback. */
    public void close() {
        closed = true;
        cursor.close();
    }

    /** A cached layout can be that of a deleted stream, or have segments that a restore has lost. */
    private static CompletableFuture<Start> startCursor(
            ClusterClient cluster,
            LayoutCache layouts,
            String streamName,
            ReaderOptions options,
            LongConsumer memoryMeter) {
        return layouts.getLayout(streamName)
                .thenCompose(layout -> fetchFirstEvents(cluster, layout, options, memoryMeter))
                .exceptionallyCompose(failure -> {
                    if (Failures.unwrapError(failure).getCode() != ErrorCode.DATA_EXPIRED) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    layouts.removeLayout(streamName);
                    return cluster.fetchCurrentLayout(streamName, false)
                            .thenCompose(layout -> StreamStarts.detectDeletion(
                                    cluster, layout.stream(), fetchFirstEvents(cluster, layout, options, memoryMeter)));
                });
    }

    private static CompletableFuture<Start> fetchFirstEvents(
            ClusterClient cluster, Layout layout, ReaderOptions options, LongConsumer memoryMeter) {
        var filter = new EventFilter(options, layout.stream().config().routing());
        var cursor = new LatestCursor(cluster, layout, filter, options.bufferBytes(), memoryMeter);
        return cursor.fetchEvents()
                .thenApply(events -> new Start(cursor, events))
                .whenComplete((start, error) -> {
                    if (error != null) {
                        cursor.close();
                    }
                });
    }

    private void fetchEvents() {
        if (!closed) {
            Futures.handleOutcome(cluster.getLoop(), cursor.fetchEvents(), this::deliverEvents, error -> {
                if (error.isRetryable() && !cursor.isClosed()) {
                    cluster.getLoop().schedule(RETRY_DELAY_NANOS, this::fetchEvents);
                } else {
                    StreamStarts.explainFailure(cluster, cursor.getStream(), error, this::fail);
                }
            });
        }
    }

    private void deliverEvents(List<Event> events) {
        if (closed) {
            return;
        }
        if (events.isEmpty()) {
            close();
            listener.onEnd();
            return;
        }
        long byteCount = events.stream()
                .mapToLong(event -> EVENT_OVERHEAD_BYTES + getLength(event.key()) + getLength(event.value()))
                .sum();
        listener.onEvents(new EventBatch(events, byteCount, this::fetchEvents));
    }

    private static long getLength(byte @Nullable [] array) {
        return array == null ? 0 : array.length;
    }

    private void fail(TierstreamException error) {
        if (!closed) {
            close();
            listener.onFailure(error);
        }
    }
}
