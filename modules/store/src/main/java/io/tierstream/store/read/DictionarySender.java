package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.ReadMessage.DictionaryDefined;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.log.LogEntry;
import io.tierstream.store.log.LoggedDictionary;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Sends one reader the dictionaries of the blocks that it receives, and no others, since it may lack the right to their streams. */
final class DictionarySender {
    private final Registry registry;
    private final PushBuilder output;
    private final long[] serialNumbersBySlot = new long[PackedValue.SLOT_COUNT];

    /** A bit for each slot whose dictionary in the present entry the reader has. */
    private long definedSlots;

    /** Numbers the dictionary that a container's readers last met in each slot, so that a connection holds no copy. */
    static final class Registry {
        private final @Nullable LoggedDictionary[] slots = new LoggedDictionary[PackedValue.SLOT_COUNT];
        private long lastSerialNumber;

        private LoggedDictionary internDictionary(int slot, ByteBuf content) {
            LoggedDictionary known = slots[slot];
            if (known == null
                    || !content.nioBuffer()
                            .equals(ByteBuffer.wrap(known.content().getArray()))) {
                known = new LoggedDictionary(slot, ++lastSerialNumber, Bytes.wrap(ByteBufUtil.getBytes(content)));
                slots[slot] = known;
            }
            return known;
        }
    }

    DictionarySender(Registry registry, PushBuilder output) {
        this.registry = registry;
        this.output = output;
    }

    /** Precedes the blocks of each entry. */
    void startEntry() {
        definedSlots = 0;
    }

    /** Prepares the reader for the block at {@code blockIndex}, and returns the bytes by which unpacking lengthens it. */
    int prepareBlock(ByteBuf entry, int blockIndex, int endIndex) {
        int recordsIndex = EventBlock.getRecordsIndex(blockIndex);
        int slot = PackedRecords.findSlot(entry, recordsIndex, endIndex);
        if (slot < 0) {
            return 0;
        }
        if ((definedSlots & 1L << slot) == 0) {
            defineSlot(entry, slot);
        }
        return PackedRecords.computeGrowth(entry, recordsIndex, endIndex);
    }

    private void defineSlot(ByteBuf entry, int slot) {
        LoggedDictionary dictionary = registry.internDictionary(slot, LogEntry.sliceDictionary(entry, slot));
        if (serialNumbersBySlot[slot] != dictionary.serialNumber()) {
            serialNumbersBySlot[slot] = dictionary.serialNumber();
            output.sendMessage(new DictionaryDefined(slot, dictionary.content()));
        }
        definedSlots |= 1L << slot;
    }
}
