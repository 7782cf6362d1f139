package io.tierstream.protocolserver.security;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.DelegatingLoop;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the sockets to other nodes that a listener keeps for tokens without a running request. Those of the least recently
 * used token are closed as if by their peer, so its clients keep their state and reconnect on demand. Confined to its loop.
 */
public final class IdleConnectionLimiter {
    /** Far below the number of ephemeral ports. */
    private static final int MAX_LISTENER_CONNECTIONS = 4096;

    private static final int DESCRIPTORS_PER_IDLE_CONNECTION = 16;

    /** Work can outlive its request, and would never finish if its connection could be closed before the first response. */
    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final EventLoop loop;
    private final int maxIdleCount;

    /** The scopes with connections and without users, least recently used first. */
    private final Set<Scope> idleScopes = new LinkedHashSet<>();

    private int idleCount;
    private boolean evictionScheduled;

    IdleConnectionLimiter(EventLoop loop, int maxIdleCount) {
        this.loop = loop;
        this.maxIdleCount = maxIdleCount;
    }

    /** Creates the limiter of one of a listener's {@code loopCount} loops. */
    public static IdleConnectionLimiter createForListener(EventLoop loop, int loopCount) {
        long maxCount = MAX_LISTENER_CONNECTIONS;
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            maxCount = Math.min(maxCount, system.getMaxFileDescriptorCount() / DESCRIPTORS_PER_IDLE_CONNECTION);
        }
        return new IdleConnectionLimiter(loop, (int) Math.max(1, maxCount / loopCount));
    }

    public Scope createScope() {
        return new Scope();
    }

    private void scheduleEviction() {
        if (idleCount > maxIdleCount && !evictionScheduled) {
            evictionScheduled = true;
            loop.execute(() -> {
                selectExcessConnections().forEach(TrackedConnection::evictIfIdle);
                evictionScheduled = false;
            });
        }
    }

    private List<TrackedConnection> selectExcessConnections() {
        List<TrackedConnection> selected = new ArrayList<>();
        for (Scope scope : idleScopes) {
            for (TrackedConnection connection : scope.connections) {
                if (idleCount - selected.size() <= maxIdleCount) {
                    return selected;
                }
                if (!connection.awaitingResponse || loop.getNanos() - connection.sendNanos > RESPONSE_TIMEOUT_NANOS) {
                    selected.add(connection);
                }
            }
        }
        return selected;
    }

    /** The view of the loop through which one token connects. */
    public final class Scope implements DelegatingLoop {
        private final Set<TrackedConnection> connections = new LinkedHashSet<>();
        private int userCount;
        private int chargedCount;

        private Scope() {}

        /** Keeps all connections of this scope open until {@link #removeUser}. */
        public void addUser() {
            userCount++;
            updateIdleCount();
        }

        public void removeUser() {
            userCount--;
            updateIdleCount();
        }

        @Override
        public EventLoop loop() {
            return loop;
        }

        @Override
        public Connection connect(Address address, Service service, ConnectionHandler handler) {
            var connection = new TrackedConnection(this, address, service, handler);
            if (!connection.isInProcess()) {
                connections.add(connection);
                updateIdleCount();
            }
            return connection;
        }

        private void removeConnection(TrackedConnection connection) {
            if (connections.remove(connection)) {
                updateIdleCount();
            }
        }

        private void updateIdleCount() {
            int count = userCount == 0 ? connections.size() : 0;
            if (count == 0) {
                idleScopes.remove(this);
            } else if (count > chargedCount) {
                idleScopes.remove(this);
                idleScopes.add(this);
            }
            idleCount += count - chargedCount;
            chargedCount = count;
            scheduleEviction();
        }
    }

    private final class TrackedConnection implements Connection, ConnectionHandler {
        private final Scope scope;
        private final ConnectionHandler handler;
        private final Connection delegate;
        private boolean awaitingResponse;
        private long sendNanos;

        TrackedConnection(Scope scope, Address address, Service service, ConnectionHandler handler) {
            this.scope = scope;
            this.handler = handler;
            this.delegate = loop.connect(address, service, this);
        }

        @Override
        public void send(Message message) {
            if (!awaitingResponse) {
                awaitingResponse = true;
                sendNanos = loop.getNanos();
            }
            delegate.send(message);
        }

        @Override
        public long getQueuedBytes() {
            return delegate.getQueuedBytes();
        }

        @Override
        public long getTransferProgress() {
            return delegate.getTransferProgress();
        }

        @Override
        public void setReadPaused(boolean paused) {
            delegate.setReadPaused(paused);
        }

        @Override
        public boolean isInProcess() {
            return delegate.isInProcess();
        }

        @Override
        public boolean isOnSameHost() {
            return delegate.isOnSameHost();
        }

        @Override
        public void close() {
            scope.removeConnection(this);
            delegate.close();
        }

        @Override
        public void onMessage(Connection source, Message message) {
            awaitingResponse = false;
            handler.onMessage(this, message);
        }

        @Override
        public void onClosed(Connection source) {
            scope.removeConnection(this);
            handler.onClosed(this);
        }

        /** The handler of a connection that was evicted just before may have closed this one, or started a request. */
        private void evictIfIdle() {
            if (scope.userCount == 0 && scope.connections.contains(this)) {
                close();
                handler.onClosed(this);
            }
        }
    }
}
