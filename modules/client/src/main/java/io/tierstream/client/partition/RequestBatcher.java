package io.tierstream.client.partition;

import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Combines the items that one loop iteration has for the same stream and container into one request. */
final class RequestBatcher<I, R> {
    private static final long MAX_REQUEST_BYTES = 2 << 20;

    private final EventLoop loop;
    private final Sender<I, R> sender;
    private final Map<Destination, Request> openRequests = new LinkedHashMap<>();

    /** Sends a request, whose results are in the order of its items. */
    interface Sender<I, R> {
        CompletableFuture<List<R>> sendItems(long streamId, int containerId, List<I> items);
    }

    private record Destination(long streamId, int containerId) {}

    private final class Request {
        final List<I> items = new ArrayList<>();
        final List<CompletableFuture<R>> results = new ArrayList<>();
        long byteCount;
    }

    RequestBatcher(EventLoop loop, Sender<I, R> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** Queues an item. The items of one destination are first sent in the order of these calls. */
    CompletableFuture<R> addItem(long streamId, int containerId, I item, int itemBytes) {
        if (openRequests.isEmpty()) {
            loop.execute(this::sendOpenRequests);
        }
        var destination = new Destination(streamId, containerId);
        Request request = openRequests.computeIfAbsent(destination, unused -> new Request());
        var result = new CompletableFuture<R>();
        request.items.add(item);
        request.results.add(result);
        request.byteCount += itemBytes;
        if (request.byteCount >= MAX_REQUEST_BYTES) {
            openRequests.remove(destination);
            sendRequest(destination, request);
        }
        return result;
    }

    private void sendOpenRequests() {
        openRequests.forEach(this::sendRequest);
        openRequests.clear();
    }

    private void sendRequest(Destination destination, Request request) {
        Futures.handleOutcome(
                loop,
                sender.sendItems(destination.streamId, destination.containerId, request.items),
                results -> {
                    for (int index = 0; index < results.size(); index++) {
                        request.results.get(index).complete(results.get(index));
                    }
                },
                error -> request.results.forEach(result -> result.completeExceptionally(error)));
    }
}
