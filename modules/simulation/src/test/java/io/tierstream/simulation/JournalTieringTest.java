package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.client.RestoreResult;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.log.TieringResult.Outcome;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The journals of a stopped cluster are tiered without its controller, and a new cluster restores the bucket. */
class JournalTieringTest {
    private static final String STREAM_NAME = "fleet";

    /** No window closes and no periodic manifest is written before a test stops its cluster. */
    private static final Duration LONG_INTERVAL = Duration.ofMinutes(10);

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<Event> printedEvents = new ArrayList<>();
    private RestoreScenario scenario;
    private String clusterId;

    static LongStream createSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 20));
    }

    /** Writers, scaling and restarts are in progress when the power fails. */
    @ParameterizedTest
    @MethodSource("createSeeds")
    void restoresEveryAcknowledgedEventAtItsPosition(long seed) {
        startCluster(seed, Duration.ofMillis(seed % 2 == 0 ? 700 : 30_000), Duration.ofMillis(seed % 3 * 2000 + 300));
        List<Event> acknowledged = runRandomOperations();
        List<SimulatedNode> survivors = new ArrayList<>(scenario.getCluster().getNodes());
        if (seed % 4 == 0) {
            // Any two replicas of three have every committed entry.
            survivors.remove(scenario.choices.chooseOne(survivors));
        }

        assertThat(tierJournals(survivors)).extracting(TieringResult::outcome).isSubsetOf(Outcome.COMPLETE);

        assertThat(printedEvents).isEmpty();
        restoreCluster();
        assertThat(describeEvents(scenario.readEvents(STREAM_NAME))).containsAll(describeEvents(acknowledged));
        assertIncreasingPerKey(scenario.readEvents(STREAM_NAME));
        scenario.checkOperation();
    }

    /** One journal can lag or be corrupt anywhere, and the first run is killed at a random time. */
    @ParameterizedTest
    @MethodSource("createSeeds")
    void restoresAPrefixUpToTheReportedTimeFromDamagedJournals(long seed) {
        startCluster(seed, Duration.ofMillis(seed % 2 == 0 ? 700 : 30_000), Duration.ofMillis(seed % 3 * 2000 + 300));
        List<Event> acknowledged = runRandomOperations();
        List<SimulatedNode> survivors =
                List.of(scenario.choices.chooseOne(scenario.getCluster().getNodes()));
        for (int count = 0; count < seed % 4 * 4; count++) {
            survivors.getFirst().getDisk().flipRandomBit();
        }
        SimulatedProcess interrupted = scenario.world.startProcess("interrupted");
        var _ = scenario.getCluster().startJournalTiering(interrupted, survivors, (_, _) -> {});
        scenario.world.runFor(Duration.ofMillis(scenario.choices.chooseMagnitude(10, 3000)));
        interrupted.kill();
        scenario.world.runFor(Duration.ofSeconds(5));

        try {
            tierJournals(survivors);
        } catch (CompletionException exception) {
            assertThat(exception).hasMessageContaining("no intact manifest file"); // The flips have hit both copies.
        }

        assertPrefixes(acknowledged, restoreCluster());
        scenario.checkOperation();
    }

    @Test
    void changesNoDirectoryDeletesNothingAndWritesNothingInASecondRun() {
        List<Event> events = startAndStopWithUntieredEvents();
        List<String> files = describeFiles();
        List<String> keys = getBucket().getKeys();

        assertThat(countTieredEvents(tierJournals(getNodes()))).isEqualTo(events.size());

        assertThat(describeFiles()).isEqualTo(files);
        assertThat(getBucket().getKeys()).containsAll(keys);
        long putCount = getBucket().getPutCount();
        assertThat(tierJournals(getNodes()))
                .allMatch(result -> result.outcome() == Outcome.COMPLETE && result.tieredEventCount() == 0);
        assertThat(getBucket().getPutCount()).isEqualTo(putCount);
        assertRestoredEvents(events);
    }

    /** A restore alone starts from the last manifest, which lacks these chunks, and reports a time before their events. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversTheChunksThatNoManifestNames(boolean journalsTiered) {
        startCluster(1, LONG_INTERVAL, Duration.ofMillis(300));
        appendEvents(3);
        scenario.world.runFor(Duration.ofSeconds(2));
        List<Event> events = stopCluster();
        assertThat(getBucket().getKeys()).anyMatch(key -> key.endsWith(".parquet"));

        if (journalsTiered) {
            assertThat(countTieredEvents(tierJournals(getNodes()))).isZero();
            assertRestoredEvents(events);
        } else {
            RestoreResult result = restoreCluster();
            assertThat(scenario.readEvents(STREAM_NAME)).isEmpty();
            assertThat(result.completeBefore())
                    .isBeforeOrEqualTo(events.getFirst().getAppendTime());
        }
    }

    /** Only the next owner's first entry proves that the last entry of an epoch has committed. */
    @Test
    void keepsTheLastEventsOfEachEpoch() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        scenario.setObjectStoreOutage(true);
        for (int round = 0; round < 3; round++) {
            appendEvents(1);
            getNodes().forEach(SimulatedNode::restart);
            scenario.world.runFor(Duration.ofSeconds(30));
        }
        List<Event> events = stopCluster();
        scenario.setObjectStoreOutage(false);

        assertThat(tierJournals(getNodes())).extracting(TieringResult::outcome).containsOnly(Outcome.COMPLETE);

        assertRestoredEvents(events);
    }

    @Test
    void readsACorruptEntryFromAnotherJournal() {
        List<Event> events = startAndStopWithUntieredEvents();
        corruptEvent(getNodes().get(0), events.get(8));
        corruptEvent(getNodes().get(1), events.get(20));

        assertThat(tierJournals(getNodes().subList(0, 2)))
                .extracting(TieringResult::outcome)
                .containsOnly(Outcome.COMPLETE);

        assertRestoredEvents(events);
    }

    /** With a later checkpoint or manifest, the gap is inside a window of the state that is tiered. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtAGapReportsItsTimeAndPrintsTheLaterEvents(boolean laterCheckpoint) {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        appendEvents(6);
        if (laterCheckpoint) {
            writeCheckpoint();
        }
        List<Event> events = stopCluster();
        SimulatedNode survivor = getNodes().getFirst();
        corruptEvent(survivor, events.get(20));

        TieringResult result = findResultWithEvents(tierJournals(List.of(survivor)));

        assertThat(result.outcome()).isEqualTo(Outcome.GAP);
        assertThat(result.tieredEventCount()).isEqualTo(18);
        assertThat(result.completeBeforeMicros()).isEqualTo(events.get(17).appendTimeMicros());
        assertThat(describeEvents(printedEvents)).isEqualTo(describeEvents(events.subList(24, 36)));
        assertRestoredEvents(events.subList(0, 18));
    }

    /** Each order of a run with a gap and one without must end with all events, and with every orphan collected. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void runsWithOtherDirectoriesOnlyAddEvents(boolean gapFirst, boolean laterCheckpoint) {
        startCluster(1, Duration.ofSeconds(30), LONG_INTERVAL);
        appendEvents(6);
        if (laterCheckpoint) {
            writeCheckpoint();
        }
        List<Event> events = stopCluster();
        corruptEvent(getNodes().getFirst(), events.get(20));

        tierJournals(gapFirst ? getNodes().subList(0, 1) : getNodes());
        tierJournals(gapFirst ? getNodes() : getNodes().subList(0, 1));

        assertRestoredEvents(events);
        scenario.checkOperation();
    }

    @Test
    void tiersTheEventsOfAJournalThatEndsBeforeTheNewestManifest() {
        startCluster(1, Duration.ofSeconds(1), LONG_INTERVAL);
        appendEvents(3);
        scenario.world.runFor(Duration.ofMillis(100));
        Runnable rollBack = getNodes().getFirst().backUpStorage();
        appendEvents(3);
        scenario.world.runFor(Duration.ofSeconds(3));
        List<Event> events = stopCluster();
        rollBack.run();

        TieringResult result = findResultWithEvents(tierJournals(getNodes().subList(0, 1)));

        assertThat(result.outcome()).isEqualTo(Outcome.GAP);
        assertRestoredEvents(events.subList(0, 18));
    }

    /** No manifest follows the copy, so only the fence record of a later window shows that it is old. */
    @Test
    void reportsAGapIfAFenceRecordFollowsTheJournals() {
        startCluster(1, LONG_INTERVAL, Duration.ofSeconds(1));
        appendEvents(1);
        scenario.world.runFor(Duration.ofMillis(10));
        Runnable rollBack = getNodes().getFirst().backUpStorage();
        appendEvents(1);
        scenario.world.runFor(Duration.ofSeconds(3));
        List<Event> events = stopCluster();
        rollBack.run();

        assertThat(findResultWithEvents(tierJournals(getNodes().subList(0, 1))).outcome())
                .isEqualTo(Outcome.GAP);

        assertRestoredEvents(events.subList(0, 6));
    }

    @Test
    void movesTheSlicesOfALongOutageToTheIndexTree() {
        startCluster(1, Duration.ofSeconds(30), Duration.ofMillis(5));
        scenario.setObjectStoreOutage(true);
        for (int round = 0; round < 1100; round++) {
            appendEvents(1);
            scenario.world.runFor(Duration.ofMillis(10));
        }
        List<Event> events = stopCluster();
        scenario.setObjectStoreOutage(false);
        assertThat(getBucket().getKeys()).noneMatch(key -> key.endsWith(".pages"));

        assertThat(countTieredEvents(tierJournals(getNodes()))).isEqualTo(events.size());

        assertThat(getBucket().getKeys()).anyMatch(key -> key.endsWith(".pages"));
        assertRestoredEvents(events);
    }

    /** The writer cannot know which of its events a gap has cut off, so it repeats all. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResendWithCallerSequencesStoresOnlyTheLostEvents(boolean gap) {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        appendWithSequences(6);
        writeCheckpoint();
        List<Event> events = stopCluster();
        if (gap) {
            corruptEvent(getNodes().getFirst(), events.get(4));
        }
        tierJournals(getNodes().subList(0, 1));
        restoreCluster();
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(gap ? 4 : 6);

        appendWithSequences(8);

        assertThat(RestoreScenario.groupByKey(scenario.readEvents(STREAM_NAME)))
                .isEqualTo(Map.of("a", LongStream.range(0, 8).boxed().toList()));
    }

    @Test
    void keepsTheDeletionsTruncationsAndGroupsThatNoManifestHas() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        scenario.createStream("deleted", 3);
        scenario.appendEvents("deleted");
        scenario.awaitResult(scenario.getAdmin().flushStream("deleted"));
        scenario.setObjectStoreOutage(true);
        appendEvents(1);
        scenario.world.runFor(Duration.ofMillis(100));
        scenario.truncateStream(STREAM_NAME);
        scenario.deleteStream("deleted");
        scenario.createStream("created", 6);
        scenario.appendEvents("created");
        appendEvents(1);
        scenario.moveGroupToTail(STREAM_NAME);
        appendEvents(1);
        scenario.world.runFor(Duration.ofSeconds(5));
        List<Event> events = stopCluster();
        scenario.setObjectStoreOutage(false);

        tierJournals(getNodes());

        assertThat(events).hasSize(12);
        assertRestoredEvents(events);
        assertThat(scenario.listStreams()).containsExactlyInAnyOrder(STREAM_NAME, "created");
        assertThat(scenario.readEvents("created")).hasSize(6);
        assertThat(scenario.fetchGroupLag(STREAM_NAME)).isEqualTo(6);
    }

    @Test
    void deletesTheChunksOfADeletedStreamAfterARestart() {
        assertChunksDeletedAfterRestart(false);
    }

    @Test
    void restartedClusterDeletesTheChunksOfARunWithTheirStream() {
        assertChunksDeletedAfterRestart(true);
    }

    @Test
    void printsTheEventsOfADivergedLogAndWritesNothing() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        appendEvents(1);
        Runnable rollBack = scenario.getCluster().backUpStorage();
        appendEvents(1);
        List<Event> divergedEvents = stopCluster();
        Runnable restoreDiverged = scenario.getCluster().backUpStorage();
        rollBack.run();
        restartCluster();
        appendEvents(2);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        List<Event> events = stopCluster();
        restoreDiverged.run();
        long putCount = getBucket().getPutCount();

        TieringResult result = findResultWithEvents(tierJournals(getNodes()));

        assertThat(result.outcome()).isEqualTo(Outcome.UNUSED);
        assertThat(result.cause()).contains("another history");
        assertThat(describeEvents(printedEvents)).isEqualTo(describeEvents(divergedEvents.subList(6, 12)));
        assertThat(getBucket().getPutCount()).isEqualTo(putCount);
        assertRestoredEvents(events);
    }

    /** Neither history has reached the bucket, so the first run cannot tell that it has the wrong one. */
    @Test
    void usesOtherJournalsOnceTheManifestsOfAnEarlierRunAreDeleted() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        scenario.setObjectStoreOutage(true);
        Runnable rollBack = scenario.getCluster().backUpStorage();
        appendEvents(2);
        List<Event> events = stopCluster();
        Runnable restoreOriginal = scenario.getCluster().backUpStorage();
        rollBack.run();
        restartCluster();
        appendEvents(1);
        stopCluster();
        scenario.setObjectStoreOutage(false);
        List<String> ownerKeys = getBucket().getKeys();
        tierJournals(getNodes());
        restoreOriginal.run();

        assertThat(findResultWithEvents(tierJournals(getNodes())).cause()).contains("an earlier run");
        var _ = getBucket().removeObjects(key -> key.startsWith("manifest/") && !ownerKeys.contains(key));

        assertThat(tierJournals(getNodes())).extracting(TieringResult::outcome).containsOnly(Outcome.COMPLETE);
        assertRestoredEvents(events);
    }

    @Test
    void usesNoDirectoryOfTwoHistories() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        Runnable rollBack = scenario.getCluster().backUpStorage();
        appendEvents(3);
        List<Event> events = stopCluster();
        Runnable restoreDiverged = getNodes().getFirst().backUpStorage();
        rollBack.run();
        restartCluster();
        stopCluster();
        restoreDiverged.run();

        assertOnlyPrinted(events);
    }

    /** Both copies assign the same epoch, to owners that write different entries. */
    @Test
    void printsTheEventsOfBothOwnersOfAnEpoch() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        scenario.setObjectStoreOutage(true);
        stopCluster();
        Runnable rollBack = scenario.getCluster().backUpStorage();
        restartCluster();
        appendEvents(2);
        List<Event> events = new ArrayList<>(stopCluster());
        Runnable restoreDiverged = getNodes().getFirst().backUpStorage();
        rollBack.run();
        restartCluster();
        appendEvents(2);
        events.addAll(stopCluster());
        restoreDiverged.run();
        scenario.setObjectStoreOutage(false);

        assertOnlyPrinted(events);
    }

    /** One directory is newer than the controller's log, and has entries of an extent that this log does not list. */
    @Test
    void recoversAClusterThatHasRunOnCopiesOfDifferentAges() {
        startCluster(5, LONG_INTERVAL, LONG_INTERVAL);
        appendEvents(1);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        List<Event> tieredEvents = scenario.readEvents(STREAM_NAME);
        scenario.setObjectStoreOutage(true);
        appendEvents(1);
        List<SimulatedNode> listedReplicas = findReplicasOfLastEvent();
        Runnable rollBack = scenario.getCluster().backUpStorage();
        listedReplicas.getLast().getProcess().losePower();
        scenario.world.runFor(Duration.ofSeconds(8));
        appendEvents(3);
        SimulatedNode newest = findReplicasOfLastEvent().stream()
                .filter(node -> !listedReplicas.contains(node))
                .findFirst()
                .orElseThrow();
        List<Event> events = new ArrayList<>(stopCluster());
        Runnable restoreNewest = newest.backUpStorage();
        rollBack.run();
        restoreNewest.run();
        scenario.startCluster(scenario.getCluster());
        newest.getProcess().losePower();
        appendEvents(1);
        scenario.setObjectStoreOutage(false);
        List<Event> laterEvents = stopCluster();
        events.addAll(laterEvents.subList(2 * tieredEvents.size(), laterEvents.size()));

        assertOnlyPrinted(events.subList(tieredEvents.size(), events.size()));

        assertRestoredEvents(tieredEvents);
    }

    @Test
    void printsTheEventsAfterARestoreHasTakenTheBucketOver() {
        List<Event> events = startAndStopWithUntieredEvents();
        List<SimulatedNode> oldNodes = getNodes();
        restoreCluster();
        scenario.stopCluster();
        long putCount = getBucket().getPutCount();

        assertThat(tierJournals(oldNodes))
                .allMatch(result ->
                        result.outcome() == Outcome.UNUSED && result.cause().contains("belongs to"));

        assertThat(describeEvents(printedEvents)).isEqualTo(describeEvents(events));
        assertThat(getBucket().getPutCount()).isEqualTo(putCount);
    }

    @Test
    void writesNoManifestToAnOldCopyOfTheBucket() {
        startCluster(1, LONG_INTERVAL, Duration.ofMillis(300));
        List<String> oldKeys = getBucket().getKeys();
        appendEvents(1);
        scenario.world.runFor(Duration.ofSeconds(2));
        stopCluster();
        var _ = getBucket().removeObjects(key -> !oldKeys.contains(key));

        assertThat(tierJournals(getNodes()))
                .anyMatch(result ->
                        result.outcome() == Outcome.UNUSED && result.cause().contains("old copy"));
    }

    @Test
    void tiersTheJournalsOfARestoredCluster() {
        startAndStopWithUntieredEvents();
        tierJournals(getNodes());
        restoreCluster();
        appendEvents(2);
        clusterId = scenario.fetchClusterId();
        List<Event> events = stopCluster();

        assertThat(countTieredEvents(tierJournals(getNodes()))).isEqualTo(12);

        assertThat(events).hasSize(48);
        assertRestoredEvents(events);
    }

    @Test
    void claimsTheBucketOfAClusterThatNeverReachedIt() {
        scenario = new RestoreScenario(1, LONG_INTERVAL, LONG_INTERVAL, 3);
        scenario.stopCluster();
        var bucket = new SimulatedObjectStore(scenario.world);
        bucket.setOutage(true);
        scenario.startCluster(
                new SimulatedCluster(scenario.world, scenario.getCluster().getConfig(), bucket, ""));
        scenario.waitUntilReady();
        clusterId = scenario.fetchClusterId();
        scenario.createStreamWithoutBucketCheck(STREAM_NAME, 1);
        appendEvents(2);
        List<Event> events = stopCluster();
        bucket.setOutage(false);

        assertThat(tierJournals(getNodes())).extracting(TieringResult::outcome).containsOnly(Outcome.COMPLETE);

        assertRestoredEvents(events);
    }

    /** The operator has found the voters' disks before the restore. */
    @Test
    void theOldClusterCanContinueAfterARun() {
        List<Event> events = startAndStopWithUntieredEvents();
        tierJournals(getNodes());

        restartCluster();
        appendEvents(1);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));

        List<Event> allEvents = stopCluster();
        assertThat(allEvents).hasSize(events.size() + 6);
        assertRestoredEvents(allEvents);
    }

    private void assertChunksDeletedAfterRestart(boolean journalsTiered) {
        startCluster(1, Duration.ofSeconds(1), LONG_INTERVAL);
        appendEvents(1);
        List<Event> events = stopCluster();
        if (journalsTiered) {
            assertThat(countTieredEvents(tierJournals(getNodes()))).isEqualTo(events.size());
        }
        restartCluster();
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));

        scenario.deleteStream(STREAM_NAME);
        scenario.world.runFor(ClusterConfig.ORPHAN_DELAY.multipliedBy(8));

        assertThat(getBucket().getKeys())
                .as("the chunks of the deleted stream")
                .noneMatch(key -> key.startsWith("data/"));
    }

    /** Every fifth seed has five nodes, so that no journal has all of a log. */
    private void startCluster(long seed, Duration manifestInterval, Duration windowAge) {
        scenario = new RestoreScenario(seed, manifestInterval, windowAge, seed % 5 == 0 ? 5 : 3);
        clusterId = scenario.fetchClusterId();
        scenario.createStream(STREAM_NAME, 1);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private List<Event> startAndStopWithUntieredEvents() {
        startCluster(1, LONG_INTERVAL, LONG_INTERVAL);
        appendEvents(6);
        return stopCluster();
    }

    /** Returns the events of the stream. */
    private List<Event> stopCluster() {
        List<Event> events = scenario.readEvents(STREAM_NAME);
        scenario.world.runFor(Duration.ofMillis(50));
        scenario.stopCluster();
        return events;
    }

    private void restartCluster() {
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
    }

    /** Each round appends one event to each of six keys, in one entry. */
    private void appendEvents(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            scenario.appendEvents(STREAM_NAME);
        }
    }

    /** Appends the sequences below {@code endSequence}, each in an entry of its own. */
    private void appendWithSequences(int endSequence) {
        StreamWriter writer = scenario.awaitResult(new WriterFactory(scenario.getClient(), Duration.ZERO)
                .openWriter(STREAM_NAME, WriterOptions.DEFAULT.withCallerSequences("gateway")));
        for (int sequence = 0; sequence < endSequence; sequence++) {
            writer.append(sequence, encodeRecord('a', sequence), (_, _) -> {}, 0);
            scenario.awaitResult(writer.flush());
        }
        writer.close();
    }

    private static byte[] encodeRecord(int key, long number) {
        return EventRecord.encode(
                new byte[] {(byte) key},
                Long.toString(number).getBytes(StandardCharsets.UTF_8),
                EventRecord.NO_EVENT_TIME,
                List.of());
    }

    private void writeCheckpoint() {
        scenario.awaitResult(scenario.getClient()
                .callContainer(
                        scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME))
                                .segments()
                                .getFirst()
                                .containerId(),
                        new SegmentMessage.WriteCheckpoint(),
                        Success.class));
    }

    /** Stops the cluster during a split and an append, and returns the events that a reader has received before. */
    private List<Event> runRandomOperations() {
        for (int step = scenario.choices.chooseMagnitude(3, 40); step > 0; step--) {
            appendEvents(1);
            switch (scenario.choices.chooseOne(List.of(0, 0, 1, 2, 3, 4))) {
                case 0 -> scenario.scaleStream(STREAM_NAME);
                case 1 -> scenario.world.runFor(Duration.ofMillis(scenario.choices.chooseMagnitude(10, 3000)));
                case 2 -> {
                    scenario.choices.chooseOne(getNodes()).restart();
                    scenario.waitUntilReady();
                }
                default -> {}
            }
        }
        List<Event> events = scenario.readEvents(STREAM_NAME);
        StreamWriter writer = scenario.awaitResult(
                new WriterFactory(scenario.getClient(), Duration.ZERO).openWriter(STREAM_NAME, WriterOptions.DEFAULT));
        var _ = scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8("c5")), List.of());
        for (int index = scenario.choices.chooseMagnitude(1, 100); index > 0; index--) {
            long number = 1_000_000L - index;
            writer.append(number, encodeRecord('a' + index % 6, number), (_, _) -> {}, 0);
            scenario.world.runFor(Duration.ofNanos(300_000));
        }
        scenario.stopCluster();
        return events;
    }

    private List<TieringResult> tierJournals(List<SimulatedNode> nodes) {
        SimulatedProcess process = scenario.world.startProcess("tier-journals");
        CompletableFuture<List<TieringResult>> results =
                scenario.getCluster().startJournalTiering(process, nodes, (_, event) -> printedEvents.add(event));
        scenario.world.runUntil(results::isDone, TIMEOUT);
        scenario.world.runFor(Duration.ofSeconds(5));
        process.getAllocator().checkNoLeaks();
        process.kill();
        return results.join();
    }

    /** Requires that a run on all directories prints each of {@code expectedEvents} once, and writes no object. */
    private void assertOnlyPrinted(List<Event> expectedEvents) {
        List<String> keys = getBucket().getKeys();

        assertThat(tierJournals(getNodes())).isNotEmpty().allSatisfy(result -> {
            assertThat(result.outcome()).isEqualTo(Outcome.UNUSED);
            assertThat(result.cause()).contains("one copy at a time");
        });

        assertThat(getBucket().getKeys()).isEqualTo(keys);
        assertThat(describeEvents(printedEvents))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(describeEvents(expectedEvents));
    }

    private RestoreResult restoreCluster() {
        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();
        return scenario.restoreCluster();
    }

    private void assertRestoredEvents(List<Event> expectedEvents) {
        restoreCluster();
        assertThat(describeEvents(scenario.readEvents(STREAM_NAME))).isEqualTo(describeEvents(expectedEvents));
    }

    private void assertPrefixes(List<Event> original, RestoreResult result) {
        List<Event> restored = scenario.readEvents(STREAM_NAME);
        assertIncreasingPerKey(restored);
        Map<String, List<Long>> restoredNumbers = RestoreScenario.groupByKey(restored);
        RestoreScenario.groupByKey(original).forEach((key, numbers) -> {
            List<Long> prefix = restoredNumbers.getOrDefault(key, List.of());
            int count = Math.min(prefix.size(), numbers.size());
            assertThat(prefix.subList(0, count)).isEqualTo(numbers.subList(0, count));
        });
        Instant completeBefore = result.streams().getFirst().completeBefore();
        assertThat(describeEvents(restored))
                .containsAll(describeEvents(original.stream()
                        .filter(event -> event.getAppendTime().isBefore(completeBefore))
                        .toList()));
    }

    private static void assertIncreasingPerKey(List<Event> events) {
        assertThat(RestoreScenario.groupByKey(events).values())
                .allSatisfy(numbers -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
    }

    private List<SimulatedNode> findReplicasOfLastEvent() {
        Event event = scenario.readEvents(STREAM_NAME).getLast();
        scenario.world.runFor(Duration.ofMillis(50));
        return getNodes().stream()
                .filter(node ->
                        node.getDisk().listFiles().stream().anyMatch(file -> findAppendTime(node, file, event) >= 0))
                .toList();
    }

    /** Returns the position of the event's append time in {@code file}, in a block's header or a compact entry, or -1. */
    private static int findAppendTime(SimulatedNode node, FileInfo file, Event event) {
        ByteBuf content = Unpooled.wrappedBuffer(node.getDisk().getContent(file.name()));
        ByteBuf compactTime = Unpooled.buffer();
        Varints.writeSigned(event.appendTimeMicros(), compactTime);
        int position = ByteBufUtil.indexOf(Unpooled.copyLong(event.appendTimeMicros()), content);
        return position >= 0 ? position : ByteBufUtil.indexOf(compactTime, content);
    }

    /** Flips a bit in the stored append time of the event's block. */
    private static void corruptEvent(SimulatedNode node, Event event) {
        int flipCount = 0;
        for (FileInfo file : node.getDisk().listFiles()) {
            int position = findAppendTime(node, file, event);
            if (position >= 0) {
                node.getDisk().flipBit(file.name(), position);
                flipCount++;
            }
        }
        assertThat(flipCount).isEqualTo(1);
    }

    private static List<String> describeEvents(List<Event> events) {
        return events.stream()
                .map(event -> "%d/%d at %d: %s"
                        .formatted(
                                event.segmentId(),
                                event.offset(),
                                event.appendTimeMicros(),
                                new String(event.value(), StandardCharsets.UTF_8)))
                .toList();
    }

    private List<String> describeFiles() {
        return getNodes().stream()
                .map(SimulatedNode::getDisk)
                .flatMap(disk -> disk.listFiles().stream()
                        .map(file -> file + " " + Arrays.hashCode(disk.getContent(file.name()))))
                .toList();
    }

    private static TieringResult findResultWithEvents(List<TieringResult> results) {
        return results.stream()
                .filter(result -> result.tieredEventCount() + result.exportedEventCount() > 0)
                .findFirst()
                .orElseThrow();
    }

    private static long countTieredEvents(List<TieringResult> results) {
        return results.stream().mapToLong(TieringResult::tieredEventCount).sum();
    }

    private List<SimulatedNode> getNodes() {
        return scenario.getCluster().getNodes();
    }

    private SimulatedObjectStore getBucket() {
        return scenario.getCluster().getObjectStore();
    }
}
