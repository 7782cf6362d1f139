package io.tierstream.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.RestoreResult;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore and status name each object that is needed and absent or truncated, and no other. */
class BucketAuditTest {
    private static final String STREAM_NAME = "fleet";
    private static final int KEY_COUNT = 6;
    private static final int ROUND_COUNT = 20;
    private static final int EVENT_COUNT = KEY_COUNT * ROUND_COUNT;

    /** The pause between two passes of the audit is 2,880 intervals. */
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private RestoreScenario scenario;
    private String clusterId;
    private IntFunction<String> writerIdsByRound = _ -> "gateway";

    static LongStream createSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 4));
    }

    @ParameterizedTest
    @CsvSource({
        ".parquet, false",
        ".parquet, true",
        ".pages, false",
        ".pages, true",
        ".fingerprints, false",
        ".fingerprints, true",
        "lineage/, false",
        "lineage/, true",
        "manifest/, false",
        "manifest/, true"
    })
    void restoreNamesADamagedObjectUnlessNothingNeedsIt(String keyPart, boolean truncated) {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        List<String> keys =
                original.getKeys().stream().filter(key -> key.contains(keyPart)).toList();
        assertThat(keys).isNotEmpty();

        for (String key : keys) {
            startClusterOnCopy(original, copy -> damageObject(copy, key, truncated));
            CompletableFuture<RestoreResult> restore = scenario.getAdmin().restoreCluster();
            scenario.world.runUntil(restore::isDone, Duration.ofMinutes(5));
            if (restore.isCompletedExceptionally()) {
                assertThat(restore.exceptionNow().getMessage())
                        .containsAnyOf(key, "container-%d/".formatted(ObjectKeys.parseContainerId(key)));
                continue;
            }
            RestoreResult result = restore.join();
            if (result.missingChunks().objectKeys().isEmpty()) {
                assertThat(scenario.readEvents(STREAM_NAME)).as(key).hasSize(EVENT_COUNT);
                appendRounds(0, ROUND_COUNT);
                assertThat(scenario.readEvents(STREAM_NAME)).as(key).hasSize(EVENT_COUNT);
            } else {
                assertThat(result.missingChunks().objectKeys()).containsExactly(key);
            }
        }
    }

    /** Only SQL reads the footer. */
    @Test
    void restoreNamesAChunkThatLacksItsLastByte() {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        String key = original.getKeys().stream()
                .filter(candidate -> candidate.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        byte[] content = requireNonNull(original.findObject(key));
        startClusterOnCopy(original, copy -> scenario.putObject(copy, key, Arrays.copyOf(content, content.length - 1)));

        assertThat(scenario.restoreCluster().missingChunks().objectKeys()).containsExactly(key);

        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(fetchProblems()).anyMatch(problem -> problem.message().contains(key));
    }

    /** The containers between the last manifest and the one with events have no objects. */
    @ParameterizedTest
    @ValueSource(strings = {"manifest/.*", "(manifest|fence)/.*", "(manifest|fence|index)/.*"})
    void restoreRefusesABucketThatLacksTheManifestsOfTheLastContainers(String missingKeyPattern) {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        int lastId = original.getKeys().stream()
                .filter(key -> key.startsWith("data/"))
                .mapToInt(ObjectKeys::parseContainerId)
                .max()
                .orElseThrow();
        assertThat(lastId).isGreaterThan(1);

        startClusterOnCopy(original, copy -> {
            var _ = copy.removeObjects(key -> ObjectKeys.parseContainerId(key) > 0
                    && (key.matches(missingKeyPattern) || ObjectKeys.parseContainerId(key) < lastId));
        });

        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining("has no manifest");
    }

    @Test
    void restoreNamesTheContainersOfWhichTheBucketHasNothing() {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        startClusterOnCopy(original, _ -> {});
        assertThat(scenario.restoreCluster().missingContainerIds()).isEmpty();

        startClusterOnCopy(original, copy -> {
            var _ = copy.removeObjects(key -> ObjectKeys.parseContainerId(key) >= 4);
        });

        assertThat(scenario.restoreCluster().missingContainerIds()).containsExactly(4, 5);
    }

    /** A stream derives its writer entries from the fingerprints only once. */
    @Test
    void deduplicatesResendsAfterMissingFingerprintsArePutBack() {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        startClusterOnCopy(original, _ -> {});
        Runnable restoreObjects = getBucket().removeObjects(key -> key.endsWith(".fingerprints"));
        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining(".fingerprints");

        restoreObjects.run();

        assertThat(scenario.restoreCluster().missingChunks().objectKeys()).isEmpty();
        appendRounds(0, ROUND_COUNT);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(EVENT_COUNT);
    }

    @Test
    void deduplicatesResendsIfFingerprintsVanishAfterTheirCheck() {
        writeHistory();
        startClusterOnCopy(stopCluster(), _ -> {});
        List<Runnable> restoreActions = new ArrayList<>();
        scenario.world.getNetwork().addObserver((_, _, _, message) -> {
            if (restoreActions.isEmpty()
                    && message instanceof Request request
                    && request.body() instanceof AddRestoredStream) {
                restoreActions.add(getBucket().removeObjects(key -> key.endsWith(".fingerprints")));
            }
        });
        assertThat(runRestore()).isNotEmpty();

        restoreActions.getFirst().run();

        assertThat(scenario.restoreCluster().missingChunks().objectKeys()).isEmpty();
        appendRounds(0, ROUND_COUNT);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(EVENT_COUNT);
    }

    @Test
    void restoreContinuesWithoutFingerprintsThatAreDeclaredLost() {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        startClusterOnCopy(
                original,
                copy -> listKeys(original, ".fingerprints").forEach(key -> scenario.putObject(copy, key, new byte[1])));

        assertThat(runRestore()).isEmpty();

        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(EVENT_COUNT);
    }

    /** One flipped bit in each 16 bytes damages both copies of every index page, and keeps the object's size. */
    @ParameterizedTest
    @CsvSource({".pages, false", ".pages, true", ".fingerprints, true"})
    void deduplicatesResendsAfterAnyDamagedObjectIsPutBack(String suffix, boolean corrupt) {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        for (String key : listKeys(original, suffix)) {
            byte[] content = requireNonNull(original.findObject(key));
            startClusterOnCopy(original, copy -> {
                if (corrupt) {
                    byte[] damaged = content.clone();
                    for (int index = 0; index < damaged.length; index += 16) {
                        damaged[index] ^= 1;
                    }
                    scenario.putObject(copy, key, damaged);
                } else {
                    damageObject(copy, key, false);
                }
            });
            var _ = runRestore();
            scenario.world.runFor(Duration.ofSeconds(5));

            scenario.putObject(getBucket(), key, content);

            assertThat(scenario.restoreCluster().missingChunks().objectKeys()).isEmpty();
            // A resend that starts with older duplicates would hide a writer entry that lacks the last round.
            appendRounds(ROUND_COUNT - 1, ROUND_COUNT);
            appendRounds(0, ROUND_COUNT);
            assertThat(scenario.readEvents(STREAM_NAME)).as(key).hasSize(EVENT_COUNT);
        }
    }

    @Test
    void restoreContinuesWithoutAnIndexPackThatIsDeclaredLost() {
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        int restoredCount = 0;
        for (String key : listKeys(original, ".pages")) {
            startClusterOnCopy(original, copy -> damageObject(copy, key, false));
            if (runRestore().contains(key + ".lost")) {
                assertThat(scenario.listStreams()).isEmpty();

                scenario.putObject(getBucket(), key + ".lost", new byte[1]);

                assertThat(runRestore()).contains(key).doesNotContain(".lost");
                restoredCount += scenario.listStreams().size();
            }
        }
        assertThat(restoredCount).isPositive();
    }

    /** Refusing the resend would keep the promise too. */
    @Test
    @ExpectedFailure(bug = "lost-index-pack-duplicates-resends", message = "the duplicates of a resend")
    void storesNoResendTwiceAfterAnIndexPackIsDeclaredLost() {
        writerIdsByRound = round -> "gateway-" + round;
        writeHistory();
        SimulatedObjectStore original = stopCluster();
        for (String key : listKeys(original, ".pages")) {
            startClusterOnCopy(original, copy -> damageObject(copy, key, false));
            if (runRestore().contains(key + ".lost")) {
                scenario.putObject(getBucket(), key + ".lost", new byte[1]);
                var _ = runRestore();
                if (scenario.listStreams().isEmpty()) {
                    continue;
                }
                List<StreamWriter> writers = IntStream.range(0, ROUND_COUNT)
                        .mapToObj(round -> startRounds(round, round + 1))
                        .toList();
                scenario.world.runFor(Duration.ofSeconds(2));
                writers.forEach(StreamWriter::close);
                scenario.putObject(getBucket(), key, requireNonNull(original.findObject(key))); // For the read.

                assertThat(scenario.readEvents(STREAM_NAME))
                        .extracting(event -> new String(requireNonNull(event.value()), StandardCharsets.UTF_8))
                        .as("the duplicates of a resend")
                        .doesNotHaveDuplicates();
            }
        }
    }

    /** The owners have the pages in their caches, so no read fails yet. */
    @ParameterizedTest
    @ValueSource(strings = {".pages", ".fingerprints"})
    void statusNamesAMissingObjectThatNobodyReads(String suffix) {
        writeHistory();
        Runnable restoreObjects = getBucket().removeObjects(key -> key.endsWith(suffix));
        scenario.world.runFor(INTERVAL.multipliedBy(3500));

        assertThat(fetchProblems())
                .isNotEmpty()
                .allMatch(problem -> problem.message().contains(suffix));

        restoreObjects.run();
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(fetchProblems()).isEmpty();
    }

    /** Objects are deleted without a delay, while the slow reads of repeated audits are in progress. */
    @ParameterizedTest
    @MethodSource("createSeeds")
    void reportsNothingBesideCompactionTruncationAndDeletion(long seed) {
        startCluster(seed);
        scenario.createStream(STREAM_NAME, 3);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.replaceCluster(3);
        scenario.restoreCluster();
        getBucket().setReadDelay(_ -> scenario.choices.chooseMagnitude(1, 300) * 1_000_000L);

        for (int round = 0; round < 40; round++) {
            var audit = scenario.getAdmin().restoreCluster();
            appendRounds(round, round + 1);
            switch (scenario.choices.chooseOne(List.of(0, 1, 2, 3, 4, 5))) {
                case 0 -> scenario.truncateStream(STREAM_NAME);
                case 1 -> {
                    scenario.deleteStream(STREAM_NAME);
                    scenario.world.runUntil(() -> scenario.listStreams().isEmpty(), Duration.ofMinutes(1));
                    scenario.createStream(STREAM_NAME, 3);
                }
                case 2 -> scenario.scaleStream(STREAM_NAME);
                default -> scenario.world.runFor(Duration.ofMillis(400));
            }
            assertThat(scenario.awaitResult(audit).missingChunks().objectKeys()).isEmpty();
            assertThat(fetchProblems()).isEmpty();
        }
    }

    /** The index has pages of four entries, so that a short history has several packs. */
    private void startCluster(long seed) {
        var catalog = new CatalogConfig(
                4,
                4,
                4096,
                INTERVAL.toNanos(),
                0,
                ClusterConfig.ORPHAN_DELAY.toNanos(),
                16 << 20,
                Duration.ofSeconds(2).toNanos(),
                1 << 20);
        scenario = new RestoreScenario(
                seed,
                StoreConfig.createDefault(64 << 20)
                        .withWindow(1 << 20, INTERVAL.toNanos())
                        .withCatalog(catalog),
                3);
        clusterId = scenario.fetchClusterId();
    }

    private void writeHistory() {
        startCluster(1);
        scenario.createStream(STREAM_NAME, KEY_COUNT);
        for (int round = 0; round < ROUND_COUNT; round++) {
            appendRounds(round, round + 1);
            if (round % 2 == 0) {
                scenario.scaleStream(STREAM_NAME);
            }
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    /** Each round has one event of each key, with the same sequence in every call. */
    private void appendRounds(int firstRound, int endRound) {
        StreamWriter writer = startRounds(firstRound, endRound);
        scenario.awaitResult(writer.flush());
        writer.close();
    }

    private StreamWriter startRounds(int firstRound, int endRound) {
        StreamWriter writer = scenario.awaitResult(new WriterFactory(scenario.getClient(), Duration.ZERO)
                .openWriter(
                        STREAM_NAME, WriterOptions.DEFAULT.withCallerSequences(writerIdsByRound.apply(firstRound))));
        for (int sequence = firstRound * KEY_COUNT; sequence < endRound * KEY_COUNT; sequence++) {
            byte[] key = {(byte) ('a' + sequence % KEY_COUNT)};
            byte[] value = Integer.toString(sequence).getBytes(StandardCharsets.UTF_8);
            writer.append(
                    sequence, EventRecord.encode(key, value, EventRecord.NO_EVENT_TIME, List.of()), (_, _) -> {}, 0);
        }
        return writer;
    }

    /** Returns the message of the restore's failure, or an empty string. */
    private String runRestore() {
        CompletableFuture<RestoreResult> restore = scenario.getAdmin().restoreCluster();
        scenario.world.runUntil(restore::isDone, Duration.ofMinutes(5));
        return restore.isCompletedExceptionally()
                ? requireNonNull(restore.exceptionNow().getMessage())
                : "";
    }

    private static List<String> listKeys(SimulatedObjectStore bucket, String suffix) {
        List<String> keys =
                bucket.getKeys().stream().filter(key -> key.endsWith(suffix)).toList();
        assertThat(keys).isNotEmpty();
        return keys;
    }

    private SimulatedObjectStore stopCluster() {
        scenario.stopCluster();
        return getBucket();
    }

    private void startClusterOnCopy(SimulatedObjectStore original, Consumer<SimulatedObjectStore> damage) {
        scenario.stopCluster();
        var copy = new SimulatedObjectStore(scenario.world);
        copy.copyObjects(original);
        damage.accept(copy);
        scenario.startCluster(
                new SimulatedCluster(scenario.world, scenario.getCluster().getConfig(), copy, clusterId));
        scenario.waitUntilReady();
    }

    private void damageObject(SimulatedObjectStore bucket, String key, boolean truncated) {
        byte[] content = requireNonNull(bucket.findObject(key));
        if (truncated) {
            scenario.putObject(bucket, key, Arrays.copyOf(content, Math.min(content.length / 3, 40)));
        } else {
            var _ = bucket.removeObjects(key::equals);
        }
    }

    private List<Problem> fetchProblems() {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems().stream()
                .filter(problem -> problem.code() == ProblemCode.CHUNK_DAMAGED)
                .toList();
    }

    private SimulatedObjectStore getBucket() {
        return scenario.getCluster().getObjectStore();
    }
}
