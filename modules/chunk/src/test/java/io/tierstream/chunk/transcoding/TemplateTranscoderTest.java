package io.tierstream.chunk.transcoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.tierstream.compression.SequenceCompressor;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.TemplateDecoder;
import io.tierstream.protocol.template.TemplateEncoder;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Transition;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The transcoder reads frames itself, so it is compared with the decoder on arbitrary graphs, with cycles, joins and constants of one byte. */
class TemplateTranscoderTest {
    private static final int MAX_VALUE_BYTES = 16 << 10;
    private static final int PADDING_BYTES = TemplateDecoder.PADDING_BYTES;
    private static final List<Edge.Kind> KINDS = List.of(
            Edge.Kind.DECIMAL, Edge.Kind.DECIMAL, Edge.Kind.DECIMAL, Edge.Kind.HEX, Edge.Kind.TEXT, Edge.Kind.NONE);

    private final Random random = new Random(1);
    private final TemplateTranscoder transcoder = new TemplateTranscoder();
    private final TemplateEncoder encoder = new TemplateEncoder(MAX_VALUE_BYTES);
    private final TemplateDecoder decoder = new TemplateDecoder(2 * MAX_VALUE_BYTES);
    private final byte[] input = new byte[1 << 20];

    /** {@code value} is what the decoder makes of the frame, or null if that is malformed. */
    private record Row(Bytes dictionary, int index, int frameLength, int plainLength, byte[] value) {}

    @Test
    void makesFramesOfWhatTheDecoderReturnsAndRefusesWhatItRefuses() {
        int refusedCount = 0;
        int comparedCount = 0;
        try (var compressor = new SequenceCompressor()) {
            for (int trial = 0; trial < 2000; trial++) {
                List<Row> rows = generateRows(trial % 10 == 0 ? 240 << 10 : 1 << random.nextInt(15));
                byte[] prefix = new byte[random.nextInt(200) + PADDING_BYTES];
                random.nextBytes(prefix);
                var expected = new ByteArrayOutputStream();
                expected.write(prefix, 0, prefix.length - PADDING_BYTES);
                int pageLength = expected.size()
                        + rows.stream().mapToInt(Row::plainLength).sum();
                transcoder.startPage(prefix, expected.size(), pageLength);
                for (Row row : rows) {
                    assertThat(transcoder.addRow(row.dictionary, input, row.index, row.frameLength, row.plainLength))
                            .as("acceptance of a row in trial=%d", trial)
                            .isEqualTo(row.value != null);
                    if (row.value != null) {
                        expected.writeBytes(row.value);
                    }
                }
                if (expected.size() < pageLength) {
                    refusedCount++;
                } else if (!rows.isEmpty()) {
                    byte[] frame = new byte[(int) Zstd.compressBound(pageLength)];
                    int length = transcoder.finishPage().compressTo(compressor, frame);
                    if (length >= 0) {
                        comparedCount++;
                        assertThat(Arrays.mismatch(
                                        Zstd.decompress(Arrays.copyOf(frame, length), pageLength),
                                        expected.toByteArray()))
                                .as("first differing index in trial=%d", trial)
                                .isEqualTo(-1);
                    }
                }
            }
        }
        assertThat(refusedCount).isGreaterThan(200);
        assertThat(comparedCount).isGreaterThan(700);
    }

    /** Returns rows of up to about {@code pageLength} bytes from two sets of templates. Only the last can be malformed. */
    private List<Row> generateRows(int pageLength) {
        List<ValueGenerator> generators = List.of(new ValueGenerator(), new ValueGenerator());
        boolean damaging = random.nextInt(3) == 0;
        List<Row> rows = new ArrayList<>();
        int index = 0;
        for (int length = 0; length < pageLength; ) {
            ValueGenerator generator = generators.get(random.nextInt(10) / 9);
            byte[] value = generator.generateValue();
            length += value.length;
            byte[] frame = new byte[2 * MAX_VALUE_BYTES];
            int frameLength = encoder.encodeValue(generator.templates, value, frame, 0, MAX_VALUE_BYTES);
            if (frameLength < 0) {
                continue;
            }
            if (damaging && random.nextInt(4) == 0) {
                frame[random.nextInt(frameLength)] ^= (byte) (1 << random.nextInt(8));
                frameLength += random.nextInt(10) / 9;
            }
            System.arraycopy(frame, 0, input, index, frameLength);
            byte[] decoded = new byte[value.length + PADDING_BYTES];
            boolean valid = decoder.decodeValue(generator.templates, frame, 0, frameLength, decoded, 0, value.length);
            rows.add(new Row(
                    generator.dictionary,
                    index,
                    frameLength,
                    value.length,
                    valid ? Arrays.copyOf(decoded, value.length) : null));
            index += frameLength;
            if (!valid) {
                break;
            }
        }
        return rows;
    }

    /** Walks a random graph, and changes each edge's field a little from its last one. */
    private final class ValueGenerator {
        private final List<List<Transition>> states = new ArrayList<>();
        private final Map<Transition, StringBuilder> fields = new HashMap<>();
        private final int changeInterval = 1 << random.nextInt(5);
        private final Bytes dictionary;
        private final Templates templates;

        ValueGenerator() {
            int stateCount = random.nextInt(2, 40);
            int choiceInterval = 1 << random.nextInt(5);
            for (int state = 0; state < stateCount - 1; state++) {
                List<Transition> transitions = new ArrayList<>();
                transitions.add(createTransition(0, state + 1));
                while (transitions.size() < 18 && random.nextInt(choiceInterval + 1) == 0) {
                    transitions.add(createTransition(transitions.size(), random.nextInt(stateCount)));
                }
                states.add(transitions);
            }
            states.add(List.of(new Transition(
                    Bytes.ofUtf8("\"" + "}".repeat(random.nextInt(4))), Edge.Kind.END, random.nextInt(stateCount))));
            dictionary = Templates.serialize(states);
            templates = Templates.parse(dictionary);
        }

        byte[] generateValue() {
            var value = new StringBuilder();
            for (int state = 0; state < states.size(); ) {
                List<Transition> transitions = states.get(state);
                Transition transition = transitions.get(
                        random.nextInt(3) == 0 && value.length() < 2000 ? random.nextInt(transitions.size()) : 0);
                value.append(new String(transition.constant().getArray(), ISO_8859_1));
                state = transition.kind() == Edge.Kind.END ? states.size() : transition.targetState();
                switch (transition.kind()) {
                    case DECIMAL -> value.append(changeField(transition, "0123456789.-"));
                    case HEX -> value.append(changeField(transition, "0123456789abcdef"));
                    case TEXT -> value.append(changeField(transition, "ab\0ü").substring(1));
                    case NONE, END -> {}
                }
            }
            return value.toString().getBytes(ISO_8859_1);
        }

        /** The quote ends any field, and the letter tells a state's edges apart. */
        private Transition createTransition(int selector, int targetState) {
            String name = selector == 0 && random.nextInt(4) == 0
                    ? ""
                    : (char) ('A' + selector) + "_".repeat(random.nextInt(1 << random.nextInt(6)));
            return new Transition(Bytes.ofUtf8("\"" + name), KINDS.get(random.nextInt(KINDS.size())), targetState);
        }

        private StringBuilder changeField(Transition transition, String alphabet) {
            StringBuilder field = fields.computeIfAbsent(
                    transition, key -> new StringBuilder("0".repeat(1 + random.nextInt(1 << random.nextInt(7)))));
            while (random.nextInt(changeInterval + 1) == 0) {
                int index = random.nextInt(field.length());
                char character = alphabet.charAt(random.nextInt(alphabet.length()));
                switch (random.nextInt(8)) {
                    case 0 -> field.insert(index, character);
                    case 1 -> field.setLength(Math.max(1, field.length() - 1));
                    default -> field.setCharAt(index, character);
                }
            }
            return field;
        }
    }
}
