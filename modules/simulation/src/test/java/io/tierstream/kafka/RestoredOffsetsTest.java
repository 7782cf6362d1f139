package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TIMEOUT;
import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.RestoreMessage.ListSegmentIds;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer that starts before a restore has finished is not told that its group has no offset. */
class RestoredOffsetsTest {
    private static final String GROUP_ID = "readers";
    private static final long COMMITTED_OFFSET = 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetFetchWaitsForTheRestore(boolean interrupted) {
        SimulatedListeners listeners = createGroup().replaceCluster();
        if (interrupted) {
            interruptRestoreBeforeTheTopic(listeners);
        }
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));

        CompletableFuture<OffsetFetchResponseData> response =
                listeners.callListener(0, backend -> createOffsets(backend).fetchOffsets(request));
        listeners.world.runFor(Duration.ofSeconds(2));
        listeners.awaitResult(listeners.admin.restoreCluster());

        assertThat(listeners
                        .awaitResult(response)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .committedOffset())
                .isEqualTo(COMMITTED_OFFSET);
    }

    private static SimulatedListeners createGroup() {
        var listeners = new SimulatedListeners(1, true);
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0, 1, 2, 3)));
        var offsets = new OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(COMMITTED_OFFSET)));
        var request = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(offsets));
        listeners.awaitResult(
                listeners.callListener(0, backend -> createOffsets(backend).commitOffsets(request, ChangeGuard.NONE)));
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
        listeners.world.runFor(Duration.ofSeconds(40)); // Every container writes a manifest.
        return listeners;
    }

    private static void interruptRestoreBeforeTheTopic(SimulatedListeners listeners) {
        SimulatedProcess process = listeners.world.startProcess("restore");
        listeners.world.getNetwork().addObserver((_, _, _, message) -> {
            if (process.isAlive() && message instanceof Request request && request.body() instanceof ListSegmentIds) {
                listeners.world.schedule(0, process::kill);
            }
        });
        var client = new ClusterClient(process.createEventLoop(), listeners.cluster.getAddresses(), TIMEOUT);
        var _ = new AdminOperations(client).restoreCluster();
        listeners.world.runUntil(() -> !process.isAlive(), TIMEOUT);
        assertThat(listeners.awaitResult(listeners.admin.listStreams())).isEmpty();
    }

    private static CommittedOffsets createOffsets(Backend backend) {
        return new CommittedOffsets(backend, new GroupCoordinator(backend));
    }
}
