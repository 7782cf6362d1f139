package io.tierstream.bench.payload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of benchmark values. Each starts with its {@link EventStamp} and ends with a CRC32C of the seed and all its
 * other bytes, so that a reader verifies it without knowing what was sent.
 */
public enum PayloadFormat {
    /** A binary stamp and incompressible bytes. */
    RANDOM {
        @Override
        public Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes) {
            ByteBuffer value = ByteBuffer.allocate(valueBytes);
            var filler = new RandomFiller(seed, value.array());
            return stamp -> {
                filler.fillValue((long) stamp.keyIndex() << 32 | stamp.sequence());
                value.putInt(0, stamp.keyIndex()).putInt(4, stamp.sequence()).putLong(8, stamp.dueMicros());
                int checksumIndex = valueBytes - Integer.BYTES;
                return value.putInt(checksumIndex, computeChecksum(seed, value.array(), checksumIndex))
                        .array();
            };
        }

        @Override
        public @Nullable EventStamp verifyValue(long seed, byte[] value) {
            ByteBuffer buffer = ByteBuffer.wrap(value);
            int checksumIndex = value.length - Integer.BYTES;
            return value.length >= MIN_RANDOM_BYTES
                            && buffer.getInt(checksumIndex) == computeChecksum(seed, value, checksumIndex)
                    ? new EventStamp(buffer.getInt(0), buffer.getInt(4), buffer.getLong(8))
                    : null;
        }
    },

    /** Truck telemetry as JSON, with the stamp and the checksum in hexadecimal fields. */
    TELEMETRY {
        private static final String STAMP_FIELD = "{\"stamp\":\"";
        private static final int STAMP_DIGITS = 32;
        private static final String CHECKSUM_FIELD = ",\"crc\":\"";
        private static final int CHECKSUM_SUFFIX_BYTES = 10;
        private static final long START_TIME_MILLIS = 1_800_000_000_000L;

        @Override
        public Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes) {
            var generator = new TelemetryGenerator(seed, keys);
            HexFormat hex = HexFormat.of();
            return stamp -> {
                byte[] sample = generator.generateEvent(stamp.keyIndex(), START_TIME_MILLIS + stamp.dueMicros() / 1000);
                String prefix = STAMP_FIELD + hex.toHexDigits(stamp.keyIndex()) + hex.toHexDigits(stamp.sequence())
                        + hex.toHexDigits(stamp.dueMicros()) + "\",";
                ByteBuffer value = ByteBuffer.allocate(
                        prefix.length() + sample.length - 2 + CHECKSUM_FIELD.length() + CHECKSUM_SUFFIX_BYTES);
                value.put(prefix.getBytes(StandardCharsets.US_ASCII)).put(sample, 1, sample.length - 2);
                value.put(CHECKSUM_FIELD.getBytes(StandardCharsets.US_ASCII));
                return value.put(createSuffix(seed, value.array())).array();
            };
        }

        @Override
        public @Nullable EventStamp verifyValue(long seed, byte[] value) {
            int suffixIndex = value.length - CHECKSUM_SUFFIX_BYTES;
            if (suffixIndex < STAMP_FIELD.length() + STAMP_DIGITS
                    || !Arrays.equals(
                            value, suffixIndex, value.length, createSuffix(seed, value), 0, CHECKSUM_SUFFIX_BYTES)) {
                return null;
            }
            var digits = new String(value, STAMP_FIELD.length(), STAMP_DIGITS, StandardCharsets.US_ASCII);
            return new EventStamp(
                    HexFormat.fromHexDigits(digits, 0, 8),
                    HexFormat.fromHexDigits(digits, 8, 16),
                    HexFormat.fromHexDigitsToLong(digits, 16, STAMP_DIGITS));
        }

        private static byte[] createSuffix(long seed, byte[] value) {
            int checksum = computeChecksum(seed, value, value.length - CHECKSUM_SUFFIX_BYTES);
            return (HexFormat.of().toHexDigits(checksum) + "\"}").getBytes(StandardCharsets.US_ASCII);
        }
    };

    public static final int MIN_RANDOM_BYTES = 20;

    /** Returns an encoder for one thread. Its result is valid until its next call. */
    public abstract Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes);

    /** Returns the stamp of a value, or null when any of its bytes is wrong. */
    public abstract @Nullable EventStamp verifyValue(long seed, byte[] value);

    static int computeChecksum(long seed, byte[] value, int length) {
        var checksum = new CRC32C();
        checksum.update(value, 0, length);
        return (int) checksum.getValue() ^ Long.hashCode(seed);
    }
}
