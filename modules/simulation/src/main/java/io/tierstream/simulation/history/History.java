package io.tierstream.simulation.history;

import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the clients of one stream sent and received. Calls and results are stamped with ticks of one logical
 * clock, so a smaller tick happened earlier in real time.
 */
public final class History {
    /** The tick of something that has not happened. */
    static final long NEVER = Long.MAX_VALUE;

    private final List<AppendOperation> appends = new ArrayList<>();
    private final List<ReadOperation> reads = new ArrayList<>();
    private final List<TopicRead> topicReads = new ArrayList<>();
    private final List<LatestRead> latestReads = new ArrayList<>();
    private @Nullable GroupHistory group;
    private long tick;

    /**
     * Records that an event is about to be passed to a writer for the first time.
     *
     * @param eventId the value of {@link #getNextEventId}, from which {@code content} was made
     * @param writerName identifies events whose stored order, for one key, must be the order of these calls
     * @param sessionIndex identifies those events of the writer of which, for one key, a prefix must be stored
     */
    public AppendOperation startAppend(int eventId, EventContent content, String writerName, int sessionIndex) {
        if (eventId != appends.size()) {
            throw new IllegalArgumentException("eventId=%d, expected %d".formatted(eventId, appends.size()));
        }
        var append = new AppendOperation(this, eventId, content, writerName, sessionIndex);
        appends.add(append);
        return append;
    }

    /** Records that a reader is about to be opened. */
    public ReadOperation startRead(String readerName, ReaderOptions options) {
        var read = new ReadOperation(this, readerName, options);
        reads.add(read);
        return read;
    }

    /** Records that a reader of a Kafka partition is about to seek. */
    public TopicRead startTopicRead(StreamInfo stream, int partition, TopicRead.Seek seek, long argument) {
        var read = new TopicRead(this, stream, partition, seek, argument);
        topicReads.add(read);
        return read;
    }

    /** Returns the offsets that readers have received in a partition of {@code topic}. */
    public List<Long> collectTopicOffsets(Topic topic, int partition) {
        return topicReads.stream()
                .filter(read ->
                        read.partition == partition && read.stream.getTopic().equals(topic))
                .flatMap(read -> read.eventsByOffset.keySet().stream())
                .toList();
    }

    /** Records that a lookup of latest events is about to start. */
    public LatestRead startLatestRead(ReaderOptions options) {
        latestReads.add(new LatestRead(this, options));
        return latestReads.getLast();
    }

    List<LatestRead> getLatestReads() {
        return latestReads;
    }

    List<TopicRead> getTopicReads() {
        return topicReads;
    }

    /** Returns the history of the stream's reader group. The group is checked if this has been called. */
    public GroupHistory getGroup() {
        if (group == null) {
            group = new GroupHistory(this);
        }
        return group;
    }

    public boolean hasGroup() {
        return group != null;
    }

    public int getNextEventId() {
        return appends.size();
    }

    /** Returns the appends, indexed by event id. */
    public List<AppendOperation> getAppends() {
        return appends;
    }

    /** Returns the reads in the order of their start. */
    public List<ReadOperation> getReads() {
        return reads;
    }

    long advanceTick() {
        return ++tick;
    }
}
