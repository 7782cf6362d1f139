package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.EventWriter;
import io.tierstream.protocol.event.Header;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Generates JSON events that are regular enough for templates, with a share of irregular scalars, members and bytes. An event
 * depends only on {@code seed} and its index. The schema changes every {@code eventsPerSchema} events.
 */
record IrregularEvents(long seed, int eventsPerSchema) {
    static final int KEY_COUNT = 40;

    private static final double[] IRREGULAR_PROBABILITIES = {0, 0.0005, 0.005, 0.05};

    /** Each character is one byte, so some texts are invalid UTF-8. */
    private static final List<String> IRREGULAR_SCALARS = List.of(
            ("-0|-0.0|0.000|1e5|1E+5|1e-999999999|1e999|007|-007|1.10|1.|.5|-|--1|1.2.3|1-2|0x1F|NaN|9223372036854775807"
                            + "|-9223372036854775808|999999999999999999|0.999999999999999999|100000000|00000000|1/2:3;4<5|"
                            + "123456789012345678901234567890.123456789012345678901234567890|null|true|{}|[]|[[1],{\"a\":2}]"
                            + "|\"\"|\"\\\"\"|\"\\\\\"|\"\\\\\\\"\"|\"\\u0000\"|\"\\ud800\"|\"\\x\"|\"\0\"|\"\u00ff\u00fe\""
                            + "|\"\u00c3\"|\"\u00c3\u00a9\"|\"\u00ed\u00a0\u0080\"|\"ABCDEF\"|\"abcdeg\"|\"0\"|\"-\"|\"\\\"| 1 |")
                    .split("\\|", -1));

    static byte[] createKey(int index) {
        return "key-%02d".formatted(index % KEY_COUNT).getBytes(UTF_8);
    }

    long createEventTimeMicros(int index) {
        return index / eventsPerSchema % 3 == 0 || index % 11 == 0
                ? EventWriter.NO_EVENT_TIME
                : (1_700_000_000_000L + index * 7L % 100_000) * 1000;
    }

    List<Header> createHeaders(int index) {
        if (index / eventsPerSchema % 2 == 0 && index % 97 != 0) {
            return List.of();
        }
        var header = new Header("index", Integer.toString(index).getBytes(UTF_8));
        return index % 5 == 0
                ? List.of(header, new Header("", null), new Header("index", new byte[index % 300]))
                : List.of(header);
    }

    byte[] createValue(int index) {
        var schema = new SplittableRandom(seed * 1_000_003 + index / eventsPerSchema);
        var random = new SplittableRandom(schema.nextLong() + index);
        double probability = IRREGULAR_PROBABILITIES[schema.nextInt(IRREGULAR_PROBABILITIES.length)];
        var text = new StringBuilder();
        appendObject(text, schema, random, probability, index, schema.nextInt(8, 30));
        byte[] value = text.toString().getBytes(ISO_8859_1);
        if (random.nextDouble() >= 3 * probability) {
            return value;
        }
        return switch (random.nextInt(8)) {
            case 0 -> null;
            case 1 -> new byte[0];
            case 2 -> Arrays.copyOf(value, random.nextInt(value.length + 3));
            case 3 -> {
                // The total length is near the limit of packing, or rarely far above it.
                int length = random.nextInt(50) == 0 ? random.nextInt(600_000) : 16_380 + random.nextInt(8);
                int textIndex = text.indexOf(":\"") + 2;
                yield text.insert(textIndex, "7".repeat(Math.max(0, length - value.length)))
                        .toString()
                        .getBytes(ISO_8859_1);
            }
            default -> {
                value[random.nextInt(value.length)] = (byte) random.nextInt(256);
                yield value;
            }
        };
    }

    /** {@code schema} gives the same numbers for all events of a schema, whatever {@code random} gives. */
    private static void appendObject(
            StringBuilder text,
            SplittableRandom schema,
            SplittableRandom random,
            double probability,
            int index,
            int memberCount) {
        text.append("{\"id\":").append(index);
        for (int member = 0; member < memberCount; member++) {
            long memberSeed = schema.nextLong();
            String prefix = ",\"m" + member + "_name".repeat(schema.nextInt(7)) + "\":";
            boolean missing = random.nextDouble() < (schema.nextInt(10) == 0 ? 0.5 : probability);
            for (int count = missing ? 0 : random.nextDouble() < probability ? 2 : 1; count > 0; count--) {
                text.append(prefix);
                if (random.nextDouble() < probability) {
                    text.append(IRREGULAR_SCALARS.get(random.nextInt(IRREGULAR_SCALARS.size())));
                } else {
                    appendMember(text, new SplittableRandom(memberSeed), random, probability, index);
                }
            }
        }
        text.append('}');
    }

    private static void appendMember(
            StringBuilder text, SplittableRandom schema, SplittableRandom random, double probability, int index) {
        int width = schema.nextInt(1, 20);
        switch (schema.nextInt(13)) {
            case 0 -> text.append((long) index * width);
            case 1 -> text.append(random.nextLong() >> schema.nextInt(64));
            case 2 ->
                text.append(BigDecimal.valueOf(random.nextLong() >> schema.nextInt(64), width - 1)
                        .toPlainString());
            case 3 -> text.append(random.nextInt(-20_000, 20_000) / Math.pow(10, width % 8));
            case 4 -> text.append(random.nextInt(width + 1) == 0);
            case 5 -> appendString(text, new UUID(random.nextLong(), index % KEY_COUNT));
            case 6 -> appendString(text, Instant.ofEpochMilli(1_700_000_000_000L + index * 250L));
            case 7 -> appendString(text, "state-" + (char) ('g' + random.nextInt(width)));
            case 8 -> appendString(text, Long.toHexString(random.nextLong() >>> (3 * width)));
            case 9 -> appendString(text, "caf\u00c3\u00a9 \\\"x\\\" \\\\".repeat(random.nextInt(width % 4 + 1)));
            case 10 -> appendString(text, ("%0" + width + "d").formatted(index % KEY_COUNT * 25));
            case 11 ->
                text.append(Arrays.toString(random.ints(schema.nextBoolean() ? width : random.nextInt(width), -5, 200)
                        .toArray()));
            default -> appendObject(text, schema, random, probability, index, width % 4);
        }
    }

    private static void appendString(StringBuilder text, Object content) {
        text.append('"').append(content).append('"');
    }
}
