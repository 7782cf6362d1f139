package io.tierstream.client.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The latest known layouts by stream name. A cached layout is returned at once and refreshed in the background, so that
 * a controller outage delays no append. A stale one is safe, since sealed segments name their successors. Confined to
 * its event loop.
 */
public final class LayoutCache {
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ENTRY_COUNT = 10_000;

    private final ClusterClient cluster;
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private static final class Entry {
        @Nullable
        Layout layout;

        @Nullable
        CompletableFuture<Layout> request;

        long answerNanos;

        /** Whether {@code request} has had an answer that is older than {@code layout}. */
        boolean awaitingQuorum;
    }

    public LayoutCache(ClusterClient cluster) {
        this.cluster = cluster;
    }

    public CompletableFuture<Layout> getLayout(String name) {
        Entry entry = entries.get(name);
        if (entry == null || entry.layout == null) {
            return fetchLayout(name);
        }
        Layout layout = entry.layout;
        if (cluster.getLoop().getNanos() - entry.answerNanos > REFRESH_INTERVAL_NANOS) {
            fetchLayout(name);
        }
        return completedFuture(layout);
    }

    /** Like {@link #getLayout}, but waits briefly for the controller's answer before it settles for a cached layout. */
    public CompletableFuture<Layout> getRecentLayout(String name) {
        Entry cached = entries.get(name);
        if (cached != null && cached.awaitingQuorum) {
            return getLayout(name);
        }
        CompletableFuture<Layout> result = fetchLayout(name).exceptionallyCompose(error -> {
            // The request can be that of an earlier caller, and time out before the timer below.
            Entry entry = entries.get(name);
            return entry != null
                            && entry.layout != null
                            && Failures.unwrapError(error).isRetryable()
                    ? completedFuture(entry.layout)
                    : CompletableFuture.failedFuture(error);
        });
        Timer timer = cluster.getLoop()
                .schedule(REFRESH_INTERVAL_NANOS, () -> getLayout(name).thenAccept(result::complete));
        return result.whenComplete((layout, error) -> timer.cancel());
    }

    /** Asks the controller, unless a request is already running. */
    public CompletableFuture<Layout> fetchLayout(String name) {
        Entry entry = entries.computeIfAbsent(name, unused -> new Entry());
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.remove(entries.keySet().iterator().next());
        }
        if (entry.request == null) {
            entry.request = cluster.fetchLayout(name, false)
                    .thenCompose(answer -> confirmIfOlder(answer, entry))
                    .whenComplete((layout, error) -> {
                        entry.request = null;
                        entry.awaitingQuorum = false;
                        entry.answerNanos = cluster.getLoop().getNanos();
                        if (error == null) {
                            entry.layout = layout;
                        } else if (!Failures.unwrapError(error).isRetryable()) {
                            entries.remove(name, entry);
                        }
                    });
        }
        return entry.request;
    }

    /** A lagging voter can answer with an older layout than that of {@code entry}. Only a quorum's answer may replace it with one. */
    private CompletableFuture<Layout> confirmIfOlder(Layout answer, Entry entry) {
        entry.awaitingQuorum = entry.layout != null && ControllerClient.LAYOUT_ORDER.compare(answer, entry.layout) < 0;
        return entry.awaitingQuorum
                ? cluster.fetchCurrentLayout(answer.stream().name(), false)
                : completedFuture(answer);
    }

    public void removeLayout(String name) {
        entries.remove(name);
    }
}
