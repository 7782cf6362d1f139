package io.tierstream.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.EventTimeField;
import io.tierstream.text.JsonText;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.TimeParser;
import java.net.URLEncoder;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The path variables and query parameters of a request. Every error names the parameter. */
final class Parameters {
    /** A time without an offset is UTC, so that all nodes agree. */
    private static final TimeParser TIME_PARSER = new TimeParser(ZoneOffset.UTC);

    private final Map<String, String> values;
    private final Supplier<Instant> clusterClock;

    /** {@code query} has one character for each byte, whether or not the client percent-encoded it. */
    Parameters(
            Route route,
            Map<String, String> pathVariables,
            Map<String, List<String>> query,
            Supplier<Instant> clusterClock) {
        this.clusterClock = clusterClock;
        values = new HashMap<>(pathVariables);
        query.forEach((name, texts) -> {
            if (!route.getQueryNames().contains(name)) {
                throw HttpErrors.createInvalid(
                        "parameter '%s' is not one of %s".formatted(name, route.getQueryNames()));
            }
            if (texts.size() > 1) {
                throw HttpErrors.createInvalid(
                        "parameter '%s' occurs %d times; the limit is 1".formatted(name, texts.size()));
            }
            values.put(name, decodeUtf8(name, texts.getFirst()));
        });
    }

    private static String decodeUtf8(String name, String bytes) {
        try {
            return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
        } catch (CharacterCodingException exception) {
            throw HttpErrors.createInvalid(
                    "%s='%s' is not valid UTF-8".formatted(name, URLEncoder.encode(bytes, ISO_8859_1)));
        }
    }

    String getPathVariable(String name) {
        return requireNonNull(values.get(name));
    }

    String getStreamName() {
        return getPathVariable("stream");
    }

    @Nullable
    String findText(String name) {
        return values.get(name);
    }

    <T> @Nullable T findValue(String name, Function<String, T> parser) {
        String text = values.get(name);
        return text == null ? null : parseValue(name, text, parser);
    }

    @Nullable
    Bytes findKey(String name) {
        Bytes key = findValue(name, Bytes::ofUtf8);
        if (key != null && key.getLength() > Limits.MAX_KEY_BYTES) {
            throw HttpErrors.createInvalid(
                    "%s has %d bytes; the limit is %d".formatted(name, key.getLength(), Limits.MAX_KEY_BYTES));
        }
        return key;
    }

    @Nullable
    Instant findTime(String name) {
        return findValue(name, this::resolveTime);
    }

    @Nullable
    EventTimeField findEventTimeField() {
        String path = findText("event_time_field");
        EventTimeField.Unit unit = findValue("event_time_unit", createConstantParser(EventTimeField.Unit.class));
        if (path == null && unit != null) {
            throw HttpErrors.createInvalid("event_time_unit needs event_time_field");
        }
        return path == null ? null : new EventTimeField(path, unit, TIME_PARSER, "event_time_field", "event_time_unit");
    }

    /** A parameter without a value is true. */
    boolean getFlag(String name) {
        String text = values.getOrDefault(name, "false");
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "", "true" -> true;
            case "false" -> false;
            default -> throw HttpErrors.createInvalid("%s='%s' must be true or false".formatted(name, text));
        };
    }

    /** Applies a parser that throws {@link IllegalArgumentException}. */
    static <T> T parseValue(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (NumberFormatException exception) {
            throw HttpErrors.createInvalid("%s='%s' is not a valid number".formatted(name, text));
        } catch (IllegalArgumentException exception) {
            throw HttpErrors.createInvalid("%s: %s".formatted(name, exception.getMessage()));
        }
    }

    static TimeArgument parseTime(String text) {
        return TIME_PARSER.parseTime(text);
    }

    /** Returns the node's estimate of the cluster time, or throws {@code UNAVAILABLE} until it has one. */
    Instant getClusterTime() {
        return clusterClock.get();
    }

    private Instant resolveTime(String text) {
        return parseTime(text).resolveTime(clusterClock);
    }

    /** Parses {@code start}, {@code tail}, a cut or a time. */
    GroupStart parseStart(String text) {
        if (GroupStart.Cut.hasTextPrefix(text)) {
            return parseCut(text);
        }
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "start" -> GroupStart.Boundary.START;
            case "tail" -> GroupStart.Boundary.TAIL;
            default -> new GroupStart.Time(resolveTime(text));
        };
    }

    static GroupStart.Cut parseCut(String text) {
        try {
            return GroupStart.Cut.decodeText(text);
        } catch (TierstreamException exception) {
            throw new IllegalArgumentException("the cut is invalid: " + exception.getMessage(), exception);
        }
    }

    static <E extends Enum<E>> Function<String, E> createConstantParser(Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        return text -> constants.stream()
                .filter(constant -> constant.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("'%s' is not one of %s"
                        .formatted(
                                text,
                                constants.stream().map(JsonText::formatConstant).toList())));
    }
}
