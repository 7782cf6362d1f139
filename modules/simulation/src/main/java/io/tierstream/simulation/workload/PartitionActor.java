package io.tierstream.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionWriter;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.history.Violation.Kind;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uses a stream of one partition as Kafka's listeners do. Two producers pipeline batches, and send each attempt through
 * any of several writers, while the partition moves and a counter in a table advances. At the end it reads the partition
 * and checks every sequence and every acknowledged offset.
 */
final class PartitionActor implements Actor {
    private static final String NAME = "partitioned";
    private static final int PRODUCER_COUNT = 2;
    private static final int MAX_UNACKNOWLEDGED_COUNT = 5;

    /** Supplies the phase, the choices and the coverage. */
    private final TestStream context;

    private final List<List<Batch>> batchesByProducer =
            Stream.<List<Batch>>generate(ArrayList::new).limit(PRODUCER_COUNT).toList();
    private @Nullable StreamReader reader;
    private int acknowledgedCounter;
    private boolean finished;

    private static final class Batch {
        final int producer;
        final int firstSequence;
        final int eventCount;

        @Nullable
        Long offset;

        Batch(int producer, int firstSequence, int eventCount) {
            this.producer = producer;
            this.firstSequence = firstSequence;
            this.eventCount = eventCount;
        }

        Stream<String> streamValues() {
            return IntStream.range(firstSequence, firstSequence + eventCount)
                    .mapToObj(sequence -> producer + "/" + sequence);
        }
    }

    PartitionActor(TestStream context) {
        this.context = context;
    }

    @Override
    public void start(ClientProcess client) {
        reader = null;
        if (finished) {
            return;
        }
        CompletableFuture<Layout> creation = client.admin()
                .createStream(NAME, StreamConfig.DEFAULT.withPartitions(1), List.of())
                .exceptionallyCompose(_ -> client.cluster().fetchLayout(NAME, true));
        client.handleOutcome(
                creation,
                layout -> {
                    List<PartitionWriter> writers = Stream.generate(
                                    () -> new PartitionClient(client.cluster(), new LayoutCache(client.cluster()))
                                            .createWriter(layout, 0))
                            .limit(3)
                            .toList();
                    batchesByProducer.forEach(batches ->
                            selectUnacknowledged(batches).forEach(batch -> sendBatch(client, writers, batch)));
                    produceBatches(client, writers);
                    moveAndCount(client);
                },
                _ -> scheduleTask(client, () -> start(client)));
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }

    @Override
    public String toString() {
        return "the producers of stream=" + NAME;
    }

    private void produceBatches(ClientProcess client, List<PartitionWriter> writers) {
        if (context.phase == TestStream.Phase.RUNNING) {
            int producer = context.choices.chooseInt(0, PRODUCER_COUNT - 1);
            List<Batch> batches = batchesByProducer.get(producer);
            if (selectUnacknowledged(batches).size() < MAX_UNACKNOWLEDGED_COUNT) {
                int sequence = batches.isEmpty() ? 0 : batches.getLast().firstSequence + batches.getLast().eventCount;
                batches.add(new Batch(producer, sequence, context.choices.chooseMagnitude(1, 10)));
                sendBatch(client, writers, batches.getLast());
            }
        } else if (batchesByProducer.stream()
                .allMatch(batches -> selectUnacknowledged(batches).isEmpty())) {
            readPartition(client);
            return;
        }
        scheduleTask(client, () -> produceBatches(client, writers));
    }

    private void sendBatch(ClientProcess client, List<PartitionWriter> writers, Batch batch) {
        boolean oldest = selectUnacknowledged(batchesByProducer.get(batch.producer)).stream()
                .allMatch(other -> other.firstSequence >= batch.firstSequence);
        var records = new ByteArrayOutputStream();
        batch.streamValues()
                .forEach(value -> records.writeBytes(
                        EventRecord.encode(null, value.getBytes(UTF_8), EventRecord.NO_EVENT_TIME, List.of())));
        var session = new WriterSession(PartitionMessage.WRITER_ID_PREFIX + batch.producer, 0, false);
        client.handleOutcome(
                context.choices
                        .chooseOne(writers)
                        .append(
                                session,
                                batch.firstSequence,
                                false,
                                0,
                                Bytes.wrap(records.toByteArray()),
                                null,
                                () -> false),
                offset -> {
                    if (context.choices.chooseBoolean(0.1)) {
                        reuseSequences(client, writers, session, batch);
                        sendBatch(client, writers, batch); // The response was lost.
                    } else {
                        batch.offset = offset;
                        context.coverage.incrementCounter(
                                offset < 0 ? "partition.unknownOffsets" : "partition.offsets");
                    }
                },
                error -> {
                    if (!error.isRetryable() || (oldest && error.getCode() == ErrorCode.OUT_OF_ORDER)) {
                        throw context.createViolation("a partition append", error);
                    }
                    scheduleTask(client, () -> sendBatch(client, writers, batch));
                });
    }

    /** Sends other events with the sequences of a stored batch, as a producer does that has rewound after an error. */
    private void reuseSequences(
            ClientProcess client, List<PartitionWriter> writers, WriterSession session, Batch batch) {
        Bytes records =
                Bytes.wrap(EventRecord.encode(null, "rewound".getBytes(UTF_8), EventRecord.NO_EVENT_TIME, List.of()));
        client.handleOutcome(
                context.choices
                        .chooseOne(writers)
                        .append(session, batch.firstSequence, false, 0, records, null, () -> false),
                _ -> {
                    throw new Violation(
                            Kind.LOST_EVENT,
                            "other events with the stored sequence=%d/%d were acknowledged"
                                    .formatted(batch.producer, batch.firstSequence));
                },
                error -> context.coverage.incrementCounter("partition.rewind." + error.getCode()));
    }

    private void moveAndCount(ClientProcess client) {
        if (context.phase != TestStream.Phase.RUNNING) {
            return;
        }
        int minCounter = acknowledgedCounter;
        CompletableFuture<Integer> increment = TableHandle.fetchTable(client.cluster(), 0, NAME)
                .thenCompose(table -> {
                    int counter = table.entries().isEmpty()
                            ? 0
                            : Integer.parseInt(
                                    String.valueOf(table.entries().getFirst().value()));
                    return new TableHandle(client.cluster(), 0, NAME, table.version(), Duration.ofDays(1))
                            .updateEntries(
                                    List.of(new TableEntry("counter", Bytes.ofUtf8(String.valueOf(counter + 1)))))
                            .thenApply(_ -> counter + 1);
                });
        client.handleOutcome(
                increment,
                counter -> {
                    if (counter <= minCounter) {
                        throw new Violation(
                                Kind.LOST_EVENT,
                                "a table's counter=%d follows the acknowledged %d".formatted(counter, minCounter));
                    }
                    acknowledgedCounter = counter;
                },
                error -> context.coverage.incrementCounter("table." + error.getCode()));
        Runnable repeat =
                () -> client.loop().schedule(context.choices.chooseNanos(100, 2000), () -> moveAndCount(client));
        client.handleOutcome(client.admin().movePartitions(NAME, List.of(0)), _ -> repeat.run(), error -> {
            context.checkError("a move", error, true);
            repeat.run();
        });
    }

    private void readPartition(ClientProcess client) {
        List<String> values = new ArrayList<>();
        Consumer<TierstreamException> retry = error -> {
            context.checkError("the read of a partition", error, true);
            readPartition(client);
        };
        var listener = new StreamReader.Listener() {
            @Override
            public void onEvents(EventBatch batch) {
                batch.events().forEach(event -> values.add(new String(requireNonNull(event.value()), UTF_8)));
                batch.releaseAction().run();
            }

            @Override
            public void onEnd() {
                checkValues(values);
                finished = true;
            }

            @Override
            public void onFailure(TierstreamException error) {
                retry.accept(error);
            }
        };
        client.handleOutcome(
                client.admin()
                        .flushStream(NAME)
                        .thenCompose(_ -> StreamReader.open(
                                client.cluster(), client.loop(), NAME, ReaderOptions.DEFAULT, listener)),
                opened -> reader = opened,
                retry);
    }

    private void checkValues(List<String> values) {
        for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
            String prefix = producer + "/";
            List<Batch> batches = batchesByProducer.get(producer);
            if (!values.stream()
                    .filter(value -> value.startsWith(prefix))
                    .toList()
                    .equals(batches.stream().flatMap(Batch::streamValues).toList())) {
                throw new Violation(Kind.WRONG_ORDER, "the partition holds %s".formatted(values));
            }
            for (Batch batch : batches) {
                int index =
                        Collections.indexOfSubList(values, batch.streamValues().toList());
                long offset = requireNonNull(batch.offset);
                if (index < 0 || (offset != index && offset != PartitionResult.UNKNOWN_OFFSET)) {
                    throw new Violation(
                            Kind.UNSTABLE_POSITION,
                            "sequence=%s%d was acknowledged at offset=%d, and read at %d"
                                    .formatted(prefix, batch.firstSequence, offset, index));
                }
            }
        }
    }

    private static List<Batch> selectUnacknowledged(List<Batch> batches) {
        return batches.stream().dropWhile(batch -> batch.offset != null).toList();
    }

    private void scheduleTask(ClientProcess client, Runnable task) {
        client.loop().schedule(context.choices.chooseNanos(1, 200), task);
    }
}
