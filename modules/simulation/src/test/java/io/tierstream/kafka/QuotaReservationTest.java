package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a quota, a batch without idempotence is stored whole or not at all, in a stream with two containers. */
class QuotaReservationTest {
    private static final int QUOTA_BYTES_PER_SECOND = 20_000;

    /** Each record counts about 29 bytes, so the quota needs 72 s for these. */
    private static final int RECORD_COUNT = 50_000;

    private static final Duration PRODUCER_TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedListeners listeners = new SimulatedListeners(1, false);

    QuotaReservationTest() {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        Layout layout = listeners.awaitResult(listeners.admin.createStream(
                TOPIC, StreamConfig.DEFAULT.withQuota(QUOTA_BYTES_PER_SECOND), List.of(Bytes.ofUtf8("4"))));
        assertThat(layout.segments()).extracting(SegmentInfo::containerId).doesNotHaveDuplicates();
    }

    /** Each attempt goes through another node. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10})
    void storesBatchesOnceAndAtTheQuotasRateThoughTheirProducerTimesOut(int batchCount) {
        int batchSize = RECORD_COUNT / batchCount;
        List<ProduceRequestData> requests = IntStream.range(0, batchCount)
                .mapToObj(index -> createRequest(index * batchSize, batchSize))
                .toList();
        long startNanos = listeners.client.getLoop().getNanos();

        for (int attempt = 0; attempt < 10 && !requests.isEmpty(); attempt++) {
            requests = sendRequests(attempt % SimulatedListeners.LISTENER_COUNT, requests);
        }

        var duration = Duration.ofNanos(listeners.client.getLoop().getNanos() - startNanos);
        assertThat(countEvents(TOPIC)).as("stored records").isEqualTo(RECORD_COUNT);
        assertThat(requests.size()).as("unacknowledged requests").isZero();
        assertThat(duration).isBetween(Duration.ofSeconds(65), Duration.ofSeconds(80));
        assertThat(listeners.readValues().stream().filter(value -> value % SimulatedListeners.KEY_COUNT == 0))
                .isSorted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersForAStoredBatchOfAnotherTopicBeforeTheProducerTimesOut(boolean sameRequest) {
        listeners.awaitResult(listeners.admin.createStream("other", StreamConfig.DEFAULT, List.of()));
        ProduceRequestData request = createRequest(0, RECORD_COUNT);
        ProduceRequestData otherRequest = sameRequest ? request : new ProduceRequestData().setAcks((short) -1);
        otherRequest
                .topicData()
                .add(createRequest(0, 1)
                        .topicData()
                        .iterator()
                        .next()
                        .duplicate()
                        .setName("other"));
        long startNanos = listeners.client.getLoop().getNanos();

        List<ProduceRequestData> failedRequests =
                sendRequests(0, sameRequest ? List.of(request) : List.of(request, otherRequest));

        assertThat(Duration.ofNanos(listeners.client.getLoop().getNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(20));
        assertThat(failedRequests.size()).isOne();
        assertThat(countEvents("other")).isOne();
        assertThat(countEvents(TOPIC)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesABatchAtOnceAfterARestartOrAMergeDuringItsWait(boolean restart) {
        CompletableFuture<?> result = listeners.sendRequest(0, createRequest(0, RECORD_COUNT / 2));
        listeners.world.runFor(Duration.ofSeconds(20));
        if (restart) {
            listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        } else {
            listeners.awaitResult(listeners.admin.scaleStream(TOPIC, List.of(), List.of(Bytes.ofUtf8("4"))));
        }

        for (int second = 0; second < 100 && countEvents(TOPIC) == 0; second++) {
            listeners.world.runFor(Duration.ofSeconds(1));
        }
        listeners.world.runFor(Duration.ofSeconds(1));

        assertThat(result).isDone();
        assertThat(countEvents(TOPIC)).isEqualTo(RECORD_COUNT / 2);
    }

    @Test
    void storesNothingOfTheBatchesWhoseReservationFails() {
        var result = listeners.sendRequest(0, createRequest(0, RECORD_COUNT));
        listeners.world.runFor(Duration.ofSeconds(5));
        listeners.isolateListener(0);
        listeners.world.runFor(Duration.ofSeconds(10));
        var laterResult = listeners.sendRequest(0, createRequest(RECORD_COUNT, 1));

        assertThat(listeners.awaitResult(result).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        listeners.world.getNetwork().heal();
        assertThat(listeners.awaitResult(laterResult).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        assertThat(countEvents(TOPIC)).isZero();
    }

    /** Returns the requests that were not acknowledged within {@link #PRODUCER_TIMEOUT}. */
    private List<ProduceRequestData> sendRequests(int listenerIndex, List<ProduceRequestData> requests) {
        KafkaLoop loop = listeners.loops.get(listenerIndex);
        EmbeddedChannel channel = KafkaChannels.openChannel(loop, new GroupRequests(loop));
        requests.forEach(request -> KafkaChannels.writeRequest(channel, request));
        long deadlineNanos = loop.getEventLoop().getNanos() + PRODUCER_TIMEOUT.toNanos();
        while (channel.outboundMessages().size() < requests.size()
                && loop.getEventLoop().getNanos() - deadlineNanos < 0) {
            listeners.world.runFor(Duration.ofMillis(100));
        }
        List<ProduceRequestData> failedRequests = new ArrayList<>();
        for (ProduceRequestData request : requests) {
            ByteBuf frame = channel.readOutbound();
            if (frame == null
                    || AbstractResponse.parseResponse(
                                    frame.skipBytes(Integer.BYTES).nioBuffer(), KafkaChannels.createHeader(request))
                            .errorCounts()
                            .keySet()
                            .stream()
                            .anyMatch(error -> error != Errors.NONE)) {
                failedRequests.add(request);
            }
            ReferenceCountUtil.release(frame);
        }
        channel.finishAndReleaseAll();
        return failedRequests;
    }

    private ProduceRequestData createRequest(int firstValue, int count) {
        return listeners.createProduceRequest(
                -1,
                -1,
                -1,
                IntStream.range(firstValue, firstValue + count).boxed().toList());
    }

    private long countEvents(String topic) {
        return listeners.awaitResult(listeners.admin.describeStream(topic)).eventCount();
    }
}
