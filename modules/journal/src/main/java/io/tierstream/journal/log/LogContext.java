package io.tierstream.journal.log;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.ScopedEventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one {@link ReplicatedLog} share: identity, the latest view, and requests and timers whose callbacks
 * stop when the log closes. Confined to the container's event loop.
 */
final class LogContext {
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private record Endpoint(int nodeId, Address address) {}

    final EventLoop loop;
    final JournalConfig config;
    final int localNodeId;
    final int containerId;
    final long ownerEpoch;

    private final JournalLoadTable loadTable;
    private final Runnable onFenced;
    private final Map<Endpoint, ReplicaClient> clients = new LinkedHashMap<>();
    private final ScopedEventLoop timers;
    private ClusterView view;
    private boolean closed;

    LogContext(
            EventLoop loop,
            JournalConfig config,
            JournalLoadTable loadTable,
            int localNodeId,
            int containerId,
            long ownerEpoch,
            ClusterView view,
            Runnable onFenced) {
        this.loop = loop;
        this.timers = new ScopedEventLoop(loop);
        this.config = config;
        this.loadTable = loadTable;
        this.localNodeId = localNodeId;
        this.containerId = containerId;
        this.ownerEpoch = ownerEpoch;
        this.view = view;
        this.onFenced = onFenced;
    }

    static int computeMajority(int replicationFactor) {
        return replicationFactor / 2 + 1;
    }

    ClusterView getView() {
        return view;
    }

    void setView(ClusterView newView) {
        view = newView;
    }

    /** Returns the known loads by node id, in no defined order. */
    Map<Integer, JournalLoad> getJournalLoads() {
        return loadTable.getLoads(loop.getNanos());
    }

    /** Returns the state of a node; one that the view does not list is down. */
    NodeState getNodeState(int nodeId) {
        Member member = view.findMember(nodeId);
        return member == null ? NodeState.DOWN : member.state();
    }

    boolean isLive(int nodeId) {
        NodeState state = getNodeState(nodeId);
        return state == NodeState.UP || state == NodeState.DRAINING;
    }

    Origin createOrigin(int replicaNodeId) {
        return new Origin(view.clusterId(), replicaNodeId, containerId, ownerEpoch);
    }

    /** Returns whether {@code message} says that a later owner exists, and closes the log if so. */
    boolean closeIfFenced(Message message) {
        boolean fenced = message instanceof Failure failure && failure.code() == ErrorCode.FENCED;
        if (fenced) {
            onFenced.run();
        }
        return fenced;
    }

    /**
     * Sends one request to a replica, and waits as {@link ReplicaClient} decides. Unless the log closes first, {@code callback}
     * runs once and owns the result.
     */
    void sendRequest(int nodeId, Message request, Consumer<Message> callback) {
        sendRequest(nodeId, request, () -> true, callback);
    }

    /** Like the other overload, but waits beyond the replica timeout only while {@code isNeeded}. */
    void sendRequest(int nodeId, Message request, BooleanSupplier isNeeded, Consumer<Message> callback) {
        ReplicaClient client = findClientOrRefuse(nodeId, request, callback);
        if (client != null) {
            client.sendRequest(request, isNeeded, skipIfFenced(callback));
        }
    }

    /** Sends a request that fails at the replica timeout. Then {@code lateCallback} owns an outcome within {@code lateNanos} more. */
    void sendAttempt(
            int nodeId, Message request, Consumer<Message> callback, long lateNanos, Consumer<Message> lateCallback) {
        ReplicaClient client = findClientOrRefuse(nodeId, request, callback);
        if (client != null) {
            client.sendAttempt(request, skipIfFenced(callback), lateNanos, skipIfFenced(lateCallback));
        }
    }

    private @Nullable ReplicaClient findClientOrRefuse(int nodeId, Message request, Consumer<Message> callback) {
        Member member = view.findMember(nodeId);
        if (closed || member == null) {
            request.release();
            schedule(0, () -> callback.accept(new Failure(ErrorCode.UNAVAILABLE, "nodeId=" + nodeId + " is unknown")));
            return null;
        }
        return clients.computeIfAbsent(
                new Endpoint(nodeId, member.node().address()),
                endpoint -> new ReplicaClient(this, nodeId, endpoint.address));
    }

    private Consumer<Message> skipIfFenced(Consumer<Message> callback) {
        return result -> {
            if (!closeIfFenced(result)) {
                callback.accept(result);
            }
        };
    }

    Timer schedule(long delayNanos, Runnable task) {
        return timers.schedule(delayNanos, task);
    }

    Backoff createBackoff() {
        return new Backoff(
                timers, INITIAL_RETRY_DELAY_NANOS, Math.max(INITIAL_RETRY_DELAY_NANOS, 2 * config.tickNanos()));
    }

    void scheduleRetry(Backoff backoff, Runnable task) {
        backoff.scheduleRetry(task);
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        timers.close();
        clients.values().forEach(ReplicaClient::close);
    }
}
