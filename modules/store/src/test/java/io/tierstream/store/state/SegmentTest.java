package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SegmentTest {
    private final WriterRegistry registry = new WriterRegistry();
    private final Segment segment = createSegment(1);

    @Test
    void hasNoSpaceForANewWriterIdAtTheLimit() {
        for (int index = 1; index < Limits.MAX_WRITERS_PER_SEGMENT; index++) {
            segment.getWriter(new WriterKey(new WriterSession(String.valueOf(index), 1, false)));
        }
        assertThat(segment.hasSpaceForWriter()).isTrue();
        segment.getWriter(new WriterKey(new WriterSession("last", 1, false)));

        assertThat(segment.hasSpaceForWriter()).isFalse();
        assertThat(segment.findWriter(new WriterKey(new WriterSession("new", 1, false))))
                .isNull();
        assertThat(segment.findWriter(new WriterKey(new WriterSession("last", 2, false))))
                .isNotNull();
    }

    /** With a table that grows while it is filled in slot order, this takes minutes. */
    @Test
    void copiesManyEntriesInSlotOrder() {
        segment.addWriterEntries(createEntries(600_000, 0), 0);
        Segment copy = createSegment(2);

        copy.addWriterEntries(collectEntries(segment), 0);

        assertThat(copy.getWriterCount()).isEqualTo(600_000);
    }

    /** With a scan of the writer's entries for each added entry or resent event, this takes many minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void inheritsAndSearchesTheEntriesOfOneWriterFromManyParents() {
        var session = new WriterSession("gateway", 1, true);
        List<WriterEntry> entries = IntStream.range(100_000, 300_000)
                .mapToObj(index -> new WriterEntry(session, KeyRange.ofKey(Bytes.ofUtf8("k" + index)), index, 0))
                .toList();

        segment.addWriterEntries(entries.reversed(), 0);
        segment.addWriterEntries(entries, 0);
        SegmentWriter writer = segment.getWriter(new WriterKey(session));
        writer.selectSession(new WriterSession("gateway", 2, true));

        var scanner = new KeyScanner();
        for (WriterEntry entry : entries) {
            byte[] record = EventRecord.encode(entry.range().start().getArray(), new byte[0], 0, List.of());
            scanner.loadKey(segment.getRouting(), Unpooled.wrappedBuffer(record), 0);
            assertThat(writer.findStoringSession(entry.lastSequence(), scanner))
                    .isEqualTo(SegmentWriter.StoredBy.EARLIER_SESSION);
            assertThat(writer.findStoringSession(entry.lastSequence() + 1, scanner))
                    .isEqualTo(SegmentWriter.StoredBy.NONE);
        }
        assertThat(collectEntries(segment)).isEqualTo(entries);
    }

    @Test
    void expiryKeepsTheOtherEntriesAndReleasesAllMemory() {
        List<WriterEntry> longLived = createEntries(1000, 100);
        segment.addWriterEntries(longLived, 0);
        segment.addWriterEntries(createEntries(1000, 10), 0);

        registry.expireEntries(TimeUnit.SECONDS.toNanos(10), Integer.MAX_VALUE);
        assertThat(registry.getSlotCount()).isEqualTo(2000);
        registry.expireEntries(TimeUnit.SECONDS.toNanos(11), Integer.MAX_VALUE);
        assertThat(registry.getSlotCount()).isEqualTo(1000);
        assertThat(longLived).allMatch(entry -> segment.findWriter(new WriterKey(entry.session())) != null);
        assertThat(segment.getExpiryHorizon()).isEqualTo(7 + 10);
        registry.expireEntries(TimeUnit.SECONDS.toNanos(101), Integer.MAX_VALUE);

        assertThat(registry.getSlotCount()).isZero();
        assertThat(registry.getByteCount()).isZero();
    }

    @Test
    void keepsShortLongAndNonLatinIdsThroughGrowthAndExpiry() {
        var random = new Random(1);
        Set<WriterEntry> expectedEntries = new HashSet<>();
        for (int second = 0; second < 30; second++) {
            long nowNanos = TimeUnit.SECONDS.toNanos(second);
            for (int index = 0; index < 1000; index++) {
                String writerId = List.of("", "é", "車", "x".repeat(33)).get(index % 4) + second + "-" + index;
                var session = new WriterSession(writerId, 0, false, random.nextBoolean() ? 2 : 1000);
                var entry = new WriterEntry(
                        session, index % 3 == 0 ? KeyRange.ALL : KeyRange.ofKey(Bytes.ofUtf8("a")), index, 0, 7);
                segment.addWriterEntries(List.of(entry), nowNanos);
                if (session.windowSeconds() > 2) {
                    expectedEntries.add(entry);
                }
            }
            registry.expireEntries(nowNanos, Integer.MAX_VALUE);
        }
        registry.expireEntries(TimeUnit.SECONDS.toNanos(500), Integer.MAX_VALUE);

        assertThat(expectedEntries).allMatch(entry -> segment.findWriter(new WriterKey(entry.session())) != null);
        assertThat(Set.copyOf(collectEntries(segment))).isEqualTo(expectedEntries);
        assertThat(segment.getWriterCount()).isEqualTo(expectedEntries.size());
    }

    @Test
    void expiresAndReleasesManyWritersInSmallSteps() {
        segment.addWriterEntries(createEntries(20_000, 10), 0);
        Segment released = createSegment(2);
        released.addWriterEntries(createEntries(20_000, 0), 0);

        released.releaseWriters();

        for (long slotCount = 40_000; slotCount > 0; slotCount = registry.getSlotCount()) {
            registry.expireEntries(TimeUnit.SECONDS.toNanos(11), 1000);
            assertThat(slotCount - registry.getSlotCount()).isBetween(1L, 1512L);
        }
        assertThat(registry.getByteCount()).isZero();
    }

    @Test
    void keyOfAnExpiredWriterDoesNotFindTheWriterThatReusesItsNumber() {
        List<WriterEntry> entries = createEntries(1, 10);
        var key = new WriterKey(entries.getFirst().session());
        segment.addWriterEntries(entries, 0);
        assertThat(segment.findWriter(key)).isNotNull();

        registry.expireEntries(TimeUnit.SECONDS.toNanos(11), Integer.MAX_VALUE);
        segment.addWriterEntries(createEntries(1, 20), 0);

        assertThat(segment.findWriter(key)).isNull();
    }

    @Test
    void slotKeepsARangeExactlyOrShortensItOutwards() {
        var random = new Random(1);
        byte[] slot = new byte[WriterSlots.SLOT_BYTES];
        int shortenedCount = 0;
        for (int count = 0; count < 20_000; count++) {
            int sharedLength = random.nextInt(30);
            KeyRange range = KeyRange.ofKey(createKey(random, sharedLength))
                    .span(KeyRange.ofKey(createKey(random, sharedLength)));
            KeyRange shortened = WriterSlots.shortenBounds(range);
            assertThat(shortened.encloses(range)).isTrue();
            if (WriterSlots.tryWriteRange(slot, 0, shortened)) {
                shortenedCount += shortened.equals(range) ? 0 : 1;
                assertThat(WriterSlots.readRange(slot, 0)).isEqualTo(shortened);
                for (Bytes key : List.of(
                        createKey(random, sharedLength), createKey(random, 0), shortened.start(), shortened.end())) {
                    assertThat(WriterSlots.containsKey(slot, 0, key.getArray(), key.getLength()))
                            .isEqualTo(shortened.contains(key));
                }
            }
        }
        assertThat(shortenedCount).isGreaterThan(1000);
    }

    private static List<WriterEntry> collectEntries(Segment source) {
        return source.collectWriterEntries(0, Integer.MAX_VALUE, 0).entries();
    }

    private static Bytes createKey(Random random, int zeroCount) {
        byte[] key = new byte[zeroCount + random.nextInt(24)];
        for (int index = zeroCount; index < key.length; index++) {
            key[index] = (byte) (random.nextInt(3) - 1);
        }
        return Bytes.wrap(key);
    }

    private Segment createSegment(long segmentId) {
        return new Segment(
                new StoredStream(new StreamInfo(1, "fleet", StreamConfig.DEFAULT, 0), registry),
                new SegmentInfo(segmentId, KeyRange.ALL, 0));
    }

    private static List<WriterEntry> createEntries(int count, int windowSeconds) {
        return IntStream.range(0, count)
                .mapToObj(index -> new WriterEntry(
                        new WriterSession(windowSeconds + "-" + index, 0, false, windowSeconds),
                        index % 100 == 0 ? KeyRange.ALL : KeyRange.ofKey(Bytes.ofUtf8("truck-" + index)),
                        index,
                        0,
                        windowSeconds == 0 ? 0 : 7))
                .toList();
    }
}
