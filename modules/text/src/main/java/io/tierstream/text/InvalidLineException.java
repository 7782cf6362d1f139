package io.tierstream.text;

import java.io.IOException;

/** A line of the input that cannot become an event. */
public final class InvalidLineException extends IOException {
    private static final long serialVersionUID = 1;

    private final long lineNumber;

    public InvalidLineException(long lineNumber, String cause) {
        super("line %d: %s".formatted(lineNumber, cause));
        this.lineNumber = lineNumber;
    }

    public long getLineNumber() {
        return lineNumber;
    }
}
