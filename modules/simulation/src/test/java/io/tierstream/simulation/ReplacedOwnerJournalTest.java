package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.BlockDecoder;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.journal.replica.StoppedLog;
import io.tierstream.journal.replica.StoppedReplica;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.log.Format3StoredLog;
import io.tierstream.store.offline.JournalTiering;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Only the journal of an owner that was cut off survives, with entries that never committed. The object store is down, so no
 * object shows that the owner was replaced.
 */
class ReplacedOwnerJournalTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration LONG_INTERVAL = Duration.ofMinutes(10);
    private static final Duration FAILOVER_TIME = Duration.ofSeconds(8);

    /** Small entries let a few events fill more of them than the next owner writes. */
    private static final StoreConfig CONFIG = new StoreConfig(
            64 << 20,
            4096,
            16 << 20,
            8 << 20,
            64 << 20,
            LONG_INTERVAL.toNanos(),
            16 << 20,
            256 << 20,
            CatalogConfig.DEFAULT);

    private final List<Event> printedEvents = new ArrayList<>();
    private RestoreScenario scenario;
    private SimulatedNode survivor;
    private SimulatedProcess writerProcess;

    /** Reaches only {@link #survivor}. */
    private StreamWriter writer;

    private long nextSequence;

    static LongStream createSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void takesNoUncommittedEntryForAnEpochThatTheJournalHasMissed(long seed) {
        missSecondEpoch(seed);

        restoreFromSurvivor(UnaryOperator.identity());
    }

    /** The third owner's entries contradict the uncommitted ones. */
    @ParameterizedTest
    @MethodSource("createSeeds")
    void takesNoUncommittedEntryForAMissedEpochOfFormatVersion3(long seed) {
        missSecondEpoch(seed);

        restoreFromSurvivor(Format3StoredLog::new);
    }

    /** The survivor is no replica of the second epoch, but one of the third, which starts among its uncommitted entries. */
    private void missSecondEpoch(long seed) {
        cutOffOwner(seed, 5);
        for (int count = 0; count < 200; count++) {
            appendToSurvivor(4000);
            scenario.world.runFor(Duration.ofMillis(1));
        }
        scenario.world.runFor(Duration.ofSeconds(1));
        writerProcess.kill();
        survivor.getProcess().losePower();
        scenario.world.getNetwork().heal();
        scenario.world.runFor(FAILOVER_TIME);
        scenario.appendEvents(STREAM_NAME);
        survivor.start();
        scenario.world.runFor(FAILOVER_TIME);
        findOwner().restart();
        scenario.appendEvents(STREAM_NAME);
        scenario.appendEvents(STREAM_NAME);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void takesTheReportedTimeFromNoUncommittedEntry(long seed) {
        cutOffOwner(seed, 3);
        scenario.world.runFor(FAILOVER_TIME);
        scenario.appendEvents(STREAM_NAME);
        appendToSurvivor(1);
        scenario.world.runFor(Duration.ofSeconds(1));
        writerProcess.kill();

        restoreFromSurvivor(UnaryOperator.identity());
    }

    /** A group or cut that was past the lost event skips the one that has its position. */
    @Test
    @ExpectedFailure(bug = "unacknowledged-event-takes-lost-position", message = "the restored events")
    void givesThePositionOfALostEventToNoOtherEvent() {
        cutOffOwner(1, 3);
        appendToSurvivor(1);
        scenario.world.runFor(FAILOVER_TIME);
        writerProcess.kill();
        scenario.appendEvents(STREAM_NAME);
        List<String> acknowledged = describeEvents(scenario.readEvents(STREAM_NAME));

        restoreFromSurvivor(UnaryOperator.identity());

        assertThat(describeEvents(scenario.readEvents(STREAM_NAME)))
                .as("the restored events")
                .isSubsetOf(acknowledged);
    }

    private void cutOffOwner(long seed, int nodeCount) {
        scenario = new RestoreScenario(seed, CONFIG, nodeCount);
        scenario.createStream(STREAM_NAME, 1);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.setObjectStoreOutage(true);
        scenario.appendEvents(STREAM_NAME);
        survivor = findOwner();
        writerProcess = scenario.world.startProcess("writer");
        var client = new ClusterClient(
                writerProcess.createEventLoop(), scenario.getCluster().getAddresses(), LONG_INTERVAL);
        writer = scenario.awaitResult(
                new WriterFactory(client, Duration.ZERO).openWriter(STREAM_NAME, WriterOptions.DEFAULT));
        appendToSurvivor(1);
        scenario.awaitResult(writer.flush());
        scenario.world
                .getNetwork()
                .partition(
                        List.of(survivor.getAddress(), writerProcess.getAddress()),
                        scenario.getCluster().getAddresses().stream()
                                .filter(address -> !address.equals(survivor.getAddress()))
                                .toList());
    }

    private void appendToSurvivor(int valueBytes) {
        byte[] value = new byte[valueBytes];
        scenario.world.createRandom().nextBytes(value);
        writer.append(
                nextSequence++,
                EventRecord.encode(new byte[] {'z'}, value, EventRecord.NO_EVENT_TIME, List.of()),
                (_, _) -> {},
                0);
    }

    private SimulatedNode findOwner() {
        int containerId = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME))
                .segments()
                .getFirst()
                .containerId();
        int nodeId = scenario.awaitResult(scenario.getAdmin().getClusterStatus())
                .view()
                .containers()
                .get(containerId)
                .nodeId();
        return scenario.getCluster().getNodes().get(nodeId - 1);
    }

    /** Checks that each key has a prefix of its acknowledged events, with all those before the reported time. */
    private void restoreFromSurvivor(UnaryOperator<StoredLog> logView) {
        List<Event> acknowledged = scenario.readEvents(STREAM_NAME);
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        scenario.world.getNetwork().heal();
        scenario.setObjectStoreOutage(false);
        SimulatedProcess process = scenario.world.startProcess("tier-journals");
        scenario.awaitResult(tierJournal(process, clusterId, logView));
        process.kill();
        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();

        Instant completeBefore = scenario.restoreCluster().streams().getFirst().completeBefore();

        List<Event> restored = scenario.readEvents(STREAM_NAME);
        assertThat(describeEvents(restored))
                .containsAll(describeEvents(acknowledged.stream()
                        .filter(event -> event.getAppendTime().isBefore(completeBefore))
                        .toList()));
        List<String> restoredEvents = describeEvents(restored).stream()
                .filter(describeEvents(acknowledged)::contains)
                .toList();
        assertThat(restoredEvents).isEqualTo(describeEvents(acknowledged).subList(0, restoredEvents.size()));
        assertThat(restored.size() + printedEvents.size()).isGreaterThanOrEqualTo(7);
    }

    private CompletableFuture<?> tierJournal(
            SimulatedProcess process, String clusterId, UnaryOperator<StoredLog> logView) {
        EventLoop loop = process.createEventLoop();
        var environment = new JournalTiering.Environment(
                loop,
                scenario.getCluster().getObjectStore().createClient(process),
                process.getWorkers(),
                CONFIG,
                (_, block) -> printedEvents.addAll(BlockDecoder.decodeEvents(block)));
        return CompletableFuture.supplyAsync(() -> survivor.getDisk().attach(process), loop)
                .thenCompose(disk -> StoppedReplica.open(loop, "survivor", disk, Assertions::fail))
                .thenCompose(replica -> JournalTiering.tierLogs(
                        environment,
                        clusterId,
                        StoppedLog.mergeReplicas(List.of(replica)).stream()
                                .map(logView)
                                .toList()));
    }

    private static List<String> describeEvents(List<Event> events) {
        return events.stream()
                .map(event -> "offset=%d at %d".formatted(event.offset(), event.appendTimeMicros()))
                .toList();
    }
}
