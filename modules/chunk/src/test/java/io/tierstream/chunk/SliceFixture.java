package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.chunk.StoredEvent.StoredHeader;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The events of one slice, with generators and the conversions that tests need. */
record SliceFixture(String streamName, long segmentId, List<StoredEvent> events) {
    static final String OBJECT_KEY = "data/container-3/chunk-17.parquet";
    static final long START_TIME_MICROS = 1_800_000_000_000_000L;

    /** Creates events without headers or event times, appended about a millisecond apart. */
    static SliceFixture create(int eventCount, IntFunction<Bytes> keys, IntFunction<Bytes> values) {
        var random = new Random(eventCount);
        List<StoredEvent> events = IntStream.range(0, eventCount)
                .mapToObj(index -> new StoredEvent(
                        5_000_000L + index,
                        START_TIME_MICROS + index * 1000L + random.nextInt(1000),
                        keys.apply(index),
                        values.apply(index),
                        EventRecord.NO_EVENT_TIME,
                        List.of()))
                .toList();
        return new SliceFixture("fleet", 7, events);
    }

    /** Generates a slice in which each optional field is never, sometimes or always present. */
    static SliceFixture generate(Random random, int maxEventCount) {
        int eventCount = 1 + random.nextInt(random.nextBoolean() ? Math.min(3, maxEventCount) : maxEventCount);
        List<Bytes> keys = IntStream.rangeClosed(0, random.nextInt(eventCount))
                .mapToObj(index -> generateKey(random))
                .toList();
        double keyProbability = chooseProbability(random);
        double valueProbability = chooseProbability(random);
        double eventTimeProbability = chooseProbability(random);
        double headersProbability = chooseProbability(random);
        int maxValueLength = 1 << random.nextInt(12);
        int alphabetSize = random.nextBoolean() ? 3 : 256;
        int eventTimeShift = random.nextInt(6, Long.SIZE);
        long firstOffset = random.nextLong() >>> random.nextInt(2, Long.SIZE);
        long appendTimeMicros = START_TIME_MICROS;
        List<StoredEvent> events = new ArrayList<>();
        for (int index = 0; index < eventCount; index++) {
            appendTimeMicros += random.nextBoolean() ? 0 : random.nextInt(100_000);
            events.add(new StoredEvent(
                    firstOffset + index,
                    appendTimeMicros,
                    random.nextDouble() < keyProbability ? keys.get(random.nextInt(keys.size())) : null,
                    random.nextDouble() < valueProbability
                            ? generateBytes(random, random.nextInt(maxValueLength), alphabetSize)
                            : null,
                    random.nextDouble() < eventTimeProbability
                            ? random.nextLong() >> eventTimeShift
                            : EventRecord.NO_EVENT_TIME,
                    random.nextDouble() < headersProbability ? generateHeaders(random) : List.of()));
        }
        return new SliceFixture("stream-" + random.nextInt(10), random.nextLong() >>> 1, events);
    }

    /** Generates bytes from {@code alphabetSize} consecutive values, which are on both sides of 0x80 if it exceeds 1. */
    static Bytes generateBytes(Random random, int length, int alphabetSize) {
        byte[] array = new byte[length];
        random.nextBytes(array);
        for (int index = 0; index < length; index++) {
            array[index] = (byte) (0x7f + (array[index] & 0xff) % alphabetSize);
        }
        return Bytes.wrap(array);
    }

    /** Writes a chunk and moves it to a heap buffer that needs no release. */
    static EncodedChunk writeChunk(List<SliceFixture> fixtures) {
        return writeChunk(StreamConfig.DEFAULT, fixtures);
    }

    static EncodedChunk writeChunk(StreamConfig config, List<SliceFixture> fixtures) {
        return writeInputs(
                config, fixtures.stream().map(SliceFixture::createInput).toList());
    }

    static EncodedChunk writeInputs(StreamConfig config, List<SliceInput> inputs) {
        EncodedChunk chunk = ChunkWriter.writeChunk(UnpooledByteBufAllocator.DEFAULT, OBJECT_KEY, config, inputs);
        byte[] content = ByteBufUtil.getBytes(chunk.content());
        chunk.content().release();
        return new EncodedChunk(Unpooled.wrappedBuffer(content), chunk.slices());
    }

    static ByteBuf getSliceBytes(EncodedChunk chunk, int sliceIndex) {
        Slice slice = chunk.slices().get(sliceIndex);
        return chunk.content().slice((int) slice.byteOffset(), slice.byteLength());
    }

    static List<StoredEvent> decodeEvents(EncodedChunk chunk, int sliceIndex) {
        return StoredEvent.copyEvents(
                SliceReader.decodeSlice(chunk.slices().get(sliceIndex), getSliceBytes(chunk, sliceIndex)));
    }

    SliceInput createInput() {
        return createInput(encodeBlocks());
    }

    /** Creates an input from a buffer with the content of {@link #encodeBlocks}. */
    SliceInput createInput(ByteBuf blocks) {
        var input = new SliceInput(streamName, segmentId);
        for (int index = 0; index < blocks.writerIndex(); index += EventBlock.getLength(blocks, index)) {
            input.addBlock(blocks, index);
        }
        return input;
    }

    /** Encodes one block for each run of events with equal append times. */
    ByteBuf encodeBlocks() {
        ByteBuf blocks = Unpooled.buffer();
        for (int index = 0; index < events.size(); ) {
            StoredEvent first = events.get(index);
            ByteBuf records = Unpooled.buffer();
            int eventCount = 0;
            for (; index < events.size() && events.get(index).appendTimeMicros() == first.appendTimeMicros(); index++) {
                records.writeBytes(events.get(index).encodeRecord());
                eventCount++;
            }
            EventBlock.writeHeader(
                    blocks,
                    records.writerIndex(),
                    eventCount,
                    segmentId,
                    first.offset(),
                    first.appendTimeMicros(),
                    0,
                    0);
            blocks.writeBytes(records);
        }
        return blocks;
    }

    private static double chooseProbability(Random random) {
        return List.of(0.0, 0.1, 0.9, 1.0, 1.0).get(random.nextInt(5));
    }

    private static Bytes generateKey(Random random) {
        return switch (random.nextInt(12)) {
            case 0 -> generateBytes(random, Limits.MAX_KEY_BYTES - random.nextInt(2), 1);
            case 1 -> Bytes.wrap(new byte[random.nextInt(10)]);
            case 2, 3, 4 -> generateBytes(random, random.nextInt(24), 256);
            default -> generateBytes(random, random.nextInt(12), 2);
        };
    }

    private static List<StoredHeader> generateHeaders(Random random) {
        List<String> names = List.of("", "trace-id", "größe", "地域");
        return IntStream.rangeClosed(0, random.nextInt(4))
                .mapToObj(index -> new StoredHeader(
                        names.get(random.nextInt(names.size())),
                        random.nextInt(4) == 0 ? null : generateBytes(random, random.nextInt(40), 256)))
                .toList();
    }
}
