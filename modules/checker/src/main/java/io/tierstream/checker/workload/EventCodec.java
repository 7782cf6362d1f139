package io.tierstream.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.RunClock;
import io.tierstream.client.Event;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.event.Header;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Generates events whose every byte follows from their stream, key and numbers, so that any reader can verify them. */
final class EventCodec {
    /** The event time and the headers of an event. */
    record Metadata(long eventTimeMicros, List<Map.Entry<String, String>> headers) {
        static final Metadata NONE = new Metadata(EventWriter.NO_EVENT_TIME, List.of());

        boolean hasOnlyCurrentTime() {
            return headers.isEmpty() && eventTimeMicros % 1_000 == 0 && RunClock.isWithinRun(eventTimeMicros);
        }

        List<Header> toNativeHeaders() {
            return headers.stream()
                    .map(header -> new Header(header.getKey(), header.getValue().getBytes(UTF_8)))
                    .toList();
        }
    }

    /** The metadata that a writer sends. */
    enum MetadataKind {
        NONE,
        /** A header and a generated event time. */
        FULL,
        /** Only the time that a Kafka producer takes from its own clock. */
        TIME
    }

    /** The parts of an event other than its key. */
    record Content(byte @Nullable [] value, Metadata metadata) {}

    /** The text of a null key or header value. */
    static final String NULL_TEXT = "null";

    /** Ends the name of a stream whose short values are regular JSON, which Java writers pack with templates. */
    static final String REGULAR_STREAM_SUFFIX = "-json";

    static final String KEY_FIELD = "k";
    static final String SEQUENCE_FIELD = "n";

    private static final Pattern PREFIX =
            Pattern.compile("\\{\"n\":(\\d{1,18}),\"i\":(\\d{1,9}),\"m\":\"(NONE|FULL|TIME)\",");
    private static final int MAX_PREFIX_LENGTH = 64;
    private static final int MAX_PADDING_LENGTH = 1 << 20;
    private static final byte[] RANDOM_PADDING = createPadding(2 * MAX_PADDING_LENGTH);
    private static final byte[] COMPRESSIBLE_PADDING = createPadding(97);
    private static final List<String> UNCOMMON_SCALARS = List.of("-0", "1e5", "1.10", "null", "[]", "\"\\\"\"");

    private EventCodec() {}

    private static byte[] createPadding(int periodLength) {
        var random = new Random(0);
        byte[] padding = new byte[2 * MAX_PADDING_LENGTH];
        for (int index = 0; index < padding.length; index++) {
            padding[index] = index < periodLength ? (byte) ('a' + random.nextInt(26)) : padding[index - periodLength];
        }
        return padding;
    }

    /** With full metadata, a header repeats the start of the value, and 2 in 50 values are null or empty. */
    static Content createContent(String streamName, String key, long sequence, int index, MetadataKind kind) {
        String prefix =
                "{\"n\":" + sequence + ",\"i\":" + index + ",\"m\":\"" + kind + "\",\"k\":\"" + key + "\",\"p\":\"";
        if (kind != MetadataKind.FULL) {
            return new Content(encodeValue(streamName, key, prefix), Metadata.NONE);
        }
        // The time is in whole milliseconds, which Kafka preserves.
        var metadata = new Metadata((1_700_000_000_000L + sequence) * 1_000, List.of(Map.entry("prefix", prefix)));
        return switch ((int) (sequence % 50)) {
            case 0 -> new Content(null, metadata);
            case 1 -> new Content(new byte[0], metadata);
            default -> new Content(encodeValue(streamName, key, prefix), metadata);
        };
    }

    /** Returns one line of JSON. Most are under 600 bytes, 1 in 100 has up to 16 KiB, and 1 in 10,000 up to 1 MiB. */
    private static byte[] encodeValue(String streamName, String key, String prefix) {
        var random = new SplittableRandom(((long) streamName.hashCode() << 32) + prefix.hashCode());
        int sizeClass = random.nextInt(10_000);
        if (sizeClass > 100 && streamName.endsWith(REGULAR_STREAM_SUFFIX)) {
            return encodeRegularValue(prefix, random);
        }
        int paddingLength = random.nextInt(8, sizeClass == 0 ? MAX_PADDING_LENGTH : sizeClass <= 100 ? 16_384 : 512);
        byte[] prefixBytes = prefix.getBytes(UTF_8);
        byte[] value = Arrays.copyOf(prefixBytes, prefixBytes.length + paddingLength + 2);
        // A key ends with its writer id, so whole requests are compressible or not.
        byte[] padding = key.isEmpty() || key.charAt(key.length() - 1) % 2 == 0 ? COMPRESSIBLE_PADDING : RANDOM_PADDING;
        System.arraycopy(padding, random.nextInt(MAX_PADDING_LENGTH), value, prefixBytes.length, paddingLength);
        value[value.length - 2] = '"';
        value[value.length - 1] = '}';
        return value;
    }

    /** Returns about 450 bytes. 1 in 50 values lacks a member, and 1 in 50 has an uncommon scalar. */
    private static byte[] encodeRegularValue(String prefix, SplittableRandom random) {
        var text = new StringBuilder(prefix)
                .append(Long.toHexString(random.nextLong()))
                .append('"');
        for (int member = 0; member < 10; member++) {
            int variant = random.nextInt(500);
            if (variant > 0) {
                text.append(",\"measurement_of_sensor_")
                        .append(member)
                        .append("\":")
                        .append(
                                variant == 1
                                        ? UNCOMMON_SCALARS.get(random.nextInt(UNCOMMON_SCALARS.size()))
                                        : BigDecimal.valueOf(random.nextInt(-99_999, 99_999), member % 4));
            }
        }
        return text.append('}').toString().getBytes(UTF_8);
    }

    /** Identifies a received event. Its index is {@link Delivery#CORRUPT} unless all its parts are as generated. */
    static Delivery decodeDelivery(
            String streamName, String key, byte @Nullable [] value, Metadata metadata, Position position) {
        var matcher = PREFIX.matcher(
                metadata.headers().isEmpty()
                        ? decodeText(value == null ? null : Arrays.copyOf(value, MAX_PREFIX_LENGTH))
                        : metadata.headers().getFirst().getValue());
        if (!matcher.lookingAt()) {
            return new Delivery(key, Delivery.CORRUPT, position);
        }
        long sequence = Long.parseLong(matcher.group(1));
        int index = Integer.parseInt(matcher.group(2));
        var kind = MetadataKind.valueOf(matcher.group(3));
        Content expected = createContent(streamName, key, sequence, index, kind);
        // Kafka's clients get the append time of an event without an event time.
        boolean hasIntactMetadata = switch (kind) {
            case NONE ->
                position instanceof Position.Kafka ? metadata.headers().isEmpty() : metadata.equals(Metadata.NONE);
            case FULL -> metadata.equals(expected.metadata());
            case TIME -> metadata.hasOnlyCurrentTime();
        };
        boolean isIntact = hasIntactMetadata && Arrays.equals(value, expected.value());
        return new Delivery(key, isIntact ? index : Delivery.CORRUPT, position);
    }

    static Delivery decodeDelivery(String streamName, Event event) {
        var metadata = new Metadata(
                event.eventTimeMicros(),
                event.headers().stream()
                        .map(header -> Map.entry(header.name(), decodeText(header.value())))
                        .toList());
        var position = new Position.Native(event.segmentId(), event.offset(), event.appendTimeMicros());
        return decodeDelivery(streamName, decodeText(event.key()), event.value(), metadata, position);
    }

    static String decodeText(byte @Nullable [] bytes) {
        return bytes == null ? NULL_TEXT : new String(bytes, UTF_8);
    }
}
