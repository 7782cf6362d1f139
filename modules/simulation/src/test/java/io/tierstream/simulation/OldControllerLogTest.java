package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.UntieredReader;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The voters start from an old log, beside current journals. Nobody leads, nothing changes in the bucket, and
 * {@code tier-journals} with a restore gives every acknowledged event.
 */
class OldControllerLogTest {
    private static final String STREAM_NAME = "fleet";
    private static final int MAX_CONTAINER_COUNT = 32;

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(5), Duration.ofMinutes(10), 3);

    /** The events that each stream must have after the recovery. */
    private final Map<String, List<Event>> expectedEvents = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "3, true"})
    void recoversUntieredEventsOfLaterExtentsAndSegments(int restartCount, boolean scaled) {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        Runnable rollBack = backUpLog();
        scenario.createStream("other", 1);
        scenario.setObjectStoreOutage(true);
        for (int count = 0; count < restartCount; count++) {
            if (scaled) {
                scenario.scaleStream(STREAM_NAME);
            }
            scenario.appendEvents(STREAM_NAME);
            restartCluster(() -> {});
        }
        Instant laterTime = scenario.getWallTime();
        scenario.appendEvents(STREAM_NAME);
        recordExpectedEvents();

        assertRecovery(rollBack);

        assertThat(scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(laterTime)))
                .hasSize(12);
    }

    @Test
    void recoversALaterStreamAndGivesANewOneNoneOfItsEvents() {
        Runnable rollBack = backUpLog();
        scenario.createStream("payroll", 1);
        scenario.setObjectStoreOutage(true);
        scenario.appendEvents("payroll");
        recordExpectedEvents();

        assertRecovery(rollBack);

        scenario.createStream(STREAM_NAME, 1);
        assertThat(scenario.readEvents(STREAM_NAME)).isEmpty();
    }

    @Test
    void recoversOnlyTheNewEventsOfAStreamThatWasCreatedAgain() {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        Runnable rollBack = backUpLog();
        scenario.deleteStream(STREAM_NAME);
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        recordExpectedEvents();

        assertRecovery(rollBack);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void recoversUntieredEventsAfterManyTieredSegments(boolean createdLater, boolean truncated) {
        Runnable earlyRollBack = backUpLog();
        scenario.createStream(STREAM_NAME, 3);
        Runnable lateRollBack = backUpLog();
        for (int count = 0; count <= LineageMark.INTERVAL_EPOCHS; count++) {
            scenario.scaleStream(STREAM_NAME);
            scenario.appendEvents(STREAM_NAME);
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }
        if (truncated) {
            scenario.truncateStream(STREAM_NAME);
        }
        scenario.world.runFor(Duration.ofSeconds(30));
        for (int count = 0; count < 3; count++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.scaleStream(STREAM_NAME);
        }
        recordExpectedEvents();
        assertThat(readUntieredEvents()).hasSize(18);

        assertRecovery(createdLater ? earlyRollBack : lateRollBack);
    }

    @Test
    void recoversAfterTwoDisksWereReplacedAndRepairedInTurn() {
        scenario.createStream(STREAM_NAME, 3);
        scenario.appendEvents(STREAM_NAME);
        Runnable rollBack = backUpLog();
        for (SimulatedNode node : scenario.getCluster().getNodes().subList(1, 3)) {
            node.getProcess().losePower();
            node.wipeStorage();
            node.start();
            scenario.world.runFor(Duration.ofSeconds(60));
            scenario.appendEvents(STREAM_NAME);
        }
        recordExpectedEvents();

        assertRecovery(rollBack);
    }

    @Test
    void deletedStreamsDoNotReturn() {
        scenario.createStream("earlier", 2);
        scenario.setObjectStoreOutage(true);
        Runnable rollBack = backUpLog();
        for (String name : List.of("later", STREAM_NAME)) {
            scenario.createStream(name, 2);
            scenario.appendEvents(name);
        }
        scenario.deleteStream("earlier");
        scenario.deleteStream("later");
        recordExpectedEvents();

        assertRecovery(rollBack);
    }

    /** With {@code scaledLater}, only the lost log knows that the stream has a segment in that container. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void streamThatOneContainerHasPurgedDoesNotReturn(boolean createdLater, boolean scaledLater) {
        Runnable earlyRollBack = backUpLog();
        scenario.createStream(STREAM_NAME, scaledLater ? 1 : 6);
        scenario.appendEvents(STREAM_NAME);
        Runnable lateRollBack = backUpLog();
        while (getLayout().containerIds().size() == 1) {
            scenario.scaleStream(STREAM_NAME);
        }
        purgeStreamInOneContainer();

        assertRecovery(createdLater ? earlyRollBack : lateRollBack);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamFromBeforeAnEarlierLossThatOneContainerHasPurgedDoesNotReturn(boolean scaled) {
        Runnable firstRollBack = backUpLog();
        scenario.createStream(STREAM_NAME, scaled ? 1 : 6);
        scenario.appendEvents(STREAM_NAME);
        while (getLayout().containerIds().size() == 1) {
            scenario.scaleStream(STREAM_NAME);
            scenario.appendEvents(STREAM_NAME);
        }
        recordExpectedEvents();
        assertRecovery(firstRollBack);
        Runnable rollBack = backUpLog();
        purgeStreamInOneContainer();

        assertRecovery(rollBack);
    }

    @Test
    void streamThatTheOldLogIsCreatingAndOneContainerHasPurgedDoesNotReturn() {
        scenario.createStream("earlier", 1);
        recordExpectedEvents();
        blockContainersExcept(0);
        var creation = scenario.getAdmin()
                .createStream(
                        STREAM_NAME,
                        StreamConfig.DEFAULT,
                        Stream.of("b", "c", "d", "e", "f").map(Bytes::ofUtf8).toList());
        scenario.world.runFor(Duration.ofSeconds(1));
        Runnable rollBack = backUpLog();
        scenario.world.getNetwork().heal();
        scenario.awaitResult(creation);
        scenario.appendEvents(STREAM_NAME);
        purgeStreamInOneContainer();

        assertRecovery(rollBack);
    }

    @Test
    void reusesTheNameOfADeletedStreamThatTheOldLogIsSplitting() {
        Runnable rollBack = backUpLogDuringSplit();
        scenario.awaitResult(scenario.getAdmin().deleteStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(30));

        assertRecovery(rollBack);

        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void recoversAStreamWhoseSplitTheLostLogHasFinished(int laterEpochCount) {
        Runnable rollBack = backUpLogDuringSplit();
        for (int count = 0; count < laterEpochCount; count++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.scaleStream(STREAM_NAME);
        }
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(30));
        recordExpectedEvents();

        assertRecovery(rollBack);
    }

    @Test
    void uncommittedSplitDoesNotDeleteItsStreamOrPreventItsScaling() {
        assertRecoveryAfterUncommittedSplit(this::createAndDeleteOtherStream);
    }

    @Test
    void uncommittedSplitDoesNotContinueInAnotherStream() {
        assertRecoveryAfterUncommittedSplit(() -> {
            scenario.createStream("other", 6);
            scenario.appendEvents("other");
        });
    }

    @Test
    void uncommittedSplitDoesNotHideEventsAfterAnotherSplitOfItsParent() {
        assertRecoveryAfterUncommittedSplit(() -> {
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8("d")), List.of()));
            scenario.appendEvents(STREAM_NAME);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoversTheEventsOfAStreamThatOnlyOneContainerHasCreated(int creatingId) {
        scenario.createStream("earlier", 6);
        Runnable rollBack = backUpLog();
        scenario.deleteStream("earlier");
        blockContainersExcept(creatingId);
        List<Bytes> keys = Stream.of("abcdefghijklmnopqrstuvwxyz".split("", 26))
                .map(Bytes::ofUtf8)
                .toList();
        var _ = scenario.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT, keys.subList(1, keys.size()));
        scenario.world.runFor(Duration.ofSeconds(1));
        List<SegmentInfo> segments = getLayout().segments();
        List<Bytes> writableKeys = keys.stream()
                .filter(key -> segments.get(keys.indexOf(key)).containerId() == creatingId)
                .toList();
        assertThat(writableKeys).isNotEmpty().hasSizeLessThan(keys.size());
        scenario.appendEvents(STREAM_NAME, writableKeys);

        recoverFromOldLog(rollBack);

        assertThat(scenario.listStreams()).containsExactly(STREAM_NAME);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSameSizeAs(writableKeys);
        scenario.appendEvents(STREAM_NAME, keys);
        recordExpectedEvents();
        assertThat(expectedEvents.get(STREAM_NAME)).hasSize(writableKeys.size() + keys.size());
        assertStreamsSurviveAnotherRestore();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recoversAStreamWhoseScaleTheLostLogHadBegun(int reachableId) {
        scenario.createStream(STREAM_NAME, 3);
        scenario.appendEvents(STREAM_NAME);
        Runnable rollBack = backUpLog();
        scenario.createStream("later", 1); // The log is old also if the scale cannot start.
        recordExpectedEvents();
        blockContainersExcept(reachableId);
        var _ = scenario.getAdmin()
                .scaleStream(
                        STREAM_NAME, Stream.of("d", "e", "f").map(Bytes::ofUtf8).toList(), List.of());
        scenario.world.runFor(Duration.ofSeconds(1));

        assertRecovery(rollBack);
    }

    @Test
    void recoversTheSettingsOfTheLostLog() {
        scenario.createStream(STREAM_NAME, 1);
        recordExpectedEvents();
        Runnable rollBack = backUpLog();
        StreamInfo expected = scenario
                .awaitResult(scenario.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, 4_000_000L, null)))
                .stream();

        assertRecovery(rollBack);

        // Each of the two restores adds a Kafka numbering, which is a new version of the settings.
        StreamInfo actual = getLayout().stream();
        assertThat(actual)
                .usingRecursiveComparison()
                .ignoringFields("configVersion", "storedTopic.numberings")
                .isEqualTo(expected);
        assertThat(actual.configVersion()).isEqualTo(expected.configVersion() + 2);
        assertThat(actual.getTopic().numberings())
                .hasSize(3)
                .startsWith(expected.getTopic().getLastNumbering());
    }

    @Test
    void uncommittedCreationDoesNotHideAConfirmedStream() {
        scenario.createStream(STREAM_NAME, 1);
        Runnable removeCreation = backUpLog();
        blockContainersExcept(-1);
        var creation = scenario.getAdmin().createStream("unconfirmed", StreamConfig.DEFAULT, List.of());
        scenario.world.runFor(Duration.ofSeconds(1));
        assertThat(creation).isNotDone();
        Runnable restoreCreation = backUpLog();
        restartWithoutUncommittedEntries(removeCreation);
        scenario.createStream("other", 1);
        scenario.appendEvents("other");
        recordExpectedEvents();

        assertRecovery(restoreCreation);
    }

    @Test
    void recoversAClusterThatWasUpgradedDuringASalvage() {
        scenario.createStream(STREAM_NAME, 3);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.appendEvents(STREAM_NAME);
        recordExpectedEvents();
        List<Bytes> commands = Stream.of(new Command.BeginSalvage(), new Command.BeginLeadership(1, true))
                .map(command -> Bytes.wrap(RecordCodec.encodeToArray(Command.class, command)))
                .toList();
        scenario.getCluster()
                .getConsensus()
                .proposeEntry(MetadataFormat.encode(MetadataFormat.Entry.class, new MetadataFormat.Entry(0, commands)));

        recoverFromRefusedLog(() -> {}, "has not finished its salvage");

        assertExpectedEvents();
        assertStreamsSurviveAnotherRestore();
    }

    /** Two rollbacks give the surviving log a split that reached no container, and that the lost log never had. */
    private void assertRecoveryAfterUncommittedSplit(Runnable changeInLostLog) {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        Runnable removeSplit = backUpLog();
        var estimated = new AtomicBoolean();
        scenario.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Response response
                    && response.body() instanceof SplitEstimate
                    && !estimated.getAndSet(true)) {
                scenario.world.schedule(0, () -> blockContainersExcept(-1));
            }
        });
        var _ = startSplit();
        assertThat(getLayout().segments()).hasSize(6);
        Runnable restoreSplit = backUpLog();
        restartWithoutUncommittedEntries(removeSplit);
        changeInLostLog.run();
        recordExpectedEvents();

        assertRecovery(restoreSplit);
    }

    /** Also requires that each stream scales and takes appends afterwards. */
    private void assertRecovery(Runnable rollBack) {
        recoverFromOldLog(rollBack);
        assertExpectedEvents();

        for (String name : expectedEvents.keySet()) {
            scenario.scaleStream(name);
            scenario.appendEvents(name);
            assertThat(scenario.readEvents(name))
                    .hasSize(expectedEvents.get(name).size() + 6);
        }
        recordExpectedEvents();
        assertStreamsSurviveAnotherRestore();
    }

    private void recoverFromOldLog(Runnable rollBack) {
        recoverFromRefusedLog(rollBack, "old copy");
    }

    private void recoverFromRefusedLog(Runnable rollBack, String expectedCause) {
        String clusterId = scenario.fetchClusterId();
        SimulatedCluster cluster = scenario.getCluster();
        scenario.world.runFor(Duration.ofSeconds(1)); // The nodes save the last position.
        scenario.stopCluster();
        scenario.world.getNetwork().heal();
        scenario.setObjectStoreOutage(false);
        List<String> keys = cluster.getObjectStore().getKeys();
        rollBack.run();
        scenario.startCluster(cluster);

        assertThatThrownBy(() -> scenario.awaitResult(scenario.getAdmin().declareNodeLost(1)))
                .hasMessageContainingAll(expectedCause, "tier-journals", "restore");
        scenario.world.runFor(Duration.ofSeconds(30));
        ClusterStatus status = scenario.awaitResult(scenario.getAdmin().getClusterStatus());
        assertThat(status.leaderNodeId()).isEqualTo(ClusterView.NO_NODE);
        assertThat(status.awaited()).contains(expectedCause, "tier-journals");
        scenario.stopCluster();
        assertThat(cluster.getObjectStore().getKeys()).isEqualTo(keys);

        assertThat(cluster.tierJournals(cluster.getNodes()))
                .allMatch(result -> result.outcome() == TieringResult.Outcome.COMPLETE);
        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();
        scenario.restoreCluster();
    }

    /** The deletion raises each container's {@code createdBelowSegmentId} above the ids of the earlier cluster. */
    private void assertStreamsSurviveAnotherRestore() {
        List<Bytes> boundaries = IntStream.range(0, MAX_CONTAINER_COUNT)
                .mapToObj(index -> Bytes.ofUtf8("key-" + index))
                .toList();
        scenario.awaitResult(scenario.getAdmin().createStream("wide", StreamConfig.DEFAULT, boundaries));
        scenario.awaitResult(scenario.getAdmin().deleteStream("wide"));
        for (String name : scenario.listStreams()) {
            scenario.awaitResult(scenario.getAdmin().flushStream(name));
        }
        scenario.replaceCluster(3);
        scenario.restoreCluster();
        assertExpectedEvents();
    }

    private List<Event> readUntieredEvents() {
        ClusterClient client = scenario.getClient();
        var workers = scenario.world.startProcess("operator").getWorkers();
        return ScriptedCluster.collectEvents(
                scenario.world,
                client,
                listener -> UntieredReader.open(client, workers, STREAM_NAME, ReaderOptions.DEFAULT, listener)
                        .thenApply(reader -> reader::close));
    }

    private void recordExpectedEvents() {
        expectedEvents.clear();
        scenario.listStreams().forEach(name -> expectedEvents.put(name, scenario.readEvents(name)));
    }

    private void assertExpectedEvents() {
        assertThat(scenario.listStreams()).containsExactlyElementsOf(expectedEvents.keySet());
        expectedEvents.forEach((name, events) -> assertThat(RestoreScenario.groupByKey(scenario.readEvents(name)))
                .as("the events of stream=%s", name)
                .isEqualTo(RestoreScenario.groupByKey(events)));
    }

    /** Delivers a deletion to only one container, which is not the stream's home, and waits until it has forgotten the stream. */
    private void purgeStreamInOneContainer() {
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        Layout layout = getLayout();
        int purgingId = layout.containerIds().stream()
                .filter(containerId -> containerId != layout.homeContainerId())
                .findFirst()
                .orElseThrow();
        blockContainersExcept(purgingId);
        var _ = scenario.getClient()
                .callController(new DeleteStream(STREAM_NAME, layout.stream().streamId()), Success.class);
        scenario.world.runFor(Duration.ofSeconds(30));
        expectedEvents.remove(STREAM_NAME);
    }

    /** No node has seen a position of entries that did not commit. */
    private void restartWithoutUncommittedEntries(Runnable removeEntries) {
        restartCluster(() -> {
            removeEntries.run();
            scenario.getCluster().getNodes().forEach(SimulatedNode::deletePosition);
        });
    }

    private void restartCluster(Runnable diskChange) {
        scenario.stopCluster();
        scenario.world.getNetwork().heal();
        diskChange.run();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
    }

    private Runnable backUpLog() {
        return scenario.getCluster().getConsensus().backUpStorage();
    }

    /** Creates and splits the stream. Returns the rollback to a log in which the split is unfinished. */
    private Runnable backUpLogDuringSplit() {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        blockContainersExcept(getLayout().homeContainerId());
        var split = startSplit();
        Runnable rollBack = backUpLog();
        scenario.world.getNetwork().heal();
        scenario.awaitResult(split);
        return rollBack;
    }

    private CompletableFuture<?> startSplit() {
        List<Bytes> boundaries =
                Stream.of("b", "c", "d", "e", "f").map(Bytes::ofUtf8).toList();
        var split = scenario.getAdmin().scaleStream(STREAM_NAME, boundaries, List.of());
        scenario.world.runFor(Duration.ofSeconds(1));
        assertThat(split).isNotDone();
        return split;
    }

    private void createAndDeleteOtherStream() {
        scenario.createStream("other", 6);
        scenario.awaitResult(scenario.getAdmin().deleteStream("other"));
        scenario.world.runFor(Duration.ofSeconds(30));
    }

    private Layout getLayout() {
        return scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
    }

    private void blockContainersExcept(int reachableId) {
        for (Address address : scenario.getCluster().getAddresses()) {
            IntStream.range(0, MAX_CONTAINER_COUNT)
                    .filter(containerId -> containerId != reachableId)
                    .forEach(containerId ->
                            scenario.world.getNetwork().blockService(address, Service.ofContainer(containerId)));
        }
    }
}
