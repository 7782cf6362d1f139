package io.tierstream.kafka.context;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** The client state machines of one token on one event loop. The services that they call enforce its rights. */
public final class TokenContext {
    /** Below the clients' default {@code request.timeout.ms}, so that they receive an error and keep their connection. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    /** The delay before a failed step of a request with {@code acks=0} is repeated. */
    public static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** How long {@link #confirmLayout} waits for one container before it also asks the others and the controller. */
    private static final Duration CONFIRMATION_DELAY = Duration.ofMillis(100);

    private final KafkaLoop loop;
    private final EdgeSession session;
    private final IdleConnectionLimiter.Scope connections;
    private final ClusterClient cluster;
    private final ClusterClient topicCluster;
    private final LayoutCache layouts;
    private final PartitionClient partitions;

    private final PeerProbe peerProbe;
    private final Map<Class<?>, Component> components = new LinkedHashMap<>();
    private boolean revoked;

    /** The container that has last confirmed a layout. It is asked first, so that an unavailable one does not delay every request. */
    private int confirmingContainerId = -1;

    /** The state that one part of the listener keeps for a token context. */
    public interface Component {
        /** Frees what was not used since the previous call. Returns false if it still needs the clients of a {@code revoked} token. */
        default boolean evictIdleState(boolean revoked) {
            return true;
        }

        /** Closes the least recently used producer that has no batch in flight. Returns false if there is none. */
        default boolean closeIdleProducer() {
            return false;
        }

        default void close() {}
    }

    TokenContext(KafkaLoop loop, EdgeSession session, IdleConnectionLimiter.Scope connections) {
        this.loop = loop;
        this.session = session;
        this.connections = connections;
        this.cluster = new ClusterClient(
                session.wrapLoop(connections), List.of(loop.getConfig().self().address()), REQUEST_TIMEOUT);
        cluster.getViewTracker().offerView(loop.getBrokers().view());
        this.peerProbe = new PeerProbe(loop, cluster.getLoop());
        this.topicCluster = cluster.createTopicScope();
        this.layouts = new LayoutCache(topicCluster);
        this.partitions = new PartitionClient(topicCluster, layouts);
    }

    /** Returns false while security is disabled. */
    public boolean hasToken() {
        return session.hasToken();
    }

    public KafkaLoop getLoop() {
        return loop;
    }

    public KafkaConfig getConfig() {
        return loop.getConfig();
    }

    public TokenInfo getTokenInfo() {
        return session.getTokenInfo();
    }

    public boolean mayRead(String topic) {
        return session.getTokenInfo().allows(Right.READ, topic);
    }

    public boolean isRevoked() {
        return session.isRevoked();
    }

    /** See {@link EdgeSession#checkLease}. */
    public void checkLease() {
        session.checkLease();
    }

    public IdleConnectionLimiter.Scope getConnections() {
        return connections;
    }

    public ClusterClient getCluster() {
        return cluster;
    }

    /** Returns a client that also finds prefix topics, as {@link #getLayouts} does. It is for consumers, and not for changes. */
    public ClusterClient getTopicCluster() {
        return topicCluster;
    }

    public LayoutCache getLayouts() {
        return layouts;
    }

    /** Returns the layout of a stream that existed after this call, so that no offset is checked against a deleted stream or stored for it. */
    public CompletableFuture<Layout> fetchLiveLayout(String topic) {
        return layouts.getRecentLayout(topic).thenCompose(this::confirmLayout);
    }

    /**
     * Returns {@code layout} if one of its containers still has the stream, and otherwise the layout from a controller quorum. The cache, a
     * leaderless voter and a deposed leader can all return a deleted stream, but a name is reused only after its containers have deleted it.
     */
    public CompletableFuture<Layout> confirmLayout(Layout layout) {
        var confirmed = new CompletableFuture<Boolean>();
        Timer timer = cluster.getLoop().schedule(CONFIRMATION_DELAY.toNanos(), () -> confirmed.complete(false));
        CompletableFuture<Layout> result = confirmed.thenCompose(exists -> exists
                ? CompletableFuture.completedFuture(layout)
                : topicCluster.fetchCurrentLayout(layout.stream().name(), false));
        Map<Integer, Integer> indexesByContainerId = new LinkedHashMap<>();
        for (int index = 0; index < layout.segments().size(); index++) {
            indexesByContainerId.putIfAbsent(layout.segments().get(index).containerId(), index);
        }
        IntFunction<CompletableFuture<Void>> containerQuery =
                index -> partitions.findLastLink(layout, index).thenRun(() -> {
                    if (result.complete(layout)) { // A late answer counts too, since the controller may have no quorum.
                        confirmingContainerId = layout.segments().get(index).containerId();
                    }
                });
        int firstIndex = indexesByContainerId.getOrDefault(confirmingContainerId, 0);
        var _ = containerQuery.apply(firstIndex).whenComplete((_, error) -> {
            timer.cancel();
            confirmed.complete(error == null);
        });
        var _ = confirmed.thenAccept(exists -> indexesByContainerId.values().stream()
                .filter(index -> !exists && index != firstIndex)
                .forEach(index -> {
                    var _ = containerQuery.apply(index);
                }));
        return result;
    }

    public PartitionClient getPartitions() {
        return partitions;
    }

    public PeerProbe getPeerProbe() {
        return peerProbe;
    }

    /** Returns the component of {@code type}, which {@code factory} creates at the first call. */
    public <T extends Component> T getComponent(Class<T> type, Function<TokenContext, T> factory) {
        return type.cast(components.computeIfAbsent(type, _ -> factory.apply(this)));
    }

    public boolean closeIdleProducer() {
        return components.values().stream().anyMatch(Component::closeIdleProducer);
    }

    /** Returns true if the token context has closed, which it does one call after its token was revoked, when its last requests have failed. */
    boolean evictIdleState() {
        boolean closing = revoked;
        for (Component component : List.copyOf(components.values())) {
            closing &= component.evictIdleState(revoked);
        }
        if (closing) {
            components.values().forEach(Component::close);
            cluster.close();
        }
        revoked = session.isRevoked();
        return closing;
    }
}
