package io.tierstream.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ControlCharactersTest {
    private static final String GROUP_ID = "group\nforged\u001b[2J";
    private static final String ESCAPED_ID = "group\\x0aforged\\x1b[2J";

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @Test
    void logMessageAndItsExceptionStayOnTheirLines() {
        PrintStream original = System.err;
        System.setErr(ControlCharacters.escapeLines(new PrintStream(output, true, UTF_8)));
        try {
            LoggerFactory.getLogger(getClass())
                    .warn("Cannot store '{}'", GROUP_ID, new IllegalStateException(GROUP_ID));
        } finally {
            System.setErr(original);
        }

        assertThat(output.toString(UTF_8))
                .contains("Cannot store '" + ESCAPED_ID + "'\n", "IllegalStateException: " + ESCAPED_ID + "\n\tat ")
                .doesNotContain("\nforged");
    }

    @Test
    void tableCellStaysOnItsLine() {
        PrintStream original = System.out;
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            Output.printTable(List.of(List.of(GROUP_ID, 1)));
        } finally {
            System.setOut(original);
        }

        assertThat(output.toString(UTF_8)).isEqualTo(ESCAPED_ID + "  1\n");
    }
}
