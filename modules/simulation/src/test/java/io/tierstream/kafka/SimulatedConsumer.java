package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.fetch.FetchSession;
import io.tierstream.kafka.fetch.FetchedBatch;
import io.tierstream.kafka.fetch.OffsetQueries;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** One connection's requests for a partition of the topic of {@link SimulatedListeners}. */
final class SimulatedConsumer {
    private static final int MAX_EMPTY_FETCH_COUNT = 240;

    private final SimulatedListeners listeners;
    private final int listenerIndex;
    private final String topic;
    private final int partition;
    private final FetchSession session;

    SimulatedConsumer(SimulatedListeners listeners, int listenerIndex, int partition) {
        this(listeners, listenerIndex, TOPIC, partition);
    }

    SimulatedConsumer(SimulatedListeners listeners, int listenerIndex, String topic, int partition) {
        this.topic = topic;
        this.listeners = listeners;
        this.listenerIndex = listenerIndex;
        this.partition = partition;
        this.session = listeners.awaitResult(
                listeners.callListener(listenerIndex, context -> completedFuture(new FetchSession(context))));
    }

    PartitionData fetchRecords(long offset) {
        var fetched = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(fetched))));
        return listeners
                .awaitResult(listeners.callListener(listenerIndex, _ -> session.fetchRecords(request)))
                .responses()
                .getFirst()
                .partitions()
                .getFirst();
    }

    /** Returns the values from {@code offset} to the present end, by offset. Throws the error of a fetch unless it is retriable. */
    NavigableMap<Long, String> readToEnd(long offset) {
        long endOffset = listOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
        NavigableMap<Long, String> values = new TreeMap<>();
        long position = offset;
        for (int emptyCount = 0; position != endOffset; emptyCount++) {
            assertThat(emptyCount)
                    .as("empty fetches at offset=%d, before %d", position, endOffset)
                    .isLessThan(MAX_EMPTY_FETCH_COUNT);
            PartitionData data = fetchRecords(position);
            Errors error = Errors.forCode(data.errorCode());
            if (error != Errors.NOT_LEADER_OR_FOLLOWER) {
                error.maybeThrow();
            }
            ByteBuffer buffer = ByteBuffer.allocate(data.records().sizeInBytes());
            new FetchedBatch.FrameWriter(buffer).writeRecords(data.records());
            for (RecordBatch batch :
                    MemoryRecords.readableRecords(buffer.flip()).batches()) {
                batch.ensureValid();
                assertThat(batch.baseOffset()).isGreaterThanOrEqualTo(position);
                for (Record record : batch) {
                    values.put(
                            record.offset(),
                            UTF_8.decode(record.value()).toString().strip());
                }
                position = batch.nextOffset();
                emptyCount = 0;
            }
        }
        return values;
    }

    NavigableMap<Long, String> readAll() {
        return readToEnd(listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP));
    }

    long listOffset(long timestamp) {
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName(topic)
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(partition)
                                .setTimestamp(timestamp)))));
        ListOffsetsPartitionResponse response = listeners
                .awaitResult(listeners.callListener(
                        listenerIndex, context -> new OffsetQueries(context).listOffsets(request)))
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
        Errors.forCode(response.errorCode()).maybeThrow();
        return response.offset();
    }
}
