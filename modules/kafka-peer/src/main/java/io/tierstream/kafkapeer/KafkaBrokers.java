package io.tierstream.kafkapeer;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.scenario.KafkaBenchmark;
import io.tierstream.bench.scenario.KafkaBenchmark.KafkaOptions;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.ClientOptions;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** The processes that this machine runs of one Kafka cluster, whose first three brokers are also its controllers. */
final class KafkaBrokers implements BenchCluster {
    static final int REPLICA_COUNT = KafkaBenchmark.MIN_BROKER_COUNT;

    private static final String HOST = "127.0.0.1";

    /** The collector settings of Kafka's own start script, and a heap that never grows during a run. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms4g",
            "-Xmx4g",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+PerfDisableSharedMem",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:InitiatingHeapOccupancyPercent=35",
            "-XX:+ExplicitGCInvokesConcurrent");

    private final KafkaOptions options;
    private final Path directory;
    private final List<Address> addresses;
    private final List<Integer> ownIndexes;
    private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();

    private KafkaBrokers(KafkaOptions options, List<Address> addresses, List<Integer> ownIndexes) throws IOException {
        this.options = options;
        this.addresses = addresses;
        this.ownIndexes = ownIndexes;
        this.directory = Files.createTempDirectory(Files.createDirectories(options.dataDirectory()), "kafka-")
                .toAbsolutePath();
    }

    /** Starts a whole cluster on loopback. */
    static KafkaBrokers start(KafkaOptions options) throws IOException, InterruptedException {
        int basePort = LoopbackPorts.reserveRange(2 * REPLICA_COUNT);
        List<Integer> indexes = IntStream.range(0, REPLICA_COUNT).boxed().toList();
        return start(
                options,
                indexes.stream()
                        .map(index -> new Address(HOST, basePort + index))
                        .toList(),
                indexes);
    }

    /** Formats and launches the brokers with {@code ownIndexes} in {@code addresses}, and returns when they listen. */
    static KafkaBrokers start(KafkaOptions options, List<Address> addresses, List<Integer> ownIndexes)
            throws IOException, InterruptedException {
        var brokers = new KafkaBrokers(options, addresses, ownIndexes);
        Runtime.getRuntime().addShutdownHook(new Thread(brokers::close, "kafka-cleanup"));
        try {
            brokers.formatStorage();
            brokers.launchBrokers();
            return brokers;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            brokers.close();
            throw exception;
        }
    }

    @Override
    public String getEndpoints() {
        return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    @Override
    public ClientOptions getClientOptions() {
        return ClientOptions.DEFAULT;
    }

    @Override
    public List<ProcessHandle> getNodeProcesses() {
        return processes.values().stream()
                .filter(Process::isAlive)
                .map(Process::toHandle)
                .toList();
    }

    @Override
    public String describeStorage() throws IOException {
        String type = Files.getFileStore(directory).type();
        return options.target() == Target.KAFKA_FSYNC && !type.equals("tmpfs") ? type : type + " (not durable)";
    }

    @Override
    public Optional<FaultControl> findFaultControl() {
        return Optional.empty();
    }

    @Override
    public synchronized void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
        try {
            Directories.deleteRecursively(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void formatStorage() throws IOException, InterruptedException {
        UUID id = UUID.nameUUIDFromBytes(getEndpoints().getBytes(StandardCharsets.UTF_8)); // Equal on every machine.
        String clusterId = "--cluster-id=" + new Uuid(id.getMostSignificantBits() >>> 1, id.getLeastSignificantBits());
        for (int index : ownIndexes) {
            Directories.writeProperties(getConfigFile(index), createSettings(index), "The settings of one broker.");
            launchJava(
                    index,
                    List.of("-XX:TieredStopAtLevel=1"),
                    "kafka.tools.StorageTool",
                    "format",
                    clusterId,
                    "--config=" + getConfigFile(index));
        }
        for (Map.Entry<Integer, Process> entry : processes.entrySet()) {
            if (entry.getValue().waitFor() != 0) {
                throw createExitError(entry.getKey());
            }
        }
        processes.clear();
    }

    private void launchBrokers() throws IOException {
        for (int index : ownIndexes) {
            launchJava(index, JVM_OPTIONS, "kafka.Kafka", getConfigFile(index).toString());
        }
        for (Map.Entry<Integer, Process> entry : processes.entrySet()) {
            int index = entry.getKey();
            Process process = entry.getValue();
            Path log = getLogFile(index);
            Polling.waitUntil(
                    () -> !process.isAlive() || Files.readString(log).contains("Kafka Server started"),
                    Duration.ofMinutes(2));
            if (!process.isAlive()) {
                throw createExitError(index);
            }
        }
    }

    private IOException createExitError(int index) throws IOException {
        return new IOException("broker %d exited: %s".formatted(index, Files.readString(getLogFile(index))));
    }

    private void launchJava(int index, List<String> jvmOptions, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(jvmOptions);
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.log.kafka.server.KafkaRaftServer=info",
                "-cp",
                options.libraryDirectory() + "/*"));
        command.addAll(List.of(arguments));
        processes.put(
                index,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(getLogFile(index).toFile())
                        .start());
    }

    private Map<String, String> createSettings(int index) {
        boolean synced = options.target() == Target.KAFKA_FSYNC;
        Map<String, String> settings = new TreeMap<>();
        settings.put("node.id", String.valueOf(index));
        settings.put("process.roles", index < REPLICA_COUNT ? "broker,controller" : "broker");
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put(
                "controller.quorum.voters",
                IntStream.range(0, REPLICA_COUNT)
                        .mapToObj(id -> id + "@" + getControllerAddress(id))
                        .collect(Collectors.joining(",")));
        String listener = "PLAINTEXT://" + addresses.get(index);
        settings.put(
                "listeners",
                index < REPLICA_COUNT ? listener + ",CONTROLLER://" + getControllerAddress(index) : listener);
        settings.put("advertised.listeners", listener);
        settings.put("log.dirs", directory.resolve("data-" + index).toString());
        settings.put("min.insync.replicas", "2");
        settings.put("num.network.threads", "4");
        settings.put("num.replica.fetchers", synced ? "1" : "4");
        Stream.of("message.max.bytes", "replica.fetch.max.bytes")
                .forEach(name -> settings.put(name, String.valueOf(8 << 20)));
        settings.put("replica.fetch.response.max.bytes", String.valueOf(64 << 20));
        Stream.of("socket.send.buffer.bytes", "socket.receive.buffer.bytes", "replica.socket.receive.buffer.bytes")
                .forEach(name -> settings.put(name, "-1")); // The kernel sizes them.
        Stream.of("log.retention.check.interval.ms", "log.initial.task.delay.ms")
                .forEach(name -> settings.put(name, "500"));
        if (synced) {
            settings.put("log.flush.interval.messages", "1");
        }
        return options.applyProperties("broker.", settings);
    }

    private Address getControllerAddress(int index) {
        return new Address(addresses.get(index).host(), addresses.get(index).port() + REPLICA_COUNT);
    }

    private Path getConfigFile(int index) {
        return directory.resolve("broker-" + index + ".properties");
    }

    private Path getLogFile(int index) {
        return directory.resolve("broker-" + index + ".log");
    }
}
