package io.tierstream.client.writer;

import io.netty.buffer.ByteBuf;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An accepted, unacknowledged event. It is in an {@link EventList}, and then in the linked list of one segment queue. Its
 * slab reuses it, so no reference to it may be used after {@link #complete}.
 */
final class PendingEvent {
    private static final Logger LOGGER = LoggerFactory.getLogger(PendingEvent.class);
    private static final int CACHE_LINE_BYTES = 64;

    EventSlab slab;
    int recordIndex;
    private int recordLength;

    /** The length of the record with a plain value, which is what limits count. */
    private int plainLength;

    /** Null if it is that of the slab. */
    private @Nullable AppendCallback callback;

    private boolean pending;
    private long context;
    long sequence;

    /** When the first of the events that reached the loop together was accepted, which is no later than when it was first sent. */
    long startNanos;

    /** The stamp with which the event was last sent. It may rise only while the event is not in doubt. */
    int stamp;

    /** Whether the event was sent in a batch whose result is unknown, and so may be stored. */
    boolean inDoubt;

    /** Whether a {@link DuplicateVerifier} has found the event. */
    boolean verifiedDuplicate;

    /** The account that was charged for the event, if any. */
    BufferCredits.@Nullable Account account;

    @Nullable
    PendingEvent next;

    PendingEvent(EventSlab slab) {
        this.slab = slab;
    }

    /** Makes this a new event, whose record is already in {@code ownSlab}. It reads no field, since that would miss the cache. */
    @SuppressWarnings("ReferenceEquality") // A callback may define equality.
    void initialize(
            EventSlab ownSlab,
            long newSequence,
            int length,
            int newPlainLength,
            AppendCallback newCallback,
            long newContext) {
        sequence = newSequence;
        recordLength = length;
        plainLength = newPlainLength;
        if (ownSlab.callback == null) {
            ownSlab.callback = newCallback;
        } else if (ownSlab.callback != newCallback) {
            callback = newCallback;
        }
        context = newContext;
        pending = true;
        inDoubt = false;
        verifiedDuplicate = false;
    }

    /** Reads a field in each cache line, for a {@link Prefetcher}. The JVM lays out references last. */
    long loadFields() {
        return recordIndex + startNanos + (next == null ? 0 : 1);
    }

    /** Reads a byte in each of the first cache lines of the record. The processor prefetches the rest of a long one. */
    int loadRecord() {
        byte[] bytes = slab.bytes;
        int lastIndex = recordIndex + recordLength - 1;
        return bytes[recordIndex]
                + bytes[Math.min(recordIndex + CACHE_LINE_BYTES, lastIndex)]
                + bytes[Math.min(recordIndex + 2 * CACHE_LINE_BYTES, lastIndex)]
                + bytes[Math.min(recordIndex + 3 * CACHE_LINE_BYTES, lastIndex)]
                + bytes[Math.min(recordIndex + 4 * CACHE_LINE_BYTES, lastIndex)];
    }

    boolean isPending() {
        return pending;
    }

    /** Returns the dictionary that the writer must have set when it sends this event, or null if any will do. */
    @Nullable
    Bytes getDictionary() {
        return slab.dictionary;
    }

    int getRecordLength() {
        return recordLength;
    }

    void writeRecord(ByteBuf output) {
        output.writeBytes(slab.bytes, recordIndex, recordLength);
    }

    byte[] copyRecord() {
        return Arrays.copyOfRange(slab.bytes, recordIndex, recordIndex + recordLength);
    }

    /** A null key counts as the empty key. */
    Bytes copyKey() {
        int keyIndex = EventRecord.getKeyIndex(recordIndex);
        return Bytes.wrap(
                Arrays.copyOfRange(slab.bytes, keyIndex, keyIndex + EventRecord.getKeyLength(slab.bytes, recordIndex)));
    }

    byte[] copyPlainRecord() {
        return recordLength == plainLength
                ? copyRecord()
                : PackedRecords.unpackRecord(Objects.requireNonNull(slab.dictionary), copyRecord());
    }

    /** Returns the bytes that the event would occupy in an {@link AppendBatch} with a plain value. */
    int getBatchBytes() {
        return Long.BYTES + plainLength;
    }

    /** Returns the bytes that count against {@link WriterOptions#bufferBytes}. */
    int getBufferBytes() {
        return EncodedEvent.OVERHEAD_BYTES + plainLength;
    }

    private AppendCallback getCallback() {
        return Objects.requireNonNull(callback == null ? slab.callback : callback);
    }

    boolean isWithdrawn() {
        return getCallback() instanceof WithdrawableCallback withdrawable && withdrawable.isWithdrawn();
    }

    /** Runs the caller's callback, whose failure must not affect other events. */
    void complete(@Nullable TierstreamException error) {
        AppendCallback completedCallback = getCallback();
        pending = false;
        if (callback != null) {
            callback = null;
        }
        next = null; // A dead event in the old generation would otherwise keep all later ones alive.
        slab.pendingCount--;
        if (account != null) {
            account.releaseBytes(getBufferBytes());
            account = null;
        }
        try {
            completedCallback.onComplete(context, error);
        } catch (Throwable exception) { // Other JVM languages throw checked exceptions, and tests throw errors.
            LOGGER.warn("The append callback for sequence={} threw an exception", sequence, exception);
        }
    }
}
