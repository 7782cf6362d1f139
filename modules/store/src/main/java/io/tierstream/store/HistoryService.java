package io.tierstream.store;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.HistoryConfig;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Serves tiered slices from object storage, verified and still compressed. It has its own loop, memory, bandwidth and request rate,
 * and needs no container, so history scans neither delay appends nor depend on an owner.
 */
public final class HistoryService implements ConnectionHandler {
    private static final int MAX_QUEUED_FETCHES = 16_384;

    /** The heap of a queued fetch, apart from its object key. */
    private static final int QUEUED_FETCH_BYTES = 160;
    /** The fetches that all connections have queued take at most this part of the transfer budget, or the minimum. */
    private static final int QUEUE_SHARE_DIVISOR = 4;

    private static final long MIN_QUEUE_BYTES = 1 << 20;
    private static final long BUDGET_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** How much unused bandwidth accumulates. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** One connection's unsent and fetching bytes stay below this part of the budget, plus one slice. */
    private static final int CONNECTION_SHARE_DIVISOR = 4;

    private final EventLoop loop;
    private final SliceCache cache;
    private final BooleanSupplier hasOwnerRecord;
    private final DamagedChunkMonitor damagedChunkMonitor;

    private final long maxTransferBytes;
    private final long bytesPerSecond;
    private final ServiceRegistry.Registration registration;

    /** In the order in which they are served: a client moves to the end when one of its fetches starts. */
    private final Map<Connection, Client> clients = new LinkedHashMap<>();

    private long fetchingBytes;
    private long queuedFetchBytes;

    /** No fetch starts before this time. */
    private long budgetSpentUntilNanos;

    private boolean startScheduled;
    private boolean pollScheduled;

    private record Fetch(long requestId, Slice slice) {
        long estimateBytes() {
            return (long) QUEUED_FETCH_BYTES + slice.objectKey().length();
        }
    }

    private static final class Client {
        final Connection connection;
        final Deque<Fetch> fetches = new ArrayDeque<>();
        long fetchingBytes;

        Client(Connection connection) {
            this.connection = connection;
        }
    }

    /** {@code hasOwnerRecord} tells whether the node's bucket has an owner record, without which a missing object proves nothing. */
    public HistoryService(
            EventLoop loop,
            ServiceRegistry registry,
            ObjectStore objectStore,
            BooleanSupplier hasOwnerRecord,
            HistoryConfig config) {
        this.hasOwnerRecord = hasOwnerRecord;
        this.loop = loop;
        this.cache = new SliceCache(loop, objectStore, config);
        this.damagedChunkMonitor = new DamagedChunkMonitor(loop);
        this.maxTransferBytes = config.transferBytes();
        this.bytesPerSecond = config.bytesPerSecond();
        this.budgetSpentUntilNanos = loop.getNanos() - BURST_NANOS;
        this.registration = registry.register(Service.HISTORY, loop, connection -> {
            clients.put(connection, new Client(connection));
            return this;
        });
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        Client client = Objects.requireNonNull(clients.get(connection));
        if (!(message instanceof Request(long requestId, FetchSlice(Slice slice)))) {
            message.release();
            connection.send(
                    new Failure(ErrorCode.INVALID_ARGUMENT, "the history service accepts only FetchSlice requests"));
            connection.close();
            onClosed(connection);
        } else if (slice.byteOffset() < 0 || slice.byteLength() <= 0 || slice.byteLength() >= Limits.MAX_FRAME_BYTES) {
            String reason = "byteOffset=%d must not be negative, and byteLength=%d must be in (0, %d)"
                    .formatted(slice.byteOffset(), slice.byteLength(), Limits.MAX_FRAME_BYTES);
            connection.send(new Response(requestId, new Failure(ErrorCode.INVALID_ARGUMENT, reason)));
        } else if (client.fetches.size() >= MAX_QUEUED_FETCHES) {
            String reason = "a connection is limited to %d queued fetches".formatted(MAX_QUEUED_FETCHES);
            connection.send(new Response(requestId, new Failure(ErrorCode.THROTTLED, reason)));
        } else if (queuedFetchBytes >= Math.max(maxTransferBytes / QUEUE_SHARE_DIVISOR, MIN_QUEUE_BYTES)) {
            String reason =
                    "the node's queued fetches have reached their limit, with %d bytes".formatted(queuedFetchBytes);
            connection.send(new Response(requestId, new Failure(ErrorCode.THROTTLED, reason)));
        } else {
            // The range has no event times, whose size the queue and the cache do not account for.
            client.fetches.addLast(new Fetch(requestId, slice.withByteRange(0, slice.byteLength(), slice.checksum())));
            queuedFetchBytes += client.fetches.getLast().estimateBytes();
            scheduleStart();
        }
    }

    @Override
    public void onClosed(Connection connection) {
        Client client = clients.remove(connection);
        if (client != null) {
            queuedFetchBytes -=
                    client.fetches.stream().mapToLong(Fetch::estimateBytes).sum();
        }
    }

    public void onViewChanged(ClusterView view) {
        damagedChunkMonitor.onViewChanged(view);
    }

    /** Stops serving and releases the cache. Called on the loop, which may run no later task. */
    public void close() {
        registration.cancel();
        clients.keySet().forEach(Connection::close);
        clients.clear();
        cache.close();
        damagedChunkMonitor.close();
    }

    /** A start visits every client, so the requests of one loop iteration share it. */
    private void scheduleStart() {
        if (!startScheduled) {
            startScheduled = true;
            loop.execute(() -> {
                startScheduled = false;
                startFetches();
            });
        }
    }

    /** Starts one fetch for each client in turn, while memory and bandwidth last. */
    private void startFetches() {
        long usedBytes = fetchingBytes
                + clients.keySet().stream()
                        .mapToLong(Connection::getQueuedBytes)
                        .sum();
        var waitingClients = new ArrayDeque<>(clients.values().stream()
                .filter(client -> !client.fetches.isEmpty())
                .toList());
        boolean blocked = false;
        while (!waitingClients.isEmpty()) {
            Client client = waitingClients.removeFirst();
            if (usedBytes >= maxTransferBytes
                    || budgetSpentUntilNanos - loop.getNanos() > 0
                    || client.fetchingBytes + client.connection.getQueuedBytes()
                            >= maxTransferBytes / CONNECTION_SHARE_DIVISOR) {
                blocked = true;
                continue;
            }
            Fetch fetch = client.fetches.removeFirst();
            queuedFetchBytes -= fetch.estimateBytes();
            usedBytes += fetch.slice.byteLength();
            startFetch(client, fetch);
            clients.remove(client.connection);
            clients.put(client.connection, client);
            if (!client.fetches.isEmpty()) {
                waitingClients.addLast(client);
            }
        }
        if (blocked && !pollScheduled) {
            pollScheduled = true;
            loop.schedule(BUDGET_POLL_NANOS, () -> {
                pollScheduled = false;
                startFetches();
            });
        }
    }

    private void startFetch(Client client, Fetch fetch) {
        Slice slice = fetch.slice;
        long nowNanos = loop.getNanos();
        budgetSpentUntilNanos = nowNanos
                + Math.max(budgetSpentUntilNanos - nowNanos, -BURST_NANOS)
                + TimeUnit.SECONDS.toNanos(slice.byteLength()) / bytesPerSecond;
        fetchingBytes += slice.byteLength();
        client.fetchingBytes += slice.byteLength();
        cache.readSlice(slice, readResult -> {
            Message result = readResult instanceof Failure failure
                            && failure.code() == ErrorCode.OBJECT_NOT_FOUND
                            && !hasOwnerRecord.getAsBoolean()
                    ? new Failure(
                            ErrorCode.UNAVAILABLE,
                            "the node's bucket has neither key='%s' nor an owner record".formatted(slice.objectKey()))
                    : readResult;
            fetchingBytes -= slice.byteLength();
            client.fetchingBytes -= slice.byteLength();
            damagedChunkMonitor.recordResult(slice, result);
            MetricRegistry metrics = loop.getMetricRegistry();
            boolean failed = result instanceof Failure;
            metrics.recordDuration(
                    NodeMetric.HISTORY_FETCH_SECONDS, failed ? "error" : "ok", loop.getNanos() - nowNanos);
            metrics.addCount(NodeMetric.READ_BYTES, "object_store", failed ? 0 : slice.byteLength());
            client.connection.send(new Response(fetch.requestId, result));
        });
    }
}
