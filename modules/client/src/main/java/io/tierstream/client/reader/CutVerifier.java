package io.tierstream.client.reader;

import io.tierstream.client.GroupStart;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Checks a cut that an application has supplied against the stream. */
public final class CutVerifier {
    private CutVerifier() {}

    /** Fails with {@code INVALID_ARGUMENT} if {@code cut} is of another stream or cluster, or beyond the end of a segment in {@code range}. */
    public static CompletableFuture<Void> verifyCut(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut, KeyRange range) {
        if (cut.streamId() != stream.streamId()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the cut belongs to streamId=%d, but stream='%s' has streamId=%d"
                            .formatted(cut.streamId(), stream.name(), stream.streamId()));
        }
        if (cut.streamNonce() != null && !stream.matchesNonce(cut.streamNonce())) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the cut belongs to a stream of another cluster, with nonce=%d, but stream='%s' has nonce=%d"
                            .formatted(cut.streamNonce(), stream.name(), stream.nonce()));
        }
        Map<Long, Long> offsets = cut.getOffsets();
        return checkContainers(cluster, stream, cut)
                .thenCompose(ignored -> StreamCut.fetchTails(
                        cluster,
                        cut.getSegments().stream()
                                .filter(segment -> segment.range().overlaps(range))
                                .toList()))
                .thenAccept(tails -> {
                    for (SegmentTail tail : tails) {
                        long offset = offsets.getOrDefault(tail.segmentId(), 0L);
                        if (offset > tail.endOffset()) {
                            throw new TierstreamException(
                                    ErrorCode.INVALID_ARGUMENT,
                                    "the cut has offset=%d in segmentId=%d, beyond its endOffset=%d"
                                            .formatted(offset, tail.segmentId(), tail.endOffset()));
                        }
                    }
                });
    }

    /** No container would ever answer for a segment of one that the cluster lacks. The view may be stale, unlike the layout. */
    private static CompletableFuture<Void> checkContainers(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut) {
        int containerCount = cluster.getViewTracker().getView().containers().size();
        List<SegmentInfo> unknown = cut.getSegments().stream()
                .filter(segment -> segment.containerId() < 0 || segment.containerId() >= containerCount)
                .toList();
        if (unknown.isEmpty() || containerCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.fetchCurrentLayout(stream.name(), false).thenAccept(layout -> {
            for (SegmentInfo segment : unknown) {
                if (!layout.containerIds().contains(segment.containerId())) {
                    throw new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "the cut has segmentId=%d in containerId=%d, which stream='%s' does not use; it may have been lost in a restore"
                                    .formatted(segment.segmentId(), segment.containerId(), stream.name()));
                }
            }
        });
    }
}
