package io.tierstream.simulation.workload;

import io.tierstream.client.Event;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.client.topic.EventLeases;
import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.PartitionMerger;
import io.tierstream.client.topic.RangePartition;
import io.tierstream.client.topic.RankCut;
import io.tierstream.client.topic.SegmentFeed;
import io.tierstream.client.topic.TimestampScan;
import io.tierstream.client.topic.TopicClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Topic;
import io.tierstream.simulation.history.EventContent;
import io.tierstream.simulation.history.TopicRead;
import io.tierstream.simulation.history.TopicRead.Seek;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.TestStream.Phase;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the Kafka partitions of a stream as the listener does for one connection: a few at a time, each from a seeded position, through one
 * feed with a small budget. At the end, a reader from the start must receive every acknowledged event of its partition.
 */
final class TopicActor implements Actor {
    private final TestStream stream;
    private final Choices choices;
    private final long mergeBudgetBytes;
    private final int maxReaderCount;
    private final Deque<Reader> readers = new ArrayDeque<>();
    private @Nullable Reader lastReader;
    private boolean closed;

    /** The state of the present process. */
    private record Clients(ClientProcess process, TopicClient topics, SegmentFeed feed) {}

    TopicActor(TestStream stream) {
        this.stream = stream;
        this.choices = stream.choices;
        this.mergeBudgetBytes = choices.chooseMagnitude(2 << 10, 1 << 20);
        this.maxReaderCount = choices.chooseInt(1, 4);
    }

    @Override
    public void start(ClientProcess client) {
        readers.clear();
        lastReader = null;
        Executor workers = client.process().getWorkers();
        var partitions = new PartitionClient(client.cluster(), new LayoutCache(client.cluster()));
        openReadersPeriodically(new Clients(
                client,
                new TopicClient(client.cluster(), partitions, () -> workers, new MergeBudget(mergeBudgetBytes)),
                new SegmentFeed(client.cluster(), _ -> workers)));
    }

    /** With wrong clocks, an event can have an append time that the other stores reach only days later. */
    @Override
    public boolean isFinished() {
        return stream.phase != Phase.FINISHING_READS
                || stream.wrongClocks
                || (lastReader != null && lastReader.read.hasReadAllAcknowledgedEvents());
    }

    @Override
    public void close() {
        closed = true;
        readers.forEach(Reader::close);
    }

    @Override
    public String toString() {
        return lastReader == null ? "the topic of " + stream.name : lastReader.read.toString();
    }

    private void openReadersPeriodically(Clients clients) {
        if (closed) {
            return;
        }
        boolean last = stream.phase != Phase.RUNNING;
        Runnable next = () ->
                clients.process.loop().schedule(choices.chooseNanos(30, 500), () -> openReadersPeriodically(clients));
        if (!stream.created || (last && lastReader != null && !lastReader.closed)) {
            next.run();
            return;
        }
        clients.process.handleOutcome(
                clients.process.admin().getLayout(stream.name),
                layout -> {
                    if (!closed) {
                        Reader reader = openReader(
                                clients, layout, last ? Seek.START : choices.chooseOne(List.of(Seek.values())));
                        lastReader = last ? reader : null;
                    }
                    next.run();
                },
                error -> {
                    stream.checkError("getLayout", error, true);
                    next.run();
                });
    }

    private Reader openReader(Clients clients, Layout layout, Seek chosenSeek) {
        if (readers.size() == maxReaderCount) {
            readers.remove().close();
        }
        Topic topic = layout.stream().getTopic();
        int index = topic.findPartition(stream.config
                .routing()
                .getRoutingBytes(choices.chooseOne(stream.keys).getArray()));
        List<Long> offsets = stream.history.collectTopicOffsets(topic, index);
        List<Long> times = stream.appendTimesMicros;
        Seek seek = (chosenSeek == Seek.OFFSET && offsets.isEmpty()) || times.isEmpty() ? Seek.START : chosenSeek;
        long argument = switch (seek) {
            case START, END -> 0;
            case OFFSET -> choices.chooseOne(offsets);
            case TIME -> choices.chooseOne(times) + choices.chooseInt(-1, 1);
            case TIMESTAMP ->
                choices.chooseBoolean(0.5)
                        ? choices.chooseOne(times)
                        : EventContent.END_EVENT_TIME_MICROS >> choices.chooseInt(0, 6);
        };
        var partition = new RangePartition(clients.topics, layout, index);
        var reader = new Reader(clients, stream.history.startTopicRead(layout.stream(), index, seek, argument));
        readers.add(reader);
        stream.coverage.incrementCounter("topic.seek." + seek);
        switch (seek) {
            case START -> reader.startAt(partition, partition.findStart(), 0);
            case END -> reader.startAt(partition, partition.findEnd(), 0);
            case TIME -> reader.startAt(partition, partition.findTime(argument), 0);
            case OFFSET ->
                reader.startAt(
                        partition,
                        partition
                                .findOffset(argument, choices.chooseBoolean(0.5))
                                .thenApply(found -> found.orElseThrow(() -> new TierstreamException(
                                        ErrorCode.INVALID_ARGUMENT, "the offset is out of range"))),
                        argument);
            case TIMESTAMP -> reader.awaitMatch(TimestampScan.findEvent(partition, argument));
        }
        return reader;
    }

    private final class Reader implements PartitionListener {
        final Clients clients;
        final TopicRead read;
        final EventLeases leases = new EventLeases();
        final long releaseDelayNanos = choices.chooseBoolean(0.3) ? choices.chooseNanos(5, 100) : 0;
        Runnable closeAction = () -> {};
        int heldCount;
        boolean closed;

        Reader(Clients clients, TopicRead read) {
            this.clients = clients;
            this.read = read;
        }

        void startAt(RangePartition partition, CompletableFuture<RankCut> search, long offset) {
            clients.process.handleOutcome(
                    search,
                    cut -> {
                        if (!closed) {
                            read.recordOpened();
                            closeAction = new PartitionMerger(partition, cut, offset, clients.feed, this)::close;
                            stream.coverage.addToCounter(
                                    "topic.mergedSegments", cut.positions().size() - 1);
                        }
                    },
                    error -> onFailure(error, true));
        }

        void awaitMatch(CompletableFuture<TimestampScan.Match> search) {
            closeAction = () -> search.completeExceptionally(
                    new TierstreamException(ErrorCode.UNAVAILABLE, "the reader has closed"));
            clients.process.handleOutcome(
                    search,
                    found -> {
                        read.recordOpened();
                        Optional.ofNullable(found.event()).ifPresent(event -> read.recordEvent(found.offset(), event));
                    },
                    error -> onFailure(error, true));
        }

        void close() {
            closed = true;
            closeAction.run();
            leases.releaseAll();
            clients.feed.closeIdleReaders();
        }

        @Override
        public EventLeases getLeases() {
            return leases;
        }

        @Override
        public void onEvent(long offset, Event event) {
            read.recordEvent(offset, event);
            stream.coverage.incrementCounter("topic.events");
            heldCount++;
        }

        @Override
        public void onProgress(long nextOffset) {
            clients.process.loop().schedule(releaseDelayNanos, () -> {
                leases.releaseEvents(heldCount);
                heldCount = 0;
            });
        }

        @Override
        public long getBacklogBytes() {
            return heldCount > 0 ? Long.MAX_VALUE : 0;
        }

        @Override
        public void onFailure(TierstreamException error, boolean attributed) {
            if (!closed) {
                stream.checkError(read.toString(), error, true);
                close();
            }
        }
    }
}
