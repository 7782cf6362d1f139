package io.tierstream.cli.append;

import java.io.IOException;

/** A line of the input that cannot become an event. */
final class InvalidLineException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidLineException(long lineNumber, String cause) {
        super("line %d: %s".formatted(lineNumber, cause));
    }
}
