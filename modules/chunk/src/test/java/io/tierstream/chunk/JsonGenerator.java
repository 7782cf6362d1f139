package io.tierstream.chunk;

import io.tierstream.protocol.model.Bytes;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** JSON values with one structure, whose fields have awkward forms and of which some are optional. */
final class JsonGenerator {
    private static final List<String> AWKWARD_NUMBERS = List.of(
            "-0",
            "-0.0",
            "007",
            "1.",
            ".5",
            "1.50",
            "1e5",
            "-",
            "9223372036854775807",
            "-999999999999999999",
            "0.000000000000000000001",
            "123456789012345678901234567890",
            "null",
            "\"1\"");

    private final Random random;
    private final double awkwardProbability;
    private long counter;

    JsonGenerator(Random random, double awkwardProbability) {
        this.random = random;
        this.awkwardProbability = awkwardProbability;
    }

    Bytes generateValue() {
        counter += random.nextInt(100);
        String samples = IntStream.range(0, random.nextInt(6))
                .mapToObj(index -> generateNumber())
                .collect(Collectors.joining(","));
        return Bytes.ofUtf8(("{\"id\":\"%08x%016x%08x\",\"counter_of_events\":%d,\"time\":\"2027-01-15T08:%02d:%02dZ\","
                        + "\"a_reading_with_a_long_name\":%s,%s\"samples\":[%s],\"note\":\"%s\",\"state\":\"%s\",\"last_member_of_the_value\":%b}")
                .formatted(
                        counter,
                        7,
                        random.nextInt(),
                        counter,
                        counter / 6000 % 60,
                        counter / 100 % 60,
                        generateNumber(),
                        random.nextBoolean() ? "" : "\"optional\":" + generateNumber() + ",",
                        samples,
                        "ü\\\"".repeat(random.nextInt(3)) + "x".repeat(random.nextInt(40)),
                        random.nextInt(9) == 0 ? "idle" : "moving",
                        random.nextBoolean()));
    }

    private String generateNumber() {
        return random.nextDouble() < awkwardProbability
                ? AWKWARD_NUMBERS.get(random.nextInt(AWKWARD_NUMBERS.size()))
                : Double.toString(random.nextInt(-2000, 2000) / 100.0);
    }
}
