package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.RequestTruncation;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Answers the replicas that hold entries of a recovered log with its start, and passes their truncation requests to the
 * owner. Confined to the container's event loop.
 */
final class TruncationService implements ConnectionHandler {
    private final LogContext context;
    private final ExtentRegister register;
    private final QuorumWriter writer;
    private final LongConsumer onTruncationRequested;
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final ServiceRegistry.Registration registration;
    private long requestedIndex;
    private long requestedNanos;

    TruncationService(
            LogContext context,
            ServiceRegistry registry,
            ExtentRegister register,
            QuorumWriter writer,
            LongConsumer onTruncationRequested) {
        this.context = context;
        this.register = register;
        this.writer = writer;
        this.onTruncationRequested = onTruncationRequested;
        this.registration = registry.register(Service.ofContainerLog(context.containerId), context.loop, this::accept);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (message instanceof Request(long requestId, RequestTruncation(String clusterId, long index))
                && clusterId.equals(context.getView().clusterId())) {
            LogStart start = register.getStart();
            connection.send(new Response(requestId, start));
            // A replica can hold entries beyond the commit index: uncommitted ones, also of earlier owners.
            forwardRequest(Math.min(index, writer.getCommitIndex()));
        } else {
            message.release();
            connections.remove(connection);
            connection.close();
        }
    }

    @Override
    public void onClosed(Connection connection) {
        connections.remove(connection);
    }

    /**
     * Asks the owner, until it does, to truncate the extents whose replication factor exceeds its own. They keep that factor,
     * which may need more nodes than the cluster has, and the replicas of an idle log never request a truncation.
     */
    void scheduleHigherFactorTruncation() {
        register.getExtents().stream()
                .filter(extent -> extent.isSealed() && extent.replicationFactor() > context.config.replicationFactor())
                .mapToLong(Extent::endIndex)
                .max()
                .ifPresent(endIndex -> context.schedule(context.config.replicaTimeoutNanos(), () -> {
                    forwardRequest(endIndex);
                    scheduleHigherFactorTruncation();
                }));
    }

    void close() {
        registration.cancel();
        connections.forEach(Connection::close);
    }

    private ConnectionHandler accept(Connection connection) {
        if (context.isClosed()) {
            connection.close();
        } else {
            connections.add(connection);
        }
        return this;
    }

    /** Every replica repeats its request in each tick; the owner hears of an unchanged one much less often. */
    private void forwardRequest(long index) {
        long nowNanos = context.loop.getNanos();
        if (index > register.getStartIndex()
                && (index > requestedIndex || nowNanos - requestedNanos >= context.config.replicaTimeoutNanos() / 2)) {
            requestedIndex = index;
            requestedNanos = nowNanos;
            onTruncationRequested.accept(index);
        }
    }
}
