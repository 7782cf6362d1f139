package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.ReadMessage.DictionaryDefined;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.log.LoggedDictionary;
import java.util.List;

/** Sends one reader the dictionaries of the blocks that it receives, and no others, since it may lack the right to their streams. */
final class DictionarySender {
    private final Connection connection;
    private final long[] serialNumbersBySlot = new long[PackedValue.SLOT_COUNT];

    DictionarySender(Connection connection) {
        this.connection = connection;
    }

    /** Prepares the reader for the block at {@code blockIndex}, and returns the bytes by which unpacking lengthens it. */
    int prepareBlock(List<LoggedDictionary> dictionaries, ByteBuf content, int blockIndex, int endIndex) {
        int recordsIndex = EventBlock.getRecordsIndex(blockIndex);
        int slot = PackedRecords.findSlot(content, recordsIndex, endIndex);
        for (LoggedDictionary dictionary : dictionaries) {
            if (dictionary.slot() == slot && serialNumbersBySlot[slot] != dictionary.serialNumber()) {
                serialNumbersBySlot[slot] = dictionary.serialNumber();
                connection.send(new DictionaryDefined(slot, dictionary.content()));
            }
        }
        return PackedRecords.computeGrowth(content, recordsIndex, endIndex);
    }
}
