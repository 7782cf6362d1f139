package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;

/**
 * Describes bytes of one entry in a data file. An entry that does not fit in one batch is split into fragments, which are
 * consecutive in write order. The encoding is the components in order, big-endian.
 *
 * @param commitIndex the commit index that the owner sent with the entry
 * @param offset where the bytes start within the entry
 * @param position where the bytes start within the file
 * @param checksum the CRC32C of these bytes alone
 */
record Fragment(
        int containerId,
        long writerEpoch,
        long index,
        long commitIndex,
        int entryLength,
        int entryChecksum,
        int offset,
        int position,
        int length,
        int checksum) {
    static final int ENCODED_BYTES = 52;

    static Fragment decode(ByteBuf input) {
        return new Fragment(
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt());
    }

    void encode(ByteBuf output) {
        output.writeInt(containerId)
                .writeLong(writerEpoch)
                .writeLong(index)
                .writeLong(commitIndex)
                .writeInt(entryLength)
                .writeInt(entryChecksum)
                .writeInt(offset)
                .writeInt(position)
                .writeInt(length)
                .writeInt(checksum);
    }

    boolean continues(Fragment previous) {
        return containerId == previous.containerId
                && writerEpoch == previous.writerEpoch
                && index == previous.index
                && offset == previous.offset + previous.length;
    }

    boolean endsEntry() {
        return offset + length == entryLength;
    }
}
