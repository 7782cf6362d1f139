package io.tierstream.cli;

import static java.util.Objects.requireNonNullElse;

import io.tierstream.client.StreamUpdate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings that both {@code stream create} and {@code stream update} take. */
final class StreamSettingOptions {
    @Option(
            names = "--segment-target",
            paramLabel = "RATE",
            converter = Converters.BytesPerSecond.class,
            description = "The load above which a segment splits. Initially 16MB/s.")
    @Nullable
    Long segmentTargetBytesPerSecond;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "Expire events after this time, such as 730d. Initially 0, which keeps them indefinitely.")
    @Nullable
    Duration retention;

    @Option(
            names = "--retention-size",
            paramLabel = "SIZE",
            converter = Converters.ByteCount.class,
            description =
                    "Expire older events once the newer ones take SIZE in object storage, such as 10GB. Initially 0: no limit.")
    @Nullable
    Long retentionBytes;

    @Option(
            names = "--priority",
            paramLabel = "high|normal|low",
            description = "When the journal fills, low priorities are throttled first. Initially normal.")
    @Nullable
    Priority priority;

    @Option(
            names = "--quota",
            paramLabel = "RATE",
            converter = Converters.BytesPerSecond.class,
            description = "Delay appends beyond this rate, such as 10MB/s. Initially 0: no limit.")
    @Nullable
    Long quotaBytesPerSecond;

    @Option(
            names = "--column",
            paramLabel = "COLUMN:TYPE=JSON_POINTER",
            converter = Converters.Column.class,
            description =
                    "Add a typed table column for a field of JSON values, such as speed:double=/gps/speed. TYPE is boolean, long, double, string or timestamp. Repeatable.")
    List<DeclaredColumn> columns = new ArrayList<>();

    @Option(
            names = "--storage",
            paramLabel = "rows|columns",
            description =
                    "With columns, JSON values are tiered field by field in fewer bytes, and SQL sees only the declared columns. Initially rows.")
    @Nullable
    Storage storage;

    @Option(
            names = "--topic-boundary",
            paramLabel = "KEY",
            description =
                    "Start a Kafka partition of an ordered stream at KEY. Initially those of --split-at. A change gives all events new offsets, and needs the Kafka clients stopped. Repeatable.")
    List<Bytes> topicBoundaries = new ArrayList<>();

    @Option(
            names = "--topic-partitions",
            paramLabel = "N",
            description =
                    "The Kafka partitions of a hashed stream, initially 12. An update also divides an ordered one by its segments. A change gives all events new offsets.")
    @Nullable
    Integer topicPartitionCount;

    @Option(
            names = "--prefix-topic",
            paramLabel = "NAME.SUFFIX=PREFIX",
            converter = Converters.TopicDeclaration.class,
            description =
                    "Add a read-only Kafka topic with the keys of an ordered stream that start with PREFIX. Repeatable.")
    List<PrefixTopic> prefixTopics = new ArrayList<>();

    TopicOptions createTopicOptions() {
        if (topicPartitionCount != null
                && (topicPartitionCount < 1 || topicPartitionCount > Topic.MAX_PARTITION_COUNT)) {
            throw Converters.createUsageError("--topic-partitions=%d is outside the range [1, %d]"
                    .formatted(topicPartitionCount, Topic.MAX_PARTITION_COUNT));
        }
        return new TopicOptions(topicBoundaries, requireNonNullElse(topicPartitionCount, 0), List.of(), prefixTopics);
    }

    StreamUpdate createUpdate() {
        if (segmentTargetBytesPerSecond != null && segmentTargetBytesPerSecond == 0) {
            throw Converters.createUsageError("--segment-target=0 must be at least 1B/s");
        }
        return new StreamUpdate(
                segmentTargetBytesPerSecond,
                retention == null ? null : retention.toMillis(),
                priority,
                retentionBytes,
                quotaBytesPerSecond,
                columns,
                storage);
    }

    StreamConfig createConfig(Routing routing, @Nullable Integer partitionCount) {
        if ((routing == Routing.PARTITIONED) == (partitionCount == null)) {
            throw Converters.createUsageError("--routing partitioned and --partitions must be passed together");
        }
        if (partitionCount != null && (partitionCount < 1 || partitionCount > Partitions.MAX_COUNT)) {
            throw Converters.createUsageError(
                    "--partitions=%d is outside the range [1, %d]".formatted(partitionCount, Partitions.MAX_COUNT));
        }
        try {
            return createUpdate().createConfig(routing, requireNonNullElse(partitionCount, 0));
        } catch (IllegalArgumentException exception) {
            throw Converters.createUsageError(String.valueOf(exception.getMessage()));
        }
    }
}
