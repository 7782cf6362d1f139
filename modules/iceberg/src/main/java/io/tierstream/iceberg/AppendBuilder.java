package io.tierstream.iceberg;

import io.netty.buffer.Unpooled;
import io.tierstream.chunk.ChunkExcerpt;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@code append} of a version, with the slices that its cut has newly passed. An incremental reader takes whole files and ignores
 * deletes, so of a chunk that the cut divides, the append has a {@link ChunkExcerpt}.
 *
 * <p>A mask has a bit for each slice of a chunk, which is set if the cut has passed it.
 */
final class AppendBuilder {
    /** The snapshot property of an append that has excerpts. */
    static final String HAS_EXCERPTS = "tierstream.has-excerpts";

    /** The mask of a chunk with a cut inside a slice, whose other rows no append can have exactly. */
    private static final BigInteger DIVIDED_SLICE = BigInteger.ONE.negate();

    private final BlockingBucket bucket;
    private final ExecutorService executor;
    private final StoredTable base;
    private final RowSelection selection;
    private final TableMemory.Reservation memory;
    private final Map<String, BigInteger> masksByKey;

    /** Those of {@link #offerFooter}. */
    private final Map<String, ChunkPlan> plansByKey = new ConcurrentHashMap<>();

    /** {@code unappendedChunks} has the mask of each chunk with slices for a later append. */
    record Append(Snapshot snapshot, Map<String, BigInteger> unappendedChunks) {}

    /** {@code wholeFile} is the chunk itself, if all its slices are due at once. */
    private record ChunkPlan(
            BigInteger mask, boolean complete, @Nullable DataFile wholeFile, List<ChunkExcerpt> excerpts) {}

    private record ChunkResult(String key, BigInteger mask, boolean complete, List<DataFile> files, boolean copied) {}

    /** {@code masksByKey} has the chunks to append, each with the slices that earlier versions have. */
    AppendBuilder(
            BlockingBucket bucket,
            ExecutorService executor,
            StoredTable base,
            RowSelection selection,
            TableMemory.Reservation memory,
            Map<String, BigInteger> masksByKey) {
        this.masksByKey = masksByKey;
        this.bucket = bucket;
        this.executor = executor;
        this.base = base;
        this.selection = selection;
        this.memory = memory;
    }

    /** Returns the mask of the slices that no later version newly shows, because they precede the cut or are gone. */
    static BigInteger computeMask(List<SliceStatistics> slices, RowSelection selection) {
        BigInteger mask = BigInteger.ZERO;
        for (int index = 0; index < slices.size(); index++) {
            if (!selection.hasLaterEvents(slices.get(index))) {
                mask = mask.setBit(index);
            } else if (!selection.hidesWholeSlice(slices.get(index))) {
                return DIVIDED_SLICE;
            }
        }
        return mask;
    }

    /** Saves {@link #tryCreateAppend} a second read of the footer, if the whole chunk is due. It does not modify {@code chunk}. Thread-safe. */
    void offerFooter(String key, long sizeBytes, ChunkMetadata chunk) {
        if (BigInteger.ZERO.equals(masksByKey.get(key))
                && chunk.listSlices().stream().noneMatch(selection::hasLaterEvents)) {
            plansByKey.put(key, planChunk(key, sizeBytes, chunk, BigInteger.ZERO));
        }
    }

    /** Returns null if no append has exactly the new rows, or if a chunk cannot be read. That has been removed, so the table does not need it. */
    @Nullable
    Append tryCreateAppend() {
        if (masksByKey.containsValue(DIVIDED_SLICE)) {
            return null;
        }
        List<ChunkResult> results;
        try {
            results = Blocking.mapInParallel(
                    executor,
                    List.copyOf(masksByKey.entrySet()),
                    chunk -> appendChunk(chunk.getKey(), chunk.getValue()));
        } catch (NotFoundException exception) {
            return null;
        } catch (TierstreamException exception) {
            if (exception.getCode() != ErrorCode.OBJECT_NOT_FOUND && exception.getCode() != ErrorCode.DATA_CORRUPT) {
                throw exception;
            }
            return null;
        }
        AppendFiles append = base.openTable().newFastAppend();
        Map<String, BigInteger> unappendedChunks = new TreeMap<>();
        for (ChunkResult result : results) {
            result.files.forEach(append::appendFile);
            if (result.copied) {
                append.set(HAS_EXCERPTS, "true");
            }
            if (!result.complete) {
                unappendedChunks.put(result.key, result.mask);
            }
        }
        return unappendedChunks.containsValue(DIVIDED_SLICE) ? null : new Append(append.apply(), unappendedChunks);
    }

    private ChunkResult appendChunk(String key, BigInteger previousMask) {
        ChunkPlan plan = Objects.requireNonNullElseGet(
                plansByKey.get(key),
                () -> FooterReader.readFooter(
                        bucket, memory, key, (sizeBytes, chunk) -> planChunk(key, sizeBytes, chunk, previousMask)));
        List<DataFile> files = new ArrayList<>();
        if (plan.wholeFile != null) {
            files.add(plan.wholeFile);
        }
        plan.excerpts.forEach(
                excerpt -> files.add(memory.runWithCopy(excerpt.getLength(), () -> writeExcerpt(key, excerpt))));
        return new ChunkResult(key, plan.mask, plan.complete, files, !plan.excerpts.isEmpty());
    }

    private ChunkPlan planChunk(String key, long sizeBytes, ChunkMetadata chunk, BigInteger previousMask) {
        List<SliceStatistics> slices = chunk.listSlices();
        BigInteger mask = computeMask(slices, selection).or(previousMask);
        if (mask.equals(DIVIDED_SLICE)) {
            return new ChunkPlan(mask, false, null, List.of());
        }
        var dueIndexes = new BitSet();
        IntStream.range(0, slices.size())
                .filter(index -> mask.testBit(index) && !previousMask.testBit(index))
                .forEach(dueIndexes::set);
        return dueIndexes.cardinality() == slices.size()
                ? new ChunkPlan(
                        mask,
                        true,
                        TableSchema.describeChunk(bucket.getUrl(key), sizeBytes, slices, List.of()),
                        List.of())
                : new ChunkPlan(
                        mask, mask.bitCount() == slices.size(), null, ChunkExcerpt.planExcerpts(chunk, dueIndexes));
    }

    private DataFile writeExcerpt(String chunkKey, ChunkExcerpt excerpt) {
        byte[] content = excerpt.copyContent((offset, length) -> bucket.readRange(chunkKey, offset, length));
        String key = base.writeExcerpt(content);
        List<SliceStatistics> slices =
                ChunkMetadata.decodeFooter(key, Unpooled.wrappedBuffer(content)).listSlices();
        return TableSchema.describeChunk(bucket.getUrl(key), content.length, slices, List.of());
    }
}
