package io.tierstream.chunk;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Converts the JSON values of a {@code timestamp} column to microseconds since 1970, rounded down. */
final class Timestamps {
    /** Accepts the offsets {@code Z}, {@code +02}, {@code +0200} and {@code +02:00}. */
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Seconds have at most this many digits until the year 5138, and each finer unit has three more since 1973. */
    private static final int MAX_SECONDS_DIGITS = 11;

    private static final int DIGITS_PER_UNIT = 3;
    private static final int NANOS_UNIT_INDEX = 3;
    private static final int MICROS_DIGITS = 6;

    /** Bounds the cost of rounding a number such as 1e-999999999. */
    private static final int MAX_SCALE = 1024;

    private Timestamps() {}

    /** Parses an ISO 8601 time with an offset, in which a space may replace the {@code T}. */
    static long parseText(String text) {
        OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'), FORMAT);
        return Math.addExact(Math.multiplyExact(time.toEpochSecond(), 1_000_000), time.getNano() / 1000);
    }

    /** Takes {@code number} for seconds, milliseconds, microseconds or nanoseconds, according to its magnitude. */
    static long convertNumber(BigDecimal number) {
        long integerDigits = (long) number.precision() - number.scale();
        long unitIndex = Math.max(0, integerDigits - MAX_SECONDS_DIGITS + DIGITS_PER_UNIT - 1) / DIGITS_PER_UNIT;
        if (unitIndex > NANOS_UNIT_INDEX || number.scale() > MAX_SCALE) {
            throw new DateTimeException("number=" + number + " is outside the range of timestamps");
        }
        return number.scaleByPowerOfTen(MICROS_DIGITS - DIGITS_PER_UNIT * (int) unitIndex)
                .setScale(0, RoundingMode.FLOOR)
                .longValueExact();
    }
}
