package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches requests to responses for one service at one address. It connects on demand and does not retry. Confined to its
 * event loop.
 *
 * <p>A connection on which a request has timed out may be dead without having been reset, so it gets no further request.
 * It may also be only slow, so it stays open until its other requests have ended.
 */
public final class RequestChannel {
    /** The reasons for refusing a connection that another attempt cannot remove. */
    private static final Set<ErrorCode> FINAL_REFUSALS =
            Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED, ErrorCode.UNSUPPORTED_VERSION);

    private final EventLoop loop;
    private final Address address;
    private final Service service;
    private final Set<Link> links = new LinkedHashSet<>();
    private @Nullable Link currentLink;
    private long nextRequestId;
    private String clusterId = "";

    /** A request that was sent. */
    public interface SentRequest {
        /** Returns whether an outcome, possibly a late one, is still awaited. */
        boolean isPending();

        /** Drops the request, whose callbacks then never run. */
        void cancel();
    }

    public RequestChannel(EventLoop loop, Address address, Service service) {
        this.loop = loop;
        this.address = address;
        this.service = service;
    }

    public Address getAddress() {
        return address;
    }

    /** Returns the {@link Connection#getTransferProgress} of the connection that gets new requests. */
    public long getTransferProgress() {
        return currentLink == null ? 0 : currentLink.connection.getTransferProgress();
    }

    /** Restricts later requests to nodes of {@code expectedClusterId}, or to none in particular if it is empty. */
    public void setClusterId(String expectedClusterId) {
        clusterId = expectedClusterId;
    }

    /**
     * Sends {@code body}. Unless the channel is closed first, {@code callback} runs once, and owns the result. A lost
     * connection gives an {@code UNAVAILABLE} failure, and no response within {@code timeoutNanos} a {@code TIMEOUT}. The
     * timeout is unlimited if it is {@link Long#MAX_VALUE}.
     */
    public SentRequest sendRequest(Message body, long timeoutNanos, Consumer<Message> callback) {
        return sendRequest(body, timeoutNanos, callback, 0, Message::release);
    }

    /**
     * Like the other overload. After a {@code TIMEOUT}, {@code lateCallback} owns an outcome within {@code lateNanos} more, which
     * is unlimited if it is {@link Long#MAX_VALUE}.
     */
    public SentRequest sendRequest(
            Message body,
            long timeoutNanos,
            Consumer<Message> callback,
            long lateNanos,
            Consumer<Message> lateCallback) {
        if (currentLink == null) {
            currentLink = new Link();
            links.add(currentLink);
        }
        return currentLink.sendRequest(body, timeoutNanos, callback, lateNanos, lateCallback);
    }

    /** Drops the connections and fails the pending requests with {@code UNAVAILABLE}, before returning. */
    public void failRequests() {
        currentLink = null;
        List.copyOf(links).forEach(link -> link.onClosed(link.connection));
    }

    /** Like a timeout of every pending request now, but with {@code UNAVAILABLE}. Their late outcomes still count. */
    void expireRequests() {
        var failure = new Failure(ErrorCode.UNAVAILABLE, "the route no longer leads through address=" + address);
        for (Link link : List.copyOf(links)) {
            link.retireLink();
            List.copyOf(link.pendingRequests.values()).forEach(request -> request.expire(failure));
            link.closeIfUnused();
        }
    }

    /** Drops the connections and the pending requests, whose callbacks never run. A later request reconnects. */
    public void close() {
        for (Link link : links) {
            link.pendingRequests.values().forEach(PendingRequest::cancelTimer);
            link.pendingRequests.clear();
        }
        failRequests();
    }

    private final class PendingRequest implements SentRequest {
        final Link link;
        final long requestId;
        final Consumer<Message> callback;
        final long lateNanos;
        final Consumer<Message> lateCallback;
        boolean late;

        @Nullable
        Timer timer;

        PendingRequest(
                Link link, long requestId, Consumer<Message> callback, long lateNanos, Consumer<Message> lateCallback) {
            this.link = link;
            this.requestId = requestId;
            this.callback = callback;
            this.lateNanos = lateNanos;
            this.lateCallback = lateCallback;
        }

        @Override
        public boolean isPending() {
            return link.pendingRequests.containsKey(requestId);
        }

        @Override
        public void cancel() {
            link.removeRequest(requestId);
        }

        /** Passes {@code failure} to the callback, and goes on to wait for a late outcome. */
        void expire(Failure failure) {
            if (late || !isPending()) {
                return;
            }
            if (lateNanos == 0) {
                link.completeRequest(requestId, failure);
                return;
            }
            late = true;
            cancelTimer();
            if (lateNanos != Long.MAX_VALUE) {
                timer = loop.schedule(lateNanos, () -> link.completeRequest(requestId, failure));
            }
            callback.accept(failure);
        }

        void cancelTimer() {
            if (timer != null) {
                timer.cancel();
            }
        }
    }

    /** One connection and the requests that were sent on it. */
    private final class Link implements ConnectionHandler {
        final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
        final Connection connection = loop.connect(address, service, this);
        private String announcedClusterId = "";

        SentRequest sendRequest(
                Message body,
                long timeoutNanos,
                Consumer<Message> callback,
                long lateNanos,
                Consumer<Message> lateCallback) {
            if (!announcedClusterId.equals(clusterId)) {
                announcedClusterId = clusterId;
                connection.send(new ExpectCluster(clusterId));
            }
            long requestId = nextRequestId++;
            String requestName = body.getClass().getSimpleName();
            var request = new PendingRequest(this, requestId, callback, lateNanos, lateCallback);
            if (timeoutNanos != Long.MAX_VALUE) {
                request.timer = loop.schedule(timeoutNanos, () -> {
                    retireLink();
                    request.expire(new Failure(
                            ErrorCode.TIMEOUT,
                            "%s to address=%s had no response within %d ms"
                                    .formatted(requestName, address, timeoutNanos / 1_000_000)));
                });
            }
            pendingRequests.put(requestId, request);
            connection.send(new Request(requestId, body));
            return request;
        }

        @Override
        public void onMessage(Connection source, Message message) {
            if (message instanceof Response response) {
                completeRequest(response.requestId(), response.body());
            } else if (message instanceof Failure refusal) {
                failPendingRequests(
                        FINAL_REFUSALS.contains(refusal.code()) ? refusal.code() : ErrorCode.UNAVAILABLE,
                        "address=%s refused the connection: %s".formatted(address, refusal.message()));
            } else {
                message.release();
            }
        }

        @Override
        public void onClosed(Connection source) {
            failPendingRequests(ErrorCode.UNAVAILABLE, "no connection to address=" + address);
        }

        private void failPendingRequests(ErrorCode code, String cause) {
            retireLink();
            closeIfUnused();
            var failure = new Failure(code, cause);
            List.copyOf(pendingRequests.keySet()).forEach(requestId -> completeRequest(requestId, failure));
        }

        private void completeRequest(long requestId, Message result) {
            PendingRequest request = removeRequest(requestId);
            if (request == null) {
                result.release();
            } else {
                (request.late ? request.lateCallback : request.callback).accept(result);
            }
        }

        /** Returns null after a timeout or a close. */
        private @Nullable PendingRequest removeRequest(long requestId) {
            PendingRequest request = pendingRequests.remove(requestId);
            if (request != null) {
                request.cancelTimer();
                closeIfUnused();
            }
            return request;
        }

        private void retireLink() {
            if (equals(currentLink)) {
                currentLink = null;
            }
        }

        private void closeIfUnused() {
            if (pendingRequests.isEmpty() && !equals(currentLink) && links.remove(this)) {
                connection.close();
            }
        }
    }
}
