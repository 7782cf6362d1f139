package io.tierstream.controller.retention;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.RetentionMessage.FoundLineageMark;
import io.tierstream.protocol.message.RetentionMessage.LineageMarkChecked;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.rpc.LineageMarkSearch;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies the start times that {@link RetentionManager} has decided, for one leadership. Confined to its event loop.
 *
 * <p>A limit first raises only the time at which new readers begin. The earlier events expire after a grace period, so a start
 * that a client has received stays usable for that long. A new leader starts the period again.
 */
public final class StartAdvancer {
    /** That of a topic's expired ends, and of a stream's truncation time. */
    private static final int RETENTION_FIELDS_FEATURE_LEVEL = 5;

    private static final long MARK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** For the check of a mark before a requested truncation, which does not wait for the object store. */
    private static final long REQUEST_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long BACKGROUND_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** After this, a truncation that still waits for the scan of the groups reports that before the client repeats it. */
    private static final long SCAN_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long MAX_UNREPORTED_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final EventLoop loop;
    private final long gracePeriodNanos;
    private final ContainerClient containers;
    private final Proposer proposer;
    private final GroupScanner scanner;
    private final Map<Long, PendingExpiry> expiriesByStream = new HashMap<>();
    private final Map<Long, DueExpiry> dueExpiriesByStream = new HashMap<>();
    private final Map<ExpiryKey, Attempt> runningExpiries = new HashMap<>();
    private boolean closed;

    /** The events before {@code timeMicros} may expire from {@code dueNanos} on. */
    private record PendingExpiry(long timeMicros, long dueNanos) {}

    /** An expiry that is repeated until it succeeds. Its stream has had one since {@code sinceNanos}. */
    private record DueExpiry(long timeMicros, long sinceNanos, ProblemRegistry.Reporter problem) {}

    private record ExpiryKey(long streamId, long timeMicros) {}

    /** {@code groupName} is that of the last group whose scan has begun, or null. */
    private record Attempt(CompletableFuture<Message> result, AtomicReference<String> groupName) {
        String describeWait(StreamState stream) {
            String name = groupName.get();
            return "the expiry in stream='%s' first reads the unprocessed events of its filtered groups and the last records of its prefix topics, which needs their containers and the object store%s"
                    .formatted(
                            stream.getInfo().name(),
                            name == null
                                    ? ""
                                    : "; it is reading those of group='%s', unless you reset or delete that group"
                                            .formatted(name));
        }
    }

    public StartAdvancer(
            EventLoop loop, Duration gracePeriod, ContainerClient containers, Proposer proposer, GroupScanner scanner) {
        this.loop = loop;
        this.gracePeriodNanos = gracePeriod.toNanos();
        this.containers = containers;
        this.proposer = proposer;
        this.scanner = scanner;
    }

    /** Expires the events before {@code timeMicros} without a grace period. If that is slow, new readers skip them meanwhile. */
    void truncateStream(StreamState stream, long timeMicros, Consumer<Message> callback) {
        var result = new CompletableFuture<Message>();
        var _ = result.thenAccept(callback);
        Attempt attempt = expireEvents(stream, timeMicros, REQUEST_CHECK_TIMEOUT_NANOS);
        Timer timer = loop.schedule(SCAN_REPORT_DELAY_NANOS, () -> {
            if (!closed) {
                proposer.submitCommand(
                        new Command.RaiseStartTime(
                                stream.getInfo().streamId(), timeMicros, null, supportsRetentionFields()),
                        _ -> {});
                addDueExpiry(stream, timeMicros);
            }
            result.complete(new Failure(ErrorCode.UNAVAILABLE, attempt.describeWait(stream)));
        });
        var _ = attempt.result.thenAccept(outcome -> {
            timer.cancel();
            result.complete(outcome);
        });
    }

    /** {@code configVersion} is that of the settings from which {@code timeMicros} follows. */
    void raiseStartTime(StreamState stream, long timeMicros, long configVersion, Consumer<Message> callback) {
        proposer.submitCommand(
                new Command.RaiseStartTime(stream.getInfo().streamId(), timeMicros, configVersion), callback);
    }

    /** Called periodically for every stream. A stream has one grace period at a time, for its start time at the beginning of it. */
    void expireAfterGracePeriod(StreamState stream) {
        long streamId = stream.getInfo().streamId();
        long expiryMicros = stream.getStart().timeMicros();
        PendingExpiry pending = expiriesByStream.get(streamId);
        if (stream.getStartMicros() <= expiryMicros) {
            expiriesByStream.remove(streamId);
        } else if (pending == null || pending.timeMicros <= expiryMicros) {
            expiriesByStream.put(
                    streamId, new PendingExpiry(stream.getStartMicros(), loop.getNanos() + gracePeriodNanos));
        } else if (loop.getNanos() - pending.dueNanos >= 0) {
            addDueExpiry(stream, pending.timeMicros);
        }
        continueDueExpiry(stream);
    }

    void forgetStreams(Predicate<Long> isDeleted) {
        expiriesByStream.keySet().removeIf(isDeleted);
        List.copyOf(dueExpiriesByStream.keySet()).stream().filter(isDeleted).forEach(this::removeDueExpiry);
    }

    void close() {
        closed = true;
        dueExpiriesByStream.values().forEach(due -> due.problem.clearProblem());
    }

    private void addDueExpiry(StreamState stream, long timeMicros) {
        dueExpiriesByStream.compute(
                stream.getInfo().streamId(),
                (_, due) -> due == null
                        ? new DueExpiry(
                                timeMicros,
                                loop.getNanos(),
                                loop.getProblemRegistry().createReporter(ProblemCode.RETENTION_DELAYED))
                        : new DueExpiry(Math.max(due.timeMicros, timeMicros), due.sinceNanos, due.problem));
    }

    private void continueDueExpiry(StreamState stream) {
        DueExpiry due = dueExpiriesByStream.get(stream.getInfo().streamId());
        if (due == null || due.timeMicros <= stream.getStart().timeMicros()) {
            removeDueExpiry(stream.getInfo().streamId());
            return;
        }
        Attempt attempt = expireEvents(stream, due.timeMicros, BACKGROUND_CHECK_TIMEOUT_NANOS);
        if (loop.getNanos() - due.sinceNanos > MAX_UNREPORTED_DELAY_NANOS) {
            due.problem.raiseProblem(attempt.describeWait(stream));
        }
    }

    private void removeDueExpiry(long streamId) {
        DueExpiry due = dueExpiriesByStream.remove(streamId);
        if (due != null) {
            due.problem.clearProblem();
        }
    }

    /** The result is that of the command that expires the events, or a retryable failure. A repeat joins the running attempt. */
    private Attempt expireEvents(StreamState stream, long timeMicros, long checkTimeoutNanos) {
        var key = new ExpiryKey(stream.getInfo().streamId(), timeMicros);
        var result = new CompletableFuture<Message>();
        var attempt = new Attempt(result, new AtomicReference<>());
        Attempt running = runningExpiries.putIfAbsent(key, attempt);
        if (running != null) {
            return running;
        }
        var _ = result.thenRun(() -> runningExpiries.remove(key));
        CompletableFuture<Command.AdvanceStart> preparation = timeMicros
                        <= stream.getStart().timeMicros()
                ? CompletableFuture.completedFuture(new Command.AdvanceStart(key.streamId, timeMicros, null, null))
                : scanner.scanGroups(stream.getLayout(true), timeMicros, attempt.groupName::set)
                        .thenCombine(findMark(stream, timeMicros, checkTimeoutNanos), (_, mark) -> mark)
                        .thenComposeAsync(
                                mark -> {
                                    attempt.groupName.set(null);
                                    return scanPrefixTopics(stream, timeMicros)
                                            .thenApply(ends -> new Command.AdvanceStart(
                                                    key.streamId, timeMicros, mark.orElse(null), null, ends));
                                },
                                loop);
        var _ = preparation.whenCompleteAsync(
                (command, error) -> {
                    if (closed || error != null) {
                        result.complete(new Failure(
                                ErrorCode.UNAVAILABLE,
                                "the filtered groups and prefix topics of stream='%s' were not scanned: %s"
                                        .formatted(
                                                stream.getInfo().name(),
                                                error == null ? "the leader has changed" : error.getMessage())));
                    } else {
                        proposer.submitCommand(command, result::complete);
                    }
                },
                loop);
        return attempt;
    }

    private boolean supportsRetentionFields() {
        return proposer.getFeatureLevel() >= RETENTION_FIELDS_FEATURE_LEVEL;
    }

    /** The scan is repeated if the stream has got another prefix topic or other partitions meanwhile. */
    private CompletableFuture<List<Topic.ExpiredEnd>> scanPrefixTopics(StreamState stream, long timeMicros) {
        Topic topic = stream.getInfo().getTopic();
        if (closed || topic.prefixTopics().isEmpty() || !supportsRetentionFields()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Layout latest = stream.getLayout(false);
        if (latest.segments().isEmpty()) { // The stream has been deleted, so the command is refused.
            return CompletableFuture.completedFuture(List.of());
        }
        return scanner.scanPrefixTopics(stream.getLayout(true), latest, timeMicros)
                .thenComposeAsync(
                        ends -> {
                            Topic current = stream.getInfo().getTopic();
                            return current.prefixTopics().equals(topic.prefixTopics())
                                            && current.numberings().equals(topic.numberings())
                                    ? CompletableFuture.completedFuture(ends)
                                    : scanPrefixTopics(stream, timeMicros);
                        },
                        loop);
    }

    /** Finds the latest mark at or before {@code timeMicros}. Without one, new readers only pass more segments without events. */
    private CompletableFuture<Optional<LineageMark>> findMark(
            StreamState stream, long timeMicros, long checkTimeoutNanos) {
        if (!stream.hasLineageMarks()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // A mark with segments that the stream has not had by now could skip one that is created during its check.
        long maxLimit = new LineageMark(0, stream.getLayout(false).segments()).getSegmentIdLimit();
        return new LineageMarkSearch(
                        stream.getLayout(true),
                        false,
                        (id, request) -> callContainer(id, request, MARK_TIMEOUT_NANOS, FoundLineageMark.class),
                        (id, request) -> callContainer(id, request, checkTimeoutNanos, LineageMarkChecked.class))
                .findMark(timeMicros)
                .exceptionally(_ -> Optional.empty())
                .thenApply(found -> found.filter(mark -> mark.getSegmentIdLimit() <= maxLimit));
    }

    private <T extends Message> CompletableFuture<T> callContainer(
            int containerId, Message request, long timeoutNanos, Class<T> resultType) {
        var response = new CompletableFuture<Message>();
        containers.sendRequest(containerId, request, timeoutNanos, response::complete);
        return response.thenApply(result -> {
            if (result instanceof Failure failure) {
                throw new TierstreamException(failure.code(), failure.message());
            }
            return resultType.cast(result);
        });
    }
}
