package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.scenario.KafkaBenchmark;
import io.tierstream.bench.scenario.KafkaBenchmark.KafkaOptions;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.cli.bench.KafkaPeerLoader;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Routing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "kafka-broker",
        description = "Run one Apache Kafka broker for `bench ingest --target kafka --endpoints`, until it is stopped.",
        footer = {
            "%nExample:",
            "  tierstream bench kafka-broker --brokers broker-a:9092,broker-b:9092,broker-c:9092 --index 0"
        })
final class BenchKafkaBrokerCommand implements Callable<Integer> {
    @Option(
            names = "--brokers",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "All brokers, in the same order on every machine. The first three also use PORT + 3.")
    String brokers = "";

    @Option(names = "--index", required = true, paramLabel = "N", description = "Of this broker in --brokers, from 0.")
    int index;

    @Option(names = "--fsync", description = "Sync every write, for --target kafka-fsync.")
    boolean synced;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Holds its data while it runs. Default: .tierstream-bench.")
    Path directory = Path.of(".tierstream-bench");

    @Option(names = "--kafka-set", paramLabel = "KEY=VALUE", description = "A Kafka property, after broker.")
    Map<String, String> kafkaProperties = new TreeMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Address> addresses = Address.parseList(brokers);
        BenchOptions.checkRange("number of --brokers", addresses.size(), KafkaBenchmark.MIN_BROKER_COUNT, 1000);
        BenchOptions.checkRange("--index", index, 0, addresses.size() - 1);
        Path libraryDirectory = KafkaPeerLoader.findLibraryDirectory();
        var options = new KafkaOptions(
                synced ? Target.KAFKA_FSYNC : Target.KAFKA,
                libraryDirectory,
                directory,
                1,
                Routing.PARTITIONED,
                false,
                kafkaProperties);
        try (BenchCluster broker =
                KafkaPeerLoader.loadBenchmark(libraryDirectory).startBroker(options, addresses, index)) {
            for (ProcessHandle process : broker.getNodeProcesses()) {
                System.out.printf(
                        "Broker %d is ready at %s, with pid=%d.%n", index, addresses.get(index), process.pid());
                process.onExit().join();
            }
        }
        throw new IOException("broker %d has exited".formatted(index));
    }
}
