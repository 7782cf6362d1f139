package io.tierstream.client.writer;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.OwnerConnection;
import io.tierstream.client.writer.RequestTimer.SentRequest;
import io.tierstream.protocol.codec.AdaptiveCompressor;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.AppendMessage.CloseWriter;
import io.tierstream.protocol.message.AppendMessage.CompressedAppend;
import io.tierstream.protocol.message.AppendMessage.ContainerTimestamp;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.Duplicates;
import io.tierstream.protocol.message.AppendMessage.GetStamp;
import io.tierstream.protocol.message.AppendMessage.OpenWriter;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.AppendMessage.ReportAppendTimes;
import io.tierstream.protocol.message.AppendMessage.SegmentReady;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.message.AppendMessage.WriterThrottled;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The append protocol towards one container, for one or many writers. It packs batches of its segment queues into requests,
 * round-robin, and routes the results back. After a lost connection it sends one small request and waits for the result, so
 * that an unreachable owner does not cost a resend of the backlog on every retry. A new owner gets a full window at once. Confined to its event loop.
 */
final class AppendChannel implements OwnerConnection.Listener {
    /** Behind a container that is slower than the events arrive, they gather into larger requests. */
    private static final int MAX_REQUESTS_IN_FLIGHT = 4;

    /** Rounds already limit the rate of small requests, which so need not wait for a slow container. */
    private static final int MAX_PACED_REQUESTS_IN_FLIGHT = 12;

    /** The request size from which more batching saves too little to justify a delay. */
    private static final int EFFICIENT_REQUEST_BYTES = 256 << 10;

    private final EventLoop loop;
    private final OwnerConnection connection;
    private final RequestPacer pacer;
    private final RequestTimer timer;
    private final int containerId;
    private final Consumer<DictionaryOffered> offerListener;
    private final Consumer<WriterThrottled> throttleListener;
    private final SendWindow window;
    private final Prefetcher prefetcher = new Prefetcher();
    private final Runnable sendTask = this::runSendTask;
    private final Runnable pacedSendTask = this::sendPacedRequests;
    private final Deque<SegmentQueue> sendOrder = new ArrayDeque<>(4);
    private final List<SegmentQueue> selectedQueues = new ArrayList<>();

    /** Queues whose next batch needs another dictionary than the selected ones of their writer. */
    private final Deque<SegmentQueue> deferredQueues = new ArrayDeque<>(0);

    private final Deque<SentRequest> sentRequests = new ArrayDeque<>(2);

    private final BitSet openHandles = new BitSet();
    private final IntObjectMap<Bytes> dictionariesByHandle = new IntObjectHashMap<>(2);

    /** The handles whose dictionary the selected batches use. */
    private final BitSet pinnedHandles = new BitSet();

    private final AdaptiveCompressor compressor = new AdaptiveCompressor();
    private final Map<Long, Set<SegmentQueue>> queuesAwaitingReady = new HashMap<>();
    /** Queues whose segment was announced as ready while a batch, which may have been refused before, was in flight. */
    private final Set<SegmentQueue> queuesWithEarlyReady = new HashSet<>();

    private SentBatches sentBatches = new SentBatches();
    private int connectionNumber;
    private long unsentBytes;
    private boolean urgent;
    private boolean probing;
    private boolean sendTaskQueued;
    private boolean awaitingRound;
    private int queueCount;

    /** The time of the last result, or of the last progress of a request that was then lost. */
    private long progressNanos;

    /** Whether a connection has ended with a request in flight since the last result. */
    private boolean requestLost;

    /** The latest stamp of this connection, or 0, and when it arrived. */
    private int stamp;

    private long stampNanos;
    private boolean stampRequested;

    AppendChannel(
            ClusterClient cluster,
            int containerId,
            RequestPacer pacer,
            RequestTimer timer,
            Consumer<DictionaryOffered> offerListener,
            Consumer<WriterThrottled> throttleListener) {
        this.throttleListener = throttleListener;
        this.offerListener = offerListener;
        this.loop = cluster.getLoop();
        this.pacer = pacer;
        this.timer = timer;
        this.containerId = containerId;
        this.connection = new OwnerConnection(cluster, containerId, true, this);
        this.progressNanos = loop.getNanos();
        this.window = new SendWindow(progressNanos);
    }

    /** Returns the number of connections that have ended. */
    int getConnectionNumber() {
        return connectionNumber;
    }

    /**
     * Returns when a request was last answered or transferred in part. A handshake and the repeat of a lost request do not count,
     * since they also succeed, on each new connection, at a container that cannot commit.
     */
    long getProgressNanos() {
        return sentRequests.isEmpty() || requestLost ? progressNanos : connection.getProgressNanos();
    }

    int getStamp() {
        return stamp;
    }

    /** Notes that {@code queue} has {@code addedBytes} more to send. */
    void scheduleQueue(SegmentQueue queue, int addedBytes) {
        unsentBytes += addedBytes;
        if (!queue.scheduled) {
            boolean wasWaiting = isWaiting();
            queue.scheduled = true;
            sendOrder.add(queue);
            if (!wasWaiting) {
                connection.startWaiting();
            }
        }
        scheduleSend();
    }

    /** Notes that {@code queue} has events that should not wait for more. */
    void scheduleQueueUrgently(SegmentQueue queue) {
        urgent = true;
        scheduleQueue(queue, 0);
    }

    void addQueue() {
        queueCount++;
    }

    boolean hasQueues() {
        return queueCount > 0;
    }

    /** Forgets a queue that has been superseded. */
    void removeQueue(SegmentQueue queue) {
        queueCount--;
        queuesWithEarlyReady.remove(queue);
        queuesAwaitingReady.computeIfPresent(queue.getSegment().segmentId(), (segmentId, queues) -> {
            queues.remove(queue);
            return queues.isEmpty() ? null : queues;
        });
    }

    /** Frees the handle of a writer that has ended. */
    void closeHandle(int handle) {
        if (openHandles.get(handle)) {
            openHandles.clear(handle);
            dictionariesByHandle.remove(handle);
            connection.send(new CloseWriter(handle));
        }
    }

    /** Closes the connection. All its queues must have been superseded. */
    void close() {
        connection.close();
        openHandles.clear();
    }

    @Override
    public boolean isWaiting() {
        return !sendOrder.isEmpty() || !sentBatches.isEmpty();
    }

    @Override
    public void onConnected() {
        scheduleSend();
    }

    @Override
    public void onOwnerChanged() {
        probing = false;
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof AppendResult result && result.batchCount() <= sentBatches.getEndNumber()) {
            handleResult(result);
        } else if (message instanceof ContainerTimestamp issued) {
            stamp = issued.stamp();
            stampNanos = loop.getNanos();
            stampRequested = false;
            scheduleSend();
        } else if (message instanceof DictionaryOffered offer) {
            offerListener.accept(offer);
        } else if (message instanceof WriterThrottled throttled) {
            throttleListener.accept(throttled);
        } else if (message instanceof SegmentReady ready) {
            handleSegmentReady(ready.segmentId());
        } else if (message instanceof BatchPaced paced && sentBatches.contains(paced.batchNumber())) {
            SegmentQueue queue = sentBatches.findCurrentQueue(paced.batchNumber());
            if (queue != null) {
                queue.onPaced(paced.delayMicros());
            }
        } else {
            onRejected(Failures.convertResult(message, AppendResult.class));
        }
    }

    @Override
    public void onDisconnected() {
        forEachQueueInFlight(SegmentQueue::markStalled);
        progressNanos = getProgressNanos();
        requestLost |= !sentRequests.isEmpty();
        onRerouted();
    }

    @Override
    public void onRerouted() {
        connectionNumber++;
        stamp = 0;
        stampRequested = false;
        openHandles.clear();
        dictionariesByHandle.clear();
        window.reset();
        progressNanos = getProgressNanos();
        sentRequests.clear();
        queuesWithEarlyReady.clear();
        probing = true;
        forEachQueueInFlight(SegmentQueue::onDisconnected);
        sentBatches = new SentBatches();
    }

    @Override
    public void onRejected(TierstreamException error) {
        forEachQueueInFlight(queue -> queue.getWriter().abort(error));
        if (stampRequested) {
            List.copyOf(sendOrder).forEach(queue -> queue.getWriter().abort(error));
        }
    }

    private void forEachQueueInFlight(Consumer<SegmentQueue> action) {
        for (long number = sentBatches.getFirstNumber(); number < sentBatches.getEndNumber(); number++) {
            SegmentQueue queue = sentBatches.findCurrentQueue(number);
            if (queue != null) {
                action.accept(queue);
            }
        }
    }

    private boolean canSend() {
        return !sendOrder.isEmpty() && !stampRequested && isWindowOpen() && connection.isConnected();
    }

    private boolean isWindowOpen() {
        if (probing) {
            return sentRequests.isEmpty();
        }
        int maxRequestCount = pacer.isPacing() ? MAX_PACED_REQUESTS_IN_FLIGHT : MAX_REQUESTS_IN_FLIGHT;
        return sentRequests.size() < maxRequestCount && window.isOpen(loop.getNanos());
    }

    private boolean isRequestDue() {
        return urgent || unsentBytes >= EFFICIENT_REQUEST_BYTES;
    }

    private void scheduleSend() {
        if (isRequestDue()) {
            if (!sendTaskQueued && canSend()) {
                sendTaskQueued = true;
                loop.execute(sendTask);
            }
        } else if (!awaitingRound && !sendOrder.isEmpty()) {
            awaitingRound = true;
            pacer.scheduleSend(pacedSendTask);
        }
    }

    private void runSendTask() {
        sendTaskQueued = false;
        sendDueRequests();
    }

    private void sendPacedRequests() {
        awaitingRound = false;
        urgent = !sendOrder.isEmpty();
        sendDueRequests();
    }

    private void sendDueRequests() {
        while (isRequestDue() && canSend()) {
            int requestBytes =
                    selectBatches(probing ? SegmentQueue.PROBE_BYTES : window.getMaxRequestBytes(loop.getNanos()));
            if (requestBytes > 0) {
                sendSelectedBatches(requestBytes, loop.getNanos());
            }
            unsentBytes = 0;
            urgent = !sendOrder.isEmpty(); // What did not fit has already waited.
        }
    }

    /** Moves queues from the send order to {@code selectedQueues}, and returns the length of their batches. */
    private int selectBatches(int maxBytes) {
        int requestBytes = 0;
        long stampAgeNanos = stamp == 0 ? Long.MAX_VALUE : loop.getNanos() - stampNanos;
        for (SegmentQueue queue = sendOrder.peek(); queue != null; queue = sendOrder.peek()) {
            queue.removeWithdrawnEvents(maxBytes);
            if (queue.hasSendableEvents()) {
                if (stampAgeNanos > queue.getWriter().getMaxStampAgeNanos()) {
                    stampRequested = true;
                    connection.send(new GetStamp());
                    break;
                }
                int batchBytes = queue.selectBatch(maxBytes - requestBytes);
                if (requestBytes > 0 && requestBytes + batchBytes > maxBytes) {
                    break;
                }
                if (tryPrepareHandle(queue)) {
                    requestBytes += batchBytes;
                    selectedQueues.add(queue);
                } else {
                    deferredQueues.add(queue);
                }
            } else {
                queue.scheduled = false;
            }
            sendOrder.remove();
        }
        pinnedHandles.clear();
        while (!deferredQueues.isEmpty()) {
            sendOrder.addFirst(deferredQueues.removeLast());
        }
        return requestBytes;
    }

    private void sendSelectedBatches(int requestBytes, long nowNanos) {
        int length = 0;
        int requestEventCount = 0;
        for (SegmentQueue queue : selectedQueues) {
            length += queue.getSelectedBytes();
            requestEventCount += queue.getSelectedEventCount();
            sentBatches.addBatch(queue);
        }
        sentBatches.prefetchLastRecords(prefetcher, requestEventCount);
        ByteBuf batches = loop.getAllocator().ioBuffer(length, length);
        long maxAgeNanos = 0;
        for (SegmentQueue queue : selectedQueues) {
            maxAgeNanos = Math.max(maxAgeNanos, nowNanos - queue.getFirstUnsentEvent().startNanos);
            queue.writeBatch(batches, nowNanos);
            queue.scheduled = queue.hasSendableEvents();
            if (queue.scheduled) {
                sendOrder.add(queue);
            }
        }
        selectedQueues.clear();
        sentRequests.add(new SentRequest(
                sentBatches.getEndNumber(), requestEventCount, requestBytes, nowNanos - maxAgeNanos, nowNanos));
        window.recordRequest(requestBytes);
        pacer.recordRequest(requestEventCount);
        boolean packed = length < requestBytes;
        ByteBuf compressed = packed ? null : compressor.tryCompressIfIdle(loop::getCpuPercent, batches);
        if (compressed == null) {
            connection.send(new Append(batches));
        } else {
            batches.release();
            connection.send(new CompressedAppend(compressed));
        }
    }

    /**
     * Opens the handle of the queue's writer and sets the dictionary of its next batch, unless this connection has them. Returns false
     * if the request already uses another dictionary for that handle. A backlog is so sent as it was packed.
     */
    @SuppressWarnings("ReferenceEquality") // Each offer is a new instance.
    private boolean tryPrepareHandle(SegmentQueue queue) {
        StreamWriter writer = queue.getWriter();
        int handle = writer.getHandle();
        if (!openHandles.get(handle)) {
            openHandles.set(handle);
            connection.send(new OpenWriter(handle, writer.getSession(), writer.isSelfThrottled()));
        }
        Bytes dictionary = queue.getFirstUnsentEvent().getDictionary();
        if (dictionary == null) {
            return true;
        }
        if (dictionariesByHandle.get(handle) != dictionary) {
            if (pinnedHandles.get(handle)) {
                return false;
            }
            dictionariesByHandle.put(handle, dictionary);
            connection.send(new SetDictionary(handle, dictionary));
        }
        pinnedHandles.set(handle);
        return true;
    }

    private void handleResult(AppendResult result) {
        probing = false;
        progressNanos = loop.getNanos();
        requestLost = false;
        pacer.recordResult(result.requestIntervalMicros());
        double acceptedFraction =
                1 - (double) result.refusals().size() / Math.max(result.batchCount() - sentBatches.getFirstNumber(), 1);
        sentBatches.prefetchQueues(prefetcher, result.batchCount());
        while (!sentRequests.isEmpty() && sentRequests.element().endNumber() <= result.batchCount()) {
            SentRequest request = sentRequests.remove();
            sentBatches.removeEvents(prefetcher, request.eventCount());
            pacer.recordRoundTrip(progressNanos - request.sentNanos());
            window.recordResult(
                    request.byteCount(),
                    acceptedFraction,
                    progressNanos - request.sentNanos(),
                    result.times(),
                    progressNanos);
            AppendTimes sample = timer.recordResult(request, result.times(), containerId);
            if (sample != null) {
                connection.send(new ReportAppendTimes(sample));
            }
        }
        List<Refusal> refusals = result.refusals();
        List<Duplicates> duplicates = result.duplicates();
        int refusalIndex = 0;
        int duplicatesIndex = 0;
        for (long number = sentBatches.getFirstNumber(); number < result.batchCount(); number++) {
            Refusal refusal = null;
            if (refusalIndex < refusals.size() && refusals.get(refusalIndex).batchNumber() == number) {
                refusal = refusals.get(refusalIndex++);
            }
            int duplicateCount = 0;
            if (duplicatesIndex < duplicates.size()
                    && duplicates.get(duplicatesIndex).batchNumber() == number) {
                duplicateCount = duplicates.get(duplicatesIndex++).eventCount();
            }
            SegmentQueue queue = sentBatches.findCurrentQueue(number);
            int eventCount = sentBatches.removeFirst();
            if (queue == null) {
                continue;
            }
            if (refusal == null) {
                queue.onAcknowledged(eventCount, duplicateCount);
            } else {
                handleRefusal(queue, refusal);
            }
        }
        if (sentBatches.isEmpty()) {
            queuesWithEarlyReady.clear();
        }
        scheduleSend();
    }

    private void handleRefusal(SegmentQueue queue, Refusal refusal) {
        Failure failure = refusal.failure();
        queue.markBatchesRefused();
        if (failure.code() == ErrorCode.UNKNOWN_DICTIONARY) {
            dictionariesByHandle.remove(queue.getWriter().getHandle());
        }
        if (failure.code() == ErrorCode.SEGMENT_SEALED) {
            queue.getWriter().handleSealedSegment(queue, refusal.successors());
        } else if (!refusal.unverifiedSequences().isEmpty()) {
            queue.onUnverified(failure, refusal.unverifiedSequences(), refusal.fingerprinted());
        } else if (failure.code() == ErrorCode.BATCH_EXPIRED
                && queue.getWriter().getSession().isAnonymous()
                && (queue.getWriter().isDeliveryTimeoutDisabled() || !queue.hasEventsInDoubt())) {
            stamp = 0;
            queue.onRefused(failure);
            queue.dropEventsInDoubt(failure); // The others are not stored, and take a new stamp.
        } else if (!failure.code().isRetryable()) {
            queue.getWriter().abort(failure.toException());
        } else {
            queue.onRefused(failure);
            if (queuesWithEarlyReady.remove(queue)) {
                queue.resume();
            } else if (failure.code() == ErrorCode.SEGMENT_NOT_READY) {
                queuesAwaitingReady
                        .computeIfAbsent(queue.getSegment().segmentId(), segmentId -> new LinkedHashSet<>())
                        .add(queue);
            }
        }
    }

    private void handleSegmentReady(long segmentId) {
        Set<SegmentQueue> waitingQueues = queuesAwaitingReady.remove(segmentId);
        forEachQueueInFlight(queue -> {
            if (queue.getSegment().segmentId() == segmentId) {
                queuesWithEarlyReady.add(queue);
            }
        });
        if (waitingQueues != null) {
            waitingQueues.forEach(SegmentQueue::resume);
        }
    }
}
