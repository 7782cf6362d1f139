package io.tierstream.protocolserver.dictionary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.TemplateDecoder;
import io.tierstream.protocol.template.TemplateEncoder;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Trace;
import io.tierstream.protocol.template.Transition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TemplatesTest {
    private static final int MAX_BYTES = PackedValue.MAX_PLAIN_BYTES;
    private static final int UNLIMITED_DICTIONARY_BYTES = 30_000;

    private final TemplateEncoder encoder = new TemplateEncoder(MAX_BYTES);
    private final TemplateDecoder decoder = new TemplateDecoder(MAX_BYTES);

    static LongStream createSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void matchesEverySampleAndRestoresIt(long seed) {
        List<byte[]> samples = new RandomJson(seed).generateValues(64);
        Templates templates = trainTemplates(samples);

        for (byte[] sample : samples) {
            assertThat(decodeFrame(decoder, templates, encodeValue(templates, sample), sample.length))
                    .isEqualTo(sample);
        }
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void restoresAnyValueThatItEncodes(long seed) {
        var json = new RandomJson(seed);
        Templates templates = trainTemplates(json.generateValues(64));
        var random = new Random(seed);
        int matchCount = 0;

        for (byte[] original : json.generateValues(500)) {
            byte[] value = random.nextBoolean() ? original : RandomJson.mutateBytes(original, random);
            byte[] frame = encodeValue(templates, value);
            if (frame != null) {
                matchCount++;
                assertThat(decodeFrame(decoder, templates, frame, value.length)).isEqualTo(value);
            }
        }

        assertThat(matchCount).isGreaterThan(200);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void decodesAnyFrameWithAnyTemplatesIndependentlyOfEarlierValues(long seed) {
        List<byte[]> samples = new RandomJson(seed).generateValues(64);
        Bytes dictionary = TemplateTrainer.trainTemplates(samples, UNLIMITED_DICTIONARY_BYTES);
        Templates original = Templates.parse(dictionary);
        var otherDecoder = new TemplateDecoder(MAX_BYTES);
        var random = new Random(seed);

        for (int attempt = 0; attempt < 500; attempt++) {
            byte[] sample = samples.get(random.nextInt(samples.size()));
            byte[] frame = RandomJson.mutateBytes(encodeValue(original, sample), random);
            Templates templates = original;
            try {
                templates = Templates.parse(Bytes.wrap(RandomJson.mutateBytes(dictionary.getArray(), random)));
            } catch (TierstreamException exception) {
                assertThat(exception).hasMessageContaining("the dictionary's templates");
            }
            byte[] otherFrame = encodeValue(templates, sample);
            if (otherFrame != null) {
                assertThat(decodeFrame(otherDecoder, templates, otherFrame, sample.length))
                        .isEqualTo(sample);
            }
            byte[] noise = new byte[frame.length + 64];
            random.nextBytes(noise);
            decodeFrame(otherDecoder, templates, noise, sample.length);

            assertThat(decodeFrame(decoder, templates, frame, sample.length))
                    .isEqualTo(decodeFrame(otherDecoder, templates, frame, sample.length));
        }
    }

    /** Journals hold both, so neither layout may change. */
    @Test
    void decodesStoredTemplatesAndFrames() {
        String constants = "0004" + "025b22" + "03222c22" + "02222c" + "015d";
        String states = "0004" + "0100030001" + "01000a0002" + "020010000300110003" + "01001c0000";
        Templates templates = Templates.parse(Bytes.wrap(HexFormat.of().parseHex("544d504c" + constants + states)));
        // The symbols are 2 | 2 a 7 | 1 15 1 and those of the 16 characters.
        byte[] frame = HexFormat.of().parseHex("02" + "6869" + "72829aa7b1cf314054617506");
        byte[] value = "[\"hi\",\"a7\",-1.2345678901234]".getBytes(UTF_8);

        assertThat(encodeValue(templates, value)).isEqualTo(frame);
        assertThat(decodeFrame(decoder, templates, frame, value.length)).isEqualTo(value);
    }

    @Test
    void tracesTheFieldsOfAValue() {
        Templates templates = trainTemplates(createValues("{\"a\":[%d,-1.5],\"b\":\"id-%<d\",\"c\":true}"));
        byte[] value = "{\"a\":[1234567890123,7],\"b\":\"other\",\"c\":false}".getBytes(UTF_8);

        decodeFrame(decoder, templates, encodeValue(templates, value), value.length);

        Trace trace = decoder.getTrace();
        List<String> fields = new ArrayList<>();
        for (int step = 0, offset = 0; step < trace.getStepCount(); offset = trace.getEndOffset(step++)) {
            Edge edge = trace.getTemplates().getEdge(trace.getEdgeIndex(step));
            int fieldOffset = offset + edge.getConstantLength();
            fields.add(edge.getKind() + " "
                    + new String(value, fieldOffset, trace.getEndOffset(step) - fieldOffset, UTF_8));
        }
        assertThat(fields).containsExactly("DECIMAL 1234567890123", "DECIMAL 7", "TEXT other", "NONE ", "END ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2027-01-15T", "2027-01-15T08:00:00+02:00", "2027-01-15T08:00:00Z\\\\", "\\\""})
    void encodesAStringThatLeavesItsPatternAsText(String content) {
        Templates templates = trainTemplates(createValues("{\"time\":\"2027-01-15T08:00:%02dZ\",\"n\":1}"));
        byte[] value = "{\"time\":\"%s\",\"n\":1}".formatted(content).getBytes(UTF_8);

        assertThat(decodeFrame(decoder, templates, encodeValue(templates, value), value.length))
                .isEqualTo(value);
    }

    @Test
    void restoresNumbersOfAnyLengthAfterConstantsOfAnyLength() {
        for (int nameLength = 0; nameLength <= Edge.HEAD_BYTES; nameLength++) {
            String format = "{\"a\":1,\"" + "n".repeat(nameLength) + "\":%s,\"z\":2}";
            Templates templates = trainTemplates(createValues(format));
            for (int digitCount = 1; digitCount <= 20; digitCount++) {
                byte[] value = format.formatted("12345678901234567890".substring(0, digitCount))
                        .getBytes(UTF_8);

                assertThat(decodeFrame(decoder, templates, encodeValue(templates, value), value.length))
                        .isEqualTo(value);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0x00, 0x77, 0xee, 0xff})
    void refusesTheLongestFrameOfTemplatesWithoutAnEnd(int symbols) {
        Templates templates = Templates.parse(
                Templates.serialize(List.of(List.of(new Transition(Bytes.ofUtf8(","), Edge.Kind.DECIMAL, 0)))));
        byte[] frame = new byte[MAX_BYTES];
        Arrays.fill(frame, 1, frame.length, (byte) symbols);

        assertThat(decodeFrame(decoder, templates, frame, MAX_BYTES)).isNull();
        assertThat(decodeFrame(decoder, templates, new byte[2], MAX_BYTES)).isNull();
        assertThat(encodeValue(templates, ",1".repeat(MAX_BYTES / 2).getBytes(UTF_8)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "x"})
    void restoresAFieldThatFillsTheLongestValue(String character) {
        Templates templates = trainTemplates(createValues("[\"%d\"]"));
        byte[] value = ("[\"" + character.repeat(MAX_BYTES - 16) + "\"]").getBytes(UTF_8);

        assertThat(decodeFrame(decoder, templates, encodeValue(templates, value), value.length))
                .isEqualTo(value);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void trainsValidTemplatesWithinTheLimitOnMalformedJson(long seed) {
        var random = new Random(seed);
        List<byte[]> samples = new RandomJson(seed)
                .generateValues(64).stream()
                        .map(value -> RandomJson.mutateBytes(value, random))
                        .toList();

        Bytes dictionary = TemplateTrainer.trainTemplates(samples, PackedValue.MAX_DICTIONARY_BYTES);

        assertThat(dictionary.getLength()).isLessThanOrEqualTo(PackedValue.MAX_DICTIONARY_BYTES);
        assertThat(Templates.parse(dictionary).getEdgeCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"line %d of text", "%d", "{\"unclosed\":%d", "[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[%d]"})
    void trainsNothingWithoutAJsonObjectOrArray(String format) {
        assertThat(TemplateTrainer.trainTemplates(createValues(format), MAX_BYTES))
                .isNull();
    }

    @Test
    void namesTheInvalidNumberOfMalformedTemplates() {
        Bytes dictionary = Templates.serialize(List.of(List.of(new Transition(Bytes.ofUtf8("{"), Edge.Kind.NONE, 3))));

        assertThatThrownBy(() -> Templates.parse(dictionary))
                .hasMessageContaining("targetState=3, outside the range [0, 0]");
    }

    private static List<byte[]> createValues(String format) {
        return IntStream.range(0, 32)
                .mapToObj(number -> format.formatted(number).getBytes(UTF_8))
                .toList();
    }

    private static Templates trainTemplates(List<byte[]> samples) {
        return Templates.parse(TemplateTrainer.trainTemplates(samples, UNLIMITED_DICTIONARY_BYTES));
    }

    /** Returns null if no path matches. */
    private byte[] encodeValue(Templates templates, byte[] value) {
        byte[] output = new byte[value.length + 64];
        int length = encoder.encodeValue(templates, value, output, 3, output.length - 3);
        return length < 0 ? null : Arrays.copyOfRange(output, 3, 3 + length);
    }

    /** Returns null if the decoder refuses the frame. Both arrays have exactly the required padding. */
    private byte[] decodeFrame(TemplateDecoder decoder, Templates templates, byte[] frame, int plainLength) {
        byte[] input = new byte[2 + frame.length + TemplateDecoder.PADDING_BYTES];
        Arrays.fill(input, (byte) (decoder == this.decoder ? 0 : -1));
        System.arraycopy(frame, 0, input, 2, frame.length);
        byte[] output = new byte[5 + plainLength + TemplateDecoder.PADDING_BYTES];
        return decoder.decodeValue(templates, input, 2, frame.length, output, 5, plainLength)
                ? Arrays.copyOfRange(output, 5, 5 + plainLength)
                : null;
    }
}
