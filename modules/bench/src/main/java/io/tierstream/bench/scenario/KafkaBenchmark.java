package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ingest scenario through Apache Kafka's clients. The optional module {@code kafka-peer} implements it. */
public interface KafkaBenchmark {
    /** The replica count of a topic. */
    int MIN_BROKER_COUNT = 3;

    /** The system under test. */
    enum Target {
        TIERSTREAM,
        /** Three brokers that acknowledge from memory. */
        KAFKA,
        /** Three brokers that sync every write. */
        KAFKA_FSYNC,
        /** The Kafka listeners of a tierstream cluster. */
        TIERSTREAM_KAFKA;

        /** Returns the spelling on the command line. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /**
     * The parameters that only Kafka's clients have.
     *
     * @param libraryDirectory holds the jars of the brokers
     * @param routing that of the stream behind tierstream's listeners
     * @param producerPerPartition whether each partition has one producer, which gives the largest batches
     * @param properties names start with {@code broker.}, {@code topic.}, {@code producer.} or {@code consumer.}
     */
    record KafkaOptions(
            Target target,
            Path libraryDirectory,
            Path dataDirectory,
            int partitionCount,
            Routing routing,
            boolean producerPerPartition,
            Map<String, String> properties) {
        public KafkaOptions {
            BenchOptions.checkRange("partition count", partitionCount, 1, 10_000);
            if (routing != Routing.PARTITIONED && target != Target.TIERSTREAM_KAFKA) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "routing=%s needs target=%s, not %s".formatted(routing, Target.TIERSTREAM_KAFKA, target));
            }
            for (String name : properties.keySet()) {
                if (!name.matches("(broker|topic|producer|consumer)\\..+")) {
                    throw new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "property='%s' must start with broker., topic., producer. or consumer.".formatted(name));
                }
            }
        }

        /** Returns {@code defaults} with the properties that start with {@code prefix}, less the prefix. */
        public Map<String, String> applyProperties(String prefix, Map<String, String> defaults) {
            Map<String, String> result = new TreeMap<>(defaults);
            properties.forEach((name, value) -> {
                if (name.startsWith(prefix)) {
                    result.put(name.substring(prefix.length()), value);
                }
            });
            return result;
        }
    }

    /** Starts Kafka's own brokers, which closing the result stops. */
    BenchCluster startBrokers(KafkaOptions kafka) throws IOException, InterruptedException;

    /** Starts only the broker at {@code index} in {@code addresses}, and returns when it has joined the others. */
    BenchCluster startBroker(KafkaOptions kafka, List<Address> addresses, int index)
            throws IOException, InterruptedException;

    /**
     * Runs the scenario, and saves a shard's result in {@code resultFile}.
     *
     * @param launcher provides the cluster, or is null to start Kafka's own brokers
     */
    Report runIngest(
            BenchOptions options,
            RunSettings settings,
            KafkaOptions kafka,
            @Nullable Path resultFile,
            BenchCluster.@Nullable Launcher launcher)
            throws IOException, InterruptedException;
}
