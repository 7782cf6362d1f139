package io.tierstream.controller.state;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.codec.VersionedCodec;
import io.tierstream.protocol.model.Bytes;
import java.util.List;

/** The stored form of log entries and snapshots: one format version byte, then a {@link RecordCodec} value. */
public final class MetadataFormat {
    private static final VersionedCodec CODEC = new VersionedCodec(1);

    /**
     * One entry of the consensus log.
     *
     * @param entryId a random value by which the proposer recognizes the entry
     * @param commands encoded {@link Command} values, which are applied in order
     */
    public record Entry(long entryId, List<Bytes> commands) {}

    private MetadataFormat() {}

    public static <T> byte[] encode(Class<T> type, T value) {
        return CODEC.encode(type, value);
    }

    public static <T> T decode(Class<T> type, byte[] bytes) {
        return CODEC.decode(type, bytes, "controller metadata");
    }
}
