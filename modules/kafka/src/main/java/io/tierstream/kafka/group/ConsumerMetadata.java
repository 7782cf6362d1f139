package io.tierstream.kafka.group;

import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.MemberSnapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;

/** Decodes the subscriptions and assignments of a group's members, to tell whether a restarted static member needs a rebalance. */
final class ConsumerMetadata {
    private ConsumerMetadata() {}

    /**
     * Compares the topics of two subscriptions, whose other fields describe the previous assignment and change at a restart.
     * Metadata in another format must be equal as a whole.
     */
    static boolean hasSameTopics(String protocolType, byte[] first, byte[] second) {
        try {
            return Arrays.equals(first, second)
                    || (protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE)
                            && parseTopics(first).equals(parseTopics(second)));
        } catch (SchemaException _) {
            return false;
        }
    }

    /** Returns the number of assigned partitions of each subscribed topic, or an empty map if the metadata has another format. */
    static Map<String, Integer> countAssignedPartitions(GroupSnapshot group) {
        if (!group.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
            return Map.of();
        }
        Map<String, Integer> countsByTopic = new HashMap<>();
        try {
            for (MemberSnapshot member : group.members()) {
                parseTopics(member.settings().getMetadata(group.protocolName()))
                        .forEach(topic -> countsByTopic.putIfAbsent(topic, 0));
                if (member.assignment().getLength() > 0) {
                    ConsumerProtocol.deserializeAssignment(
                                    ByteBuffer.wrap(member.assignment().getArray()))
                            .partitions()
                            .forEach(partition -> countsByTopic.merge(partition.topic(), 1, Integer::sum));
                }
            }
        } catch (SchemaException _) {
            return Map.of();
        }
        return countsByTopic;
    }

    /** Returns whether a member may read a topic. Throws {@code NON_EMPTY_GROUP} if the members are not consumers. */
    static Predicate<String> createSubscriptionTest(GroupSnapshot group) {
        if (!group.members().isEmpty() && !group.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
            throw Errors.NON_EMPTY_GROUP.exception();
        }
        Set<String> topics = countAssignedPartitions(group).keySet();
        return topic ->
                topics.contains(topic) || (topics.isEmpty() && !group.members().isEmpty());
    }

    private static Set<String> parseTopics(byte[] subscription) {
        return Set.copyOf(ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(subscription))
                .topics());
    }
}
