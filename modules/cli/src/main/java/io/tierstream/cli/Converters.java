package io.tierstream.cli;

import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.TimeParser;
import io.tierstream.text.Units;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts and checks option values, so that a parser's message becomes a usage error that names the option. */
final class Converters {
    private Converters() {}

    /** Converts a rate such as {@code 4MB/s} to bytes per second. */
    static final class BytesPerSecond implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return convertText(text, Units::parseBytesPerSecond);
        }
    }

    /** Converts a declaration such as {@code speed:double=/gps/speed}. */
    static final class Column implements ITypeConverter<DeclaredColumn> {
        @Override
        public DeclaredColumn convert(String text) {
            return convertText(text, DeclaredColumn::parseDeclaration);
        }
    }

    /** Converts a declaration such as {@code fleet.eu=eu/}. */
    static final class TopicDeclaration implements ITypeConverter<PrefixTopic> {
        @Override
        public PrefixTopic convert(String text) {
            return convertText(text, PrefixTopic::parseDeclaration);
        }
    }

    /** Converts a size such as {@code 10GB} to bytes. */
    static final class ByteCount implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return convertText(text, Units::parseBytes);
        }
    }

    /** Returns {@code text}, unless the JVM has replaced malformed bytes in it, which would make different keys equal. */
    static String checkEncoding(String text) {
        if (text.indexOf('\uFFFD') >= 0) {
            throw new TypeConversionException("'%s' is not valid UTF-8".formatted(text));
        }
        return text;
    }

    static TimeArgument convertTime(String text) {
        return convertText(text, createTimeParser()::parseTime);
    }

    static TimeParser createTimeParser() {
        return new TimeParser(ZoneId.systemDefault());
    }

    /** Converts {@code start}, {@code tail}, a cut or a time, or throws a usage error that names {@code optionName}. */
    static GroupStart convertStart(String optionName, String text, ConnectionOptions connection) {
        if (GroupStart.Cut.hasTextPrefix(text.strip())) {
            return GroupStart.Cut.decodeText(text.strip());
        }
        try {
            return switch (text.strip().toLowerCase(Locale.ROOT)) {
                case "start" -> GroupStart.Boundary.START;
                case "tail" -> GroupStart.Boundary.TAIL;
                default -> new GroupStart.Time(convertTime(text).resolveTime(connection::getClusterTime));
            };
        } catch (TypeConversionException exception) {
            throw createUsageError(
                    "%s must be start, tail or a time: %s".formatted(optionName, exception.getMessage()));
        }
    }

    static <T> T convertText(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }

    static void checkTimeOrder(@Nullable TimeArgument from, @Nullable TimeArgument to, ConnectionOptions connection) {
        checkTimeOrder("--from", from, "--to", to, connection);
    }

    /** Connects only to compare a relative time with an absolute one. */
    static void checkTimeOrder(
            String fromOptionName,
            @Nullable TimeArgument from,
            String toOptionName,
            @Nullable TimeArgument to,
            ConnectionOptions connection) {
        if (from == null || to == null) {
            return;
        }
        Instant now = from.getClass() == to.getClass() ? Instant.now() : connection.getClusterTime();
        Instant fromTime = from.resolveTime(() -> now);
        Instant toTime = to.resolveTime(() -> now);
        if (fromTime.isAfter(toTime)) {
            throw createUsageError(
                    "%s=%s must not be after %s=%s".formatted(fromOptionName, fromTime, toOptionName, toTime));
        }
    }

    /** Returns the exception for options that are invalid together, or in the present state. */
    static TierstreamException createUsageError(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
