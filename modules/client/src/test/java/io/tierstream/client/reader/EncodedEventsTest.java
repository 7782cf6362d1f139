package io.tierstream.client.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.client.EventCursor;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Transition;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedEventsTest {
    private static final long SEGMENT_ID = 7;
    private static final long APPEND_TIME_MICROS = 99;
    private static final Bytes DICTIONARY = Templates.serialize(List.of(
            List.of(new Transition(Bytes.ofUtf8("[" + "x".repeat(200)), Edge.Kind.DECIMAL, 1)),
            List.of(new Transition(Bytes.ofUtf8("]"), Edge.Kind.END, 0))));
    private static final List<Event> EVENTS = List.of(
            createEvent(0, "a1", "[" + "x".repeat(200) + "12]", List.of()),
            createEvent(1, null, "", List.of()),
            createEvent(2, "b", "no template matches".repeat(300), List.of(new Header("name", new byte[3]))),
            createEvent(3, "a", null, List.of()),
            createEvent(4, "a2", "plain", List.of()));

    @Test
    void readsEveryFieldAfterThePushIsReleased() {
        var batch = new EventBatch(
                decodePush(createPush(), ReaderOptions.DEFAULT, true).getEvents(), 0, () -> {});
        EventCursor cursor = new EncodedEventCursor(List.of(batch, batch));

        assertThatIllegalStateException().isThrownBy(cursor::getKey);
        for (int index = 0; index < 2 * EVENTS.size(); index++) {
            Event expected = EVENTS.get(index % EVENTS.size());
            assertThat(cursor.advance()).isTrue();
            assertThat(cursor.getKey()).isEqualTo(wrapArray(expected.key()));
            assertThat(cursor.getValue()).isEqualTo(wrapArray(expected.value()));
            assertThat(cursor.getEventTimeMicros()).isEqualTo(expected.eventTimeMicros());
            assertThat(cursor.getAppendTimeMicros()).isEqualTo(APPEND_TIME_MICROS);
            assertThat(cursor.toEvent()).usingRecursiveComparison().isEqualTo(expected);
        }
        assertThat(cursor.advance()).isFalse();
        assertThatIllegalStateException().isThrownBy(cursor::getValue);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsOtherKeysAndEventsBeforeThePosition(boolean deferred) {
        ReaderOptions options = ReaderOptions.DEFAULT.withKeyPrefix("a");
        DecodedBlocks blocks = decodePush(createPush(), options, deferred);
        var segment = new SegmentInfo(SEGMENT_ID, KeyRange.ALL, 0);

        blocks.selectEvents(
                blocks.getBlocks().get(0),
                new SegmentCursor(segment, 1, Long.MIN_VALUE, new EventFilter(options, Routing.ORDERED)));

        assertThat(blocks.finishSelection()).extracting(Event::offset).containsExactly(3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAnUndefinedDictionaryBeforeAnyoneReadsTheValue(boolean deferred) {
        ByteBuf push = createPush();
        PackedValue.setSlot(push, EventRecord.getValueIndex(push, EventBlock.getRecordsIndex(push.readerIndex())), 5);

        DecodedBlocks blocks = decodePush(push, ReaderOptions.DEFAULT, deferred);

        assertThat(blocks.getFailure()).hasMessageContaining("undefined slot=5");
        assertThat(blocks.finishSelection()).isEmpty();
    }

    private static DecodedBlocks decodePush(ByteBuf push, ReaderOptions options, boolean deferred) {
        var blocks = new DecodedBlocks(
                push.retain(), false, new Bytes[] {DICTIONARY}, new EventFilter(options, Routing.ORDERED), deferred);
        assertThat(push.setZero(0, push.capacity()).release()).isTrue();
        return blocks;
    }

    private static ByteBuf createPush() {
        ByteBuf records = Unpooled.buffer();
        for (Event event : EVENTS) {
            boolean packed = event.value() != null && PackedValue.isPackable(event.value().length);
            byte[] value = packed ? PackedValue.packValue(DICTIONARY, event.value()) : event.value();
            byte[] record = EventRecord.encode(event.key(), value, event.eventTimeMicros(), event.headers());
            if (packed) {
                EventRecord.markValuePacked(record);
            }
            records.writeBytes(record);
        }
        ByteBuf push = Unpooled.directBuffer().writeZero(3).skipBytes(3);
        EventBlock.writeHeader(push, records.readableBytes(), EVENTS.size(), SEGMENT_ID, 0, APPEND_TIME_MICROS, 0, 0);
        return push.writeBytes(records);
    }

    private static Event createEvent(long offset, String key, String value, List<Header> headers) {
        return new Event(
                key == null ? null : key.getBytes(UTF_8),
                value == null ? null : value.getBytes(UTF_8),
                headers,
                offset % 2 == 0 ? offset : EventRecord.NO_EVENT_TIME,
                APPEND_TIME_MICROS,
                SEGMENT_ID,
                offset);
    }

    private static ByteBuffer wrapArray(byte[] array) {
        return array == null ? null : ByteBuffer.wrap(array);
    }
}
