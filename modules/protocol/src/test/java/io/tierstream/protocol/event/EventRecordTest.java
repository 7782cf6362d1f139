package io.tierstream.protocol.event;

import static io.tierstream.protocol.event.EventRecord.NO_EVENT_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The stored encodings of events and blocks, and the validation of untrusted records. */
class EventRecordTest {
    @Property(seed = "1")
    void returnsEveryEncodedField(@ForAll long seed) {
        SampleEvent event = SampleEvent.generate(new Random(seed));
        byte[] encoded = event.encode();
        ByteBuf buffer = Unpooled.buffer().writeZero(5).writeBytes(encoded).writeZero(5);

        assertThat(EventRecord.validate(buffer, 5, buffer.writerIndex())).isEqualTo(encoded.length);
        assertThat(EventRecord.getLength(buffer, 5)).isEqualTo(encoded.length);
        assertThat(SampleEvent.decode(buffer, 5)).usingRecursiveComparison().isEqualTo(event);
    }

    @Property(tries = 200, seed = "2")
    void refusesRecordThatEndsAfterEndIndex(@ForAll long seed) {
        ByteBuf buffer =
                Unpooled.wrappedBuffer(SampleEvent.generate(new Random(seed)).encode());
        for (int length = 0; length < buffer.writerIndex(); length++) {
            int endIndex = length;
            assertRefused(() -> EventRecord.validate(buffer, 0, endIndex), ErrorCode.INVALID_ARGUMENT, "index=0");
        }
    }

    @Property(tries = 10_000, seed = "3")
    void acceptsOnlyMutatedRecordsThatDecodeWithoutLoss(@ForAll long seed) {
        var random = new Random(seed);
        byte[] encoded = SampleEvent.generate(random).encode();
        encoded[random.nextInt(encoded.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        ByteBuf buffer = Unpooled.wrappedBuffer(encoded);
        int length;
        try {
            length = EventRecord.validate(buffer, 0, encoded.length);
        } catch (TierstreamException exception) {
            assertThat(exception.isRetryable()).isFalse();
            return;
        }
        ByteBuf reencoded = Unpooled.wrappedBuffer(
                SampleEvent.decode(buffer.slice(0, length), 0).encode());

        assertThat(sliceHeadersAndValue(reencoded)).isEqualTo(sliceHeadersAndValue(buffer));
    }

    /** Parquet readers reject a whole file in which one string is not UTF-8. */
    @Example
    void refusesHeaderNameThatIsNotUtf8() {
        for (String name : List.of("ff6161", "c08061", "eda080", "6161e2")) {
            ByteBuf buffer = Unpooled.wrappedBuffer(
                    ByteBufUtil.decodeHexDump("0b" + "0000" + "0000000d" + "00000009" + "0003" + name + "ffffffff"));
            assertRefused(
                    () -> EventRecord.validate(buffer, 0, buffer.writerIndex()), ErrorCode.INVALID_ARGUMENT, "UTF-8");
        }
    }

    @Example
    void acceptsSizesUpToTheLimits() {
        byte[] key = new byte[Limits.MAX_KEY_BYTES];
        byte[] value = new byte[Limits.MAX_EVENT_BYTES];
        byte[] encoded = EventRecord.encode(key, value, 1, List.of());
        ByteBuf buffer = Unpooled.buffer().writeBytes(encoded).writeByte(0);

        assertThat(EventRecord.validate(buffer, 0, encoded.length)).isEqualTo(encoded.length);
        buffer.setInt(3, buffer.getInt(3) + 1);
        assertRefused(
                () -> EventRecord.validate(buffer, 0, buffer.writerIndex()),
                ErrorCode.EVENT_TOO_LARGE,
                "event length=8388609");
        assertRefused(
                () -> EventRecord.encode(new byte[key.length + 1], null, NO_EVENT_TIME, List.of()),
                ErrorCode.EVENT_TOO_LARGE,
                "key length=1025 exceeds the limit of 1024");
        assertRefused(
                () -> EventRecord.encode(null, value, NO_EVENT_TIME, List.of(new Header("", null))),
                ErrorCode.EVENT_TOO_LARGE,
                "event length=8388614");
    }

    @Example
    void matchesFixedEncoding() {
        byte[] encoded = EventRecord.encode(new byte[] {1}, new byte[] {2}, 3, List.of(new Header("a", null)));

        assertThat(ByteBufUtil.hexDump(encoded))
                .isEqualTo(
                        "0c" + "0001" + "00000015" + "01" + "0000000000000003" + "00000007" + "000161ffffffff" + "02");
    }

    @Example
    void returnsEveryFieldOfBlockHeader() {
        ByteBuf buffer = Unpooled.buffer().writeByte(0);
        EventBlock.writeHeader(buffer, 100, 2, 3, 4, 5, 6, 7);

        assertThat(EventBlock.getLength(buffer, 1)).isEqualTo(EventBlock.HEADER_BYTES + 100);
        assertThat(EventBlock.getEventCount(buffer, 1)).isEqualTo(2);
        assertThat(EventBlock.getSegmentId(buffer, 1)).isEqualTo(3);
        assertThat(EventBlock.getFirstOffset(buffer, 1)).isEqualTo(4);
        assertThat(EventBlock.getAppendTimeMicros(buffer, 1)).isEqualTo(5);
        assertThat(EventBlock.getLastSequence(buffer, 1)).isEqualTo(6);
        assertThat(EventBlock.getSessionNumber(buffer, 1)).isEqualTo(7);
        assertThat(EventBlock.getRecordsIndex(1)).isEqualTo(buffer.writerIndex());
    }

    private static ByteBuf sliceHeadersAndValue(ByteBuf buffer) {
        int headersIndex = EventRecord.getHeadersIndex(buffer, 0);
        return buffer.slice(headersIndex, EventRecord.getLength(buffer, 0) - headersIndex);
    }

    private static void assertRefused(ThrowingCallable call, ErrorCode expectedCode, String expectedDetail) {
        assertThatExceptionOfType(TierstreamException.class)
                .isThrownBy(call)
                .withMessageContaining(expectedDetail)
                .returns(expectedCode, TierstreamException::getCode);
    }
}
