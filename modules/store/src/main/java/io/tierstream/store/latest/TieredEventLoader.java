package io.tierstream.store.latest;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.PageIndex;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Reads single tiered events by position, and caches them. Confined to the container's loop. */
final class TieredEventLoader {
    /** After this, a request starts no round once it has an event. */
    private static final long MAX_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A round reads slices until they have this many plain bytes. */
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

    /** {@code keysByOffset} has the requested events of {@code slice}. */
    private record SliceRead(Segment segment, Slice slice, Map<Long, Bytes> keysByOffset) {
        boolean containsEvent(LatestEvent event) {
            return segment.getId() == event.segmentId()
                    && event.offset() >= slice.firstOffset()
                    && event.offset() < slice.getEndOffset();
        }
    }

    /** One request. Each round reads some slices, and takes all requested events from them, so that none is read twice. */
    private final class Load {
        final long streamId;
        final List<LatestEvent> events;
        final int maxBytes;
        final long startNanos = context.loop().getNanos();

        /** By index in {@link #events}, those of the response that have been read or have expired. */
        final NavigableMap<Integer, LatestEvent> results = new TreeMap<>();

        /** The events from here on do not fit in the response. */
        int endIndex;

        Load(long streamId, List<LatestEvent> events, int maxBytes) {
            this.streamId = streamId;
            this.events = events;
            this.maxBytes = maxBytes;
            this.endIndex = events.size();
            addRecords(cachedRecords);
        }

        /** Returns the count of the first events that have a result. */
        int countLoadedEvents() {
            int count = 0;
            while (results.containsKey(count)) {
                count++;
            }
            return count;
        }

        CompletableFuture<Boolean> runRound() {
            int firstIndex = countLoadedEvents();
            if (firstIndex == endIndex || (firstIndex > 0 && context.loop().getNanos() - startNanos > MAX_LOAD_NANOS)) {
                return CompletableFuture.completedFuture(false);
            }
            List<SliceRead> reads = new ArrayList<>();
            var nextIndex = new AtomicInteger(firstIndex);
            return Tasks.repeatWhileTrue(() -> planEvent(nextIndex.getAndIncrement(), reads)
                            .thenApply(_ -> nextIndex.get() < events.size()))
                    .thenCompose(_ -> Tasks.mapInParallel(reads, read -> readRecords(streamId, read)))
                    .thenApply(recordMaps -> {
                        recordMaps.forEach(this::addRecords);
                        recordMaps.forEach(records -> records.forEach(TieredEventLoader.this::cacheRecord));
                        for (int index = firstIndex; index < endIndex; index++) {
                            LatestEvent event = events.get(index);
                            if (reads.stream().anyMatch(read -> read.containsEvent(event))) {
                                results.putIfAbsent(index, event.withRecord(null));
                            }
                        }
                        return true;
                    });
        }

        /** Adds the event to the read of its slice. Only an event of the response starts a read, if the round has space for it. */
        CompletableFuture<Void> planEvent(int index, List<SliceRead> reads) {
            LatestEvent event = events.get(index);
            if (results.containsKey(index)) {
                return CompletableFuture.completedFuture(null);
            }
            long decodedBytes = 0;
            for (SliceRead read : reads) {
                if (read.containsEvent(event)) {
                    read.keysByOffset.put(event.offset(), event.key());
                    return CompletableFuture.completedFuture(null);
                }
                decodedBytes += read.slice.recordBytes();
            }
            if (index >= endIndex || reads.size() == Tasks.MAX_PARALLEL_TASKS || decodedBytes >= MAX_DECODED_BYTES) {
                return CompletableFuture.completedFuture(null);
            }
            return findRead(streamId, event)
                    .thenAccept(found ->
                            found.ifPresentOrElse(reads::add, () -> results.put(index, event.withRecord(null))));
        }

        void addRecords(Map<Position, Bytes> records) {
            long byteCount = 0;
            for (int index = 0; index < endIndex; index++) {
                Bytes record = records.get(new Position(streamId, events.get(index)));
                if (record != null) {
                    results.put(index, events.get(index).withRecord(record));
                }
                LatestEvent result = results.get(index);
                byteCount += result == null ? 0 : result.getByteCount();
                if (byteCount >= maxBytes) {
                    endIndex = index + 1;
                }
            }
            results.tailMap(endIndex).clear();
        }
    }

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
        var load = new Load(streamId, events, maxBytes);
        return Tasks.repeatWhileTrue(load::runRound)
                .whenComplete((_, _) -> runningCount--)
                .thenApply(_ -> List.copyOf(
                        load.results.headMap(load.countLoadedEvents()).values()));
    }

    /** Returns no read if the event's slice has been dropped. */
    private CompletableFuture<Optional<SliceRead>> findRead(long streamId, LatestEvent event) {
        long offset = event.offset();
        return catalog.loadSegment(event.segmentId()).thenCompose(found -> {
            Segment segment = found.filter(loaded -> loaded.getStream().streamId() == streamId)
                    .orElse(null);
            if (segment == null) {
                return CompletableFuture.completedFuture(Optional.empty());
            } else if (offset < 0 || offset >= segment.getTieredPrefix().endOffset()) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "offset=%d of segmentId=%d is not tiered".formatted(offset, segment.getId()));
            }
            return catalog.findSlices(segment, offset, segment.getStartMicros(), 1)
                    .thenApply(slices -> slices.stream()
                            .map(slice -> new SliceRead(segment, slice, new HashMap<>(Map.of(offset, event.key()))))
                            .filter(read -> read.containsEvent(event))
                            .findFirst());
        });
    }

    /** Fetches only the value pages of the requested keys, so the pages of a prefix share the work of a large slice. */
    private CompletableFuture<Map<Position, Bytes>> readRecords(long streamId, SliceRead read) {
        BucketClient bucket = catalog.getBucket();
        long segmentId = read.segment.getId();
        long startMicros = read.segment.getStartMicros();
        Function<DecodedSlice, Map<Position, Bytes>> extractor =
                decoded -> extractRecords(decoded, streamId, segmentId, read.keysByOffset.keySet(), startMicros);
        KeyRange keys = read.keysByOffset.values().stream()
                .map(KeyRange::ofKey)
                .reduce(KeyRange::span)
                .orElseThrow();
        Slice indexRange = PageIndex.locateIndex(read.slice);
        CompletableFuture<Map<Position, Bytes>> records = indexRange == null
                ? bucket.readSlice(
                        read.slice, (slice, bytes) -> extractor.apply(SliceReader.decodeSlice(slice, bytes, keys)))
                : bucket.readSlice(indexRange, SliceReader::decodePageIndex).thenCompose(index -> {
                    PageIndex.Selection selection = index.selectPages(read.slice, keys);
                    if (selection == null) {
                        return CompletableFuture.completedFuture(Map.of());
                    }
                    CompletableFuture<ByteBuf> values = fetchRange(selection.valuePages());
                    return fetchRange(selection.leadingColumns())
                            .thenCompose(columnBytes -> values.thenCompose(valueBytes -> bucket.runOnWorker(() ->
                                    extractor.apply(SliceReader.decodeSelection(selection, columnBytes, valueBytes)))));
                });
        return catalog.checkSliceRead(read.segment, read.slice, records);
    }

    private CompletableFuture<ByteBuf> fetchRange(Slice range) {
        return catalog.getBucket().readSlice(range, (_, bytes) -> {
            SliceReader.verifyChecksum(range, bytes);
            return bytes;
        });
    }

    private static Map<Position, Bytes> extractRecords(
            DecodedSlice decoded, long streamId, long segmentId, Set<Long> offsets, long startMicros) {
        Map<Position, Bytes> records = new LinkedHashMap<>();
        for (int index = 0; index < decoded.getEventCount(); index++) {
            if (offsets.contains(decoded.getOffset(index)) && decoded.getAppendTimeMicros(index) >= startMicros) {
                Bytes key = decoded.getKey(index);
                records.put(
                        new Position(streamId, segmentId, decoded.getOffset(index)),
                        Bytes.wrap(EventRecord.encode(
                                key == null ? null : key.getArray(),
                                decoded.getValue(index),
                                decoded.getEventTimeMicros(index),
                                decoded.copyHeaders(index))));
            }
        }
        return records;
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
