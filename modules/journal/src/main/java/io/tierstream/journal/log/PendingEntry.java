package io.tierstream.journal.log;

import io.netty.buffer.ByteBuf;

/**
 * An entry that has not committed. It owns one reference to {@code content}.
 *
 * @param logOffset the total length of the entries that this owner appended before it
 */
record PendingEntry(long index, long logOffset, int checksum, ByteBuf content) {}
