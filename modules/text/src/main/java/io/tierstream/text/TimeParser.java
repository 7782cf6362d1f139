package io.tierstream.text;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the TIME of {@code --from} and {@code --to}: ISO 8601 in the extended or basic format, {@code now}, or a
 * duration ago. As in ISO 8601, a time without an offset is local time.
 */
public final class TimeParser {
    /** A description of the accepted forms for help texts and errors. */
    public static final String FORMS =
            "ISO 8601 such as 2027-01-07T12:30:00Z (local time without an offset)," + " or a duration ago such as 15m";

    private static final Pattern DURATION_AGO = Pattern.compile("(?i)-?(P\\S+|[0-9.]+ ?[a-z]+?)(?: ?ago)?");
    private static final DateTimeFormatter ISO_8601 = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendValue(ChronoField.YEAR, 4)
            .appendPattern("['-']MM['-']dd['T'HH[[':']mm[[':']ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("]]][' '][XXX][X][VV]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final ZoneId localZone;

    /** Creates a parser for which a time without an offset is in {@code localZone}. */
    public TimeParser(ZoneId localZone) {
        this.localZone = localZone;
    }

    /** Throws {@link IllegalArgumentException} with a message that quotes {@code text}. */
    public TimeArgument parseTime(String text) {
        String time = text.strip();
        if (time.equalsIgnoreCase("now")) {
            return new TimeArgument.Relative(Duration.ZERO);
        }
        try {
            Matcher matcher = DURATION_AGO.matcher(time);
            TimeArgument argument = matcher.matches()
                    ? new TimeArgument.Relative(parseDuration(matcher.group(1)))
                    : new TimeArgument.Absolute(parseTimestamp(time));
            argument.resolveTime(() -> Instant.EPOCH); // Throws for a duration beyond the range of times.
            return argument;
        } catch (DateTimeException | ArithmeticException exception) {
            String detail = exception.getCause() == null
                    ? ""
                    : ": " + exception.getCause().getMessage();
            throw new IllegalArgumentException("'%s' is not %s%s".formatted(text, FORMS, detail), exception);
        }
    }

    private static Duration parseDuration(String text) {
        return Character.isLetter(text.charAt(0)) ? Duration.parse(text) : Units.parseDuration(text);
    }

    /** Parses only ISO 8601. Throws {@link DateTimeException}, or {@link IllegalArgumentException} for an ambiguous time. */
    Instant parseTimestamp(String text) {
        // ISO 8601 allows a comma before the fraction, and RFC 3339 a space in place of the T.
        TemporalAccessor fields = ISO_8601.parse(text.replace(',', '.').replaceFirst(" (?=[0-9])", "T"));
        LocalTime time = fields.query(TemporalQueries.localTime());
        ZoneId zone = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), localZone);
        if (time == null) {
            return LocalDate.from(fields).atStartOfDay(zone).toInstant();
        }
        LocalDateTime dateTime = LocalDate.from(fields).atTime(time);
        if (zone.getRules().getTransition(dateTime) != null) {
            throw new IllegalArgumentException(
                    "'%s' is skipped or repeated by a clock change in zone=%s; add an offset such as Z or -07:00"
                            .formatted(text, zone));
        }
        return dateTime.atZone(zone).toInstant();
    }
}
