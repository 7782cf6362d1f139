package io.tierstream.client.topic;

import static io.tierstream.client.reader.EventBatch.estimateBytes;
import static java.util.Objects.requireNonNull;

import io.tierstream.client.Event;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic.Numbering;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition of an ordered or hashed stream in the order of its {@link Topic}. It passes an event on once every other unfinished
 * segment has shown a later event, its end, or a later watermark, so a partition with one segment never waits. Confined to its cluster
 * client's loop.
 */
public final class PartitionMerger implements SegmentFeed.Sink {
    private static final long CREDIT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** After this, a merge that waits for an unavailable segment stops delaying the other partitions of its feed. */
    private static final long MAX_CREDIT_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The next push of a segment that has had one within this time is likely to come sooner than a watermark, and costs nothing. */
    private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    /** About what one fetch takes from a partition. */
    private static final long FETCH_BYTES = 1 << 20;

    private final RangePartition partition;
    private final TopicClient client;
    private final EventLoop loop;
    private final SegmentFeed feed;
    private final PartitionListener listener;
    private final KeyRange range;
    private final KeyRange deliveredRange;
    private final long startOffset;
    private final Map<Long, Source> sourcesById = new LinkedHashMap<>();

    /** A source's key is raised only when it is first, so the keys of the others are lower bounds. */
    private final Queue<Source> sourcesByKey = new PriorityQueue<>(PartitionMerger::compareKeys);

    private final MergeTurn turn;
    private SegmentFrontier frontier;
    private long waitingBytes;
    private Numbering numbering;
    private long endMicros;
    private long nextOffset;
    private long savedOffset;
    private long maxReceivedMicros = Long.MIN_VALUE;
    private long progressNanos;
    private boolean mergeScheduled;
    private boolean creditCheckScheduled;
    private boolean silenceCheckScheduled;
    private boolean closed;

    /** A segment that is being read. */
    private static final class Source {
        final SegmentInfo segment;
        final boolean hasOtherKeys;
        final Deque<Event> events = new ArrayDeque<>();
        long keyMicros = Long.MIN_VALUE;
        long byteCount;
        long receivedOffset;
        long receivedNanos;

        /** No event from {@code receivedOffset} on, in the segment or a descendant, has an earlier append time. */
        long boundMicros = Long.MIN_VALUE;

        /** The last answer of the container: no event from {@code watermarkOffset} on precedes {@code watermarkMicros}. */
        long watermarkOffset;

        long watermarkMicros = Long.MIN_VALUE;
        boolean watermarkRequested;
        boolean activated;
        boolean paused;

        /** While it is paused, the size of the discarded event at {@code receivedOffset}, or 0. */
        long discardedEventBytes;

        /** Not null once all events have been received. */
        @Nullable
        List<SegmentInfo> successors;

        Source(SegmentInfo segment, boolean hasOtherKeys, long offset) {
            this.segment = segment;
            this.hasOtherKeys = hasOtherKeys;
            this.receivedOffset = offset;
        }

        boolean hasWaitingEvent() {
            return !events.isEmpty() || discardedEventBytes > 0;
        }

        long computeKeyMicros() {
            if (receivedOffset >= watermarkOffset) {
                boundMicros = Math.max(boundMicros, watermarkMicros);
            }
            return events.isEmpty() ? boundMicros : events.element().appendTimeMicros();
        }
    }

    /** Starts at {@code cut}, and skips the events before {@code startOffset}. It does not call {@code listener} yet. */
    public PartitionMerger(
            RangePartition partition, RankCut cut, long startOffset, SegmentFeed feed, PartitionListener listener) {
        this.partition = partition.reopen();
        this.client = partition.getClient();
        this.loop = client.getCluster().getLoop();
        this.feed = feed;
        this.progressNanos = loop.getNanos();
        this.turn = new MergeTurn(loop, client.getMergeBudget(), this::scheduleMerge);
        this.listener = listener;
        this.range = partition.getRange();
        this.deliveredRange =
                Objects.requireNonNull(range.intersect(partition.getStream().getTopicKeys()));
        this.startOffset = startOffset;
        this.numbering = cut.numbering();
        this.frontier = startSegments(cut);
        listener.getLeases().setReleaseListener(feed::resumeSlices);
    }

    /** Stops reading. The listener receives no further callback, and releases its leases. */
    public void close() {
        if (!closed) {
            closed = true;
            saveCut();
            stopSegments();
        }
    }

    @Override
    public void onEvents(List<Event> events, EventLeases.Lease lease) {
        if (closed) {
            lease.release();
            return;
        }
        listener.getLeases().addLease(lease);
        long nowNanos = loop.getNanos();
        Source source = null;
        for (Event event : events) {
            if (source == null || source.segment.segmentId() != event.segmentId()) {
                source = requireNonNull(sourcesById.get(event.segmentId()));
                source.receivedNanos = nowNanos;
            }
            if (event.offset() != source.receivedOffset++ || event.appendTimeMicros() < source.boundMicros) {
                onFailure(createOrderError(source, event), true);
                return;
            }
            long eventBytes = estimateBytes(event);
            source.events.add(event);
            source.byteCount += eventBytes;
            source.boundMicros = event.appendTimeMicros();
            waitingBytes += eventBytes;
            maxReceivedMicros = Math.max(maxReceivedMicros, source.boundMicros);
        }

        mergeEvents();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            onFailure(partition.getStream().createDeletedException(), true);
            return;
        }
        Source source = requireNonNull(sourcesById.get(segment.segmentId()));
        source.successors = successors;
        if (source.events
                .isEmpty()) { // Behind an idle segment it would never be first, and hide its successors' events.
            sourcesByKey.remove(source);
            finishSource(source, successors);
        }
        mergeEvents();
    }

    /** A segment that ran ahead of the others would only fill the merge's memory. */
    @Override
    public long getSliceCreditBytes(long segmentId) {
        Source source = sourcesById.get(segmentId);
        if (source == null || sourcesById.size() == 1) {
            return SegmentReader.SHARED_CREDIT;
        }
        long readAheadBytes = turn.getReadAheadBytes();
        return listener.getBacklogBytes() > readAheadBytes
                ? 0
                : Math.max(readAheadBytes / sourcesById.size() + 1 - source.byteCount, 0);
    }

    @Override
    public void onFailure(TierstreamException error, boolean attributed) {
        if (!closed) {
            closed = true;
            stopSegments();
            listener.onFailure(error, attributed);
        }
    }

    private SegmentFrontier startSegments(RankCut cut) {
        numbering = cut.numbering();
        endMicros = partition.getStream().getTopic().getEndMicros(numbering);
        nextOffset = cut.offset();
        savedOffset = nextOffset;
        var started = new SegmentFrontier(
                range, cut.positions().stream().map(SegmentPosition::segment).toList());
        cut.positions().stream()
                .filter(position -> started.isReadable(position.segment()))
                .forEach(position -> addSource(position.segment(), position.offset()));
        return started;
    }

    private void addSource(SegmentInfo segment, long offset) {
        var source = new Source(segment, !deliveredRange.encloses(segment.range()), offset);
        source.receivedNanos = loop.getNanos() - MIN_SILENCE_NANOS;
        sourcesById.put(segment.segmentId(), source);
        sourcesByKey.add(source);

        feed.startSegment(this, segment, offset);
    }

    private void stopSegments() {
        for (Source source : sourcesById.values()) {
            feed.stopSegment(this, source.segment.segmentId());
        }
        waitingBytes = 0;
        turn.close();
        sourcesById.clear();
        sourcesByKey.clear();
    }

    private void mergeEvents() {
        long previousOffset = nextOffset;
        int skippedCount = 0;
        while (true) {
            Source source = sourcesByKey.remove();
            Source next = sourcesByKey.peek();
            long previousBytes = source.byteCount;
            boolean first;
            while ((first = raiseKey(source, next)) && !source.events.isEmpty() && source.keyMicros < endMicros) {
                skippedCount += passEvent(source) ? 0 : 1;
            }
            waitingBytes += source.byteCount - previousBytes;
            if (source.events.isEmpty() && source.successors != null) {
                finishSource(source, source.successors);
            } else {
                sourcesByKey.add(source);
                if (first) {
                    break;
                }
            }
        }
        if (nextOffset != previousOffset) {
            progressNanos = loop.getNanos();
            turn.recordProgress();
            if (nextOffset - savedOffset >= RecentCuts.MAX_DISTANCE / 2) {
                saveCut();
            }
        }
        if (sourcesByKey.element().keyMicros >= endMicros) {
            skippedCount += sourcesById.values().stream()
                    .mapToInt(source -> source.events.size())
                    .sum();
            startNextNumbering();
        } else {
            skippedCount += limitMemory();
            requestWatermarks();
        }
        listener.getLeases().releaseEvents(skippedCount);
        checkCredit();
        if (nextOffset != previousOffset && nextOffset > startOffset) {
            listener.onProgress(nextOffset);
        }
    }

    /** Returns whether {@code source} still precedes {@code next}. */
    private static boolean raiseKey(Source source, @Nullable Source next) {
        source.keyMicros = source.computeKeyMicros();
        return next == null || compareKeys(source, next) < 0;
    }

    private static int compareKeys(Source left, Source right) {
        return left.keyMicros != right.keyMicros
                ? Long.compare(left.keyMicros, right.keyMicros)
                : Long.compare(left.segment.segmentId(), right.segment.segmentId());
    }

    /** Returns false if the source's next event only takes an offset. */
    private boolean passEvent(Source source) {
        Event event = source.events.remove();
        source.byteCount -= estimateBytes(event);
        long offset = nextOffset++;
        if (offset < startOffset || (source.hasOtherKeys && !containsKey(event.key()))) {
            return false;
        }
        listener.onEvent(offset, event);
        return true;
    }

    private boolean containsKey(byte @Nullable [] key) {
        return deliveredRange.contains(
                partition.getStream().config().routing().getRoutingBytes(key == null ? new byte[0] : key));
    }

    private void finishSource(Source source, List<SegmentInfo> successors) {
        sourcesById.remove(source.segment.segmentId());

        frontier.finishSegment(source.segment, successors).stream()
                .filter(frontier::isReadable)
                .forEach(successor -> addSource(successor, 0));
    }

    /**
     * Over its limit, it pauses the segments that exceed an equal share of it, and discards their excess, which is read again later. The
     * append time of a discarded event still orders its segment, so one that exceeds the share waits until it is first. Returns the number
     * of discarded events.
     */
    private int limitMemory() {
        long limitBytes = turn.computeLimitBytes(
                waitingBytes,
                () -> sourcesById.size()
                        * sourcesById.values().stream()
                                .mapToLong(source -> source.byteCount)
                                .max()
                                .orElseThrow());
        long shareBytes = limitBytes / sourcesById.size();
        boolean exceeded = waitingBytes > limitBytes;
        int discardedCount = 0;
        for (Source source : sourcesById.values()) {
            if (limitBytes == 0 || (exceeded && source.byteCount > shareBytes)) {
                feed.stopSegment(this, source.segment.segmentId());
                source.paused = true;
                source.successors = null;
                discardedCount += discardEvents(source, shareBytes);
            } else if (source.paused
                    && source.byteCount <= shareBytes / 8
                    && (source.discardedEventBytes <= shareBytes || source.equals(sourcesByKey.element()))) {
                source.paused = false;
                source.discardedEventBytes = 0;
                feed.startSegment(this, source.segment, source.receivedOffset);
            }
        }
        turn.recordUsage(waitingBytes);
        return discardedCount;
    }

    private int discardEvents(Source source, long keptBytes) {
        int discardedCount = 0;
        for (; source.byteCount > keptBytes; discardedCount++) {
            Event event = source.events.removeLast();
            long eventBytes = estimateBytes(event);
            source.byteCount -= eventBytes;
            waitingBytes -= eventBytes;
            source.receivedOffset--;
            source.discardedEventBytes = eventBytes;
            source.boundMicros = event.appendTimeMicros();
        }
        return discardedCount;
    }

    /** Asks for the watermarks of the segments that are behind the received events. */
    private void requestWatermarks() {
        long neededMicros = endMicros == Long.MAX_VALUE ? maxReceivedMicros + 1 : endMicros;
        long waitingCount =
                sourcesById.values().stream().filter(Source::hasWaitingEvent).count();
        for (Source source : sourcesById.values()) {
            if (source.successors != null || source.paused) {
                continue;
            }
            boolean othersWait = waitingCount > (source.events.isEmpty() ? 0 : 1);
            if ((othersWait || endMicros != Long.MAX_VALUE)
                    && !source.watermarkRequested
                    && source.receivedOffset >= source.watermarkOffset
                    && Math.max(source.boundMicros, source.watermarkMicros) < neededMicros) {
                long remainingNanos = source.receivedNanos + MIN_SILENCE_NANOS - loop.getNanos();
                if (remainingNanos > 0) {
                    scheduleSilenceCheck(remainingNanos);
                } else {
                    requestWatermark(source, neededMicros);
                }
            }
        }
    }

    private void scheduleSilenceCheck(long delayNanos) {
        if (!silenceCheckScheduled) {
            silenceCheckScheduled = true;
            loop.schedule(delayNanos, () -> {
                silenceCheckScheduled = false;
                requestWatermarks();
            });
        }
    }

    private void requestWatermark(Source source, long timeMicros) {
        source.watermarkRequested = true;
        CompletableFuture<SegmentTail> answer = source.activated || source.receivedOffset > 0
                ? client.getWatermarks().raiseWatermark(partition.getStream().streamId(), source.segment, timeMicros)
                : client.getWatermarks().raiseFirstWatermark(source.segment, timeMicros);
        answer.whenComplete((tail, error) -> {
            if (!source.equals(sourcesById.get(source.segment.segmentId()))) {
                return;
            }
            if (error != null) {
                onFailure(Failures.unwrapError(error), false);
                return;
            }
            source.computeKeyMicros(); // Applies the previous answer.
            source.activated = true;
            source.watermarkRequested = !tail.successors().isEmpty(); // Its successors do not have this watermark.
            if (tail.successors().isEmpty()) {
                source.watermarkOffset = tail.endOffset();
                source.watermarkMicros = timeMicros;
            }
            scheduleMerge();
        });
    }

    /** The answers for all segments of a container share one merge. */
    private void scheduleMerge() {
        if (!mergeScheduled) {
            mergeScheduled = true;
            loop.execute(() -> {
                mergeScheduled = false;
                if (!sourcesById.isEmpty()) {
                    mergeEvents();
                }
            });
        }
    }

    /** The events that wait can hold the credit that the first source needs for its next ones. */
    private void checkCredit() {
        if (waitingBytes == 0 || !listener.getLeases().holdsCredit()) {
            return;
        }
        if (listener.getBacklogBytes() < FETCH_BYTES
                && (!feed.isReceiving(this, sourcesByKey.element().segment.segmentId())
                        || loop.getNanos() - progressNanos > MAX_CREDIT_HOLD_NANOS)) {
            listener.getLeases().returnCredit();
        } else if (!creditCheckScheduled) {
            creditCheckScheduled = true;
            loop.schedule(CREDIT_CHECK_INTERVAL_NANOS, () -> {
                creditCheckScheduled = false;
                checkCredit();
            });
        }
    }

    /** The events from {@link #endMicros} on have other offsets. */
    private void startNextNumbering() {
        stopSegments();
        maxReceivedMicros = Long.MIN_VALUE;
        Futures.handleOutcome(
                loop,
                partition.reopen().findRetainedTime(endMicros),
                cut -> {
                    if (!closed) {
                        frontier = startSegments(cut);
                        requestWatermarks();
                        listener.onProgress(nextOffset);
                    }
                },
                error -> onFailure(error, true));
    }

    private void saveCut() {
        savedOffset = nextOffset;
        if (sourcesById.size() > 1) {
            List<SegmentPosition> positions = frontier.getSegments().stream()
                    .map(segment -> {
                        Source source = sourcesById.get(segment.segmentId());
                        return new SegmentPosition(
                                segment, source == null ? 0 : source.receivedOffset - source.events.size());
                    })
                    .toList();
            client.getRecentCuts()
                    .addCut(
                            partition.getStream().streamId(),
                            partition.getStreamIndex(),
                            new RankCut(numbering, nextOffset, positions));
        }
    }

    private static TierstreamException createOrderError(Source source, Event event) {
        return new TierstreamException(
                ErrorCode.DATA_CORRUPT,
                "segmentId=%d continued at offset=%d with appendTimeMicros=%d, expected offset=%d and at least %d"
                        .formatted(
                                event.segmentId(),
                                event.offset(),
                                event.appendTimeMicros(),
                                source.receivedOffset - 1,
                                source.boundMicros));
    }
}
