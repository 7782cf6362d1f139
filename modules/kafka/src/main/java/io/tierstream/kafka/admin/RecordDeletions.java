package io.tierstream.kafka.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.OffsetQueries;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Topic.Deletion;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** Serves DeleteRecords, with one change of the stream for each topic. */
public record RecordDeletions(TokenContext context) {
    private static final long UNKNOWN_START_OFFSET = -1;

    public CompletableFuture<DeleteRecordsResponseData> deleteRecords(
            DeleteRecordsRequestData request, ChangeGuard guard) {
        var admin = new AdminOperations(context.getCluster(), guard);
        var queries = new OffsetQueries(context);
        return Futures.collectResults(request.topics().stream()
                        .map(topic -> deleteFromTopic(topic, admin, queries))
                        .toList())
                .thenApply(results -> {
                    var response = new DeleteRecordsResponseData();
                    response.topics().addAll(results);
                    return response;
                });
    }

    private CompletableFuture<DeleteRecordsTopicResult> deleteFromTopic(
            DeleteRecordsTopic topic, AdminOperations admin, OffsetQueries queries) {
        CompletableFuture<Layout> layout = admin.getLayout(topic.name());
        List<CompletableFuture<Deletion>> deletions = topic.partitions().stream()
                .map(partition -> layout.thenCompose(current -> planDeletion(current, partition, queries)))
                .toList();
        CompletableFuture<Layout> changed = Futures.collectResults(deletions)
                .exceptionally(_ -> deletions.stream()
                        .filter(deletion -> !deletion.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList())
                .thenCompose(valid -> layout.thenCompose(current -> valid.isEmpty()
                        ? completedFuture(current)
                        : admin.deleteRecords(current.stream(), valid).thenCompose(this::awaitCacheExpiry)));
        return Futures.collectResults(IntStream.range(0, deletions.size())
                        .mapToObj(index -> describeDeletion(
                                topic.partitions().get(index).partitionIndex(),
                                deletions.get(index).thenCompose(_ -> changed)))
                        .toList())
                .thenApply(results -> {
                    var result = new DeleteRecordsTopicResult().setName(topic.name());
                    result.partitions().addAll(results);
                    return result;
                });
    }

    /** Running consumers learn of a deletion from their nodes' cached layouts. */
    private CompletableFuture<Layout> awaitCacheExpiry(Layout changed) {
        var result = new CompletableFuture<Layout>();
        context.getCluster().getLoop().schedule(LayoutCache.MAX_FRESH_AGE_NANOS, () -> result.complete(changed));
        return result;
    }

    private static CompletableFuture<Deletion> planDeletion(
            Layout layout, DeleteRecordsPartition partition, OffsetQueries queries) {
        if (!TopicSettings.of(layout.stream()).isExpiring()) {
            throw Errors.POLICY_VIOLATION.exception("the cleanup.policy of topic='%s' lacks delete"
                    .formatted(layout.stream().name()));
        }
        return queries.planDeletion(layout, partition.partitionIndex(), partition.offset());
    }

    private static CompletableFuture<DeleteRecordsPartitionResult> describeDeletion(
            int partition, CompletableFuture<Layout> changed) {
        return changed.handle((layout, error) -> new DeleteRecordsPartitionResult()
                .setPartitionIndex(partition)
                .setLowWatermark(
                        error == null ? layout.stream().getTopic().getStartOffset(partition) : UNKNOWN_START_OFFSET)
                .setErrorCode(
                        error == null
                                ? Errors.NONE.code()
                                : KafkaErrors.convertTopicError(error).error().code()));
    }
}
