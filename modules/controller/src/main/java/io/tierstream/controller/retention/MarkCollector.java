package io.tierstream.controller.retention;

import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.protocol.message.RetentionMessage.DeleteLineageMarks;
import io.tierstream.protocol.message.RetentionMessage.ListMarkedStreams;
import io.tierstream.protocol.message.RetentionMessage.MarkedStreams;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Deletes the lineage marks whose upload finished after the deletion of their stream. Confined to its event loop. */
public final class MarkCollector {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PASS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PAGE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final StreamCatalog catalog;
    private final ContainerClient containers;
    private boolean closed;

    public MarkCollector(EventLoop loop, StreamCatalog catalog, ContainerClient containers) {
        this.loop = loop;
        this.catalog = catalog;
        this.containers = containers;
        scheduleNextPass();
    }

    public void close() {
        closed = true;
    }

    private void scheduleNextPass() {
        loop.schedule(PASS_PAUSE_NANOS, () -> collectPage(null));
    }

    private void collectPage(@Nullable Long afterStreamId) {
        if (closed) {
            return;
        }
        if (!catalog.mayHaveDeletedStreams()) {
            scheduleNextPass();
            return;
        }
        containers.sendRequest(0, new ListMarkedStreams(afterStreamId), REQUEST_TIMEOUT_NANOS, result -> {
            if (result instanceof MarkedStreams(List<Long> streamIds) && !streamIds.isEmpty()) {
                streamIds.stream()
                        .filter(catalog::isDeleted)
                        .forEach(streamId -> containers.sendRequest(
                                0,
                                new DeleteLineageMarks(streamId, 0, Long.MAX_VALUE),
                                REQUEST_TIMEOUT_NANOS,
                                _ -> {}));
                loop.schedule(PAGE_PAUSE_NANOS, () -> collectPage(streamIds.getLast()));
            } else {
                scheduleNextPass();
            }
        });
    }
}
