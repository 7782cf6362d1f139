package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.kafka.GroupSnapshot.MemberSettings;
import io.tierstream.client.kafka.GroupSnapshot.Protocol;
import io.tierstream.kafka.fetch.FetchSession;
import io.tierstream.kafka.group.GroupCoordinator;
import io.tierstream.kafka.group.JoinProtocol;
import io.tierstream.protocol.model.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Each kind of state that clients can make a listener hold stops at its limit, and its memory returns. */
class ListenerMemoryTest {
    /** Leaves 128 KiB for producers and for positions, and 64 KiB for groups. */
    private static final long HEAP_BYTES = 2 << 20;

    /** The low bits of a producer id name a container. */
    private static final long PRODUCER_ID_STEP = 1 << 12;

    @Test
    void servesMoreProducersThanItKeeps() {
        var listeners = new SimulatedListeners(1, false, HEAP_BYTES);
        for (int value = 0; value < 100; value++) {
            assertThat(listeners.awaitResult(
                            listeners.sendBatch(0, PRODUCER_ID_STEP * (value % 50), 0, value / 50, List.of(value))))
                    .isEqualTo(Errors.NONE);
        }
        List<CompletableFuture<Errors>> concurrent = IntStream.range(100, 150)
                .mapToObj(value -> listeners.sendBatch(0, PRODUCER_ID_STEP * value, 0, 0, List.of(value)))
                .toList();

        assertThat(concurrent.stream().map(listeners::awaitResult).toList())
                .containsOnly(Errors.NONE, Errors.REQUEST_TIMED_OUT)
                .filteredOn(Errors.NONE::equals)
                .hasSize(16);
        assertThat(listeners.readValues()).hasSize(116).doesNotHaveDuplicates();
    }

    @Test
    void givesThePositionsOfAStalledConsumerToAnother() {
        var listeners = new SimulatedListeners(1, true, HEAP_BYTES);
        fetchOnNewConnection(listeners, 100);
        assertThatThrownBy(() -> fetchOnNewConnection(listeners, 100)).hasMessageContaining("the limit is 131072");

        listeners.world.runFor(Duration.ofSeconds(3));
        fetchOnNewConnection(listeners, 100);
    }

    @Test
    void refusesGroupsAndMembersUntilOthersHaveExpired() {
        var listeners = new SimulatedListeners(1, true, HEAP_BYTES);
        GroupCoordinator coordinator = listeners.awaitResult(
                listeners.callListener(0, context -> completedFuture(new GroupCoordinator(context))));
        joinGroup(listeners, coordinator, "first", 40 << 10);
        assertThatThrownBy(() -> joinGroup(listeners, coordinator, "second", 40 << 10))
                .hasCauseInstanceOf(GroupMaxSizeReachedException.class);
        assertThatThrownBy(() -> IntStream.range(0, 20)
                        .forEach(index -> listeners.awaitResult(listeners.callListener(
                                0, _ -> coordinator.useGroup("empty-" + index, CompletableFuture::completedFuture)))))
                .hasCauseInstanceOf(CoordinatorLoadInProgressException.class);

        listeners.world.runFor(Duration.ofSeconds(20));
        joinGroup(listeners, coordinator, "second", 40 << 10);
    }

    private static void fetchOnNewConnection(SimulatedListeners listeners, int partitionCount) {
        List<FetchPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new FetchPartition().setPartition(index))
                .toList();
        var request = new FetchRequestData()
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(partitions)));
        listeners.awaitResult(listeners.callListener(0, context -> new FetchSession(context).fetchRecords(request)));
    }

    private static void joinGroup(
            SimulatedListeners listeners, GroupCoordinator coordinator, String groupId, int metadataBytes) {
        var settings = new MemberSettings(
                null,
                "client",
                "",
                10_000,
                10_000,
                List.of(new Protocol("range", Bytes.wrap(new byte[metadataBytes]))));
        var request = new JoinGroupRequestData().setProtocolType("consumer");
        listeners.awaitResult(listeners.callListener(
                0,
                _ -> coordinator.useGroup(
                        groupId, group -> group.joinMember(request, settings, new JoinProtocol(false, false, false)))));
    }
}
