package io.tierstream.journal.replica;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.RelayTruncation;
import io.tierstream.protocol.message.JournalMessage.RequestTruncation;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the current owners of the containers that pin files for their log starts, and to truncate when space is short or a
 * file is old. It finds owners through the cluster view, so it works for containers that no longer write to this replica.
 * An owner that does not answer is also asked through the other replicas in turn, so that freeing space depends on no single
 * link. Confined to the replica's event loop.
 */
final class TruncationRequester {
    private final EventLoop loop;
    private final int localNodeId;
    private final JournalConfig config;
    private final EntryStore store;
    private final Map<Integer, Route> directRoutes = new TreeMap<>();
    private final Map<Integer, Route> relayRoutes = new TreeMap<>();

    /** The containers whose owners did not answer the latest direct request. */
    private final Set<Integer> silentContainerIds = new TreeSet<>();

    /** One container's channel to its owner or to a relay. */
    private static final class Route {
        final RequestChannel channel;
        int pendingCount;

        Route(RequestChannel channel) {
            this.channel = channel;
        }
    }

    TruncationRequester(EventLoop loop, int localNodeId, JournalConfig config, EntryStore store) {
        this.loop = loop;
        this.localNodeId = localNodeId;
        this.config = config;
        this.store = store;
    }

    /** Sends the requests that are needed. With {@code pollAll}, also asks every other pinning container for its start. */
    void sendRequests(ClusterView view, boolean pollAll) {
        Map<Integer, Long> indexes = store.findTruncationIndexes(silentContainerIds);
        if (pollAll) {
            store.getFiles()
                    .forEach(file -> file.forEachPin((containerId, index) -> indexes.putIfAbsent(containerId, 0L)));
            silentContainerIds.retainAll(indexes.keySet());
            closeIdleRoutes(directRoutes, indexes.keySet());
            closeIdleRoutes(relayRoutes, silentContainerIds);
        }
        indexes.forEach((containerId, index) -> {
            Route route = findDirectRoute(view, containerId);
            if (route == null) {
                silentContainerIds.add(containerId);
            } else if (route.pendingCount == 0) {
                askOwner(route, containerId, index, () -> {});
            }
            if (pollAll && silentContainerIds.contains(containerId)) {
                askRelay(view, containerId, index);
            }
        });
    }

    /** Sends another replica's request to the owner, and then passes the result to {@code respond}. */
    void relayRequest(ClusterView view, RelayTruncation request, Consumer<Message> respond) {
        int containerId = request.containerId();
        Route route = request.clusterId().equals(store.getClusterId()) ? findDirectRoute(view, containerId) : null;
        if (route == null) {
            respond.accept(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "nodeId=%d knows no owner of containerId=%d in clusterId=%s"
                            .formatted(localNodeId, containerId, request.clusterId())));
        } else {
            askOwner(
                    route,
                    containerId,
                    request.index(),
                    () -> respond.accept(
                            store.getEntryIndex().getContainer(containerId).getStart()));
        }
    }

    void close() {
        directRoutes.values().forEach(route -> route.channel.close());
        relayRoutes.values().forEach(route -> route.channel.close());
    }

    private @Nullable Route findDirectRoute(ClusterView view, int containerId) {
        Address owner = view.findOwnerAddress(containerId);
        return owner == null
                ? null
                : selectRoute(directRoutes, containerId, owner, Service.ofContainerLog(containerId));
    }

    private void askOwner(Route route, int containerId, long index, Runnable onEnded) {
        var request = new RequestTruncation(store.getClusterId(), index);
        sendRequest(route, containerId, request, config.replicaTimeoutNanos(), answered -> {
            if (answered) {
                silentContainerIds.remove(containerId);
            } else {
                silentContainerIds.add(containerId);
            }
            onEnded.run();
        });
    }

    /** The timeout covers that of the relay's own request. */
    private void askRelay(ClusterView view, int containerId, long index) {
        Route previous = relayRoutes.get(containerId);
        List<Address> relays = view.members().stream()
                .filter(Member::isRunning)
                .map(Member::node)
                .filter(node -> node.nodeId() != localNodeId && node.roles().contains(NodeInfo.Role.JOURNAL))
                .map(NodeInfo::address)
                .filter(address -> !address.equals(view.findOwnerAddress(containerId)))
                .toList();
        if (!relays.isEmpty() && (previous == null || previous.pendingCount == 0)) {
            int previousIndex = previous == null ? containerId : relays.indexOf(previous.channel.getAddress());
            Address relay = relays.get(Math.floorMod(previousIndex + 1, relays.size()));
            sendRequest(
                    selectRoute(relayRoutes, containerId, relay, Service.JOURNAL),
                    containerId,
                    new RelayTruncation(store.getClusterId(), containerId, index),
                    2 * config.replicaTimeoutNanos(),
                    _ -> {});
        }
    }

    private void sendRequest(
            Route route, int containerId, Message request, long timeoutNanos, Consumer<Boolean> onEnded) {
        route.pendingCount++;
        route.channel.sendRequest(request, timeoutNanos, result -> {
            route.pendingCount--;
            if (result instanceof LogStart start) {
                store.advanceStart(containerId, start);
            }
            result.release();
            onEnded.accept(result instanceof LogStart);
        });
    }

    private Route selectRoute(Map<Integer, Route> routes, int containerId, Address address, Service service) {
        Route route = routes.get(containerId);
        if (route != null && route.channel.getAddress().equals(address)) {
            return route;
        }
        if (route != null) {
            route.channel.close();
        }
        route = new Route(new RequestChannel(loop, address, service));
        routes.put(containerId, route);
        return route;
    }

    private static void closeIdleRoutes(Map<Integer, Route> routes, Set<Integer> neededContainerIds) {
        routes.entrySet().removeIf(entry -> {
            boolean idle = entry.getValue().pendingCount == 0 && !neededContainerIds.contains(entry.getKey());
            if (idle) {
                entry.getValue().channel.close();
            }
            return idle;
        });
    }
}
