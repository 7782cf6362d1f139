package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers catch up after an outage of the object store, through a journal that holds seven seconds of their load. */
class CatchUpRateTest {
    private static final int EVENT_BYTES = 4 << 10;
    private static final int WRITER_COUNT = 4;
    private static final int MAX_PENDING_EVENTS = 500;
    private static final Duration STEP = Duration.ofMillis(20);
    private static final int EVENTS_PER_STEP = 5;
    private static final long OFFERED_EVENTS_PER_SECOND =
            WRITER_COUNT * EVENTS_PER_STEP * Duration.ofSeconds(1).dividedBy(STEP);
    private static final int RECOVERY_SECONDS = 15;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private SimulatedCluster cluster;
    private Source dispatch;
    private List<Source> sources;

    /** A writer, and the events that its application has yet to append. */
    private final class Source {
        final StreamWriter writer;
        long dueCount;
        long sentCount;
        long acknowledgedCount;

        Source(StreamWriter writer) {
            this.writer = writer;
        }

        void offerEvents(long eventCount) {
            dueCount += eventCount;
            for (; sentCount < Math.min(dueCount, acknowledgedCount + MAX_PENDING_EVENTS); sentCount++) {
                byte[] value = new byte[EVENT_BYTES];
                world.getRandom().nextBytes(value);
                byte[] key = {(byte) world.getRandom().nextInt()};
                writer.append(
                        sentCount,
                        EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()),
                        (_, error) -> acknowledgedCount += error == null ? 1 : 0,
                        0);
            }
        }
    }

    /** The dispatch stream's window stays open, and pins the journal until the replicas request a truncation. */
    @Test
    void writersCatchUpAtOneAndAHalfTimesTheirRateBesideASlowStream() {
        startCluster();
        dispatch = openSources("dispatch", Priority.HIGH, 1).getFirst();
        sources = openSources("fleet", Priority.NORMAL, WRITER_COUNT);
        runLoad(3);
        cluster.getObjectStore().setOutage(true);
        runLoad(25);
        cluster.getObjectStore().setOutage(false);

        long rate = runLoad(RECOVERY_SECONDS) / RECOVERY_SECONDS;

        assertThat(rate).isGreaterThan(OFFERED_EVENTS_PER_SECOND * 3 / 2);
    }

    /** Returns the count of events that {@link #sources} had acknowledged meanwhile. */
    private long runLoad(int seconds) {
        long startCount = countAcknowledged();
        for (long step = Duration.ofSeconds(seconds).dividedBy(STEP); step > 0; step--) {
            dispatch.offerEvents(step % 2);
            sources.forEach(source -> source.offerEvents(EVENTS_PER_STEP));
            world.runFor(STEP);
        }
        return countAcknowledged() - startCount;
    }

    private long countAcknowledged() {
        return sources.stream().mapToLong(source -> source.acknowledgedCount).sum();
    }

    private void startCluster() {
        cluster = new SimulatedCluster(world, ScriptedCluster.createConfig(3, StoreConfig.createDefault(256 << 20)));
        world.runFor(Duration.ofSeconds(20));
        world.getNetwork().setSocketBufferBytes(1 << 20);
        cluster.getObjectStore().setPutDelay(Duration.ofMillis(300));
        Latency syncLatency = Latency.between(Duration.ofMillis(1), Duration.ofMillis(20));
        cluster.getNodes().forEach(node -> node.getDisk().setLatency(syncLatency));
    }

    private List<Source> openSources(String streamName, Priority priority, int writerCount) {
        var client = new ClusterClient(
                world.startProcess(streamName).createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        var config = new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, priority);
        awaitResult(new AdminOperations(client).createStream(streamName, config, List.of()));
        var factory = new WriterFactory(client, Duration.ZERO);
        return IntStream.range(0, writerCount)
                .mapToObj(_ -> new Source(awaitResult(
                        factory.openWriter(streamName, WriterOptions.DEFAULT.withDedicatedConnections(true)))))
                .toList();
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
