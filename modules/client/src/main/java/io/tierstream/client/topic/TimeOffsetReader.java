package io.tierstream.client.topic;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the first event of segments from an append time on. Confined to its cluster client's loop. */
public final class TimeOffsetReader implements SegmentReader.Listener {
    /** About the decoded size of the largest slice. */
    private static final long BUFFER_BYTES = 32 << 20;

    private final SegmentReader reader;
    private final Map<Long, Long> offsetsBySegmentId = new HashMap<>();
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    /** {@code failure} is that of the reader, if it has had one. */
    public record Result(
            Map<Long, Long> offsetsBySegmentId, @Nullable TierstreamException failure) {}

    /** {@code memoryMeter} receives the size of the buffer. */
    public record Options(Executor workers, long deadlineNanos, LongConsumer memoryMeter) {}

    private TimeOffsetReader(ClusterClient cluster, Executor workers, long startMicros) {
        var options = ReaderOptions.DEFAULT.withFromTime(Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS));
        reader = new SegmentReader(cluster, workers, new EventFilter(options, Routing.PARTITIONED), BUFFER_BYTES, this);
    }

    /**
     * Returns the offset of each segment's first event at or after {@code startMicros}, by segment id. It omits those that are not
     * found by the deadline or before a failure, so that the others are known while the object store is down.
     */
    public static CompletableFuture<Result> readOffsets(
            ClusterClient cluster, Options options, List<SegmentPosition> starts, long startMicros) {
        long timeoutNanos = options.deadlineNanos() - cluster.getLoop().getNanos();
        if (starts.isEmpty() || timeoutNanos <= 0) {
            return CompletableFuture.completedFuture(new Result(Map.of(), null));
        }
        options.memoryMeter().accept(BUFFER_BYTES);
        var search = new TimeOffsetReader(cluster, options.workers(), startMicros);
        starts.forEach(start -> search.reader.startSegment(start.segment(), start.offset()));
        Timer timer = cluster.getLoop().schedule(timeoutNanos, search::completeResult);
        return search.result.whenComplete((offsets, error) -> {
            timer.cancel();
            search.reader.close();
        });
    }

    @Override
    public void onEvents(EventBatch batch) {
        for (Event event : batch.events()) {
            if (reader.stopSegment(event.segmentId())) {
                offsetsBySegmentId.put(event.segmentId(), event.offset());
            }
        }
        batch.releaseAction().run();
        completeIfDone();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        completeIfDone();
    }

    @Override
    public void onFailure(TierstreamException error) {
        result.complete(new Result(offsetsBySegmentId, error));
    }

    private void completeIfDone() {
        if (!reader.isReading()) {
            completeResult();
        }
    }

    private void completeResult() {
        result.complete(new Result(offsetsBySegmentId, null));
    }
}
