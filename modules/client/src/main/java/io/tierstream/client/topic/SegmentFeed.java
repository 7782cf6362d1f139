package io.tierstream.client.topic;

import static java.util.Objects.requireNonNull;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments of several partitions through one {@link SegmentReader}, so that they share its connections and its buffer. A segment
 * that several of them need is read once for each, through further readers. Confined to its cluster client's loop.
 */
public final class SegmentFeed {
    private static final long BUFFER_BYTES = 32 << 20;

    private final ClusterClient cluster;
    private final IntFunction<Executor> workerFactory;

    private final List<Channel> channels = new ArrayList<>();

    /** The reader of one partition. After the end or a failure of a segment, it hears nothing more of it. */
    public interface Sink {
        /** {@code events} are not empty, and can be of several segments. They hold their reader's credit until {@code lease} is released. */
        void onEvents(List<Event> events, EventLeases.Lease lease);

        void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors);

        /** See {@link SegmentReader.Listener#getSliceCreditBytes}. */
        default long getSliceCreditBytes(long segmentId) {
            return SegmentReader.SHARED_CREDIT;
        }

        /** Unless {@code attributed}, the cause may be a segment of another sink. */
        void onFailure(TierstreamException error, boolean attributed);
    }

    /**
     * Creates a feed without segments.
     *
     * @param workerFactory returns the workers of the reader with an index
     */
    public SegmentFeed(ClusterClient cluster, IntFunction<Executor> workerFactory) {
        this.cluster = cluster;
        this.workerFactory = workerFactory;
    }

    public void startSegment(Sink sink, SegmentInfo segment, long offset) {
        int index = 0;
        while (index < channels.size() && channels.get(index).sinks.containsKey(segment.segmentId())) {
            index++;
        }
        if (index == channels.size()) {
            channels.add(new Channel(workerFactory.apply(index)));
        }
        channels.get(index).startSegment(sink, segment, offset);
    }

    public void stopSegment(Sink sink, long segmentId) {
        for (Channel channel : channels) {
            if (channel.sinks.remove(segmentId, sink)) {
                requireNonNull(channel.reader).stopSegment(segmentId);
            }
        }
    }

    /** Frees the connections and the memory of the readers that have no segment. */
    public void closeIdleReaders() {
        channels.stream().filter(channel -> channel.sinks.isEmpty()).forEach(Channel::closeReader);
    }

    void resumeSlices() {
        for (Channel channel : channels) {
            if (channel.reader != null) {
                channel.reader.resumeSlices();
            }
        }
    }

    /** See {@link SegmentReader#isReceiving}. */
    boolean isReceiving(Sink sink, long segmentId) {
        return channels.stream()
                .filter(channel -> sink.equals(channel.sinks.get(segmentId)))
                .allMatch(channel -> requireNonNull(channel.reader).isReceiving(segmentId));
    }

    private final class Channel implements SegmentReader.Listener {
        final Executor workers;
        final Map<Long, Sink> sinks = new LinkedHashMap<>();

        @Nullable
        SegmentReader reader;

        Channel(Executor workers) {
            this.workers = workers;
        }

        void startSegment(Sink sink, SegmentInfo segment, long offset) {
            if (reader == null) {
                reader = new SegmentReader(
                        cluster,
                        workers,
                        new EventFilter(ReaderOptions.DEFAULT, Routing.PARTITIONED),
                        BUFFER_BYTES,
                        this);
            }
            sinks.put(segment.segmentId(), sink);
            reader.startSegment(segment, offset);
        }

        void closeReader() {
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }

        @Override
        public void onEvents(EventBatch batch) {
            Map<Sink, List<Event>> eventsBySink = new LinkedHashMap<>();
            List<Event> selected = null;
            long segmentId = -1;
            for (Event event : batch.events()) {
                if (event.segmentId() != segmentId) {
                    segmentId = event.segmentId();
                    Sink sink = sinks.get(segmentId);
                    selected = sink == null ? null : eventsBySink.computeIfAbsent(sink, unused -> new ArrayList<>());
                }
                if (selected != null) {
                    selected.add(event);
                }
            }
            var shared = new EventLeases.SharedBatch(batch);
            EventLeases.Lease own = shared.createLease(0);
            eventsBySink.forEach((sink, events) -> sink.onEvents(events, shared.createLease(events.size())));
            own.release();
        }

        @Override
        public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
            Sink sink = sinks.remove(segment.segmentId());
            if (sink != null) {
                sink.onSegmentEnd(segment, successors);
            }
        }

        @Override
        public long getSliceCreditBytes(long segmentId) {
            Sink sink = sinks.get(segmentId);
            return sink == null ? SegmentReader.SHARED_CREDIT : sink.getSliceCreditBytes(segmentId);
        }

        @Override
        public boolean onSegmentFailure(SegmentInfo segment, TierstreamException error) {
            Sink sink = sinks.remove(segment.segmentId());
            if (sink != null) {
                sink.onFailure(error, true);
            }
            return true;
        }

        @Override
        public void onFailure(TierstreamException error) {
            Set<Sink> failed = new LinkedHashSet<>(sinks.values());
            sinks.clear();
            closeReader();
            failed.forEach(sink -> sink.onFailure(error, false));
        }
    }
}
