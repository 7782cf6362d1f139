package io.tierstream.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.security.EdgeSession;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** What the Kafka connections of one event loop share. Confined to that loop. */
final class KafkaLoop {
    /** The heap for unanswered produce requests, and again for records that are read ahead, on all loops together. */
    private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final KafkaConfig config;
    private final EventLoop loop;
    private final Executor decoders;
    private final Map<Long, Backend> backendsByToken = new HashMap<>();
    private final Set<FetchSession> fetchSessions = new LinkedHashSet<>();
    private final ByteBuf scratchBuffer = Unpooled.buffer();
    private Brokers brokers = Brokers.of(new ClusterView("", -1, List.of(), List.of(), List.of()));
    private long produceBytes;
    private long fetchBytes;

    KafkaLoop(KafkaConfig config, EventLoop loop, Executor decoders) {
        this.config = config;
        this.loop = loop;
        this.decoders = decoders;
        loop.execute(this::sweepBackends);
    }

    KafkaConfig getConfig() {
        return config;
    }

    EventLoop getEventLoop() {
        return loop;
    }

    Executor getDecoders() {
        return decoders;
    }

    Brokers getBrokers() {
        return brokers;
    }

    /** Returns an empty buffer, which is valid until the next call. */
    ByteBuf getScratchBuffer() {
        return scratchBuffer.clear();
    }

    void setView(ClusterView view) {
        brokers = Brokers.of(view);
        backendsByToken
                .values()
                .forEach(backend -> backend.getCluster().getViewTracker().offerView(view));
    }

    /** Returns the clients that act with the rights of {@code session}. */
    Backend getBackend(EdgeSession session) {
        return backendsByToken.computeIfAbsent(session.getTokenId(), _ -> new Backend(this, session));
    }

    void addProduceBytes(long byteCount) {
        produceBytes += byteCount;
    }

    boolean isProduceMemoryFull() {
        return produceBytes > getMemoryBytes();
    }

    /** Counts records that are read ahead. Over the limit, other consumers lose theirs, least recently served first. */
    void addFetchBytes(FetchSession session, long byteCount) {
        fetchBytes += byteCount;
        if (byteCount > 0 && fetchBytes > getMemoryBytes()) {
            for (FetchSession other : List.copyOf(fetchSessions)) {
                if (fetchBytes > getMemoryBytes() && !other.equals(session)) {
                    other.dropBufferedCursors();
                }
            }
        }
    }

    void touchFetchSession(FetchSession session) {
        fetchSessions.remove(session);
        fetchSessions.add(session);
    }

    void removeFetchSession(FetchSession session) {
        fetchSessions.remove(session);
    }

    private long getMemoryBytes() {
        return MEMORY_BYTES / config.loopCount();
    }

    private void sweepBackends() {
        backendsByToken.values().removeIf(Backend::sweep);
        fetchSessions.forEach(FetchSession::dropIdleCursors);
        loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepBackends);
    }
}
