package io.tierstream.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        "compression.zstd.level, 3"
    })
    void ignoresReplicationFlushSegmentAndCompressionSettings(String name, String value) {
        assertThat(TopicRequests.parseConfig(createTopic(name, value)))
                .isEqualTo(TopicRequests.parseConfig(new CreatableTopic().setNumPartitions(1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"segment.unknown", "max.message.bytes", "min.compaction.lag.ms"})
    void refusesOtherSettings(String name) {
        assertThatThrownBy(() -> TopicRequests.parseConfig(createTopic(name, "1")))
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContaining(name);
    }

    /** In Kafka, a busy partition expires no record of another one. */
    @Test
    void acceptsASizeLimitOnlyForOnePartition() {
        assertThat(TopicRequests.parseConfig(createTopic("retention.bytes", "1000"))
                        .retentionBytes())
                .isEqualTo(1000);
        assertThat(TopicRequests.parseConfig(
                                createTopic("retention.bytes", "-1").setNumPartitions(2))
                        .retentionBytes())
                .isZero();
        assertThatThrownBy(() -> TopicRequests.parseConfig(
                        createTopic("retention.bytes", "1000").setNumPartitions(2)))
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContainingAll("retention.bytes=1000", "partitions=1", "--retention-size");
    }

    private static CreatableTopic createTopic(String settingName, String value) {
        var topic = new CreatableTopic().setNumPartitions(1);
        topic.configs().add(new CreatableTopicConfig().setName(settingName).setValue(value));
        return topic;
    }
}
