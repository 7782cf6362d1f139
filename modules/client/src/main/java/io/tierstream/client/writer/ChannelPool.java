package io.tierstream.client.writer;

import io.tierstream.client.cluster.ClusterClient;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** The channels that a group of writers shares, one for each container, and their writer handles. Confined to its loop. */
final class ChannelPool {
    private final ClusterClient cluster;
    private final long maxBatchDelayNanos;
    private final Map<Integer, AppendChannel> channels = new TreeMap<>();
    private final BitSet usedHandles = new BitSet();

    ChannelPool(ClusterClient cluster, long maxBatchDelayNanos) {
        this.cluster = cluster;
        this.maxBatchDelayNanos = maxBatchDelayNanos;
    }

    AppendChannel getChannel(int containerId) {
        return channels.computeIfAbsent(containerId, id -> new AppendChannel(cluster, id, maxBatchDelayNanos));
    }

    /** Returns the smallest free handle, which is valid on every channel of the pool. */
    int acquireHandle() {
        int handle = usedHandles.nextClearBit(0);
        usedHandles.set(handle);
        return handle;
    }

    /** Frees the handle of a writer that has ended, and closes the connections after the last one. */
    void releaseHandle(int handle) {
        usedHandles.clear(handle);
        if (usedHandles.isEmpty()) {
            channels.values().forEach(AppendChannel::close);
            channels.clear();
        } else {
            channels.values().forEach(channel -> channel.closeHandle(handle));
        }
    }
}
