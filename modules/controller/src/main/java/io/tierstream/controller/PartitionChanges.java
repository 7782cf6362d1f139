package io.tierstream.controller;

import static java.util.Objects.requireNonNull;

import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.TopicMessage.CheckPartitionChange;
import io.tierstream.protocol.message.TopicMessage.GetTopicUsage;
import io.tierstream.protocol.message.TopicMessage.TopicUsage;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Admits a change of a topic's partitions only if no Kafka client can notice it: a running producer would send a key through two
 * partitions, and a consumer's offsets would name nothing. These checks are no part of the command, which replays without them.
 * Confined to its event loop.
 */
record PartitionChanges(EventLoop loop, MetadataState state) {
    private static final int USAGE_FEATURE_LEVEL = 5;
    private static final long USAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final String STEPS = "1. Stop its Kafka producers and consumers, also those of its prefix topics."
            + " 2. Note the time up to which each group has read (`tierstream group list` names them), and run"
            + " `kafka-consumer-groups --delete-offsets --group GROUP --topic TOPIC`. 3. Repeat this change."
            + " 4. Before a group starts, run `kafka-consumer-groups --reset-offsets --to-datetime TIME --execute` for it.";

    /** Replies with {@code Success} or the refusal. The state must be current. */
    void checkChange(CheckPartitionChange request, Consumer<Message> reply) {
        StreamState stream = state.getStreams().getStream(request.name(), request.streamId());
        checkBoundaries(stream, request.configVersion(), request.boundaries(), reply);
    }

    /** Like {@link #checkChange}, but leaves a repeat, and an update of an unknown stream, to the command. */
    void checkUpdate(ConfigureStream update, Consumer<Message> reply) {
        StreamState stream = state.getStreams().findStream(update.name());
        if (stream == null
                || stream.getInfo().streamId() != update.streamId()
                || state.getRequests().findOutcome(update.requestToken()) != null) {
            reply.accept(new Success());
        } else {
            checkBoundaries(
                    stream,
                    update.configVersion(),
                    requireNonNull(update.topic())
                            .computeBoundaries(stream.getInfo().config().routing()),
                    reply);
        }
    }

    private void checkBoundaries(
            StreamState stream, long configVersion, List<Bytes> boundaries, Consumer<Message> reply) {
        StreamInfo info = stream.getInfo();
        if (info.configVersion() != configVersion) {
            throw new TierstreamException(
                    ErrorCode.FENCED,
                    "stream='%s' has configVersion=%d, expected %d"
                            .formatted(info.name(), info.configVersion(), configVersion));
        }
        if (info.config().isPartitioned() || boundaries.equals(info.getTopic().boundaries())) {
            reply.accept(new Success());
            return;
        }
        checkPartitionCounts(info, info.getTopic().withBoundaries(boundaries));
        checkDeletions(stream);
        List<NodeInfo> listeners = listListeners();
        if (listeners.isEmpty()) {
            reply.accept(new Success());
        }
        List<Message> answers = new ArrayList<>();
        for (NodeInfo node : listeners) {
            fetchUsage(node, new GetTopicUsage(info, node.equals(listeners.getFirst())), answer -> {
                answers.add(answer);
                if (answers.size() == listeners.size()) {
                    reply.accept(judgeUsage(info.name(), answers));
                }
            });
        }
    }

    /** Clients keep removed partitions, with their leaders, sequences and commits. */
    private static void checkPartitionCounts(StreamInfo stream, Topic changed) {
        for (StreamInfo topic : stream.listTopics()) {
            int partitionCount = changed.countPartitions(topic.getTopicKeys());
            if (partitionCount < topic.countPartitions()) {
                throw Validation.createError(
                        "topic='%s' has %d partitions, and cannot get fewer (%d); for fewer, copy it to a new stream"
                                .formatted(topic.name(), topic.countPartitions(), partitionCount));
            }
        }
    }

    /** A deletion is an offset in a present partition, and has no equivalent in other ones. */
    private static void checkDeletions(StreamState stream) {
        long lastMicros = stream.getInfo().getTopic().deletions().stream()
                .mapToLong(Topic.Deletion::minAppendTimeMicros)
                .max()
                .orElse(0);
        if (lastMicros > 0 && lastMicros >= stream.getStartMicros()) {
            String name = stream.getInfo().name();
            throw Validation.createError(
                    ("new partitions of topic='%s' would show records that DeleteRecords has hidden; wait until they expire, or remove"
                                    + " all events up to the last of them with `tierstream stream truncate %s --before %s`")
                            .formatted(name, name, Instant.EPOCH.plus(lastMicros + 1, ChronoUnit.MICROS)));
        }
    }

    /** A node that is down may only be paused or cut off, and still have its clients. */
    private List<NodeInfo> listListeners() {
        List<NodeInfo> nodes = state.getView().members().stream()
                .filter(member -> member.state() != NodeState.LOST)
                .map(Member::node)
                .filter(node -> node.kafkaPort() > 0)
                .toList();
        for (NodeInfo node : nodes) {
            if (node.getRelease().maxFeatureLevel() < USAGE_FEATURE_LEVEL) {
                throw new TierstreamException(
                        ErrorCode.UNSUPPORTED_VERSION,
                        "nodeId=%d has a release that cannot report its Kafka clients".formatted(node.nodeId()));
            }
        }
        return nodes;
    }

    private void fetchUsage(NodeInfo node, GetTopicUsage request, Consumer<Message> callback) {
        var channel = new RequestChannel(loop, node.address(), Service.TOPIC_USAGE);
        channel.sendRequest(request, USAGE_TIMEOUT_NANOS, answer -> {
            loop.execute(channel::close);
            callback.accept(
                    answer instanceof Failure failure
                            ? new Failure(
                                    ErrorCode.UNAVAILABLE,
                                    "nodeId=%d has not reported its Kafka clients, so the partitions cannot change until it runs or is removed: %s"
                                            .formatted(node.nodeId(), failure.message()))
                            : answer);
        });
    }

    /** While clients may be reconnecting, the failure is retryable, so the caller's request waits. */
    private static Message judgeUsage(String name, List<Message> answers) {
        TopicUsage usage = answers.stream()
                .filter(TopicUsage.class::isInstance)
                .map(TopicUsage.class::cast)
                .reduce(TopicUsage.NONE, TopicUsage::addUsage);
        if (usage.producerCount() + usage.consumerCount() + usage.memberCount() + usage.committedGroupCount() > 0) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    ("the partitions of topic='%s' cannot change while Kafka clients use it (producer connections: %d, consumer"
                                    + " connections: %d, group members: %d, groups with commits: %d). %s")
                            .formatted(
                                    name,
                                    usage.producerCount(),
                                    usage.consumerCount(),
                                    usage.memberCount(),
                                    usage.committedGroupCount(),
                                    STEPS));
        }
        if (usage.reconnectionPossible()) {
            return new Failure(
                    ErrorCode.UNAVAILABLE,
                    "Kafka clients of topic='%s' have just disconnected, or a node has just started. %s"
                            .formatted(name, STEPS));
        }
        return answers.stream().filter(Failure.class::isInstance).findFirst().orElseGet(Success::new);
    }
}
