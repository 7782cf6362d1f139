package io.tierstream.kafka.admin;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamInfo;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** The ids by which Kafka clients tell a topic from an earlier one with its name. */
final class TopicIds {
    private TopicIds() {}

    static Uuid getId(StreamInfo stream) {
        PrefixTopic prefixTopic = stream.findOwnPrefixTopic();
        int topicNumber =
                prefixTopic == null ? 0 : 1 + stream.getTopic().prefixTopics().indexOf(prefixTopic);
        return new Uuid(stream.streamId(), stream.nonce() + topicNumber);
    }

    /** Returns the topics that the context's token may list. */
    static CompletableFuture<Map<Uuid, StreamInfo>> listStreams(TokenContext context) {
        return new AdminOperations(context.getCluster())
                .listStreams()
                .thenApply(streams -> streams.stream()
                        .flatMap(stream -> stream.listTopics().stream())
                        .collect(Collectors.toMap(TopicIds::getId, stream -> stream)));
    }
}
