package io.tierstream.server.scratch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.server.objectstore.S3ObjectStore;
import io.tierstream.server.objectstore.S3Settings;
import java.util.List;

/** Replaces the history of a stopped benchmark cluster's only stream, in its bucket, by a generated one. */
public record GeneratedHistory(long startMicros, long endMicros, List<Long> seekMicros) {
    public long getSliceCount() {
        return (endMicros - startMicros) / HistoryGenerator.SLICE_INTERVAL_MICROS;
    }

    /** Returns the offset of the first event at or after {@code timeMicros}. */
    public long getOffset(long timeMicros) {
        return Math.ceilDiv(timeMicros - startMicros, HistoryGenerator.SLICE_INTERVAL_MICROS)
                * HistoryGenerator.EVENTS_PER_SLICE;
    }

    /** Writes to the bucket of the node with {@code config}. */
    public void writeToBucket(NodeConfig config) {
        try (var bucket = new S3ObjectStore(S3Settings.ofNode(
                config,
                config.getValue(Settings.OBJECT_STORE_ENDPOINT).orElseThrow(),
                config.getValue(Settings.OBJECT_STORE_BUCKET).orElseThrow()))) {
            replaceManifests(bucket);
        }
    }

    private void replaceManifests(ObjectStore bucket) {
        for (String manifestKey : bucket.listKeys("manifest/", "").join()) {
            ByteBuf manifest = bucket.getObject(manifestKey).join();
            HistoryGenerator.generateObjects(manifestKey, manifest, startMicros, endMicros, seekMicros)
                    .forEach((key, content) -> bucket.putObject(key, Unpooled.wrappedBuffer(content))
                            .join());
            manifest.release();
        }
    }
}
