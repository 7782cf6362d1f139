package io.tierstream.s3emulator;

import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bytes {@code [start, end)} of an object. */
record ByteRange(long start, long end) {
    private static final Pattern RANGE_HEADER = Pattern.compile("bytes=(?:([0-9]+)-([0-9]*)|-([0-9]+))");
    private static final BigInteger MAX_POSITION = BigInteger.valueOf(Long.MAX_VALUE - 1);

    /**
     * Returns the range that a Range header selects, clipped to the object. Returns no range for a header that is not
     * one well-formed range, which HTTP allows a server to ignore.
     */
    static Optional<ByteRange> parseHeader(String header, long objectSizeBytes) {
        Matcher matcher = RANGE_HEADER.matcher(header);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        long start;
        long end = Long.MAX_VALUE;
        if (matcher.group(3) != null) {
            start = Math.max(0, objectSizeBytes - parsePosition(matcher.group(3)));
        } else {
            start = parsePosition(matcher.group(1));
            if (!matcher.group(2).isEmpty()) {
                end = parsePosition(matcher.group(2)) + 1;
            }
        }
        if (end <= start) {
            return Optional.empty();
        }
        if (start >= objectSizeBytes) {
            throw new S3Exception(
                    S3Error.INVALID_RANGE,
                    "Range=%s selects no byte of an object of %d bytes".formatted(header, objectSizeBytes));
        }
        return Optional.of(new ByteRange(start, Math.min(end, objectSizeBytes)));
    }

    private static long parsePosition(String digits) {
        return new BigInteger(digits).min(MAX_POSITION).longValue();
    }

    long getLength() {
        return end - start;
    }
}
