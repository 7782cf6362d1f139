package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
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
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    /** Borrows {@code entries}, which are uncompressed. */
    List<CollectedGroup> collectGroups(List<ByteBuf> entries) {
        for (ByteBuf entry : entries) {
            LoggedSequences.visitBlocks(entry, this::addBlock);
        }
        return groups.stream().map(GroupBuilder::createGroup).toList();
    }

    private void addBlock(String writerId, ByteBuf entry, int blockIndex, long[] sequences) {
        var key = new GroupKey(writerId, EventBlock.getSegmentId(entry, blockIndex));
        KeyRouter router = routingBySegmentId.get(key.segmentId).router;
        ByteBuffer block = entry.nioBuffer(blockIndex, EventBlock.getLength(entry, blockIndex))
                .slice();
        GroupBuilder group = openGroups.get(key);
        int recordOffset = EventBlock.getRecordsIndex(0);
        for (long sequence : sequences) {
            if (group == null || group.fingerprints.size() == MAX_GROUP_EVENTS) {
                group = new GroupBuilder(key);
                openGroups.put(key, group);
                groups.add(group);
            }
            scanner.loadKey(router, entry, blockIndex + recordOffset);
            group.addEvent(sequence, fingerprinter.computeFingerprint(sequence, block, recordOffset));
            recordOffset += EventRecord.getLength(entry, blockIndex + recordOffset);
        }
    }

    private final class GroupBuilder {
        private final GroupKey key;
        private final LongArrayList fingerprints = new LongArrayList(1);
        private final LongArrayList sequences = new LongArrayList(1);
        private @Nullable KeyRange range;
        private long minSequence = Long.MAX_VALUE;
        private long maxSequence;

        GroupBuilder(GroupKey key) {
            this.key = key;
        }

        /** Adds the event whose key is loaded in the scanner. */
        void addEvent(long sequence, long fingerprint) {
            fingerprints.add(fingerprint);
            sequences.add(sequence);
            minSequence = Math.min(minSequence, sequence);
            maxSequence = Math.max(maxSequence, sequence);
            if (range == null || !scanner.isKeyIn(range)) {
                KeyRange keyRange = KeyRange.ofKey(scanner.copyKey());
                range = range == null ? keyRange : range.span(keyRange);
            }
        }

        CollectedGroup createGroup() {
            ByteBuf encoded = Unpooled.buffer(fingerprints.size() * (Long.BYTES + 2));
            for (int index = 0; index < fingerprints.size(); index++) {
                long previousSequence = index == 0 ? minSequence : sequences.getLong(index - 1);
                Varints.writeSigned(sequences.getLong(index) - previousSequence, encoded);
                encoded.writeLong(fingerprints.getLong(index));
            }
            return new CollectedGroup(
                    routingBySegmentId.get(key.segmentId).streamId,
                    new FingerprintGroup(
                            key.writerId, key.segmentId, Objects.requireNonNull(range), minSequence, maxSequence),
                    Bytes.wrap(ByteBufUtil.getBytes(encoded)));
        }
    }
}
