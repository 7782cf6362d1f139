package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a log entry whose values are as the writers packed them. It holds their dictionaries too, so the entry depends on
 * no other entry or state. A {@code payload} starts at index 0.
 *
 * <pre>
 * event blocks, in which a packed value names a slot. In the journal only, u8 0xff and a Kafka record batch may replace the records.
 * for each dictionary: u8 slot, u16 length, content
 * i32 the length of the blocks
 * i32 their length once unpacked
 * </pre>
 */
final class PackedBlocks {
    static final int FOOTER_BYTES = 2 * Integer.BYTES;
    static final int DICTIONARY_HEADER_BYTES = 3;

    /** No event record has these flags. */
    private static final byte KAFKA_BATCH_MARKER = (byte) 0xff;

    /** The batch from which the records of the block {@code blockNumber} of a payload were converted. */
    record KafkaSource(int blockNumber, Bytes batch) {}

    private PackedBlocks() {}

    /** Appends what follows the blocks. */
    static void writeSuffix(ByteBuf output, List<LoggedDictionary> dictionaries, int blocksLength, int plainLength) {
        for (LoggedDictionary dictionary : dictionaries) {
            output.writeByte(dictionary.slot())
                    .writeShort(dictionary.content().getLength())
                    .writeBytes(dictionary.content().getArray());
        }
        output.writeInt(blocksLength).writeInt(plainLength);
    }

    /** Returns the length of the blocks of the payload that ends at {@code endIndex}. */
    static int getBlocksLength(ByteBuf buffer, int endIndex) {
        return buffer.getInt(endIndex - FOOTER_BYTES);
    }

    /** Like {@link #getBlocksLength}, once they are unpacked. */
    static int getPlainLength(ByteBuf buffer, int endIndex) {
        return buffer.getInt(endIndex - Integer.BYTES);
    }

    /** Returns a view of the dictionary in {@code slot}, or null. */
    static @Nullable ByteBuf findDictionary(ByteBuf payload, int slot) {
        for (ByteBuf input = sliceDictionaries(payload); input.isReadable(); ) {
            int dictionarySlot = input.readUnsignedByte();
            ByteBuf content = input.readSlice(input.readUnsignedShort());
            if (dictionarySlot == slot) {
                return content;
            }
        }
        return null;
    }

    /** Returns copies of the dictionaries, indexed by slot. */
    static Bytes[] readDictionaries(ByteBuf payload) {
        var dictionariesBySlot = new Bytes[PackedValue.SLOT_COUNT];
        for (ByteBuf input = sliceDictionaries(payload); input.isReadable(); ) {
            dictionariesBySlot[input.readUnsignedByte()] =
                    Bytes.wrap(ByteBufUtil.getBytes(input.readSlice(input.readUnsignedShort())));
        }
        return dictionariesBySlot;
    }

    static boolean hasKafkaBatch(ByteBuf payload) {
        int blocksLength = getBlocksLength(payload, payload.writerIndex());
        for (int index = 0; index < blocksLength; index += EventBlock.getLength(payload, index)) {
            if (isKafkaBatch(payload, index)) {
                return true;
            }
        }
        return false;
    }

    /** Appends {@code blocks} to {@code output}, with the batches of {@code sources} in place of their records. */
    static void substituteKafkaBatches(ByteBuf blocks, List<KafkaSource> sources, ByteBuf output) {
        int index = 0;
        int blockNumber = 0;
        for (KafkaSource source : sources) {
            int startIndex = index;
            for (; blockNumber < source.blockNumber; blockNumber++) {
                index += EventBlock.getLength(blocks, index);
            }
            output.writeBytes(blocks, startIndex, EventBlock.getRecordsIndex(index) - startIndex);
            int outputIndex = output.writerIndex() - EventBlock.HEADER_BYTES;
            output.writeByte(KAFKA_BATCH_MARKER).writeBytes(source.batch.getArray());
            EventBlock.setEndIndex(output, outputIndex, output.writerIndex());
            index += EventBlock.getLength(blocks, index);
            blockNumber++;
        }
        output.writeBytes(blocks, index, blocks.writerIndex() - index);
    }

    /** Appends the plain form of the blocks in [{@code startIndex}, {@code endIndex}) to {@code output}. */
    static void unpackBlocks(ByteBuf buffer, int startIndex, int endIndex, Bytes[] dictionariesBySlot, ByteBuf output) {
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            for (int index = startIndex; index < endIndex; index += EventBlock.getLength(buffer, index)) {
                int outputIndex = output.writerIndex();
                output.writeBytes(buffer, index, EventBlock.HEADER_BYTES);
                int recordsIndex = EventBlock.getRecordsIndex(index);
                int blockEndIndex = index + EventBlock.getLength(buffer, index);
                if (isKafkaBatch(buffer, index)) {
                    KafkaBatches.convertStoredBatch(
                            buffer.nioBuffer(recordsIndex + 1, blockEndIndex - recordsIndex - 1), output);
                } else {
                    PackedRecords.unpackRecords(
                            decompressor,
                            slot -> dictionariesBySlot[slot],
                            buffer,
                            recordsIndex,
                            blockEndIndex,
                            output);
                }
                EventBlock.setEndIndex(output, outputIndex, output.writerIndex());
            }
        }
    }

    private static boolean isKafkaBatch(ByteBuf buffer, int blockIndex) {
        return buffer.getByte(EventBlock.getRecordsIndex(blockIndex)) == KAFKA_BATCH_MARKER;
    }

    private static ByteBuf sliceDictionaries(ByteBuf payload) {
        int blocksLength = getBlocksLength(payload, payload.writerIndex());
        return payload.slice(blocksLength, payload.writerIndex() - FOOTER_BYTES - blocksLength);
    }
}
