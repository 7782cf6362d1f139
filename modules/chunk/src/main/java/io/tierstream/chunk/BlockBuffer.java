package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;

/** A borrowed buffer of {@link EventBlock}s, and the dictionaries of its packed values. Only absolute reads are used. */
final class BlockBuffer {
    static final Bytes[] NO_DICTIONARIES = {};

    private final ByteBuf owner;
    private final ByteBuffer view;
    private final ByteBuf flatView;
    private final Bytes[] dictionaries;

    /** {@code dictionaries} is indexed by slot, and empty if all values are plain. */
    BlockBuffer(ByteBuf buffer, Bytes[] dictionaries) {
        this.owner = buffer;
        this.view = buffer.nioBuffer(0, buffer.writerIndex()).slice();
        this.flatView = dictionaries.length == 0 ? buffer : FlatBuffer.borrowView(buffer);
        this.dictionaries = dictionaries;
    }

    /** Returns a view with the indexes of the buffer. */
    ByteBuffer getView() {
        return view;
    }

    /** Like {@link #getView}, for the accessors that take a {@code ByteBuf}. */
    ByteBuf getFlatView() {
        return flatView;
    }

    /** Returns the length of the records in {@code [startIndex, endIndex)} with plain values. */
    int computeRecordBytes(int startIndex, int endIndex) {
        int growthBytes = dictionaries.length == 0 ? 0 : PackedRecords.computeGrowth(flatView, startIndex, endIndex);
        return endIndex - startIndex + growthBytes;
    }

    boolean mayHavePackedValues() {
        return dictionaries.length > 0;
    }

    Bytes getDictionary(int slot) {
        return dictionaries[slot];
    }

    /** Throws if the buffer has been released, which reading a view does not detect. */
    void checkAccessible() {
        ByteBufUtil.ensureAccessible(owner);
    }
}
