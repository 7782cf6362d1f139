package io.tierstream.store.latest;

import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads single tiered events by position, and caches them. Confined to the container's loop. */
final class TieredEventLoader {
    /** A request decodes slices until they have this many plain bytes. */
    private static final long MAX_DECODED_BYTES = 16 << 20;

    private static final int MAX_RUNNING_LOADS = 4;
    private static final int CACHE_DIVISOR = 16;
    private static final int CACHE_ENTRY_BYTES = 128;

    private final ContainerContext context;
    private final Catalog catalog;
    private final SequencedMap<Position, Bytes> cachedRecords = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;
    private int runningCount;

    /** With the stream, since the caller's right was checked only for that. */
    private record Position(long streamId, long segmentId, long offset) {
        Position(long streamId, LatestEvent event) {
            this(streamId, event.segmentId(), event.offset());
        }
    }

    private record SliceRead(Segment segment, Slice slice, Set<Long> offsets) {}

    TieredEventLoader(ContainerContext context, Catalog catalog) {
        this.context = context;
        this.catalog = catalog;
    }

    /** Returns {@code event} with its record if that is cached. */
    LatestEvent addCachedRecord(long streamId, LatestEvent event) {
        return event.record() != null ? event : event.withRecord(cachedRecords.get(new Position(streamId, event)));
    }

    /** Returns the first of {@code events}, at least one, with their records. An expired one has none. */
    CompletableFuture<List<LatestEvent>> loadEvents(long streamId, List<LatestEvent> events, int maxBytes) {
        if (runningCount >= MAX_RUNNING_LOADS) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED, "%d other lookups are reading tiered events".formatted(MAX_RUNNING_LOADS));
        }
        runningCount++;
        List<SliceRead> reads = new ArrayList<>();
        var plannedCount = new AtomicInteger();
        return Tasks.repeatWhileTrue(() -> planRead(streamId, events.get(plannedCount.getAndIncrement()), reads)
                        .thenApply(_ -> plannedCount.get() < events.size()
                                && reads.size() < Tasks.MAX_PARALLEL_TASKS
                                && reads.stream()
                                                .mapToLong(read -> read.slice.recordBytes())
                                                .sum()
                                        < MAX_DECODED_BYTES))
                .thenCompose(_ -> Tasks.mapInParallel(reads, read -> readRecords(streamId, read)))
                .whenComplete((_, _) -> runningCount--)
                .thenApply(results -> {
                    Map<Position, Bytes> records = new HashMap<>();
                    results.forEach(records::putAll);
                    List<LatestEvent> loaded = new ArrayList<>();
                    for (long byteCount = 0; loaded.size() < plannedCount.get() && byteCount < maxBytes; ) {
                        LatestEvent event = events.get(loaded.size());
                        loaded.add(event.withRecord(records.get(new Position(streamId, event))));
                        byteCount += loaded.getLast().getByteCount();
                    }
                    results.forEach(result -> result.forEach(this::cacheRecord));
                    return loaded;
                });
    }

    /** Adds the event to the read of its slice, unless that has been dropped. */
    private CompletableFuture<Void> planRead(long streamId, LatestEvent event, List<SliceRead> reads) {
        long offset = event.offset();
        for (SliceRead read : reads) {
            if (read.segment.getId() == event.segmentId()
                    && offset >= read.slice.firstOffset()
                    && offset < read.slice.getEndOffset()) {
                read.offsets.add(offset);
                return CompletableFuture.completedFuture(null);
            }
        }
        return catalog.loadSegment(event.segmentId()).thenCompose(found -> {
            Segment segment = found.filter(loaded -> loaded.getStream().streamId() == streamId)
                    .orElse(null);
            if (segment == null) {
                return CompletableFuture.completedFuture(null);
            } else if (offset < 0 || offset >= segment.getTieredPrefix().endOffset()) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "offset=%d of segmentId=%d is not tiered".formatted(offset, segment.getId()));
            }
            return catalog.findSlices(segment, offset, segment.getStartMicros(), 1)
                    .thenAccept(slices -> slices.stream()
                            .filter(slice -> slice.firstOffset() <= offset)
                            .forEach(slice -> reads.add(new SliceRead(segment, slice, new TreeSet<>(Set.of(offset))))));
        });
    }

    private CompletableFuture<Map<Position, Bytes>> readRecords(long streamId, SliceRead read) {
        long segmentId = read.segment.getId();
        long startMicros = read.segment.getStartMicros();
        return catalog.checkSliceRead(
                read.segment, read.slice, catalog.getBucket().readSlice(read.slice, (slice, bytes) -> {
                    DecodedSlice decoded = SliceReader.decodeSlice(slice, bytes);
                    Map<Position, Bytes> records = new LinkedHashMap<>();
                    for (long offset : read.offsets) {
                        int index = (int) (offset - slice.firstOffset());
                        Bytes key = decoded.getKey(index);
                        if (decoded.getAppendTimeMicros(index) >= startMicros) {
                            records.put(
                                    new Position(streamId, segmentId, offset),
                                    Bytes.wrap(EventRecord.encode(
                                            key == null ? null : key.getArray(),
                                            decoded.getValue(index),
                                            decoded.getEventTimeMicros(index),
                                            decoded.copyHeaders(index))));
                        }
                    }
                    return records;
                }));
    }

    private void cacheRecord(Position position, Bytes record) {
        if (cachedRecords.put(position, record) == null) {
            cachedBytes += CACHE_ENTRY_BYTES + record.getLength();
        }
        while (cachedBytes > context.budget().getHeapBytes() / CACHE_DIVISOR) {
            cachedBytes -= CACHE_ENTRY_BYTES
                    + cachedRecords.pollFirstEntry().getValue().getLength();
        }
    }
}
