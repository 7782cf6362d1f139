package io.tierstream.server;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.FilteredGroupScanner;
import io.tierstream.client.topic.PrefixTopicScanner;
import io.tierstream.controller.retention.GroupScanner;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Topic.ExpiredEnd;
import io.tierstream.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scans groups for the controller, with a client of the node that connects at the first scan. Thread-safe. */
final class NodeGroupScanner implements GroupScanner {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final Address address;
    private final Executor workers;

    /** Confined to {@code loop}. */
    private @Nullable ClusterClient client;

    NodeGroupScanner(EventLoop loop, Address address, Executor workers) {
        this.loop = loop;
        this.address = address;
        this.workers = workers;
    }

    @Override
    public CompletableFuture<Void> scanGroups(Layout start, long timeMicros, Consumer<String> groupListener) {
        return CompletableFuture.supplyAsync(this::getClient, loop)
                .thenComposeAsync(
                        cluster ->
                                new FilteredGroupScanner(cluster, workers).scanGroups(start, timeMicros, groupListener),
                        loop);
    }

    @Override
    public CompletableFuture<List<ExpiredEnd>> scanPrefixTopics(Layout start, Layout latest, long timeMicros) {
        return CompletableFuture.supplyAsync(this::getClient, loop)
                .thenComposeAsync(
                        cluster ->
                                new PrefixTopicScanner(cluster, workers, start, latest, timeMicros).findExpiredEnds(),
                        loop);
    }

    void close() {
        loop.execute(() -> {
            if (client != null) {
                client.close();
            }
        });
    }

    private ClusterClient getClient() {
        if (client == null) {
            client = new ClusterClient(loop, List.of(address), REQUEST_TIMEOUT);
        }
        return client;
    }
}
