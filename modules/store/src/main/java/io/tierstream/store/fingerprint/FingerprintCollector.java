package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.store.log.LoggedSequences;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.Run;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.Window;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes the fingerprints of the events with logged sequences in entries of one window. It is created on the container's loop,
 * and then shares nothing mutable with it, so that {@link #collectGroups} can run on a worker, once.
 */
final class FingerprintCollector {
    /** A search reads a group's fingerprints as a whole. */
    private static final int MAX_GROUP_EVENTS = 8 << 10;

    private final Long2ObjectMap<SegmentRouting> routingBySegmentId = new Long2ObjectOpenHashMap<>();
    private final Map<GroupKey, GroupBuilder> openGroups = new HashMap<>();
    private final List<GroupBuilder> groups = new ArrayList<>();
    private final EventFingerprinter fingerprinter = new EventFingerprinter();
    private final KeyScanner scanner = new KeyScanner();

    /** {@code events} has the layout that {@link FingerprintGroup} describes. */
    record CollectedGroup(long streamId, FingerprintGroup group, Bytes events) {}

    private record SegmentRouting(long streamId, KeyRouter router) {}

    private record GroupKey(String writerId, long segmentId) {}

    FingerprintCollector(Window window) {
        for (Run run : window.getRuns()) {
            Segment segment = run.getSegment();
            routingBySegmentId.put(
                    segment.getId(), new SegmentRouting(segment.getStream().streamId(), segment.getRouting()));
        }
    }

    /**
     * Borrows {@code entries}, which are uncompressed. The fingerprints stay off the heap until all are computed. That takes longer than
     * two young collections on a busy node, so they would fill the old generation (see {@code journal/kafka-latency.md}).
     */
    List<CollectedGroup> collectGroups(ByteBufAllocator allocator, List<ByteBuf> entries) {
        ByteBuf runs = allocator.directBuffer();
        try {
            for (ByteBuf entry : entries) {
                LoggedSequences.visitBlocks(
                        entry,
                        (writerId, plainEntry, blockIndex, sequences) ->
                                addBlock(writerId, plainEntry, blockIndex, sequences, runs));
            }
            List<ByteBuf> eventsByGroup =
                    groups.stream().map(GroupBuilder::startEvents).toList();
            while (runs.isReadable()) {
                eventsByGroup.get(runs.readInt()).writeBytes(runs, runs.readInt());
            }
            return groups.stream()
                    .map(group -> group.createGroup(eventsByGroup.get(group.groupIndex)))
                    .toList();
        } finally {
            runs.release();
        }
    }

    /** Appends a run to {@code runs} for each group that gets events: the group's index, the run's length and the encoded events. */
    private void addBlock(String writerId, ByteBuf entry, int blockIndex, long[] sequences, ByteBuf runs) {
        var key = new GroupKey(writerId, EventBlock.getSegmentId(entry, blockIndex));
        KeyRouter router = routingBySegmentId.get(key.segmentId).router;
        ByteBuffer block = entry.nioBuffer(blockIndex, EventBlock.getLength(entry, blockIndex))
                .slice();
        GroupBuilder group = openGroups.get(key);
        int recordOffset = EventBlock.getRecordsIndex(0);
        for (int eventIndex = 0; eventIndex < sequences.length; ) {
            if (group == null || group.eventCount == MAX_GROUP_EVENTS) {
                group = new GroupBuilder(key, groups.size(), sequences[eventIndex]);
                openGroups.put(key, group);
                groups.add(group);
            }
            int startIndex = runs.writeInt(group.groupIndex).writeInt(0).writerIndex();
            for (; eventIndex < sequences.length && group.eventCount < MAX_GROUP_EVENTS; eventIndex++) {
                long sequence = sequences[eventIndex];
                scanner.loadKey(router, entry, blockIndex + recordOffset);
                group.addEvent(sequence, fingerprinter.computeFingerprint(sequence, block, recordOffset), runs);
                recordOffset += EventRecord.getLength(entry, blockIndex + recordOffset);
            }
            int runBytes = runs.writerIndex() - startIndex;
            runs.setInt(startIndex - Integer.BYTES, runBytes);
            group.runBytes += runBytes;
        }
    }

    private final class GroupBuilder {
        private final GroupKey key;
        private final int groupIndex;
        private final long firstSequence;
        private int eventCount;
        private int runBytes;
        private @Nullable KeyRange range;
        private long previousSequence;
        private long minSequence = Long.MAX_VALUE;
        private long maxSequence;

        GroupBuilder(GroupKey key, int groupIndex, long firstSequence) {
            this.key = key;
            this.groupIndex = groupIndex;
            this.firstSequence = firstSequence;
        }

        /** Adds the event whose key is loaded in the scanner. The first one's sequence is relative to the least, which is not known yet. */
        void addEvent(long sequence, long fingerprint, ByteBuf runs) {
            if (eventCount++ > 0) {
                Varints.writeSigned(sequence - previousSequence, runs);
            }
            runs.writeLong(fingerprint);
            previousSequence = sequence;
            minSequence = Math.min(minSequence, sequence);
            maxSequence = Math.max(maxSequence, sequence);
            if (range == null || !scanner.isKeyIn(range)) {
                KeyRange keyRange = KeyRange.ofKey(scanner.copyKey());
                range = range == null ? keyRange : range.span(keyRange);
            }
        }

        /** Returns a heap buffer with the first sequence, which the runs complete. */
        ByteBuf startEvents() {
            ByteBuf events = Unpooled.buffer(1 + runBytes);
            Varints.writeSigned(firstSequence - minSequence, events);
            return events;
        }

        CollectedGroup createGroup(ByteBuf events) {
            return new CollectedGroup(
                    routingBySegmentId.get(key.segmentId).streamId,
                    new FingerprintGroup(
                            key.writerId, key.segmentId, Objects.requireNonNull(range), minSequence, maxSequence),
                    Bytes.wrap(ByteBufUtil.getBytes(events, 0, events.readableBytes(), false)));
        }
    }
}
