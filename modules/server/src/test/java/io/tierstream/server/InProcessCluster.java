package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.s3emulator.S3Emulator;
import io.tierstream.s3emulator.S3EmulatorClient;
import io.tierstream.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real nodes and an S3 emulator in the test's JVM, on free loopback ports. Node ids start at 1, with the voters. */
final class InProcessCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final int MAX_NODE_COUNT = 4;
    static final int PORT_COUNT = 3 * MAX_NODE_COUNT;

    final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();

    private final Path directory;
    private final int voterCount;
    private final S3Emulator emulator;
    private final URI emulatorUrl;
    private final int firstPort;
    private final Map<Integer, NodeProcess> nodes = new TreeMap<>();
    private final ResourceStack clients = new ResourceStack();

    InProcessCluster(Path directory, int voterCount) throws IOException {
        this(directory, voterCount, LoopbackPorts.reserveRange(PORT_COUNT));
    }

    InProcessCluster(Path directory, int voterCount, int firstPort) throws IOException {
        this.firstPort = firstPort;
        this.directory = directory;
        this.voterCount = voterCount;
        this.emulator = S3Emulator.start(HOST, 0, directory.resolve("objects"));
        this.emulatorUrl = URI.create("http://" + HOST + ":" + emulator.getPort());
        createBucket("bucket");
    }

    /** Creates a bucket unless it exists, and returns its URL. */
    URI createBucket(String name) throws IOException {
        new S3EmulatorClient(emulatorUrl).createBucket(name);
        return emulatorUrl.resolve("/" + name);
    }

    /** Returns a client that knows only one node at first. It is closed with the cluster. */
    TierstreamClient connectClient(int nodeId) {
        return clients.addResource(TierstreamClient.connect(HOST + ":" + getPort(nodeId)));
    }

    /** Polls the status until the timeout of the test. */
    static Problem waitForProblem(TierstreamClient client, ProblemCode code) throws InterruptedException {
        while (true) {
            for (Problem problem : client.getAdmin().getClusterStatus().problems()) {
                if (problem.code() == code) {
                    return problem;
                }
            }
            Thread.sleep(100);
        }
    }

    int getPort(int nodeId) {
        return firstPort + nodeId - 1;
    }

    int getRaftPort(int nodeId) {
        return firstPort + MAX_NODE_COUNT + nodeId - 1;
    }

    int getHttpPort(int nodeId) {
        return getRaftPort(nodeId) + MAX_NODE_COUNT;
    }

    Path getDataDirectory(int nodeId) {
        return directory.resolve("node-" + nodeId);
    }

    void startNode(int nodeId, String... overrides) {
        Map<String, String> settings = new HashMap<>();
        settings.put("node.id", String.valueOf(nodeId));
        settings.put("listen.port", String.valueOf(getPort(nodeId)));
        settings.put(
                "controller.voters",
                IntStream.rangeClosed(1, voterCount)
                        .mapToObj(voterId -> voterId + "@" + HOST + ":" + getPort(voterId) + ":" + getRaftPort(voterId))
                        .collect(Collectors.joining(",")));
        settings.put("http.port", String.valueOf(getHttpPort(nodeId)));
        settings.put("data.directory", getDataDirectory(nodeId).toString());
        settings.put("memory.budget", "256MiB");
        settings.put("journal.capacity", "128MiB");
        settings.put("journal.max-preallocation", "0B"); // The format samples are copies of these directories.
        settings.put("journal.replication-factor", String.valueOf(voterCount));
        settings.put("store.loop-count", "1");
        settings.put("object-store.endpoint", emulatorUrl.toString());
        settings.put("object-store.bucket", "bucket");
        settings.put("object-store.access-key-id", "test");
        settings.put("object-store.secret-access-key", "test");
        settings.putAll(NodeConfig.parseOverrides(List.of(overrides)));
        nodes.put(nodeId, NodeProcess.start(NodeConfig.of(settings), fatalErrors::add));
    }

    /** Returns the running node, which the caller then stops. */
    NodeProcess removeNode(int nodeId) {
        return nodes.remove(nodeId);
    }

    @Override
    public void close() {
        clients.close();
        nodes.values().forEach(NodeProcess::close);
        emulator.close();
        assertThat(fatalErrors).isEmpty();
    }
}
