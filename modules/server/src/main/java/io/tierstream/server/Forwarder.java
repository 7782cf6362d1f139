package io.tierstream.server;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves clients and voters that cannot reach another node. Each accepted connection gets one connection to the destination, and the
 * messages of both are passed on unchanged and in order. It never connects to another forwarder, checks no token and
 * acknowledges nothing. Confined to its event loop.
 */
final class Forwarder {
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final long QUEUE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventLoop loop;
    private final ServiceRegistry registry;
    private final Map<Service, ServiceRegistry.Registration> registrations = new HashMap<>();
    private final Set<Link> links = new LinkedHashSet<>();
    private @Nullable ClusterView view;
    private boolean closed;

    Forwarder(EventLoop loop, ServiceRegistry registry) {
        this.loop = loop;
        this.registry = registry;
    }

    void onViewChanged(ClusterView newView) {
        view = newView;
        newView.containers()
                .forEach(owner -> registerService(new Service(Service.Kind.FORWARDED_CONTAINER, owner.containerId())));
        for (ClusterView.Member member : newView.members()) {
            registerService(Service.CONTROLLER.toForwardedService(member.node().nodeId()));
            registerService(Service.ICEBERG.toForwardedService(member.node().nodeId()));
        }
    }

    void close() {
        closed = true;
        registrations.values().forEach(ServiceRegistry.Registration::cancel);
        List.copyOf(links).forEach(Link::close);
    }

    private void registerService(Service service) {
        if (!closed) {
            registrations.computeIfAbsent(
                    service, _ -> registry.register(service, loop, client -> new Link(client, service)));
        }
    }

    private @Nullable Connection connectToDestination(Service service, ConnectionHandler handler) {
        if (closed || view == null) {
            return null;
        }
        if (service.kind() == Service.Kind.FORWARDED_CONTAINER) {
            Address owner = view.findOwnerAddress(service.id());
            return owner == null ? null : loop.connect(owner, Service.ofContainer(service.id()), handler);
        }
        ClusterView.Member member = view.findMember(service.id());
        Service destination = service.kind() == Service.Kind.FORWARDED_ICEBERG ? Service.ICEBERG : Service.CONTROLLER;
        return member == null ? null : loop.connect(member.node().address(), destination, handler);
    }

    /** The handler of both connections of one client. */
    private final class Link implements ConnectionHandler {
        private final Connection client;
        private final @Nullable Connection destination;
        private boolean paused;

        Link(Connection client, Service service) {
            this.client = client;
            this.destination = connectToDestination(service, this);
            links.add(this);
            if (destination == null) {
                close();
            }
        }

        @Override
        public void onMessage(Connection source, Message message) {
            if (destination == null) {
                message.release();
                return;
            }
            (source.equals(destination) ? client : destination).send(message);
            if (!paused) {
                updateBackpressure(destination);
            }
        }

        @Override
        public void onClosed(Connection source) {
            close();
        }

        void close() {
            links.remove(this);
            client.close();
            if (destination != null) {
                destination.close();
            }
        }

        /** A client that reads nothing is also paused, since its requests would queue their responses at the destination. */
        private void updateBackpressure(Connection openDestination) {
            boolean clientFull = client.getQueuedBytes() > MAX_QUEUED_BYTES;
            boolean wasPaused = paused;
            paused = clientFull || openDestination.getQueuedBytes() > MAX_QUEUED_BYTES;
            if (links.contains(this) && (paused || wasPaused)) {
                client.setReadPaused(paused);
                openDestination.setReadPaused(clientFull);
                if (paused) {
                    loop.schedule(QUEUE_POLL_NANOS, () -> updateBackpressure(openDestination));
                }
            }
        }
    }
}
