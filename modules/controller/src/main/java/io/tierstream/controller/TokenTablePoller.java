package io.tierstream.controller;

import io.tierstream.protocol.message.SecurityMessage.GetTokenTable;
import io.tierstream.protocol.message.SecurityMessage.TokenTableStatus;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks nodes for the state of their token tables, with at most one request to each at a time. Confined to its loop. */
final class TokenTablePoller {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Map<Address, RequestChannel> channels = new LinkedHashMap<>();
    private final Set<Address> polledAddresses = new HashSet<>();

    TokenTablePoller(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the nodes that may be serving clients. One that is down may only be cut off from the controller. */
    static List<NodeInfo> listNodes(ClusterView view) {
        return view.members().stream()
                .filter(member -> member.state() != NodeState.LOST)
                .map(Member::node)
                .toList();
    }

    /** Runs {@code callback} only if the node answers. */
    void pollNode(Address address, long knownVersion, Consumer<TokenTableStatus> callback) {
        if (polledAddresses.add(address)) {
            channels.computeIfAbsent(address, _ -> new RequestChannel(loop, address, Service.TOKEN_TABLE))
                    .sendRequest(new GetTokenTable(knownVersion), TIMEOUT_NANOS, result -> {
                        polledAddresses.remove(address);
                        if (result instanceof TokenTableStatus status) {
                            callback.accept(status);
                        }
                    });
        }
    }

    void close() {
        channels.values().forEach(RequestChannel::close);
    }
}
