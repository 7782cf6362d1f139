package io.tierstream.controller;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.SalvageState;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.JournalMessage.ContainerCount;
import io.tierstream.protocol.message.JournalMessage.CountContainers;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RestoreMessage.ListStoredStreams;
import io.tierstream.protocol.message.RestoreMessage.ListUnfinishedSegments;
import io.tierstream.protocol.message.RestoreMessage.ManifestStream;
import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.UnfinishedSegment;
import io.tierstream.protocol.message.RestoreMessage.UnfinishedSegments;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.StreamParts;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.PartialLayouts;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies into the catalog what only the containers know after a declared loss of a log: later streams, deletions, settings,
 * truncations and segments. Without such a loss, it sends nothing. Serves one leadership. Confined to its event loop.
 *
 * <p>A layout passes intermediate segments only once every container that a journal knows has been listed. Until then, readers
 * follow the lineage, so they fail at a missing container and never skip it.
 */
final class StreamSalvager {
    private static final Logger LOG = LoggerFactory.getLogger(StreamSalvager.class);
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int PARALLEL_TASK_COUNT = 64;

    private final EventLoop loop;
    private final MetadataState state;
    private final ContainerClient containers;
    private final Proposer proposer;
    private final Backoff backoff;
    private boolean running;
    private boolean missingPartsResolved;
    private boolean closed;

    StreamSalvager(EventLoop loop, MetadataState state, ContainerClient containers, Proposer proposer) {
        this.loop = loop;
        this.state = state;
        this.containers = containers;
        this.proposer = proposer;
        this.backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    }

    /** Starts a pass, if one is needed and none is running. */
    void reconcileCatalog() {
        if (running) {
            return;
        }
        int containerCount = state.getView().containers().size();
        boolean listingNeeded = getSalvage().isListingNeeded(containerCount);
        if (!listingNeeded && getSalvage().getUnverifiedStreamIds().isEmpty()) {
            backoff.reset();
            return;
        }
        running = true;
        var _ = (listingNeeded ? copyStreams(containerCount) : verifyLayouts())
                .whenComplete((_, error) -> finishPass(error));
    }

    boolean hasResolvedMissingParts() {
        return missingPartsResolved;
    }

    void close() {
        closed = true;
    }

    private SalvageState getSalvage() {
        return state.getStreams().getSalvage();
    }

    private CompletableFuture<?> copyStreams(int containerCount) {
        // Only a stream that its containers had before the listing is proven deleted by its absence.
        List<StreamInfo> createdStreams = getSalvage().getUnverifiedStreamIds().stream()
                .map(streamId -> state.getStreams().getStream(streamId))
                .filter(state.getStreams()::isCreated)
                .map(StreamState::getInfo)
                .toList();
        var listing = new StreamListing();
        return runTasks(IntStream.range(0, containerCount).boxed().toList(), id -> listStreams(id, 0, listing))
                .thenCompose(_ -> {
                    CompletableFuture<Void> resolution = resolveMissingParts(createdStreams, listing, containerCount);
                    return resolution
                            .exceptionally(_ -> null) // The other streams become readable all the same.
                            .thenCompose(
                                    _ -> runTasks(listing.listStreams(), parts -> copyStream(parts, containerCount)))
                            .thenCompose(_ -> resolution)
                            .thenCompose(_ -> runTasks(listing.listDeletedStreamIds(), id -> deleteParts(id, listing)));
                })
                .thenCompose(
                        _ -> verifyLayouts().exceptionally(_ -> null)) // The next pass repeats and reports a failure.
                .thenCompose(_ -> submitCommand(new Command.FinishStreamListing(containerCount)));
    }

    private CompletableFuture<Void> checkContainerCount(Member member, int containerCount) {
        NodeInfo node = member.node();
        if (member.state() == NodeState.LOST || !node.roles().contains(NodeInfo.Role.JOURNAL)) {
            return skipStep();
        }
        var channel = new RequestChannel(loop, node.address(), Service.JOURNAL);
        var request = new CountContainers(state.getView().clusterId(), node.nodeId());
        return awaitResult(callback -> channel.sendRequest(request, REQUEST_TIMEOUT_NANOS, callback))
                .whenComplete((_, _) -> channel.close())
                .thenAccept(result -> requireContainers(((ContainerCount) result).containerCount(), containerCount));
    }

    private CompletableFuture<Void> listStreams(int containerId, long afterStreamId, StreamListing listing) {
        return callContainer(containerId, new ListStoredStreams(afterStreamId)).thenCompose(result -> {
            var page = (ManifestStreams) result;
            listing.addPage(containerId, page);
            return page.streams().isEmpty()
                    ? skipStep()
                    : listStreams(containerId, page.streams().getLast().stream().streamId(), listing);
        });
    }

    /** Completes the deletions and creations that have reached only some containers. */
    private CompletableFuture<Void> resolveMissingParts(
            List<StreamInfo> createdStreams, StreamListing listing, int containerCount) {
        List<StreamInfo> candidates = Stream.concat(
                        createdStreams.stream(),
                        getSalvage().getUnverifiedStreamIds().stream()
                                .filter(listing::isDeleted)
                                .map(streamId ->
                                        state.getStreams().getStream(streamId).getInfo()))
                .distinct()
                .toList();
        return runTasks(candidates, info -> removeIfDeleted(info, listing))
                .thenCompose(
                        _ -> runTasks(listing.listStreams(), parts -> finishCreation(parts, listing, containerCount)))
                .thenCompose(
                        _ -> runTasks(state.getView().members(), member -> checkContainerCount(member, containerCount)))
                .thenRun(() -> missingPartsResolved = true);
    }

    private CompletableFuture<?> removeIfDeleted(StreamInfo info, StreamListing listing) {
        var removal = new Command.RemoveStream(info.name(), info.streamId());
        StreamParts parts = listing.findParts(info.streamId());
        StreamState stream = state.getStreams().findStream(info.streamId());
        if (parts == null || listing.isDeleted(info.streamId())) {
            return submitCommand(removal);
        } else if (stream == null || missingPartsResolved || !getSalvage().isFirstListingPending()) {
            return skipStep();
        }
        return findMissingSegments(stream, parts)
                .thenCompose(segments -> segments.stream().anyMatch(listing::wasCreated)
                        ? submitCommand(removal).thenRun(() -> {})
                        : skipStep());
    }

    /** The catalog lacks the containers that only the lost log knew, in which an open writer could continue to append. */
    private CompletableFuture<Void> deleteParts(long streamId, StreamListing listing) {
        if (state.getStreams().findStream(streamId) != null
                || state.getStreams().isActivating(streamId)) {
            return skipStep();
        }
        var request = new ExpireStream(streamId, null, state.getStreams().getCreatedBelowSegmentId());
        return runTasks(listing.listLiveContainerIds(streamId), containerId -> callContainer(containerId, request));
    }

    /** Returns segments whose containers lack the whole stream. A container forgets a stream only after its deletion. */
    private CompletableFuture<List<SegmentInfo>> findMissingSegments(StreamState stream, StreamParts parts) {
        List<SegmentInfo> latestSegments =
                state.getStreams().getConfirmedLayout(stream, false).segments();
        LineageMark start = parts.findStart();
        List<SegmentInfo> roots =
                start.timeMicros() > stream.getStart().timeMicros() ? start.segments() : latestSegments;
        Set<SegmentInfo> foundSegments = new LinkedHashSet<>(roots);
        return fetchLayout(stream.getInfo().streamId(), parts.partsByContainer().keySet())
                .thenCompose(layout ->
                        layout.coversKeySpace() ? skipStep() : addDescendants(roots, parts, layout, foundSegments))
                .thenApply(_ -> Stream.of(foundSegments, latestSegments, start.segments())
                        .flatMap(Collection::stream)
                        .filter(segment -> isMissing(segment, parts))
                        .toList());
    }

    private CompletableFuture<Void> addDescendants(
            List<SegmentInfo> parents, StreamParts parts, StoredLayout layout, Set<SegmentInfo> foundSegments) {
        List<SegmentInfo> successors = new ArrayList<>();
        return runTasks(
                        parents.stream()
                                .filter(parent -> !isMissing(parent, parts))
                                .toList(),
                        parent -> fetchSuccessors(parent, layout).thenAccept(successors::addAll))
                .thenComposeAsync(
                        _ -> {
                            successors.removeIf(successor -> !foundSegments.add(successor));
                            return successors.isEmpty()
                                    ? skipStep()
                                    : addDescendants(successors, parts, layout, foundSegments);
                        },
                        loop);
    }

    /** Returns none if they are only in an index that cannot be read, since a salvage must not depend on the bucket. */
    private CompletableFuture<List<SegmentInfo>> fetchSuccessors(SegmentInfo parent, StoredLayout layout) {
        return layout.findSegment(parent.segmentId())
                .map(segment -> CompletableFuture.completedFuture(segment.successors()))
                .orElseGet(() -> callContainer(parent.containerId(), new GetSegmentTails(List.of(parent.segmentId())))
                        .thenApply(result ->
                                ((SegmentTails) result).tails().getFirst().successors())
                        .exceptionally(_ -> List.of()));
    }

    /** Does nothing if the creation is known to have finished, because empty segments would then hide a deletion or a loss. */
    private CompletableFuture<?> finishCreation(StreamParts parts, StreamListing listing, int containerCount) {
        StreamInfo info = parts.findLatestInfo();
        if (!getSalvage().isLostStreamId(info.streamId()) || isNameReused(info)) {
            return skipStep();
        }
        LineageMark start = parts.findStart();
        Map<Boolean, List<SegmentInfo>> segmentsByAbsence =
                start.segments().stream().collect(Collectors.partitioningBy(segment -> isMissing(segment, parts)));
        List<SegmentInfo> missingSegments = segmentsByAbsence.getOrDefault(true, List.of());
        if (start.timeMicros() != Long.MIN_VALUE
                || missingSegments.isEmpty()
                || !missingSegments.stream().allMatch(listing::isCreatable)) {
            return skipStep();
        }
        requireContainers(Collections.max(parts.collectContainerIds(start)) + 1, containerCount);
        Map<Integer, List<SegmentInfo>> missingParts = PartialLayouts.splitLayout(start.segments());
        missingParts.keySet().removeAll(parts.partsByContainer().keySet());
        return fetchLayout(info.streamId(), parts.partsByContainer().keySet())
                .thenCompose(layout -> layout.segments().stream().allMatch(UnfinishedSegment::isActive)
                                && layout.listActiveSegments().equals(segmentsByAbsence.get(false))
                        ? runTasks(
                                List.copyOf(missingParts.entrySet()),
                                part -> createPart(parts, part.getKey(), part.getValue()))
                        : skipStep());
    }

    private CompletableFuture<?> createPart(StreamParts parts, int containerId, List<SegmentInfo> segments) {
        var part = new ManifestStream(parts.findLatestInfo(), new LineageMark(Long.MIN_VALUE, segments), false, false);
        return callContainer(containerId, new CreateSegments(part.stream(), segments, true))
                .thenRun(() -> parts.partsByContainer().put(containerId, part));
    }

    private static boolean isMissing(SegmentInfo segment, StreamParts parts) {
        return !parts.partsByContainer().containsKey(segment.containerId());
    }

    private boolean isNameReused(StreamInfo info) {
        StreamState namesake = state.getStreams().findStream(info.name());
        return getSalvage().isNameDeletedAfter(info.name(), info.streamId())
                || (namesake != null && namesake.getInfo().streamId() > info.streamId());
    }

    private CompletableFuture<?> copyStream(StreamParts parts, int containerCount) {
        StreamInfo info = parts.findLatestInfo();
        StreamState known = state.getStreams().findStream(info.streamId());
        if (known == null && !getSalvage().isLostStreamId(info.streamId())) {
            return skipStep();
        }
        LineageMark start = parts.findStart();
        if (known != null && start.timeMicros() <= known.getStart().timeMicros()) {
            start = known.getStart();
        }
        Set<Integer> containerIds = parts.collectContainerIds(start);
        requireContainers(Collections.max(containerIds) + 1, containerCount);
        if (known == null
                && (start.segments().isEmpty()
                        || containerIds.size() > parts.partsByContainer().size()
                        || isNameReused(info))) {
            LOG.warn(
                    "Omitting stream name='{}' with streamId={}: a container has deleted or lost it, or a later stream has had its name",
                    info.name(),
                    info.streamId());
            return skipStep();
        }
        return submitStream(
                info, parts.findHomeContainerId(start), start, start.segments(), List.copyOf(containerIds), false);
    }

    private CompletableFuture<Void> verifyLayouts() {
        return runTasks(getSalvage().getUnverifiedStreamIds(), this::verifyLayout);
    }

    private CompletableFuture<?> verifyLayout(long streamId) {
        StreamState stream = state.getStreams().findStream(streamId);
        if (stream == null || state.getStreams().isActivating(streamId)) {
            return skipStep();
        }
        return fetchLayout(streamId, stream.getContainerIds()).thenCompose(layout -> submitLayout(stream, layout));
    }

    private CompletableFuture<StoredLayout> fetchLayout(long streamId, Collection<Integer> containerIds) {
        List<UnfinishedSegment> segments = new ArrayList<>();
        return runTasks(
                        List.copyOf(containerIds),
                        containerId -> callContainer(containerId, new ListUnfinishedSegments(streamId))
                                .thenAccept(result -> segments.addAll(((UnfinishedSegments) result).segments())))
                .thenApply(_ -> new StoredLayout(streamId, segments));
    }

    private CompletableFuture<Void> submitLayout(StreamState stream, StoredLayout layout) {
        List<Command.ResumeActivation> activations = layout.findInterruptedActivations();
        return activations.isEmpty()
                ? submitStream(
                        stream.getInfo(),
                        stream.getHomeContainerId(),
                        stream.getStart(),
                        layout.listActiveSegments(),
                        List.of(),
                        true)
                : runTasks(activations, this::submitCommand);
    }

    private CompletableFuture<Void> submitStream(
            StreamInfo info,
            int homeContainerId,
            LineageMark start,
            List<SegmentInfo> layout,
            List<Integer> containerIds,
            boolean verified) {
        var request = new AddRestoredStream(
                info, LineageMark.INTERVAL_EPOCHS, homeContainerId, start, layout, containerIds, null);
        return request.stageLayouts(loop.getRandom(), part -> submitCommand(new Command.StageLayout(part)))
                .thenCompose(staged -> submitCommand(new Command.SalvageStream(staged, verified)))
                .thenRun(() -> {});
    }

    private CompletableFuture<Message> callContainer(int containerId, Message request) {
        return awaitResult(callback ->
                containers.sendRequest(containerId, request, REQUEST_TIMEOUT_NANOS, () -> closed, callback));
    }

    private CompletableFuture<Message> submitCommand(Command command) {
        return awaitResult(callback -> proposer.submitCommand(command, callback));
    }

    private void finishPass(@Nullable Throwable error) {
        if (error != null && !closed) {
            LOG.warn(
                    "Repeating the salvage of the catalog after {}",
                    Objects.requireNonNullElse(error.getCause(), error).toString());
        }
        backoff.scheduleRetry(() -> running = false);
    }

    /** Runs {@code task} for every input, also after a failure, which the result reports at the end. */
    private <T> CompletableFuture<Void> runTasks(List<T> inputs, Function<T, CompletableFuture<?>> task) {
        CompletableFuture<?>[] results = new CompletableFuture<?>[inputs.size()];
        for (int index = 0; index < results.length; index++) {
            T input = inputs.get(index);
            CompletableFuture<?> previous =
                    index < PARALLEL_TASK_COUNT ? skipStep() : results[index - PARALLEL_TASK_COUNT];
            results[index] = previous.handleAsync((_, _) -> input, loop).thenCompose(task::apply);
        }
        return CompletableFuture.allOf(results);
    }

    private static CompletableFuture<Message> awaitResult(Consumer<Consumer<Message>> sender) {
        var future = new CompletableFuture<Message>();
        sender.accept(result -> {
            if (result instanceof Failure failure) {
                future.completeExceptionally(new TierstreamException(failure.code(), failure.message()));
            } else {
                future.complete(result);
            }
        });
        return future;
    }

    private static void requireContainers(int requiredCount, int containerCount) {
        if (requiredCount > containerCount) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "the lost log had at least %d containers, but containerCount=%d; start every store, or raise store.loop-count"
                            .formatted(requiredCount, containerCount));
        }
    }

    private static CompletableFuture<Void> skipStep() {
        return CompletableFuture.completedFuture(null);
    }
}
