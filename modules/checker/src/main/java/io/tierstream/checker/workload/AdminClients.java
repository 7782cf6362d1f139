package io.tierstream.checker.workload;

import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.Retention;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.client.Admin;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** Scales, moves, truncates, creates and deletes streams. */
final class AdminClients {
    private AdminClients() {}

    /** Splits or merges an ordered stream at a random key, and records the segment that this has sealed. */
    static void scaleStream(ClientContext context) {
        Admin admin = context.client().getAdmin();
        List<SegmentInfo> segments = admin.getLayout(context.getStreamName()).segments();
        boolean isSplit = segments.size() < 2 || context.random().nextInt(3) == 0;
        Bytes key = isSplit
                ? Bytes.ofUtf8(EventSource.chooseTruckPrefix(context.random()))
                : context.chooseElement(segments.subList(1, segments.size()))
                        .range()
                        .start();
        try {
            admin.scaleStream(
                    context.getStreamName(), isSplit ? List.of(key) : List.of(), isSplit ? List.of() : List.of(key));
        } catch (TierstreamException exception) {
            if (!isSplit && exception.getCode() == ErrorCode.INVALID_ARGUMENT) {
                return; // An automatic merge has removed the boundary first.
            }
            throw exception;
        }
        for (SegmentInfo segment : segments) {
            // A split at an existing boundary seals nothing, even if the returned layout has a later, pending epoch.
            boolean isUnchanged = isSplit && segment.range().start().equals(key);
            if (segment.range().contains(key) && !isUnchanged) {
                context.stream().recordSeal(segment.segmentId(), RunClock.getMicros());
            }
        }
    }

    static void movePartition(ClientContext context) {
        context.client()
                .getAdmin()
                .movePartitions(
                        context.getStreamName(), List.of(context.random().nextInt(Workload.PARTITION_COUNT)));
    }

    static void truncateStream(ClientContext context) {
        long requestMicros = RunClock.getMicros();
        long beforeMicros = requestMicros - context.random().nextLong(3_000_000, 20_000_000);
        context.stream().recordTruncation(beforeMicros, new Interval(requestMicros, Interval.NEVER));
        context.client().getAdmin().truncateStream(context.getStreamName(), RunClock.toInstant(beforeMicros));
        context.stream().recordTruncation(beforeMicros, RunClock.getIntervalSince(requestMicros));
    }

    /** Creates a stream under the name of a deleted one, runs {@code operation} on it, and deletes it. */
    static void recreateStream(ClientContext parent, Consumer<ClientContext> operation) {
        String name = parent.getStreamName();
        StreamHistory stream = parent.history().addStream(name, Retention.NONE);
        var context = parent.withStream(stream);
        Admin admin = context.client().getAdmin();
        changeExistence(context, true, () -> admin.createStream(name));
        context.tryOperation(() -> operation.accept(context));
        changeExistence(context, false, () -> admin.deleteStream(name));
    }

    private static void changeExistence(ClientContext context, boolean shouldExist, Runnable change) {
        if (!context.tryOperation(change)) {
            context.retryOperation(() -> {
                if (isListed(context) != shouldExist) {
                    change.run();
                }
            });
        }
        context.retryOperation(() -> context.history()
                .recordObservation(
                        Promise.METADATA,
                        "stream=%s is listed at %s".formatted(context.getStreamName(), Instant.now()),
                        shouldExist,
                        isListed(context)));
    }

    private static boolean isListed(ClientContext context) {
        return context.client().getAdmin().listStreams().stream()
                .anyMatch(stream -> stream.name().equals(context.getStreamName()));
    }

    /** Records the totals of a stream that has no writer, has been flushed, and has been read to its end. */
    static void recordTotals(ClientContext context) {
        var description = context.client().getAdmin().describeStream(context.getStreamName());
        context.history()
                .recordObservation(
                        Promise.METADATA,
                        "untieredBytes of stream=" + context.getStreamName(),
                        0L,
                        description.untieredBytes());
        if (!context.stream().canExpire()) { // An unacknowledged event can expire before any reader confirms it.
            context.history()
                    .recordObservation(
                            Promise.METADATA,
                            "eventCount of stream=" + context.getStreamName(),
                            context.stream().getConfirmedCount(),
                            description.eventCount());
        }
    }

    /** Waits until retention has moved the start time as far as it may now, and records that and the expiry time. It needs running writers. */
    static void awaitRetention(ClientContext context) {
        long requestMicros = RunClock.getMicros();
        long beforeMicros = context.stream().getRetention().getMaxStartMicros(requestMicros);
        while (context.client().getAdmin().getLayout(context.getStreamName()).startTimeMicros() < beforeMicros) {
            RunClock.sleepMillis(500);
        }
        context.stream().recordStartAdvance(beforeMicros, RunClock.getIntervalSince(requestMicros));
        Admin admin = context.client().getAdmin();
        // A later time would let the cluster's own answer excuse an early expiry.
        long expiryMicros =
                Math.min(beforeMicros, admin.getLayout(context.getStreamName()).expiryTimeMicros());
        if (expiryMicros != Long.MIN_VALUE) {
            // This expires nothing more, and returns once the containers have applied expiryMicros.
            admin.truncateStream(context.getStreamName(), RunClock.toInstant(expiryMicros));
            context.stream().recordTruncation(expiryMicros, RunClock.getIntervalSince(requestMicros));
        }
    }
}
