package io.tierstream.store.append;

import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.store.log.AcceptedEvents;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LoggedSession;
import io.tierstream.store.state.Segment;
import io.tierstream.store.throttle.AppendThrottle;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The stages that every append to a container passes, in order: {@link #beginRequest}, then for each batch {@link #checkSegment},
 * {@link #checkNewWriter}, its protocol's sequence rules, {@link #checkSpace}, {@link #chargeBatch} and {@link #appendEvents}, and then
 * {@link #finishRequest}. A check returns the refusal, or null. The sequence rules are those of {@link NativeRequest} and
 * {@link PartitionAppender}. Confined to the container's loop.
 */
final class AppendPipeline {
    private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

    private final ContainerContext context;
    private final WriterAdmission admission;
    private final AppendThrottle throttle;
    private final LoadMeter loadMeter;
    private final BatchingMeter batchingMeter;
    private final StampClock stampClock;
    private final LongConsumer hourListener;
    private long nowNanos;
    private long appendTimeMicros;
    private long nextHourMicros;
    private int stamp;
    private int requestEventCount;

    /** The stream of the latest accepted events, and their totals that the node's metrics do not have yet. */
    private String countedStreamName = "";

    private int countedEventCount;
    private long countedBytes;

    AppendPipeline(
            ContainerContext context,
            WriterAdmission admission,
            AppendThrottle throttle,
            LoadMeter loadMeter,
            BatchingMeter batchingMeter,
            LongConsumer hourListener) {
        this.context = context;
        this.admission = admission;
        this.throttle = throttle;
        this.loadMeter = loadMeter;
        this.batchingMeter = batchingMeter;
        this.hourListener = hourListener;
        this.stampClock = new StampClock(context);
    }

    /** Fixes the times of the events of one request. */
    void beginRequest() {
        context.state().getWriters().renewCursor();
        requestEventCount = 0;
        nowNanos = context.loop().getNanos();
        throttle.beginRequest(nowNanos);
        long clockMicros = context.clock().getTimeMicros();
        appendTimeMicros = Math.max(clockMicros, context.state().getMinAppendTimeMicros());
        stamp = stampClock.getStamp(nowNanos, clockMicros);
        if (appendTimeMicros >= nextHourMicros) {
            nextHourMicros = (appendTimeMicros / HOUR_MICROS + 1) * HOUR_MICROS;
            hourListener.accept(nextHourMicros - HOUR_MICROS);
        }
    }

    /** Like the next two methods, returns the time as of the last {@link #beginRequest}. */
    long getNanos() {
        return nowNanos;
    }

    long getAppendTimeMicros() {
        return appendTimeMicros;
    }

    int getStamp() {
        return stamp;
    }

    /** Checks that a segment is active. {@code segment} is null if it is not in memory. */
    @Nullable
    Failure checkSegment(long segmentId, @Nullable Segment segment) {
        if (segment != null && segment.getStatus() == Segment.Status.ACTIVE) {
            return null;
        }
        if (segment == null && context.state().mayBeArchived(segmentId)) {
            // The writer asks for the successors separately, so that an append never waits for the object store.
            return new Failure(ErrorCode.SEGMENT_SEALED, "segmentId=" + segmentId + " is not active");
        }
        return segment == null || segment.getStatus() == Segment.Status.PENDING
                ? new Failure(ErrorCode.SEGMENT_NOT_READY, "segmentId=" + segmentId + " is not active yet")
                : new Failure(ErrorCode.SEGMENT_SEALED, "segmentId=" + segmentId + " is sealed");
    }

    /** Checks that there is space for a writer id that {@code segment} does not know. */
    @Nullable
    Failure checkNewWriter(Segment segment) {
        return admission.checkNewWriter(segment);
    }

    /** Checks the journal's space and the stream's quota. See {@link AppendThrottle#hasSpaceFor}. */
    @Nullable
    Failure checkSpace(Segment segment, @Nullable String selfThrottledId, int batchBytes) {
        return throttle.hasSpaceFor(segment.getStream(), selfThrottledId, batchBytes)
                ? null
                : new Failure(ErrorCode.THROTTLED, throttle.describeRefusal(segment.getStream()));
    }

    /** See {@link AppendThrottle#chargeBatch}. */
    long chargeBatch(Segment segment, @Nullable String selfThrottledId, int batchBytes) {
        return throttle.chargeBatch(segment.getStream(), selfThrottledId, batchBytes);
    }

    void appendEvents(LoggedSession session, AcceptedEvents events) {
        session.setStamp(session.getSession().isAnonymous() ? stamp : 0);
        context.writer().appendEvents(session, events, appendTimeMicros, nowNanos);
        events.getWriter().recordStamp(stamp);
        loadMeter.recordEvents(events);
        requestEventCount += events.getEventCount();
        String streamName = events.getSegment().getStream().name();
        if (!streamName.equals(countedStreamName)) {
            flushCounts();
            countedStreamName = streamName;
        }
        countedEventCount += events.getEventCount();
        countedBytes += events.getRecordBytes();
    }

    /** Counts a refusal in the node's metrics. */
    void recordRefusal(Segment segment, ErrorCode code) {
        String labels = segment.getStream().name() + "," + code.name().toLowerCase(Locale.ROOT);
        context.loop().getMetricRegistry().addCount(NodeMetric.STREAM_REFUSED_BATCHES, labels, 1);
    }

    private void flushCounts() {
        if (countedEventCount > 0) {
            MetricRegistry metrics = context.loop().getMetricRegistry();
            metrics.addCount(NodeMetric.STREAM_APPENDED_EVENTS, countedStreamName, countedEventCount);
            metrics.addCount(NodeMetric.STREAM_APPENDED_BYTES, countedStreamName, countedBytes);
            countedEventCount = 0;
            countedBytes = 0;
        }
    }

    void finishRequest() {
        flushCounts();
        if (requestEventCount > 0) {
            batchingMeter.recordEvents(requestEventCount, nowNanos);
            BatchPolicy.Intervals intervals = batchingMeter.getIntervals();
            context.writer().setMinCutInterval(intervals.cutNanos());
            context.loop().allowPollDelay(BatchPolicy.computePollDelayNanos(intervals.requestNanos()));
        }
    }
}
