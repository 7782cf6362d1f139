package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.log.LogEntry.Fragment;
import io.tierstream.store.log.LogEntry.SessionDefinition;
import io.tierstream.store.log.LogEntry.Trailer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the open log entry. Consecutive entries are slices of one slab, so that an entry of unknown final size needs
 * neither an allocation of its own nor a second copy.
 */
final class EntryBuilder {
    private final ByteBufAllocator allocator;
    private final int slabBytes;
    private final List<SessionDefinition> sessions = new ArrayList<>();
    private final List<Fragment> fragments = new ArrayList<>();
    private final List<LoggedDictionary> dictionaries = new ArrayList<>();

    /** The serial number of the open entry's dictionary in each slot, or 0. */
    private final long[] serialNumbersBySlot = new long[PackedValue.SLOT_COUNT];

    private final LoggedSequences.Builder sequences = new LoggedSequences.Builder();

    /** The readable bytes are the header and the blocks of the open entry. */
    private ByteBuf slab = Unpooled.EMPTY_BUFFER;

    /** What the dictionaries and the trailer will add to the open entry. */
    private int suffixBytes;

    private int dictionaryBytes;

    /** The bytes by which unpacking would lengthen the blocks. */
    private int growthBytes;

    EntryBuilder(ByteBufAllocator allocator, int slabBytes) {
        this.allocator = allocator;
        this.slabBytes = slabBytes;
    }

    /** Returns whether an entry has been started. It need not have any content. */
    boolean isStarted() {
        return slab.isReadable();
    }

    /** Returns the approximate size of the open entry. */
    int getByteCount() {
        return slab.readableBytes() + suffixBytes;
    }

    /** Returns the length of the blocks of the open entry. */
    int getBlocksLength() {
        return Math.max(0, slab.readableBytes() - LogEntry.HEADER_BYTES);
    }

    /** Like {@link #getBlocksLength}, with plain values. */
    int getPlainLength() {
        return getBlocksLength() + growthBytes;
    }

    /**
     * Returns whether a block may join the open entry. It would be applied before any record that is already there, and a slot
     * has one dictionary in an entry.
     */
    boolean canAddBlock(int blockBytes, @Nullable LoggedDictionary dictionary) {
        long serialNumber = dictionary == null ? 0 : serialNumbersBySlot[dictionary.slot()];
        return fragments.isEmpty()
                && slab.writableBytes() >= blockBytes + suffixBytes
                && (dictionary == null || serialNumber == 0 || serialNumber == dictionary.serialNumber());
    }

    /** Starts an entry if there is none, and returns the buffer to which {@code byteCount} bytes can be appended. */
    ByteBuf reserveBytes(int byteCount) {
        int headerBytes = isStarted() ? 0 : LogEntry.HEADER_BYTES;
        if (slab.writableBytes() < headerBytes + byteCount) {
            int capacity = Math.max(slabBytes, slab.readableBytes() + headerBytes + byteCount);
            ByteBuf nextSlab = allocator.directBuffer(capacity, capacity).writeBytes(slab);
            slab.release();
            slab = nextSlab;
        }
        return slab.writeZero(headerBytes);
    }

    void addSession(SessionDefinition definition) {
        sessions.add(definition);
        suffixBytes += definition.session().writerId().length();
    }

    /** Logs the sequences of {@code events}, whose block is added next. */
    void addSequences(String writerId, AcceptedEvents events) {
        suffixBytes += sequences.addBlock(writerId, getPlainLength(), events);
    }

    /** Appends the records of {@code events} behind the header of their block. */
    void addRecords(AcceptedEvents events) {
        int recordsIndex = slab.writerIndex();
        int length = events.getPackedBytes();
        slab.writeBytes(events.getBuffer(), events.getRecordsIndex(), length);
        LoggedDictionary dictionary = events.getDictionary();
        if (dictionary != null) {
            PackedRecords.setSlots(slab, recordsIndex, recordsIndex + length, dictionary.slot());
            growthBytes += events.getRecordBytes() - length;
            if (serialNumbersBySlot[dictionary.slot()] == 0) {
                addDictionary(dictionary);
            }
        }
    }

    void addFragment(Fragment fragment) {
        reserveBytes(0);
        fragments.add(fragment);
        suffixBytes += fragment.bytes().getLength();
    }

    /** Returns the started entry, which the caller owns. */
    ByteBuf finishEntry(long checkpointIndex) {
        int flags = finishPayload();
        LogEntry.setHeader(slab, slab.readerIndex(), checkpointIndex, getBlocksLength(), flags);
        if (!sessions.isEmpty() || !fragments.isEmpty() || !sequences.isEmpty()) {
            byte[] trailer = RecordCodec.encodeToArray(
                    Trailer.class,
                    new Trailer(sessions, fragments, sequences.isEmpty() ? null : sequences.takeSequences()));
            reserveBytes(trailer.length).writeBytes(trailer);
            sessions.clear();
            fragments.clear();
        }
        suffixBytes = 0;
        return slab.readRetainedSlice(slab.readableBytes());
    }

    void close() {
        slab.release();
        slab = Unpooled.EMPTY_BUFFER;
    }

    private void addDictionary(LoggedDictionary dictionary) {
        serialNumbersBySlot[dictionary.slot()] = dictionary.serialNumber();
        int byteCount = (dictionaries.isEmpty() ? PackedBlocks.FOOTER_BYTES : 0)
                + PackedBlocks.DICTIONARY_HEADER_BYTES
                + dictionary.content().getLength();
        dictionaries.add(dictionary);
        dictionaryBytes += byteCount;
        suffixBytes += byteCount;
    }

    /** Adds the dictionaries, or unpacks values that are too few to repay them. Returns the flags of the entry. */
    private int finishPayload() {
        if (dictionaries.isEmpty()) {
            return LogEntry.PLAIN;
        }
        boolean packed = growthBytes > dictionaryBytes;
        if (packed) {
            PackedBlocks.writeSuffix(reserveBytes(dictionaryBytes), dictionaries, getBlocksLength(), getPlainLength());
        } else {
            unpackBlocks();
        }
        dictionaries.forEach(dictionary -> serialNumbersBySlot[dictionary.slot()] = 0);
        dictionaries.clear();
        dictionaryBytes = 0;
        growthBytes = 0;
        return packed ? LogEntry.PACKED : LogEntry.PLAIN;
    }

    private void unpackBlocks() {
        var dictionariesBySlot = new Bytes[PackedValue.SLOT_COUNT];
        dictionaries.forEach(dictionary -> dictionariesBySlot[dictionary.slot()] = dictionary.content());
        ByteBuf plainBlocks = allocator.directBuffer(getPlainLength());
        int blocksIndex = LogEntry.getBlocksIndex(slab);
        PackedBlocks.unpackBlocks(slab, blocksIndex, slab.writerIndex(), dictionariesBySlot, plainBlocks);
        slab.writerIndex(blocksIndex);
        reserveBytes(plainBlocks.readableBytes()).writeBytes(plainBlocks);
        plainBlocks.release();
    }
}
