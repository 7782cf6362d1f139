package io.tierstream.client.writer;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one writer session. It routes events to segment queues, and reroutes them when it learns of
 * successors. Confined to its event loop; no method blocks or refuses an event for lack of space.
 *
 * <p>A segment takes an event for a duplicate when the session has stored a later sequence in a key range that covers it.
 * So the writer must never send a segment an event while withholding an earlier, unacknowledged one in that segment's
 * range. Hence a successor's queue starts with the unacknowledged events of <i>all</i> its parents, in sequence order; a
 * superseded segment is never sent to again; and an error for one accepted event ends the whole session. A withdrawn
 * event is the exception, since it is never sent again.
 */
public final class StreamWriter {
    private static final long LOOKUP_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ClusterClient cluster;
    private final EventLoop loop;
    private final ChannelPool channels;
    private final StreamInfo stream;
    private final WriterSession session;
    private final long deliveryTimeoutNanos;
    private final long maxStampAgeNanos;
    private boolean deliveryTimeoutAbsolute;
    private boolean deliveryTimeoutDisabled;
    private boolean withdrawalEnabled;
    private boolean selfThrottled;
    private boolean contentSearchDisabled;
    private @Nullable ContentSearch contentSearch;
    private long throttleEndNanos;
    private final int handle;
    private final EventRouter router;
    private final Prefetcher prefetcher = new Prefetcher();
    private final KeyRouter keyRouter;
    private final ValuePacker packer;
    private final SlabQueue slabs;
    private final BufferCredits credits;
    private final EventIntake intake;
    private final LongObjectMap<SegmentQueue> queues = new LongObjectHashMap<>();
    private final Deque<FlushRequest> flushRequests = new ArrayDeque<>(1);
    private final CompletableFuture<TierstreamException> termination = new CompletableFuture<>();
    private final Lookup controllerLookup = new Lookup();
    private final Lookup containerLookup = new Lookup();
    private final Runnable releaseTask = this::notifyReleaseListener;
    private Runnable releaseListener;
    private boolean releaseTaskQueued;
    private volatile SegmentMap segments;

    /** A cache of {@link #queues}, indexed by the intervals of {@link #segments}. */
    private @Nullable SegmentQueue[] queuesByInterval;

    private long lastSequence = -1;
    private long pendingEventCount;
    private long pendingBytes;
    private volatile long duplicateCount;
    private @Nullable Timer deliveryTimer;
    private boolean layoutRequested;
    private @Nullable TierstreamException failure;

    /** Waits for the {@code remainingEventCount} pending events that have a sequence up to {@code lastSequence}. */
    private static final class FlushRequest {
        final CompletableFuture<Void> future = new CompletableFuture<>();
        final long lastSequence;
        long remainingEventCount;

        FlushRequest(long lastSequence, long remainingEventCount) {
            this.lastSequence = lastSequence;
            this.remainingEventCount = remainingEventCount;
        }
    }

    StreamWriter(
            ClusterClient cluster,
            ChannelPool channels,
            EventRouter router,
            SlabPool slabPool,
            StreamInfo stream,
            SegmentMap segments,
            WriterSession session,
            WriterOptions options) {
        this.cluster = cluster;
        this.loop = cluster.getLoop();
        this.channels = channels;
        this.router = router;
        this.keyRouter = KeyRouter.of(stream.config());
        this.stream = stream;
        this.segments = segments;
        this.queuesByInterval = new SegmentQueue[segments.getIntervalCount()];
        this.session = session;
        this.deliveryTimeoutNanos = options.deliveryTimeout().toNanos();
        this.maxStampAgeNanos =
                session.isAnonymous() ? TimeUnit.SECONDS.toNanos(session.windowSeconds()) / 6 : Long.MAX_VALUE;
        this.packer = new ValuePacker(stream.streamId());
        this.slabs = new SlabQueue(slabPool);
        this.credits = new BufferCredits(options.bufferBytes());
        this.intake = new EventIntake(loop, packer, slabs, credits, keyRouter, () -> this.segments);
        this.releaseListener = intake::releaseIdleSlabs;
        this.throttleEndNanos = loop.getNanos();
        this.handle = channels.acquireHandle(this);
    }

    /** Measures the delivery timeout from each event's acceptance, even while its queue makes progress. */
    public void makeDeliveryTimeoutAbsolute() {
        deliveryTimeoutAbsolute = true;
    }

    /**
     * Makes an anonymous writer retry without a time limit. An event whose result has been unknown for longer than the
     * deduplication window fails with {@code BATCH_EXPIRED}, since a resend could store it twice. The session continues.
     */
    public void disableDeliveryTimeout() {
        deliveryTimeoutDisabled = true;
    }

    boolean isDeliveryTimeoutDisabled() {
        return deliveryTimeoutDisabled;
    }

    /** Makes the writer check each {@link WithdrawableCallback} just before it sends its events. */
    public void enableWithdrawal() {
        withdrawalEnabled = true;
    }

    boolean isWithdrawalEnabled() {
        return withdrawalEnabled;
    }

    /** Makes a quota admit this writer's events at once. The caller appends none while {@link #isThrottled}. Precedes the first append. */
    public void enableSelfThrottling() {
        selfThrottled = true;
    }

    /** Declares that the caller has checked that a sequence from before format 4 always names the same event. */
    public void disableContentSearch() {
        contentSearchDisabled = true;
    }

    /** Returns null if the search is disabled. */
    @Nullable
    ContentSearch getContentSearch() {
        if (contentSearch == null && !contentSearchDisabled) {
            contentSearch = new ContentSearch(cluster, stream);
        }
        return contentSearch;
    }

    long getStreamId() {
        return stream.streamId();
    }

    boolean isSelfThrottled() {
        return selfThrottled;
    }

    /** Returns whether a self-throttled writer is ahead of its stream's quota. */
    public boolean isThrottled() {
        return loop.getNanos() - throttleEndNanos < 0;
    }

    void onThrottled(int delayMicros) {
        throttleEndNanos = loop.getNanos() + TimeUnit.MICROSECONDS.toNanos(delayMicros);
    }

    ValuePacker getPacker() {
        return packer;
    }

    /** Returns the intake, for a caller that appends on other threads and therefore calls no {@code append} method. */
    public EventIntake getIntake() {
        return intake;
    }

    public WriterSession getSession() {
        return session;
    }

    /** Returns the acknowledged events that an earlier session had stored. May be called from any thread. */
    public long getDuplicateCount() {
        return duplicateCount;
    }

    /** Returns a future that completes with the cause when the session has ended and its pending events have failed. */
    public CompletableFuture<TierstreamException> getTermination() {
        return termination;
    }

    /**
     * Appends an event. If the session has ended, {@code callback} receives the cause before this method returns.
     *
     * @param sequence greater than the previous one, and not negative
     * @param record from {@link EventRecord#encode}; the caller must not modify it afterwards
     */
    public void append(long sequence, byte[] record, AppendCallback callback, long context) {
        intake.addRecord(sequence, record, callback, context);
        appendAll(intake.takeEvents());
    }

    /** Does the same for an event from {@link EventIntake#encodeEvent}. */
    public void append(long sequence, EncodedEvent event, AppendCallback callback, long context) {
        intake.addEvent(sequence, event, callback, context);
        appendAll(intake.takeEvents());
    }

    /** Appends the events from {@link EventIntake#takeEvents}. */
    public void appendAll(EventList list) {
        if (failure == null) {
            queueEvents(list);
        } else {
            for (int index = 0; index < list.getEventCount(); index++) {
                list.events[index].complete(failure);
            }
        }
        intake.recycleList(list);
    }

    /** If requests are being delayed, arranges that {@code task} runs just before the next ones, and returns true. */
    public boolean tryScheduleBeforeRequests(Runnable task) {
        RequestPacer pacer = channels.getPacer();
        if (failure != null || !pacer.isPacing()) {
            return false;
        }
        pacer.scheduleDrain(task);
        return true;
    }

    /** Returns a future that completes after the callbacks of all events appended so far, or fails with the session. */
    public CompletableFuture<Void> flush() {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        var request = new FlushRequest(lastSequence, pendingEventCount);
        flushRequests.add(request);
        queues.values().forEach(SegmentQueue::expediteEvents);
        completeFlushRequests();
        return request.future;
    }

    /** Ends the session without flushing: pending events fail with {@code CLOSED}. */
    public void close() {
        abort(new TierstreamException(
                ErrorCode.CLOSED, "the writer of stream='%s' is closed".formatted(stream.name())));
    }

    /** Ends the session and fails its pending events with {@code error}. Has no effect on an ended session. */
    public void abort(TierstreamException error) {
        if (failure != null) {
            return;
        }
        failure = error;
        if (deliveryTimer != null) {
            deliveryTimer.cancel();
        }
        if (contentSearch != null) {
            contentSearch.close();
        }
        List<PendingEvent> events = removeQueues(List.copyOf(queues.values()));
        channels.releaseHandle(handle);
        events.forEach(event -> event.complete(error));
        termination.complete(error);
        while (!flushRequests.isEmpty()) {
            flushRequests.remove().future.completeExceptionally(error);
        }
    }

    /** Returns the age beyond which a stamp would use up too much of the session's window. */
    long getMaxStampAgeNanos() {
        return maxStampAgeNanos;
    }

    DuplicateVerifier createVerifier(SegmentQueue queue) {
        return new DuplicateVerifier(cluster, stream.streamId(), queue);
    }

    int getHandle() {
        return handle;
    }

    /**
     * Sets the listener that runs once after each loop iteration in which events have left the buffer. It takes over the calls of
     * {@link EventIntake#releaseIdleSlabs}.
     */
    public void setReleaseListener(Runnable listener) {
        releaseListener = listener;
    }

    /** Returns whether every event that the loop has received has completed. */
    public boolean isIdle() {
        return pendingEventCount == 0;
    }

    private void notifyReleaseListener() {
        releaseTaskQueued = false;
        if (failure == null) {
            slabs.reclaimSlabs(pendingBytes);
            releaseListener.run();
        }
    }

    @SuppressWarnings("ReferenceEquality") // A changed map is a new instance.
    private void queueEvents(EventList list) {
        int eventCount = list.getEventCount();
        if (eventCount > 0 && deliveryTimer == null && !deliveryTimeoutDisabled) {
            deliveryTimer = loop.schedule(deliveryTimeoutNanos, this::checkDeliveryTimeout);
        }
        if (list.segments != segments) {
            for (int index = 0; index < eventCount; index++) {
                list.intervalIndexes[index] = findIntervalIndex(list.events[index]);
            }
        }
        prefetcher.prefetchList(list, queuesByInterval);
        for (int index = 0; index < eventCount; index++) {
            PendingEvent event = list.events[index];
            event.startNanos = list.startNanos;
            lastSequence = event.sequence;
            pendingEventCount++;
            pendingBytes += event.getBufferBytes();
            slabs.retainEvent(event);
            getIntervalQueue(list.intervalIndexes[index]).addEvent(event);
        }
    }

    /** Completes the acknowledged events that are linked from {@code first}. */
    void completeEvents(PendingEvent first, long bufferBytes, int newDuplicateCount) {
        if (newDuplicateCount > 0) {
            duplicateCount = getDuplicateCount() + newDuplicateCount; // Only the loop writes it.
        }
        releaseEvents(first, bufferBytes, null);
    }

    /** Fails the events that are linked from {@code first}, in a task of its own, since a channel may be building a request. */
    void failEvents(PendingEvent first, long bufferBytes, TierstreamException error) {
        loop.execute(() -> releaseEvents(first, bufferBytes, error));
    }

    private void releaseEvents(PendingEvent first, long bufferBytes, @Nullable TierstreamException error) {
        credits.releaseBytes(bufferBytes);
        pendingBytes -= bufferBytes;
        if (!releaseTaskQueued) {
            releaseTaskQueued = true;
            loop.execute(releaseTask);
        }
        for (PendingEvent event = first, next; event != null; event = next) {
            next = event.next;
            pendingEventCount--;
            if (!flushRequests.isEmpty()) {
                for (FlushRequest request : flushRequests) {
                    request.remainingEventCount -= event.sequence <= request.lastSequence ? 1 : 0;
                }
            }
            event.complete(error);
        }
        completeFlushRequests();
    }

    /** Moves the events of a segment that refused them as sealed, and those of its fellow parents, to the successors. */
    void handleSealedSegment(SegmentQueue queue, List<SegmentInfo> successors) {
        learnSegments(successors);
        for (SegmentInfo successor : successors) {
            SegmentQueue successorQueue = queues.get(successor.segmentId());
            if (successorQueue != null) {
                successorQueue.sealedAncestorCount = queue.sealedAncestorCount + 1;
            }
        }
        if (queue.sealedAncestorCount > 0) {
            skipToLatestLayout();
        }
        if (!queue.isSuperseded()) {
            queue.onRefused(new Failure(ErrorCode.SEGMENT_SEALED, "the container did not name the successors"));
            containerLookup.startLookup(() -> fetchSuccessors(queue.getSegment()));
            controllerLookup.startLookup(this::fetchLatestSegments);
        }
    }

    /**
     * Spares a writer that is several epochs behind one round trip for each. It continues along the lineage meanwhile, so
     * it does not depend on the controller's answer.
     */
    private void skipToLatestLayout() {
        if (layoutRequested) {
            return;
        }
        layoutRequested = true;
        Futures.handleOutcome(
                loop,
                fetchLatestSegments(),
                latestSegments -> {
                    learnSegments(latestSegments);
                    loop.schedule(LOOKUP_RETRY_DELAY_NANOS, () -> layoutRequested = false);
                },
                error -> layoutRequested = false);
    }

    private void completeFlushRequests() {
        while (failure == null && !flushRequests.isEmpty() && flushRequests.element().remainingEventCount == 0) {
            flushRequests.remove().future.complete(null);
        }
    }

    private int findIntervalIndex(PendingEvent event) {
        return router.findIntervalIndex(segments, keyRouter, event.slab.bytes, event.recordIndex);
    }

    private SegmentQueue getIntervalQueue(int intervalIndex) {
        SegmentQueue queue = queuesByInterval[intervalIndex];
        if (queue == null) {
            queue = getQueue(segments.getSegment(intervalIndex));
            queuesByInterval[intervalIndex] = queue;
        }
        return queue;
    }

    private SegmentQueue getQueue(SegmentInfo segment) {
        SegmentQueue queue = queues.get(segment.segmentId());
        if (queue == null) {
            queue = new SegmentQueue(loop, this, segment, channels.getChannel(segment.containerId()));
            queues.put(segment.segmentId(), queue);
            if (!segments.isCurrent(segment)) {
                queue.supersede(new ArrayList<>());
                findMissingSuccessors();
            }
        }
        return queue;
    }

    private void learnSegments(List<SegmentInfo> learned) {
        SegmentMap previousSegments = segments;
        segments = segments.overlaySegments(learned);
        if (segments == previousSegments) {
            return;
        }
        queuesByInterval = new SegmentQueue[segments.getIntervalCount()];
        Set<SegmentQueue> supersededQueues = new LinkedHashSet<>();
        for (SegmentInfo segment : learned) {
            for (SegmentInfo previous : previousSegments.findSegments(segment.range())) {
                SegmentQueue queue = queues.get(previous.segmentId());
                if (queue != null && !segments.isCurrent(previous)) {
                    supersededQueues.add(queue);
                }
            }
        }
        removeQueues(supersededQueues)
                .forEach(event -> getIntervalQueue(findIntervalIndex(event)).addEvent(event));
        channels.closeUnusedChannels();
        for (SegmentInfo segment : learned) {
            SegmentQueue queue = queues.get(segment.segmentId());
            if (queue != null) {
                queue.expediteEvents();
            }
        }
    }

    /** Discards queues, and returns their events in sequence order. */
    private List<PendingEvent> removeQueues(Collection<SegmentQueue> removedQueues) {
        List<PendingEvent> events = new ArrayList<>();
        for (SegmentQueue queue : removedQueues) {
            queues.remove(queue.getSegment().segmentId());
            queue.supersede(events);
        }
        events.sort(Comparator.comparingLong(event -> event.sequence));
        return events;
    }

    /**
     * Asks for the successors of a superseded segment that still holds events, which happens when a merge reveals one of
     * its descendants before the others. It asks both the container, which needs the read right and perhaps the bucket, and
     * the controller, so that the writer depends on neither alone.
     */
    private void findMissingSuccessors() {
        queues.values().stream()
                .filter(SegmentQueue::isSuperseded)
                .map(SegmentQueue::getSegment)
                .findFirst()
                .ifPresent(segment -> {
                    containerLookup.startLookup(() -> fetchSuccessors(segment));
                    controllerLookup.startLookup(this::fetchLatestSegments);
                });
    }

    private CompletableFuture<List<SegmentInfo>> fetchSuccessors(SegmentInfo segment) {
        var request = new GetSuccessors(stream.streamId(), segment.segmentId());
        return cluster.callContainer(segment.containerId(), request, SegmentList.class)
                .thenApply(SegmentList::segments)
                .exceptionally(error -> List.of());
    }

    private CompletableFuture<List<SegmentInfo>> fetchLatestSegments() {
        return cluster.fetchLayout(stream, false).thenApply(Layout::segments);
    }

    /** Runs at most one lookup at a time at one source, and leaves a delay after one that taught nothing. */
    private final class Lookup {
        private boolean running;

        void startLookup(Supplier<CompletableFuture<List<SegmentInfo>>> lookup) {
            if (running) {
                return;
            }
            running = true;
            Futures.handleOutcome(loop, lookup.get(), this::finishLookup, error -> {
                if (error.isRetryable()) {
                    finishLookup(List.of());
                } else {
                    abort(error);
                }
            });
        }

        private void finishLookup(List<SegmentInfo> learned) {
            SegmentMap previousSegments = segments;
            learnSegments(learned);
            loop.schedule(segments == previousSegments ? LOOKUP_RETRY_DELAY_NANOS : 0, () -> {
                running = false;
                findMissingSuccessors();
            });
        }
    }

    private void checkDeliveryTimeout() {
        deliveryTimer = null;
        long nowNanos = loop.getNanos();
        SegmentQueue oldestQueue = null;
        long maxAgeNanos = -1;
        for (SegmentQueue queue : queues.values()) {
            PendingEvent event = queue.getOldestEvent();
            if (event == null) {
                continue;
            }
            long ageNanos = nowNanos - event.startNanos;
            if (!deliveryTimeoutAbsolute) {
                ageNanos = Math.min(ageNanos, nowNanos - queue.getProgressNanos());
            }
            if (ageNanos > maxAgeNanos) {
                maxAgeNanos = ageNanos;
                oldestQueue = queue;
            }
        }
        if (oldestQueue == null) {
            return;
        }
        if (maxAgeNanos < deliveryTimeoutNanos) {
            deliveryTimer = loop.schedule(deliveryTimeoutNanos - maxAgeNanos, this::checkDeliveryTimeout);
            return;
        }
        abort(new TierstreamException(
                ErrorCode.TIMEOUT,
                "an append to stream='%s', segmentId=%d was not acknowledged within deliveryTimeout=%d ms; %s"
                        .formatted(
                                stream.name(),
                                oldestQueue.getSegment().segmentId(),
                                TimeUnit.NANOSECONDS.toMillis(deliveryTimeoutNanos),
                                oldestQueue.describeDelay())));
    }
}
