package io.tierstream.client.writer;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.WriterThrottled;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The channels that a group of writers shares, one for each container, and their writer handles. Confined to its loop. */
final class ChannelPool {
    private final ClusterClient cluster;
    private final RequestPacer pacer;
    private final RequestTimer timer;
    private final RecentDictionaries recentDictionaries;
    private final Map<Integer, AppendChannel> channels = new TreeMap<>();
    private final BitSet usedHandles = new BitSet();
    private final IntObjectMap<StreamWriter> writersByHandle = new IntObjectHashMap<>(2);
    private final Map<Long, Long> throttleEndNanosByStreamId = new HashMap<>(0);

    ChannelPool(
            ClusterClient cluster, long maxBatchDelayNanos, RequestTimer timer, RecentDictionaries recentDictionaries) {
        this.recentDictionaries = recentDictionaries;
        this.timer = timer;
        this.cluster = cluster;
        this.pacer = new RequestPacer(cluster.getLoop(), maxBatchDelayNanos);
    }

    RequestPacer getPacer() {
        return pacer;
    }

    AppendChannel getChannel(int containerId) {
        return channels.computeIfAbsent(
                containerId,
                id -> new AppendChannel(cluster, id, pacer, timer, this::acceptOffer, this::throttleWriter));
    }

    /** Closes the connections to containers that no longer host a segment to which the writers have appended. */
    void closeUnusedChannels() {
        for (Iterator<AppendChannel> iterator = channels.values().iterator(); iterator.hasNext(); ) {
            AppendChannel channel = iterator.next();
            if (!channel.hasQueues()) {
                channel.close();
                iterator.remove();
            }
        }
    }

    /** Returns the smallest free handle, which is valid on every channel of the pool. */
    int acquireHandle(StreamWriter writer) {
        int handle = usedHandles.nextClearBit(0);
        usedHandles.set(handle);
        writersByHandle.put(handle, writer);
        return handle;
    }

    private void acceptOffer(DictionaryOffered offer) {
        StreamWriter writer = writersByHandle.get(offer.writerHandle());
        if (writer != null) {
            writer.getPacker().acceptOffer(offer, recentDictionaries);
        }
    }

    private void throttleWriter(WriterThrottled message) {
        StreamWriter writer = writersByHandle.get(message.writerHandle());
        if (writer != null) {
            writer.onThrottled(message.delayMicros());
            if (message.wholeStream()) {
                long nowNanos = cluster.getLoop().getNanos();
                throttleEndNanosByStreamId.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
                throttleEndNanosByStreamId.put(
                        writer.getStreamId(), nowNanos + TimeUnit.MICROSECONDS.toNanos(message.delayMicros()));
            }
        }
    }

    boolean isStreamThrottled(long streamId) {
        Long endNanos = throttleEndNanosByStreamId.get(streamId);
        return endNanos != null && cluster.getLoop().getNanos() - endNanos < 0;
    }

    /** Frees the handle of a writer that has ended, and closes the connections after the last one. */
    void releaseHandle(int handle) {
        usedHandles.clear(handle);
        writersByHandle.remove(handle);
        if (usedHandles.isEmpty()) {
            channels.values().forEach(AppendChannel::close);
            channels.clear();
        } else {
            channels.values().forEach(channel -> channel.closeHandle(handle));
        }
    }
}
