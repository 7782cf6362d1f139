package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.Message;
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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches requests to responses for one service at one address. It connects on demand and does not retry. Confined to its
 * event loop.
 */
public final class RequestChannel implements ConnectionHandler {
    private final EventLoop loop;
    private final Address address;
    private final Service service;
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private @Nullable Connection connection;
    private long nextRequestId;

    private record PendingRequest(Consumer<Message> callback, Timer timer) {}

    public RequestChannel(EventLoop loop, Address address, Service service) {
        this.loop = loop;
        this.address = address;
        this.service = service;
    }

    public Address getAddress() {
        return address;
    }

    /**
     * Sends {@code body}. Unless the channel is closed first, {@code callback} runs once, and owns the result. A lost
     * connection gives an {@code UNAVAILABLE} failure, and no response within {@code timeoutNanos} a {@code TIMEOUT}.
     */
    public void sendRequest(Message body, long timeoutNanos, Consumer<Message> callback) {
        if (connection == null) {
            connection = loop.connect(address, service, this);
        }
        long requestId = nextRequestId++;
        String requestName = body.getClass().getSimpleName();
        Timer timer = loop.schedule(timeoutNanos, () -> {
            pendingRequests.remove(requestId);
            if (pendingRequests.isEmpty()) {
                close(); // The connection may be dead without having been reset.
            }
            callback.accept(new Failure(
                    ErrorCode.TIMEOUT,
                    "%s to address=%s had no response within %d ms"
                            .formatted(requestName, address, timeoutNanos / 1_000_000)));
        });
        pendingRequests.put(requestId, new PendingRequest(callback, timer));
        connection.send(new Request(requestId, body));
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (message instanceof Failure refusal) {
            failRequests("address=%s refused the connection: %s".formatted(address, refusal.message()));
            return;
        }
        PendingRequest request =
                message instanceof Response response ? pendingRequests.remove(response.requestId()) : null;
        if (request == null) {
            message.release();
            return;
        }
        request.timer.cancel();
        request.callback.accept(((Response) message).body());
    }

    @Override
    public void onClosed(Connection source) {
        failRequests();
    }

    /** Drops the connection and fails the pending requests with {@code UNAVAILABLE}, before returning. */
    public void failRequests() {
        failRequests("no connection to address=" + address);
    }

    private void failRequests(String cause) {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        var failure = new Failure(ErrorCode.UNAVAILABLE, cause);
        for (long requestId : List.copyOf(pendingRequests.keySet())) {
            PendingRequest request = pendingRequests.remove(requestId); // Absent if a callback closed the channel.
            if (request != null) {
                request.timer.cancel();
                request.callback.accept(failure);
            }
        }
    }

    /** Drops the connection and the pending requests, whose callbacks never run. A later request reconnects. */
    public void close() {
        pendingRequests.values().forEach(request -> request.timer.cancel());
        pendingRequests.clear();
        failRequests();
    }
}
