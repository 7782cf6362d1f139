package io.tierstream.client.admin;

import io.tierstream.client.StreamUpdate;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.UpdatePrepared;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicOptions;

/** A change of a stream's settings and of its topic, which the controller applies as one. */
public record StreamChange(StreamUpdate update, TopicOptions topic) {
    public StreamChange(TopicOptions topic) {
        this(new StreamUpdate(null, null, null), topic);
    }

    /** Creates a request that fails with {@code FENCED} after any change of the settings of {@code stream}. */
    ConfigureStream createRequest(long requestToken, StreamInfo stream) {
        return createRequest(
                stream.name(), new UpdatePrepared(requestToken, stream.streamId(), stream.configVersion()));
    }

    ConfigureStream createRequest(String name, UpdatePrepared prepared) {
        return new ConfigureStream(
                prepared.requestToken(),
                name,
                prepared.streamId(),
                prepared.configVersion(),
                update.segmentTargetBytesPerSecond(),
                update.retentionMillis(),
                update.priority(),
                update.retentionBytes(),
                update.quotaBytesPerSecond(),
                update.addedColumns(),
                update.storage(),
                topic);
    }
}
