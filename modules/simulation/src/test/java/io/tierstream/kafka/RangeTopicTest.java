package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.EventWriter;
import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.group.CommittedOffsets;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka consumers of an ordered stream, whose partitions have the keys below "3", below "6", and the rest. */
class RangeTopicTest {
    private static final StreamUpdate NO_UPDATE = new StreamUpdate(null, null, null);

    private SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final List<String> values = new ArrayList<>();
    private int valueBytes;

    @Test
    void offsetsAreDenseAndStableThroughScalingTieringAndRestarts() {
        appendWhileScaling();
        NavigableMap<Long, String> first = createConsumer(0, 0).readAll();
        assertKeyOrder(first.values(), 0, 3);
        assertThat(first.firstKey()).isZero();
        assertThat(first.lastKey()).isEqualTo(first.size() - 1);

        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        for (long offset = first.size(); offset >= 0; offset -= 1 + first.size() / 7) {
            assertThat(createConsumer(1, 0).readToEnd(offset)).isEqualTo(first.tailMap(offset));
        }
        assertThatThrownBy(() -> createConsumer(2, 0).readToEnd(first.size() + 1))
                .isInstanceOf(OffsetOutOfRangeException.class);
        assertThat(createConsumer(0, 3).fetchRecords(0).errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }

    @Test
    void timestampSelectsTheFirstRecordByEventTimeOrElseAppendTime() {
        scaleStream(List.of("1"), List.of());
        appendEvents(100);
        long middleMillis = getTime().toEpochMilli();
        appendEvents(100);
        long futureMillis = getTime().plus(Duration.ofDays(1)).toEpochMilli();
        SimulatedConsumer consumer = createConsumer(0, 0);
        long futureOffset = consumer.listOffset(LATEST_TIMESTAMP);
        appendEvents(10, futureMillis * 1000);
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        scaleStream(List.of("2"), List.of("1"));
        appendEvents(100);

        assertThat(consumer.listOffset(0)).isZero();
        assertThat(consumer.listOffset(middleMillis)).isEqualTo(30);
        assertThat(consumer.listOffset(futureMillis)).isEqualTo(futureOffset);
        assertThat(consumer.listOffset(futureMillis + 1)).isEqualTo(-1);
    }

    @Test
    void truncationMovesTheStartAndKeepsTheOtherOffsets() {
        appendWhileScaling();
        Instant time = getTime();
        long startOffset = createConsumer(0, 0).listOffset(LATEST_TIMESTAMP);
        appendWhileScaling();
        NavigableMap<Long, String> before = createConsumer(0, 0).readAll();
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, time));
        listeners.world.runFor(Duration.ofSeconds(30));

        assertThat(createConsumer(1, 0).listOffset(EARLIEST_TIMESTAMP)).isEqualTo(startOffset);
        for (int listenerIndex = 0; listenerIndex < 3; listenerIndex++) {
            SimulatedConsumer consumer = createConsumer(listenerIndex, 0);
            assertThatThrownBy(() -> consumer.readToEnd(startOffset - 1)).isInstanceOf(OffsetOutOfRangeException.class);
            assertThat(consumer.readToEnd(startOffset)).isEqualTo(before.tailMap(startOffset));
        }
    }

    @Test
    void mergeAcrossPartitionsLeavesGapsAndKeepsEveryEventInItsPartition() {
        appendEvents(100);
        scaleStream(List.of(), List.of("3", "6"));
        appendEvents(100);
        NavigableMap<Long, String> merged = createConsumer(0, 1).readAll();
        scaleStream(List.of("3", "4", "6"), List.of());
        appendEvents(100);

        NavigableMap<Long, String> all = createConsumer(1, 1).readAll();
        assertKeyOrder(all.values(), 3, 6);
        assertThat(all).containsAllEntriesOf(merged);
        assertThat(all.lastKey()).isEqualTo(30 + 100 + 30 - 1);
        assertKeyOrder(createConsumer(1, 2).readAll().values(), 6, 10);
    }

    @Test
    void newPartitionsHaveTheWholeHistoryUnderNewOffsets() {
        appendWhileScaling();
        SimulatedConsumer running = createConsumer(0, 0);
        long oldEndOffset = running.readAll().lastKey() + 1;
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC, NO_UPDATE, TopicOptions.ofBoundaries(List.of(Bytes.ofUtf8("5"), Bytes.ofUtf8("8")))));
        listeners.world.runFor(Duration.ofSeconds(3));
        running.fetchRecords(oldEndOffset);
        running.fetchRecords(oldEndOffset);
        appendWhileScaling();

        NavigableMap<Long, String> first = running.readToEnd(oldEndOffset);
        assertKeyOrder(first.values(), 0, 5);
        assertThat(first.firstKey()).isGreaterThan(oldEndOffset);
        assertThat(createConsumer(1, 0).readAll()).isEqualTo(first);
        long middleOffset = List.copyOf(first.keySet()).get(first.size() / 4);
        assertThat(createConsumer(2, 0).readToEnd(middleOffset)).isEqualTo(first.tailMap(middleOffset));
        assertKeyOrder(createConsumer(1, 1).readAll().values(), 5, 8);
        assertKeyOrder(createConsumer(1, 2).readAll().values(), 8, 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void restoreGivesNoOffsetToAnotherEventAndSkipsNone(int restoreCount) {
        NavigableMap<Long, String> seen = new TreeMap<>();
        for (int index = 0; index < restoreCount; index++) {
            appendWhileScaling();
            listeners.world.runFor(Duration.ofSeconds(5));
            appendEvents(100);
            listeners.awaitResult(listeners.admin.flushStream(TOPIC));
            appendEvents(100);
            seen.putAll(createConsumer(0, 0).readAll());
            listeners = listeners.replaceCluster();
            listeners.awaitResult(listeners.admin.restoreCluster());
        }
        appendEvents(100);

        NavigableMap<Long, String> restored = createConsumer(0, 0).readAll();
        assertThat(restored.values())
                .containsExactlyInAnyOrderElementsOf(selectValues(
                        ScriptedCluster.readEvents(listeners.world, listeners.client, listeners.client.getLoop(), TOPIC)
                                .stream()
                                .map(event -> new String(event.value(), UTF_8))
                                .toList(),
                        0,
                        3));
        assertThat(restored.firstKey()).isZero();
        restored.forEach(
                (offset, value) -> assertThat(seen.getOrDefault(offset, value)).isEqualTo(value));
        for (long offset : List.of(seen.lastKey() + 1, seen.lastKey() - 40, 500L)) {
            NavigableMap<Long, String> resumed = createConsumer(1, 0).readToEnd(offset);
            assertThat(resumed).isEqualTo(restored.tailMap(resumed.firstKey()));
            assertThat(seen.headMap(offset).values())
                    .containsAll(restored.headMap(resumed.firstKey()).values());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void historyOfAHundredSegmentsStaysWithinTheReadMemory(int consumerCount) {
        scaleStream(IntStream.range(1, 100).mapToObj("0/%02d"::formatted).toList(), List.of());
        valueBytes = 20_000;
        for (int round = 0; round < 2; round++) {
            appendEvents(4000, EventWriter.NO_EVENT_TIME, index -> "0/%02d".formatted(index % 100));
            listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        }
        ReadMemory memory = listeners.readMemories.getFirst();
        var exceeded = new AtomicBoolean();
        listeners.world.getNetwork().addObserver((_, _, _, _) -> exceeded.compareAndSet(false, memory.isOverLimit()));

        List<SimulatedConsumer> consumers =
                Stream.generate(() -> createConsumer(0, 0)).limit(consumerCount).toList();
        consumers.forEach(consumer -> consumer.fetchRecords(0)); // Their cursors then compete for the memory.
        for (SimulatedConsumer consumer : consumers) {
            assertThat(consumer.readAll().values()).containsExactlyInAnyOrderElementsOf(values);
        }
        assertThat(exceeded).isFalse();
    }

    @Test
    void lagCountsTheEventsAfterEachCommit() {
        appendWhileScaling();
        commitOffset(25);

        List<KafkaGroupDescription> groups =
                listeners.awaitResult(new KafkaGroupQuery(listeners.client).describeGroups(TOPIC));
        assertThat(groups.getFirst().lagEventCount()).isEqualTo(values.size() - 25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupStartsAnAddedPartitionWithItsFirstEvent(boolean committedSince) {
        commitOffset(0);
        appendEvents(100);
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                NO_UPDATE,
                TopicOptions.ofBoundaries(
                        Stream.of("1", "2", "8").map(Bytes::ofUtf8).toList())));
        if (committedSince) {
            commitOffset(createConsumer(0, 0).listOffset(LATEST_TIMESTAMP));
        }

        var request = new OffsetFetchRequestData()
                .setGroupId("readers")
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(3))));
        long offset = listeners
                .awaitResult(listeners.callListener(
                        0,
                        context -> new CommittedOffsets(context, new GroupCoordinator(context))
                                .fetchOffsets(request, ClientKind.JAVA)))
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .committedOffset();
        assertKeyOrder(createConsumer(0, 3).readToEnd(offset).values(), 8, 10);
    }

    @Test
    void resumedSearchFindsAnEventThatWasAcknowledgedAfterItBegan() {
        appendEvents(10, 5000, _ -> "7");
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC, NO_UPDATE, TopicOptions.ofBoundaries(List.of(Bytes.ofUtf8("7"), Bytes.ofUtf8("8")))));
        listeners.cluster.getNodes().forEach(SimulatedNode::restart); // Empties the caches.
        listeners.world.runFor(Duration.ofSeconds(20));
        SimulatedConsumer consumer = createConsumer(0, 0);
        listeners.cluster.getObjectStore().setOutage(true);
        assertThatThrownBy(() -> consumer.listOffset(5)).isInstanceOf(RetriableException.class);
        appendEvents(1, 5000, _ -> "0");
        listeners.cluster.getObjectStore().setOutage(false);

        assertThat(consumer.listOffset(5)).isEqualTo(consumer.readAll().firstKey());
    }

    @Test
    void prefixTopicHasOnlyItsKeysAtTheOffsetsOfTheStream() {
        appendWhileScaling();
        addPrefixTopic(TOPIC + ".four", "4");
        appendWhileScaling();
        var consumer = new SimulatedConsumer(listeners, 1, TOPIC + ".four", 0);

        NavigableMap<Long, String> records = consumer.readAll();

        assertKeyOrder(records.values(), 4, 5);
        assertThat(createConsumer(0, 1).readAll()).containsAllEntriesOf(records);
        assertThat(consumer.listOffset(0)).isEqualTo(records.firstKey());
        long middleOffset = records.ceilingKey(records.lastKey() / 2);
        assertThat(new SimulatedConsumer(listeners, 2, TOPIC + ".four", 0).readToEnd(middleOffset))
                .isEqualTo(records.tailMap(middleOffset));
        assertThat(new SimulatedConsumer(listeners, 1, TOPIC + ".four", 1)
                        .fetchRecords(0)
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        assertThat(new SimulatedConsumer(listeners, 1, TOPIC + ".five", 0)
                        .fetchRecords(0)
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }

    @Test
    void prefixTopicFollowsAChangeOfThePartitions() {
        addPrefixTopic(TOPIC + ".eu", "eu/");
        appendEvents(
                40,
                EventWriter.NO_EVENT_TIME,
                index -> List.of("a", "eu/1", "eu/7", "us/1").get(index % 4));
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                NO_UPDATE,
                TopicOptions.ofBoundaries(
                        Stream.of("eu/", "eu/5", "eu0").map(Bytes::ofUtf8).toList())));

        for (int partition = 0; partition < 2; partition++) {
            assertThat(new SimulatedConsumer(listeners, 0, TOPIC + ".eu", partition).readAll())
                    .hasSize(10)
                    .isEqualTo(createConsumer(0, partition + 1).readAll());
        }
        assertThat(new SimulatedConsumer(listeners, 0, TOPIC + ".eu", 2)
                        .fetchRecords(0)
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }

    @Test
    void prefixTopicKeepsItsNameAndPrefix() {
        addPrefixTopic(TOPIC + ".eu", "eu/");
        addPrefixTopic(TOPIC + ".eu", "eu/");
        listeners.awaitResult(listeners.admin.createStream(TOPIC + ".us", StreamConfig.DEFAULT, List.of()));

        assertThatThrownBy(() -> addPrefixTopic(TOPIC + ".eu", "e")).hasMessageContaining("cannot be changed");
        assertThatThrownBy(() -> addPrefixTopic("other.eu", "eu/")).hasMessageContaining("must be named");
        assertThatThrownBy(() -> addPrefixTopic(TOPIC + ".us", "us/")).hasMessageContaining("a stream has the name");
        assertThatThrownBy(() -> addPrefixTopic(TOPIC + ".all", "")).hasMessageContaining("key prefix");
        assertThatThrownBy(() -> listeners.awaitResult(
                        listeners.admin.createStream(TOPIC + ".eu", StreamConfig.DEFAULT, List.of())))
                .hasMessageContaining("is a prefix topic");
    }

    private void addPrefixTopic(String name, String keyPrefix) {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                NO_UPDATE,
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(name, Bytes.ofUtf8(keyPrefix))))));
    }

    private void commitOffset(long offset) {
        var commit = new OffsetCommitRequestData()
                .setGroupId("readers")
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
        listeners.awaitResult(listeners.callListener(
                0,
                context -> new CommittedOffsets(context, new GroupCoordinator(context))
                        .commitOffsets(commit, ChangeGuard.NONE)));
    }

    private SimulatedConsumer createConsumer(int listenerIndex, int partition) {
        return new SimulatedConsumer(listeners, listenerIndex, partition);
    }

    private Instant getTime() {
        listeners.world.runFor(Duration.ofSeconds(2));
        Instant time = Instant.EPOCH.plus(listeners.client.getLoop().getWallTimeMicros(), ChronoUnit.MICROS);
        listeners.world.runFor(Duration.ofSeconds(2));
        return time;
    }

    /** Leaves the first partition with two segments. It has enough epochs for lineage marks, and enough events for a search. */
    private void appendWhileScaling() {
        for (int round = 0; round < 5; round++) {
            scaleStream(List.of("1", "2"), List.of());
            appendEvents(3000);
            scaleStream(List.of(), List.of(round % 2 == 0 ? "1" : "2"));
            appendEvents(1000);
            if (round % 2 == 1) {
                listeners.awaitResult(listeners.admin.flushStream(TOPIC));
            }
        }
    }

    private void scaleStream(List<String> splitKeys, List<String> mergeKeys) {
        listeners.awaitResult(listeners.admin.scaleStream(
                TOPIC,
                splitKeys.stream().map(Bytes::ofUtf8).toList(),
                mergeKeys.stream().map(Bytes::ofUtf8).toList()));
    }

    private void appendEvents(int eventCount) {
        appendEvents(eventCount, EventWriter.NO_EVENT_TIME);
    }

    private void appendEvents(int eventCount, long eventTimeMicros) {
        appendEvents(eventCount, eventTimeMicros, index -> String.valueOf(index % 10));
    }

    /** Each value is its index among all events. */
    private void appendEvents(int eventCount, long eventTimeMicros, IntFunction<String> keySelector) {
        StreamWriter writer = listeners.awaitResult(
                new WriterFactory(listeners.client, Duration.ZERO).openWriter(TOPIC, WriterOptions.DEFAULT));
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int sequence = 0; sequence < eventCount; sequence++) {
            byte[] key = keySelector.apply(values.size()).getBytes(UTF_8);
            values.add(String.valueOf(values.size()));
            byte[] value = (values.getLast() + " ".repeat(valueBytes)).getBytes(UTF_8);
            var result = new CompletableFuture<Void>();
            writer.append(
                    sequence,
                    EventRecord.encode(key, value, eventTimeMicros, List.of()),
                    (_, error) -> {
                        assertThat(error).isNull();
                        result.complete(null);
                    },
                    0);
            results.add(result);
            if (sequence % 20 == 0) {
                listeners.world.runFor(Duration.ofMillis(2));
            }
        }
        listeners.awaitResult(Futures.collectResults(results));
    }

    /** Requires exactly the events of the keys from {@code firstKey} until {@code endKey}, each key's in order. */
    private void assertKeyOrder(Collection<String> actual, int firstKey, int endKey) {
        assertThat(actual).hasSameSizeAs(selectValues(values, firstKey, endKey));
        for (int key = firstKey; key < endKey; key++) {
            assertThat(selectValues(actual, key, key + 1)).isEqualTo(selectValues(values, key, key + 1));
        }
    }

    private static List<String> selectValues(Collection<String> candidates, int firstKey, int endKey) {
        return candidates.stream()
                .filter(value -> Integer.parseInt(value) % 10 >= firstKey && Integer.parseInt(value) % 10 < endKey)
                .toList();
    }
}
