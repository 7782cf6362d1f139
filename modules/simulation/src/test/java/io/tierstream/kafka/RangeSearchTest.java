package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.StreamUpdate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches for offsets in the partition of an ordered stream that has the keys below "3". */
class RangeSearchTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final TopicAppender appender = new TopicAppender(listeners);
    private final SimulatedConsumer consumer = new SimulatedConsumer(listeners, 0, 0);

    @Test
    void prefixTopicContinuesAfterTheEventsOfOtherKeysHaveExpired() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(TOPIC + ".one", Bytes.ofUtf8("1"))))));
        appender.appendEvents("1", 3, 0);
        appender.appendEvents("2", 10, 0);
        truncateStream();
        appender.appendEvents("1", 2, 0);

        assertThat(new SimulatedConsumer(listeners, 1, TOPIC + ".one", 0).readToEnd(3))
                .containsOnlyKeys(13L, 14L);
        assertThatThrownBy(() -> consumer.readToEnd(3)).isInstanceOf(OffsetOutOfRangeException.class);
    }

    @Test
    void prefixTopicRefusesAnOffsetWhoseUnreadRecordsHaveExpired() {
        listeners.awaitResult(listeners.admin.updateStream(
                TOPIC,
                new StreamUpdate(null, null, null),
                TopicOptions.DEFAULT.withPrefixTopics(List.of(new PrefixTopic(TOPIC + ".one", Bytes.ofUtf8("1"))))));
        appender.appendEvents("1", 13, 0);
        truncateStream();
        appender.appendEvents("1", 2, 0);

        assertThatThrownBy(() -> new SimulatedConsumer(listeners, 1, TOPIC + ".one", 0).readToEnd(3))
                .isInstanceOf(OffsetOutOfRangeException.class);
    }

    @Test
    void findsTheGreatestTimestampWhileEventsFromTheFutureAreAppended() {
        appender.splitStream(List.of("1", "2"));
        appender.appendEvents("0", 1, 0, getTimeMicros());
        listeners.world.getNetwork().setLatency(Latency.between(Duration.ofMillis(1), Duration.ofMillis(10)));
        scheduleFutureEvents();

        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(consumer.listOffset(MAX_TIMESTAMP)).isNotNegative();
        }
    }

    @Test
    void findsTheGreatestTimestampBeforeLateEventsWithoutReadingTheHistory() {
        for (int index = 0; index < 40; index++) {
            appender.appendEvents("0", 1000, 0, getTimeMicros());
            appender.flushStream();
        }
        appender.appendEvents("0", 1000, 0, 1000);
        long getCount = listeners.cluster.getObjectStore().getGetCount();

        assertThat(consumer.listOffset(MAX_TIMESTAMP)).isEqualTo(39_000);
        assertThat(listeners.cluster.getObjectStore().getGetCount() - getCount).isLessThan(20);
    }

    @Test
    void retriesContinueASearchForTheGreatestTimestamp() {
        appendSlowHistory(index -> index == 1500);
        assertThatThrownBy(() -> consumer.listOffset(MAX_TIMESTAMP)).isInstanceOf(RetriableException.class);

        assertThat(retryListOffset(MAX_TIMESTAMP, 8)).isEqualTo(1500);
    }

    @Test
    void retriesContinueASearchWhoseFirstMatchIsDeleted() {
        appendSlowHistory(index -> index == 0 || index == 2999);
        listeners.awaitResult(listeners.admin.deleteRecords(
                listeners.awaitResult(listeners.admin.getLayout(TOPIC)).stream(),
                List.of(new Topic.Deletion(0, 1, 0))));
        assertThatThrownBy(() -> consumer.listOffset(9)).isInstanceOf(RetriableException.class);

        assertThat(retryListOffset(9, 8)).isEqualTo(2999);
    }

    /** The selected records have the timestamp 9, and the others 1. Reading them all outlasts a request. */
    private void appendSlowHistory(IntPredicate selector) {
        byte[] keyBytes = new byte[400];
        for (int index = 0; index < 3000; index++) {
            listeners.world.getRandom().nextBytes(keyBytes);
            appender.appendEvents("0" + HexFormat.of().formatHex(keyBytes), 1, 0, selector.test(index) ? 9000 : 1000);
            if (index % 50 == 49) {
                appender.flushStream();
            }
        }
        listeners
                .world
                .getNetwork()
                .limitBandwidth(listeners.processes.getFirst().getAddress(), 60_000);
    }

    @Test
    void fetchReportsTheEarliestOffset() {
        appender.appendEvents("0", 3, 0);
        assertThat(consumer.fetchRecords(0).logStartOffset()).isZero();

        truncateStream();
        for (int index = 0; index < 80; index++) { // Each waits for 500 ms.
            consumer.fetchRecords(3);
        }
        assertThat(consumer.fetchRecords(3).logStartOffset()).isEqualTo(3);
    }

    /** Without tiered events of their own, the new segments do not show when their parents' events end. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void continuesAtAnUntieredOffsetWithoutTheBucket(int tieredCountAfterSplit) {
        appender.appendEvents("0", 50, 0);
        appender.splitStream(List.of("1"));
        appender.appendEvents("0", tieredCountAfterSplit, 0);
        appender.appendEvents("1", tieredCountAfterSplit, 0);
        appender.flushStream();
        listeners.cluster.getNodes().forEach(SimulatedNode::restart); // Empties the caches.
        listeners.world.runFor(Duration.ofSeconds(30));
        listeners.cluster.getObjectStore().setOutage(true);
        int tieredCount = appender.values.size();
        for (int index = 0; index < 6; index++) {
            appender.appendEvents(String.valueOf(index % 2), 1000, 0);
            listeners.world.runFor(Duration.ofSeconds(20));
        }

        for (int index = 0; index < SimulatedListeners.LISTENER_COUNT; index++) {
            int offset = tieredCount + index * 2500;
            assertThat(List.copyOf(new SimulatedConsumer(listeners, index, 0)
                            .readToEnd(offset)
                            .values()))
                    .isEqualTo(appender.values.subList(offset, appender.values.size()));
        }
    }

    private long retryListOffset(long timestamp, int maxRetryCount) {
        try {
            return consumer.listOffset(timestamp);
        } catch (RetriableException exception) {
            assertThat(maxRetryCount).as("remaining retries").isPositive();
            return retryListOffset(timestamp, maxRetryCount - 1);
        }
    }

    private void scheduleFutureEvents() {
        listeners.client.getLoop().schedule(Duration.ofMillis(1).toNanos(), () -> {
            appender.startAppend(String.valueOf(appender.values.size() % 3), 0, getTimeMicros() + 2_000_000);
            scheduleFutureEvents();
        });
    }

    private long getTimeMicros() {
        return listeners.client.getLoop().getWallTimeMicros();
    }

    private void truncateStream() {
        listeners.world.runFor(Duration.ofSeconds(2));
        Instant time = listeners.awaitResult(listeners.admin.fetchClusterTime(Duration.ZERO));
        listeners.awaitResult(listeners.admin.truncateStream(TOPIC, time.minusSeconds(1)));
        listeners.world.runFor(Duration.ofSeconds(30));
    }
}
