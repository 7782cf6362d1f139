package io.tierstream.store.container;

import io.tierstream.protocol.message.FenceMessage;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.GroupMessage.DeleteGroup;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupRequest;
import io.tierstream.protocol.message.GroupMessage.ListGroups;
import io.tierstream.protocol.message.GroupMessage.MemberMessage;
import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.LatestMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.MetricsMessage.GetContainerMetrics;
import io.tierstream.protocol.message.PartitionMessage.AppendToPartitions;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.RetentionMessage.GetRetentionReport;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.message.SegmentMessage.GetHandoffPage;
import io.tierstream.protocol.message.SegmentMessage.GetJournalSegments;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetStreamTotals;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.GetUntieredSealedSegments;
import io.tierstream.protocol.message.SegmentMessage.InheritWriterEntries;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.UpdateStream;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocolserver.security.AuditLog;
import io.tierstream.store.append.AppendService;
import io.tierstream.store.append.CommitProbe;
import io.tierstream.store.append.LoadMeter;
import io.tierstream.store.append.PartitionAppender;
import io.tierstream.store.append.SharedWriterIds;
import io.tierstream.store.append.WriterMemory;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.catalog.SliceChecker;
import io.tierstream.store.fingerprint.FingerprintService;
import io.tierstream.store.group.GroupMemory;
import io.tierstream.store.group.GroupService;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.latest.LatestService;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LogTruncator;
import io.tierstream.store.read.ReadService;
import io.tierstream.store.read.SubscriptionLimit;
import io.tierstream.store.read.TimeOffsetSearch;
import io.tierstream.store.restore.RestoreService;
import io.tierstream.store.retention.RetentionService;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import io.tierstream.store.table.KeyValueTableService;
import io.tierstream.store.throttle.AppendThrottle;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.SteadyRates;
import io.tierstream.store.throttle.TimeSlicedQueue;
import io.tierstream.store.tiering.Tierer;
import io.tierstream.store.tiering.TieringTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a recovered container, and the dispatch of commits and requests to them. */
final class ContainerServices {
    /** The part of the memory budget in which tiered entries stay cached for readers that lag slightly. */
    private static final int TIERED_CACHE_DIVISOR = 4;

    private static final long MIN_FULL_BOUND_INTERVAL_MICROS = 1_000_000;

    /** A request for the tails of more segments takes its turn. */
    private static final int MAX_PROMPT_SEGMENT_COUNT = 64;

    private static final Failure JOURNAL_FULL =
            new Failure(ErrorCode.THROTTLED, "the journal is full until tiering to the object store catches up");

    private final ContainerContext context;
    private final int containerId;
    private final Catalog catalog;
    private final SliceChecker sliceChecker;
    private final FingerprintService fingerprints;
    private final CommitProbe commitProbe;
    private final LoadMeter loadMeter;
    private final ThrottleMonitor throttleMonitor;
    private final AppendService appendService;
    private final PartitionAppender partitionAppender;
    private final ReadService readService;
    private final LatestService latestService;
    private final Tierer tierer;
    private final LogTruncator truncator;
    private final SegmentLifecycle lifecycle;
    private final StreamQueries queries;
    private final TimeSlicedQueue bulkTasks;
    private final GroupService groupService;
    private final RetentionService retention;
    private final RestoreService restore;
    private final BooleanSupplier restorePending;
    private long firstFullBoundMicros;
    private long lastFullBoundMicros = -1;

    ContainerServices(
            ContainerContext context,
            BucketAccess access,
            TieringTarget target,
            String clusterId,
            WriterMemory writerMemory,
            GroupMemory groupMemory,
            SubscriptionLimit subscriptionLimit,
            SteadyRates steadyRates,
            BacklogMemory backlogMemory,
            Executor lookupExecutor,
            BooleanSupplier restorePending) {
        this.context = context;
        this.restorePending = restorePending;
        this.containerId = target.keys().getContainerId();
        this.catalog = new Catalog(context, access, target.objectStore(), target.workers(), target.keys());
        this.sliceChecker = new SliceChecker(context, catalog.getBucket());
        this.fingerprints = new FingerprintService(context, catalog.getIndex(), catalog.getBucket());
        this.commitProbe = new CommitProbe(context);
        this.loadMeter = new LoadMeter(context.loop());
        this.throttleMonitor = new ThrottleMonitor(context, containerId);
        this.tierer = new Tierer(context, target, catalog);
        this.appendService = new AppendService(
                context,
                loadMeter,
                writerMemory,
                steadyRates,
                backlogMemory,
                target.workers(),
                lookupExecutor,
                tierer::startHour);
        this.partitionAppender = new PartitionAppender(context, appendService);
        this.readService = new ReadService(context, catalog, subscriptionLimit);
        this.latestService = new LatestService(context, catalog, lookupExecutor);
        this.truncator = new LogTruncator(context, catalog.getBucket());
        this.lifecycle = new SegmentLifecycle(context, appendService, readService);
        this.queries = new StreamQueries(context.state());
        this.bulkTasks = new TimeSlicedQueue(context.loop());
        this.groupService = new GroupService(context, groupMemory, bulkTasks);
        this.retention = new RetentionService(context, groupService, readService, target, catalog);
        this.restore = new RestoreService(
                context, catalog, lifecycle::recreateSegments, groupService, retention, target, clusterId);
    }

    @Nullable
    String findStreamName(long streamId) {
        StoredStream stream = context.state().findStream(streamId);
        return stream == null ? null : stream.getInfo().name();
    }

    @Nullable
    String findSegmentStreamName(long segmentId) {
        Segment segment = context.state().findSegment(segmentId);
        return segment == null ? null : segment.getStream().name();
    }

    CompletableFuture<Optional<String>> loadSegmentStreamName(long segmentId) {
        return catalog.loadSegment(segmentId)
                .thenApply(loaded -> loaded.map(segment -> segment.getStream().name()));
    }

    void reportThrottling() {
        AppendThrottle throttle = appendService.getThrottle();
        throttle.updateBacklogHeap();
        throttleMonitor.updateProblem(throttle.isPacing(), throttle.describeBacklogExcess());
        truncator.checkpointAfterShrinking(); // An excess reservation throttles too, and no commit may follow.
    }

    /** Returns the queue of the work that {@link #isBulkWork} selects. */
    TimeSlicedQueue getBulkTasks() {
        return bulkTasks;
    }

    /** Returns whether a message, or its result, can take time for each of thousands of segments, for which no append should wait. */
    static boolean isBulkWork(Message message) {
        return switch (message) {
            case Request request -> isBulkWork(request.body());
            case GroupRequest _, MemberMessage _ -> true;
            case GetSegmentTails _, GetTailsAfterTime _ ->
                getSegmentIds(message).size() > MAX_PROMPT_SEGMENT_COUNT;
            default -> false;
        };
    }

    GroupService getGroupService() {
        return groupService;
    }

    AppendService getAppendService() {
        return appendService;
    }

    ReadService getReadService() {
        return readService;
    }

    void onCommitted(long endIndex) {
        context.writer().onCommitted(endIndex);
        readService.onCommitted(appendService.getPushIntervalNanos());
        appendService.onCommitted();
        groupService.updateMemoryUsage();
        tierer.advanceTiering();
        truncator.advanceTruncation();
        long memoryBytes = context.budget().getMemoryBytes();
        context.cache().evictEntries(endIndex, memoryBytes);
        context.cache()
                .evictEntries(
                        Math.min(endIndex, context.state().getFirstUntieredIndex()),
                        memoryBytes / TIERED_CACHE_DIVISOR);
    }

    void onTruncationRequested(long index) {
        truncator.requestTruncation(index);
        tierer.closeWindowBelow(truncator.isAwaitingAllWindows() ? Long.MAX_VALUE : index);
        truncator.advanceTruncation();
    }

    /** Answers a request from the present state, once that state is known to be committed and current. */
    void handleRequest(Connection connection, Request request) {
        Consumer<Message> sender = result -> sendWhenConfirmed(createSender(connection, request), result);
        Consumer<TierstreamException> errorSender = error -> sender.accept(Failure.of(error));
        if (request.body() instanceof ListChunks listing) {
            Tasks.handleOutcome(context.loop(), catalog.listChunks(listing), sender::accept, errorSender);
        } else if (request.body() instanceof SegmentMessage.FindTimeOffsets query) {
            Tasks.handleOutcome(
                    context.loop(),
                    TimeOffsetSearch.findOffsets(context.state(), catalog, query),
                    sender::accept,
                    errorSender);
        } else if (request.body() instanceof LatestMessage query) {
            Tasks.handleOutcome(
                    context.loop(),
                    latestService.executeRequest(query),
                    createSender(connection, request),
                    errorSender);
        } else if (request.body() instanceof FingerprintMessage query) {
            Tasks.handleOutcome(context.loop(), fingerprints.executeRequest(query), sender::accept, errorSender);
        } else if (request.body() instanceof IcebergMessage.ContainerRequest query) {
            Tasks.handleOutcome(context.loop(), catalog.executeRequest(query), sender::accept, errorSender);
        } else if (request.body() instanceof IcebergMessage.CheckTableObject check) {
            Tasks.handleOutcome(
                    context.loop(), checkTableObject(check), _ -> sender.accept(new Success()), errorSender);
        } else if (request.body() instanceof FenceMessage.ConfirmObject(String key)) {
            Tasks.handleOutcome(
                    context.loop(), catalog.confirmObject(key), _ -> sender.accept(new Success()), errorSender);
        } else if (request.body() instanceof SegmentMessage.CheckSlice check) {
            Tasks.handleOutcome(
                    context.loop(),
                    sliceChecker.checkSlice(check.slice()),
                    _ -> sender.accept(new Success()),
                    errorSender);
        } else if (request.body() instanceof SegmentMessage.CheckWriterId check) {
            sender.accept(SharedWriterIds.checkStream(context.state(), check, connection.getPrincipal()));
        } else if (request.body() instanceof GetContainerMetrics(int maxGroupCount)) {
            createSender(connection, request)
                    .accept(MetricsQuery.collectMetrics(context, containerId, appendService.isPacing(), maxGroupCount));
        } else if (request.body() instanceof RestoreMessage step && restore.isJournalTooSmall(step)) {
            createSender(connection, request).accept(restore.createCapacityFailure()); // Nothing may commit.
        } else if (request.body() instanceof RestoreMessage step) {
            Tasks.handleOutcome(context.loop(), restore.executeRequest(step), sender, errorSender);
        } else {
            catalog.runWithSegments(
                    getSegmentIds(request.body()), () -> dispatchRequest(connection, request), errorSender);
        }
    }

    /** Runs the checks that follow an upload. If nothing was written, the last manifest serves as the written object. */
    private CompletableFuture<Void> checkTableObject(IcebergMessage.CheckTableObject check) {
        return catalog.awaitWritable().thenCompose(_ -> {
            String key = check.objectKey() != null
                    ? check.objectKey()
                    : context.state().getCatalog().getConfirmedManifestKey();
            if (key == null) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE, "containerId=%d has not logged a manifest".formatted(containerId));
            }
            return catalog.checkObject(key);
        });
    }

    /** Sends a result that added nothing to the log, once the state that it reflects is known to be committed and current. */
    private void sendWhenConfirmed(Consumer<Message> sender, Message result) {
        context.writer().runAfterCommit(() -> context.log().confirmOwnership(() -> sender.accept(result)));
    }

    /** A secured connection looks up the streams of the request's segments when it sends the result. */
    private Consumer<Message> createSender(Connection connection, Request request) {
        List<Segment> segments = new ArrayList<>(0);
        for (long segmentId : getSegmentIds(request.body())) {
            Stream.ofNullable(context.state().findSegment(segmentId)).forEach(segments::add);
        }
        Consumer<Message> sender = AuditLog.wrapReply(
                connection,
                request.body(),
                result -> context.state()
                        .runWithSegments(segments, () -> connection.send(new Response(request.requestId(), result))));
        return isBulkWork(request) ? result -> bulkTasks.runInTurn(() -> sender.accept(result)) : sender;
    }

    /** Returns the segments that a request must find even if they have left memory. */
    private static List<Long> getSegmentIds(Message body) {
        return switch (body) {
            case CreateSegments request ->
                request.segments().stream().map(SegmentInfo::segmentId).toList();
            case ActivateSegment request -> List.of(request.segmentId());
            case SealSegment request -> List.of(request.segmentId());
            case GetHandoffPage request -> List.of(request.segmentId());
            case InheritWriterEntries request -> List.of(request.segmentId());
            case GetSuccessors request -> List.of(request.segmentId());
            case GetSegmentTails request -> request.segmentIds();
            case GetTailsAfterTime request -> request.segmentIds();
            default -> List.of();
        };
    }

    private void dispatchRequest(Connection connection, Request request) {
        Consumer<Message> sender = createSender(connection, request);
        Consumer<Message> checkedSender =
                result -> context.writer().runAfterOwnershipCheck(() -> sender.accept(result));
        try {
            switch (request.body()) {
                case Message body
                when RetentionService.isMarkRequest(body) -> retention.handleMarkRequest(body, sender);
                case Message body when isReadOnly(body) -> sendWhenConfirmed(sender, executeRequest(body));
                case Message body
                when isDeletionStep(body) && isJournalFull() -> sendWhenConfirmed(sender, executeRequest(body));
                case GetTailsAfterTime query
                when isJournalFull() && advanceTimeInFullJournal(query) ->
                    sendWhenConfirmed(sender, executeRequest(query));
                // This includes GetLoad: without reports, the controller starts no operation that it cannot finish.
                case Message _ when isJournalFull() -> sender.accept(JOURNAL_FULL);
                case AppendToPartitions append -> {
                    Message results = partitionAppender.appendBatches(append);
                    if (append.batches().isEmpty()) {
                        context.writer().runAfterOwnershipCheck(() -> sender.accept(results));
                    } else {
                        context.writer().runAfterCommit(() -> sender.accept(results));
                    }
                }
                case GetLoad(List<QuotaShare> shares, List<Integer> slowNodeIds) -> {
                    context.log().avoidNodes(slowNodeIds);
                    appendService.setQuotaShares(shares);
                    sender.accept(loadMeter.createReport(
                            context.budget().hasSpaceForSplits() && !appendService.isPacing(),
                            commitProbe.sampleLatencyNanos(),
                            appendService.isLimitedByCpu() ? 100 : commitProbe.getCpuPercent(),
                            context.budget().getCheckpointSpace(),
                            appendService.isPacing() && context.state().getUntieredBytes() > 0));
                }
                case AwaitTiered(long endIndex) ->
                    tierer.runWhenTiered(
                            connection,
                            endIndex,
                            () -> Tasks.handleOutcome(
                                    context.loop(),
                                    catalog.awaitCurrentManifest(),
                                    _ -> sender.accept(new Success()),
                                    error -> sender.accept(Failure.of(error))));
                case SegmentMessage.WriteCheckpoint _ ->
                    truncator.writeOptionalCheckpoint(() -> checkedSender.accept(new Success()));
                case TableMessage.UpdateTable update
                when connection.getPrincipal().isEmpty() ->
                    checkedSender.accept(new KeyValueTableService(context, restorePending.getAsBoolean())
                            .executeUpdateWithoutToken(update));
                case Message body -> checkedSender.accept(executeRequest(body));
            }
        } catch (TierstreamException exception) {
            sender.accept(Failure.of(exception));
        }
    }

    boolean hasGroup(GroupKey group) {
        return groupService.hasGroup(group);
    }

    CommitProbe getCommitProbe() {
        return commitProbe;
    }

    void cancelRequests(Connection connection) {
        tierer.removeWaiters(connection);
        groupService.removeConnection(connection);
    }

    void close() {
        appendService.close();
        throttleMonitor.close();
        catalog.close();
        restore.close();
        readService.close();
        tierer.close();
        groupService.close();
        context.writer().close();
    }

    /** Returns whether a request adds nothing to the log, and is therefore served even when the journal is full. */
    private boolean isReadOnly(Message body) {
        return switch (body) {
            case GetSegmentTails _,
                    GetSuccessors _,
                    GetStreamTotals _,
                    GetUntieredSealedSegments _,
                    GetJournalSegments _,
                    SegmentMessage.EstimateSplit _ -> true;
            case GetTailsAfterTime request ->
                request.timeMicros() <= context.state().getMinAppendTimeMicros();
            default -> false;
        };
    }

    /** Returns whether a request is a deletion or its lookup. A deletion writes once, and less than it removes from checkpoints. */
    private boolean isDeletionStep(Message body) {
        return switch (body) {
            case ListGroups _, DeleteGroup _, ReleaseHandoff _, TableMessage.GetTable _ -> true;
            case ExpireStream request -> request.start() == null;
            case TableMessage.UpdateTable update ->
                KeyValueTableService.isRemoval(context.state().getTables(), update);
            default -> false;
        };
    }

    /**
     * Kafka consumers cannot pass an idle segment without a bound on its append times. In a full journal, the bounds are as far apart as the
     * first of them is old, so a day takes 17 records of the final reserve.
     */
    private boolean advanceTimeInFullJournal(GetTailsAfterTime request) {
        long nowMicros = context.clock().getTimeMicros();
        long boundMicros = context.state().getMinAppendTimeMicros();
        if (boundMicros
                != lastFullBoundMicros) { // Another request has logged a bound, so the journal has had space since.
            firstFullBoundMicros = nowMicros;
        } else if (nowMicros - boundMicros
                < Math.max(boundMicros - firstFullBoundMicros, MIN_FULL_BOUND_INTERVAL_MICROS)) {
            return false;
        }
        if (nowMicros < request.timeMicros()) {
            return false;
        }
        appendService.advanceAppendTime(nowMicros);
        lastFullBoundMicros = nowMicros;
        return true;
    }

    private boolean isJournalFull() {
        return context.writer().getUncommittedBytes() >= context.budget().getAdmissibleRequestBytes();
    }

    private Message executeRequest(Message body) {
        return switch (body) {
            case CreateSegments request -> runStep(() -> lifecycle.createSegments(request, containerId));
            case ActivateSegment request ->
                runStep(() -> lifecycle.activateSegment(request.segmentId(), request.handoffs()));
            case ReleaseHandoff request -> runStep(() -> lifecycle.releaseHandoff(request.segmentId()));
            case UpdateStream request -> runStep(() -> lifecycle.updateStream(request.stream()));
            case SealSegment request -> lifecycle.sealSegment(request.segmentId(), request.successors());
            case SegmentMessage.EstimateSplit request -> {
                catalog.checkUnindexedSegments();
                yield lifecycle.estimateSplit(request.segmentId(), request.boundaries());
            }
            case GetHandoffPage request -> lifecycle.getHandoffPage(request.segmentId(), request.firstHash());
            case InheritWriterEntries request ->
                runStep(() -> lifecycle.inheritWriterEntries(request.segmentId(), request.writerEntries()));
            case GetSuccessors request -> queries.getSuccessors(request.streamId(), request.segmentId());
            case GetSegmentTails request -> queries.getTails(request.segmentIds());
            case GetTailsAfterTime request -> {
                appendService.advanceAppendTime(request.timeMicros());
                yield queries.getTails(request.segmentIds());
            }
            case GetUntieredSealedSegments request -> queries.getUntieredSealedSegments(request.streamId());
            case GetJournalSegments request -> queries.getJournalSegments(request.streamId(), request.fromMicros());
            case GetStreamTotals request -> queries.getTotals(request.streamId());
            case TableMessage request ->
                new KeyValueTableService(context, restorePending.getAsBoolean()).executeRequest(request);
            case GetRetentionReport request -> retention.createReport(request);
            case ExpireStream request -> runStep(() -> retention.expireStream(request));
            case GroupRequest request -> groupService.executeRequest(request);
            case FlushStream request -> {
                long endIndex = queries.getUntieredEndIndex(request.streamId());
                tierer.closeWindowBelow(endIndex);
                yield new FlushStarted(endIndex);
            }
            default ->
                new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "a container does not serve " + body.getClass().getSimpleName());
        };
    }

    private static Message runStep(Runnable step) {
        step.run();
        return new Success();
    }
}
