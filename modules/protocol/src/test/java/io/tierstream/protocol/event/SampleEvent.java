package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The fields of one event record. {@code key} and {@code value} may be null. */
record SampleEvent(byte[] key, byte[] value, long eventTimeMicros, List<Header> headers) {
    static SampleEvent generate(Random random) {
        return new SampleEvent(
                generateNullableArray(random),
                generateNullableArray(random),
                random.nextBoolean() ? EventRecord.NO_EVENT_TIME : random.nextLong(),
                IntStream.range(0, random.nextInt(3))
                        .mapToObj(index -> new Header(
                                List.of("", "id", "地域🚚").get(random.nextInt(3)), generateNullableArray(random)))
                        .toList());
    }

    /** Reads a record through every accessor. */
    static SampleEvent decode(ByteBuf buffer, int index) {
        byte[] key =
                ByteBufUtil.getBytes(buffer, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(buffer, index));
        byte[] value = ByteBufUtil.getBytes(
                buffer, EventRecord.getValueIndex(buffer, index), EventRecord.getValueLength(buffer, index));
        return new SampleEvent(
                EventRecord.isKeyNull(buffer, index) ? null : key,
                EventRecord.isValueNull(buffer, index) ? null : value,
                EventRecord.getEventTimeMicros(buffer, index),
                EventRecord.decodeHeaders(
                        buffer,
                        EventRecord.getHeadersIndex(buffer, index),
                        EventRecord.getHeadersLength(buffer, index)));
    }

    byte[] encode() {
        return EventRecord.encode(key, value, eventTimeMicros, headers);
    }

    private static byte[] generateNullableArray(Random random) {
        byte[] array = new byte[random.nextInt(6)];
        random.nextBytes(array);
        return random.nextInt(4) == 0 ? null : array;
    }
}
