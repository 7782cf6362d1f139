package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.Retention;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The streams of a run, and the clients of each. */
public final class Workload {
    static final int PARTITION_COUNT = 6;

    private static final Logger LOGGER = LoggerFactory.getLogger(Workload.class);
    private static final Duration RETENTION = Duration.ofSeconds(20);
    /** Outlasts every fault, so that a member of the orderly group never fails. */
    private static final ClientOptions CLIENT_OPTIONS = ClientOptions.DEFAULT.withRequestTimeout(Duration.ofMinutes(2));

    private final History history;
    private final Endpoints endpoints;
    private final Random random;
    private final int eventsPerSecond;
    private final Duration progressTimeout;
    private final ClientPool clients;
    private final long startMicros = RunClock.getMicros();
    private final String namePrefix = "check-" + Long.toString(startMicros, Character.MAX_RADIX) + "-";
    /** Writers, bounded reads and administration. */
    private final ClientThreads load;
    /** Readers that must reach the final tail. */
    private final ClientThreads followers;
    /** Waits for retention, which must end before the writers do. */
    private final ClientThreads expiries;

    private final List<ReadHistory> groups = new ArrayList<>();
    private final StreamHistory ordered;
    private final StreamHistory hashed;
    private final StreamHistory partitioned;
    private final StreamHistory truncated;
    private final StreamHistory retained;
    private final StreamHistory sized;
    private Interval flush = new Interval(startMicros, Interval.NEVER);

    /** Creates the streams. Their segment targets are low, so that the load splits and merges them. */
    public Workload(History history, Endpoints endpoints, long seed, int eventsPerSecond, Duration progressTimeout) {
        this.history = history;
        this.endpoints = endpoints;
        this.random = new Random(seed);
        this.eventsPerSecond = eventsPerSecond;
        this.progressTimeout = progressTimeout;
        clients = new ClientPool(endpoints, CLIENT_OPTIONS);
        load = new ClientThreads(history, clients, random);
        followers = new ClientThreads(history, clients, random);
        expiries = new ClientThreads(history, clients, random);
        long targetBytesPerSecond = 15L * eventsPerSecond;
        var config = new StreamConfig(Routing.ORDERED, targetBytesPerSecond, 0, Priority.NORMAL);
        ordered = createStream("ordered", config.withColumns(List.of(SqlClient.INDEX_COLUMN), Storage.ROWS));
        hashed = createStream(
                "hashed" + EventCodec.REGULAR_STREAM_SUFFIX,
                new StreamConfig(Routing.HASHED, targetBytesPerSecond, 0, Priority.HIGH)
                        .withColumns(List.of(), Storage.COLUMNS));
        partitioned = createStream(
                "partitioned" + EventCodec.REGULAR_STREAM_SUFFIX, StreamConfig.DEFAULT.withPartitions(PARTITION_COUNT));
        truncated = createStream(
                "truncated" + EventCodec.REGULAR_STREAM_SUFFIX,
                new StreamConfig(Routing.ORDERED, targetBytesPerSecond, 0, Priority.LOW)
                        .withColumns(List.of(SqlClient.INDEX_COLUMN), Storage.ROWS));
        retained = createStream("retained", config.withRetention(RETENTION.toMillis(), 0));
        sized = createStream(
                "sized", StreamConfig.DEFAULT.withPartitions(PARTITION_COUNT).withRetention(0, 750L * eventsPerSecond));
    }

    private StreamHistory createStream(String suffix, StreamConfig config) {
        TopicOptions topic = switch (config.routing()) {
            case ORDERED ->
                TopicOptions.DEFAULT.withPrefixTopics(List.of(KafkaClients.getPrefixTopic(namePrefix + suffix)));
            case HASHED -> TopicOptions.ofPartitionCount(2);
            case PARTITIONED -> TopicOptions.DEFAULT;
        };
        clients.getAdmin().createStream(namePrefix + suffix, config, List.of(), topic);
        return history.addStream(
                namePrefix + suffix,
                new Retention(Duration.ofMillis(config.retentionMillis()), config.retentionBytes()));
    }

    private List<StreamHistory> getStreams() {
        return List.of(ordered, hashed, partitioned, truncated, retained, sized);
    }

    public void startClients() {
        history.setFinalReadsPending(true);
        startWriters();
        startReaders();
        startGroups();
        Credentials credentials = endpoints.credentials();
        if (credentials != null) {
            load.startLoop(
                    "token",
                    Right.APPEND,
                    hashed,
                    200,
                    context -> TokenClients.useAndRevokeToken(context, clients.getAdmin(), credentials));
        }
        for (StreamHistory stream : List.of(ordered, truncated, retained)) {
            load.startLoop("scale", Right.ADMIN, stream, 700, AdminClients::scaleStream);
        }
        for (StreamHistory stream : List.of(partitioned, sized)) {
            load.startLoop("move", Right.ADMIN, stream, 2_000, AdminClients::movePartition);
        }
        load.startLoop("truncate", Right.ADMIN, truncated, 3_000, AdminClients::truncateStream);
        load.startLoop(
                "delete-records",
                Right.ADMIN,
                truncated,
                5_000,
                context -> KafkaDeletions.deleteRecords(context, endpoints));
        for (StreamHistory stream : List.of(retained, sized)) {
            expiries.startLoop("retention", Right.ADMIN, stream, 2_000, AdminClients::awaitRetention);
        }
        load.startLoop(
                "recreate",
                Right.ADMIN,
                history.addStream(namePrefix + "recreated", Retention.NONE),
                200,
                context -> AdminClients.recreateStream(
                        context, created -> created.runWithNewClient(Workload::appendAndRead)));
        load.startLoop(
                "recreate-http",
                Right.ADMIN,
                history.addStream(namePrefix + "recreated-http", Retention.NONE),
                200,
                context -> AdminClients.recreateStream(
                        context, created -> JavaReaders.readKey(created, HttpClients.sendAnonymousEvent(created))));
    }

    private static void appendAndRead(ClientContext context) {
        try (EventWriter writer = context.client().createWriter(context.getStreamName())) {
            new EventSource(context.stream(), context.random(), 1_000, EventCodec.MetadataKind.FULL)
                    .awaitEvents(50)
                    .forEach(event -> JavaWriters.appendEvent(context, writer, event));
        }
        RunClock.sleepMillis(context.random().nextInt(2_000));
        JavaReaders.readWholeStream(context);
    }

    /** Starts the queries, which need the files of the bucket in {@code objectDirectory}. */
    public void startSqlClients(Path objectDirectory) {
        for (StreamHistory stream : List.of(ordered, truncated)) {
            load.startLoop(
                    "sql", Right.ADMIN, stream, 4_000, context -> SqlClient.queryAfterFlush(context, objectDirectory));
        }
    }

    /** Starts 24 shares of the rate. */
    private void startWriters() {
        double share = eventsPerSecond / 24.0;
        for (StreamHistory stream : getStreams()) {
            load.startLoop(
                    "java-writer",
                    Right.APPEND,
                    stream,
                    0,
                    context -> JavaWriters.runWriter(context, WriterOptions.DEFAULT, 1.5 * share));
        }
        for (boolean isDedicated : List.of(false, true)) {
            WriterOptions options = WriterOptions.DEFAULT.withDedicatedConnections(isDedicated);
            load.startLoop(
                    "java-writer",
                    Right.APPEND,
                    ordered,
                    0,
                    context -> JavaWriters.runWriter(context, options, 3 * share));
        }
        load.startLoop(
                "failing-writer",
                Right.APPEND,
                ordered,
                0,
                context -> JavaWriters.runWriter(context, JavaWriters.SHORT_TIMEOUTS, share / 2));
        for (StreamHistory stream : List.of(ordered, partitioned, truncated)) {
            load.startLoop(
                    "restarting-writer",
                    Right.APPEND,
                    stream,
                    0,
                    context -> BatchWriter.runWriter(context, JavaWriters::sendBatchWithCrashes, share / 2, 1_000));
        }
        for (StreamHistory stream : List.of(ordered, hashed)) {
            load.startLoop(
                    "http-writer",
                    Right.APPEND,
                    stream,
                    0,
                    context -> BatchWriter.runWriter(context, HttpClients::sendBatch, share / 2, 200));
        }
        load.startLoop(
                "cli-writer",
                Right.APPEND,
                ordered,
                0,
                context -> BatchWriter.runWriter(context, CommandClients::sendBatch, share / 2, 5_000));
        for (StreamHistory stream : List.of(ordered, partitioned, partitioned, sized)) {
            load.startLoop(
                    "kafka-producer", Right.APPEND, stream, 0, context -> KafkaClients.runProducer(context, share));
        }
        for (StreamHistory stream : List.of(ordered, partitioned)) {
            load.startLoop("expiring-kafka-producer", Right.APPEND, stream, 1_000, KafkaClients::runExpiringProducer);
        }
        for (StreamHistory stream : List.of(ordered, partitioned, sized)) {
            load.startLoop(
                    "kcat-producer", Right.APPEND, stream, 0, context -> KcatProducer.runProducer(context, share / 2));
        }
    }

    private void startReaders() {
        followers.startLoop(
                "follower",
                Right.READ,
                ordered,
                0,
                context -> JavaReaders.followStream(context, JavaReaders.NEVER_RESUMED));
        for (StreamHistory stream : getStreams()) {
            followers.startLoop(
                    "resuming-follower",
                    Right.READ,
                    stream,
                    0,
                    context -> JavaReaders.followStream(context, Duration.ofSeconds(10)));
            load.startLoop(
                    "java-reader",
                    Right.READ,
                    stream,
                    stream.equals(ordered) ? 200 : 1_000,
                    JavaReaders::readRandomSelection);
            load.startLoop("latest-reader", Right.READ, stream, 500, LatestReaders::lookUpRandomKeys);
        }
        for (StreamHistory stream : List.of(ordered, truncated)) {
            load.startLoop(
                    "new-client-reader",
                    Right.READ,
                    stream,
                    500,
                    context -> context.runWithNewClient(JavaReaders::readRandomSelection));
            load.startLoop("http-reader", Right.READ, stream, 700, HttpClients::readRandomSelection);
            load.startLoop(
                    "prefix-topic-reader",
                    Right.READ,
                    stream,
                    2_000,
                    context -> KafkaClients.readPrefixTopic(context, !stream.canExpire()));
        }
        load.startLoop(
                "start-reader",
                Right.READ,
                truncated,
                200,
                context -> context.runWithNewClient(
                        reader -> JavaReaders.followBriefly(reader, Selection.ALL, Duration.ofMillis(500))));
        load.startLoop("old-cut-reader", Right.READ, truncated, 200, JavaReaders::readFromOldStart);
        load.startLoop("cli-reader", Right.READ, ordered, 6_000, CommandClients::readRandomSelection);
        for (StreamHistory stream : List.of(partitioned, ordered, hashed)) {
            load.startLoop(
                    "kafka-reader",
                    Right.READ,
                    stream,
                    500,
                    context -> KafkaClients.readToLatestOffsets(context, true));
        }
        for (StreamHistory stream : List.of(sized, truncated)) {
            load.startLoop(
                    "kafka-start-reader",
                    Right.READ,
                    stream,
                    500,
                    context -> KafkaClients.readToLatestOffsets(context, false));
        }
    }

    private void startGroups() {
        startGroup("orderly-group", ordered, 3, GroupMembers::runOrderlyMember);
        startGroup("failing-group", hashed, 3, GroupMembers::runFailingMember);
        startGroup("kafka-group", partitioned, 1, KafkaClients::runGroupMember);
        startGroup("kafka-group", ordered, 1, KafkaClients::runGroupMember);
        startGroup("rebalancing-kafka-group", partitioned, 3, KafkaClients::runRebalancingMember);
        startGroup("rebalancing-kafka-group", hashed, 2, KafkaClients::runRebalancingMember);
        history.recordSkippedCheck(
                "repetitions of committed events in group=rebalancing-kafka-group, which a replaced member can return");
    }

    private void startGroup(
            String name, StreamHistory stream, int memberCount, BiConsumer<ClientContext, ReadHistory> member) {
        ReadHistory group = stream.addRead(
                name, ReadHistory.Kind.GROUP, Selection.ALL, RunClock.getIntervalSince(RunClock.getMicros()));
        groups.add(group);
        for (int index = 0; index < memberCount; index++) {
            followers.startLoop(name, Right.READ, stream, 200, group::hasReachedTail, context -> {
                long memberStartMicros = RunClock.getMicros();
                group.recordMemberStart(memberStartMicros);
                try {
                    member.accept(context, group);
                } finally {
                    group.recordMemberExit(memberStartMicros);
                }
            });
        }
    }

    /** Returns whether every stream has confirmed an event that was sent after {@code micros}. */
    public boolean hasAppendedSince(long micros) {
        return getStreams().stream()
                .allMatch(stream -> stream.getKeys().stream()
                        .anyMatch(key -> key.getConfirmedCount() > 0
                                && key.getSendMicros(key.getConfirmedCount() - 1) > micros));
    }

    /** Stops the clients, and reads each stream before and after a flush. Returns false if a client does not finish. */
    public boolean finishClients() {
        LOGGER.info("Stopping the clients");
        if (!expiries.stopThreads(progressTimeout) || !load.stopThreads(progressTimeout)) {
            return false;
        }
        var end = new Interval(RunClock.getMicros(), Interval.NEVER);
        boolean haveFollowersFinished = followers.stopThreads(progressTimeout);
        groups.forEach(group -> group.recordEnd(end));
        LOGGER.info("Reading every stream");
        var readers = new ClientThreads(history, clients, random);
        for (StreamHistory stream : getStreams()) {
            readers.startOperation("final-reader", Right.READ, stream, context -> {
                JavaReaders.readWholeStream(context);
                clients.getAdmin().flushStream(stream.getName());
                JavaReaders.readWholeStream(context);
                LatestReaders.lookUpKeys(context, LatestReaders.ALL_REGIONS);
                AdminClients.recordTotals(context);
            });
        }
        for (StreamHistory stream : getStreams()) {
            readers.startOperation(
                    "final-kafka-reader",
                    Right.READ,
                    stream,
                    context -> KafkaClients.readToLatestOffsets(context, false));
        }
        readers.startOperation(
                "final-prefix-topic-reader",
                Right.READ,
                ordered,
                context -> KafkaClients.readPrefixTopic(context, false));
        boolean haveReadersFinished = readers.stopThreads(progressTimeout);
        history.setFinalReadsPending(!haveReadersFinished);
        return haveReadersFinished && haveFollowersFinished;
    }

    /** Appends and scales for a few more seconds, after the flush of {@link #finishClients}. */
    public void appendUnflushedEvents() {
        flush = new Interval(RunClock.getMicros(), Interval.NEVER);
        var threads = new ClientThreads(history, clients, random);
        for (StreamHistory stream : getStreams()) {
            // An event that no reader saw and the restore drops would look like a gap in its segment's offsets.
            var followerOpened = new CompletableFuture<Void>();
            threads.startLoop("java-writer", Right.APPEND, stream, 0, context -> {
                followerOpened.join();
                JavaWriters.runWriter(context, WriterOptions.DEFAULT, eventsPerSecond / 20.0);
            });
            threads.startLoop(
                    "java-reader",
                    Right.READ,
                    stream,
                    0,
                    context -> JavaReaders.followBriefly(
                            context,
                            Selection.ALL.withFromTail(),
                            progressTimeout,
                            () -> followerOpened.complete(null)));
        }
        threads.startLoop("scale", Right.ADMIN, ordered, 100, AdminClients::scaleStream);
        threads.startLoop("move", Right.ADMIN, partitioned, 500, AdminClients::movePartition);
        RunClock.sleepMillis(8_000);
        if (threads.stopThreads(progressTimeout)) {
            clients.close();
        }
    }

    /** Restores the streams into a new cluster at the same endpoints, reads them and deletes them. */
    public void restoreStreams(@Nullable Credentials newCredentials) {
        LOGGER.info("Restoring from the bucket");
        Credentials lostCredentials = endpoints.credentials();
        if (lostCredentials != null) {
            TokenClients.checkLostToken(history, endpoints.httpUrls(), lostCredentials);
        }
        var newEndpoints = new Endpoints(
                endpoints.nativeEndpoints(), endpoints.kafkaEndpoints(), endpoints.httpUrls(), newCredentials);
        try (var newClients = new ClientPool(newEndpoints, CLIENT_OPTIONS)) {
            Map<String, Long> completeMicrosByName = new HashMap<>();
            newClients
                    .getAdmin()
                    .restoreCluster()
                    .streams()
                    .forEach(stream ->
                            completeMicrosByName.put(stream.name(), RunClock.toMicros(stream.completeBefore())));
            history.recordObservation(
                    Promise.DURABILITY,
                    "restored streams",
                    getStreams().stream().map(StreamHistory::getName).collect(Collectors.toSet()),
                    completeMicrosByName.keySet());
            var readers = new ClientThreads(history, newClients, random);
            for (StreamHistory stream : getStreams()) {
                Long completeMicros = completeMicrosByName.get(stream.getName());

                if (completeMicros != null) {
                    readers.startOperation("restored-reader", Right.READ, stream, context -> {
                        JavaReaders.readRestoredStream(context, flush, completeMicros);
                        LatestReaders.lookUpKeys(context, LatestReaders.ALL_REGIONS)
                                .recordEnd(flush);
                    });
                }
            }
            String clusterId = newClients.getAdmin().getClusterStatus().view().clusterId();
            readers.startOperation(
                    "restored-kafka-reader",
                    Right.READ,
                    partitioned,
                    context -> KafkaClients.readRestoredPartitions(context, clusterId)
                            .recordEnd(flush));
            if (readers.stopThreads(progressTimeout)) {
                newClients
                        .getAdmin()
                        .listStreams()
                        .forEach(stream -> newClients.getAdmin().deleteStream(stream.name()));
            }
        }
    }
}
