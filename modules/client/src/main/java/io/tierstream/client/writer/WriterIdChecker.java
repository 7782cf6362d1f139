package io.tierstream.client.writer;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.CheckWriterId;
import io.tierstream.protocol.message.SegmentMessage.WriterIdStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.runtime.Completions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks all containers of a stream whether a principal may use a writer id, before any of them gets a batch. A segment that the id has
 * not reached before security was enabled cannot refuse it. Confined to its event loop.
 */
final class WriterIdChecker {
    private static final int MAX_ACCEPTED_COUNT = 1024;

    private final ClusterClient cluster;
    private final Set<CheckWriterId> acceptedChecks = new LinkedHashSet<>();

    WriterIdChecker(ClusterClient cluster) {
        this.cluster = cluster;
    }

    CompletableFuture<Void> checkWriterId(Layout layout, String writerId) {
        var check = new CheckWriterId(layout.stream().streamId(), writerId);
        if (layout.segments().size() == 1 || acceptedChecks.contains(check)) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<Optional<WriterIdStatus>>> results = layout.segments().stream()
                .map(SegmentInfo::containerId)
                .distinct()
                .map(containerId -> sendCheck(containerId, check))
                .toList();
        // An id that has stored events for this principal continues, and a node of feature level 4 may have such
        // events.
        // Each segment still checks its batches.
        CompletableFuture<Void> allResults = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
        return allResults
                .handle((ignored, failure) -> {
                    List<Optional<WriterIdStatus>> answers = results.stream()
                            .filter(result -> !result.isCompletedExceptionally())
                            .map(CompletableFuture::join)
                            .toList();
                    if (answers.stream().flatMap(Optional::stream).anyMatch(WriterIdStatus::stored)) {
                        return true;
                    } else if (answers.contains(Optional.empty())) {
                        return false;
                    }
                    allResults.join();
                    return true;
                })
                .thenAccept(conclusive -> {
                    if (!conclusive) {
                        return;
                    }
                    acceptedChecks.add(check);
                    if (acceptedChecks.size() > MAX_ACCEPTED_COUNT) {
                        acceptedChecks.remove(acceptedChecks.iterator().next());
                    }
                });
    }

    /** The result is empty for a node of feature level 4, which checks only the segment of each batch. */
    private CompletableFuture<Optional<WriterIdStatus>> sendCheck(int containerId, CheckWriterId check) {
        return cluster.callContainer(containerId, check, WriterIdStatus.class)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.UNSUPPORTED_VERSION)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
