package io.tierstream.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.model.StreamConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings that CreateTopics ignores or refuses. */
class TopicSettingsTest {
    @ParameterizedTest
    @CsvSource({
        "min.insync.replicas, 2",
        "unclean.leader.election.enable, false",
        "leader.replication.throttled.replicas, *",
        "follower.replication.throttled.replicas, *",
        "flush.messages, 1",
        "flush.ms, 1000",
        "segment.bytes, 1048576",
        "segment.ms, 1000",
        "segment.jitter.ms, 100",
        "segment.index.bytes, 1024",
        "index.interval.bytes, 4096",
        "file.delete.delay.ms, 1000",
        "preallocate, true",
        "compression.type, zstd",
        "compression.gzip.level, 3",
        "compression.lz4.level, 3",
        "compression.zstd.level, 3",
        "min.compaction.lag.ms, 1"
    })
    void ignoresReplicationFlushSegmentAndCompressionSettings(String name, String value) {
        assertThat(parseConfig(createTopic(name, value)))
                .isEqualTo(parseConfig(new CreatableTopic().setNumPartitions(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment.unknown", "max.message.bytes"})
    void refusesOtherSettings(String name) {
        assertThatThrownBy(() -> parseConfig(createTopic(name, "1")))
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContaining(name);
    }

    /** In Kafka, a busy partition expires no record of another one. */
    @Test
    void acceptsASizeLimitOnlyForOnePartition() {
        assertThat(parseConfig(createTopic("retention.bytes", "1000")).retentionBytes())
                .isEqualTo(1000);
        assertThat(parseConfig(createTopic("retention.bytes", "-1").setNumPartitions(2))
                        .retentionBytes())
                .isZero();
        assertThatThrownBy(
                        () -> parseConfig(createTopic("retention.bytes", "1000").setNumPartitions(2)))
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContainingAll("retention.bytes=1000", "partitions=1", "--retention-size");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"delete; 1000", "compact, delete; 1000", "compact; 0"})
    void expiresRecordsOnlyWithTheDeletePolicy(String policy, long expectedMillis) {
        CreatableTopic topic = createTopic("retention.ms", "1000");
        topic.configs().add(new CreatableTopicConfig().setName("cleanup.policy").setValue(policy));

        assertThat(parseConfig(topic).retentionMillis()).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"cleanup.policy, keep", "cleanup.policy, ''", "retention.ms, 0", "retention.ms, 9223372036854775808"})
    void refusesAnInvalidValue(String name, String value) {
        assertThatThrownBy(() -> parseConfig(createTopic(name, value)))
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContaining(name + "=" + value);
    }

    private static StreamConfig parseConfig(CreatableTopic topic) {
        return TopicRequests.parseConfig(topic, 1);
    }

    private static CreatableTopic createTopic(String settingName, String value) {
        var topic = new CreatableTopic().setNumPartitions(1);
        topic.configs().add(new CreatableTopicConfig().setName(settingName).setValue(value));
        return topic;
    }
}
