package io.tierstream.controller.state;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.controller.state.Command.AddStream;
import io.tierstream.controller.state.Command.ChangeStreamConfig;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.Command.UserRequest;
import io.tierstream.controller.state.Operation.Phase;
import io.tierstream.controller.state.StreamState.ScaleRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.schema.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated streams, their latest segments and their unfinished operations. The latest segments of a stream always
 * cover the key space exactly, and a pending segment never becomes a parent. The cost of a command follows the number
 * of segments that it names. A command that throws has changed nothing.
 */
public final class StreamCatalog {
    /** A salvage of format version 3 has skipped the rest of a block of stream ids, and the next block. */
    private static final long STREAM_ID_BLOCK_SIZE = 1L << 19;

    private final NavigableMap<String, StreamState> streamsByName = new TreeMap<>();

    /** Includes deleted streams until their containers have removed them. */
    private final Map<Long, StreamState> streamsById = new LinkedHashMap<>();

    /** The names of the deleted streams that some container may still accept appends for. */
    private final Set<String> reservedNames = new HashSet<>();

    private final Map<Long, Segment> segmentsById = new HashMap<>();
    private final Map<Integer, Integer> segmentCountsByContainer = new HashMap<>();
    private final NavigableMap<Long, Operation> operations = new TreeMap<>();
    private final MetadataState.Observer observer;
    private SalvageState salvage;
    private long nextStreamId;
    private long nextSegmentId;
    private long nextOperationId;
    private long checkpointBytes;

    /** An immutable copy. */
    record Snapshot(
            long nextStreamId,
            long nextSegmentId,
            long nextOperationId,
            List<StreamState.Snapshot> streams,
            List<Operation> operations,
            @Since(3) SalvageState.@Nullable Snapshot salvage) {
        static final Snapshot EMPTY = new Snapshot(1, 1, 1, List.of(), List.of(), null);
    }

    StreamCatalog(Snapshot snapshot, MetadataState.Observer observer) {
        this.observer = observer;
        salvage = new SalvageState(snapshot.salvage);
        nextStreamId = snapshot.nextStreamId;
        nextSegmentId = snapshot.nextSegmentId;
        nextOperationId = snapshot.nextOperationId;
        snapshot.streams.forEach(this::restoreStream);
        snapshot.operations.forEach(operation -> operations.put(operation.operationId(), operation));
    }

    /** The result is valid until the next command. */
    SalvageState getSalvage() {
        return salvage;
    }

    public @Nullable StreamState findStream(String name) {
        return streamsByName.get(name);
    }

    /** Returns a stream, or throws {@code STREAM_NOT_FOUND}. */
    public StreamState getStream(String name) {
        return requireStream(streamsByName.get(name), "name='" + name + "'");
    }

    /** Also throws {@code STREAM_NOT_FOUND} if {@code name} belongs to a stream with another id. */
    public StreamState getStream(String name, long streamId) {
        StreamState stream = getStream(name);
        if (stream.getInfo().streamId() != streamId) {
            throw new TierstreamException(
                    ErrorCode.STREAM_NOT_FOUND,
                    "stream name='%s' with streamId=%d has been deleted".formatted(name, streamId));
        }
        return stream;
    }

    public StreamState getStream(long streamId) {
        StreamState stream = streamsById.get(streamId);
        return stream != null ? stream : requireStream(null, "streamId=" + streamId);
    }

    /** Returns a stream that has not been deleted, or null. */
    public @Nullable StreamState findStream(long streamId) {
        StreamState stream = streamsById.get(streamId);
        return stream == null || stream.isDeleted() ? null : stream;
    }

    /** Returns whether the containers have yet to confirm a deletion, or a truncation at or before {@code timeMicros}. */
    public boolean isExpiring(long streamId, long timeMicros) {
        return operations.values().stream()
                .anyMatch(operation -> operation.streamId() == streamId
                        && switch (operation.phase()) {
                            case DELETE -> true;
                            case EXPIRE, EXPIRE_DEFERRED ->
                                operation.start() != null && operation.start().timeMicros() <= timeMicros;
                            default -> false;
                        });
    }

    /** Returns the time of the first unconfirmed truncation at or after {@code timeMicros}, or without one {@code timeMicros}. */
    public long findCoveringTruncationTime(long streamId, long timeMicros) {
        return operations.values().stream()
                .filter(operation -> operation.streamId() == streamId
                        && (operation.phase() == Phase.EXPIRE || operation.phase() == Phase.EXPIRE_DEFERRED))
                .mapToLong(
                        operation -> Objects.requireNonNull(operation.start()).timeMicros())
                .filter(startMicros -> startMicros >= timeMicros)
                .min()
                .orElse(timeMicros);
    }

    /** Returns whether a container of {@code stream} may have settings that are older than {@code configVersion}. */
    public boolean isConfiguring(long streamId, long configVersion) {
        StreamState stream = findStream(streamId);
        return stream != null
                && (!isCreated(stream)
                        || operations.values().stream()
                                .anyMatch(operation -> operation.streamId() == streamId
                                        && operation.phase() == Phase.CONFIGURE
                                        && operation.configVersion() <= configVersion));
    }

    /** Returns whether a segment of a restored stream may still name the successors that were lost with the old cluster. */
    public boolean isRestoring(long streamId) {
        return operations.values().stream()
                .anyMatch(operation -> operation.streamId() == streamId
                        && operation.phase() == Phase.ACTIVATE
                        && !operation.parents().isEmpty()
                        && Generations.getGeneration(
                                        operation.parents().getFirst().segmentId())
                                < Generations.getGeneration(nextSegmentId));
    }

    /** Returns whether no stream has ever been created, and no restore has begun. */
    public boolean isUnused() {
        return nextOperationId == Snapshot.EMPTY.nextOperationId && Generations.getGeneration(nextStreamId) == 0;
    }

    /** Returns whether a restore has begun, and no stream has been created since. */
    public boolean isRestoredWithoutCreation() {
        long generation = Generations.getGeneration(nextStreamId);
        return generation > 0 && nextStreamId == Generations.getFirstId(generation);
    }

    /** Returns whether some stream of this generation may have been deleted. */
    public boolean mayHaveDeletedStreams() {
        return nextStreamId != streamsByName.size() + 1;
    }

    /** Returns whether a stream has been deleted. One of an earlier block of ids may instead await its restore, or be known only to a lost log. */
    public boolean isDeleted(long streamId) {
        return streamId < nextStreamId
                && streamId / STREAM_ID_BLOCK_SIZE == nextStreamId / STREAM_ID_BLOCK_SIZE
                && findStream(streamId) == null;
    }

    /** Returns the oldest operation whose segments may not all exist in their containers yet, or null. */
    public @Nullable Operation findOldestActivation() {
        return operations.values().stream()
                .filter(operation -> operation.phase() == Phase.ACTIVATE)
                .findFirst()
                .orElse(null);
    }

    /** Returns the sum of {@link StreamSize#estimateCheckpointBytes} over the streams that containers may have. */
    public long getCheckpointBytes() {
        return checkpointBytes;
    }

    /**
     * Returns whether a deletion or truncation must wait: for an earlier activation of its stream, or until
     * {@link #getCreatedBelowSegmentId} covers the segments that it removes.
     */
    public boolean isAwaitingActivation(Operation expiry) {
        LineageMark start = expiry.start();
        long createdBelowId = getCreatedBelowSegmentId();
        return (start == null ? expiry.parents() : start.segments())
                        .stream().anyMatch(segment -> segment.segmentId() >= createdBelowId)
                || operations.headMap(expiry.operationId()).values().stream()
                        .anyMatch(earlier ->
                                earlier.phase() == Phase.ACTIVATE && earlier.streamId() == expiry.streamId());
    }

    /** Returns an id below which every segment has been created in its container. */
    public long getCreatedBelowSegmentId() {
        Operation activation = findOldestActivation();
        return activation == null
                ? nextSegmentId
                : activation.successors().getFirst().segmentId();
    }

    /** Returns the streams after {@code afterName} in name order, as a view that the caller must not modify. */
    public Collection<StreamState> getStreamsAfter(String afterName) {
        return streamsByName.tailMap(afterName, false).values();
    }

    /** Returns a segment of a latest layout, or null once it has become a parent. */
    public @Nullable Segment findSegment(long segmentId) {
        return segmentsById.get(segmentId);
    }

    public int getSegmentCount(int containerId) {
        return segmentCountsByContainer.getOrDefault(containerId, 0);
    }

    public List<Operation> getOperations() {
        return List.copyOf(operations.values());
    }

    public boolean isInPhase(long operationId, Phase phase) {
        Operation operation = operations.get(operationId);
        return operation != null && operation.phase() == phase;
    }

    public boolean isPending(Segment segment) {
        return isInPhase(segment.operationId(), Phase.ACTIVATE);
    }

    /** Returns whether the first segments of {@code stream} accept appends, or have done so. */
    public boolean isCreated(StreamState stream) {
        Segment firstSegment = segmentsById.get(stream.getFirstSegmentId());
        return firstSegment == null || !isPending(firstSegment);
    }

    public boolean isComplete(ScaleRecord record) {
        return operations.subMap(record.firstOperationId(), record.endOperationId()).values().stream()
                .noneMatch(operation -> operation.phase() == Phase.ACTIVATE);
    }

    void addStream(AddStream command, int containerCount) {
        Validation.checkStreamName(command.name());
        StreamState existing = streamsByName.get(command.name());
        if (existing != null) {
            if (existing.getCreationToken() == command.requestToken()) {
                return;
            }
            throw new TierstreamException(
                    ErrorCode.STREAM_EXISTS, "stream name='%s' already exists".formatted(command.name()));
        }
        salvage.checkCatalogIsComplete();
        checkNameIsReleased(command.name());
        checkSuccessors(command.segments(), KeyRange.ALL, containerCount);
        checkTopicNames(command.name(), command.topic());

        var info =
                new StreamInfo(nextStreamId++, command.name(), command.config(), 1, command.nonce(), command.topic());
        List<SegmentInfo> infos = allocateSegments(command.segments(), null);
        List<Segment> segments = infos.stream()
                .map(segment -> new Segment(segment, info.streamId(), nextOperationId, true))
                .toList();
        restoreStream(new StreamState.Snapshot(
                info,
                command.requestToken(),
                0,
                infos.getFirst().containerId(),
                new LineageMark(Long.MIN_VALUE, infos),
                false,
                segments,
                List.of(),
                List.of()));
        startActivation(info, List.of(), infos);
    }

    /** Kafka clients have one namespace for streams and prefix topics. */
    private void checkTopicNames(String streamName, @Nullable Topic topic) {
        StreamState parent = streamsByName.get(Objects.requireNonNullElse(PrefixTopic.findStreamName(streamName), ""));
        if (parent != null && parent.getInfo().getTopic().findPrefixTopic(streamName) != null) {
            throw new TierstreamException(
                    ErrorCode.STREAM_EXISTS,
                    "name='%s' is a prefix topic of stream='%s'"
                            .formatted(streamName, parent.getInfo().name()));
        }
        for (PrefixTopic prefixTopic : topic == null ? List.<PrefixTopic>of() : topic.prefixTopics()) {
            Validation.checkStreamName(prefixTopic.name());
            if (!streamName.equals(PrefixTopic.findStreamName(prefixTopic.name()))) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "prefix topic='%s' must be named '%s.' and a suffix without a dot"
                                .formatted(prefixTopic.name(), streamName));
            } else if (streamsByName.containsKey(prefixTopic.name())) {
                throw new TierstreamException(
                        ErrorCode.STREAM_EXISTS,
                        "a stream has the name of prefix topic='%s'".formatted(prefixTopic.name()));
            }
        }
    }

    Layout changeConfig(ChangeStreamConfig command) {
        salvage.checkCatalogIsComplete();
        boolean conditional = command.streamId() != 0;
        StreamState stream = conditional ? getStream(command.name(), command.streamId()) : getStream(command.name());
        StreamInfo info = stream.getInfo();
        if (conditional && command.configVersion() != info.configVersion()) {
            throw new TierstreamException(
                    ErrorCode.FENCED,
                    "stream name='%s' has configVersion=%d, expected %d"
                            .formatted(info.name(), info.configVersion(), command.configVersion()));
        }
        Validation.checkSettings(command);
        long target = Objects.requireNonNullElse(
                command.segmentTargetBytesPerSecond(), info.config().segmentTargetBytesPerSecond());
        long retentionMillis = Objects.requireNonNullElse(
                command.retentionMillis(), info.config().retentionMillis());
        long retentionBytes = Objects.requireNonNullElse(
                command.retentionBytes(), info.config().retentionBytes());
        long quota = Objects.requireNonNullElse(
                command.quotaBytesPerSecond(), info.config().quotaBytesPerSecond());
        Priority priority =
                Objects.requireNonNullElse(command.priority(), info.config().priority());
        StreamConfig columnConfig = Validation.applyColumns(info.config(), command);

        var config = new StreamConfig(
                info.config().routing(),
                target,
                retentionMillis,
                priority,
                info.config().partitionCount(),
                retentionBytes,
                quota,
                columnConfig.columns(),
                columnConfig.storage());
        Topic topic = command.topic() == null
                ? info.getTopic()
                : command.topic().changeTopic(config.routing(), info.getTopic());
        checkTopicNames(info.name(), topic);
        if (!topic.numberings().equals(info.getTopic().numberings())
                && stream.getSegments().stream().anyMatch(this::isPending)) {
            // It could be activated with the earlier numbering, and would then drop counts that consumers have seen.
            throw Validation.createConflict("stream name='%s' has a pending segment".formatted(info.name()));
        }
        if (conditional || !config.equals(info.config())) { // An update that changes nothing still fences earlier ones.
            stream.setInfo(info.withSettings(config, topic));
            startConfigDelivery(stream);
        }
        return stream.getLayout(false);
    }

    void startEpoch(StartEpoch command, int containerCount) {
        StreamState stream = requireStream(findStream(command.streamId()), "streamId=" + command.streamId());
        UserRequest request = command.request();
        if (request != null && stream.findScaleRecord(request.requestToken()) != null) {
            return;
        }
        salvage.checkLayoutIsVerified(command.streamId());
        checkEpoch(stream, command, containerCount);
        if (request != null && request.boundariesRequired()) {
            checkBoundariesExist(stream, command, request.boundaries());
        }

        long firstOperationId = nextOperationId;
        List<Operation> started = new ArrayList<>();
        for (Replacement replacement : command.replacements()) {
            started.add(replaceSegments(stream, replacement));
        }
        if (!started.isEmpty()) {
            stream.incrementEpoch();
        }
        if (request != null) {
            request.boundaries().forEach(boundary -> markUserBoundary(stream, boundary));
            stream.addScaleRecord(new ScaleRecord(request.requestToken(), firstOperationId, nextOperationId));
        }
        started.forEach(observer::onOperationStarted);
    }

    /** Only for {@link SalvageReplay}. Skips the ids that a lost log may have used. */
    void skipLostIds() {
        nextStreamId = computeLostStreamIds().endId();
        nextSegmentId += Generations.LOST_ID_COUNT;
    }

    /** Only for {@link SalvageReplay}. */
    SalvageState.IdRange computeLostStreamIds() {
        return new SalvageState.IdRange(nextStreamId, (nextStreamId / STREAM_ID_BLOCK_SIZE + 2) * STREAM_ID_BLOCK_SIZE);
    }

    void updateCheckpointBytes(StreamState stream) {
        checkpointBytes += stream.updateCheckpointBytes();
    }

    void enterGeneration(long generation, long firstSegmentId) {
        if (!streamsById.isEmpty()) {
            throw Validation.createError("a restore needs a cluster without streams, but it has " + streamsById.size());
        }
        nextStreamId = Generations.getFirstId(generation);
        nextSegmentId = firstSegmentId;
        salvage = new SalvageState(null); // The manifests replace the state of every container.
    }

    /** The new segments keep positions that the lost cluster has handed out from ever naming other events. */
    void addRestoredStream(AddRestoredStream request, int containerCount) {
        StreamInfo info = request.stream();
        if (streamsById.containsKey(info.streamId())) {
            return;
        }
        Validation.checkStreamName(info.name());
        Limits.checkRange(
                "streamId", info.streamId(), 1, Generations.getFirstId(Generations.getGeneration(nextStreamId)) - 1);
        if (streamsByName.containsKey(info.name())) {
            throw new TierstreamException(
                    ErrorCode.STREAM_EXISTS,
                    "stream name='%s' was created during the restore; delete it, and restore again"
                            .formatted(info.name()));
        }
        checkNameIsReleased(info.name());
        List<NewSegment> successors = request.frontier().stream()
                .map(segment -> new NewSegment(segment.range().start(), segment.containerId()))
                .toList();
        checkSuccessors(successors, KeyRange.ALL, containerCount);
        List<Segment> segments = request.frontier().stream()
                .map(segment -> new Segment(
                        segment,
                        info.streamId(),
                        0,
                        info.config().isPartitioned()
                                || segment.range().start().getLength() == 0
                                || info.getTopic().hasBoundary(segment.range().start())))
                .toList();
        restoreStream(request, segments);
        StreamState stream = getStream(info.streamId());
        List<Operation> started = new ArrayList<>();
        for (int index = 0; index < successors.size(); index++) {
            started.add(replaceSegments(
                    stream, new Replacement(List.of(segments.get(index).getId()), List.of(successors.get(index)))));
        }
        started.forEach(observer::onOperationStarted);
        startConfigDelivery(stream);
        if (request.start().timeMicros() != Long.MIN_VALUE) {
            startOperation(stream, Phase.EXPIRE, List.of(), request.start());
        }
    }

    void raiseStartTime(Command.RaiseStartTime command) {
        StreamState stream = requireStreamWithConfig(command.streamId(), command.configVersion());
        stream.raiseStartTime(command.timeMicros());
        if (command.notifiesContainers()
                && command.timeMicros() > stream.getInfo().truncationMicros()) {
            stream.setInfo(stream.getInfo().withTruncation(command.timeMicros()));
            startConfigDelivery(stream);
        }
    }

    private StreamState requireStreamWithConfig(long streamId, @Nullable Long configVersion) {
        StreamState stream = requireStream(findStream(streamId), "streamId=" + streamId);
        if (configVersion != null && configVersion != stream.getInfo().configVersion()) {
            throw Validation.createConflict("configVersion=%d has been replaced".formatted(configVersion));
        }
        return stream;
    }

    void advanceStart(Command.AdvanceStart command) {
        Long configVersion = command.configVersion();
        StreamState stream = requireStreamWithConfig(command.streamId(), configVersion);
        LineageMark previous = stream.getStart();

        if (command.timeMicros() > previous.timeMicros()) {
            if (!command.expiredEnds()
                    .isEmpty()) { // With the settings, they reach the manifests, and so survive a restore.
                stream.setInfo(stream.getInfo().withExpiredEnds(command.expiredEnds()));
                startConfigDelivery(stream);
            }
            stream.setStart(new LineageMark(
                    command.timeMicros(), previous.selectLater(command.mark()).segments()));
            checkpointBytes += stream.updateCheckpointBytes();
            startOperation(
                    stream, configVersion != null ? Phase.EXPIRE_DEFERRED : Phase.EXPIRE, List.of(), stream.getStart());
        }
    }

    void removeStream(Command.RemoveStream command) {
        if (salvage.isLostStreamId(command.streamId())) {
            salvage.checkCatalogIsComplete();
            salvage.removeLostStreamId(command.streamId());
        }
        StreamState stream = streamsByName.get(command.name());
        if (stream == null || stream.getInfo().streamId() != command.streamId()) {
            return;
        }
        streamsByName.remove(command.name());
        reservedNames.add(command.name());
        List<SegmentInfo> segments = stream.getLayout(false).segments();
        segments.forEach(this::unindexSegment);
        salvage.recordDeletedStream(command.name(), command.streamId());
        stream.markDeleted();
        startOperation(stream, Phase.DELETE, segments, null);
    }

    void finishPhase(long operationId, Phase phase) {
        if (!isInPhase(operationId, phase)) {
            return;
        }
        Operation operation = Objects.requireNonNull(operations.remove(operationId));
        switch (phase) {
            case ACTIVATE -> finishActivation(operation);
            case EXPIRE, EXPIRE_DEFERRED, DELETE -> finishExpiry(operation);
            case RELEASE, CONFIGURE, PURGE -> {}
        }
        observer.onPhaseFinished(operation);
    }

    private void finishExpiry(Operation operation) {
        StreamState stream = getStream(operation.streamId());
        if (operation.phase() == Phase.DELETE) {
            streamsById.remove(operation.streamId());
            checkpointBytes -= stream.getCheckpointBytes();
            reservedNames.remove(stream.getInfo().name());
            operations.values().removeIf(other -> other.streamId() == operation.streamId());
        }
        if (stream.hasLineageMarks()) {
            startNextPhase(operation, Phase.PURGE);
        }
    }

    private void startNextPhase(Operation operation, Phase phase) {
        Operation next = operation.withPhase(phase);
        operations.put(operation.operationId(), next);
        observer.onOperationStarted(next);
    }

    private void finishActivation(Operation operation) {
        if (!operation.parents().isEmpty()) {
            startNextPhase(operation, Phase.RELEASE);
        }
        // A container that was new to the stream can have received the older settings last.
        StreamState stream = getStream(operation.streamId());
        if (stream.getInfo().configVersion() != operation.configVersion()) {
            startConfigDelivery(stream);
        }
    }

    Snapshot captureSnapshot() {
        List<StreamState.Snapshot> streams =
                streamsById.values().stream().map(StreamState::captureSnapshot).toList();
        return new Snapshot(
                nextStreamId, nextSegmentId, nextOperationId, streams, getOperations(), salvage.captureSnapshot());
    }

    private static StreamState requireStream(@Nullable StreamState stream, String description) {
        if (stream == null) {
            throw new TierstreamException(ErrorCode.STREAM_NOT_FOUND, "stream " + description + " does not exist");
        }
        return stream;
    }

    /**
     * A stale voter or a client's cache can resolve a name to a deleted stream. Once all its containers have dropped it, an
     * append that was meant for a new stream of that name is refused instead of acknowledged and deleted.
     */
    void checkNameIsReleased(String name) {
        if (reservedNames.contains(name)) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "stream name='%s' is being deleted, and its containers have not all confirmed that"
                            .formatted(name));
        }
    }

    private void checkEpoch(StreamState stream, StartEpoch command, int containerCount) {
        int segmentCount = stream.getSegmentCount();
        Set<Long> parentIds = new HashSet<>();
        for (Replacement replacement : command.replacements()) {
            Limits.checkRange("the parent count", replacement.parentIds().size(), 1, stream.getSegmentCount());
            KeyRange range = null;
            for (long parentId : replacement.parentIds()) {
                Segment parent = segmentsById.get(parentId);
                if (parent == null || isPending(parent)) {
                    throw Validation.createConflict("segmentId=%d is not active".formatted(parentId));
                }
                boolean consecutive = range == null || Objects.equals(parent.getStart(), range.end());
                if (parent.streamId() != command.streamId() || !consecutive || !parentIds.add(parentId)) {
                    throw Validation.createError("parentIds=%s are not distinct, consecutive segments of streamId=%d"
                            .formatted(replacement.parentIds(), command.streamId()));
                }
                if (range != null && parent.userBoundary() && command.request() == null) {
                    throw Validation.createConflict("a user created boundary='%s'".formatted(parent.getStart()));
                }
                range = new KeyRange(
                        range == null ? parent.getStart() : range.start(),
                        parent.info().range().end());
            }
            if (stream.getInfo().config().isPartitioned()
                    && replacement.parentIds().size() + replacement.successors().size() != 2) {
                throw Validation.createError(
                        "stream name='%s' is partitioned: its segments move, but neither split nor merge"
                                .formatted(stream.getInfo().name()));
            }
            checkSuccessors(replacement.successors(), Objects.requireNonNull(range), containerCount);
            segmentCount +=
                    replacement.successors().size() - replacement.parentIds().size();
        }
        Limits.checkRange("the stream's segment count", segmentCount, 1, Validation.MAX_SEGMENTS_PER_STREAM);
    }

    /** A merge can remove a boundary between the planning of a request that relies on it, and its commit. */
    private static void checkBoundariesExist(StreamState stream, StartEpoch command, List<Bytes> boundaries) {
        Set<Bytes> newStarts = new HashSet<>();
        command.replacements()
                .forEach(
                        replacement -> replacement.successors().forEach(successor -> newStarts.add(successor.start())));
        for (Bytes boundary : boundaries) {
            if (!newStarts.contains(boundary)
                    && !stream.getSegmentAt(boundary).getStart().equals(boundary)) {
                throw Validation.createConflict("boundary='%s' has been merged away".formatted(boundary));
            }
        }
    }

    private static void checkSuccessors(List<NewSegment> successors, KeyRange range, int containerCount) {
        Limits.checkRange("the successor count", successors.size(), 1, Validation.MAX_SEGMENTS_PER_STREAM);
        Bytes previousStart = null;
        for (NewSegment successor : successors) {
            Limits.checkRange("containerId", successor.containerId(), 0, containerCount - 1);
            Bytes start = successor.start();
            boolean ordered = previousStart == null ? start.equals(range.start()) : start.compareTo(previousStart) > 0;
            if (!ordered || !range.contains(start)) {
                throw Validation.createError("start='%s' is out of order in range=%s".formatted(start, range));
            }
            previousStart = start;
        }
    }

    private Operation replaceSegments(StreamState stream, Replacement replacement) {
        List<SegmentInfo> parents = new ArrayList<>();
        Set<Bytes> userBoundaries = new HashSet<>();
        for (long parentId : replacement.parentIds()) {
            Segment parent = Objects.requireNonNull(segmentsById.remove(parentId));
            checkInvariant(!isPending(parent), "a pending segment never becomes a parent", parent, replacement);
            stream.removeSegment(parent);
            segmentCountsByContainer.merge(parent.info().containerId(), -1, Integer::sum);
            parents.add(parent.info());
            if (parent.userBoundary()) {
                userBoundaries.add(parent.getStart());
            }
        }
        List<SegmentInfo> successors = allocateSegments(
                replacement.successors(), parents.getLast().range().end());
        Operation operation = addOperation(stream.getInfo(), Phase.ACTIVATE, List.copyOf(parents), successors);
        for (SegmentInfo info : successors) {
            var segment = new Segment(
                    info,
                    operation.streamId(),
                    operation.operationId(),
                    userBoundaries.contains(info.range().start()));
            stream.putSegment(segment);
            indexSegment(segment);
        }
        checkpointBytes += stream.updateCheckpointBytes();
        MetadataInvariants.checkCoverage(
                stream,
                successors.stream()
                        .map(info -> stream.getSegmentAt(info.range().start()))
                        .toList());
        return operation;
    }

    private List<SegmentInfo> allocateSegments(List<NewSegment> segments, @Nullable Bytes lastEnd) {
        List<SegmentInfo> infos = new ArrayList<>();
        for (int index = 0; index < segments.size(); index++) {
            NewSegment segment = segments.get(index);
            Bytes end = index + 1 < segments.size() ? segments.get(index + 1).start() : lastEnd;
            infos.add(new SegmentInfo(nextSegmentId++, new KeyRange(segment.start(), end), segment.containerId()));
        }
        return List.copyOf(infos);
    }

    void markUserBoundary(StreamState stream, Bytes boundary) {
        Segment segment = stream.getSegmentAt(boundary);
        if (segment.getStart().equals(boundary)) {
            var marked = new Segment(segment.info(), segment.streamId(), segment.operationId(), true);
            stream.putSegment(marked);
            segmentsById.put(marked.getId(), marked);
        }
    }

    void startConfigDelivery(StreamState stream) {
        startOperation(stream, Phase.CONFIGURE, List.of(), null);
    }

    void startOperation(StreamState stream, Phase phase, List<SegmentInfo> parents, @Nullable LineageMark start) {
        StreamInfo info = stream.getInfo();
        var operation = new Operation(
                nextOperationId++, info.streamId(), info.configVersion(), phase, parents, List.of(), start);
        operations.put(operation.operationId(), operation);
        observer.onOperationStarted(operation);
    }

    void startActivation(StreamInfo stream, List<SegmentInfo> parents, List<SegmentInfo> successors) {
        observer.onOperationStarted(addOperation(stream, Phase.ACTIVATE, parents, successors));
    }

    private Operation addOperation(
            StreamInfo stream, Phase phase, List<SegmentInfo> parents, List<SegmentInfo> successors) {
        var operation = new Operation(
                nextOperationId++, stream.streamId(), stream.configVersion(), phase, parents, successors, null);
        operations.put(operation.operationId(), operation);
        return operation;
    }

    void restoreStream(AddRestoredStream request, List<Segment> segments) {
        restoreStream(new StreamState.Snapshot(
                request.stream(),
                0,
                request.epoch() + 1,
                request.homeContainerId(),
                request.start(),
                false,
                segments,
                request.containerIds(),
                List.of()));
    }

    private void restoreStream(StreamState.Snapshot snapshot) {
        var stream = new StreamState(snapshot);
        if (snapshot.deleted()) {
            reservedNames.add(snapshot.info().name());
        } else {
            streamsByName.put(snapshot.info().name(), stream);
        }
        streamsById.put(snapshot.info().streamId(), stream);
        snapshot.segments().forEach(this::indexSegment);
        checkpointBytes += stream.updateCheckpointBytes();
    }

    void unindexSegment(SegmentInfo segment) {
        segmentsById.remove(segment.segmentId());
        segmentCountsByContainer.merge(segment.containerId(), -1, Integer::sum);
    }

    void indexSegment(Segment segment) {
        segmentsById.put(segment.getId(), segment);
        segmentCountsByContainer.merge(segment.info().containerId(), 1, Integer::sum);
    }
}
