package io.tierstream.controller.membership;

import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.rpc.Route;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the live nodes accept connections, which their heartbeats do not show: those use connections that the nodes
 * open. Each probe has a new connection, since a stateful firewall can keep established ones. Times are on the clock of the
 * {@link FailureDetector}. Confined to its event loop.
 *
 * <p>A node that misses a probe is also probed through other nodes in turn. The route to it leads through the one that delivers an
 * answer, until a direct probe is answered again.
 */
public final class ReachabilityProber implements Route.Selector {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_UNANSWERED_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
    private static final long FORWARDING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A late answer counts, so that a slow handshake is not repeated without end. */
    private static final int MAX_PENDING_PROBE_COUNT = 10;

    private final EventLoop loop;
    private final FailureDetector detector;
    private final int localNodeId;
    private final Map<Integer, Target> targets = new TreeMap<>();
    private long nowNanos;

    public ReachabilityProber(EventLoop loop, FailureDetector detector, int localNodeId) {
        this.loop = loop;
        this.detector = detector;
        this.localNodeId = localNodeId;
    }

    /** Sends the probes that are due, and returns the nodes that send heartbeats but answer no probe. Only a voter probes. */
    public List<Integer> probeNodes(ClusterView view) {
        nowNanos = detector.getClockNanos();
        Map<Integer, NodeSession> sessions =
                view.voterIds().contains(localNodeId) ? detector.selectLiveSessions(view) : Map.of();
        targets.entrySet().removeIf(entry -> {
            NodeSession session = sessions.get(entry.getKey());
            boolean ended = session == null
                    || session.getNode().incarnation() != entry.getValue().node.incarnation();
            if (ended) {
                entry.getValue().closeProbes();
            }
            return ended;
        });
        sessions.forEach((nodeId, session) -> {
            if (nodeId != localNodeId) {
                Target target = targets.computeIfAbsent(nodeId, _ -> new Target(session.getNode()));
                // A node that is silent altogether is left to the failure detector.
                if (detector.wasHeardRecently(nodeId)) {
                    target.unansweredNanos += (nowNanos - target.updateNanos) / detector.getTimeoutFactor(session);
                    target.sendProbeIfDue();
                }
                target.updateNanos = nowNanos;
            }
        });
        return targets.entrySet().stream()
                .filter(entry -> entry.getValue().unansweredNanos >= MAX_UNANSWERED_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public Route selectRoute(Route destination) {
        for (Target target : targets.values()) {
            if (target.forwarder != null && target.node.address().equals(destination.address())) {
                return new Route(target.forwarder, destination.service().toForwardedService(target.node.nodeId()));
            }
        }
        return destination;
    }

    public void close() {
        targets.values().forEach(Target::closeProbes);
        targets.clear();
    }

    /** One process of one node. */
    private final class Target implements ConnectionHandler {
        final NodeInfo node;
        long unansweredNanos;
        long updateNanos = nowNanos;
        private final Deque<Connection> probes = new ArrayDeque<>();
        private long nextProbeNanos;
        private @Nullable RequestChannel forwardedProbe;
        private @Nullable Address forwarder;
        private int candidateIndex;

        Target(NodeInfo node) {
            this.node = node;
        }

        void sendProbeIfDue() {
            if (nowNanos >= nextProbeNanos) {
                nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
                if (probes.size() == MAX_PENDING_PROBE_COUNT) {
                    probes.removeFirst().close();
                }
                probes.add(loop.connect(node.address(), Service.CONTROLLER, this));
                probes.getLast().send(new Request(0, new GetView()));
                if (unansweredNanos >= FORWARDING_DELAY_NANOS && forwardedProbe == null) {
                    sendForwardedProbe();
                }
            }
        }

        private void sendForwardedProbe() {
            List<Address> candidates = targets.values().stream()
                    .filter(other -> other.unansweredNanos < FORWARDING_DELAY_NANOS)
                    .map(other -> other.node.address())
                    .toList();
            if (candidates.isEmpty()) {
                return;
            }
            Address candidate =
                    forwarder != null ? forwarder : candidates.get(Math.floorMod(candidateIndex++, candidates.size()));
            forwardedProbe = new RequestChannel(loop, candidate, Service.CONTROLLER.toForwardedService(node.nodeId()));
            forwardedProbe.sendRequest(new GetView(), FORWARDING_DELAY_NANOS, result -> {
                result.release();
                finishForwardedProbe(result instanceof Message.Failure ? null : candidate);
            });
        }

        private void finishForwardedProbe(@Nullable Address newForwarder) {
            forwarder = newForwarder;
            if (forwardedProbe != null) {
                forwardedProbe.close();
                forwardedProbe = null;
            }
        }

        void closeProbes() {
            probes.forEach(Connection::close);
            probes.clear();
            finishForwardedProbe(null);
        }

        @Override
        public void onMessage(Connection connection, Message message) {
            message.release();
            unansweredNanos = 0;
            finishForwardedProbe(null);
            probes.remove(connection);
            connection.close();
        }

        @Override
        public void onClosed(Connection connection) {
            probes.remove(connection);
        }
    }
}
