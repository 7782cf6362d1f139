package io.tierstream.client.writer;

import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of the event that a thread is about to append. Each thread reuses one instance, so that it packs a value without a lock
 * and without allocating.
 */
public final class EncodedEvent {
    /** An estimate of the memory that an event occupies besides its record. */
    static final int OVERHEAD_BYTES = 72;

    /** A longer record gets an array of its own, and is not packed. */
    private static final int MAX_SCRATCH_RECORD_BYTES = PackedValue.MAX_PLAIN_BYTES + (2 << 10);

    private static final int NOT_ROUTED = -1;
    private static final byte[] EMPTY = {};
    private static final ThreadLocal<EncodedEvent> INSTANCES =
            ThreadLocal.withInitial(() -> new EncodedEvent(new EventRouter()));

    private byte[] array = EMPTY;
    private int length;
    private int plainLength;
    private @Nullable Bytes dictionary;

    private final EventRouter router;

    /** The map by which the event was last routed. */
    private @Nullable SegmentMap segments;

    private int intervalIndex;

    private EncodedEvent(EventRouter router) {
        this.router = router;
    }

    /** Encodes an event, or throws as {@link EventRecord#encode} does. The result is valid until the thread's next call. */
    static EncodedEvent encodeEvent(
            ValuePacker packer,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long eventTimeMicros,
            List<Header> headers) {
        byte[] headerBytes = headers.isEmpty() ? EMPTY : EventRecord.encodeHeaders(headers);
        int plainLength = EventRecord.computeLength(key, value, eventTimeMicros, headerBytes);
        EncodedEvent reused = INSTANCES.get();
        EncodedEvent event = plainLength > MAX_SCRATCH_RECORD_BYTES ? new EncodedEvent(reused.router) : reused;
        event.prepareArray(plainLength, packer.getDictionary());
        int valueIndex = EventRecord.writePrefix(event.array, key, value, eventTimeMicros, headerBytes);
        if (value != null && !event.tryPackValue(packer, value, valueIndex)) {
            System.arraycopy(value, 0, event.array, valueIndex, value.length);
        }
        return event;
    }

    /** Returns the bytes that count against {@link io.tierstream.client.WriterOptions#bufferBytes}. */
    public int getBufferBytes() {
        return OVERHEAD_BYTES + plainLength;
    }

    /** Finds the interval of the key, unless it is known for {@code currentSegments}. */
    @SuppressWarnings("ReferenceEquality") // A changed map is a new instance.
    void routeEvent(SegmentMap currentSegments, KeyRouter keyRouter) {
        if (segments != currentSegments) {
            segments = currentSegments;
            intervalIndex = NOT_ROUTED;
        }
        if (intervalIndex == NOT_ROUTED) {
            intervalIndex = router.findIntervalIndex(currentSegments, keyRouter, array, 0);
        }
    }

    SegmentMap getSegments() {
        return Objects.requireNonNull(segments);
    }

    int getIntervalIndex() {
        return intervalIndex;
    }

    SegmentInfo getSegment() {
        return getSegments().getSegment(intervalIndex);
    }

    /** Returns an array that starts with the record. */
    byte[] getArray() {
        return array;
    }

    int getLength() {
        return length;
    }

    /** Returns the length of the record with a plain value, which is what limits count. */
    int getPlainLength() {
        return plainLength;
    }

    /** Returns the writer's dictionary at the time of encoding, even if the value is plain. */
    @Nullable
    Bytes getDictionary() {
        return dictionary;
    }

    /** Returns the record in an array that the caller owns. */
    byte[] takeRecord() {
        return plainLength > MAX_SCRATCH_RECORD_BYTES ? array : Arrays.copyOf(array, length);
    }

    @SuppressWarnings("ReferenceEquality") // Skips the collector's barrier for an unchanged field.
    private void prepareArray(int newLength, @Nullable Bytes newDictionary) {
        boolean scratch = newLength <= MAX_SCRATCH_RECORD_BYTES;
        int capacity = scratch ? newLength + PackedValue.MAX_GROWTH_BYTES : newLength;
        if (array.length < capacity) {
            array = new byte[scratch ? 2 * Integer.highestOneBit(capacity) : capacity];
        }
        intervalIndex = NOT_ROUTED;
        length = newLength;
        plainLength = newLength;
        if (dictionary != newDictionary) {
            dictionary = newDictionary;
        }
    }

    private boolean tryPackValue(ValuePacker packer, byte[] value, int valueIndex) {
        if (dictionary == null || plainLength > MAX_SCRATCH_RECORD_BYTES) {
            return false;
        }
        int packedLength = packer.packValue(dictionary, value, array, valueIndex);
        if (packedLength < 0 || valueIndex + packedLength > PackedValue.MAX_PLAIN_BYTES) {
            return false; // Long headers could exceed a limit once unpacked.
        }
        length = valueIndex + packedLength;
        EventRecord.markValuePacked(array, length);
        return true;
    }
}
