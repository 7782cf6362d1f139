package io.tierstream.controller.scaling;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.Operation.Phase;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.FingerprintMessage.RebuildWriterEntries;
import io.tierstream.protocol.message.FingerprintMessage.RebuiltWriterEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteLineageMarks;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.GetHandoffPage;
import io.tierstream.protocol.message.SegmentMessage.InheritWriterEntries;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.SegmentSealed;
import io.tierstream.protocol.message.SegmentMessage.UpdateStream;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PartialLayouts;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the steps of committed operations to containers. Every step is idempotent and needs no leadership, so a phase
 * that has started runs on after this voter stops leading, and several voters may drive one operation at once. A phase
 * ends when all its steps are confirmed, or when the state shows that another voter has finished it. Confined to its
 * event loop.
 */
public final class OperationDriver {
    private static final Logger LOG = LoggerFactory.getLogger(OperationDriver.class);
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long ACTIVATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The successors of a wide split are activated over this time, so that other streams' appends run between them. */
    private static final long MAX_ACTIVATION_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

    private static final long ACTIVATION_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** Further activations of an operation in a container wait while the running ones have this many bytes of writer entries. */
    private static final long MAX_RUNNING_ENTRY_BYTES = 4L * Handoff.PAGE_BYTES;

    private final EventLoop loop;
    private final MetadataState state;
    private final ContainerClient containers;
    private final Consumer<Command.FinishPhase> onConfirmed;
    private final Set<Command.FinishPhase> runningPhases = new HashSet<>();

    private record Step(int containerId, Message request) {}

    private record Activation(SegmentInfo successor, List<Handoff> parentHandoffs) {}

    /** One operation's activations in one container. Each successor can inherit every writer entry, so its steps are built when it starts. */
    private final class ActivationQueue {
        private final Operation operation;
        private final List<WriterEntry> rebuiltEntries;
        private final Deque<Runnable> waitingActivations = new ArrayDeque<>();
        private long runningBytes;

        ActivationQueue(Operation operation, List<WriterEntry> rebuiltEntries) {
            this.operation = operation;
            this.rebuiltEntries = rebuiltEntries;
        }

        void addActivation(Activation activation, Consumer<Success> callback) {
            waitingActivations.add(() -> startActivation(activation, callback));
            startWaitingActivations();
        }

        private void startWaitingActivations() {
            while (runningBytes < MAX_RUNNING_ENTRY_BYTES && !waitingActivations.isEmpty()) {
                waitingActivations.remove().run();
            }
        }

        private void startActivation(Activation activation, Consumer<Success> callback) {
            KeyRange range = activation.successor.range();
            List<Handoff> handoffs = new ArrayList<>();
            activation.parentHandoffs.forEach(handoff -> handoffs.add(filterHandoff(handoff, range)));
            handoffs.set(0, addOverlappingEntries(handoffs.getFirst(), rebuiltEntries, range));
            long byteCount = handoffs.stream()
                    .flatMap(handoff -> handoff.writerEntries().stream())
                    .mapToLong(WriterEntry::estimateBytes)
                    .sum();
            runningBytes += byteCount;
            runInOrder(operation, getActivationSteps(activation.successor, handoffs), success -> {
                runningBytes -= byteCount;
                callback.accept(success);
                startWaitingActivations();
            });
        }
    }

    /** {@code onConfirmed} receives the command that records a finished phase. */
    public OperationDriver(
            EventLoop loop,
            MetadataState state,
            ContainerClient containers,
            Consumer<Command.FinishPhase> onConfirmed) {
        this.loop = loop;
        this.state = state;
        this.containers = containers;
        this.onConfirmed = onConfirmed;
    }

    /** Starts the current phase of {@code operation}, unless it is already running. */
    public void startPhase(Operation operation) {
        if (!runningPhases.add(getFinishCommand(operation))) {
            return;
        }
        switch (operation.phase()) {
            case EXPIRE, EXPIRE_DEFERRED, DELETE -> awaitEarlierActivations(operation);
            case ACTIVATE, RELEASE, CONFIGURE, PURGE -> runFirstSteps(operation);
        }
    }

    /** A container may remove a segment only with the proof that no delayed request can still create it. */
    private void awaitEarlierActivations(Operation operation) {
        Operation activation = state.getStreams().findOldestActivation();
        if (!state.getStreams().isInPhase(operation.operationId(), operation.phase())) {
            runningPhases.remove(getFinishCommand(operation));
        } else if (activation != null
                && activation.operationId() < operation.operationId()
                && state.getStreams().isAwaitingActivation(operation)) {
            loop.schedule(ACTIVATION_POLL_NANOS, () -> awaitEarlierActivations(operation));
        } else {
            runFirstSteps(operation);
        }
    }

    private StreamState getStream(Operation operation) {
        return state.getStreams().getStream(operation.streamId());
    }

    private List<Step> getStepsForAllContainers(Operation operation, Message request) {
        return getStream(operation).getContainerIds().stream()
                .map(containerId -> new Step(containerId, request))
                .toList();
    }

    private Step getPurgeStep(Operation operation) {
        LineageMark start = operation.start();
        return new Step(
                start == null
                        ? (int) (operation.streamId()
                                % state.getView().containers().size())
                        : getStream(operation).getHomeContainerId(),
                new DeleteLineageMarks(
                        operation.streamId(), 0, start == null ? Long.MAX_VALUE : start.getSegmentIdLimit()));
    }

    private void runFirstSteps(Operation operation) {
        List<Integer> rebuildingIds = continuesRestoredStream(operation)
                ? List.copyOf(getStream(operation).getContainerIds())
                : List.of();
        List<Step> steps = switch (operation.phase()) {
            case ACTIVATE -> getCreationSteps(operation, getStream(operation).getInfo());
            case RELEASE ->
                operation.parents().stream()
                        .map(parent -> new Step(parent.containerId(), new ReleaseHandoff(parent.segmentId())))
                        .toList();
            case CONFIGURE ->
                getStepsForAllContainers(
                        operation, new UpdateStream(getStream(operation).getInfo()));
            case EXPIRE, EXPIRE_DEFERRED, DELETE ->
                getStepsForAllContainers(
                        operation,
                        new ExpireStream(
                                operation.streamId(),
                                operation.start(),
                                state.getStreams().getCreatedBelowSegmentId()));
            case PURGE -> List.of(getPurgeStep(operation));
        };
        runConcurrently(
                steps,
                (Step step, Consumer<Success> callback) -> runStep(operation, step, Success.class, callback),
                _ -> {
                    if (operation.phase() == Phase.ACTIVATE
                            && !operation.parents().isEmpty()) {
                        collectRebuiltEntries(operation, rebuildingIds, entries -> sealParents(operation, entries));
                    } else {
                        finishPhase(operation);
                    }
                });
    }

    private static List<Step> getCreationSteps(Operation operation, StreamInfo stream) {
        boolean active = operation.parents().isEmpty();
        Map<Integer, List<SegmentInfo>> segmentsByContainer = active
                ? PartialLayouts.splitLayout(operation.successors())
                : operation.successors().stream()
                        .collect(Collectors.groupingBy(SegmentInfo::containerId, TreeMap::new, Collectors.toList()));
        return segmentsByContainer.entrySet().stream()
                .map(entry -> new Step(entry.getKey(), new CreateSegments(stream, entry.getValue(), active)))
                .toList();
    }

    private static boolean continuesRestoredStream(Operation operation) {
        return operation.phase() == Phase.ACTIVATE
                && !operation.parents().isEmpty()
                && Generations.getGeneration(operation.parents().getFirst().segmentId())
                        < Generations.getGeneration(
                                operation.successors().getFirst().segmentId());
    }

    /** Restored segments have no writer entries. Each of the stream's containers rebuilds those of the events that it has. */
    private void collectRebuiltEntries(
            Operation operation, List<Integer> containerIds, Consumer<List<WriterEntry>> callback) {
        List<WriterEntry> entries = new ArrayList<>();
        if (containerIds.isEmpty()) {
            callback.accept(entries);
            return;
        }
        runConcurrently(
                containerIds,
                (Integer containerId, Consumer<List<WriterEntry>> done) ->
                        collectRebuiltPages(operation, containerId, "", entries, done),
                _ -> callback.accept(entries));
    }

    private void collectRebuiltPages(
            Operation operation,
            int containerId,
            String afterWriterId,
            List<WriterEntry> entries,
            Consumer<List<WriterEntry>> callback) {
        var step = new Step(containerId, new RebuildWriterEntries(operation.streamId(), afterWriterId));
        runStep(operation, step, RebuiltWriterEntries.class, page -> {
            entries.addAll(page.entries());
            if (page.lastWriterId() == null) {
                callback.accept(entries);
            } else {
                collectRebuiltPages(operation, containerId, page.lastWriterId(), entries, callback);
            }
        });
    }

    private void sealParents(Operation operation, List<WriterEntry> rebuiltEntries) {
        List<Step> steps = operation.parents().stream()
                .map(parent ->
                        new Step(parent.containerId(), new SealSegment(parent.segmentId(), operation.successors())))
                .toList();
        runConcurrently(
                steps,
                (Step step, Consumer<Handoff> callback) ->
                        collectHandoff(operation, step, new ArrayList<>(), 0, callback),
                handoffs -> activateSuccessors(operation, handoffs, rebuiltEntries));
    }

    /** Runs {@code step}, and then fetches the remaining pages of the handoff into {@code entries}. Entries can expire between pages. */
    private void collectHandoff(
            Operation operation, Step step, List<WriterEntry> entries, int earlierHorizon, Consumer<Handoff> callback) {
        runStep(operation, step, SegmentSealed.class, result -> {
            Handoff page = result.handoff();
            entries.addAll(page.writerEntries());
            int horizon = Math.max(earlierHorizon, page.expiryHorizon());
            if (result.nextHash() == null) {
                callback.accept(new Handoff(
                        page.segmentId(),
                        page.lastAppendTimeMicros(),
                        entries,
                        page.partition(),
                        horizon,
                        page.counts()));
            } else {
                var request = new GetHandoffPage(page.segmentId(), result.nextHash());
                collectHandoff(operation, new Step(step.containerId, request), entries, horizon, callback);
            }
        });
    }

    private void activateSuccessors(
            Operation operation, List<Handoff> parentHandoffs, List<WriterEntry> rebuiltEntries) {
        List<SegmentInfo> parents = operation.parents();
        List<SegmentInfo> successors = operation.successors();
        Map<Integer, ActivationQueue> queuesByContainer = new HashMap<>();
        List<Activation> activations = new ArrayList<>();
        int firstParentIndex = 0;
        for (SegmentInfo successor : successors) {
            while (!parents.get(firstParentIndex).range().overlaps(successor.range())) {
                firstParentIndex++;
            }
            int endIndex = firstParentIndex;
            while (endIndex < parents.size() && parents.get(endIndex).range().overlaps(successor.range())) {
                endIndex++;
            }
            activations.add(new Activation(successor, parentHandoffs.subList(firstParentIndex, endIndex)));
        }
        long intervalNanos = Math.min(ACTIVATION_INTERVAL_NANOS, MAX_ACTIVATION_SPREAD_NANOS / successors.size());
        runConcurrently(
                IntStream.range(0, successors.size()).boxed().toList(),
                (Integer index, Consumer<Success> callback) -> loop.schedule(
                        index * intervalNanos,
                        () -> queuesByContainer
                                .computeIfAbsent(
                                        successors.get(index).containerId(),
                                        _ -> new ActivationQueue(operation, rebuiltEntries))
                                .addActivation(activations.get(index), callback)),
                _ -> finishPhase(operation));
    }

    /** The activation holds one page of writer entries, and follows the steps that deliver the others. */
    private static List<Step> getActivationSteps(SegmentInfo successor, List<Handoff> handoffs) {
        List<Handoff> firstPages = new ArrayList<>();
        List<List<WriterEntry>> pages = new ArrayList<>();
        long activationBytes = 0;
        long pageBytes = Handoff.PAGE_BYTES;
        for (Handoff handoff : handoffs) {
            List<WriterEntry> entries = new ArrayList<>();
            for (WriterEntry entry : handoff.writerEntries()) {
                if (activationBytes < Handoff.PAGE_BYTES) {
                    entries.add(entry);
                    activationBytes += entry.estimateBytes();
                    continue;
                }
                if (pageBytes >= Handoff.PAGE_BYTES) {
                    pages.add(new ArrayList<>());
                    pageBytes = 0;
                }
                pages.getLast().add(entry);
                pageBytes += entry.estimateBytes();
            }
            firstPages.add(handoff.withWriterEntries(entries));
        }
        List<Step> steps = new ArrayList<>();
        pages.forEach(page ->
                steps.add(new Step(successor.containerId(), new InheritWriterEntries(successor.segmentId(), page))));
        steps.add(new Step(successor.containerId(), new ActivateSegment(successor.segmentId(), firstPages)));
        return steps;
    }

    /** Omits the writer entries that the successor would clip to nothing, which most are in a many-way split. */
    private static Handoff filterHandoff(Handoff handoff, KeyRange range) {
        List<WriterEntry> entries = handoff.writerEntries().stream()
                .filter(entry -> entry.range().overlaps(range))
                .toList();
        return handoff.withWriterEntries(entries);
    }

    private static Handoff addOverlappingEntries(Handoff handoff, List<WriterEntry> entries, KeyRange range) {
        return handoff.withWriterEntries(Stream.concat(
                        handoff.writerEntries().stream(),
                        entries.stream().filter(entry -> entry.range().overlaps(range)))
                .toList());
    }

    private void finishPhase(Operation operation) {
        Command.FinishPhase command = getFinishCommand(operation);
        runningPhases.remove(command);
        onConfirmed.accept(command);
    }

    private void runInOrder(Operation operation, List<Step> steps, Consumer<Success> callback) {
        runStep(
                operation,
                steps.getFirst(),
                Success.class,
                steps.size() == 1 ? callback : _ -> runInOrder(operation, steps.subList(1, steps.size()), callback));
    }

    /** Starts {@code task} for all {@code inputs} at once, and passes their results on in the same order. */
    private static <I, T> void runConcurrently(
            List<I> inputs, BiConsumer<I, Consumer<T>> task, Consumer<List<T>> callback) {
        Map<Integer, T> results = new TreeMap<>();
        for (int index = 0; index < inputs.size(); index++) {
            int inputIndex = index;
            task.accept(inputs.get(index), result -> {
                results.put(inputIndex, result);
                if (results.size() == inputs.size()) {
                    callback.accept(List.copyOf(results.values()));
                }
            });
        }
    }

    private <T extends Message> void runStep(
            Operation operation, Step step, Class<T> resultType, Consumer<T> callback) {
        if (!state.getStreams().isInPhase(operation.operationId(), operation.phase())) {
            runningPhases.remove(getFinishCommand(operation));
            return;
        }
        containers.sendRequest(step.containerId, step.request, REQUEST_TIMEOUT_NANOS, result -> {
            if (resultType.isInstance(result)) {
                callback.accept(resultType.cast(result));
            } else {
                LOG.warn("Repeating a step of operationId={} after {}", operation.operationId(), result);
                result.release();
                loop.schedule(RETRY_DELAY_NANOS, () -> runStep(operation, step, resultType, callback));
            }
        });
    }

    private static Command.FinishPhase getFinishCommand(Operation operation) {
        return new Command.FinishPhase(operation.operationId(), operation.phase());
    }
}
