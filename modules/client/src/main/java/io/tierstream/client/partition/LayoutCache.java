package io.tierstream.client.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The latest known layouts by stream name. A cached layout is returned at once and refreshed in the background, so that
 * a controller outage delays no append. A stale one is safe, since sealed segments name their successors. Confined to
 * its event loop.
 */
public final class LayoutCache {
    /** See {@link #getFreshLayout}. */
    public static final long MAX_FRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ENTRY_COUNT = 10_000;

    private final ClusterClient cluster;
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    /** The entries with a request, oldest first. */
    private final Set<Entry> pendingEntries = new LinkedHashSet<>();

    private static final class Entry {
        @Nullable
        Layout layout;

        @Nullable
        CompletableFuture<Layout> request;

        long answerNanos;

        /** When the last request began, and the one that returned {@code layout}. */
        long requestNanos;

        long layoutRequestNanos;

        /** Whether the last request has failed or been slow. */
        boolean delayed;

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

    /**
     * Like {@link #getLayout}, but waits briefly if the cached layout is older than {@link #MAX_FRESH_AGE_NANOS}, and then fails with
     * {@code TIMEOUT}. While the controller does not answer, only the first calls wait, of whichever streams.
     */
    public CompletableFuture<Layout> getFreshLayout(String name) {
        Entry entry = entries.get(name);
        long nowNanos = cluster.getLoop().getNanos();
        boolean delayed = (entry != null && entry.delayed)
                || (!pendingEntries.isEmpty()
                        && nowNanos - pendingEntries.iterator().next().requestNanos >= REFRESH_INTERVAL_NANOS);
        if (entry != null
                && entry.layout != null
                && (delayed || nowNanos - entry.layoutRequestNanos < MAX_FRESH_AGE_NANOS)) {
            return getLayout(name);
        }
        CompletableFuture<Layout> result = fetchLayout(name).copy();
        Timer timer = cluster.getLoop()
                .schedule(
                        delayed ? 0 : REFRESH_INTERVAL_NANOS,
                        () -> result.completeExceptionally(new TierstreamException(
                                ErrorCode.TIMEOUT,
                                "the controller has not sent the layout of stream='%s'".formatted(name))));
        return result.whenComplete((layout, error) -> timer.cancel());
    }

    /** Asks the controller, unless a request is already running. */
    public CompletableFuture<Layout> fetchLayout(String name) {
        Entry entry = entries.computeIfAbsent(name, unused -> new Entry());
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.remove(entries.keySet().iterator().next());
        }
        if (entry.request == null) {
            entry.requestNanos = cluster.getLoop().getNanos();
            pendingEntries.add(entry);
            entry.request = cluster.fetchLayout(name, false)
                    .thenCompose(answer -> confirmIfOlder(answer, entry))
                    .whenComplete((layout, error) -> {
                        entry.request = null;
                        pendingEntries.remove(entry);
                        entry.awaitingQuorum = false;
                        entry.answerNanos = cluster.getLoop().getNanos();
                        entry.delayed =
                                error != null || entry.answerNanos - entry.requestNanos >= REFRESH_INTERVAL_NANOS;
                        if (error == null) {
                            entry.layout = layout;
                            entry.layoutRequestNanos = entry.requestNanos;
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
