package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.LeaderlessLayout;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.DeadlineMessage.ClockReading;
import io.tierstream.protocol.message.DeadlineMessage.ExpiringRequest;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the controller: follows redirects, and repeats a request on another node after a retryable failure
 * or a short silence. An answer to an earlier attempt still completes the request, and no node starts a user's change after its
 * timeout. Confined to its event loop.
 */
public final class ControllerClient {
    /** A timeout for callers that wait until they are closed. */
    public static final long NO_TIMEOUT = Long.MAX_VALUE;

    private static final long INITIAL_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Orders the layouts of one stream name from oldest to newest. */
    public static final Comparator<Layout> LAYOUT_ORDER = Comparator.<Layout>comparingLong(
                    layout -> layout.stream().streamId())
            .thenComparingLong(Layout::epoch)
            .thenComparingLong(Layout::startTimeMicros);

    /** How long the attempts of a young change may start after a reading of the node's clock. An older one gets its age. */
    private static final long MIN_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Deadline NO_DEADLINE = new Deadline(new ClockReading(0, 0), 0);

    private final EventLoop loop;
    private final List<Address> candidates = new ArrayList<>();
    private final Map<Route, RequestChannel> channels = new LinkedHashMap<>();
    private final Route.Selector routes;

    /** The presumed leader, at which each new call starts. */
    private Address initialTarget;

    private String clusterId = "";
    private boolean redirected;
    private boolean closed;

    private record Deadline(ClockReading reading, long nanos) {}

    /** Creates a client that starts from {@code endpoints}, which may be any nodes of the cluster. */
    public ControllerClient(EventLoop loop, List<Address> endpoints) {
        this(loop, endpoints, Route.Selector.DIRECT);
    }

    public ControllerClient(EventLoop loop, List<Address> endpoints, Route.Selector routes) {
        this.routes = routes;
        this.loop = loop;
        this.initialTarget = endpoints.get(0);
        addEndpoints(endpoints);
    }

    /** Adds the voters of {@code view} to the nodes to try, and restricts later requests to its cluster. */
    public void onViewChanged(ClusterView view) {
        clusterId = view.clusterId();
        addEndpoints(view.voters());
    }

    /** Restricts later requests to nodes of {@code expectedClusterId}, or to none in particular if it is empty. */
    public void setClusterId(String expectedClusterId) {
        clusterId = expectedClusterId;
    }

    /** Adds nodes to try, such as the voters of a newer cluster view. */
    public void addEndpoints(List<Address> endpoints) {
        endpoints.stream().filter(address -> !candidates.contains(address)).forEach(candidates::add);
    }

    /**
     * Sends {@code request}, which has no payload. Unless the client is closed first, {@code callback} runs once: with the
     * result, a failure that is not retryable, or a {@code TIMEOUT} after {@code timeoutNanos}.
     */
    public void sendRequest(Message request, long timeoutNanos, Consumer<Message> callback) {
        sendRequest(() -> request, timeoutNanos, callback);
    }

    /** Like the other overload, for a request that {@code requestFactory} creates anew for each attempt. */
    public void sendRequest(Supplier<Message> requestFactory, long timeoutNanos, Consumer<Message> callback) {
        new Call(requestFactory, timeoutNanos, () -> false, callback).startAttempt();
    }

    /** Like the first overload, but ends with {@code UNAVAILABLE} in place of an attempt once {@code withdrawn} is true. */
    public void sendRequest(Message request, long timeoutNanos, BooleanSupplier withdrawn, Consumer<Message> callback) {
        new Call(() -> request, timeoutNanos, withdrawn, callback).startAttempt();
    }

    /** Returns whether any node has answered with a redirect, which shows that it runs even if no request completes. */
    public boolean wasRedirected() {
        return redirected;
    }

    public void close() {
        closed = true;
        channels.values().forEach(RequestChannel::close);
    }

    private final class Call extends RetryingCall {
        private final Set<Address> leaderlessVoters = new HashSet<>();
        private final Map<Address, Deadline> deadlines = new HashMap<>();
        private final Map<Address, Message> failuresByNode = new HashMap<>();

        /** Not shared, so that this call visits every candidate whatever happens to the others. */
        private Address target = initialTarget;

        private @Nullable Address namedLeader;
        private @Nullable Message leaderlessAnswer;
        private Message lastFailure =
                new Failure(ErrorCode.UNAVAILABLE, "it did not reach the node before its deadline");

        private final Supplier<Message> requestFactory;
        private final BooleanSupplier withdrawn;

        Call(
                Supplier<Message> requestFactory,
                long timeoutNanos,
                BooleanSupplier withdrawn,
                Consumer<Message> callback) {
            super(loop, requestFactory.get(), timeoutNanos, callback);
            this.requestFactory = requestFactory;
            this.withdrawn = withdrawn;
        }

        @Override
        void sendAttempt() {
            if (withdrawn.getAsBoolean()) {
                completeCall(new Failure(ErrorCode.UNAVAILABLE, "the request to the controller was withdrawn"));
                return;
            }
            // A silent leader is left quickly, and a slow request gets longer attempts as it ages.
            long attemptTimeoutNanos =
                    Math.min(Math.max(INITIAL_ATTEMPT_TIMEOUT_NANOS, getElapsedNanos() / 4), MAX_ATTEMPT_TIMEOUT_NANOS);
            if (request instanceof RevokeToken) {
                attemptTimeoutNanos += RevokeToken.MAX_WAIT.toNanos() + MAX_ATTEMPT_TIMEOUT_NANOS;
            }
            Address address = target;
            RequestChannel channel = channels.computeIfAbsent(
                    routes.selectRoute(new Route(address, Service.CONTROLLER)),
                    route -> new RequestChannel(loop, route.address(), route.service()));
            channel.setClusterId(clusterId);
            sendOnChannel(
                    channel,
                    addDeadline(address, requestFactory.get()),
                    attemptTimeoutNanos,
                    result -> handleResponse(address, result),
                    result -> handleLateResponse(address, result));
        }

        @Override
        boolean isCancelled() {
            return closed;
        }

        @Override
        String describeDestination() {
            return "endpoints=" + candidates;
        }

        private Message addDeadline(Address address, Message body) {
            Deadline deadline = deadlines.getOrDefault(address, NO_DEADLINE);
            return ExpiringRequest.needsDeadline(body)
                    ? new ExpiringRequest(deadline.reading.clockId(), deadline.reading.nanos(), deadline.nanos, body)
                    : body;
        }

        /** The node took {@code reading} before now, so the deadline passes before this call times out. */
        private void renewDeadline(Address address, ClockReading reading) {
            long elapsedNanos = getElapsedNanos();
            long validityNanos = Math.min(Math.max(MIN_VALIDITY_NANOS, elapsedNanos), timeoutNanos - elapsedNanos);
            deadlines.put(address, new Deadline(reading, reading.nanos() + validityNanos));
        }

        /** The call has already continued with another attempt, so only a final answer counts. */
        private void handleLateResponse(Address address, Message response) {
            if (response instanceof Redirect redirect) {
                followRedirect(redirect);
            } else if (response instanceof ClockReading reading) {
                renewDeadline(address, reading);
            } else if (!(response instanceof LeaderlessLayout)) {
                initialTarget = address;
                handleResult(response);
            }
        }

        private void followRedirect(Redirect redirect) {
            redirected = true;
            addEndpoints(redirect.voters());
            if (redirect.leaderIndex() >= 0) {
                target = redirect.voters().get(redirect.leaderIndex());
                initialTarget = target;
                namedLeader = target;
                if (leaderlessAnswer instanceof Layout) { // It may be old, however slowly that leader answers.
                    leaderlessAnswer = null;
                    leaderlessVoters.clear();
                }
            }
        }

        private void handleResponse(Address address, Message response) {
            if (isFinished()) {
                return;
            }
            if (response instanceof ClockReading reading) {
                renewDeadline(address, reading);
                handleResult(lastFailure); // Repeats the request at the same target.
                return;
            }
            Message result = response;
            if (response instanceof Redirect redirect) {
                followRedirect(redirect);
                result = new Failure(ErrorCode.UNAVAILABLE, "the controller has no leader");
                if (redirect.leaderIndex() < 0 && redirect.voters().contains(address)) {
                    namedLeader = null;
                }
            } else if (response instanceof ClusterStatus status
                    && status.leaderNodeId() == ClusterView.NO_NODE
                    && leaderlessVoters.add(address)) {
                // This voter may be the only one that is cut off, so the others are asked once first.
                leaderlessAnswer = status;
                result = new Failure(ErrorCode.UNAVAILABLE, status.awaited());
            } else if (response instanceof LeaderlessLayout leaderless) {
                Layout newest = leaderlessAnswer instanceof Layout earlier
                                && LAYOUT_ORDER.compare(earlier, leaderless.layout()) > 0
                        ? earlier
                        : leaderless.layout();
                leaderlessAnswer = newest;
                result = leaderlessVoters.add(address)
                        ? new Failure(ErrorCode.UNAVAILABLE, "the controller has no leader")
                        : newest;
            }
            if (isRetryable(result)) {
                handleFailure(address, result, response);
            } else {
                initialTarget = address;
                handleResult(result);
            }
        }

        /** Continues at the next candidate. A timeout reports the leader's failure rather than a follower's redirect. */
        private void handleFailure(Address address, Message failure, Message response) {
            failuresByNode.put(address, failure);
            lastFailure = failuresByNode.getOrDefault(namedLeader, failure);
            if (target.equals(address)) {
                target = candidates.get((candidates.indexOf(target) + 1) % candidates.size());
            }
            boolean timedOut = getElapsedNanos() >= timeoutNanos;
            boolean mayBeLeader = response instanceof Failure refusal && refusal.code() != ErrorCode.TIMEOUT;
            if (initialTarget.equals(address) && (timedOut || !mayBeLeader)) {
                initialTarget = target;
            }
            handleResult(timedOut && leaderlessAnswer != null ? leaderlessAnswer : lastFailure);
        }
    }
}
