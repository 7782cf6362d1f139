package io.tierstream.kafkapeer;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.EventSink;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.Shard;
import io.tierstream.bench.load.WriterSet;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.bench.scenario.IngestScenario;
import io.tierstream.bench.scenario.KafkaBenchmark;
import io.tierstream.bench.scenario.Measurement;
import io.tierstream.bench.scenario.RunSettings;
import io.tierstream.bench.scenario.StreamProbe;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The ingest scenario with Kafka's clients: the same generator, and a tail consumer that checks every event. */
public final class KafkaIngest implements KafkaBenchmark {
    private static final int MAX_CONSUMER_COUNT = 4;

    /** Kafka's producer takes several times as long for an event as tierstream's writer, on the calling thread. */
    private static final int RANDOM_EVENTS_PER_SECOND_PER_THREAD = 100_000;

    private static final int JSON_EVENTS_PER_SECOND_PER_THREAD = 18_750;

    /** Kafka is fastest with a short log, whose pages it reuses. This is the size of one replica of all partitions. */
    private static final long MIN_RETAINED_BYTES = 1_300_000_000;

    private static final int MIN_RETAINED_SECONDS = 3;

    @Override
    public BenchCluster startBrokers(KafkaOptions kafka) throws IOException, InterruptedException {
        return KafkaBrokers.start(kafka);
    }

    @Override
    public BenchCluster startBroker(KafkaOptions kafka, List<Address> addresses, int index)
            throws IOException, InterruptedException {
        return KafkaBrokers.start(kafka, addresses, List.of(index));
    }

    @Override
    public Report runIngest(
            BenchOptions options,
            RunSettings requested,
            KafkaOptions kafka,
            @Nullable Path resultFile,
            BenchCluster.@Nullable Launcher launcher)
            throws IOException, InterruptedException {
        int shardCount = requested.shard().count();
        BenchOptions.checkRange("shard count, which --partitions limits,", shardCount, 1, kafka.partitionCount());
        if (!kafka.producerPerPartition()) {
            BenchOptions.checkRange("shard count, which --writers limits,", shardCount, 1, options.writerCount());
        }
        RunSettings settings = requested.boundStorage(options, IngestScenario.DEFAULT_RETENTION);
        boolean ownListeners = kafka.target() == Target.TIERSTREAM_KAFKA;
        try (BenchCluster cluster =
                launcher != null ? settings.launchCluster(launcher, options) : KafkaBrokers.start(kafka)) {
            String endpoints = ownListeners ? fetchKafkaEndpoints(cluster) : cluster.getEndpoints();
            Instant startTime = settings.startTime();
            var topic = new Topic(
                    kafka,
                    "bench-ingest-" + Long.toUnsignedString(options.seed())
                            + (startTime == null ? "" : "-" + startTime.getEpochSecond()),
                    Map.of("bootstrap.servers", endpoints, "enable.metrics.push", "false"));
            var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
            // The function of Kafka's default partitioner.
            IntUnaryOperator partitions = keyIndex ->
                    Utils.toPositive(Utils.murmur2(keySpace.getKeyBytes(keyIndex))) % kafka.partitionCount();
            IntUnaryOperator readPartitions = partitions;
            if (kafka.routing() == Routing.PARTITIONED) {
                topic.createTopic(
                        ownListeners ? createStreamSettings(settings) : createLogSettings(options, kafka),
                        shardCount > 1);
            } else {
                BenchOptions.checkRange("shard count of an ordered or hashed topic", shardCount, 1, 1);
                readPartitions = createKeyedStream(cluster, topic, settings, keySpace);
            }
            Report report = runLoad(
                    kafka.producerPerPartition() ? options.withWriterCount(kafka.partitionCount()) : options,
                    settings,
                    cluster,
                    topic,
                    new KeyPartitions(keySpace, partitions, readPartitions),
                    resultFile);
            report.put("partition_count", kafka.partitionCount());
            return report;
        } catch (KafkaException | ExecutionException exception) {
            throw new IOException("Kafka's client failed: " + exception, exception);
        }
    }

    /** Returns the number of generator threads that one process needs for {@code rate}, at most one for two cores. */
    private static int chooseThreadCount(long rate, PayloadFormat format) {
        int ratePerThread = format == PayloadFormat.RANDOM
                ? RANDOM_EVENTS_PER_SECOND_PER_THREAD
                : JSON_EVENTS_PER_SECOND_PER_THREAD;
        return Math.clamp(
                Math.ceilDiv(rate, ratePerThread),
                1,
                Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
    }

    private static Report runLoad(
            BenchOptions options,
            RunSettings settings,
            BenchCluster cluster,
            Topic topic,
            KeyPartitions keys,
            @Nullable Path resultFile)
            throws IOException, InterruptedException {
        KeySpace keySpace = keys.keySpace;
        int partitionCount = topic.kafka.partitionCount();
        Shard shard = settings.shard();
        // The index of a partition among those of this shard, which has every shard.count()-th.
        IntUnaryOperator ownIndexes = partition ->
                partition % shard.count() == shard.index() ? partition / shard.count() : WriterSet.NO_WRITER;
        List<ProducerSink> producers = Stream.generate(topic::openProducer)
                .limit(shard.countOwnItems(options.writerCount()))
                .toList();
        try (TierstreamClient client = topic.kafka.target() == Target.TIERSTREAM_KAFKA && shard.index() == 0
                ? TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())
                : null) {
            List<EventSink> sinks = List.copyOf(producers);
            var subject = new Measurement.Subject(
                    "ingest",
                    keySpace,
                    List.of(Flow.createRamp(
                            keySpace, options.rate(), options.warmup().dividedBy(2))),
                    topic.kafka.producerPerPartition()
                            ? new WriterSet(sinks, keys.produced.andThen(ownIndexes))
                            : WriterSet.assignRoundRobin(sinks, options.writerCount(), shard),
                    cluster,
                    client == null ? StreamProbe.NONE : StreamProbe.forStream(client.getAdmin(), topic.name));
            var measurement = new Measurement(
                    options,
                    settings,
                    subject,
                    chooseThreadCount(options.rate() / shard.count(), options.payloadFormat()));
            int consumerCount = Math.min(shard.countOwnItems(partitionCount), MAX_CONSUMER_COUNT);
            measurement.addTailConsumer(IntStream.range(0, consumerCount)
                    .<IntPredicate>mapToObj(index -> partition -> {
                        int ownIndex = ownIndexes.applyAsInt(partition);
                        return ownIndex != WriterSet.NO_WRITER && ownIndex % consumerCount == index;
                    })
                    .map(selectsPartition -> new Measurement.TailSource(
                            topic.openConsumer(selectsPartition),
                            keyIndex -> selectsPartition.test(keys.consumed.applyAsInt(keyIndex))))
                    .toList());
            measurement.start();
            Report report = measurement.finish();
            measurement.saveResult(resultFile);
            return report;
        } finally {
            producers.forEach(ProducerSink::close);
        }
    }

    /** Gives each partition of an ordered stream as many keys. Returns the partition of each key index. */
    private static IntUnaryOperator createKeyedStream(
            BenchCluster cluster, Topic topic, RunSettings settings, KeySpace keySpace) {
        Routing routing = topic.kafka.routing();
        int partitionCount = topic.kafka.partitionCount();
        BenchOptions.checkRange("partition count, which --keys limits,", partitionCount, 1, keySpace.getKeyCount());
        List<String> sortedKeys = keySpace.getKeys().stream().sorted().toList();
        TopicOptions partitions = routing == Routing.HASHED
                ? TopicOptions.ofPartitionCount(partitionCount)
                : TopicOptions.ofBoundaries(LongStream.range(1, partitionCount)
                        .mapToObj(index ->
                                Bytes.ofUtf8(sortedKeys.get((int) (index * sortedKeys.size() / partitionCount))))
                        .toList());
        Duration retention = settings.retention();
        var config = new StreamConfig(
                routing,
                StreamConfig.DEFAULT.segmentTargetBytesPerSecond(),
                retention == null ? 0 : retention.toMillis(),
                Priority.NORMAL);
        try (var client = TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())) {
            StreamInfo stream = client.getAdmin().createStream(topic.name, config, List.of(), partitions).stream();
            return keyIndex -> stream.getTopic().findPartition(routing.getRoutingBytes(keySpace.getKeyBytes(keyIndex)));
        }
    }

    private static Map<String, String> createStreamSettings(RunSettings settings) {
        Duration retention = settings.retention();
        return retention == null ? Map.of() : Map.of("retention.ms", String.valueOf(retention.toMillis()));
    }

    private static Map<String, String> createLogSettings(BenchOptions options, KafkaOptions kafka) {
        long partitionBytes =
                Math.max(MIN_RETAINED_BYTES, options.rate() * options.estimateValueBytes() * MIN_RETAINED_SECONDS)
                        / kafka.partitionCount();
        return Map.of(
                "retention.bytes", String.valueOf(partitionBytes),
                "segment.bytes", String.valueOf(Math.clamp(partitionBytes / 2, 8 << 20, 1 << 30)),
                "file.delete.delay.ms", "0");
    }

    private static String fetchKafkaEndpoints(BenchCluster cluster) throws IOException {
        try (var client = TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())) {
            String endpoints = client.getAdmin().getClusterStatus().view().members().stream()
                    .map(member -> member.node())
                    .filter(node -> node.kafkaPort() != 0)
                    .map(node -> new Address(node.address().host(), node.kafkaPort()).toString())
                    .collect(Collectors.joining(","));
            if (endpoints.isEmpty()) {
                throw new IOException("no node at endpoints=%s has a Kafka listener".formatted(cluster.getEndpoints()));
            }
            return endpoints;
        }
    }

    /** The partition of each key index, for producers and for consumers. They differ unless the topic is partitioned. */
    private record KeyPartitions(KeySpace keySpace, IntUnaryOperator produced, IntUnaryOperator consumed) {}

    /** The topic of a run, and the settings of its clients. */
    private record Topic(KafkaOptions kafka, String name, Map<String, String> commonSettings) {
        /** With {@code sharded}, another shard may have created it. */
        void createTopic(Map<String, String> settings, boolean sharded)
                throws ExecutionException, InterruptedException {
            try (var admin = AdminClient.create(new HashMap<String, Object>(commonSettings))) {
                var topic = new NewTopic(name, kafka.partitionCount(), (short) KafkaBrokers.REPLICA_COUNT);
                admin.createTopics(List.of(topic.configs(kafka.applyProperties("topic.", settings))))
                        .all()
                        .get();
            } catch (ExecutionException exception) {
                if (!sharded || !(exception.getCause() instanceof TopicExistsException)) {
                    throw exception;
                }
            }
        }

        ProducerSink openProducer() {
            boolean synced = kafka.target() == Target.KAFKA_FSYNC;
            Map<String, String> settings = new TreeMap<>(commonSettings);
            settings.put("acks", "all");
            settings.put("enable.idempotence", "true");
            settings.put("send.buffer.bytes", "-1");
            settings.put("max.request.size", String.valueOf(16 << 20));
            // A batch is allocated at its full size, and a producer with keys of all partitions has one open for each.
            settings.put(
                    "batch.size",
                    String.valueOf(kafka.producerPerPartition() ? (synced ? 4 << 20 : 2 << 20) : 128 << 10));
            settings.put("buffer.memory", String.valueOf(kafka.producerPerPartition() ? 256 << 20 : 32 << 20));
            // With one request in flight, a batch grows during the previous sync.
            settings.put("linger.ms", synced ? "0" : "5");
            settings.put("max.in.flight.requests.per.connection", synced ? "1" : "5");
            return new ProducerSink(kafka.applyProperties("producer.", settings), name);
        }

        PartitionReader openConsumer(IntPredicate selectsPartition) {
            Map<String, String> settings = new TreeMap<>(commonSettings);
            settings.put("auto.offset.reset", "earliest");
            settings.put("receive.buffer.bytes", "-1");
            settings.put("max.poll.records", "10000");
            settings.put("max.partition.fetch.bytes", String.valueOf(8 << 20));
            return new PartitionReader(
                    kafka.applyProperties("consumer.", settings),
                    IntStream.range(0, kafka.partitionCount())
                            .filter(selectsPartition)
                            .mapToObj(partition -> new TopicPartition(name, partition))
                            .toList());
        }
    }
}
