package io.tierstream.controller;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.GetTokenTable;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's copy of the token table current: it polls the copies of the voters, and on a voter the replicated state.
 * Any committed table with a greater version replaces the copy, so no step needs a quorum. Confined to the agent's loop,
 * construction included.
 */
public final class TokenSynchronizer implements ConnectionHandler {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final NodeAgent agent;
    private final @Nullable Controller controller;
    private final List<Address> configuredVoters;
    private final Consumer<TokenTableCopy> listener;
    private final ServiceRegistry.Registration registration;
    private final Map<Address, RequestChannel> channels = new LinkedHashMap<>();
    private final Set<Address> polledAddresses = new HashSet<>();
    private @Nullable TokenTableCopy copy;
    private boolean closed;

    /**
     * Starts to poll and to serve {@link Service#TOKEN_TABLE}.
     *
     * @param savedCopy the last one that {@code listener} received before the node's restart
     */
    public TokenSynchronizer(
            EventLoop loop,
            ServiceRegistry registry,
            NodeAgent agent,
            @Nullable Controller controller,
            List<Address> configuredVoters,
            @Nullable TokenTableCopy savedCopy,
            Consumer<TokenTableCopy> listener) {
        this.loop = loop;
        this.agent = agent;
        this.controller = controller;
        this.configuredVoters = configuredVoters;
        this.copy = savedCopy;
        this.listener = listener;
        this.registration = registry.register(Service.TOKEN_TABLE, loop, _ -> this);
        loop.execute(this::pollTables);
    }

    public void close() {
        closed = true;
        registration.cancel();
        channels.values().forEach(RequestChannel::close);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        message.release();
        if (message instanceof Request(long requestId, GetTokenTable(long knownVersion))) {
            connection.send(
                    new Response(requestId, copy != null && getVersion() > knownVersion ? copy : new Success()));
        }
    }

    @Override
    public void onClosed(Connection connection) {}

    private long getVersion() {
        return copy == null ? -1 : copy.table().version();
    }

    private void pollTables() {
        if (closed) {
            return;
        }
        // A follower that replays its log onto an empty disk passes through tables with tokens that were revoked later.
        if (controller != null && (controller.isLeader() || copy != null)) {
            offerCopy(controller.getTokenTable());
        }
        ClusterView view = agent.getView();
        for (Address address : view == null ? configuredVoters : view.voters()) {
            if (polledAddresses.add(address)) {
                channels.computeIfAbsent(address, _ -> new RequestChannel(loop, address, Service.TOKEN_TABLE))
                        .sendRequest(new GetTokenTable(getVersion()), POLL_TIMEOUT_NANOS, result -> {
                            polledAddresses.remove(address);
                            if (result instanceof TokenTableCopy offered) {
                                offerCopy(offered);
                            }
                        });
            }
        }
        loop.schedule(POLL_INTERVAL_NANOS, this::pollTables);
    }

    private void offerCopy(TokenTableCopy offered) {
        ClusterView view = agent.getView();
        String clusterId = view != null ? view.clusterId() : copy != null ? copy.clusterId() : offered.clusterId();
        boolean newer = copy == null
                || !copy.clusterId().equals(clusterId)
                || offered.table().version() > getVersion();
        if (newer && !clusterId.isEmpty() && clusterId.equals(offered.clusterId())) {
            copy = offered;
            listener.accept(offered);
        }
    }
}
