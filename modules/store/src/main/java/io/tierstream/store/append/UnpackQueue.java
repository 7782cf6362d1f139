package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds requests with packed values until they are unpacked, which a busy loop leaves to its side thread. They are then appended
 * in arrival order, as if the network had delayed them. Confined to the container's loop.
 */
final class UnpackQueue {
    /** A group of this plain size starts without waiting for the end of the loop's input, and fits in a core's cache. */
    private static final int FULL_GROUP_BYTES = 256 << 10;

    /** A connection is paused after a request that finds this many plain bytes queued. */
    private static final int MAX_QUEUED_BYTES = 2 << 20;

    private final EventLoop loop;
    private final AppendService service;
    private final DictionaryTable dictionaries;
    private final Deque<StartedGroup> startedGroups = new ArrayDeque<>();
    private final List<AppendConnection> pausedConnections = new ArrayList<>();
    private final Runnable startTask = this::startOpenGroup;
    private @Nullable RequestGroup openGroup;
    private int lastPackedBytes;
    private long queuedBytes;
    private boolean closed;

    private record StartedGroup(RequestGroup group, CompletableFuture<Void> unpacking) {}

    UnpackQueue(EventLoop loop, AppendService service, DictionaryTable dictionaries) {
        this.loop = loop;
        this.service = service;
        this.dictionaries = dictionaries;
    }

    /** Queues a copy of a validated request, as {@link RequestGroup#addRequest} does. */
    void addRequest(AppendConnection connection, ByteBuf request, int growthBytes, long arrivalNanos) {
        if (openGroup == null) {
            openGroup = new RequestGroup(
                    loop.getAllocator(),
                    Math.max(request.readableBytes(), Math.min(2 * lastPackedBytes, FULL_GROUP_BYTES)));
            loop.execute(startTask);
        }
        openGroup.addRequest(connection, request, growthBytes, arrivalNanos, dictionaries);
        connection.addQueuedRequest();
        if (queuedBytes > MAX_QUEUED_BYTES) {
            connection.setQueueFull(true);
            pausedConnections.add(connection);
        }
        queuedBytes += request.readableBytes() + growthBytes;
        if (openGroup.getPlainBytes() >= FULL_GROUP_BYTES) {
            startOpenGroup();
        }
    }

    /** Drops the queued requests. Their buffers are released once they are unpacked. */
    void close() {
        closed = true;
        pausedConnections.clear();
    }

    private void startOpenGroup() {
        RequestGroup group = openGroup;
        if (group == null) {
            return;
        }
        openGroup = null;
        lastPackedBytes = group.getPackedBytes();
        group.allocateOutput();
        Executor sideThread = loop.findSideThread();
        var unpacking =
                CompletableFuture.runAsync(group::unpackBatches, sideThread == null ? Runnable::run : sideThread);
        startedGroups.add(new StartedGroup(group, unpacking));
        if (!unpacking.isDone()) {
            var _ = unpacking.whenComplete((_, _) -> loop.execute(this::appendUnpackedGroups));
        }
        appendUnpackedGroups();
    }

    private void appendUnpackedGroups() {
        while (!startedGroups.isEmpty() && startedGroups.element().unpacking.isDone()) {
            StartedGroup started = startedGroups.remove();
            started.unpacking.join(); // A defect of the side thread is thrown on the loop.
            queuedBytes -= started.group.getPlainBytes();
            if (!closed) {
                started.group.appendRequests(service);
            }
            started.group.release();
        }
        if (queuedBytes <= MAX_QUEUED_BYTES / 2) {
            pausedConnections.forEach(connection -> connection.setQueueFull(false));
            pausedConnections.clear();
        }
    }
}
