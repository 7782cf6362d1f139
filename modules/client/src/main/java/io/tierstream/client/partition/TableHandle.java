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
    private final Deque<Update> waitingUpdates = new ArrayDeque<>(1);
    private ClusterClient cluster;
    private String name;
    private Duration timeToLive;
    private @Nullable UpdateFailure failure;
    private long version;
    private boolean updating;

    /** This many of the first waiting updates were too large together, and are sent one at a time. */
    private int separateUpdateCount;

    /** Changes that are sent through {@code cluster}, whose token has the rights for them, and knows the table as {@code name}. */
    private record Update(
            ClusterClient cluster, String name, List<TableEntry> entries, CompletableFuture<Void> result) {}

    private record UpdateFailure(ClusterClient cluster, TierstreamException error) {
        /** Returns {@code error}, or a retryable error if it concerns the update's size, or a token other than {@code requester}'s. */
        TierstreamException getErrorFor(ClusterClient requester) {
            if (error.getCode() == ErrorCode.EVENT_TOO_LARGE) {
                return new TierstreamException(
                        ErrorCode.UNAVAILABLE, "an earlier update of the table was refused for its size");
            }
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

    /** Returns the version after the last completed update. A container never repeats one. */
    public long getVersion() {
        return version;
    }

    /** Applies from the next update on. */
    public void setTimeToLive(Duration newTimeToLive) {
        timeToLive = newTimeToLive;
    }

    /** Sends later updates through another client of the same loop. */
    public void setCluster(ClusterClient newCluster) {
        cluster = newCluster;
    }

    /** Sends later updates through a client that knows the same table as {@code newName}. */
    public void setCluster(ClusterClient newCluster, String newName) {
        cluster = newCluster;
        name = newName;
    }

    /** Returns a future that completes when {@code entries}, which are not empty, and all earlier ones are durable. */
    public CompletableFuture<Void> updateEntries(List<TableEntry> entries) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure.getErrorFor(cluster));
        }
        var update = new Update(cluster, name, List.copyOf(entries), new CompletableFuture<>());
        waitingUpdates.add(update);
        sendWaitingEntries();
        return update.result;
    }

    private void sendWaitingEntries() {
        if (updating || waitingUpdates.isEmpty()) {
            return;
        }
        updating = true;
        ClusterClient sender = waitingUpdates.getFirst().cluster;
        Deque<Update> updates = new ArrayDeque<>(1);
        do {
            updates.add(waitingUpdates.remove());
        } while (separateUpdateCount == 0
                && !waitingUpdates.isEmpty()
                && waitingUpdates.getFirst().cluster.equals(sender));
        separateUpdateCount = Math.max(0, separateUpdateCount - 1);
        Map<String, TableEntry> entries = new LinkedHashMap<>();
        updates.forEach(update -> update.entries.forEach(entry -> entries.put(entry.key(), entry)));
        var request =
                new UpdateTable(updates.getFirst().name, version, timeToLive.toMillis(), List.copyOf(entries.values()));
        Futures.handleOutcome(
                cluster.getLoop(),
                sender.callContainer(containerId, request, TableUpdated.class),
                updated -> {
                    version = updated.version();
                    updating = false;
                    sendWaitingEntries();
                    updates.forEach(update -> update.result.complete(null));
                },
                error -> {
                    if (error.getCode() == ErrorCode.EVENT_TOO_LARGE && updates.size() > 1) {
                        updates.descendingIterator().forEachRemaining(waitingUpdates::addFirst);
                        separateUpdateCount = updates.size();
                        updating = false;
                        sendWaitingEntries();
                        return;
                    }
                    var updateFailure = new UpdateFailure(sender, error);
                    failure = updateFailure;
                    updates.forEach(update -> update.result.completeExceptionally(error));
                    waitingUpdates.forEach(waiting ->
                            waiting.result.completeExceptionally(updateFailure.getErrorFor(waiting.cluster)));
                });
    }
}
