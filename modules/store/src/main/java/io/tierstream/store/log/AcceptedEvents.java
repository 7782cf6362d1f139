package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive event records of an append request that passed every check. It borrows the request's buffer. One object describes
 * each batch of a request in turn, so no method may keep it.
 */
public final class AcceptedEvents {
    private final ByteBuf buffer;
    private final @Nullable Bytes kafkaBatch;
    private @Nullable Segment segment;
    private @Nullable SegmentWriter writer;
    private @Nullable KeyRange addedRange;
    private @Nullable LoggedDictionary dictionary;
    private int recordsIndex;
    private int endIndex;
    private int growthBytes;
    private int eventCount;
    private long lastSequence;
    private int sequencesIndex;

    /** {@code kafkaBatch} is the batch from which all of {@code buffer} was converted, if the journal should store that instead. */
    public AcceptedEvents(ByteBuf buffer, @Nullable Bytes kafkaBatch) {
        this.buffer = buffer;
        this.kafkaBatch = kafkaBatch;
    }

    /** {@code newAddedRange} encloses the keys that are outside the writer's own range; null if there are none. */
    public void setTarget(Segment newSegment, SegmentWriter newWriter, @Nullable KeyRange newAddedRange) {
        segment = newSegment;
        writer = newWriter;
        addedRange = newAddedRange;
    }

    /** Selects the records in [{@code newRecordsIndex}, {@code newEndIndex}), which unpacking with {@code newDictionary} lengthens by {@code newGrowthBytes}. */
    public void setRecords(
            int newRecordsIndex, int newEndIndex, int newGrowthBytes, @Nullable LoggedDictionary newDictionary) {
        recordsIndex = newRecordsIndex;
        endIndex = newEndIndex;
        growthBytes = newGrowthBytes;
        dictionary = newGrowthBytes == 0 ? null : newDictionary;
    }

    /** The buffer has the sequences from {@code newSequencesIndex} on, 8 bytes each. Only a session with fingerprints needs that. */
    public void setSequences(int newEventCount, long newLastSequence, int newSequencesIndex) {
        eventCount = newEventCount;
        lastSequence = newLastSequence;
        sequencesIndex = newSequencesIndex;
    }

    public Segment getSegment() {
        return Objects.requireNonNull(segment);
    }

    public SegmentWriter getWriter() {
        return Objects.requireNonNull(writer);
    }

    public ByteBuf getBuffer() {
        return buffer;
    }

    public int getRecordsIndex() {
        return recordsIndex;
    }

    /** Returns the length of the records with plain values. */
    public int getRecordBytes() {
        return getPackedBytes() + growthBytes;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the length of the records in the buffer. */
    int getPackedBytes() {
        return endIndex - recordsIndex;
    }

    @Nullable
    KeyRange getAddedRange() {
        return addedRange;
    }

    /** Returns that of the packed values, or null if there are none. */
    @Nullable
    LoggedDictionary getDictionary() {
        return dictionary;
    }

    @Nullable
    Bytes getKafkaBatch() {
        return kafkaBatch;
    }

    long getLastSequence() {
        return lastSequence;
    }

    long getSequence(int eventIndex) {
        return buffer.getLong(sequencesIndex + eventIndex * Long.BYTES);
    }
}
