package io.tierstream.controller;

import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry.Reporter;
import io.tierstream.protocol.runtime.Service;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Raises {@link ProblemCode#JOURNALS_UNREACHABLE} while a store reaches too few of the running journal nodes to commit. A node
 * counts as reached if it answers heartbeats or probes, neither of which waits for a disk or for appends.
 *
 * <p>Probing starts only when a container is blocked and the nodes that answer heartbeats are no majority. It continues without
 * containers, so that none returns before the store can serve it. Confined to its event loop.
 */
final class JournalProber {
    /** Also the delay of the first probe, within which a normal recovery ends. */
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_UNANSWERED_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private final EventLoop loop;
    private final Address localAddress;
    private final int replicationFactor;
    private final Reporter reporter;
    private final Map<Address, Long> answerNanosByAddress = new HashMap<>();
    private final Map<Address, RequestChannel> pendingProbes = new LinkedHashMap<>();
    private boolean probing;
    private long probingStartNanos;
    private long lastProbeNanos;

    JournalProber(EventLoop loop, Address localAddress, int replicationFactor) {
        this.loop = loop;
        this.localAddress = localAddress;
        this.replicationFactor = replicationFactor;
        this.reporter = loop.getProblemRegistry().createReporter(ProblemCode.JOURNALS_UNREACHABLE);
    }

    void recordAnswer(Address address) {
        if (!address.equals(localAddress)) {
            answerNanosByAddress.put(address, loop.getNanos());
        }
    }

    /** Sends the probes that are due, and raises or clears the problem. Called before each heartbeat. */
    void checkJournals(ClusterView view, List<ContainerStatus> statuses) {
        long nowNanos = loop.getNanos();
        answerNanosByAddress.values().removeIf(answerNanos -> nowNanos - answerNanos > MAX_UNANSWERED_NANOS);
        // Without any answer, the view may be outdated, and the failure detector covers this node.
        if (!probing && (answerNanosByAddress.isEmpty() || statuses.stream().noneMatch(JournalProber::isBlocked))) {
            return;
        }
        List<NodeInfo> journals = view.members().stream()
                .filter(member -> member.isRunning() && member.node().roles().contains(Role.JOURNAL))
                .map(Member::node)
                .toList();
        List<NodeInfo> reachedJournals =
                journals.stream().filter(this::isReached).toList();
        if (isMajority(view, reachedJournals) || !isMajority(view, journals)) {
            stopProbing();
        } else if (!probing) {
            probing = true;
            probingStartNanos = nowNanos;
            lastProbeNanos = nowNanos;
        } else if (nowNanos - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
            lastProbeNanos = nowNanos;
            journals.stream()
                    .filter(node -> !node.address().equals(localAddress))
                    .forEach(this::sendProbe);
            if (nowNanos - probingStartNanos >= PROBE_INTERVAL_NANOS + MAX_UNANSWERED_NANOS) {
                reporter.raiseProblem(
                        "the store reaches only the journals of nodes %s, which are no majority in distinct zones for replicationFactor=%d; check its links to the other nodes"
                                .formatted(
                                        reachedJournals.stream()
                                                .map(NodeInfo::nodeId)
                                                .toList(),
                                        replicationFactor));
            }
        }
    }

    void stopProbing() {
        probing = false;
        pendingProbes.values().forEach(RequestChannel::close);
        pendingProbes.clear();
        reporter.clearProblem();
    }

    private static boolean isBlocked(ContainerStatus status) {
        return !status.awaited().isEmpty();
    }

    private boolean isReached(NodeInfo node) {
        return node.address().equals(localAddress) || answerNanosByAddress.containsKey(node.address());
    }

    private boolean isMajority(ClusterView view, List<NodeInfo> nodes) {
        int maxCountPerZone = view.computeZoneReplicaLimit(replicationFactor);
        long replicaCount =
                nodes.stream().collect(Collectors.groupingBy(NodeInfo::zone, Collectors.counting())).values().stream()
                        .mapToLong(nodeCount -> Math.min(nodeCount, maxCountPerZone))
                        .sum();
        return replicaCount > replicationFactor / 2;
    }

    private void sendProbe(NodeInfo node) {
        Address address = node.address();
        var channel = new RequestChannel(loop, address, Service.CONTROLLER);
        if (pendingProbes.putIfAbsent(address, channel) == null) {
            channel.sendRequest(new GetView(), MAX_UNANSWERED_NANOS, result -> {
                result.release();
                pendingProbes.remove(address);
                channel.close();
                if (!(result instanceof Failure)) {
                    recordAnswer(address);
                }
            });
        }
    }
}
