package io.tierstream.server;

import io.tierstream.client.Event;
import io.tierstream.client.reader.BlockDecoder;
import io.tierstream.journal.replica.StoppedLog;
import io.tierstream.journal.replica.StoppedReplica;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.offline.ForkExport;
import io.tierstream.store.offline.JournalTiering;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Wires the offline tiering of journals together, without I/O of its own, so that the command and the simulator run the same. */
public final class OfflineAssembly {
    private OfflineAssembly() {}

    /**
     * Runs {@link JournalTiering} on the journals of stopped nodes. It may be called from any thread.
     *
     * @param printer receives on {@code loop} each event that cannot enter the bucket, with its stream's name if that is known
     */
    public static CompletableFuture<List<TieringResult>> tierJournals(
            EventLoop loop,
            Map<String, ? extends Disk> disksByName,
            ObjectStore objectStore,
            Executor workers,
            StoreConfig config,
            BiConsumer<@Nullable String, Event> printer) {
        var environment = new JournalTiering.Environment(
                loop,
                objectStore,
                workers,
                config,
                (streamName, block) ->
                        BlockDecoder.decodeEvents(block).forEach(event -> printer.accept(streamName, event)));
        var result = new CompletableFuture<List<TieringResult>>();
        Consumer<String> onDiskFailure =
                cause -> result.completeExceptionally(new TierstreamException(ErrorCode.UNAVAILABLE, cause));
        loop.execute(() -> Tasks.handleOutcome(
                loop,
                Tasks.mapInParallel(
                                List.copyOf(disksByName.entrySet()),
                                disk -> StoppedReplica.open(loop, disk.getKey(), disk.getValue(), onDiskFailure))
                        .thenCompose(replicas -> tierReplicas(environment, replicas)),
                result::complete,
                result::completeExceptionally));
        return result;
    }

    private static CompletableFuture<List<TieringResult>> tierReplicas(
            JournalTiering.Environment environment, List<StoppedReplica> replicas) {
        String clusterId = findClusterId(replicas);
        return StoppedLog.findFork(replicas)
                .map(fork -> ForkExport.exportLogs(environment, StoppedLog.splitByOwner(replicas), fork))
                .orElseGet(() -> JournalTiering.tierLogs(environment, clusterId, StoppedLog.mergeReplicas(replicas)));
    }

    private static String findClusterId(List<StoppedReplica> replicas) {
        Map<String, String> namesByClusterId = new TreeMap<>();
        replicas.forEach(replica -> namesByClusterId.put(replica.getClusterId(), replica.getName()));
        namesByClusterId.remove("");
        if (namesByClusterId.size() != 1) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    namesByClusterId.isEmpty()
                            ? "the journals of all directories are absent, empty, or have no intact manifest file"
                            : "the directories must be of one cluster, but have these cluster ids: "
                                    + namesByClusterId);
        }
        return namesByClusterId.keySet().iterator().next();
    }
}
