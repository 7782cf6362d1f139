package io.tierstream.protocolserver.security;

import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.Groups;
import io.tierstream.protocol.message.GroupMessage.ListGroups;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Stands between an authenticated client and a service: the service sees it as the connection, and the transport as the
 * handler. It applies {@link AccessRules} to the input, and removes from the output what the client may not see. Confined
 * to the connection's loop.
 */
final class AccessGuard implements Connection, ConnectionHandler {
    private static final int MAX_PENDING_REQUESTS = 1 << 15;

    private final EventLoop loop;
    private final Connection connection;
    private final TokenInfo token;
    private final AccessControl accessControl;
    private final Map<Long, Message> pendingRequests = new HashMap<>();
    private final Deque<Message> heldMessages = new ArrayDeque<>(0);
    private final ConnectionHandler service;
    private final Authorizer authorizer;
    private boolean ready;
    private boolean closed;

    AccessGuard(
            EventLoop loop,
            Connection connection,
            TokenInfo token,
            AccessControl accessControl,
            Function<Connection, ConnectionHandler> acceptor) {
        this.loop = loop;
        this.connection = connection;
        this.token = token;
        this.accessControl = accessControl;
        accessControl.addGuard(this);
        this.service = acceptor.apply(this);
        StreamResolver resolver = service instanceof StreamResolver streamResolver ? streamResolver : null;
        this.authorizer = new Authorizer(token, accessControl.getSliceSigner(), resolver);
        if (resolver == null) {
            ready = true;
        } else {
            resolver.runWhenReady(this::releaseHeldMessages);
        }
    }

    long getTokenId() {
        return token.tokenId();
    }

    /** Ends the connection of a revoked token, unless it awaits the result of that revocation. Safe on any thread. */
    void revokeAccess() {
        loop.execute(() -> {
            if (!isRevokingItself()) {
                refuseConnection(AccessControl.createInvalidTokenException(token.tokenId()));
            }
        });
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (closed) {
            message.release();
        } else if (!ready) {
            heldMessages.addLast(message);
            connection.setReadPaused(true);
        } else if (message instanceof Request request) {
            forwardRequest(request);
        } else {
            Message authorized;
            try {
                checkAccess();
                authorized = AccessRules.authorizeMessage(message, authorizer);
            } catch (TierstreamException exception) {
                message.release();
                refuseConnection(exception);
                return;
            }
            service.onMessage(this, authorized);
        }
    }

    @Override
    public void onClosed(Connection source) {
        if (!closed) {
            close();
            service.onClosed(this);
        }
    }

    @Override
    public void send(Message message) {
        if (closed) {
            message.release();
            return;
        }
        try {
            if (message instanceof Response && accessControl.isRevoked(token.tokenId()) && isRevokingItself()) {
                revokeAccess(); // Takes effect if this is the revocation's response.
            } else {
                checkAccess();
            }
            if (message instanceof Response response && response.body() instanceof SegmentTails result) {
                CompletableFuture<?>[] checks = result.tails().stream()
                        .map(tail -> authorizer.checkDescribedSegment(tail.segmentId()))
                        .toArray(CompletableFuture<?>[]::new);
                pendingRequests.remove(response.requestId());
                sendWhenChecked(CompletableFuture.allOf(checks).thenApply(checked -> message));
            } else if (message instanceof Response response) {
                sendResponse(response);
            } else if (message instanceof TieredSlices tiered) {
                authorizer.forgetSubscription(tiered.segmentId());
                sendWhenChecked(authorizer
                        .checkDescribedSegment(tiered.segmentId())
                        .thenApply(name -> new TieredSlices(
                                tiered.segmentId(),
                                authorizer.signSlices(name, tiered.slices()),
                                tiered.startMicros())));
            } else if (message instanceof SegmentEnd end) {
                authorizer.forgetSubscription(end.segmentId());
                sendWhenChecked(
                        authorizer.checkDescribedSegment(end.segmentId()).thenApply(name -> message));
            } else {
                authorizer.recheckSubscriptions();
                connection.send(message);
            }
        } catch (TierstreamException exception) {
            message.release();
            refuseConnection(exception);
        }
    }

    @Override
    public String getPrincipal() {
        return token.principal();
    }

    @Override
    public boolean hasRight(Right right, String streamName) {
        return token.allows(right, streamName);
    }

    @Override
    public boolean isInProcess() {
        return connection.isInProcess();
    }

    @Override
    public boolean isOnSameHost() {
        return connection.isOnSameHost();
    }

    @Override
    public long getQueuedBytes() {
        return connection.getQueuedBytes();
    }

    @Override
    public void setReadPaused(boolean paused) {
        connection.setReadPaused(paused);
    }

    @Override
    public void close() {
        closed = true;
        accessControl.removeGuard(this);
        heldMessages.forEach(Message::release);
        heldMessages.clear();
        connection.close();
    }

    private void checkAccess() {
        if (accessControl.isRevoked(token.tokenId())) {
            throw AccessControl.createInvalidTokenException(token.tokenId());
        }
        accessControl.checkLease();
    }

    private boolean isRevokingItself() {
        return pendingRequests.containsValue(new RevokeToken(token.tokenId()));
    }

    private void releaseHeldMessages() {
        ready = true;
        connection.setReadPaused(false);
        while (!heldMessages.isEmpty()) {
            onMessage(connection, heldMessages.removeFirst());
        }
    }

    private void forwardRequest(Request request) {
        Message body;
        try {
            checkAccess();
            body = AccessRules.authorizeMessage(request.body(), authorizer);
            if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
                throw new TierstreamException(
                        ErrorCode.THROTTLED,
                        "a connection is limited to %d pending requests".formatted(MAX_PENDING_REQUESTS));
            }
            if (pendingRequests.putIfAbsent(request.requestId(), body) != null) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT, "requestId=%d is already pending".formatted(request.requestId()));
            }
        } catch (TierstreamException exception) {
            request.release();
            connection.send(new Response(request.requestId(), Failure.of(exception)));
            return;
        }
        service.onMessage(this, new Request(request.requestId(), body));
    }

    /** Sends at once unless a segment must be loaded. The message ends its subscription or request, so it may be late. */
    private void sendWhenChecked(CompletableFuture<Message> checkedMessage) {
        checkedMessage.whenComplete((message, error) -> {
            if (error == null) {
                connection.send(message);
            } else if (error.getCause() instanceof TierstreamException cause) {
                refuseConnection(cause);
            } else {
                refuseConnection(new TierstreamException(ErrorCode.UNAVAILABLE, "cannot load a segment: " + error));
            }
        });
    }

    private void sendResponse(Response response) {
        long requestId = response.requestId();
        Message request = pendingRequests.remove(requestId);
        Message result = response.body();
        if (result instanceof Streams page && !page.streams().isEmpty()) {
            List<StreamInfo> visible = page.streams().stream()
                    .filter(stream -> authorizer.isVisible(stream.name()))
                    .toList();
            if (visible.isEmpty()) { // An empty page would end the listing.
                String lastName = page.streams().get(page.streams().size() - 1).name();
                loop.execute(() -> onMessage(connection, new Request(requestId, new ListStreams(lastName))));
                return;
            }
            result = new Streams(visible);
        } else if (result instanceof Groups groups && request instanceof ListGroups list) {
            result = new Groups(groups.generation(), selectVisibleGroups(list.streamId(), groups.groups()));
        } else if (result instanceof TableMessage) {
            result = TableRules.filterResult(result, token);
        } else if (result instanceof SegmentTails tails) { // A segment in the index was unknown to the request's check.
            tails.tails().forEach(tail -> authorizer.checkSegment(Right.READ, tail.segmentId()));
        }
        connection.send(new Response(requestId, result));
    }

    private List<GroupSummary> selectVisibleGroups(long streamId, List<GroupSummary> groups) {
        List<GroupSummary> visible = new ArrayList<>();
        for (GroupSummary group : groups) {
            String name = authorizer.findVisibleGroupName(streamId, group.name());
            if (name != null) {
                visible.add(new GroupSummary(name, group.memberCount()));
            }
        }
        visible.sort(Comparator.comparing(GroupSummary::name));
        return visible;
    }

    /** Tells the service in a later task, because it may be in a call to {@link #send}. */
    private void refuseConnection(TierstreamException cause) {
        if (!closed) {
            connection.send(Failure.of(cause));
            close();
            loop.execute(() -> service.onClosed(this));
        }
    }
}
