package io.tierstream.store.latest;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.log.LogEntry;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Adds the blocks of log entries to the tables of their streams. One thread uses it at a time. */
final class EntryScanner {
    private static final int MAX_SEGMENT_COUNT = 1 << 18;

    /** A block names only its segment. */
    private final Long2LongMap streamIdsBySegmentId = new Long2LongOpenHashMap();

    /** A table, and the dictionaries of the present entry that it has used. */
    static final class Target implements IntFunction<Bytes> {
        private final long streamId;
        private final KeyTable table;
        private final @Nullable Bytes[] dictionariesBySlot = new Bytes[PackedValue.SLOT_COUNT];
        private ByteBuf entry = Unpooled.EMPTY_BUFFER;

        Target(long streamId, KeyTable table) {
            this.streamId = streamId;
            this.table = table;
        }

        @Override
        public Bytes apply(int slot) {
            Bytes dictionary = dictionariesBySlot[slot];
            if (dictionary == null) {
                dictionary =
                        table.internDictionary(Bytes.wrap(ByteBufUtil.getBytes(LogEntry.sliceDictionary(entry, slot))));
                dictionariesBySlot[slot] = dictionary;
            }
            return dictionary;
        }

        @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the content.
        private void addBlock(ByteBuf blockEntry, ByteBuf view, int blockIndex) {
            if (entry != blockEntry) {
                entry = blockEntry;
                Arrays.fill(dictionariesBySlot, null);
            }
            table.addBlock(view, blockIndex, this);
        }
    }

    EntryScanner() {
        streamIdsBySegmentId.defaultReturnValue(Long.MIN_VALUE);
    }

    void addSegments(Map<Long, Long> streamIdsByNewSegmentId) {
        if (streamIdsBySegmentId.size() > MAX_SEGMENT_COUNT) {
            streamIdsBySegmentId.clear();
        }
        streamIdsBySegmentId.putAll(streamIdsByNewSegmentId);
    }

    /** Returns the segments whose blocks it has skipped because they lack {@link #addSegments}. It borrows {@code entries}. */
    List<Long> scanEntries(List<ByteBuf> entries, List<Target> targets, long maxTableBytes) {
        Long2ObjectMap<List<Target>> targetsByStreamId = new Long2ObjectOpenHashMap<>();
        targets.forEach(target -> targetsByStreamId
                .computeIfAbsent(target.streamId, (long _) -> new ArrayList<>())
                .add(target));
        targets.forEach(target -> target.table.limitSize(maxTableBytes));
        Set<Long> unknownIds = new TreeSet<>();
        for (ByteBuf entry : entries) {
            ByteBuf view = FlatBuffer.borrowView(entry);
            int endIndex = LogEntry.getBlocksEndIndex(view);
            for (int index = LogEntry.getBlocksIndex(view);
                    index < endIndex;
                    index += EventBlock.getLength(view, index)) {
                long segmentId = EventBlock.getSegmentId(view, index);
                long streamId = streamIdsBySegmentId.get(segmentId);
                if (streamId == Long.MIN_VALUE) {
                    unknownIds.add(segmentId);
                }
                for (Target target : targetsByStreamId.getOrDefault(streamId, List.of())) {
                    target.addBlock(entry, view, index);
                    target.table.limitSize(maxTableBytes);
                }
            }
        }
        return List.copyOf(unknownIds);
    }
}
