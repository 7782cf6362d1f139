package io.tierstream.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id    | {"id":"a"}                                  | a
            id    | { "x" : [{"id":1}], "i":{"d":2}, "id" : 42 } | 42
            id    | {"speed":NaN,"id":420.00}                   | 420
            id    | {"id":1.50}                                 | 1.50
            id    | {"id":123456789012345678901234567890}       | 123456789012345678901234567890
            id    | {"\\u0069d":"caf\\u00e9"}                   | café
            id    | {"id":"\\ud83d\\ude9a"}                     | 🚚
            a.b.c | {"c":0,"a":{"c":1,"b":{"c":"nested"}}}      | nested
            a.b   | {"a":7,"a.b":"literal"}                     | literal
            """)
    void extractsTheKey(String path, String json, String expectedKey) throws IOException {
        LineEvent event = new LineParser(null, path, null, null).parseLine(createLine(json));

        assertThat(new String(event.key(), UTF_8)).isEqualTo(expectedKey);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"n":1}                        | --key-field 'a.b' is missing
            {"a":{"b":null},"n":1}         | must be a string or a number
            {"a":{"b":NaN},"n":1}          | must be a string or a number
            {"a":{"b":[1]},"n":1}          | must be a string or a number
            {"a":{"b":1},"a.b":2,"n":1}    | --key-field 'a.b' occurs twice
            {"a":{"b":"\\ud83d"},"n":1}    | --key-field 'a.b' has an unpaired surrogate
            {"a":{"b":1}}                  | --sequence-field 'n' is missing
            {"a":{"b":1},"n":1.5}          | is '1.5', and must be an integer
            {"a":{"b":1},"n":1,"speed":    | invalid JSON near column 28
            {"a":{"b":1},"n":1}{"a":2}     | second JSON value
            [{"a":{"b":1},"n":1}]          | not a JSON object
            truck,speed                    | invalid JSON
            """)
    void namesTheLineAndTheCauseOfARefusal(String json, String expectedCause) {
        assertThatThrownBy(() -> new LineParser(null, "a.b", "n", null).parseLine(createLine(json)))
                .hasMessageStartingWith("line 7: ")
                .hasMessageContaining(expectedCause);
    }

    @Test
    void acceptsAnyNumberOfFieldNamesThatDifferOnlyAtTheirEnd() throws IOException {
        var parser = new LineParser(null, "id", null, null);
        for (int index = 0; index < 20_000; index++) {
            Line line = createLine("{\"cell_voltage_p%02d_m%02d_c%02d\":3.7,\"id\":\"a\"}"
                    .formatted(index / 256, index / 16 % 16, index % 16));

            assertThat(parser.parseLine(line).key()).isEqualTo("a".getBytes(UTF_8));
        }
    }

    @Test
    void acceptsLongNamesAndNumbers() throws IOException {
        Line line = createLine("{\"%s\":%s,\"id\":\"a\"}".formatted("x".repeat(100_000), "1".repeat(100_000)));

        assertThat(new LineParser(null, "id", null, null).parseLine(line).key()).isEqualTo("a".getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"id":"café"}        | 11
            {"id":1,"x":"café"}  | 17
            {"id":1,"café":1}    | 13
            """)
    void refusesInvalidUtf8(String json, int expectedByteNumber) {
        var line = new Line(7, json.getBytes(ISO_8859_1));

        assertThatThrownBy(() -> new LineParser(null, "id", null, null).parseLine(line))
                .hasMessage("line 7: invalid JSON near byte %d: it is not UTF-8", expectedByteNumber);
    }

    @Test
    void refusesExcessiveNesting() {
        Line line = createLine("{\"x\":" + "[".repeat(100_000));

        assertThatThrownBy(() -> new LineParser(null, "id", null, null).parseLine(line))
                .hasMessageContaining("nesting depth");
    }

    @Test
    void extractsTheSequenceBesideAFixedKey() throws IOException {
        LineEvent event = new LineParser(Bytes.ofUtf8("k"), null, "meta.n", null)
                .parseLine(createLine("{\"meta\":{\"n\":\"12\"}}"));

        assertThat(event.key()).isEqualTo("k".getBytes(UTF_8));
        assertThat(event.sequence()).isEqualTo(12);
    }

    @Test
    void skipsWhiteSpaceOnlyWhereJsonIsExpected() throws IOException {
        assertThat(new LineParser(null, "id", null, null).parseLine(createLine(" \t")))
                .isNull();
        assertThat(new LineParser(Bytes.ofUtf8("k"), null, null, null).parseLine(createLine(" \t")))
                .isNotNull();
    }

    private static Line createLine(String text) {
        return new Line(7, text.getBytes(UTF_8));
    }
}
