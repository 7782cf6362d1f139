package io.tierstream.cli;

import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.server.scratch.ScratchCluster;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Merges chunks and writes a table on a {@link ScratchCluster} while a node starts. Otherwise the first commit of a table loads
 * about 2,000 classes beside the appends, some of which make the JVM discard compiled code, and the first listing and merge
 * each hold a container's loop for 10 to 25 ms (see {@code journal/iceberg.md}).
 */
final class TableWarmUp {
    private static final String STREAM_NAME = "warm-up-table";
    private static final int MAX_ROUND_COUNT = 50;

    /** Four of them make a chunk that is too large for compaction, and is merged instead. */
    private static final int EVENT_BYTES = 1 << 20;

    private static final int EVENTS_PER_CHUNK = 4;

    private TableWarmUp() {}

    /** Returns whether chunks have been merged. */
    static boolean runRounds(Consumer<Throwable> errorHandler) throws IOException {
        var merged = new AtomicBoolean();
        new ScratchCluster(errorHandler).runTableNode(endpoint -> {
            try (var client = TierstreamClient.connect(endpoint, ClientOptions.DEFAULT.withThreadCount(1))) {
                merged.set(writeTable(client));
            }
        });
        return merged.get();
    }

    private static boolean writeTable(TierstreamClient client) {
        Admin admin = client.getAdmin();
        admin.createStream(STREAM_NAME);
        boolean merged = false;
        try (EventWriter writer = client.createWriter(STREAM_NAME)) {
            appendEvents(writer, 1);
            // The first chunk spans the start of the stream, and so gets position deletes.
            Instant startTime = Instant.now();
            for (int chunkCount = 1; !merged && chunkCount <= MAX_ROUND_COUNT; chunkCount++) {
                appendEvents(writer, EVENTS_PER_CHUNK);
                admin.flushStream(STREAM_NAME);
                merged = admin.listChunkUrls(STREAM_NAME, Bytes.EMPTY, null, null)
                                .size()
                        < chunkCount;
            }
            admin.flushTable(STREAM_NAME);
            admin.truncateStream(STREAM_NAME, startTime);
            admin.flushTable(STREAM_NAME);
        }
        return merged;
    }

    private static void appendEvents(EventWriter writer, int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            var _ = writer.append("key-" + index, new byte[EVENT_BYTES]);
        }
        writer.flush();
    }
}
