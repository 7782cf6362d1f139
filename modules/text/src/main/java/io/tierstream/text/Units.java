package io.tierstream.text;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses and formats the sizes, rates and durations of settings and command options.
 *
 * <p>A quantity is a decimal number that is not negative, and a unit in any letter case. The parsers throw
 * {@link IllegalArgumentException} with a message that quotes the text; the caller adds the parameter's name.
 */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,20}(?:\\.[0-9]{1,20})?) *([A-Za-z]*)");
    private static final String RATE_SUFFIX = "/s";
    private static final Map<String, Long> BYTES_PER_UNIT = new LinkedHashMap<>();
    private static final Map<String, Long> NANOS_PER_UNIT = new LinkedHashMap<>();

    static {
        BYTES_PER_UNIT.put("B", 1L);
        long decimalBytes = 1;
        long binaryBytes = 1;
        for (String prefix : new String[] {"K", "M", "G", "T"}) {
            decimalBytes *= 1000;
            binaryBytes *= 1024;
            BYTES_PER_UNIT.put(prefix + "B", decimalBytes);
            BYTES_PER_UNIT.put(prefix + "iB", binaryBytes);
        }
        NANOS_PER_UNIT.put("ns", 1L);
        NANOS_PER_UNIT.put("us", TimeUnit.MICROSECONDS.toNanos(1));
        NANOS_PER_UNIT.put("ms", TimeUnit.MILLISECONDS.toNanos(1));
        NANOS_PER_UNIT.put("s", TimeUnit.SECONDS.toNanos(1));
        NANOS_PER_UNIT.put("m", TimeUnit.MINUTES.toNanos(1));
        NANOS_PER_UNIT.put("h", TimeUnit.HOURS.toNanos(1));
        NANOS_PER_UNIT.put("d", TimeUnit.DAYS.toNanos(1));
    }

    private Units() {}

    /** Parses a size such as {@code 256MiB} or {@code 1.5GB}. A number without a unit is bytes. */
    public static long parseBytes(String text) {
        return parseQuantity(text, text.strip(), BYTES_PER_UNIT, "B", "a size such as 256MiB");
    }

    /** Parses a rate such as {@code 4MB/s}. The suffix {@code /s} is optional. */
    public static long parseBytesPerSecond(String text) {
        String size = text.strip();
        if (size.toLowerCase(Locale.ROOT).endsWith(RATE_SUFFIX)) {
            size = size.substring(0, size.length() - RATE_SUFFIX.length());
        }
        return parseQuantity(text, size, BYTES_PER_UNIT, "B", "a rate such as 4MB/s");
    }

    /** Parses a duration such as {@code 300ms} or {@code 730d}. Only {@code 0} needs no unit. */
    public static Duration parseDuration(String text) {
        String duration = text.strip();
        if (duration.endsWith("M")) {
            throw new IllegalArgumentException(
                    "'%s' is ambiguous: write m for minutes, or a number of days such as 30d".formatted(text));
        }
        String defaultUnit = duration.equals("0") ? "s" : "";
        return Duration.ofNanos(parseQuantity(text, duration, NANOS_PER_UNIT, defaultUnit, "a duration such as 300ms"));
    }

    /** Formats {@code byteCount} exactly, in the largest unit that divides it. */
    public static String formatBytes(long byteCount) {
        return formatQuantity(BigInteger.valueOf(byteCount), BYTES_PER_UNIT, "B");
    }

    /** Formats {@code duration} exactly, in the largest unit that divides it. */
    public static String formatDuration(Duration duration) {
        BigInteger nanos = BigInteger.valueOf(duration.getSeconds())
                .multiply(BigInteger.valueOf(TimeUnit.SECONDS.toNanos(1)))
                .add(BigInteger.valueOf(duration.getNano()));
        return formatQuantity(nanos, NANOS_PER_UNIT, "s");
    }

    private static long parseQuantity(
            String text, String quantity, Map<String, Long> units, String defaultUnit, String expectedForm) {
        Matcher matcher = QUANTITY.matcher(quantity);
        if (matcher.matches()) {
            String unitName = matcher.group(2).isEmpty() ? defaultUnit : matcher.group(2);
            for (Map.Entry<String, Long> unit : units.entrySet()) {
                if (unit.getKey().equalsIgnoreCase(unitName)) {
                    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.getValue()));
                    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
                        throw new IllegalArgumentException("'%s' exceeds the limit of %d%s"
                                .formatted(text, Long.MAX_VALUE / unit.getValue(), unit.getKey()));
                    }
                    return value.longValue();
                }
            }
        }
        throw new IllegalArgumentException(
                "'%s' is not %s (units: %s)".formatted(text, expectedForm, String.join(", ", units.keySet())));
    }

    private static String formatQuantity(BigInteger value, Map<String, Long> units, String unitOfZero) {
        String text = value + unitOfZero;
        for (Map.Entry<String, Long> unit : units.entrySet()) {
            BigInteger divisor = BigInteger.valueOf(unit.getValue());
            if (value.signum() != 0 && value.remainder(divisor).signum() == 0) {
                text = value.divide(divisor) + unit.getKey();
            }
        }
        return text;
    }
}
