package io.tierstream.kafka.admin;

import static java.util.Objects.requireNonNull;

import io.tierstream.protocol.model.CleanupPolicy;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A valid set of the settings that a Kafka client has given to a topic. The retention limits become settings of the stream, and the
 * others are only stored and described.
 */
record TopicSettings(SortedMap<String, String> values) {
    static final String RETENTION = "retention.ms";
    static final String RETENTION_BYTES = "retention.bytes";
    static final String CLEANUP_POLICY = CleanupPolicy.SETTING_NAME;
    private static final String TIMESTAMP_TYPE = "message.timestamp.type";

    static final Map<String, String> DEFAULTS =
            Map.of(RETENTION, "-1", RETENTION_BYTES, "-1", CLEANUP_POLICY, "delete", TIMESTAMP_TYPE, "CreateTime");

    /** Tuning of a Kafka broker's replicas, files and log cleaner, none of which changes the records that clients may see here. */
    private static final Set<String> IGNORED_SETTINGS = Set.of(
            "min.insync.replicas",
            "unclean.leader.election.enable",
            "leader.replication.throttled.replicas",
            "follower.replication.throttled.replicas",
            "flush.messages",
            "flush.ms",
            "segment.bytes",
            "segment.ms",
            "segment.jitter.ms",
            "segment.index.bytes",
            "index.interval.bytes",
            "file.delete.delay.ms",
            "preallocate",
            "compression.type",
            "compression.gzip.level",
            "compression.lz4.level",
            "compression.zstd.level",
            "min.compaction.lag.ms",
            "max.compaction.lag.ms",
            "delete.retention.ms",
            "min.cleanable.dirty.ratio");

    /** Throws {@code INVALID_CONFIG} for a setting that is unknown, or has a value that is not supported. */
    TopicSettings {
        values.forEach(TopicSettings::checkSetting);
    }

    /** Several partitions share a size limit, so that none is sure to keep a part of it. It is then omitted. */
    static TopicSettings of(StreamInfo stream) {
        SortedMap<String, String> values = new TreeMap<>();
        stream.getTopic().settings().forEach(setting -> values.put(setting.name(), requireNonNull(setting.value())));
        if (stream.config().retentionMillis() > 0) {
            values.put(RETENTION, String.valueOf(stream.config().retentionMillis()));
        }
        if (stream.config().retentionBytes() > 0 && stream.countPartitions() == 1) {
            values.put(RETENTION_BYTES, String.valueOf(stream.config().retentionBytes()));
        }
        return new TopicSettings(values);
    }

    static List<String> splitList(String value) {
        return Stream.of(value.split(",", -1)).map(String::strip).toList();
    }

    /** As in Kafka, the limits of a topic that is only compacted have no effect. */
    boolean isExpiring() {
        return CleanupPolicy.isExpiring(values.get(CLEANUP_POLICY));
    }

    /** Returns the limit that applies, or 0 for none. */
    long getLimit(String name) {
        return isExpiring()
                ? Math.max(Long.parseLong(values.getOrDefault(name, "-1").strip()), 0)
                : 0;
    }

    /** Returns the settings that the stream's own do not hold. */
    List<Topic.Setting> selectStored() {
        return values.entrySet().stream()
                .filter(entry -> !(isExpiring() && isLimit(entry.getKey())))
                .map(entry -> new Topic.Setting(entry.getKey(), entry.getValue()))
                .toList();
    }

    void checkSizeLimit(String topic, int partitionCount) {
        if (getLimit(RETENTION_BYTES) > 0 && partitionCount > 1) {
            throw Errors.INVALID_CONFIG.exception(
                    ("%s=%d needs partitions=1, not %d: a size limit expires the oldest records of all partitions, also of those below"
                                    + " that size; use %s, or limit the whole topic with `tierstream stream update %s --retention-size`")
                            .formatted(RETENTION_BYTES, getLimit(RETENTION_BYTES), partitionCount, RETENTION, topic));
        }
    }

    private static boolean isLimit(String name) {
        return name.equals(RETENTION) || name.equals(RETENTION_BYTES);
    }

    private static void checkSetting(String name, @Nullable String value) {
        if (!DEFAULTS.containsKey(name) && !IGNORED_SETTINGS.contains(name)) {
            throw Errors.INVALID_CONFIG.exception("the topic setting %s is not supported".formatted(name));
        } else if (value == null) {
            throw Errors.INVALID_CONFIG.exception("the topic setting %s needs a value".formatted(name));
        } else if (isLimit(name)
                && !(value.strip().matches("-1|[1-9][0-9]{0,18}")
                        && new BigInteger(value.strip()).bitLength() < Long.SIZE)) {
            throw Errors.INVALID_CONFIG.exception(
                    "%s=%s must be -1, or an integer in [1, %d]".formatted(name, value, Long.MAX_VALUE));
        } else if (name.equals(CLEANUP_POLICY) && !Set.of("compact", "delete").containsAll(splitList(value))) {
            throw Errors.INVALID_CONFIG.exception("%s=%s must be compact, delete or both".formatted(name, value));
        } else if (name.equals(TIMESTAMP_TYPE) && !value.equals(DEFAULTS.get(name))) {
            throw Errors.INVALID_CONFIG.exception(
                    "%s=%s is not supported; the only value is %s".formatted(name, value, DEFAULTS.get(name)));
        }
    }
}
