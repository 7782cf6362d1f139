package io.tierstream.server.config;

import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.text.Units;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * The values that a {@link Setting} accepts.
 *
 * @param description the syntax and range, as the documentation shows them
 * @param parser converts text that is stripped and not empty, or throws {@link IllegalArgumentException}
 */
public record SettingType<T>(String description, Function<String, T> parser) {
    static final SettingType<String> TEXT = new SettingType<>("text", text -> text);
    static final SettingType<Path> PATH = new SettingType<>("path", Path::of);
    static final SettingType<URI> URL = new SettingType<>("URL", SettingType::parseUrl);
    static final SettingType<List<URI>> BUCKET_URLS =
            new SettingType<>("list of `URL/bucket`", SettingType::parseBucketUrls);
    static final SettingType<Boolean> BOOLEAN = ofChoice(List.of(true, false));
    static final SettingType<List<Role>> ROLES =
            new SettingType<>("list of controller, journal, store", SettingType::parseRoles);
    static final SettingType<List<Voter>> VOTERS =
            new SettingType<>("list of `id@host:port:raftPort`", SettingType::parseVoters);

    static SettingType<Integer> ofInteger(int min, int max) {
        return ofRange("integer", SettingType::parseInteger, String::valueOf, min, max);
    }

    static SettingType<Long> ofSize(String min, String max) {
        return ofRange("size", Units::parseBytes, Units::formatBytes, Units.parseBytes(min), Units.parseBytes(max));
    }

    static SettingType<Duration> ofDuration(String min, String max) {
        return ofRange(
                "duration",
                Units::parseDuration,
                Units::formatDuration,
                Units.parseDuration(min),
                Units.parseDuration(max));
    }

    /** Accepts the string form of one of {@code choices}, in any letter case. */
    static <T> SettingType<T> ofChoice(List<T> choices) {
        List<String> names = choices.stream()
                .map(choice -> choice.toString().toLowerCase(Locale.ROOT))
                .toList();
        String description = "one of " + String.join(", ", names);
        return new SettingType<>(description, text -> {
            int index = names.indexOf(text.strip().toLowerCase(Locale.ROOT));
            if (index < 0) {
                throw new IllegalArgumentException("'%s' is not %s".formatted(text, description));
            }
            return choices.get(index);
        });
    }

    private static <T extends Comparable<T>> SettingType<T> ofRange(
            String name, Function<String, T> parser, Function<T, String> formatter, T min, T max) {
        String range = "[%s, %s]".formatted(formatter.apply(min), formatter.apply(max));
        return new SettingType<>(name + " in " + range, text -> {
            T value = parser.apply(text);
            if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
                throw new IllegalArgumentException("'%s' is outside the range %s".formatted(text, range));
            }
            return value;
        });
    }

    private static int parseInteger(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException("'%s' is not a 32-bit integer".formatted(text), exception);
        }
    }

    private static URI parseUrl(String text) {
        if (!text.matches("https?://[^/]+.*") || URI.create(text).getHost() == null) {
            throw new IllegalArgumentException("'%s' is not a URL such as http://host:port".formatted(text));
        }
        return URI.create(text);
    }

    private static List<URI> parseBucketUrls(String text) {
        List<URI> urls = Arrays.stream(text.split(",", -1))
                .map(item -> parseUrl(item.strip()))
                .toList();
        if (!urls.stream().allMatch(url -> url.getPath().matches("/[^/]+/?"))
                || urls.stream().distinct().count() < urls.size()) {
            throw new IllegalArgumentException(
                    "'%s' is not a list of distinct URLs such as http://host:port/bucket".formatted(text));
        }
        return urls;
    }

    private static List<Role> parseRoles(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(ofChoice(List.of(Role.values())).parser())
                .distinct()
                .sorted()
                .toList();
    }

    private static List<Voter> parseVoters(String text) {
        List<Voter> voters =
                Arrays.stream(text.split(",", -1)).map(Voter::parse).toList();
        long idCount = voters.stream().map(Voter::nodeId).distinct().count();
        long addressCount = voters.stream()
                .flatMap(voter -> List.of(voter.address(), voter.raftAddress()).stream())
                .distinct()
                .count();
        if (idCount < voters.size() || addressCount < 2L * voters.size()) {
            throw new IllegalArgumentException("'%s' repeats a node id or a host and port".formatted(text));
        }
        return voters;
    }
}
