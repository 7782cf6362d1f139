package io.tierstream.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Reads the lines of a blocking input through a {@link LineSplitter}. Not thread-safe. */
public final class LineReader {
    private static final int READ_BYTES = 256 << 10;

    private final InputStream input;
    private final LineSplitter splitter;

    public LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.splitter = new LineSplitter(maxLineBytes);
    }

    /**
     * Returns the next lines, and blocks only while there are none. The list is empty at the end of the input.
     *
     * @throws InvalidLineException for a line over the limit, once all the lines before it have been returned
     */
    public List<Line> readLines() throws IOException {
        while (true) {
            List<Line> lines = splitter.takeLines();
            if (!lines.isEmpty() || splitter.isEndOfInput()) {
                return lines;
            }
            splitter.readBytes(input, READ_BYTES);
        }
    }
}
