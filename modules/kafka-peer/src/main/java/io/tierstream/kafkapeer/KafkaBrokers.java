package io.tierstream.kafkapeer;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.scenario.KafkaBenchmark.KafkaOptions;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.ClientOptions;
import io.tierstream.protocol.netty.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** Three Kafka processes on loopback, each a broker and a controller, for one run. */
final class KafkaBrokers implements BenchCluster {
    static final int BROKER_COUNT = 3;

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
    private final int basePort;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    private KafkaBrokers(KafkaOptions options) throws IOException {
        this.options = options;
        this.basePort = LoopbackPorts.reserveRange(2 * BROKER_COUNT);
        this.directory = Files.createTempDirectory(Files.createDirectories(options.dataDirectory()), "kafka-")
                .toAbsolutePath();
    }

    /** Formats and launches the brokers, and returns when they listen. */
    static KafkaBrokers start(KafkaOptions options) throws IOException, InterruptedException {
        var brokers = new KafkaBrokers(options);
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
        return IntStream.range(0, BROKER_COUNT).mapToObj(this::getClientAddress).collect(Collectors.joining(","));
    }

    @Override
    public ClientOptions getClientOptions() {
        return ClientOptions.DEFAULT;
    }

    @Override
    public List<ProcessHandle> getNodeProcesses() {
        return processes.stream()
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
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        try {
            Directories.deleteRecursively(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void formatStorage() throws IOException, InterruptedException {
        String clusterId = "--cluster-id=" + Uuid.randomUuid();
        for (int index = 0; index < BROKER_COUNT; index++) {
            Directories.writeProperties(getConfigFile(index), createSettings(index), "The settings of one broker.");
            launchJava(
                    index,
                    List.of("-XX:TieredStopAtLevel=1"),
                    "kafka.tools.StorageTool",
                    "format",
                    clusterId,
                    "--config=" + getConfigFile(index));
        }
        for (int index = 0; index < BROKER_COUNT; index++) {
            if (processes.get(index).waitFor() != 0) {
                throw createExitError(index);
            }
        }
        processes.clear();
    }

    private void launchBrokers() throws IOException {
        for (int index = 0; index < BROKER_COUNT; index++) {
            launchJava(index, JVM_OPTIONS, "kafka.Kafka", getConfigFile(index).toString());
        }
        for (int index = 0; index < BROKER_COUNT; index++) {
            Process process = processes.get(index);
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
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(index).toFile())
                .start());
    }

    private Map<String, String> createSettings(int index) {
        boolean synced = options.target() == Target.KAFKA_FSYNC;
        Map<String, String> settings = new TreeMap<>();
        settings.put("node.id", String.valueOf(index));
        settings.put("process.roles", "broker,controller");
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put(
                "controller.quorum.voters",
                IntStream.range(0, BROKER_COUNT)
                        .mapToObj(id -> id + "@" + getControllerAddress(id))
                        .collect(Collectors.joining(",")));
        settings.put(
                "listeners",
                "PLAINTEXT://%s,CONTROLLER://%s".formatted(getClientAddress(index), getControllerAddress(index)));
        settings.put("advertised.listeners", "PLAINTEXT://" + getClientAddress(index));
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

    private String getClientAddress(int index) {
        return HOST + ":" + (basePort + index);
    }

    private String getControllerAddress(int index) {
        return HOST + ":" + (basePort + BROKER_COUNT + index);
    }

    private Path getConfigFile(int index) {
        return directory.resolve("broker-" + index + ".properties");
    }

    private Path getLogFile(int index) {
        return directory.resolve("broker-" + index + ".log");
    }
}
