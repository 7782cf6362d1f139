package io.tierstream.client.kafka;

import io.tierstream.protocol.model.StreamInfo;

/** {@code streamId} keeps the offset from applying to a later topic of the same name, and {@code generation} to a restored one. */
public record CommittedOffset(
        String topic, int partition, long streamId, long generation, long offset, String metadata) {
    /** Returns whether this is an offset in a present partition of {@code stream}, and not in another topic with its name. */
    public boolean belongsTo(StreamInfo stream) {
        return streamId == stream.streamId()
                && topic.equals(stream.name())
                && partition >= 0
                && partition < stream.countPartitions();
    }

    public CommittedOffset withOffset(long newOffset) {
        return new CommittedOffset(topic, partition, streamId, generation, newOffset, metadata);
    }
}
