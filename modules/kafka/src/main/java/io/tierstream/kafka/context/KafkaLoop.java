package io.tierstream.kafka.context;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Ramp;
import io.tierstream.protocolserver.runtime.PauseDetector;
import io.tierstream.protocolserver.runtime.RateMeter;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/** What the Kafka connections of one event loop share. Confined to that loop. */
public final class KafkaLoop {
    private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long EVICTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A loop is woken by requests, results and pushes, each of which costs more than converting a batch. */
    private static final long MAX_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final Ramp EVENT_RATE_RAMP = new Ramp(12_000, 40_000);

    private final KafkaConfig config;
    private final RateMeter eventRate;
    private final EventLoop loop;
    private final Executor decoders;
    private final ReadMemory readMemory;
    private final ProduceMemory produceMemory;
    private final ListenerHeap heap;
    private final OperationQueue tableReads;
    private final PauseDetector pauses;
    private final TopicConnections topicConnections;
    private final IdleConnectionLimiter idleConnections;
    private final Map<Long, TokenContext> contextsByToken = new HashMap<>();
    private final Set<CursorOwner> fetchSessions = new LinkedHashSet<>();
    private final ByteBuf scratchBuffer = Unpooled.buffer();
    private Brokers brokers = Brokers.of(new ClusterView("", -1, List.of(), List.of(), List.of()));

    public KafkaLoop(KafkaConfig config, EventLoop loop, Executor decoders, ReadMemory readMemory, ListenerHeap heap) {
        this.config = config;
        this.eventRate = new RateMeter(loop.getNanos());
        this.loop = loop;
        this.decoders = decoders;
        this.readMemory = readMemory;
        this.produceMemory = new ProduceMemory(loop, heap.produceBytes() / config.loopCount());
        this.heap = heap;
        this.tableReads = new OperationQueue(loop, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        this.pauses = new PauseDetector(loop);
        this.topicConnections = new TopicConnections(loop);
        this.idleConnections = IdleConnectionLimiter.createForListener(loop, config.loopCount());
        loop.execute(this::evictIdleState);
        loop.execute(this::dropStalledCursors);
    }

    public KafkaConfig getConfig() {
        return config;
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    public PauseDetector getPauses() {
        return pauses;
    }

    public TopicConnections getTopicConnections() {
        return topicConnections;
    }

    public void recordProducedEvents(int eventCount) {
        eventRate.recordCount(eventCount, loop.getNanos());
        loop.allowPollDelay(EVENT_RATE_RAMP.computeShare(MAX_POLL_DELAY_NANOS, eventRate.getCountPerSecond()));
    }

    public ReadMemory.Share openReadShare() {
        return readMemory.openShare(loop, decoders);
    }

    public MergeBudget getMergeBudget() {
        return readMemory.getMergeBudget();
    }

    public ProduceMemory getProduceMemory() {
        return produceMemory;
    }

    public ListenerHeap getHeap() {
        return heap;
    }

    /** Limits the concurrent reads of the groups' tables, whose sizes are not known in advance. */
    public <T> CompletableFuture<T> submitTableRead(Supplier<CompletableFuture<T>> read) {
        return tableReads.submitOperation(loop.getNanos() + TokenContext.REQUEST_TIMEOUT.toNanos(), read);
    }

    /** Makes space for a producer by closing one that has no batch in flight. Returns false if there is none. */
    public boolean closeIdleProducer() {
        return contextsByToken.values().stream().anyMatch(TokenContext::closeIdleProducer);
    }

    /** Makes space for a position by dropping those that no fetch is waiting for, least recently served consumer first. */
    public boolean dropUnusedCursors(long byteCount) {
        for (Iterator<CursorOwner> sessions = fetchSessions.iterator();
                sessions.hasNext() && !heap.cursors().hasCapacity(byteCount); ) {
            sessions.next().dropUnusedCursors();
        }
        return heap.cursors().hasCapacity(byteCount);
    }

    public Brokers getBrokers() {
        return brokers;
    }

    /** Returns an empty buffer, which is valid until the next call. */
    public ByteBuf getScratchBuffer() {
        return scratchBuffer.clear();
    }

    public void setView(ClusterView view) {
        brokers = Brokers.of(view);
        contextsByToken
                .values()
                .forEach(context -> context.getCluster().getViewTracker().offerView(view));
    }

    /** Returns the clients that act with the rights of {@code session}. */
    public TokenContext getTokenContext(EdgeSession session) {
        return contextsByToken.computeIfAbsent(
                session.getTokenId(), _ -> new TokenContext(this, session, idleConnections.createScope()));
    }

    /** Over the node's limit, consumers other than {@code receiver} lose their read-ahead, least recently served first. */
    public void enforceReadLimit(CursorOwner receiver) {
        if (readMemory.isOverLimit()) {
            for (CursorOwner other : List.copyOf(fetchSessions)) {
                if (!other.equals(receiver) && readMemory.isOverLimit()) {
                    other.dropBufferedCursors();
                }
            }
        }
    }

    public void touchFetchSession(CursorOwner session) {
        fetchSessions.remove(session);
        fetchSessions.add(session);
    }

    public void removeFetchSession(CursorOwner session) {
        fetchSessions.remove(session);
    }

    private void dropStalledCursors() {
        if (readMemory.countWaitingSlices() > 0) {
            fetchSessions.forEach(CursorOwner::dropCursorsIfStalled);
        }
        loop.schedule(STALL_CHECK_INTERVAL_NANOS, this::dropStalledCursors);
    }

    private void evictIdleState() {
        contextsByToken.values().removeIf(TokenContext::evictIdleState);
        fetchSessions.forEach(CursorOwner::dropIdleCursors);
        loop.schedule(EVICTION_INTERVAL_NANOS, this::evictIdleState);
    }
}
