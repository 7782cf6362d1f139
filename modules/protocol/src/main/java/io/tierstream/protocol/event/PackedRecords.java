package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import java.util.function.IntFunction;

/** Operations on consecutive {@link EventRecord}s in [{@code index}, {@code endIndex}), of which any may have a {@link PackedValue}. */
public final class PackedRecords {
    private PackedRecords() {}

    /** Returns the bytes by which unpacking would lengthen the records. */
    public static int computeGrowth(ByteBuf buffer, int index, int endIndex) {
        int growth = 0;
        for (int recordIndex = index;
                recordIndex < endIndex;
                recordIndex += EventRecord.getLength(buffer, recordIndex)) {
            if (EventRecord.isValuePacked(buffer, recordIndex)) {
                growth += PackedValue.getPlainLength(buffer, EventRecord.getValueIndex(buffer, recordIndex))
                        - EventRecord.getValueLength(buffer, recordIndex);
            }
        }
        return growth;
    }

    /** Appends the plain form of the records to {@code output}, or throws a {@code TierstreamException}. */
    public static void unpackRecords(
            PackedValue.Decompressor decompressor,
            IntFunction<Bytes> dictionariesBySlot,
            ByteBuf buffer,
            int index,
            int endIndex,
            ByteBuf output) {
        for (int recordIndex = index;
                recordIndex < endIndex;
                recordIndex += EventRecord.getLength(buffer, recordIndex)) {
            if (!EventRecord.isValuePacked(buffer, recordIndex)) {
                output.writeBytes(buffer, recordIndex, EventRecord.getLength(buffer, recordIndex));
                continue;
            }
            int outputIndex = output.writerIndex();
            int valueIndex = EventRecord.getValueIndex(buffer, recordIndex);
            output.writeBytes(buffer, recordIndex, valueIndex - recordIndex);
            decompressor.writeValue(
                    dictionariesBySlot.apply(PackedValue.getSlot(buffer, valueIndex)), buffer, valueIndex, output);
            EventRecord.markValuePlain(output, outputIndex, output.writerIndex());
        }
    }

    /** Returns the plain form of one record. */
    public static byte[] unpackRecord(Bytes dictionary, byte[] record) {
        ByteBuf output = Unpooled.buffer();
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            unpackRecords(decompressor, slot -> dictionary, Unpooled.wrappedBuffer(record), 0, record.length, output);
        }
        return ByteBufUtil.getBytes(output);
    }

    /** Returns whether any value is packed. */
    public static boolean setSlots(ByteBuf buffer, int index, int endIndex, int slot) {
        boolean packed = false;
        for (int recordIndex = index;
                recordIndex < endIndex;
                recordIndex += EventRecord.getLength(buffer, recordIndex)) {
            if (EventRecord.isValuePacked(buffer, recordIndex)) {
                PackedValue.setSlot(buffer, EventRecord.getValueIndex(buffer, recordIndex), slot);
                packed = true;
            }
        }
        return packed;
    }

    /** Returns the slot of the first packed value, which all of one block share, or -1. */
    public static int findSlot(ByteBuf buffer, int index, int endIndex) {
        for (int recordIndex = index;
                recordIndex < endIndex;
                recordIndex += EventRecord.getLength(buffer, recordIndex)) {
            if (EventRecord.isValuePacked(buffer, recordIndex)) {
                return PackedValue.getSlot(buffer, EventRecord.getValueIndex(buffer, recordIndex));
            }
        }
        return -1;
    }
}
