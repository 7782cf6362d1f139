package io.tierstream.protocolserver.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a value into JSON scalars and the bytes between them. It accepts more than JSON, since a wrong division costs only
 * compression. Strings hold one character for each byte.
 */
final class JsonScalars {
    private static final int MAX_DEPTH = 32;

    /** Keeps the paths of one value from taking more than a constant multiple of its length. */
    private static final int MAX_PATH_LENGTH = 512;

    private static final String DELIMITERS = "{}[],:\" \t\r\n";

    private final String text;
    private final Predicate<String> isUnrolled;
    private final ObjIntConsumer<String> arrayListener;
    private final List<Scalar> scalars = new ArrayList<>();
    private int index;
    private int prefixIndex;

    /**
     * A scalar, without the quotes of a string.
     *
     * @param prefix the bytes since the previous scalar
     * @param path as a JSON pointer without escapes, in which {@code *} is any element of an array
     */
    record Scalar(String prefix, String path, boolean quoted, String content) {}

    /** The scalars of a value, and the bytes after the last. */
    record Division(List<Scalar> scalars, String suffix) {}

    private JsonScalars(byte[] value, Predicate<String> isUnrolled, ObjIntConsumer<String> arrayListener) {
        this.text = new String(value, ISO_8859_1);
        this.isUnrolled = isUnrolled;
        this.arrayListener = arrayListener;
    }

    /**
     * Returns null unless {@code value} starts with an object or an array.
     *
     * @param isUnrolled whether the elements of an array have a path each, given its path with {@code *} for every index
     * @param arrayListener gets that path and the length of each array
     */
    static @Nullable Division divideValue(
            byte[] value, Predicate<String> isUnrolled, ObjIntConsumer<String> arrayListener) {
        var scanner = new JsonScalars(value, isUnrolled, arrayListener);
        char first = scanner.skipSeparators();
        boolean valid = (first == '{' || first == '[') && scanner.scanValue("", "", 0);
        return valid ? new Division(scanner.scalars, scanner.text.substring(scanner.prefixIndex)) : null;
    }

    private boolean scanValue(String path, String generalPath, int depth) {
        char first = skipSeparators();
        if (first == '{' || first == '[') {
            index++;
            return depth < MAX_DEPTH
                    && path.length() <= MAX_PATH_LENGTH
                    && (first == '{' ? scanMembers(path, generalPath, depth) : scanElements(path, generalPath, depth));
        }
        boolean quoted = first == '"';
        int startIndex = quoted ? index + 1 : index;
        int endIndex = quoted ? findQuote(startIndex) : findDelimiter(startIndex);
        if (endIndex >= text.length() || endIndex == index || startIndex == prefixIndex) {
            return false;
        }
        scalars.add(new Scalar(
                text.substring(prefixIndex, startIndex), path, quoted, text.substring(startIndex, endIndex)));
        prefixIndex = endIndex;
        index = quoted ? endIndex + 1 : endIndex;
        return true;
    }

    private boolean scanMembers(String path, String generalPath, int depth) {
        while (skipSeparators() == '"') {
            int endIndex = findQuote(index + 1);
            String name = "/" + text.substring(index + 1, endIndex);
            index = endIndex + 1;
            if (!scanValue(path + name, generalPath + name, depth + 1)) {
                return false;
            }
        }
        boolean closed = skipSeparators() == '}';
        index++;
        return closed;
    }

    private boolean scanElements(String path, String generalPath, int depth) {
        boolean unrolled = isUnrolled.test(generalPath);
        int elementCount = 0;
        for (; skipSeparators() != ']'; elementCount++) {
            if (!scanValue(path + (unrolled ? "/" + elementCount : "/*"), generalPath + "/*", depth + 1)) {
                return false;
            }
        }
        arrayListener.accept(generalPath, elementCount);
        index++;
        return true;
    }

    /** Returns the next character that is neither white space, a comma nor a colon, or 0 at the end. */
    private char skipSeparators() {
        for (; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character > ' ' && character != ',' && character != ':') {
                return character;
            }
        }
        return 0;
    }

    private int findQuote(int startIndex) {
        int endIndex = startIndex;
        while (endIndex < text.length() && text.charAt(endIndex) != '"') {
            endIndex += text.charAt(endIndex) == '\\' ? 2 : 1;
        }
        return Math.min(endIndex, text.length());
    }

    private int findDelimiter(int startIndex) {
        int endIndex = startIndex;
        while (endIndex < text.length() && DELIMITERS.indexOf(text.charAt(endIndex)) < 0) {
            endIndex++;
        }
        return endIndex;
    }
}
