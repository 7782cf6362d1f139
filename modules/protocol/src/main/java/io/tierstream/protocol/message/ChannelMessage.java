package io.tierstream.protocol.message;

import io.tierstream.protocol.codec.TypeId;

/** The frames of a socket that carries a client's connections to several containers of one node. */
public sealed interface ChannelMessage extends Message {
    /** Opens a channel. The client never reuses {@code channelId} on the socket. */
    @TypeId(6)
    record OpenChannel(int channelId, int containerId) implements ChannelMessage {}

    /** One message of a channel, in either direction. */
    @TypeId(7)
    record ChannelData(int channelId, Message body) implements ChannelMessage {
        @Override
        public void release() {
            body.release();
        }
    }

    /** Ends a channel, in either direction. */
    @TypeId(8)
    record CloseChannel(int channelId) implements ChannelMessage {}

    /** Asks the client to hold, or to resume, the output of one channel. */
    @TypeId(9)
    record PauseChannel(int channelId, boolean paused) implements ChannelMessage {}
}
