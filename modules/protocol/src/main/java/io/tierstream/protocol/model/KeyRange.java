package io.tierstream.protocol.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A non-empty, half-open range of routing bytes.
 *
 * @param end the exclusive upper bound, or null when there is none
 */
public record KeyRange(Bytes start, @Nullable Bytes end) {
    public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, null);

    public KeyRange {
        if (end != null && start.compareTo(end) >= 0) {
            throw new IllegalArgumentException("start='%s' must be less than end='%s'".formatted(start, end));
        }
    }

    /** Returns the range that contains only {@code key}. */
    public static KeyRange ofKey(Bytes key) {
        return new KeyRange(key, key.getSuccessor());
    }

    /** Returns the range of all byte strings that start with {@code prefix}. */
    public static KeyRange ofPrefix(Bytes prefix) {
        int length = prefix.getLength();
        while (length > 0 && prefix.getArray()[length - 1] == (byte) 0xff) {
            length--;
        }
        if (length == 0) {
            return new KeyRange(prefix, null);
        }
        byte[] end = Arrays.copyOf(prefix.getArray(), length);
        end[length - 1]++;
        return new KeyRange(prefix, Bytes.wrap(end));
    }

    public boolean isSingleKey() {
        return end != null && start.getSuccessor().equals(end);
    }

    public boolean contains(Bytes key) {
        return contains(key.getArray(), key.getLength());
    }

    /** Tests the first {@code length} bytes of {@code key}. */
    public boolean contains(byte[] key, int length) {
        return start.compareTo(key, length) <= 0 && (end == null || end.compareTo(key, length) > 0);
    }

    /** Returns whether every key of {@code other} is in this range. */
    public boolean encloses(KeyRange other) {
        return start.compareTo(other.start) <= 0 && compareEnds(end, other.end) >= 0;
    }

    public boolean overlaps(KeyRange other) {
        return contains(other.start) || other.contains(start);
    }

    /** Returns the keys in both ranges, or null when there are none. */
    public @Nullable KeyRange intersect(KeyRange other) {
        if (!overlaps(other)) {
            return null;
        }
        return new KeyRange(
                start.compareTo(other.start) >= 0 ? start : other.start,
                compareEnds(end, other.end) <= 0 ? end : other.end);
    }

    /** Returns the smallest range that encloses both. */
    public KeyRange span(KeyRange other) {
        return new KeyRange(
                start.compareTo(other.start) <= 0 ? start : other.start,
                compareEnds(end, other.end) >= 0 ? end : other.end);
    }

    private static int compareEnds(@Nullable Bytes first, @Nullable Bytes second) {
        if (first == null || second == null) {
            return Boolean.compare(first == null, second == null);
        }
        return first.compareTo(second);
    }

    @Override
    public String toString() {
        return "[%s, %s)".formatted(start, end == null ? "<unbounded>" : end);
    }
}
