package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one log entry with their values as the writers packed them. The entry holds their dictionaries too, so it
 * depends on no other entry or state. Not thread-safe.
 *
 * <pre>
 * event blocks, in which a packed value names a slot, and u8 0xff and a Kafka record batch may replace the records
 * for each dictionary: u8 slot, u16 length, content
 * i32 the length of the blocks
 * i32 their length once unpacked
 * </pre>
 */
final class PackedBlocks {
    private static final int FOOTER_BYTES = 2 * Integer.BYTES;

    /** No event record has these flags. */
    private static final byte KAFKA_BATCH_MARKER = (byte) 0xff;

    private static final int INITIAL_CAPACITY = 64 << 10;

    /** Reused for every entry, so that it stays in the CPU cache. */
    private ByteBuf blocks = Unpooled.EMPTY_BUFFER;

    private List<LoggedDictionary> dictionaries = new ArrayList<>();
    private boolean hasKafkaBatch;

    /** Returns whether the open entry has a packed value or a Kafka batch. */
    boolean isStarted() {
        return hasKafkaBatch || !dictionaries.isEmpty();
    }

    boolean hasKafkaBatch() {
        return hasKafkaBatch;
    }

    List<LoggedDictionary> getDictionaries() {
        return dictionaries;
    }

    /** Mirrors the block that ends {@code entry}, whose readable bytes are the open entry. */
    void addBlock(ByteBuf entry, int blockIndex, @Nullable PackedSource source) {
        boolean started = isStarted();
        if (source == null || (source.dictionary() != null && !addDictionary(source.dictionary()))) {
            if (started) {
                blocks.writeBytes(entry, blockIndex, EventBlock.getLength(entry, blockIndex));
            }
            return;
        }
        if (!started) {
            if (blocks.capacity() == 0) {
                blocks = entry.alloc().directBuffer(INITIAL_CAPACITY);
            }
            int firstIndex = LogEntry.getBlocksIndex(entry);
            blocks.clear().writeBytes(entry, firstIndex, blockIndex - firstIndex);
        }
        int packedIndex = blocks.writerIndex();
        blocks.writeBytes(entry, blockIndex, EventBlock.HEADER_BYTES);
        if (source.dictionary() == null) {
            hasKafkaBatch = true;
            blocks.writeByte(KAFKA_BATCH_MARKER);
        }
        blocks.writeBytes(source.buffer(), source.recordsIndex(), source.recordBytes());
        EventBlock.setEndIndex(blocks, packedIndex, blocks.writerIndex());
    }

    /** Ends the open entry, and returns its encoding, which is valid until the next block is added. */
    ByteBuf finishEntry(int plainLength) {
        int packedLength = blocks.readableBytes();
        for (LoggedDictionary dictionary : dictionaries) {
            blocks.writeByte(dictionary.slot())
                    .writeShort(dictionary.content().getLength())
                    .writeBytes(dictionary.content().getArray());
        }
        dictionaries = new ArrayList<>();
        hasKafkaBatch = false;
        return blocks.writeInt(packedLength).writeInt(plainLength);
    }

    void close() {
        blocks.release();
        blocks = Unpooled.EMPTY_BUFFER;
    }

    static int getBlocksLength(ByteBuf encoding) {
        return encoding.getInt(encoding.writerIndex() - FOOTER_BYTES);
    }

    static int getPlainLength(ByteBuf encoding) {
        return encoding.getInt(encoding.writerIndex() - Integer.BYTES);
    }

    /** Appends the plain blocks to {@code output}. {@code encoding} starts at index 0. */
    static void unpackBlocks(ByteBuf encoding, ByteBuf output) {
        int blocksLength = getBlocksLength(encoding);
        var dictionariesBySlot = new Bytes[PackedValue.SLOT_COUNT];
        ByteBuf input = encoding.slice(blocksLength, encoding.writerIndex() - FOOTER_BYTES - blocksLength);
        while (input.isReadable()) {
            dictionariesBySlot[input.readUnsignedByte()] =
                    Bytes.wrap(ByteBufUtil.getBytes(input.readSlice(input.readUnsignedShort())));
        }
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            for (int index = 0; index < blocksLength; index += EventBlock.getLength(encoding, index)) {
                int outputIndex = output.writerIndex();
                output.writeBytes(encoding, index, EventBlock.HEADER_BYTES);
                int recordsIndex = EventBlock.getRecordsIndex(index);
                int endIndex = index + EventBlock.getLength(encoding, index);
                if (encoding.getByte(recordsIndex) == KAFKA_BATCH_MARKER) {
                    KafkaBatches.convertStoredBatch(
                            encoding.nioBuffer(recordsIndex + 1, endIndex - recordsIndex - 1), output);
                } else {
                    PackedRecords.unpackRecords(
                            decompressor, slot -> dictionariesBySlot[slot], encoding, recordsIndex, endIndex, output);
                }
                EventBlock.setEndIndex(output, outputIndex, output.writerIndex());
            }
        }
    }

    /** Returns false if the open entry uses the dictionary's slot for an earlier one. */
    private boolean addDictionary(LoggedDictionary added) {
        for (LoggedDictionary dictionary : dictionaries) {
            if (dictionary.slot() == added.slot()) {
                return dictionary.serialNumber() == added.serialNumber();
            }
        }
        return dictionaries.add(added);
    }
}
