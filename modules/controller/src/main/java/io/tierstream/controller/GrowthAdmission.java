package io.tierstream.controller;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Command.AddStream;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamSize;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the commands that add segments, unless a layout would exceed a message or the checkpoints would exceed the
 * journal. A committed command cannot be refused, so only the leader checks this. Confined to its event loop.
 */
final class GrowthAdmission {
    /** The part of the journal for streams and segments, which leaves checkpoint space for writers, groups and tables. */
    private static final int SEGMENT_LIMIT_PERCENT = 20;

    /** About that part of the smallest valid journal, so it is admitted without a report of the capacity. */
    private static final long MIN_SEGMENT_LIMIT_BYTES = 22 << 20;

    private final MetadataState state;
    private final Proposer proposer;
    private final SplitAdmission splits;
    private final Map<Integer, CheckpointSpace> spacesByContainer = new HashMap<>();

    /** The growth of the commands that are proposed but not applied. */
    private final Map<Long, Long> pendingLayoutBytesByStream = new HashMap<>();

    private long pendingCheckpointBytes;

    GrowthAdmission(MetadataState state, Proposer proposer, SplitAdmission splits) {
        this.splits = splits;
        this.state = state;
        this.proposer = proposer;
    }

    void recordSpace(int containerId, CheckpointSpace space) {
        if (space.capacityBytes() > 0) {
            spacesByContainer.put(containerId, space);
        }
    }

    void submitCreation(AddStream creation, Consumer<Message> callback) {
        List<NewSegment> segments = creation.segments();
        long layoutBytes = estimateLayoutBytes(segments);
        var size = new StreamSize(segments.size(), layoutBytes, layoutBytes, countContainers(List.of(), segments));
        boolean repeated = state.getRequests().findOutcome(creation.requestToken()) != null;
        submitCommand(
                new Command.ApplyOnce(creation.requestToken(), creation),
                repeated ? 0 : size.estimateCheckpointBytes(creation.name()),
                segments,
                callback);
    }

    /**
     * Submits {@code command}, which is or contains {@code epoch}. A request can wait for pending segments and for estimates, and
     * must not be proposed once {@code isExpired}, after which its client may have sent a later one. {@code onProposed} runs unless it is refused.
     */
    void submitEpoch(
            StartEpoch epoch,
            Command command,
            BooleanSupplier isExpired,
            Runnable onProposed,
            Consumer<Message> callback) {
        splits.admitEpoch(
                epoch,
                resultCallback -> {
                    if (isExpired.getAsBoolean()) {
                        resultCallback.accept(
                                new Failure(ErrorCode.UNAVAILABLE, "the scale waited beyond its deadline"));
                    } else if (submitWithinLimits(epoch, command, resultCallback)) {
                        onProposed.run();
                    }
                },
                result -> callback.accept(
                        result instanceof Failure failure
                                        && failure.code() == ErrorCode.INVALID_ARGUMENT
                                        && hasReplacedParent(epoch)
                                ? new Failure(ErrorCode.UNAVAILABLE, "a segment to split has been replaced meanwhile")
                                : result));
    }

    /** An earlier attempt of the same request may have been applied, whose segments then count twice. */
    private boolean hasReplacedParent(StartEpoch epoch) {
        return epoch.replacements().stream()
                .flatMap(replacement -> replacement.parentIds().stream())
                .anyMatch(parentId -> state.getStreams().findSegment(parentId) == null);
    }

    /** Returns whether {@code command} was proposed. */
    private boolean submitWithinLimits(StartEpoch epoch, Command command, Consumer<Message> callback) {
        long streamId = epoch.streamId();
        StreamState stream = state.getStreams().findStream(streamId);
        if (stream == null) {
            proposer.submitCommand(command, callback);
            return true;
        }
        StreamSize size = stream.getSize();
        List<NewSegment> successors = epoch.replacements().stream()
                .flatMap(replacement -> replacement.successors().stream())
                .toList();
        StreamSize nextSize = computeNextSize(stream, epoch, successors);
        long growthBytes = Math.max(0, nextSize.layoutBytes() - size.layoutBytes());
        if (growthBytes == 0 && nextSize.segmentCount() <= size.segmentCount()) {
            // Merges and moves are possible beyond the limits.
            proposer.submitCommand(command, callback);
            return true;
        }
        String name = stream.getInfo().name();
        long layoutBytes = nextSize.layoutBytes() + pendingLayoutBytesByStream.getOrDefault(streamId, 0L);
        if (growthBytes > 0 && layoutBytes > Validation.MAX_LAYOUT_BYTES) {
            callback.accept(new Failure(
                    selectErrorCode(nextSize.layoutBytes(), Validation.MAX_LAYOUT_BYTES),
                    "stream name='%s' would have layoutBytes=%d, over the limit of %d; merge segments, or use shorter boundaries"
                            .formatted(name, layoutBytes, Validation.MAX_LAYOUT_BYTES)));
            return false;
        }
        pendingLayoutBytesByStream.merge(streamId, growthBytes, Long::sum);
        long checkpointGrowthBytes = nextSize.estimateCheckpointBytes(name) - size.estimateCheckpointBytes(name);
        return submitCommand(command, Math.max(0, checkpointGrowthBytes), successors, result -> {
            pendingLayoutBytesByStream.computeIfPresent(
                    streamId, (_, byteCount) -> byteCount == growthBytes ? null : byteCount - growthBytes);
            callback.accept(result);
        });
    }

    /** Returns whether {@code command} was proposed. */
    private boolean submitCommand(
            Command command, long growthBytes, List<NewSegment> segments, Consumer<Message> callback) {
        Failure refusal = growthBytes > 0 ? findRefusal(growthBytes, segments) : null;
        if (refusal != null) {
            callback.accept(refusal);
            return false;
        }
        pendingCheckpointBytes += growthBytes;
        proposer.submitCommand(command, result -> {
            pendingCheckpointBytes -= growthBytes;
            callback.accept(result);
        });
        return true;
    }

    private @Nullable Failure findRefusal(long growthBytes, List<NewSegment> segments) {
        long checkpointBytes = state.getStreams().getCheckpointBytes() + growthBytes;
        long minShareBytes = spacesByContainer.values().stream()
                .mapToLong(space -> space.capacityBytes() / space.containerCount())
                .min()
                .orElse(0);
        long limitBytes = Math.max(
                MIN_SEGMENT_LIMIT_BYTES,
                minShareBytes
                        / 100
                        * SEGMENT_LIMIT_PERCENT
                        * state.getView().containers().size());
        if (checkpointBytes + pendingCheckpointBytes > limitBytes) {
            return spacesByContainer.isEmpty()
                    ? new Failure(ErrorCode.UNAVAILABLE, "no container has reported journal space for more segments")
                    : new Failure(
                            selectErrorCode(checkpointBytes, limitBytes),
                            "the segments of all streams "
                                    + CheckpointSpace.formatExcess(
                                            checkpointBytes + pendingCheckpointBytes, limitBytes));
        }
        // Reservations also cover the backlog of tiering, so this excess can end without a deletion.
        return segments.stream()
                .map(NewSegment::containerId)
                .distinct()
                .map(containerId -> spacesByContainer.getOrDefault(containerId, CheckpointSpace.UNKNOWN))
                .map(space -> space.describeExcess(growthBytes + pendingCheckpointBytes, CheckpointSpace.MAX_PERCENT))
                .filter(excess -> !excess.isEmpty())
                .findFirst()
                .map(excess -> new Failure(ErrorCode.THROTTLED, "a journal " + excess))
                .orElse(null);
    }

    /** A pending command may fail, or be an earlier attempt of the same request, so an excess that needs it is retryable. */
    private static ErrorCode selectErrorCode(long bytesWithoutPending, long limitBytes) {
        return bytesWithoutPending > limitBytes ? ErrorCode.INVALID_ARGUMENT : ErrorCode.THROTTLED;
    }

    private StreamSize computeNextSize(StreamState stream, StartEpoch epoch, List<NewSegment> successors) {
        StreamSize size = stream.getSize();
        int segmentCount = size.segmentCount() + successors.size();
        long layoutBytes = size.layoutBytes() + estimateLayoutBytes(successors);
        for (Replacement replacement : epoch.replacements()) {
            for (long parentId : replacement.parentIds()) {
                Segment parent = state.getStreams().findSegment(parentId);
                if (parent != null) {
                    segmentCount--;
                    layoutBytes -= SegmentInfo.estimateBytes(parent.getStart());
                }
            }
        }
        return new StreamSize(
                segmentCount, layoutBytes, size.startBytes(), countContainers(stream.getContainerIds(), successors));
    }

    private static long estimateLayoutBytes(List<NewSegment> segments) {
        return segments.stream()
                .mapToLong(segment -> SegmentInfo.estimateBytes(segment.start()))
                .sum();
    }

    private static int countContainers(List<Integer> previousIds, List<NewSegment> segments) {
        Set<Integer> containerIds = new HashSet<>(previousIds);
        segments.forEach(segment -> containerIds.add(segment.containerId()));
        return containerIds.size();
    }
}
