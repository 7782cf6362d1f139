package io.tierstream.controller;

import io.tierstream.controller.scaling.ManualScalePlanner;
import io.tierstream.controller.scaling.Placement;
import io.tierstream.controller.scaling.ScalingPolicy;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.RequestHistory;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.StreamState.ScaleRecord;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.AuditLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the requests that wait for containers, such as {@link CreateStream} and {@link ScaleStream}, for one leadership. A
 * request's progress is read from the committed state under its token, so a repeat on any leader continues it. Confined
 * to its event loop.
 */
final class StreamRequests {
    private final StreamCatalog catalog;
    private final RequestHistory requests;
    private final Placement placement;
    private final GrowthAdmission admission;
    private final BoundaryChangeTimes boundaryChanges;

    /** Waiting requests by stream id and request token. A repeat replaces the attempt that its client has abandoned. */
    private final Map<Long, Map<Long, Waiter>> waiters = new TreeMap<>();

    private record Waiter(Runnable continuation, Consumer<Message> reply, boolean blocked) {}

    StreamRequests(
            EventLoop loop,
            StreamCatalog catalog,
            RequestHistory requests,
            Placement placement,
            GrowthAdmission admission) {
        this.catalog = catalog;
        this.requests = requests;
        this.placement = placement;
        this.admission = admission;
        this.boundaryChanges = new BoundaryChangeTimes(loop);
    }

    void createStream(CreateStream request, AuditLog audit, Consumer<Message> reply) {
        Validation.checkStreamName(request.name());
        NavigableSet<Bytes> starts = Validation.normalizeBoundaries(request.boundaries());
        if (request.config().isPartitioned() && !starts.isEmpty()) {
            throw Validation.createError(
                    "a partitioned stream takes no split keys, but %d were given".formatted(starts.size()));
        }
        Topic topic = request.topic().createTopic(request.config().routing(), List.copyOf(starts));
        starts.addAll(topic.boundaries());
        starts.add(Bytes.EMPTY);
        IntStream.range(1, request.config().partitionCount())
                .mapToObj(Partitions::getStart)
                .forEach(starts::add);
        // The command ignores its segments when the stream exists.
        List<NewSegment> segments = catalog.findStream(request.name()) != null
                ? List.of()
                : placement.placeSegments(starts, ScalingPolicy.getPreferredLoad(request.config()));
        long nonce = (request.requestToken() >>> 1) | 1;
        var command =
                new Command.AddStream(request.requestToken(), request.name(), request.config(), segments, nonce, topic);
        admission.submitCreation(
                command, Replies.continueAfterChange(audit, reply, () -> awaitCreation(request, reply)));
    }

    /** Starts or continues a manual scale. The caller has confirmed that the state is current. */
    void scaleStream(ScaleStream request, RequestDeadline deadline, AuditLog audit, Consumer<Message> reply) {
        StreamState stream = catalog.getStream(request.name(), request.streamId());
        Runnable continuation = () -> scaleStream(request, deadline, audit, reply);
        ScaleRecord record = stream.findScaleRecord(request.requestToken());
        if (record != null && catalog.isComplete(record)) {
            reply.accept(stream.getLayout(false));
            return;
        }
        Message outcome = record == null ? requests.findOutcome(request.requestToken()) : null;
        if (outcome != null) { // It was refused, or is older than the records.
            reply.accept(outcome instanceof Success ? stream.getLayout(false) : outcome);
            return;
        }
        StartEpoch epoch = record == null ? ManualScalePlanner.planEpoch(request, catalog, placement) : null;
        if (epoch == null) {
            addWaiter(
                    stream.getInfo().streamId(),
                    request.requestToken(),
                    new Waiter(continuation, reply, record == null));
        } else {
            long epochToken = Objects.requireNonNull(epoch.request()).requestToken();
            Message splitOutcome = requests.findOutcome(epochToken);
            if (splitOutcome != null) { // The splits of a request in two epochs were refused, or have been undone.
                reply.accept(
                        splitOutcome instanceof Success
                                ? new Failure(
                                        ErrorCode.INVALID_ARGUMENT,
                                        "another request has removed boundaries that this one had added, so its merges were not made")
                                : splitOutcome);
                return;
            }
            admission.submitEpoch(
                    epoch,
                    new Command.ApplyOnce(epochToken, epoch),
                    () -> {
                        boundaryChanges.revokeIfSuperseded(request, deadline);
                        return deadline.isExpired();
                    },
                    () -> boundaryChanges.recordProposal(request),
                    Replies.continueAfterChange(audit, reply, continuation));
        }
    }

    /** Returns whether a manual scale is waiting for pending segments, and automatic scaling could starve it. */
    boolean hasBlockedRequest(long streamId) {
        return waiters.getOrDefault(streamId, Map.of()).values().stream().anyMatch(Waiter::blocked);
    }

    /**
     * Replies once the containers have confirmed the stream's deletion, and its truncations up to {@code timeMicros}. A request
     * that is behind the start time has no operation of its own, so it waits for the one that includes it.
     */
    void awaitExpiry(long streamId, long timeMicros, Consumer<Message> reply) {
        long coveringMicros = catalog.findCoveringTruncationTime(streamId, timeMicros);
        replyAfterPhases(
                streamId, timeMicros, () -> catalog.isExpiring(streamId, coveringMicros), new Success(), reply);
    }

    /** Replies with {@code layout} once the stream's containers have its settings, so that their next manifests do. */
    void awaitDelivery(Layout layout, long requestToken, Consumer<Message> reply) {
        StreamInfo stream = layout.stream();
        replyAfterPhases(
                stream.streamId(),
                requestToken,
                () -> catalog.isConfiguring(stream.streamId(), stream.configVersion()),
                layout,
                reply);
    }

    /** Replies once the frontier of a restored stream leads to its new segments. */
    void awaitRestore(long streamId, Consumer<Message> reply) {
        replyAfterPhases(streamId, streamId, () -> catalog.isRestoring(streamId), new Success(), reply);
    }

    void onPhaseFinished(long streamId) {
        Map<Long, Waiter> streamWaiters = waiters.remove(streamId);
        if (streamWaiters != null) {
            streamWaiters.values().forEach(waiter -> Replies.runOrFail(waiter.reply, waiter.continuation));
        }
    }

    void close() {
        for (Map<Long, Waiter> streamWaiters : waiters.values()) {
            streamWaiters.values().forEach(waiter -> waiter.reply.accept(Proposer.createNotLeaderFailure()));
        }
        waiters.clear();
    }

    private void awaitCreation(CreateStream request, Consumer<Message> reply) {
        StreamState stream = catalog.getStream(request.name());
        if (catalog.isCreated(stream)) {
            reply.accept(stream.getLayout(false));
        } else {
            addWaiter(
                    stream.getInfo().streamId(),
                    request.requestToken(),
                    new Waiter(() -> awaitCreation(request, reply), reply, false));
        }
    }

    private void replyAfterPhases(
            long streamId, long requestToken, BooleanSupplier isPending, Message result, Consumer<Message> reply) {
        if (isPending.getAsBoolean()) {
            Runnable continuation = () -> replyAfterPhases(streamId, requestToken, isPending, result, reply);
            addWaiter(streamId, requestToken, new Waiter(continuation, reply, false));
        } else {
            reply.accept(result);
        }
    }

    private void addWaiter(long streamId, long requestToken, Waiter waiter) {
        waiters.computeIfAbsent(streamId, _ -> new LinkedHashMap<>()).put(requestToken, waiter);
    }
}
