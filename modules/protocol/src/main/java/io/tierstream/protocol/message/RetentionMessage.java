package io.tierstream.protocol.message;

import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Truncation and deletion of streams, and the marks of their lineage. Every request may be delayed or repeated.
 *
 * <p>The <i>start</i> of a stream is a {@link LineageMark}: events before its time have expired, and readers begin at its
 * segments. The controller commits a new start before any container drops an event.
 */
public sealed interface RetentionMessage extends Message {
    /**
     * Asks the controller to expire the events before a time that has passed, and waits until the containers have dropped
     * them. The result is {@code Success}.
     *
     * @param streamId keeps a repeat from truncating a later stream of the same name
     * @param timeVersion that of the {@code ClusterTimeReading} that gave {@code beforeMicros}, or 0. If the time has been set since,
     *     new events can precede {@code beforeMicros}, and the request fails with {@code FENCED}.
     */
    @TypeId(200)
    record TruncateStream(String name, long streamId, long beforeMicros, long timeVersion) implements RetentionMessage {
        public TruncateStream(String name, long streamId, long beforeMicros) {
            this(name, streamId, beforeMicros, 0);
        }
    }

    /**
     * Asks the controller to delete a stream, and waits until its containers refuse appends. The result is {@code Success},
     * also if it no longer exists.
     *
     * @param streamId keeps a repeat from deleting a later stream of the same name
     */
    @TypeId(201)
    record DeleteStream(String name, long streamId) implements RetentionMessage {}

    /**
     * Makes a container stamp no later event before {@code minAppendTimeMicros}. The result is {@link RetentionReport}.
     */
    @TypeId(202)
    record GetRetentionReport(long minAppendTimeMicros, List<Long> streamIds) implements RetentionMessage {}

    /** The container's part of every requested stream, or of none until it has verified the bucket. */
    @TypeId(203)
    record RetentionReport(List<StreamUsage> streams) implements RetentionMessage {}

    /**
     * A container's part of a stream.
     *
     * @param intervals start with the oldest. Without a size limit they are merged into one.
     * @param storedBytes the present size of the slices in the index
     * @param minUntieredMicros no untiered event has an earlier append time; {@link Long#MAX_VALUE} if there is none
     */
    record StreamUsage(long streamId, List<StoredInterval> intervals, long storedBytes, long minUntieredMicros) {}

    /** Asks a container about a stream's events on either side of a time. The result is {@link StreamMeasurement}. */
    @TypeId(583)
    record MeasureStream(long streamId, long timeMicros) implements RetentionMessage {}

    /**
     * What the index has on either side of the time of a {@link MeasureStream}.
     *
     * @param laterBytes the present size of the slices that start at or after the time
     * @param lastEarlierMicros the append time of an event before the time, or {@link Long#MIN_VALUE}. It is the last one,
     *     unless a slice or an untiered run has events on both sides.
     */
    @TypeId(584)
    record StreamMeasurement(long laterBytes, long lastEarlierMicros) implements RetentionMessage {
        public static final StreamMeasurement EMPTY = new StreamMeasurement(0, Long.MIN_VALUE);

        public StreamMeasurement mergeWith(StreamMeasurement other) {
            return new StreamMeasurement(
                    laterBytes + other.laterBytes, Math.max(lastEarlierMicros, other.lastEarlierMicros));
        }
    }

    /** Slices with append times in [{@code firstMicros}, {@code lastMicros}], and their size when they were tiered. */
    record StoredInterval(long firstMicros, long lastMicros, long storedBytes) {
        public StoredInterval mergeWith(StoredInterval other) {
            return new StoredInterval(
                    Math.min(firstMicros, other.firstMicros),
                    Math.max(lastMicros, other.lastMicros),
                    storedBytes + other.storedBytes);
        }
    }

    /**
     * Makes a container drop the events before {@code start}, or without one the whole stream and its reader
     * groups. The result is {@code Success}.
     *
     * @param createdBelowSegmentId every segment of the cluster with a smaller id has been created, so one that is missing
     *     has been removed. It exceeds the ids that this request removes.
     */
    @TypeId(204)
    record ExpireStream(long streamId, @Nullable LineageMark start, long createdBelowSegmentId)
            implements RetentionMessage {}

    /** Asks a container of the stream to store a mark in the bucket. The result is {@code Success}. */
    @TypeId(205)
    record SaveLineageMark(long streamId, LineageMark mark) implements RetentionMessage {}

    /**
     * Asks any container for the latest mark at or before a time. The result is {@link FoundLineageMark}.
     *
     * @param required whether a slow or failed read of the bucket is a retryable error, instead of a result without a mark
     */
    @TypeId(206)
    record FindLineageMark(long streamId, long timeMicros, boolean required) implements RetentionMessage {}

    /**
     * {@code mark} is null if there is none, or the object store did not answer promptly. Any earlier mark is correct. It can be of
     * another history, and must pass {@link CheckLineageMark} before any use.
     */
    @TypeId(207)
    record FoundLineageMark(@Nullable LineageMark mark) implements RetentionMessage {}

    /** Asks the home container about the segments that a truncation before format 4 has removed. Result: {@link RemovedLineage}. */
    @TypeId(903)
    record FindRemovedLineage(long streamId) implements RetentionMessage {}

    /**
     * The removed segments are the ancestors of {@code root}.
     *
     * @param root null if there are none
     * @param ends has no entries if none are stored
     */
    @TypeId(904)
    record RemovedLineage(@Nullable LineageMark root, AncestorEnds ends) implements RetentionMessage {}

    /**
     * Asks a container whether its part of a stream agrees with a stored mark. The result is {@link LineageMarkChecked}.
     *
     * @param segments those of the mark's segments that it places in this container
     */
    @TypeId(700)
    record CheckLineageMark(long streamId, long timeMicros, long segmentIdLimit, List<SegmentInfo> segments)
            implements RetentionMessage {}

    @TypeId(701)
    record LineageMarkChecked(boolean valid) implements RetentionMessage {}

    /** Asks any container to delete the marks with a segment id limit in a half-open range. Result: {@code Success}. */
    @TypeId(208)
    record DeleteLineageMarks(long streamId, long fromLimit, long toLimit) implements RetentionMessage {}

    /** Asks any container for the next streams that have marks in the bucket. The result is {@link MarkedStreams}. */
    @TypeId(209)
    record ListMarkedStreams(@Nullable Long afterStreamId) implements RetentionMessage {}

    /** One page, in the order of the bucket's keys; empty at the end. */
    @TypeId(223)
    record MarkedStreams(List<Long> streamIds) implements RetentionMessage {}
}
