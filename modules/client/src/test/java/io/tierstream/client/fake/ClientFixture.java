package io.tierstream.client.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated world with a three-node {@link FakeCluster} and one client loop. A message takes 0.2 to 0.3 ms. */
public final class ClientFixture {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    public final SimulatedWorld world;
    public final FakeCluster cluster = new FakeCluster();
    public final List<SimulatedProcess> nodes = new ArrayList<>();
    public final SimulatedProcess clientProcess;
    public final ClusterClient client;
    private final WriterFactory writerFactory;

    public ClientFixture(long seed) {
        world = new SimulatedWorld(seed);
        world.getNetwork().setLatency(Latency.between(Duration.ofNanos(200_000), Duration.ofNanos(300_000)));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            SimulatedProcess node = world.startProcess("node" + nodeId);
            cluster.addNode(node.getAddress(), node.createEventLoop(), node.getServiceRegistry());
            nodes.add(node);
        }
        clientProcess = world.startProcess("client");
        client = new ClusterClient(
                clientProcess.createEventLoop(), List.of(nodes.get(0).getAddress()), Duration.ofSeconds(30));
        writerFactory = new WriterFactory(client, Duration.ofMillis(5));
        awaitResult(client.fetchView(TIMEOUT));
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    public void runForMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    public RecordingWriter openWriter(WriterOptions options) {
        return new RecordingWriter(awaitResult(writerFactory.openWriter(FakeCluster.STREAM_NAME, options)));
    }

    public RecordingReader openReader(ReaderOptions options) {
        var listener = new RecordingReader();
        listener.reader = awaitResult(
                StreamReader.open(client, clientProcess.getWorkers(), FakeCluster.STREAM_NAME, options, listener));
        return listener;
    }

    /** Reads until the end of the stream, and returns the events as {@code key=value}. */
    public List<String> readAll(ReaderOptions options) {
        return awaitEnd(openReader(options));
    }

    public List<String> awaitEnd(RecordingReader reader) {
        world.runUntil(() -> reader.ended || reader.failure != null, TIMEOUT);
        assertThat(reader.failure).isNull();
        return reader.events;
    }

    /** Checks that the client has released every buffer, once the messages in transit have arrived. */
    public void checkNoLeaks() {
        runForMillis(100);
        clientProcess.getAllocator().checkNoLeaks();
    }
}
