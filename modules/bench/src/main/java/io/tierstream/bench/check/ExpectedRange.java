package io.tierstream.bench.check;

/**
 * The runs of one key's sequences that a read may return. The bounds are ranges, because appends race with the read.
 *
 * @param minStart the smallest sequence that may be the first
 * @param maxStart the greatest sequence that may be the first
 * @param minEnd the exclusive end that the read must reach
 * @param maxEnd the exclusive end that it may reach
 */
public record ExpectedRange(int minStart, int maxStart, int minEnd, int maxEnd) {
    /** The range of a key outside the reader's filter. */
    public static final ExpectedRange NONE = new ExpectedRange(0, 0, 0, 0);

    /** Returns whether the sequences [{@code start}, {@code end}), which may be none, are a valid result. */
    public boolean acceptsRun(int start, int end) {
        return start == end
                ? minEnd <= maxStart
                : start >= minStart && start <= maxStart && end >= minEnd && end <= maxEnd;
    }
}
