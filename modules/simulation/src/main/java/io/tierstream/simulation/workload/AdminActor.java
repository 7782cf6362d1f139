package io.tierstream.simulation.workload;

import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.admin.StreamChange;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.TestStream.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Creates the stream, and then splits, merges, flushes and reconfigures it, one operation at a time. */
final class AdminActor implements Actor {
    private enum Operation {
        CREATE,
        SPLIT,
        MERGE,
        SPLIT_AND_MERGE,
        FLUSH,
        UPDATE,
        PARTITION
    }

    private final TestStream stream;
    private final Choices choices;
    private final List<Operation> operations;
    private final int maxIntervalMillis;
    private Operation operation = Operation.CREATE;
    private int partitionChangeCount;
    private boolean finished;

    AdminActor(TestStream stream) {
        this.stream = stream;
        this.choices = stream.choices;
        this.operations = choices.chooseSubset(
                List.of(Operation.SPLIT, Operation.MERGE, Operation.SPLIT_AND_MERGE, Operation.FLUSH, Operation.UPDATE),
                0.7);
        this.partitionChangeCount = choices.chooseOne(List.of(0, 0, 0, 2));
        this.maxIntervalMillis = choices.chooseMagnitude(200, 3000);
    }

    @Override
    public void start(ClientProcess client) {
        finished = stream.created && (stream.phase != Phase.RUNNING || operations.isEmpty());
        if (finished) {
            return;
        }
        operation = stream.created ? choices.chooseOne(operations) : Operation.CREATE;
        if (stream.created && partitionChangeCount > 0 && choices.chooseBoolean(0.3)) {
            partitionChangeCount--;
            operation = Operation.PARTITION;
        }
        stream.manualScaleCount += operation == Operation.SPLIT || isMerging() ? 1 : 0;
        switch (operation) {
            case CREATE ->
                awaitResult(
                        client,
                        client.admin().createStream(stream.name, stream.config, chooseSplitKeys(0.1), chooseTopic()),
                        _ -> stream.created = true);
            case SPLIT ->
                awaitResult(client, client.admin().scaleStream(stream.name, chooseSplitKeys(0.1), List.of()), _ -> {});
            case MERGE, SPLIT_AND_MERGE ->
                awaitResult(
                        client,
                        client.admin().getLayout(stream.name).thenCompose(layout -> mergeSegments(client, layout)),
                        _ -> {});
            case PARTITION -> {
                stream.topicDense = false;
                TopicOptions topic = chooseTopic();
                awaitResult(
                        client,
                        client.admin()
                                .updateStream(
                                        stream.name, layout -> new StreamChange(keepPartitionCount(topic, layout))),
                        _ -> {});
            }
            case FLUSH -> flushStream(client);
            case UPDATE -> {
                var update = new StreamUpdate(
                        (long) choices.chooseMagnitude(4000, 200_000),
                        null,
                        choices.chooseOne(List.of(Priority.values())));
                awaitResult(client, client.admin().updateStream(stream.name, update), _ -> {});
            }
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
        return "%s of stream=%s".formatted(operation, stream.name);
    }

    private boolean isMerging() {
        return operation == Operation.MERGE || operation == Operation.SPLIT_AND_MERGE;
    }

    private TopicOptions chooseTopic() {
        return stream.config.routing() == Routing.HASHED
                ? TopicOptions.ofPartitionCount(choices.chooseInt(1, 3))
                : TopicOptions.ofBoundaries(chooseSplitKeys(0.05));
    }

    /** A topic never gets fewer partitions, so a choice of fewer adds to the present ones. */
    private static TopicOptions keepPartitionCount(TopicOptions chosen, Layout layout) {
        List<Bytes> boundaries = layout.stream().getTopic().boundaries();
        if (!chosen.hasPartitions()
                || chosen.computeBoundaries(layout.stream().config().routing()).size() >= boundaries.size()) {
            return chosen;
        }
        return chosen.partitionCount() > 0
                ? TopicOptions.ofPartitionCount(boundaries.size() + 1 + chosen.partitionCount())
                : TopicOptions.ofBoundaries(Stream.concat(boundaries.stream(), chosen.boundaryKeys().stream())
                        .toList());
    }

    private List<Bytes> chooseSplitKeys(double probability) {
        List<Bytes> keys = choices.chooseSubset(stream.keys, probability);
        return (keys.isEmpty() && stream.created ? List.of(choices.chooseOne(stream.keys)) : keys)
                .stream().filter(key -> key.getLength() > 0).toList();
    }

    /** Sends the request itself, because a boundary that the scaling policy chose need not be the image of a key. */
    private CompletableFuture<Layout> mergeSegments(ClientProcess client, Layout layout) {
        List<Bytes> boundaries = layout.segments().stream()
                .skip(1)
                .map(segment -> segment.range().start())
                .toList();
        List<Bytes> mergeBoundaries = choices.chooseSubset(boundaries, 0.6);
        if (mergeBoundaries.isEmpty()) {
            return CompletableFuture.completedFuture(layout);
        }
        List<Bytes> splitBoundaries = (operation == Operation.MERGE ? List.<Bytes>of() : chooseSplitKeys(0.1))
                .stream()
                        .map(key -> stream.config.routing().getRoutingBytes(key.getArray()))
                        .filter(boundary -> !boundaries.contains(boundary))
                        .sorted()
                        .toList();
        stream.topicDense &= mergeBoundaries.stream().noneMatch(layout.stream().getTopic()::hasBoundary);
        var request = new ScaleStream(
                choices.getRandom().nextLong(),
                stream.name,
                layout.stream().streamId(),
                splitBoundaries,
                mergeBoundaries);
        return client.cluster().callController(request, Layout.class);
    }

    private void flushStream(ClientProcess client) {
        long acknowledgedBytes = stream.acknowledgedBytes;
        CompletableFuture<StreamDescription> totals = client.admin()
                .flushStream(stream.name)
                .thenCompose(_ -> client.admin().describeStream(stream.name));
        awaitResult(client, totals, description -> {
            if (description.appendedBytes() - description.untieredBytes() < acknowledgedBytes) {
                throw new Violation(
                        Violation.Kind.WRONG_ACCOUNTING,
                        "%d bytes were acknowledged before a flush, and afterwards: %s"
                                .formatted(acknowledgedBytes, description));
            }
        });
    }

    private <T> void awaitResult(ClientProcess client, CompletableFuture<T> future, Consumer<T> consumer) {
        client.handleOutcome(
                future,
                result -> {
                    stream.coverage.incrementCounter("admin." + operation);
                    consumer.accept(result);
                    scheduleNextOperation(client);
                },
                error -> {
                    if (operation == Operation.CREATE && error.getCode() == ErrorCode.STREAM_EXISTS) {
                        stream.created = true;
                    } else if (isMerging() && error.getCode() == ErrorCode.INVALID_ARGUMENT) {
                        stream.coverage.incrementCounter("admin.boundaryAlreadyRemoved");
                    } else {
                        stream.checkError(toString(), error, true);
                    }
                    scheduleNextOperation(client);
                });
    }

    private void scheduleNextOperation(ClientProcess client) {
        long delayNanos = stream.phase == Phase.RUNNING ? choices.chooseNanos(10, maxIntervalMillis) : 0;
        client.loop().schedule(delayNanos, () -> start(client));
    }
}
