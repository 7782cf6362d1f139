package io.tierstream.server.scratch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexPage;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.index.PackCodec;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.state.SliceTotals;
import io.tierstream.store.state.StoreRecord.CatalogSnapshot;
import io.tierstream.store.state.StoreRecord.Checkpoint;
import io.tierstream.store.state.StoreRecord.EncodedStream;
import io.tierstream.store.state.StoreRecord.SegmentSnapshot;
import io.tierstream.store.state.StoreRecord.StreamSnapshot;
import io.tierstream.store.state.StoreRecord.TieredPrefix;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Generates a synthetic index for a benchmark: that of one segment that has received 2,000,000 events of 1 KB a second.
 * The tree has its full depth and page sizes, but only the pages and chunks that given seeks read are written.
 */
final class HistoryGenerator {
    static final long SLICE_INTERVAL_MICROS = 500;
    static final int EVENTS_PER_SLICE = 1000;

    private static final int VALUE_BYTES = 1024;
    private static final int SLICE_BYTES = EVENTS_PER_SLICE * VALUE_BYTES;

    /** Pages are between half full and full. */
    private static final int FANOUT = CatalogConfig.DEFAULT.pageCapacity() * 3 / 4;

    /** The slices after a seek's target that the container and its read-ahead visit. */
    private static final int LISTED_SLICE_COUNT = 8 * FANOUT;

    private final StreamSnapshot stream;
    private final SegmentSnapshot segment;
    private final long startMicros;
    private final long sliceCount;
    private final NavigableSet<Long> targetIndexes = new TreeSet<>();
    private final Map<String, byte[]> objects = new LinkedHashMap<>();

    private HistoryGenerator(StreamSnapshot stream, long startMicros, long endMicros, List<Long> seekMicros) {
        this.stream = stream;
        this.segment = stream.segments().getFirst();
        this.startMicros = startMicros;
        this.sliceCount = (endMicros - startMicros) / SLICE_INTERVAL_MICROS;
        seekMicros.forEach(time -> targetIndexes.add(Math.ceilDiv(time - startMicros, SLICE_INTERVAL_MICROS)));
    }

    /**
     * Returns the objects to store, among them a replacement of the manifest, whose container has one stream with one
     * segment. Returns none for a container without streams.
     */
    static Map<String, byte[]> generateObjects(
            String manifestKey, ByteBuf content, long startMicros, long endMicros, List<Long> seekMicros) {
        CatalogManifest manifest = CatalogManifest.decodeManifest(manifestKey, content);
        Checkpoint checkpoint = manifest.createTieredCheckpoint();
        if (checkpoint.streams().isEmpty()) {
            return Map.of();
        }
        var stream = RecordCodec.decode(
                StreamSnapshot.class, checkpoint.streams().getFirst().snapshot().getArray());
        var generator = new HistoryGenerator(stream, startMicros, endMicros, seekMicros);
        var replacement = new CatalogManifest(
                manifest.containerId(),
                manifest.completeBeforeMicros(),
                generator.createCheckpoint(checkpoint),
                manifest.containerCount());
        generator.objects.put(manifestKey, FrameCodec.encodeFrame(CatalogManifest.class, replacement));
        return generator.objects;
    }

    private Checkpoint createCheckpoint(Checkpoint original) {
        int level = 0;
        long span = FANOUT;
        for (; span < sliceCount; span *= FANOUT) {
            level++;
        }
        PageReference root = createPage(level, 0, span);
        var tiered = new TieredPrefix(sliceCount * EVENTS_PER_SLICE, getTimeMicros(sliceCount - 1));
        var longSegment = new SegmentSnapshot(
                segment.segment(),
                segment.status(),
                tiered.endOffset(),
                sliceCount * SLICE_BYTES,
                tiered.lastAppendTimeMicros(),
                List.of(),
                Bytes.EMPTY,
                null,
                tiered,
                0,
                false,
                segment.firstAppendTimeMicros(),
                segment.sealTimeMicros(),
                segment.topicCounts());
        var totals = new SliceTotals(root.summary().storedBytes(), startMicros, 0, 0, 0);
        var longStream = new StreamSnapshot(
                stream.stream(), List.of(), List.of(longSegment), 0, 0, totals, Long.MIN_VALUE, List.of(), false);
        return new Checkpoint(
                List.of(new EncodedStream(Bytes.wrap(RecordCodec.encodeToArray(StreamSnapshot.class, longStream)), 0)),
                new CatalogSnapshot(
                        root,
                        List.of(),
                        List.of(),
                        List.of(),
                        0,
                        Long.MIN_VALUE,
                        List.of(),
                        "",
                        List.of(),
                        false,
                        null,
                        List.of()),
                List.of(),
                original.groups(),
                original.retention(),
                original.tables(),
                original.minAppendTimeMicros());
    }

    /** Returns the subtree of the slices from {@code firstIndex} on, at most {@code span} of them. */
    private PageReference createPage(int level, long firstIndex, long span) {
        long endIndex = Math.min(firstIndex + span, sliceCount);
        String objectKey = "generated/index-%d-%d.pages".formatted(level, firstIndex);
        Long targetIndex = targetIndexes.lower(endIndex);
        if (targetIndex == null || targetIndex + LISTED_SLICE_COUNT < firstIndex) {
            long firstMicros = getTimeMicros(firstIndex);
            var summary = new IndexSummary(
                    firstMicros,
                    firstMicros,
                    getTimeMicros(endIndex - 1),
                    (endIndex - firstIndex) * SLICE_BYTES,
                    SliceEntry.FINAL,
                    EventTimeRanges.EMPTY);
            return new PageReference(
                    objectKey,
                    0,
                    1,
                    level,
                    createEntry(firstIndex).getKey(),
                    createEntry(endIndex - 1).getKey(),
                    summary);
        }
        List<IndexEntry> entries = new ArrayList<>();
        List<PageReference> children = new ArrayList<>();
        LongStream.iterate(firstIndex, index -> index < endIndex, index -> index + span / FANOUT)
                .forEach(index -> {
                    if (level == 0) {
                        entries.add(createEntry(index));
                    } else {
                        children.add(createPage(level - 1, index, span / FANOUT));
                    }
                });
        var page = new IndexPage(entries, children);
        byte[] frame = FrameCodec.encodeFrame(IndexPage.class, page);
        objects.put(objectKey, PackCodec.encodePack(frame));
        return page.createReference(objectKey, 0, frame.length);
    }

    private SliceEntry createEntry(long index) {
        String objectKey = "generated/chunk-%d.parquet".formatted(index);
        long timeMicros = getTimeMicros(index);
        int checksum = new Random(index).nextInt();
        Slice slice = targetIndexes.contains(index)
                ? writeChunk(objectKey, index)
                : new Slice(
                        objectKey,
                        4,
                        SLICE_BYTES,
                        checksum,
                        index * EVENTS_PER_SLICE,
                        EVENTS_PER_SLICE,
                        timeMicros,
                        timeMicros,
                        SLICE_BYTES,
                        0,
                        0,
                        EventTimeRanges.EMPTY);
        return new SliceEntry(stream.stream().streamId(), segment.segment().segmentId(), slice, SliceEntry.FINAL);
    }

    private Slice writeChunk(String objectKey, long index) {
        var random = new Random(index);
        ByteBuf records = Unpooled.buffer();
        byte[] value = new byte[VALUE_BYTES];
        for (int eventIndex = 0; eventIndex < EVENTS_PER_SLICE; eventIndex++) {
            random.nextBytes(value);
            byte[] key = Bytes.ofUtf8("truck-" + eventIndex).getArray();
            records.writeBytes(EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()));
        }
        long segmentId = segment.segment().segmentId();
        ByteBuf block = Unpooled.buffer();
        EventBlock.writeHeader(
                block,
                records.readableBytes(),
                EVENTS_PER_SLICE,
                segmentId,
                index * EVENTS_PER_SLICE,
                getTimeMicros(index),
                0,
                0);
        var input = new SliceInput(stream.stream().name(), segmentId);
        input.addBlock(block.writeBytes(records), 0);
        EncodedChunk chunk = ChunkWriter.writeChunk(UnpooledByteBufAllocator.DEFAULT, objectKey, List.of(input));
        objects.put(objectKey, ByteBufUtil.getBytes(chunk.content()));
        chunk.content().release();
        return chunk.slices().getFirst();
    }

    private long getTimeMicros(long index) {
        return startMicros + index * SLICE_INTERVAL_MICROS;
    }
}
