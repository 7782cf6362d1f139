package io.tierstream.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * A read-only Kafka topic with those events of an ordered stream whose keys have a prefix. It has the stream's partitions that overlap
 * the prefix, numbered from 0, and their offsets.
 *
 * @param name the stream's name, a dot, and a suffix without one. So the right to read the stream covers it.
 */
public record PrefixTopic(String name, Bytes keyPrefix) {
    public static final int MAX_COUNT = 256;

    /** Every container of the stream stores the prefixes in each checkpoint. */
    public static final int MAX_PREFIX_BYTES = 128;

    /** Parses {@code TOPIC=PREFIX}, or throws {@code IllegalArgumentException}. */
    public static PrefixTopic parseDeclaration(String text) {
        int index = text.indexOf('=');
        if (index < 0) {
            throw new IllegalArgumentException(
                    "'%s' must have the form TOPIC=PREFIX, such as fleet.eu=eu/".formatted(text));
        }
        return new PrefixTopic(text.substring(0, index), Bytes.ofUtf8(text.substring(index + 1)));
    }

    /** Returns the only stream that can have a prefix topic of {@code topicName}, or null if none can. */
    public static @Nullable String findStreamName(String topicName) {
        int index = topicName.lastIndexOf('.');
        return index > 0 && index < topicName.length() - 1 ? topicName.substring(0, index) : null;
    }

    public String formatDeclaration() {
        return name + "=" + keyPrefix;
    }
}
