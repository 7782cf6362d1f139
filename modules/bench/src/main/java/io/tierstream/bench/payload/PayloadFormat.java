package io.tierstream.bench.payload;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.TypeId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of benchmark values. Each starts with its {@link EventStamp} and ends with a CRC32C of the seed and all its
 * other bytes, so that a reader verifies it without knowing what was sent.
 */
public enum PayloadFormat {
    /** A binary stamp and incompressible bytes. */
    @TypeId(0)
    RANDOM {
        @Override
        public Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes) {
            byte[] value = new byte[valueBytes];
            var filler = new RandomFiller(seed, value);
            return stamp -> {
                filler.fillValue((long) stamp.keyIndex() << 32 | stamp.sequence());
                return stampBinaryValue(seed, stamp, value);
            };
        }

        @Override
        public @Nullable EventStamp verifyValue(long seed, ByteBuffer value) {
            int index = value.position();
            int length = value.remaining() - Integer.BYTES;
            return value.remaining() >= MIN_RANDOM_BYTES
                            && value.getInt(index + length)
                                    == computeChecksum(seed, value.array(), value.arrayOffset() + index, length)
                    ? new EventStamp(value.getInt(index), value.getInt(index + 4), value.getLong(index + 8))
                    : null;
        }
    },

    /** Truck telemetry as JSON. */
    @TypeId(1)
    TELEMETRY,

    /** Structured log records as JSON. */
    @TypeId(2)
    LOGS,

    /** Telemetry and log records in turn, for 20 s each. */
    @TypeId(3)
    ALTERNATING,

    /** The events of a {@link PayloadFile}, which has the encoder. */
    @TypeId(4)
    FILE {
        @Override
        public Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes) {
            throw new TierstreamException(ErrorCode.INVALID_ARGUMENT, "payload=file needs --payload-file");
        }

        @Override
        public @Nullable EventStamp verifyValue(long seed, ByteBuffer value) {
            EventStamp stamp = JsonEnvelope.verifyValue(seed, value);
            return stamp != null ? stamp : RANDOM.verifyValue(seed, value);
        }
    };

    static final int BINARY_STAMP_BYTES = 16;

    public static final int MIN_RANDOM_BYTES = BINARY_STAMP_BYTES + Integer.BYTES;

    private static final long START_TIME_MILLIS = 1_800_000_000_000L;
    private static final long ALTERNATION_MICROS = 20_000_000;

    /** Gives each encoder its own log records. */
    private static final AtomicLong ENCODER_COUNT = new AtomicLong();

    /** Returns an encoder for one thread. Its result is valid until its next call. */
    public Function<EventStamp, byte[]> createEncoder(long seed, List<String> keys, int valueBytes) {
        var telemetry = PreparedTelemetry.getInstance(seed, keys);
        var logs = new LogGenerator(seed + ENCODER_COUNT.getAndIncrement());
        return new JsonEnvelope(seed, JsonBuffer.DEFAULT_CAPACITY, (output, stamp) -> {
            long timeMillis = START_TIME_MILLIS + stamp.dueMicros() / 1000;
            if (this == LOGS || (this == ALTERNATING && stamp.dueMicros() / ALTERNATION_MICROS % 2 == 1)) {
                logs.appendMembers(output, timeMillis);
            } else {
                telemetry.appendMembers(output, stamp.keyIndex(), stamp.sequence(), timeMillis);
            }
        });
    }

    /** Returns the prefetcher for the encoders that have these arguments. */
    public InputPrefetcher getPrefetcher(long seed, List<String> keys) {
        return this == TELEMETRY ? PreparedTelemetry.getInstance(seed, keys) : InputPrefetcher.NONE;
    }

    /** Returns the stamp of the remaining bytes of a heap buffer, or null when any of them is wrong. */
    public @Nullable EventStamp verifyValue(long seed, ByteBuffer value) {
        return JsonEnvelope.verifyValue(seed, value);
    }

    /** Overwrites the start of {@code value} with the stamp and its end with the checksum, and returns it. */
    static byte[] stampBinaryValue(long seed, EventStamp stamp, byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        buffer.putInt(0, stamp.keyIndex()).putInt(4, stamp.sequence()).putLong(8, stamp.dueMicros());
        int checksumIndex = value.length - Integer.BYTES;
        buffer.putInt(checksumIndex, computeChecksum(seed, value, 0, checksumIndex));
        return value;
    }

    static int computeChecksum(long seed, byte[] value, int index, int length) {
        var checksum = new CRC32C();
        checksum.update(value, index, length);
        return (int) checksum.getValue() ^ Long.hashCode(seed);
    }
}
