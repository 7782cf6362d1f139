package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.payload.JsonBuffer.Text;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The events of a file with a JSON object on each line, as values of {@link PayloadFormat#FILE}. An object gets the stamp and the
 * checksum as members. One that has only a member {@code base64} stands for binary content, which gets their binary form. Each key
 * walks through the lines from its own index, and starts again at the end. Immutable.
 */
public final class PayloadFile {
    static final long MAX_FILE_BYTES = 256 << 20;

    private static final Pattern BINARY_LINE =
            Pattern.compile("\\{\\s*\"base64\"\\s*:\\s*\"([A-Za-z0-9+/]*={0,2})\"\\s*}");

    private final List<Line> lines;
    private final int maxValueBytes;
    private final int meanValueBytes;

    private sealed interface Line {
        int valueBytes();
    }

    private record JsonLine(Text members, int valueBytes) implements Line {}

    private record BinaryLine(Text content, int valueBytes) implements Line {}

    private PayloadFile(List<Line> lines) {
        this.lines = lines;
        var lengths = lines.stream().mapToInt(Line::valueBytes).summaryStatistics();
        maxValueBytes = lengths.getMax();
        meanValueBytes = (int) lengths.getAverage();
    }

    /** Reads the UTF-8 file at {@code path}, or throws {@code INVALID_ARGUMENT}. */
    public static PayloadFile readFile(Path path) {
        List<Line> lines = new ArrayList<>();
        int lineNumber = 0;
        try {
            if (Files.size(path) > MAX_FILE_BYTES) {
                throw createError(
                        path, "has %d bytes, above the limit of %d".formatted(Files.size(path), MAX_FILE_BYTES));
            }
            for (String text : Files.readAllLines(path)) {
                lineNumber++;
                String object = (text.startsWith("\uFEFF") ? text.substring(1) : text).strip();
                if (!object.isEmpty()) {
                    lines.add(parseLine(object));
                }
            }
        } catch (IOException exception) {
            throw createError(path, "cannot be read as UTF-8 text: " + exception);
        } catch (IllegalArgumentException exception) {
            throw createError(path, "is invalid at line=%d: %s".formatted(lineNumber, exception.getMessage()));
        }
        if (lines.isEmpty()) {
            throw createError(path, "has no event");
        }
        return new PayloadFile(lines);
    }

    public int getMeanValueBytes() {
        return meanValueBytes;
    }

    /** Returns an encoder for one thread. Its result is valid until its next call. */
    public Function<EventStamp, byte[]> createEncoder(long seed) {
        var envelope = new JsonEnvelope(
                seed, maxValueBytes, (output, stamp) -> output.appendText(((JsonLine) selectLine(stamp)).members));
        Map<Integer, byte[]> binaryValuesByLength = new HashMap<>();
        return stamp -> {
            if (selectLine(stamp) instanceof BinaryLine line) {
                byte[] value = binaryValuesByLength.computeIfAbsent(line.valueBytes, byte[]::new);
                line.content.copyTo(value, PayloadFormat.BINARY_STAMP_BYTES);
                return PayloadFormat.stampBinaryValue(seed, stamp, value);
            }
            return envelope.apply(stamp);
        };
    }

    private Line selectLine(EventStamp stamp) {
        long firstIndex = stamp.keyIndex() * 0x9e3779b1L; // Spreads neighbouring keys over the file.
        return lines.get((int) ((firstIndex + stamp.sequence()) % lines.size()));
    }

    private static Line parseLine(String object) {
        Matcher binary = BINARY_LINE.matcher(object);
        if (binary.matches()) {
            byte[] content = Base64.getDecoder().decode(binary.group(1));
            return new BinaryLine(new Text(content), content.length + PayloadFormat.MIN_RANDOM_BYTES);
        }
        if (!object.startsWith("{") || !object.endsWith("}") || !object.contains(":")) {
            throw new IllegalArgumentException("expected a JSON object with at least one member");
        }
        byte[] members = object.substring(1, object.length() - 1).getBytes(UTF_8);
        return new JsonLine(new Text(members), members.length + JsonEnvelope.OVERHEAD_BYTES);
    }

    private static TierstreamException createError(Path path, String problem) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, "payload file=%s %s".formatted(path, problem));
    }
}
