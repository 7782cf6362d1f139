package io.tierstream.client.cluster;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.rpc.Route;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that follows the owner of one container. While its listener is waiting for the container, it reconnects
 * after the connection closes, after the view names a new owner epoch, after a long silence and when its {@link Route} changes; and it has the view polled.
 * The transfer of a part of a message ends a silence. An unused connection has no timer. Confined to its event loop.
 */
public final class OwnerConnection implements ConnectionHandler, ViewTracker.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnerConnection.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PROBE_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long INITIAL_SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long MAX_SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);
    private static final long COMPARISON_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a slow direct route stays unused. It answers polls promptly again as soon as it is idle. */
    private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** How many forwarders may be left as slow. An idle route overtakes a busy one, so slow routes would alternate forever. */
    private static final int MAX_SLOW_FORWARDER_COUNT = 2;

    /** A whole message that arrives this long after a comparison was due shows a usable route, and resets that count. */
    private static final long STABLE_ROUTE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The longest transfer of one message that is discarded to leave a slow forwarder. */
    private static final long MAX_DISCARDED_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Between two returns to the direct route that discard a transfer. If that route flaps, the second transfer completes. */
    private static final long RETURN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final EventLoop loop;
    private final ViewTracker viewTracker;
    private final int containerId;
    private final boolean silenceIsStall;
    private final Listener listener;
    private final Backoff backoff;
    private @Nullable Ownership ownership;
    private @Nullable Connection connection;
    private @Nullable Route route;
    private @Nullable Timer retryTimer;
    private boolean checkScheduled;
    private long silenceStartNanos;
    private long progressNanos;
    private long transferProgress;

    /** Whether the last progress was a part of a message, which a change of the route would discard. */
    private boolean transferring;

    private long transferStartNanos;
    private int slowForwarderCount;

    private long nextComparisonNanos;
    private long bypassEndNanos;
    private long nextReturnNanos;
    private long silenceTimeoutNanos = INITIAL_SILENCE_TIMEOUT_NANOS;
    private boolean closed;

    /** The protocol that runs on the connection. */
    public interface Listener {
        /** Returns whether there is something to send to the container, or to receive from it. */
        boolean isWaiting();

        /** Called when a new connection accepts messages; it may not be established yet. */
        void onConnected();

        /** Called after the reconnection to a new owner, which is likely to be reachable. */
        default void onOwnerChanged() {}

        /** Takes ownership of {@code message}. */
        void onMessage(Message message);

        /** Called when the connection is gone, and with it all state that the container kept for it. */
        void onDisconnected();

        /** Replaces {@link #onDisconnected} when a connection that was making progress is closed for a faster route. */
        default void onRerouted() {
            onDisconnected();
        }

        /** Called before {@link #onDisconnected} when the container gave a reason that a retry cannot remove. */
        void onRejected(TierstreamException error);
    }

    /**
     * Creates an unconnected instance.
     *
     * @param silenceIsStall true if a healthy container answers promptly, so that a short silence starts fast view polls
     */
    public OwnerConnection(ClusterClient cluster, int containerId, boolean silenceIsStall, Listener listener) {
        this.loop = cluster.getLoop();
        this.viewTracker = cluster.getViewTracker();
        this.containerId = containerId;
        this.silenceIsStall = silenceIsStall;
        this.listener = listener;
        this.backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
        this.ownership = findOwnership(viewTracker.getView());
        this.progressNanos = loop.getNanos();
        this.nextComparisonNanos = progressNanos;
        this.bypassEndNanos = progressNanos;
        this.nextReturnNanos = progressNanos;
        viewTracker.addListener(this);
    }

    /** Returns when an owner last sent a message or transferred a part of one; before that, the creation time. */
    public long getProgressNanos() {
        return progressNanos;
    }

    public boolean isConnected() {
        return connection != null;
    }

    /** Starts to connect and to measure silence. Called whenever the listener changes from not waiting to waiting. */
    public void startWaiting() {
        silenceStartNanos = loop.getNanos();
        scheduleCheck();
        if (retryTimer == null) {
            connect();
        }
    }

    /** Sends {@code message} on the current connection, which must exist. */
    public void send(Message message) {
        Objects.requireNonNull(connection).send(message);
    }

    /** Replaces the connection at once, and with it all state that the container kept for it. */
    public void reconnect(String reason) {
        disconnect(reason, true);
        connect();
    }

    /** Closes the connection for good. The listener receives no further callback. */
    public void close() {
        closed = true;
        viewTracker.removeListener(this);
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (message instanceof Failure failure) {
            if (!failure.code().isRetryable() && failure.code() != ErrorCode.FENCED) {
                listener.onRejected(failure.toException());
            }
            retryLater(failure.message());
            return;
        }
        recordProgress(source);
        transferring = false;
        if (progressNanos - nextComparisonNanos >= STABLE_ROUTE_NANOS) {
            slowForwarderCount = 0;
        }
        silenceTimeoutNanos = INITIAL_SILENCE_TIMEOUT_NANOS;
        backoff.reset();
        listener.onMessage(message);
    }

    private void recordProgress(Connection source) {
        transferProgress = source.getTransferProgress();
        progressNanos = loop.getNanos();
        silenceStartNanos = progressNanos;
    }

    @Override
    public void onClosed(Connection source) {
        reportSilentForwarder();
        retryLater("the connection was closed");
    }

    @Override
    public void onViewChanged(ClusterView view) {
        Ownership newOwnership = findOwnership(view);
        if (Objects.equals(newOwnership, ownership)) {
            return;
        }
        ownership = newOwnership;
        silenceTimeoutNanos = INITIAL_SILENCE_TIMEOUT_NANOS;
        backoff.reset();
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
        reconnect("the owner changed");
        listener.onOwnerChanged();
    }

    private @Nullable Ownership findOwnership(ClusterView view) {
        return containerId < view.containers().size() ? view.containers().get(containerId) : null;
    }

    private @Nullable Route findDestination() {
        Address address = viewTracker.getView().findOwnerAddress(containerId);
        return address == null ? null : new Route(address, Service.ofContainer(containerId));
    }

    private void checkRoute() {
        Route destination = findDestination();
        if (connection == null || destination == null) {
            return;
        }
        if (listener.isWaiting() && loop.getNanos() - silenceStartNanos >= PROBE_SILENCE_NANOS) {
            viewTracker.probeNode(destination.address());
        }
        // A saturated forwarder is always transferring, and need not delay a poll.
        if (transferring && loop.getNanos() - nextReturnNanos >= 0 && canReturnToDirectRoute(destination)) {
            nextReturnNanos = loop.getNanos() + RETURN_INTERVAL_NANOS;
            rerouteConnection("the direct route is available", destination);
            return;
        }
        // A transfer that saturates the link makes view polls time out, although the owner is reachable.
        boolean keepRoute = loop.getNanos() - progressNanos < RouteSelector.FORWARDING_DELAY_NANOS
                && (destination.equals(route) || transferring || loop.getNanos() - bypassEndNanos < 0);
        if (!keepRoute
                && !viewTracker.getRouteSelector().selectRoute(destination).equals(route)) {
            reconnect("the route changed");
        }
    }

    private boolean canReturnToDirectRoute(Route destination) {
        if (destination.equals(route) || loop.getNanos() - bypassEndNanos < 0 || !canDiscardTransfer()) {
            return false;
        }
        viewTracker.probeNode(destination.address());
        return !viewTracker.getRouteSelector().hasOutage(destination.address());
    }

    private void handleTransfer(Connection source) {
        recordProgress(source);
        if (!transferring) {
            transferStartNanos = progressNanos;
        }
        transferring = true;
        Route destination = findDestination();
        if (destination != null && route != null) {
            viewTracker.probeNode(route.address());
            if (loop.getNanos() - nextComparisonNanos >= 0
                    && viewTracker.compareRoutes(
                            destination.address(),
                            route.address(),
                            firstHop -> leaveSlowRoute(source, destination, firstHop))) {
                nextComparisonNanos = loop.getNanos() + COMPARISON_INTERVAL_NANOS;
            }
        }
        // A superseded owner still reads, and its link may be too slow to deliver the view or a refusal.
        viewTracker.requestPoll();
    }

    private void leaveSlowRoute(Connection slowConnection, Route destination, Address firstHop) {
        boolean direct = destination.equals(route);
        if (!slowConnection.equals(connection) || (!direct && !canLeaveForwarder())) {
            return;
        }
        if (direct) {
            bypassEndNanos = loop.getNanos() + BYPASS_NANOS;
        } else {
            slowForwarderCount++;
        }
        if (firstHop.equals(destination.address())) {
            rerouteConnection("the forwarder is slow", destination);
        } else {
            RouteSelector routes = viewTracker.getRouteSelector();
            routes.setForwarder(destination.address(), firstHop);
            rerouteConnection("the route is slow", routes.createForwardedRoute(firstHop, destination));
        }
    }

    private boolean canLeaveForwarder() {
        return slowForwarderCount < MAX_SLOW_FORWARDER_COUNT && canDiscardTransfer();
    }

    private boolean canDiscardTransfer() {
        return loop.getNanos() - transferStartNanos <= MAX_DISCARDED_TRANSFER_NANOS;
    }

    private void rerouteConnection(String reason, Route newRoute) {
        disconnect(reason, false);
        if (!closed && connection == null) {
            openConnection(newRoute);
        }
    }

    private void reportSilentForwarder() {
        Route destination = findDestination();
        if (destination != null && route != null && route.isForwarded()) {
            viewTracker.getRouteSelector().reportSilence(destination);
        }
    }

    private void connect() {
        if (closed || connection != null || !listener.isWaiting()) {
            return;
        }
        Route destination = findDestination();
        if (destination == null) {
            viewTracker.reportStall();
            return;
        }
        openConnection(viewTracker.getRouteSelector().selectRoute(destination));
    }

    private void openConnection(Route newRoute) {
        route = newRoute;
        connection = loop.connect(newRoute.address(), newRoute.service(), this);
        transferProgress = 0;
        transferStartNanos = loop.getNanos();
        connection.send(new ExpectCluster(viewTracker.getView().clusterId()));
        silenceStartNanos = loop.getNanos();
        listener.onConnected();
    }

    private void disconnect(String reason, boolean failed) {
        if (connection != null) {
            LOGGER.debug("Disconnecting from containerId={}: {}", containerId, reason);
            connection.close();
            connection = null;
            if (failed) {
                listener.onDisconnected();
            } else {
                listener.onRerouted();
            }
        }
    }

    private void retryLater(String reason) {
        disconnect(reason, true);
        if (closed) {
            return;
        }
        if (listener.isWaiting()) {
            viewTracker.reportStall();
        }
        retryTimer = backoff.scheduleRetry(() -> {
            retryTimer = null;
            connect();
        });
    }

    private void scheduleCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkSilence);
        }
    }

    private void checkSilence() {
        checkScheduled = false;
        if (connection != null && connection.getTransferProgress() != transferProgress) {
            handleTransfer(connection);
        }
        checkRoute();
        if (closed || !listener.isWaiting()) {
            return;
        }
        scheduleCheck();
        long silenceNanos = loop.getNanos() - silenceStartNanos;
        if (connection == null || (silenceIsStall && silenceNanos >= CHECK_INTERVAL_NANOS)) {
            viewTracker.reportStall();
        } else if (!silenceIsStall) {
            viewTracker.requestPoll();
        }
        if (connection != null && silenceNanos >= silenceTimeoutNanos) {
            silenceTimeoutNanos = Math.min(2 * silenceTimeoutNanos, MAX_SILENCE_TIMEOUT_NANOS);
            if (silenceIsStall) {
                reportSilentForwarder();
            }
            reconnect("the container was silent");
        }
    }
}
