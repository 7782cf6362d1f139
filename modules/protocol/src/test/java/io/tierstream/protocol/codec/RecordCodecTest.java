package io.tierstream.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Every message type survives a round trip, and malformed input gives one exception type and retains nothing. */
class RecordCodecTest {
    @Property(tries = 100, seed = "1")
    void decodesEveryMessageTypeAndReleasesItsPayload(@ForAll long seed) {
        var generator = new ValueGenerator(new Random(seed));
        for (Class<?> type : ValueGenerator.listMembers(Message.class)) {
            var message = (Message) generator.generateValue(type);
            ByteBuf input = Unpooled.buffer().writeZero(3).skipBytes(3).writeBytes(encodeMessage(message));

            Message decoded = RecordCodec.decode(Message.class, input);

            assertThat(decoded).isEqualTo(message);
            assertThat(input.isReadable()).isFalse();
            decoded.release();
            assertThat(input.refCnt()).as(type.getName()).isOne();
        }
    }

    @Property(tries = 500, seed = "2")
    void refusesEveryTruncationAndTrailingBytes(@ForAll long seed) {
        byte[] encoded = generateEncodedMessage(new Random(seed));
        for (int length = 0; length < encoded.length; length += 1 + length / 16) {
            assertRefused(Message.class, Unpooled.buffer().writeBytes(encoded, 0, length), "");
        }
        assertRefused(Message.class, Unpooled.buffer().writeBytes(encoded).writeByte(0), "follow the value");
    }

    @Property(tries = 10_000, seed = "3")
    void leaksNoReferenceOnMutatedMessage(@ForAll long seed) {
        var random = new Random(seed);
        byte[] encoded = generateEncodedMessage(random);
        for (int count = random.nextInt(3); count >= 0; count--) {
            encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
        }
        assertDecodedOrRefused(encoded);
    }

    @Property(tries = 5000, seed = "4")
    void leaksNoReferenceOnArbitraryBytes(@ForAll byte[] bytes) {
        assertDecodedOrRefused(bytes);
    }

    @Example
    void matchesFixedEncodings() {
        assertThat(ByteBufUtil.hexDump(encodeMessage(new Response(-65, new Failure(ErrorCode.TIMEOUT, "é")))))
                .isEqualTo("04" + "8101" + "08" + "06" + "04c3a9");
        assertThat(ByteBufUtil.hexDump(
                        RecordCodec.encodeToArray(KeyRange.class, new KeyRange(Bytes.ofUtf8("a"), null))))
                .isEqualTo("0261" + "00");
    }

    @Example
    void returnsPayloadWithoutCopyingIt() {
        ByteBuf payload = Unpooled.buffer().writeLong(1);
        ByteBuf output = Unpooled.buffer();

        assertThat(RecordCodec.encode(Message.class, new SliceData(payload), output))
                .isSameAs(payload);
        assertThat(ByteBufUtil.hexDump(output)).isEqualTo("36" + "10");
        assertThat(payload.refCnt()).isOne();
    }

    @Example
    void refusesNestingBeyondTheLimit() {
        Message message = new Success();
        for (int depth = 1; depth < 32; depth++) {
            message = new Request(0, message);
        }

        assertThat(RecordCodec.decode(Message.class, encodeMessage(message))).isEqualTo(message);
        assertRefused(Message.class, Unpooled.wrappedBuffer(encodeMessage(new Request(0, message))), "limit of 32");
    }

    @Example
    void namesTheMalformedField() {
        assertRefused(Message.class, parseHex("fe7f"), "typeId=8191");
        assertRefused(Bytes.class, parseHex("feffffff0f"), "length=2147483647");
        assertRefused(Integer.class, parseHex("8080808010"), "32 bits");
        assertRefused(Long.class, parseHex("8080808080808080808001"), "10 bytes");
        assertRefused(Address.class, parseHex("026100"), "address=a:0");
    }

    private static byte[] encodeMessage(Message message) {
        return RecordCodec.encodeToArray(Message.class, message);
    }

    private static byte[] generateEncodedMessage(Random random) {
        return encodeMessage((Message) new ValueGenerator(random).generateValue(Message.class));
    }

    private static ByteBuf parseHex(String text) {
        return Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(text));
    }

    private static void assertRefused(Class<?> type, ByteBuf input, String expectedDetail) {
        assertThatExceptionOfType(TierstreamException.class)
                .isThrownBy(() -> RecordCodec.decode(type, input))
                .withMessageContaining(expectedDetail)
                .returns(ErrorCode.INVALID_ARGUMENT, TierstreamException::getCode);
        assertThat(input.refCnt()).isOne();
    }

    private static void assertDecodedOrRefused(byte[] bytes) {
        ByteBuf input = Unpooled.buffer().writeBytes(bytes);
        try {
            RecordCodec.decode(Message.class, input).release();
        } catch (TierstreamException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        }
        assertThat(input.refCnt()).isOne();
    }
}
