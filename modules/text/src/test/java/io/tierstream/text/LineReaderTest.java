package io.tierstream.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
    private static final int MAX_LINE_BYTES = 8;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 1000})
    void dropsLineEndsEmptyLinesAndTheByteOrderMarkAtAnyReadSize(int readSize) throws IOException {
        var reader =
                new LineReader(createInput("\uFEFF12345678\r\n\r\n\na\rb \n\uFEFF\nlast", readSize), MAX_LINE_BYTES);

        assertThat(readAllLines(reader)).containsExactly("1:12345678", "4:a\rb ", "5:\uFEFF", "6:last");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\uFEFF", "\uFEFF\r\n", "\r"})
    void returnsNoLineForEmptyInput(String text) throws IOException {
        assertThat(new LineReader(createInput(text, 1), MAX_LINE_BYTES).readLines())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"fffe61000a00, UTF-16", "feff0061000a, UTF-16", "0000feff0000000a, UTF-32", "1f8b08000a01, gzip"})
    void refusesAnotherEncodingBeforeItsFirstLine(String hexInput, String expectedFormat) {
        var reader = new LineReader(new ByteArrayInputStream(HexFormat.of().parseHex(hexInput)), MAX_LINE_BYTES);

        assertThatThrownBy(reader::readLines).hasMessageContainingAll("line 1", expectedFormat);
    }

    @Test
    void returnsACompleteLineWithoutReadingFurther() throws IOException {
        InputStream input = createInput("first\nsecond\n", 8);

        assertThat(new LineReader(input, MAX_LINE_BYTES).readLines()).hasSize(1);
        assertThat(input.available()).isEqualTo(5);
    }

    @Test
    void refusesALineOverTheLimitAfterReturningTheLinesBeforeIt() throws IOException {
        var reader = new LineReader(createInput("ok\n123456789\nok\n", 1000), MAX_LINE_BYTES);

        assertThat(reader.readLines()).hasSize(1);
        assertThatThrownBy(reader::readLines).hasMessage("line 2: its length exceeds the event limit of 8 bytes");
    }

    @Test
    void stopsReadingAnOverlongLineNearTheLimit() {
        int maxLineBytes = 1 << 20;
        var input = new ByteArrayInputStream(new byte[16 * maxLineBytes]);

        assertThatThrownBy(new LineReader(input, maxLineBytes)::readLines).isInstanceOf(InvalidLineException.class);
        assertThat(input.available()).isGreaterThan(14 * maxLineBytes);
    }

    private static InputStream createInput(String text, int readSize) {
        return new ByteArrayInputStream(text.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] destination, int offset, int length) {
                return super.read(destination, offset, Math.min(length, readSize));
            }
        };
    }

    private static List<String> readAllLines(LineReader reader) throws IOException {
        List<String> texts = new ArrayList<>();
        for (List<Line> lines = reader.readLines(); !lines.isEmpty(); lines = reader.readLines()) {
            lines.forEach(line -> texts.add(line.number() + ":" + new String(line.bytes(), UTF_8)));
        }
        return texts;
    }
}
