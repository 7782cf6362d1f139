package io.tierstream.chunk;

/** Checks of decoded fields. {@link SliceReader} reports their {@link IllegalArgumentException} as corruption. */
final class SliceChecks {
    private SliceChecks() {}

    static void checkEqual(String name, long value, long expected) {
        if (value != expected) {
            throw new IllegalArgumentException("%s=%d, expected %d".formatted(name, value, expected));
        }
    }

    /** Returns {@code value} if it is in the closed range. */
    static int checkRange(String name, long value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s=%d is outside the range [%d, %d]".formatted(name, value, min, max));
        }
        return (int) value;
    }
}
