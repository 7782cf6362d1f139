package io.tierstream.client.partition;

import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One or more batches of producers without sequences, which a writer sends as one. Confined to its event loop.
 *
 * <p>Removing abandoned parts creates a new revision. All revisions end at the same sequence, so a partition stores at most one.
 * It then acknowledges that one and the later ones, and refuses the earlier ones with {@code SEQUENCE_REUSED}, since they start
 * in a gap. So after an acknowledgement, the writer sends the revisions again, oldest first, to find the offsets of the parts.
 */
final class ConcatenatedBatch {
    private final List<Part> allParts;
    private final boolean expirable;

    /** The parts of {@link #revision}. */
    private List<Part> parts;

    private Bytes records;
    private int revision;
    private int latestRevision;
    private boolean stored;

    /** The batch of one producer. */
    static final class Part {
        final CompletableFuture<Long> result = new CompletableFuture<>();
        final Bytes records;
        private final int eventCount;
        private final @Nullable Bytes original;
        private final BooleanSupplier abandoned;

        /** The first revision without this part. */
        private int endRevision = Integer.MAX_VALUE;

        Part(int eventCount, Bytes records, @Nullable Bytes original, BooleanSupplier abandoned) {
            this.eventCount = eventCount;
            this.records = records;
            this.original = original;
            this.abandoned = abandoned;
        }

        boolean isAbandoned() {
            return abandoned.getAsBoolean();
        }

        void failAsAbandoned() {
            result.completeExceptionally(
                    new TierstreamException(ErrorCode.CLOSED, "the producer has closed its connection"));
        }
    }

    ConcatenatedBatch(List<Part> parts, boolean expirable) {
        this.allParts = parts;
        this.expirable = expirable;
        this.parts = parts;
        this.records = concatenateRecords(parts);
    }

    boolean isExpirable() {
        return expirable;
    }

    boolean isDone() {
        return allParts.get(0).result.isDone();
    }

    int countEvents() {
        return sumEventCounts(parts);
    }

    int countRemovedEvents() {
        return revision == 0 ? 0 : sumEventCounts(allParts) - sumEventCounts(parts);
    }

    Bytes getRecords() {
        return records;
    }

    @Nullable
    Bytes getOriginal() {
        return parts.size() == 1 ? parts.get(0).original : null;
    }

    boolean isAbandoned() {
        return parts.stream().allMatch(Part::isAbandoned);
    }

    /** Returns whether sending this revision could store an abandoned part. */
    boolean hasAbandonedPart() {
        return !stored && parts.stream().anyMatch(Part::isAbandoned);
    }

    /** Requires that {@link #isAbandoned} is false. */
    void removeAbandonedParts() {
        if (hasAbandonedPart()) {
            latestRevision++;
            parts.stream().filter(Part::isAbandoned).forEach(part -> part.endRevision = latestRevision);
            selectRevision(latestRevision);
        }
    }

    /** Returns true if {@code result} leaves open which revision is stored, and selects the next one to send. */
    boolean continueRevisionSearch(PartitionResult result) {
        if (result.failure() == null) {
            if (stored || revision == 0) {
                return false;
            }
            stored = true;
            selectRevision(0);
            return true;
        }
        if (stored && revision < latestRevision && result.failure().code() == ErrorCode.SEQUENCE_REUSED) {
            selectRevision(revision + 1);
            return true;
        }
        return false;
    }

    void completeParts(long firstOffset) {
        long offset = firstOffset;
        for (Part part : allParts) {
            if (revision < part.endRevision) {
                part.result.complete(firstOffset == PartitionResult.UNKNOWN_OFFSET ? firstOffset : offset);
                offset += part.eventCount;
            } else {
                part.failAsAbandoned();
            }
        }
    }

    void failParts(Throwable error) {
        allParts.forEach(part -> part.result.completeExceptionally(error));
    }

    private void selectRevision(int newRevision) {
        revision = newRevision;
        parts = allParts.stream().filter(part -> newRevision < part.endRevision).toList();
        records = concatenateRecords(parts);
    }

    private static int sumEventCounts(List<Part> parts) {
        return parts.stream().mapToInt(part -> part.eventCount).sum();
    }

    private static Bytes concatenateRecords(List<Part> parts) {
        if (parts.size() == 1) {
            return parts.get(0).records;
        }
        ByteBuffer output = ByteBuffer.allocate(
                parts.stream().mapToInt(part -> part.records.getLength()).sum());
        parts.forEach(part -> output.put(part.records.getArray()));
        return Bytes.wrap(output.array());
    }
}
