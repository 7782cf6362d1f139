package io.tierstream.store.tiering;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.chunk.BlockScanner;
import io.tierstream.chunk.ChunkLimits;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.log.LogEntry;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.StoreRecord.SegmentSlice;
import io.tierstream.store.state.Window;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Cuts a window into slices, groups them into chunks and encodes those. It is created on the container's loop, and then
 * shares nothing mutable with it, so that {@link #encodeChunks} can run on a worker.
 *
 * <p>Each stream gets a chunk of its own, unless many streams have little data in the window: those share one. Events beyond
 * the limits of a chunk go to further ones, since a recovered window can have any size. Declared columns can make the chunks many
 * times as large as the window, so they are encoded in batches.
 */
final class ChunkEncoder {
    /** A chunk is cut at the uncompressed size of this many slices, 1 GiB. It is one buffer, which holds less than 2 GiB. */
    private static final long FULL_SLICES_PER_CHUNK = 64;

    /** A block often has one event. A segment with more events has larger blocks, or several slices. */
    private static final int MAX_EXPECTED_BLOCKS = 16 << 10;

    /** Lets most segments have shorter blocks than the window's mean, without a copy of their arrays. */
    private static final double EXPECTED_BLOCKS_FACTOR = 1.5;

    /** A batch ends when its declared columns have this much metadata. */
    private static final long FULL_BATCH_METADATA_BYTES = 16 << 20;

    private static final int MAX_SMALL_CHUNKS = 4;
    private static final int SMALL_STREAMS_PER_SLICE = 4;

    private final int sliceBytes;
    private final Long2ObjectMap<SegmentSlices> segments = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<PlannedChunk> plannedChunks = new ArrayDeque<>();
    private long metadataBytes;

    /** An encoded chunk, whose content the receiver owns. */
    record Chunk(String objectKey, ByteBuf content, List<SegmentSlice> slices) {}

    private record SegmentSlices(
            String objectKey, StreamInfo stream, int expectedBlockCount, List<SliceInput> inputs) {}

    private record PlannedChunk(String objectKey, StreamConfig config, List<SliceInput> inputs) {}

    ChunkEncoder(Window window, ObjectKeys keys, int sliceBytes) {
        this.sliceBytes = sliceBytes;
        Map<Long, Long> bytesByStream = new HashMap<>();
        List<Run> runs = window.getRuns();
        for (Run run : runs) {
            bytesByStream.merge(run.getSegment().getStream().streamId(), run.getByteCount(), Long::sum);
        }
        long eventCount = runs.stream()
                .mapToLong(run -> run.getEndOffset() - run.getFirstOffset())
                .sum();
        double blocksPerEvent =
                Math.min(EXPECTED_BLOCKS_FACTOR * window.getMaxBlockCount() / Math.max(eventCount, 1), 1);
        long smallBytes = sliceBytes / SMALL_STREAMS_PER_SLICE;
        boolean shared = bytesByStream.values().stream()
                        .filter(bytes -> bytes < smallBytes)
                        .count()
                > MAX_SMALL_CHUNKS;
        for (Run run : runs) {
            StreamInfo stream = run.getSegment().getStream();
            String objectKey = shared && bytesByStream.getOrDefault(stream.streamId(), 0L) < smallBytes
                    ? keys.getSharedChunkKey(window.getFirstIndex())
                    : keys.getWindowChunkKey(stream.streamId(), window.getFirstIndex());
            metadataBytes += estimateMetadataBytes(selectConfig(objectKey, stream), 1);
            segments.put(
                    run.getSegment().getId(),
                    new SegmentSlices(
                            objectKey,
                            stream,
                            (int) Math.ceil(blocksPerEvent * (run.getEndOffset() - run.getFirstOffset())),
                            new ArrayList<>()));
        }
    }

    /** Returns about the size by which a batch of chunks may exceed the window. */
    long getBatchMetadataBytes() {
        return Math.min(metadataBytes, FULL_BATCH_METADATA_BYTES);
    }

    /** Returns whether {@link #encodeChunks} has left chunks for another call. */
    boolean hasNextBatch() {
        return !plannedChunks.isEmpty();
    }

    /** Encodes the next batch, given all entries of the window in order. It borrows them until the last batch. */
    List<Chunk> encodeChunks(ByteBufAllocator allocator, List<ByteBuf> entries) {
        if (!hasNextBatch()) {
            planChunks(entries);
        }
        List<Chunk> chunks = new ArrayList<>();
        for (long byteCount = 0; hasNextBatch() && byteCount < FULL_BATCH_METADATA_BYTES; ) {
            PlannedChunk planned = plannedChunks.removeFirst();
            chunks.add(encodeChunk(allocator, planned.objectKey, planned.config, planned.inputs));
            byteCount += estimateMetadataBytes(planned.config, planned.inputs.size());
        }
        entries.forEach(ByteBufUtil::ensureAccessible); // The inputs read views, which do not detect a release.
        return chunks;
    }

    private static long estimateMetadataBytes(StreamConfig config, int sliceCount) {
        return (long) sliceCount * config.columns().size() * ChunkLimits.DECLARED_COLUMN_BYTES;
    }

    /** Compaction applies a stream's settings to its slices of a shared chunk. */
    private static StreamConfig selectConfig(String objectKey, StreamInfo stream) {
        return ChunkMetadata.isShared(objectKey) ? StreamConfig.DEFAULT : stream.config();
    }

    private void planChunks(List<ByteBuf> entries) {
        var scanner = new BlockScanner(this::selectInput);
        entries.forEach(entry -> scanner.addBlocks(
                entry,
                LogEntry.getBlocksIndex(entry),
                LogEntry.getBlocksEndIndex(entry),
                LogEntry.readDictionaries(entry)));
        scanner.flush();
        Map<String, LongArrayList> segmentIdsByObject = new LinkedHashMap<>();
        segments.forEach((segmentId, slices) -> segmentIdsByObject
                .computeIfAbsent(slices.objectKey, _ -> new LongArrayList())
                .add((long) segmentId));
        segmentIdsByObject.forEach(this::planParts);
    }

    /** Returns the input for the next block of a segment. */
    private SliceInput selectInput(long segmentId) {
        SegmentSlices slices = segments.get(segmentId);
        if (slices.inputs.isEmpty() || slices.inputs.getLast().isFull(sliceBytes)) {
            slices.inputs.add(new SliceInput(
                    slices.stream.name(),
                    segmentId,
                    slices.inputs.isEmpty() ? Math.clamp(slices.expectedBlockCount, 1, MAX_EXPECTED_BLOCKS) : 1));
        }
        return slices.inputs.getLast();
    }

    /** Plans the chunks of {@code segmentIds}, with each segment's slices in offset order. */
    private void planParts(String objectKey, LongArrayList segmentIds) {
        segmentIds.sort(null); // The commit then inserts index entries in key order, with fewer cache misses.
        List<SliceInput> inputs = new ArrayList<>();
        segmentIds.forEach((long segmentId) -> inputs.addAll(segments.get(segmentId).inputs));
        StreamConfig config = selectConfig(objectKey, segments.get(segmentIds.getLong(0)).stream);
        int sliceIndex = 0;
        for (List<SliceInput> part :
                ChunkLimits.computeLimits(config).planChunks(inputs, FULL_SLICES_PER_CHUNK * sliceBytes)) {
            plannedChunks.add(new PlannedChunk(getPartKey(objectKey, sliceIndex), config, part));
            sliceIndex += part.size();
        }
    }

    private static String getPartKey(String objectKey, int firstSliceIndex) {
        int nameIndex = objectKey.lastIndexOf('/') + 1;
        return firstSliceIndex == 0
                ? objectKey
                : objectKey.substring(0, nameIndex) + "part" + firstSliceIndex + "-" + objectKey.substring(nameIndex);
    }

    private static Chunk encodeChunk(
            ByteBufAllocator allocator, String objectKey, StreamConfig config, List<SliceInput> inputs) {
        EncodedChunk encoded = ChunkWriter.writeChunk(allocator, objectKey, config, inputs);
        Iterator<Slice> encodedSlices = encoded.slices().iterator();
        List<SegmentSlice> slices = new ArrayList<>();
        inputs.forEach(input -> slices.add(new SegmentSlice(input.getSegmentId(), encodedSlices.next())));
        return new Chunk(objectKey, encoded.content(), slices);
    }
}
