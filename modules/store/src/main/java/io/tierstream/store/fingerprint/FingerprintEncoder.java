package io.tierstream.store.fingerprint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.store.fingerprint.FingerprintCollector.CollectedGroup;
import io.tierstream.store.fingerprint.FingerprintPage.StoredGroup;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.WindowFingerprints;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the fingerprint object of a window. For each stream, it has the events of all groups by writer id, and then each
 * {@link FingerprintPage} as a {@linkplain FrameCodec frame}. It is created on the container's loop, and used once on a worker.
 */
public final class FingerprintEncoder {
    private static final int GROUPS_PER_PAGE = 256;

    /** The index has the length of every page. */
    private static final int MAX_PAGE_COUNT = 128;

    /** Only sizes the buffer. */
    private static final int TYPICAL_PAGE_BYTES_PER_GROUP = 128;

    private final FingerprintCollector collector;
    private final String objectKey;

    /** The receiver owns {@code content}. */
    public record EncodedObject(String objectKey, ByteBuf content, List<WindowFingerprints> streams) {}

    public FingerprintEncoder(Window window, String objectKey) {
        this.collector = new FingerprintCollector(window);
        this.objectKey = objectKey;
    }

    /** Borrows all entries of the window. Returns null if none of their events has a fingerprint. */
    public @Nullable EncodedObject encodeObject(ByteBufAllocator allocator, List<ByteBuf> entries) {
        List<CollectedGroup> groups = collector.collectGroups(allocator, entries);
        if (groups.isEmpty()) {
            return null;
        }
        ByteBuf content = allocator.directBuffer(groups.stream()
                .mapToInt(collected -> collected.events().getLength() + TYPICAL_PAGE_BYTES_PER_GROUP)
                .sum());
        List<WindowFingerprints> streams = new ArrayList<>();
        groups.stream()
                .sorted(Comparator.comparing(collected -> collected.group().writerId()))
                .collect(Collectors.groupingBy(CollectedGroup::streamId, TreeMap::new, Collectors.toList()))
                .forEach((streamId, streamGroups) -> streams.add(writeStream(streamId, streamGroups, content)));
        return new EncodedObject(objectKey, content, streams);
    }

    private WindowFingerprints writeStream(long streamId, List<CollectedGroup> groups, ByteBuf content) {
        List<FingerprintPage> pages = Stream.generate(() -> new FingerprintPage(new ArrayList<>()))
                .limit(Math.min(Math.ceilDiv(groups.size(), GROUPS_PER_PAGE), MAX_PAGE_COUNT))
                .toList();
        long writerMask = 0;
        long minSequence = Long.MAX_VALUE;
        long maxSequence = 0;
        for (CollectedGroup collected : groups) {
            FingerprintGroup group = collected.group();
            byte[] fingerprints = collected.events().getArray();
            pages.get(WindowFingerprints.selectPage(group.writerId(), pages.size()))
                    .groups()
                    .add(new StoredGroup(
                            group,
                            content.writerIndex(),
                            fingerprints.length,
                            Checksums.computeChecksum(fingerprints)));
            content.writeBytes(fingerprints);
            writerMask |= WindowFingerprints.computeWriterBit(group.writerId());
            minSequence = Math.min(minSequence, group.minSequence());
            maxSequence = Math.max(maxSequence, group.maxSequence());
        }
        long pagesOffset = content.writerIndex();
        List<Integer> pageLengths = new ArrayList<>();
        for (FingerprintPage page : pages) {
            byte[] frame = FrameCodec.encodeFrame(FingerprintPage.class, page);
            content.writeBytes(frame);
            pageLengths.add(frame.length);
        }
        return new WindowFingerprints(
                streamId, objectKey, pagesOffset, pageLengths, writerMask, minSequence, maxSequence);
    }
}
