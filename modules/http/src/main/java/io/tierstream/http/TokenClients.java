package io.tierstream.http;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The client state machines of one token on one event loop. The services that they call enforce its rights. */
final class TokenClients {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(1);
    private static final WriterOptions WRITER_OPTIONS =
            WriterOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(1));

    private final EdgeSession session;
    private final IdleConnectionLimiter.Scope connections;
    private final ClusterClient cluster;
    private final LayoutCache layouts;
    private final WriterFactory writerFactory;
    private final Map<String, SharedWriter> sharedWriters = new HashMap<>();
    private boolean revoked;

    /**
     * The one writer session of all requests to a stream that name no writer id. A session for each request would need the
     * controller, and would leave a writer entry in each segment for the deduplication window.
     */
    static final class SharedWriter {
        final CompletableFuture<StreamWriter> opening;
        long nextSequence;
        int requestCount;
        boolean recentlyUsed;

        private SharedWriter(CompletableFuture<StreamWriter> opening) {
            this.opening = opening;
        }

        private boolean hasEnded() {
            return opening.isCompletedExceptionally()
                    || (opening.isDone() && opening.join().getTermination().isDone());
        }

        private boolean closeIfIdle() {
            boolean idle = requestCount == 0 && !recentlyUsed;
            recentlyUsed = false;
            if (idle) {
                opening.thenAccept(StreamWriter::close);
            }
            return idle;
        }
    }

    TokenClients(EdgeSession session, IdleConnectionLimiter.Scope connections, Address nodeAddress) {
        this.session = session;
        this.connections = connections;
        this.cluster = new ClusterClient(session.wrapLoop(connections), List.of(nodeAddress), TIMEOUT);
        this.layouts = new LayoutCache(cluster);
        this.writerFactory = new WriterFactory(cluster, MAX_BATCH_DELAY);
        if (session.hasToken()) {
            writerFactory.enableWriterIdChecks();
        }
    }

    IdleConnectionLimiter.Scope getConnections() {
        return connections;
    }

    ClusterClient getCluster() {
        return cluster;
    }

    LayoutCache getLayouts() {
        return layouts;
    }

    /** Opens a session with caller sequences, which the caller closes. */
    CompletableFuture<StreamWriter> openNamedWriter(String streamName, String writerId) {
        return writerFactory.openWriter(streamName, WRITER_OPTIONS.withCallerSequences(writerId));
    }

    /** Returns the stream's shared writer. The caller decrements its {@code requestCount} after use. */
    SharedWriter acquireSharedWriter(String streamName) {
        SharedWriter writer = sharedWriters.get(streamName);
        if (writer == null || writer.hasEnded()) {
            var created = new SharedWriter(writerFactory.openWriter(streamName, WRITER_OPTIONS));
            sharedWriters.put(streamName, created);
            created.opening
                    .thenCompose(StreamWriter::getTermination)
                    .whenComplete((_, _) -> cluster.getLoop().execute(() -> sharedWriters.remove(streamName, created)));
            writer = created;
        }
        writer.requestCount++;
        writer.recentlyUsed = true;
        return writer;
    }

    /**
     * Closes the writers that were not used since the previous call. Returns true if this object has closed, which it does
     * one call after its token was revoked, when its last requests have failed.
     */
    boolean evictIdleWriters() {
        sharedWriters.values().removeIf(SharedWriter::closeIfIdle);
        if (revoked) {
            cluster.close();
            return true;
        }
        revoked = session.isRevoked();
        return false;
    }
}
