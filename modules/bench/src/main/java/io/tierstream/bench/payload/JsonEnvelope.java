package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierstream.bench.payload.JsonBuffer.Text;
import io.tierstream.protocol.template.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A JSON object whose first member is the {@link EventStamp} and whose last is the checksum, both in hexadecimal. */
final class JsonEnvelope implements Function<EventStamp, byte[]> {
    private static final String STAMP_FIELD = "{\"stamp\":\"";
    private static final int INT_DIGITS = 8;
    private static final int STAMP_DIGITS = 4 * INT_DIGITS;
    private static final byte[] SUFFIX = "\"}".getBytes(US_ASCII);
    private static final Text STAMP_TEXT = new Text(STAMP_FIELD);
    private static final String CHECKSUM_FIELD = ",\"crc\":\"";
    private static final Text CHECKSUM_TEXT = new Text(CHECKSUM_FIELD);
    private static final Text SUFFIX_TEXT = new Text(SUFFIX);

    /** The bytes of a value besides the other members. */
    static final int OVERHEAD_BYTES =
            STAMP_FIELD.length() + STAMP_DIGITS + "\",".length() + CHECKSUM_FIELD.length() + INT_DIGITS + SUFFIX.length;

    private final long seed;
    private final BiConsumer<JsonBuffer, EventStamp> memberWriter;
    private final JsonBuffer buffer;
    private final byte[] @Nullable [] valuesByLength;

    /** {@code memberWriter} appends the other members, without a comma before or after them. */
    JsonEnvelope(long seed, int maxValueBytes, BiConsumer<JsonBuffer, EventStamp> memberWriter) {
        this.seed = seed;
        this.buffer = new JsonBuffer(maxValueBytes);
        this.valuesByLength = new byte[maxValueBytes + 1][];
        this.memberWriter = memberWriter;
    }

    /** Returns the value, in an array that a later call reuses. */
    @Override
    public byte[] apply(EventStamp stamp) {
        buffer.clear().appendText(STAMP_TEXT).appendHex(stamp.keyIndex()).appendHex(stamp.sequence());
        buffer.appendHex((int) (stamp.dueMicros() >>> Integer.SIZE)).appendHex((int) stamp.dueMicros());
        memberWriter.accept(buffer.appendCharacter('"').appendCharacter(','), stamp);
        buffer.appendText(CHECKSUM_TEXT);
        buffer.appendHex(PayloadFormat.computeChecksum(seed, buffer.getBytes(), 0, buffer.getLength()));
        int length = buffer.appendText(SUFFIX_TEXT).getLength();
        byte[] value = valuesByLength[length];
        if (value == null) {
            value = new byte[length];
            valuesByLength[length] = value;
        }
        System.arraycopy(buffer.getBytes(), 0, value, 0, length);
        return value;
    }

    /** Does {@link PayloadFormat#verifyValue}. */
    static @Nullable EventStamp verifyValue(long seed, ByteBuffer buffer) {
        byte[] value = buffer.array();
        int startIndex = buffer.arrayOffset() + buffer.position();
        int endIndex = startIndex + buffer.remaining();
        int checksumIndex = endIndex - SUFFIX.length - INT_DIGITS;
        int stampIndex = startIndex + STAMP_FIELD.length();
        if (checksumIndex < stampIndex + STAMP_DIGITS
                || !Arrays.equals(value, checksumIndex + INT_DIGITS, endIndex, SUFFIX, 0, SUFFIX.length)
                || Words.getWord(value, checksumIndex)
                        != JsonBuffer.formatHex(
                                PayloadFormat.computeChecksum(seed, value, startIndex, checksumIndex - startIndex))) {
            return null;
        }
        return new EventStamp(
                (int) parseHex(value, stampIndex),
                (int) parseHex(value, stampIndex + INT_DIGITS),
                parseHex(value, stampIndex + 2 * INT_DIGITS) << Integer.SIZE
                        | parseHex(value, stampIndex + 3 * INT_DIGITS));
    }

    /** Returns the number that has the eight digits at {@code index}. */
    private static long parseHex(byte[] value, int index) {
        long digits = Long.reverseBytes(Words.parseHex(Words.getWord(value, index)));
        return Long.compress(digits, Words.LOW_NIBBLES);
    }
}
