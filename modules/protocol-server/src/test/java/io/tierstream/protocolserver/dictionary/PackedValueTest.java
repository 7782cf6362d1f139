package io.tierstream.protocolserver.dictionary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.template.Templates;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedValueTest {
    private final Random random = new Random(1);

    @Test
    void choosesTemplatesForRegularJsonAndZstdForText() {
        assertThat(Templates.isTemplates(trainDictionary(() -> generateReadings("sensor"))))
                .isTrue();
        assertThat(Templates.isTemplates(trainDictionary(this::generateMessage)))
                .isFalse();
    }

    @Test
    void choosesNoDictionaryForRandomBytes() {
        List<byte[]> samples = createSamples(64, () -> "x".repeat(300));
        samples.forEach(random::nextBytes);

        assertThat(TrainedDictionary.chooseDictionary(null, samples)).isNull();
    }

    @Test
    void keepsTheDictionaryUntilThePayloadChanges() {
        TrainedDictionary first =
                TrainedDictionary.chooseDictionary(null, createSamples(64, () -> generateReadings("sensor")));
        TrainedDictionary second =
                TrainedDictionary.chooseDictionary(first, createSamples(256, () -> generateReadings("sensor")));
        TrainedDictionary third =
                TrainedDictionary.chooseDictionary(second, createSamples(256, () -> generateReadings("gauge")));

        assertThat(second.content()).isSameAs(first.content());
        byte[] changedValue = generateReadings("gauge").getBytes(UTF_8);
        assertThat(isTemplateFrame(second.content(), changedValue)).isFalse();
        assertThat(isTemplateFrame(third.content(), changedValue)).isTrue();
    }

    @Test
    void replacesAnAdoptedDictionaryThatIsMalformed() {
        Bytes malformed = Bytes.wrap(HexFormat.of().parseHex("37a430ec" + "ff".repeat(200)));

        TrainedDictionary chosen = TrainedDictionary.chooseDictionary(
                TrainedDictionary.adoptDictionary(malformed), createSamples(64, () -> generateReadings("sensor")));

        assertThat(Templates.isTemplates(chosen.content())).isTrue();
    }

    @Test
    void learnsARareMemberFromTheLargerSecondSample() {
        Supplier<String> common = () -> generateReadings("sensor");
        Supplier<String> rare = () -> common.get().replace("}", ",\"alarm\":true}");
        TrainedDictionary first = TrainedDictionary.chooseDictionary(null, createSamples(64, common));

        TrainedDictionary second = TrainedDictionary.chooseDictionary(
                first, createSamples(256, () -> (random.nextInt(8) == 0 ? rare : common).get()));

        assertThat(isTemplateFrame(second.content(), rare.get().getBytes(UTF_8)))
                .isTrue();
    }

    @Test
    void packsAValueThatNoTemplateMatchesWithZstd() {
        Bytes dictionary = trainDictionary(() -> generateReadings("sensor"));
        byte[] value = generateReadings("sensor").replace("}", ",\"added\":1}").getBytes(UTF_8);

        byte[] packed = PackedValue.packValue(dictionary, value);

        assertThat(isTemplateFrame(dictionary, value)).isFalse();
        assertThat(packed).hasSizeLessThan(value.length / 2);
        assertThat(unpackValue(dictionary, packed)).isEqualTo(value);
    }

    @Test
    void padsAConstantValueToTheExpansionLimit() {
        String text = "{\"%s\":1,\"%s\":2}".formatted("a".repeat(200), "b".repeat(200));
        Bytes dictionary =
                TemplateTrainer.trainTemplates(createSamples(8, () -> text), PackedValue.MAX_DICTIONARY_BYTES);

        byte[] packed = PackedValue.packValue(dictionary, text.getBytes(UTF_8));

        assertThat(packed).hasSize(text.length() / CompressedPayload.MAX_RATIO);
        assertThat(unpackValue(dictionary, packed)).asString(UTF_8).isEqualTo(text);
    }

    @Test
    void definesAValueWithTheWrongDictionaryAsItsFrameAndZeros() {
        byte[] value = generateReadings("sensor").getBytes(UTF_8);
        byte[] packed = PackedValue.packValue(trainDictionary(() -> generateReadings("sensor")), value);
        byte[] expected = Arrays.copyOfRange(packed, 5, 5 + value.length);

        for (String dictionary : List.of("not templates", "TMPL and malformed")) {
            assertThat(unpackValue(Bytes.ofUtf8(dictionary), packed)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAnyBytesOrDecodesThemToTheValidatedLengthAlikeInEveryOutput(boolean regular) {
        Supplier<String> generator = regular ? () -> generateReadings("sensor") : this::generateMessage;
        Bytes original = trainDictionary(generator);
        int acceptedCount = 0;

        for (byte[] value : createSamples(3000, generator)) {
            byte[] packed = RandomJson.mutateBytes(PackedValue.packValue(original, value), random);
            Bytes dictionary =
                    random.nextInt(8) == 0 ? Bytes.wrap(RandomJson.mutateBytes(original.getArray(), random)) : original;
            ByteBuf buffer = Unpooled.wrappedBuffer(packed);
            int plainLength;
            try {
                plainLength = PackedValue.validate(buffer, 0, packed.length);
            } catch (TierstreamException exception) {
                assertThat(exception).hasMessageContaining("outside the range");
                continue;
            }
            acceptedCount++;
            byte[] page = new byte[7 + plainLength + PackedValue.OUTPUT_PADDING_BYTES];
            random.nextBytes(page);
            try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
                decompressor.decodeValue(dictionary, buffer, 0, page, 7);
            }
            assertThat(unpackValue(dictionary, packed)).isEqualTo(Arrays.copyOfRange(page, 7, 7 + plainLength));
        }

        assertThat(acceptedCount).isBetween(1500, 2900);
    }

    private String generateReadings(String name) {
        return IntStream.range(0, 20)
                .mapToObj(index -> "\"%s_%d_celsius\":%d".formatted(name, index, random.nextInt(10_000)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private String generateMessage() {
        List<String> phrases = List.of("the connection was closed ", "by the remote host ", "after a long timeout ");
        return random.ints(20, 0, phrases.size())
                .mapToObj(phrases::get)
                .collect(Collectors.joining("", "{\"message\":\"", "\"}"));
    }

    private static List<byte[]> createSamples(int count, Supplier<String> generator) {
        return Stream.generate(() -> generator.get().getBytes(UTF_8))
                .limit(count)
                .toList();
    }

    private static Bytes trainDictionary(Supplier<String> generator) {
        return TrainedDictionary.chooseDictionary(null, createSamples(64, generator))
                .content();
    }

    private static boolean isTemplateFrame(Bytes dictionary, byte[] value) {
        return PackedValue.isTemplateFrame(Unpooled.wrappedBuffer(PackedValue.packValue(dictionary, value)), 0);
    }

    private static byte[] unpackValue(Bytes dictionary, byte[] packed) {
        ByteBuf buffer = Unpooled.wrappedBuffer(packed);
        PackedValue.validate(buffer, 0, packed.length);
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            return decompressor.copyValue(dictionary, buffer, 0);
        }
    }
}
