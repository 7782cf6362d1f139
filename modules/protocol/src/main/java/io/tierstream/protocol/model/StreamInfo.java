package io.tierstream.protocol.model;

/**
 * The identity and settings of a stream.
 *
 * @param streamId never reused
 * @param configVersion increases with each update, so that a delayed message cannot restore older settings
 */
public record StreamInfo(long streamId, String name, StreamConfig config, long configVersion) {
    public TierstreamException createDeletedException() {
        return new TierstreamException(
                ErrorCode.STREAM_NOT_FOUND, "stream='%s' with streamId=%d has been deleted".formatted(name, streamId));
    }
}
