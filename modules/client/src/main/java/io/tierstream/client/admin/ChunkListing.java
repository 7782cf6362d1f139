package io.tierstream.client.admin;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Collects the pages of one container's chunk list. It starts again after a compaction, so no event is listed twice. */
final class ChunkListing {
    private final ClusterClient cluster;
    private final int containerId;
    private final ListChunks query;
    private final Consumer<List<String>> pageListener;
    private final Set<String> urls = new HashSet<>();
    private long compactionCount;

    ChunkListing(ClusterClient cluster, int containerId, ListChunks query, Consumer<List<String>> pageListener) {
        this.cluster = cluster;
        this.containerId = containerId;
        this.query = query;
        this.pageListener = pageListener;
    }

    CompletableFuture<Set<String>> collectUrls() {
        urls.clear();
        return collectPages(ChunkCursor.START);
    }

    private CompletableFuture<Set<String>> collectPages(ChunkCursor cursor) {
        var request = new ListChunks(query.streamId(), query.range(), query.fromMicros(), query.toMicros(), cursor);
        return cluster.callContainer(containerId, request, ChunkUrls.class).thenCompose(page -> {
            if (!cursor.equals(ChunkCursor.START) && page.compactionCount() != compactionCount) {
                return collectUrls();
            }
            compactionCount = page.compactionCount();
            pageListener.accept(page.urls());
            urls.addAll(page.urls());
            return page.nextCursor() == null
                    ? CompletableFuture.completedFuture(urls)
                    : collectPages(page.nextCursor());
        });
    }
}
