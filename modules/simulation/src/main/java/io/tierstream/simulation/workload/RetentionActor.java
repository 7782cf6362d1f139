package io.tierstream.simulation.workload;

import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.swarm.Coverage;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates a stream, perhaps with retention; appends, scales, flushes, reads and truncates it beside a slow follower; deletes
 * it, and starts again under the same name. When the faults have healed it deletes the last one.
 */
final class RetentionActor implements Actor {
    private static final String STREAM_NAME = "expiring";

    private enum Operation {
        CREATE,
        APPEND,
        SCALE,
        FLUSH,
        READ,
        TRUNCATE,
        DELETE
    }

    private static final List<Operation> OPERATIONS = List.of(
            Operation.APPEND,
            Operation.APPEND,
            Operation.SCALE,
            Operation.FLUSH,
            Operation.READ,
            Operation.READ,
            Operation.TRUNCATE);

    private final Choices choices;
    private final Coverage coverage;
    private final BooleanSupplier running;
    private final List<Long> deletedStreamIds = new ArrayList<>();
    private @Nullable ExpiringStream stream;
    private @Nullable StreamWriter writer;
    private @Nullable ExpiringRead follower;
    private Operation operation = Operation.CREATE;
    private boolean finished;

    RetentionActor(Choices choices, Coverage coverage, BooleanSupplier running) {
        this.choices = choices;
        this.coverage = coverage;
        this.running = running;
    }

    List<Long> getDeletedStreamIds() {
        return deletedStreamIds;
    }

    @Override
    public void start(ClientProcess client) {
        writer = null;
        follower = null;
        if (!finished) {
            runNextOperation(client);
        }
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "%s of stream=%s".formatted(operation, STREAM_NAME);
    }

    private void runNextOperation(ClientProcess client) {
        ExpiringStream current = stream;
        if (current == null) {
            operation = Operation.CREATE;
        } else if (current.deletionRequested || !running.getAsBoolean() || choices.chooseBoolean(0.03)) {
            operation = Operation.DELETE;
        } else {
            operation = choices.chooseOne(OPERATIONS);
        }
        CompletableFuture<?> result = current == null ? createStream(client) : startOperation(client, current);
        client.handleOutcome(
                result,
                _ -> {
                    coverage.incrementCounter("retention." + operation);
                    scheduleNextOperation(client);
                },
                error -> {
                    if (current != null) {
                        current.checkError(operation.name(), error);
                    } else if (!error.isRetryable()) {
                        throw new Violation(Violation.Kind.UNEXPECTED_ERROR, this + " failed: " + error);
                    }
                    scheduleNextOperation(client);
                });
    }

    private void scheduleNextOperation(ClientProcess client) {
        if (!finished) {
            client.loop().schedule(choices.chooseNanos(1, 100), () -> runNextOperation(client));
        }
    }

    private CompletableFuture<Void> createStream(ClientProcess client) {
        StreamConfig config = StreamConfig.DEFAULT.withRetention(
                choices.chooseOne(List.of(0, 0, 300)), choices.chooseOne(List.of(0, 0, 2000)));
        return client.admin()
                .createStream(STREAM_NAME, config, List.of())
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.STREAM_EXISTS)
                        ? client.admin().getLayout(STREAM_NAME)
                        : CompletableFuture.failedFuture(error))
                .thenAccept(layout -> stream = new ExpiringStream(layout.stream()));
    }

    private CompletableFuture<?> startOperation(ClientProcess client, ExpiringStream current) {
        if (operation != Operation.DELETE
                && (follower == null || follower.getCompletion().isDone())) {
            follower = new ExpiringRead(current, client, coverage, true, choices.chooseNanos(1, 500));
        }
        return switch (operation) {
            case APPEND -> appendEvents(client, current);
            case SCALE -> scaleStream(client, choices.chooseInt(1, LineageMark.INTERVAL_EPOCHS));
            case FLUSH -> client.admin().flushStream(STREAM_NAME);
            case READ -> new ExpiringRead(current, client, coverage, false, 0).getCompletion();
            case TRUNCATE -> truncateStream(client, current);
            case CREATE, DELETE -> deleteStream(client, current);
        };
    }

    /** Keeps its writer between calls, so that its segments can expire while it is idle. */
    private CompletableFuture<Void> appendEvents(ClientProcess client, ExpiringStream current) {
        StreamWriter openWriter = writer;
        if (openWriter == null) {
            WriterOptions options =
                    WriterOptions.DEFAULT.withWriterId(STREAM_NAME).withDeliveryTimeout(Duration.ofHours(1));
            return client.writers().openWriter(STREAM_NAME, options).thenCompose(opened -> {
                writer = opened;
                return appendEvents(client, current);
            });
        }
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int count = choices.chooseInt(1, 12); count > 0; count--) {
            int number = current.sentCount++;
            var result = new CompletableFuture<Void>();
            results.add(result);
            byte[] record = EventRecord.encode(
                    ExpiringStream.getKey(number), current.encodeValue(number), EventWriter.NO_EVENT_TIME, List.of());
            openWriter.append(
                    number,
                    record,
                    (_, error) -> {
                        if (error == null) {
                            current.acknowledgedNumbers.add(number);
                            result.complete(null);
                        } else {
                            writer = null;
                            result.completeExceptionally(error);
                        }
                    },
                    0);
        }
        return Futures.collectResults(results).thenRun(() -> {});
    }

    /** Splits or merges at one key in each epoch. The policy may have removed or added a boundary meanwhile. */
    private CompletableFuture<?> scaleStream(ClientProcess client, int epochCount) {
        List<Bytes> boundary =
                List.of(Bytes.wrap(ExpiringStream.getKey(choices.chooseInt(1, ExpiringStream.KEY_COUNT - 1))));
        return client.admin()
                .getLayout(STREAM_NAME)
                .thenCompose(layout -> layout.segments().stream()
                                .anyMatch(segment ->
                                        boundary.contains(segment.range().start()))
                        ? client.admin().scaleStream(STREAM_NAME, List.of(), boundary)
                        : client.admin().scaleStream(STREAM_NAME, boundary, List.of()))
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.INVALID_ARGUMENT)
                        ? client.admin().getLayout(STREAM_NAME)
                        : CompletableFuture.failedFuture(error))
                .thenCompose(_ ->
                        epochCount > 1 ? scaleStream(client, epochCount - 1) : CompletableFuture.completedFuture(null));
    }

    /** A store with a fast clock can have stamped a time that the cluster regards as future, and refuses. */
    private CompletableFuture<Void> truncateStream(ClientProcess client, ExpiringStream current) {
        List<Long> times = List.copyOf(current.appendTimesByNumber.values());
        long timeMicros = times.isEmpty()
                ? 1
                : times.get(choices.chooseInt(times.size() / 2, times.size() - 1)) + choices.chooseInt(0, 1);
        current.requestedStartMicros = Math.max(current.requestedStartMicros, timeMicros);
        return client.admin()
                .truncateStream(STREAM_NAME, Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS))
                .thenRun(() -> current.confirmedStartMicros = Math.max(current.confirmedStartMicros, timeMicros))
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.INVALID_ARGUMENT)
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(error));
    }

    /** Afterwards the follower must fail, and the writer must be refused. */
    private CompletableFuture<Void> deleteStream(ClientProcess client, ExpiringStream current) {
        current.deletionRequested = true;
        return client.cluster()
                .callController(new DeleteStream(STREAM_NAME, current.info.streamId()), Success.class)
                .thenCompose(_ -> follower == null ? CompletableFuture.completedFuture(null) : follower.getCompletion())
                .thenCompose(_ -> writer == null
                        ? CompletableFuture.completedFuture(true)
                        : appendEvents(client, current)
                                .handle((_, error) ->
                                        error != null && Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)))
                .thenAccept(refused -> {
                    if (!refused) {
                        throw new TierstreamException(
                                ErrorCode.INTERNAL, "an append after the deletion was not refused");
                    }
                    deletedStreamIds.add(current.info.streamId());
                    stream = null;
                    finished = !running.getAsBoolean();
                });
    }
}
