package io.tierstream.journal.replica;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.RequestTruncation;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Asks the current owners of the containers that pin files for their log starts, and to truncate when space is short or a
 * file is old. It finds owners through the cluster view, so it works for containers that no longer write to this replica.
 * Confined to the replica's event loop.
 */
final class TruncationRequester {
    private final EventLoop loop;
    private final JournalConfig config;
    private final EntryStore store;
    private final Map<Integer, RequestChannel> channels = new TreeMap<>();
    private final Set<Integer> pendingContainerIds = new TreeSet<>();

    TruncationRequester(EventLoop loop, JournalConfig config, EntryStore store) {
        this.loop = loop;
        this.config = config;
        this.store = store;
    }

    /** Sends the requests that are needed. With {@code pollAll}, also asks every other pinning container for its start. */
    void sendRequests(ClusterView view, boolean pollAll) {
        Map<Integer, Long> indexes = store.findTruncationIndexes();
        if (pollAll) {
            store.getFiles()
                    .forEach(file -> file.forEachPin((containerId, index) -> indexes.putIfAbsent(containerId, 0L)));
            List.copyOf(channels.keySet()).stream()
                    .filter(containerId -> !indexes.containsKey(containerId))
                    .forEach(this::closeChannel);
        }
        indexes.forEach((containerId, index) -> {
            Address owner = containerId < 0 ? null : view.findOwnerAddress(containerId);
            if (owner != null) {
                sendRequest(containerId, owner, index);
            }
        });
    }

    void close() {
        List.copyOf(channels.keySet()).forEach(this::closeChannel);
    }

    private void sendRequest(int containerId, Address owner, long index) {
        RequestChannel channel = channels.get(containerId);
        if (channel == null || !channel.getAddress().equals(owner)) {
            closeChannel(containerId);
            channel = new RequestChannel(loop, owner, Service.ofContainerLog(containerId));
            channels.put(containerId, channel);
        }
        if (pendingContainerIds.add(containerId)) {
            channel.sendRequest(
                    new RequestTruncation(store.getClusterId(), index), config.replicaTimeoutNanos(), result -> {
                        pendingContainerIds.remove(containerId);
                        if (result instanceof LogStart start) {
                            store.advanceStart(containerId, start);
                        }
                        result.release();
                    });
        }
    }

    private void closeChannel(int containerId) {
        pendingContainerIds.remove(containerId);
        RequestChannel channel = channels.remove(containerId);
        if (channel != null) {
            channel.close();
        }
    }
}
