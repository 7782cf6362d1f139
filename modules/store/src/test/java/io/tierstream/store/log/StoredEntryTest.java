package io.tierstream.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Entries that mix packed values, plain ones and Kafka batches return from every stored form with the same plain blocks. */
class StoredEntryTest {
    private static final int SEGMENT_COUNT = 5;
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final List<LoggedDictionary> DICTIONARIES = IntStream.rangeClosed(1, 3)
            .mapToObj(number -> new LoggedDictionary(number, number, Bytes.ofUtf8(createText(number))))
            .toList();

    private final EntryBuilder builder = new EntryBuilder(UnpooledByteBufAllocator.DEFAULT, 16 << 10);
    private final ByteBuf expectedBlocks = Unpooled.buffer();
    private final List<Long> expectedSequences = new ArrayList<>();
    private final long[] offsets = new long[SEGMENT_COUNT];
    private EntryCompressor compressor;
    private long nextSequence;

    private enum BlockKind {
        PACKED,
        TEXT,
        RANDOM,
        KAFKA
    }

    @Test
    void restoresThePlainBlocksAndTheirSequences() {
        Set<Integer> storedFlags = new TreeSet<>();
        for (int seed = 0; seed < 400; seed++) {
            var random = new Random(seed);
            compressor = new EntryCompressor();
            expectedBlocks.clear();
            expectedSequences.clear();
            List<BlockKind> kinds = random.ints(3, 0, BlockKind.values().length)
                    .mapToObj(index -> BlockKind.values()[index])
                    .toList();
            for (int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 40); count > 0; count--) {
                addBlock(kinds.get(random.nextInt(kinds.size())), random);
            }
            ByteBuf cached = builder.finishEntry(LogEntry.NO_CHECKPOINT);
            ByteBuf stored = compressor.compressEntry(seed, cached);
            storedFlags.add(LogEntry.getFlags(stored));

            for (ByteBuf entry : List.of(cached, LogEntry.retainUncompressed(stored))) {
                assertThat(LogEntry.getPlainLength(entry))
                        .as("seed=%d", seed)
                        .isEqualTo(expectedBlocks.readableBytes());
                assertThat(ByteBufUtil.getBytes(LogEntry.slicePayload(LogEntry.retainPlain(entry))))
                        .as("seed=%d", seed)
                        .isEqualTo(ByteBufUtil.getBytes(expectedBlocks));
                assertThat(listLastSequences(entry)).as("seed=%d", seed).isEqualTo(expectedSequences);
            }
        }
        assertThat(storedFlags)
                .containsExactly(
                        LogEntry.PLAIN,
                        LogEntry.COMPRESSED,
                        LogEntry.PACKED,
                        LogEntry.PACKED | LogEntry.COMPRESSED,
                        LogEntry.COMPACT,
                        LogEntry.PACKED | LogEntry.COMPACT);
    }

    @Test
    void admitsNoSecondDictionaryForASlotToAnEntry() {
        compressor = new EntryCompressor();
        LoggedDictionary first = DICTIONARIES.getFirst();
        var replacement =
                new LoggedDictionary(first.slot(), 65, DICTIONARIES.getLast().content());
        addPackedBlock(first, new Random(1));

        assertThat(builder.canAddBlock(100, first)).isTrue();
        assertThat(builder.canAddBlock(100, replacement)).isFalse();
        builder.finishEntry(LogEntry.NO_CHECKPOINT);
        assertThat(builder.canAddBlock(100, replacement)).isTrue();
    }

    /** Reads each sequence from the block that the trailer names. */
    private static List<Long> listLastSequences(ByteBuf entry) {
        List<Long> sequences = new ArrayList<>();
        LoggedSequences.visitBlocks(
                entry,
                (_, plainEntry, blockIndex, _) -> sequences.add(EventBlock.getLastSequence(plainEntry, blockIndex)));
        return sequences;
    }

    private void addBlock(BlockKind kind, Random random) {
        switch (kind) {
            case PACKED -> addPackedBlock(DICTIONARIES.get(random.nextInt(DICTIONARIES.size())), random);
            case TEXT ->
                addPlainBlock(createText(9).repeat(1 + random.nextInt(4)).getBytes(UTF_8), random);
            case RANDOM -> {
                byte[] value = new byte[random.nextInt(300)];
                random.nextBytes(value);
                addPlainBlock(value, random);
            }
            case KAFKA -> {
                var records = new SimpleRecord[2 + random.nextInt(6)];
                Arrays.fill(records, new SimpleRecord(1, KEY, createText(8).getBytes(UTF_8)));
                ByteBuffer buffer = MemoryRecords.withRecords(Compression.gzip().build(), records)
                        .buffer();
                Bytes batch = Bytes.wrap(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(buffer)));
                byte[] plain = ByteBufUtil.getBytes(KafkaBatches.convertForwardedBatch(batch));
                var events = new AcceptedEvents(Unpooled.wrappedBuffer(plain), batch);
                events.setRecords(0, plain.length, 0, null);
                events.setSequences(records.length, 0, -1);
                addEvents(events, plain, random);
            }
        }
    }

    private void addPackedBlock(LoggedDictionary dictionary, Random random) {
        byte[] value = (random.nextInt() + createText(dictionary.slot())).getBytes(UTF_8);
        byte[] record = encodeRecord(PackedValue.packValue(dictionary.content(), value));
        EventRecord.markValuePacked(record);
        addNativeBlock(record, encodeRecord(value), dictionary, random);
    }

    private void addPlainBlock(byte[] value, Random random) {
        addNativeBlock(encodeRecord(value), encodeRecord(value), null, random);
    }

    private void addNativeBlock(byte[] record, byte[] plain, LoggedDictionary dictionary, Random random) {
        var events =
                new AcceptedEvents(Unpooled.buffer().writeLong(++nextSequence).writeBytes(record), null);
        events.setRecords(Long.BYTES, Long.BYTES + record.length, plain.length - record.length, dictionary);
        events.setSequences(1, nextSequence, 0);
        builder.addSequences("writer", events);
        expectedSequences.add(nextSequence);
        addEvents(events, plain, random);
    }

    private void addEvents(AcceptedEvents events, byte[] plainRecords, Random random) {
        int segmentId = random.nextInt(SEGMENT_COUNT);
        int eventCount = events.getEventCount();
        long sequence = events.getLastSequence();
        ByteBuf output = builder.reserveBytes(EventBlock.HEADER_BYTES + events.getPackedBytes());
        EventBlock.writeHeader(
                output, events.getPackedBytes(), eventCount, segmentId, offsets[segmentId], 7, sequence, 1);
        builder.addRecords(events);
        compressor.addBlock(events);
        EventBlock.writeHeader(
                expectedBlocks, plainRecords.length, eventCount, segmentId, offsets[segmentId], 7, sequence, 1);
        expectedBlocks.writeBytes(plainRecords);
        offsets[segmentId] += eventCount;
    }

    private static byte[] encodeRecord(byte[] value) {
        return EventRecord.encode(KEY, value, EventRecord.NO_EVENT_TIME, List.of());
    }

    private static String createText(int seed) {
        return new Random(seed)
                .ints(400, 'a', 'z')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
