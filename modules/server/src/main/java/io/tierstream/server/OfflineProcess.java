package io.tierstream.server;

import io.netty.util.internal.PlatformDependent;
import io.tierstream.client.Event;
import io.tierstream.journal.disk.ReadOnlyDisk;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.text.EventPrinter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs an {@link OfflineAssembly} on real threads, files and S3. */
public final class OfflineProcess {
    /** These replace a node's own values, so that only the settings of the object store are required. No address is contacted. */
    private static final List<String> FIXED_SETTINGS = List.of(
            "node.id=1",
            "node.roles=store",
            "controller.voters=2@127.0.0.1:1:2",
            "data.directory=.",
            "security.enabled=false");

    private OfflineProcess() {}

    /** Like {@link NodeConfig#load}, for a process that is no node. */
    public static NodeConfig loadConfig(@Nullable Path file, Map<String, String> environment, List<String> overrides) {
        return NodeConfig.load(
                file,
                environment,
                Stream.concat(overrides.stream(), FIXED_SETTINGS.stream()).toList());
    }

    /**
     * Tiers the journals of the data directories {@code paths}, and returns when all have ended.
     *
     * @param output receives a JSON line for each event that cannot enter the bucket
     * @throws TierstreamException when a directory or the bucket cannot be used
     */
    public static List<TieringResult> tierJournals(NodeConfig config, List<Path> paths, OutputStream output)
            throws IOException {
        var printer = new EventPrinter(output, EventPrinter.Format.JSON);
        var result = new CompletableFuture<List<TieringResult>>();
        try (var resources = new ResourceStack()) {
            Map<String, ReadOnlyDisk> disksByName = openJournals(paths, resources);
            ExecutorService workers = resources.addResource(Executors.newFixedThreadPool(
                    config.getValue(Settings.TIERING_WORKER_COUNT),
                    Thread.ofPlatform()
                            .name("tiering-", 0)
                            .daemon()
                            .uncaughtExceptionHandler((_, error) -> result.completeExceptionally(error))
                            .factory()));
            var runtime = new NettyRuntime(result::completeExceptionally);
            ObjectStore objectStore = NodeProcess.openBuckets(config, resources, runtime.getProblemRegistry());
            resources.addResource(runtime);
            long memoryBytes = Math.min(config.getValue(Settings.MEMORY_BUDGET), PlatformDependent.maxDirectMemory());
            var _ = OfflineAssembly.tierJournals(
                            runtime.createLoop("tier-journals"),
                            disksByName,
                            objectStore,
                            workers,
                            StoreConfig.createDefault(memoryBytes / 2),
                            (streamName, event) -> printEvent(printer, streamName, event))
                    .thenApply(result::complete)
                    .exceptionally(result::completeExceptionally);
            return result.join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof TierstreamException expected) {
                throw expected;
            }
            throw exception;
        } finally {
            printer.flush();
        }
    }

    private static Map<String, ReadOnlyDisk> openJournals(List<Path> paths, ResourceStack resources)
            throws IOException {
        Set<Path> realPaths = new TreeSet<>();
        for (Path path : paths) {
            if (!Files.isDirectory(path)) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT, "directory=%s does not exist".formatted(path));
            }
            realPaths.add(path.toRealPath());
        }
        Map<String, ReadOnlyDisk> disksByName = new TreeMap<>();
        for (Path path : realPaths) {
            resources
                    .addResource(StoppedDirectory.open(path))
                    .findJournalPath()
                    .ifPresent(journal ->
                            disksByName.put(path.toString(), resources.addResource(new ReadOnlyDisk(journal))));
        }
        return disksByName;
    }

    private static void printEvent(EventPrinter printer, @Nullable String streamName, Event event) {
        try {
            printer.printStreamEvent(streamName, event);
        } catch (IOException exception) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "cannot print an event: " + exception.getMessage(), exception);
        }
    }
}
