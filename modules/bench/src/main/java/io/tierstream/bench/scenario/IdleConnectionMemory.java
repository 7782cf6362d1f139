package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.LiveHeap;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Measures what local nodes hold for connections that have each appended one event, and are then idle. */
final class IdleConnectionMemory {
    private static final String STREAM_NAME = "bench-idle-connections";

    /** Limits the connections that wait to be accepted. */
    private static final int WRITERS_PER_STEP = 200;

    private IdleConnectionMemory() {}

    /** The sums over all nodes, after a full garbage collection. */
    private record NodeMemory(long liveHeapBytes, long residentBytes, long descriptorCount) {}

    /** Opens a writer for each key, and returns the growth of the nodes' memory per connection, as report fields. */
    static Map<String, Long> measureConnections(BenchCluster cluster, KeySpace keySpace, List<Bytes> splitKeys)
            throws IOException, InterruptedException {
        System.err.printf("Measuring the memory of %d idle connections.%n", keySpace.getKeyCount());
        try (var client = TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())) {
            client.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT, splitKeys);
            // The first appends allocate the buffers that a node needs for any number of connections.
            try (EventWriter writer = client.createWriter(STREAM_NAME)) {
                keySpace.getKeys().forEach(key -> writer.append(key, new byte[1]));
            }
            NodeMemory before = measureNodes(cluster);
            WriterOptions options = WriterOptions.DEFAULT.withDedicatedConnections(true);
            List<EventWriter> writers = keySpace.getKeys().parallelStream()
                    .map(_ -> client.createWriter(STREAM_NAME, options))
                    .toList();
            for (int index = 0; index < writers.size(); index++) {
                CompletableFuture<Void> append =
                        writers.get(index).append(keySpace.getKeys().get(index), new byte[1024]);
                if (index % WRITERS_PER_STEP == 0) {
                    append.join();
                }
            }
            writers.forEach(EventWriter::flush);
            NodeMemory after = measureNodes(cluster);
            long connectionCount = Math.max(1, after.descriptorCount - before.descriptorCount);
            return new TreeMap<>(Map.of(
                    "idle_connection_count", connectionCount,
                    "heap_bytes_per_idle_connection", (after.liveHeapBytes - before.liveHeapBytes) / connectionCount,
                    "resident_bytes_per_idle_connection",
                            (after.residentBytes - before.residentBytes) / connectionCount));
        }
    }

    private static NodeMemory measureNodes(BenchCluster cluster) throws IOException, InterruptedException {
        long liveHeapBytes = 0;
        long residentBytes = 0;
        long descriptorCount = 0;
        for (ProcessHandle node : cluster.getNodeProcesses()) {
            liveHeapBytes += LiveHeap.measureBytes(node);
            residentBytes += ServerUsage.readStatusBytes(node.pid(), "VmRSS");
            try (Stream<Path> descriptors = Files.list(Path.of("/proc", String.valueOf(node.pid()), "fd"))) {
                descriptorCount += descriptors.count();
            }
        }
        return new NodeMemory(liveHeapBytes, residentBytes, descriptorCount);
    }
}
