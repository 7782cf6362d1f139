package io.tierstream.protocolserver.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The entries of one container's log that stopped replicas hold together. Confined to one event loop. */
public interface StoredLog {
    /**
     * The entries that one owner wrote. Those at its end may never have committed.
     *
     * @param ranges in order, and not empty
     * @param commitIndex the greatest commit index that this owner sent with one of them
     */
    record Epoch(long writerEpoch, List<IndexRange> ranges, long commitIndex) {
        public long getFirstIndex() {
            return ranges.get(0).firstIndex();
        }
    }

    int getContainerId();

    /** Returns the epochs that have entries, in order. */
    List<Epoch> listEpochs();

    /**
     * Reads consecutive entries from {@code firstIndex}, while they are below {@code endIndex} and within about {@code maxBytes}.
     * The caller owns the buffers. The result is empty if no replica has an intact copy of the first.
     */
    CompletableFuture<List<ByteBuf>> readEntries(long writerEpoch, long firstIndex, long endIndex, int maxBytes);
}
