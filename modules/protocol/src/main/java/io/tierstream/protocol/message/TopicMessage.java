package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;

/** The checks that precede a change of a topic's partitions. Every request may be delayed or repeated. */
public sealed interface TopicMessage extends Message {
    /**
     * Asks the controller whether it would give a stream the partitions that start at {@code boundaries}. The result is {@code Success},
     * or the failure that {@code ConfigureStream} would have, which is {@code FENCED} unless the stream has {@code configVersion}.
     */
    @Since(5)
    @TypeId(1420)
    record CheckPartitionChange(String name, long streamId, long configVersion, List<Bytes> boundaries)
            implements TopicMessage {}

    /**
     * Asks a Kafka listener who uses a stream or its prefix topics. The result is {@link TopicUsage}.
     *
     * @param withCommits whether to count the stored groups too, which are the same for all listeners
     */
    @Since(5)
    @TypeId(1421)
    record GetTopicUsage(StreamInfo stream, boolean withCommits) implements TopicMessage {}

    /**
     * The Kafka clients of a topic.
     *
     * @param producerCount the open connections that have produced
     * @param consumerCount the open connections that have fetched
     * @param memberCount the subscribed members of the groups that the listener coordinates
     * @param committedGroupCount the groups with a committed offset
     * @param reconnectionPossible whether such a connection has just closed, or the listener has just started
     */
    @Since(5)
    @TypeId(1422)
    record TopicUsage(
            int producerCount,
            int consumerCount,
            int memberCount,
            int committedGroupCount,
            boolean reconnectionPossible)
            implements TopicMessage {
        public static final TopicUsage NONE = new TopicUsage(0, 0, 0, 0, false);

        public TopicUsage addUsage(TopicUsage other) {
            return new TopicUsage(
                    producerCount + other.producerCount,
                    consumerCount + other.consumerCount,
                    memberCount + other.memberCount,
                    committedGroupCount + other.committedGroupCount,
                    reconnectionPossible || other.reconnectionPossible);
        }
    }
}
