package io.tierstream.protocol.model;

import io.tierstream.protocol.codec.Since;

/**
 * The identity and settings of a stream.
 *
 * @param streamId never reused
 * @param configVersion increases with each update, so that a delayed message cannot restore older settings
 * @param nonce a random number that distinguishes the stream from those with its id in other clusters, and that a restore
 *     keeps. It is positive if the stream was created with format version 3 or later, and otherwise negative, or 0 if unknown.
 */
public record StreamInfo(
        long streamId,
        String name,
        StreamConfig config,
        long configVersion,
        @Since(3) long nonce) {
    /** Describes a stream whose nonce is unknown. */
    public StreamInfo(long streamId, String name, StreamConfig config, long configVersion) {
        this(streamId, name, config, configVersion, 0);
    }

    public StreamInfo withNonce(long newNonce) {
        return new StreamInfo(streamId, name, config, configVersion, newNonce);
    }

    /** Returns whether {@code otherNonce} can be this stream's. Only a stream that precedes version 3 can have an unknown one. */
    public boolean matchesNonce(long otherNonce) {
        return nonce == otherNonce || Math.max(nonce, otherNonce) == 0;
    }

    public TierstreamException createDeletedException() {
        return new TierstreamException(
                ErrorCode.STREAM_NOT_FOUND, "stream='%s' with streamId=%d has been deleted".formatted(name, streamId));
    }
}
