package io.tierstream.controller.scaling;

import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Command.UserRequest;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a user's boundary changes into the smallest disjoint replacements of segments. */
public final class ManualScalePlanner {
    /** Every parent stores all successors of its operation, so their size is quadratic in the size of a request. */
    private static final long MAX_SUCCESSOR_BYTES = 16 << 20;

    /** With at most this many parents or successors, that size is linear. */
    private static final int MAX_NARROW_SEGMENT_COUNT = 8;

    private ManualScalePlanner() {}

    /** Returns the token of the epoch that makes only the splits of {@code request}. */
    private static long getSplitToken(ScaleStream request) {
        return ~request.requestToken();
    }

    /**
     * Plans the next epoch of {@code request} against the latest layout. If the request would replace many segments with many
     * others, that epoch has only its splits, under {@link #getSplitToken}, and the next plan has its merges.
     *
     * @return null while a segment that the request touches is pending
     * @throws TierstreamException when the request is invalid, or no store is up
     */
    public static @Nullable StartEpoch planEpoch(ScaleStream request, StreamCatalog catalog, Placement placement) {
        StreamState stream = catalog.getStream(request.name());
        if (!request.movedBoundaries().isEmpty()) {
            return planMoves(request, stream, catalog, placement);
        }
        NavigableSet<Bytes> splits = Validation.normalizeBoundaries(request.splitBoundaries());
        NavigableSet<Bytes> merges = Validation.normalizeBoundaries(request.mergeBoundaries());

        Map<Bytes, Segment> parentsByStart = new TreeMap<>();
        for (Bytes boundary : merges) {
            Segment segment = stream.getSegmentAt(boundary);
            if (splits.contains(boundary)) {
                throw Validation.createError("boundary='%s' is both added and removed".formatted(boundary));
            } else if (!segment.getStart().equals(boundary)) {
                throw Validation.createError("stream name='%s' has no boundary='%s'; that key is inside the segment %s"
                        .formatted(request.name(), boundary, segment.info().range()));
            }
            Segment previous = Objects.requireNonNull(stream.findPreviousSegment(segment));
            parentsByStart.put(previous.getStart(), previous);
            parentsByStart.put(boundary, segment);
        }
        for (Bytes boundary : splits) {
            Segment segment = stream.getSegmentAt(boundary);
            if (catalog.isPending(segment)) {
                return null;
            } else if (!segment.getStart().equals(boundary)) {
                parentsByStart.put(segment.getStart(), segment);
            }
        }
        if (parentsByStart.values().stream().anyMatch(catalog::isPending)) {
            return null;
        }

        Map<List<Long>, List<Bytes>> startsByParentIds = new LinkedHashMap<>();
        List<Long> parentIds = new ArrayList<>();
        List<Bytes> starts = new ArrayList<>();
        long successorBytes = 0;
        double assumedLoad = ScalingPolicy.getPreferredLoad(stream.getInfo().config());
        for (Segment parent : parentsByStart.values()) {
            Bytes end = parent.info().range().end();
            if (parentIds.isEmpty()) {
                starts.add(parent.getStart());
            }
            parentIds.add(parent.getId());
            starts.addAll(
                    end == null
                            ? splits.tailSet(parent.getStart(), false)
                            : splits.subSet(parent.getStart(), false, end, false));
            if (end == null || !merges.contains(end)) {
                if (Math.min(parentIds.size(), starts.size()) > MAX_NARROW_SEGMENT_COUNT) {
                    return planEpoch(
                            new ScaleStream(
                                    getSplitToken(request),
                                    request.name(),
                                    request.streamId(),
                                    request.splitBoundaries(),
                                    List.of()),
                            catalog,
                            placement);
                }
                successorBytes += parentIds.size()
                        * starts.stream().mapToLong(SegmentInfo::estimateBytes).sum();
                if (successorBytes > MAX_SUCCESSOR_BYTES) {
                    throw Validation.createError(
                            "replacing %d segments with %d needs successorBytes=%d, over the limit of %d; merge and split in separate requests"
                                    .formatted(parentIds.size(), starts.size(), successorBytes, MAX_SUCCESSOR_BYTES));
                }
                startsByParentIds.put(List.copyOf(parentIds), List.copyOf(starts));
                parentIds.clear();
                starts.clear();
            }
        }
        List<Replacement> replacements = startsByParentIds.entrySet().stream()
                .map(entry -> new Replacement(entry.getKey(), placement.placeSegments(entry.getValue(), assumedLoad)))
                .toList();
        return new StartEpoch(
                stream.getInfo().streamId(),
                replacements,
                new UserRequest(request.requestToken(), List.copyOf(splits), true));
    }

    private static @Nullable StartEpoch planMoves(
            ScaleStream request, StreamState stream, StreamCatalog catalog, Placement placement) {
        Limits.checkRange(
                "the count of splits and merges in a move",
                request.splitBoundaries().size()
                        + (long) request.mergeBoundaries().size(),
                0,
                0);
        Limits.checkRange(
                "the count of moves", request.movedBoundaries().size(), 1, Validation.MAX_BOUNDARIES_PER_REQUEST);
        List<Segment> parents = request.movedBoundaries().stream()
                .map(stream::getSegmentAt)
                .distinct()
                .toList();
        if (parents.stream().anyMatch(catalog::isPending)) {
            return null;
        }
        double assumedLoad = ScalingPolicy.getPreferredLoad(stream.getInfo().config());
        List<Replacement> replacements = parents.stream()
                .map(parent -> new Replacement(
                        List.of(parent.getId()), List.of(placement.placeSuccessor(parent.info(), assumedLoad))))
                .toList();
        return new StartEpoch(
                stream.getInfo().streamId(), replacements, new UserRequest(request.requestToken(), List.of(), true));
    }
}
