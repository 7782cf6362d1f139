package io.tierstream.chunk.shredding;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.template.Edge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FieldCodingTest {
    private final StreamOutput output =
            new StreamOutput(stream -> Unpooled.wrappedBuffer(Zstd.compress(ByteBufUtil.getBytes(stream))));

    @Property(tries = 100, seed = "1")
    void returnsIntegersOfEveryMagnitude(@ForAll long seed) {
        var random = new Random(seed);
        int minShift = random.nextInt(Long.SIZE);
        long[] values = random.longs(random.nextInt(2000))
                .map(value -> value >> random.nextInt(minShift, Long.SIZE))
                .toArray();
        for (int order = random.nextInt(3); order > 0; order--) {
            Arrays.parallelPrefix(values, Long::sum);
        }
        int rowsPerKey = 1 + random.nextInt(20);
        var encoder = new IntegerEncoder();
        for (int index = 0; index < values.length; index++) {
            encoder.addEntry(values[index], index / rowsPerKey);
        }
        encoder.drainTo(output, new IntegerEncoder.Workspace());

        try (StreamInput input = openInput()) {
            var decoder = new IntegerDecoder(input);
            long[] decoded = new long[values.length];
            Arrays.setAll(decoded, index -> decoder.readEntry(index / rowsPerKey));
            assertThat(decoded).isEqualTo(values);
        }
    }

    @Property(tries = 300, seed = "2")
    void returnsAnyTextOfAFieldAfterAnyOther(@ForAll long seed) {
        var random = new Random(seed);
        Edge.Kind kind = List.of(Edge.Kind.DECIMAL, Edge.Kind.DECIMAL, Edge.Kind.HEX, Edge.Kind.TEXT)
                .get(random.nextInt(4));
        String alphabet = kind == Edge.Kind.DECIMAL
                ? List.of("0000123456789.", "0001.-", "00123456789-./:;<").get(random.nextInt(3))
                : "0123456789abcdef";
        int maxLength = List.of(3, 6, 12, 26, 80).get(random.nextInt(5));
        List<String> texts = Stream.generate(() -> random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                        .mapToObj(index -> alphabet.substring(index, index + 1))
                        .collect(Collectors.joining()))
                .limit(500)
                .toList();

        assertThat(passThroughColumns(kind, texts)).isEqualTo(texts);
    }

    @Example
    void keepsOneFormatForTrimmedFractionsAndForPaddedTimes() {
        assertThat(parseTexts("1.52", "1.5", "2", "-0.07", "12.5")).containsExactly(152L, 150L, 200L, -7L, 1250L);
        assertThat(parseTexts("09:59:59", "10:00:00")).containsExactly(95_959L, 100_000L);
    }

    private static List<Long> parseTexts(String... texts) {
        var parser = new DecimalParser();
        return Stream.of(texts)
                .map(text -> {
                    assertThat(parser.parseText(text.getBytes(US_ASCII), 0, text.length()))
                            .isTrue();
                    return parser.getNumber();
                })
                .toList();
    }

    private List<String> passThroughColumns(Edge.Kind kind, List<String> texts) {
        var encoder = new FieldEncoder(kind);
        for (int index = 0; index < texts.size(); index++) {
            encoder.addField(
                    (":" + texts.get(index) + ",\"next\":1").getBytes(US_ASCII),
                    1,
                    1 + texts.get(index).length(),
                    index / 3);
        }
        encoder.drainTo(output, new IntegerEncoder.Workspace());
        try (StreamInput input = openInput()) {
            var decoder = new FieldDecoder(kind, input);
            byte[] text = new byte[128];
            List<String> decoded = new ArrayList<>();
            for (int index = 0; index < texts.size(); index++) {
                decoded.add(new String(text, 0, decoder.printField(index / 3, text, 0), US_ASCII));
            }
            return decoded;
        }
    }

    private StreamInput openInput() {
        ByteBuf section = Unpooled.buffer();
        output.drainTo(section);
        var input = new StreamInput(section);
        input.readDirectory();
        return input;
    }
}
