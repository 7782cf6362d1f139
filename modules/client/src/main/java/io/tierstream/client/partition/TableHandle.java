package io.tierstream.client.partition;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.TableUpdated;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Updates one table in order, on the condition that nobody else has since it was opened. Consecutive updates of one client
 * that wait for a running one are combined. After any failure every later update fails too, and the user opens the table again. Confined to its
 * event loop.
 */
public final class TableHandle {
    private final int containerId;
    private final String name;
    private final Deque<Update> waitingUpdates = new ArrayDeque<>(1);
    private ClusterClient cluster;
    private Duration timeToLive;
    private @Nullable UpdateFailure failure;
    private long version;
    private boolean updating;

    /** Changes that are sent through {@code cluster}, whose token has the rights for them. */
    private record Update(ClusterClient cluster, Map<String, TableEntry> entries, CompletableFuture<Void> result) {}

    private record UpdateFailure(ClusterClient cluster, TierstreamException error) {
        /** Returns {@code error}, or a retryable error if it concerns the token of a client other than {@code requester}. */
        TierstreamException getErrorFor(ClusterClient requester) {
            boolean isTokenError =
                    error.getCode() == ErrorCode.UNAUTHENTICATED || error.getCode() == ErrorCode.PERMISSION_DENIED;
            return isTokenError && !requester.equals(cluster)
                    ? new TierstreamException(
                            ErrorCode.UNAVAILABLE, "an earlier update of the table with another token was refused")
                    : error;
        }
    }

    /** Creates the handle of a table that {@link #fetchTable} has returned with {@code version}. */
    public TableHandle(ClusterClient cluster, int containerId, String name, long version, Duration timeToLive) {
        this.cluster = cluster;
        this.containerId = containerId;
        this.name = name;
        this.version = version;
        this.timeToLive = timeToLive;
    }

    public static CompletableFuture<Table> fetchTable(ClusterClient cluster, int containerId, String name) {
        return cluster.callContainer(containerId, new GetTable(name), Table.class);
    }

    /** Reads the table, including the updates of others. The version that this handle expects does not change. */
    public CompletableFuture<Table> fetchLatest() {
        return fetchTable(cluster, containerId, name);
    }

    /** Returns true if somebody else has updated the table, unless an update of this handle is about to tell. */
    public CompletableFuture<Boolean> detectForeignUpdate() {
        long startVersion = version;
        return fetchLatest().thenApply(table -> !updating && version == startVersion && table.version() != version);
    }

    /** Applies from the next update on. */
    public void setTimeToLive(Duration newTimeToLive) {
        timeToLive = newTimeToLive;
    }

    /** Sends later updates through another client of the same loop. */
    public void setCluster(ClusterClient newCluster) {
        cluster = newCluster;
    }

    /** Returns a future that completes when {@code entries}, which are not empty, and all earlier ones are durable. */
    public CompletableFuture<Void> updateEntries(List<TableEntry> entries) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure.getErrorFor(cluster));
        }
        if (waitingUpdates.isEmpty() || !waitingUpdates.getLast().cluster.equals(cluster)) {
            waitingUpdates.add(new Update(cluster, new LinkedHashMap<>(), new CompletableFuture<>()));
        }
        Update update = waitingUpdates.getLast();
        entries.forEach(entry -> update.entries.put(entry.key(), entry));
        sendWaitingEntries();
        return update.result;
    }

    private void sendWaitingEntries() {
        if (updating || waitingUpdates.isEmpty()) {
            return;
        }
        updating = true;
        Update update = waitingUpdates.remove();
        var request = new UpdateTable(name, version, timeToLive.toMillis(), List.copyOf(update.entries.values()));
        Futures.handleOutcome(
                cluster.getLoop(),
                update.cluster.callContainer(containerId, request, TableUpdated.class),
                updated -> {
                    version = updated.version();
                    updating = false;
                    sendWaitingEntries();
                    update.result.complete(null);
                },
                error -> {
                    var updateFailure = new UpdateFailure(update.cluster, error);
                    failure = updateFailure;
                    waitingUpdates.forEach(waiting ->
                            waiting.result.completeExceptionally(updateFailure.getErrorFor(waiting.cluster)));
                    update.result.completeExceptionally(error);
                });
    }
}
