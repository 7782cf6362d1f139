package io.tierstream.cli.output;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps a client's text, such as a Kafka group id, from starting a line of a log or table, or sending commands to a terminal. */
public final class ControlCharacters {
    /** A stack trace is indented with tabs. */
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t]]");

    private ControlCharacters() {}

    /** Returns a stream for a logger, which prints each message, and each line of a stack trace, with one {@code println}. */
    public static PrintStream escapeLines(PrintStream output) {
        return new PrintStream(output, true, StandardCharsets.UTF_8) {
            @Override
            public void println(@Nullable String line) {
                super.println(escapeText(String.valueOf(line)));
            }

            @Override
            public void println(@Nullable Object line) {
                println(String.valueOf(line));
            }
        };
    }

    static String escapeText(String text) {
        return ESCAPED_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }
}
