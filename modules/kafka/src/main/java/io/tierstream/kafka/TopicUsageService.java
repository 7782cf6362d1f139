package io.tierstream.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.GroupTables;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TopicMessage.GetTopicUsage;
import io.tierstream.protocol.message.TopicMessage.TopicUsage;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Tells the controller who uses a topic through this node. It acts as the node, and so sees the groups of all principals. Confined to
 * the first of {@code loops}, which also has the {@code groups}.
 */
record TopicUsageService(List<KafkaLoop> loops, GroupRequests groups) implements ConnectionHandler {
    @Override
    public void onMessage(Connection connection, Message message) {
        if (message instanceof Request(long requestId, GetTopicUsage request)) {
            var _ = findUsage(request)
                    .whenCompleteAsync(
                            (usage, error) -> connection.send(new Response(
                                    requestId, error == null ? usage : Failure.of(Failures.unwrapError(error)))),
                            loops.getFirst().getEventLoop());
        }
        message.release();
    }

    @Override
    public void onClosed(Connection connection) {}

    private CompletableFuture<TopicUsage> findUsage(GetTopicUsage request) {
        List<StreamInfo> topics = request.stream().listTopics();
        Set<String> names = topics.stream().map(StreamInfo::name).collect(Collectors.toSet());
        CompletableFuture<Integer> groupCount =
                request.withCommits() ? countCommittedGroups(request.stream().name(), topics) : completedFuture(0);
        return groupCount.thenCompose(count -> {
            List<CompletableFuture<TopicUsage>> parts = new ArrayList<>();
            parts.add(completedFuture(new TopicUsage(0, 0, groups.countMembers(names), count, false)));
            for (KafkaLoop loop : loops) {
                parts.add(CompletableFuture.supplyAsync(
                        () -> loop.getTopicConnections().getUsage(names), loop.getEventLoop()));
            }
            return Futures.collectResults(parts)
                    .thenApply(usages -> usages.stream().reduce(TopicUsage.NONE, TopicUsage::addUsage));
        });
    }

    /** The names of all {@code topics} start with {@code streamName}. */
    private CompletableFuture<Integer> countCommittedGroups(String streamName, List<StreamInfo> topics) {
        KafkaLoop loop = loops.getFirst();
        var cluster = new ClusterClient(
                loop.getEventLoop(), List.of(loop.getConfig().self().address()), TokenContext.REQUEST_TIMEOUT);
        cluster.getViewTracker().offerView(loop.getBrokers().view());
        var request = new FindTables(GroupTables.TABLE_PREFIX, true, streamName, "", Integer.MAX_VALUE);
        return loop.submitTableRead(() -> cluster.callContainer(GroupTables.CONTAINER_ID, request, FoundTables.class))
                .whenCompleteAsync((_, _) -> cluster.close(), loop.getEventLoop())
                .thenApply(found -> (int) found.tables().stream()
                        .filter(table -> GroupTables.decodeOffsets(table.entries()).stream()
                                .anyMatch(offset -> topics.stream().anyMatch(offset::belongsTo)))
                        .count());
    }
}
