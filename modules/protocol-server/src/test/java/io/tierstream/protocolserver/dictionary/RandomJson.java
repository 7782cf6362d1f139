package io.tierstream.protocolserver.dictionary;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates values of one random schema, with every kind of scalar, optional members and arrays. */
final class RandomJson {
    private final Random random;
    private final Supplier<String> root;

    RandomJson(long seed) {
        random = new Random(seed);
        root = createObject(0);
    }

    List<byte[]> generateValues(int count) {
        return Stream.generate(() -> root.get().getBytes(UTF_8)).limit(count).toList();
    }

    /** Returns a copy of {@code bytes} with a few of them replaced, and sometimes with another length. */
    static byte[] mutateBytes(byte[] bytes, Random random) {
        int length = random.nextInt(4) == 0 ? random.nextInt(1, bytes.length + 9) : bytes.length;
        byte[] mutated = Arrays.copyOf(bytes, length);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            mutated[random.nextInt(length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : "\"\\,-09af;}".charAt(random.nextInt(10)));
        }
        return mutated;
    }

    private Supplier<String> createObject(int depth) {
        List<Supplier<String>> members = new ArrayList<>();
        for (int count = random.nextInt(1, depth == 0 ? 16 : 4); count > 0; count--) {
            String name = "\"" + "n".repeat(random.nextInt(40)) + count + (random.nextInt(8) == 0 ? "\" : " : "\":");
            Supplier<String> value = createValue(depth);
            boolean optional = count > 1 && random.nextInt(8) == 0;
            members.add(() -> optional && random.nextBoolean() ? "" : name + value.get());
        }
        return () -> {
            var object = new StringJoiner(",", "{", "}");
            members.stream().map(Supplier::get).filter(text -> !text.isEmpty()).forEach(object::add);
            return object.toString();
        };
    }

    private Supplier<String> createValue(int depth) {
        return switch (random.nextInt(depth < 2 ? 12 : 10)) {
            case 0 -> () -> Long.toString(random.nextLong() >> random.nextInt(Long.SIZE));
            case 1 -> () -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-6, 6)));
            case 2 -> () -> random.nextBoolean() ? "null" : Integer.toString(random.nextInt(1000));
            case 3 -> () -> Boolean.toString(random.nextBoolean());
            case 4 -> () -> "\"" + List.of("", "D", "DR", "DRIVE").get(random.nextInt(4)) + "\"";
            case 5 -> () -> "\"" + HexFormat.of().toHexDigits(random.nextLong()).repeat(random.nextInt(1, 9)) + "\"";
            case 6 -> () -> "\"" + new UUID(random.nextLong(), random.nextLong()) + "\"";
            case 7 -> () -> "\"2027-01-%02dT08:%02d:00Z\"".formatted(random.nextInt(1, 29), random.nextInt(60));
            case 8, 9 -> this::generateText;
            case 10 -> createObject(depth + 1);
            default -> createArray(createValue(depth + 1), random.nextBoolean());
        };
    }

    private Supplier<String> createArray(Supplier<String> element, boolean fixedLength) {
        return () -> Stream.generate(element)
                .limit(fixedLength ? 3 : random.nextInt(4))
                .toList()
                .toString();
    }

    private String generateText() {
        var text = new StringBuilder("\"");
        for (int count = random.nextInt(1 << random.nextInt(8)); count > 0; count--) {
            text.append(List.of("a", "word ", "\\\"", "\\\\", "é", "7", "}").get(random.nextInt(7)));
        }
        return text.append('"').toString();
    }
}
