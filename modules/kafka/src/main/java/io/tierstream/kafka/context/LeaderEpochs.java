package io.tierstream.kafka.context;

import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.StreamInfo;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Ties a consumer's position to a stream: the leader epoch encodes the stream id, and the consumer keeps it with its offset. A
 * topic that is created again thus looks like a log that was truncated to offset 0.
 *
 * <p>Only the Java client receives epochs. They do not grow when a leader changes, and librdkafka 2.6 would ignore that leader.
 */
public final class LeaderEpochs {
    public static final int NONE = RecordBatch.NO_PARTITION_LEADER_EPOCH;

    /** Lower epochs come from Apache Kafka, such as those of copied offsets, and are not checked. */
    private static final int FIRST_EPOCH = 1 << 30;

    private static final int STREAM_INDEX_BITS = 23;

    private LeaderEpochs() {}

    /** Returns an epoch that grows with {@code streamId}, or {@link #NONE} if the id does not fit. */
    public static int computeEpoch(long streamId) {
        long generation = Generations.getGeneration(streamId);
        long streamIndex = streamId - Generations.getFirstId(generation);
        long epoch = FIRST_EPOCH + (generation << STREAM_INDEX_BITS) + streamIndex;
        return streamIndex < 1 << STREAM_INDEX_BITS && epoch <= Integer.MAX_VALUE ? (int) epoch : NONE;
    }

    /** Returns {@code epoch} if it identifies a stream, and otherwise {@link #NONE}. */
    public static int normalizeEpoch(int epoch) {
        return epoch >= FIRST_EPOCH ? epoch : NONE;
    }

    /** Throws {@code FENCED_LEADER_EPOCH} if {@code epoch} is that of another stream than the live {@code stream}. */
    public static void checkEpoch(int epoch, StreamInfo stream) {
        if (isOfOtherStream(epoch, stream)) {
            throw Errors.FENCED_LEADER_EPOCH.exception(
                    "leaderEpoch=%d belongs to another topic than the present '%s'".formatted(epoch, stream.name()));
        }
    }

    /** Serves OffsetForLeaderEpoch, with which a consumer validates its position. */
    public static CompletableFuture<OffsetForLeaderEpochResponseData> findEndOffsets(
            TokenContext context, OffsetForLeaderEpochRequestData request) {
        return Futures.collectResults(request.topics().stream()
                        .map(topic -> findEndOffsets(context, topic))
                        .toList())
                .thenApply(topics -> {
                    var response = new OffsetForLeaderEpochResponseData();
                    response.topics().addAll(topics);
                    return response;
                });
    }

    private static CompletableFuture<OffsetForLeaderTopicResult> findEndOffsets(
            TokenContext context, OffsetForLeaderTopic topic) {
        return context.fetchLiveLayout(topic.topic()).handle((layout, error) -> {
            var result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            for (OffsetForLeaderPartition partition : topic.partitions()) {
                EpochEndOffset end = error == null
                        ? describeEnd(partition, layout.stream())
                        : new EpochEndOffset()
                                .setErrorCode(KafkaErrors.convertTopicError(error)
                                        .error()
                                        .code());
                result.partitions().add(end.setPartition(partition.partition()));
            }
            return result;
        });
    }

    /** The stream's own epoch has no end, so an offset beyond the partition's end still fails in its fetch. */
    private static EpochEndOffset describeEnd(OffsetForLeaderPartition partition, StreamInfo stream) {
        return isOfOtherStream(partition.currentLeaderEpoch(), stream)
                ? new EpochEndOffset().setErrorCode(Errors.FENCED_LEADER_EPOCH.code())
                : new EpochEndOffset()
                        .setLeaderEpoch(partition.leaderEpoch())
                        .setEndOffset(isOfOtherStream(partition.leaderEpoch(), stream) ? 0 : Long.MAX_VALUE);
    }

    /** The other stream's epoch can be the greater one, since a prefix topic has the id of an older stream. */
    private static boolean isOfOtherStream(int epoch, StreamInfo stream) {
        return normalizeEpoch(epoch) != NONE
                && computeEpoch(stream.streamId()) != NONE
                && epoch != computeEpoch(stream.streamId());
    }
}
