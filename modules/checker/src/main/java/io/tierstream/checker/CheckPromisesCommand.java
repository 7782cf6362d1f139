package io.tierstream.checker;

import io.tierstream.checker.check.HistoryChecker;
import io.tierstream.checker.check.Violation;
import io.tierstream.checker.cluster.BulkLoad;
import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.cluster.Fault;
import io.tierstream.checker.cluster.FaultInjector;
import io.tierstream.checker.cluster.Launcher;
import io.tierstream.checker.cluster.LocalCluster;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.workload.Workload;
import io.tierstream.client.Credentials;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/check-promises}. */
@Command(
        name = "check-promises",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Record what clients send and receive under faults, and check each promise. Exits with 1 after a violation.")
public final class CheckPromisesCommand implements Callable<Integer> {
    private static final List<Fault> MOUNTING_FAULTS = List.of(Fault.HUNG_DISK, Fault.FULL_DISKS);

    @Spec
    private CommandSpec spec;

    @Option(names = "--seconds", description = "The duration of the load.")
    private int durationSeconds = 300;

    @Option(names = "--rate", description = "The mean events per second of all writers.")
    private int eventsPerSecond = 10_000;

    @Option(
            names = "--bulk-rate",
            description =
                    "The telemetry events per second that `bench ingest` also sends to the local cluster, and verifies.")
    private int bulkEventsPerSecond;

    @Option(names = "--rounds", description = "End the faults early, once each kind has been injected this often.")
    private int maxRoundCount = Integer.MAX_VALUE;

    @Option(names = "--seed", description = "Fixes the faults, but not their timing relative to the cluster.")
    private long seed = new Random().nextInt(Integer.MAX_VALUE);

    @Option(names = "--progress-seconds", description = "The limit on each recovery, and on each final step.")
    private int progressSeconds = 120;

    @Option(
            names = "--endpoints",
            description = "Check this unsecured cluster with Kafka and HTTP ports, and inject no fault.")
    private @Nullable String endpoints;

    @Option(names = "--nodes", description = "The size of the local cluster, at least 3.")
    private int nodeCount = 3;

    @Option(names = "--secure", description = "Give the local cluster TLS and tokens, and check rights and revocation.")
    private boolean isSecure;

    @Option(
            names = "--base-port",
            description = "The local cluster uses ten ports for each node and a spare, from this one.")
    private int basePort = 8000;

    @Option(names = "--dir", description = "The parent of the local cluster's directory.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--set", description = "A setting of the local nodes. An empty value selects the default.")
    private Map<String, String> settings = new TreeMap<>();

    @Option(names = "--faults", split = ",", description = "The faults of the local cluster.")
    private List<Fault> faults = new ArrayList<>(List.of(Fault.values()));

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean isHelpRequested;

    private final History history = new History();

    public static void main(String[] arguments) {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
        System.exit(new CommandLine(new CheckPromisesCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (durationSeconds < 1 || eventsPerSecond < 1 || progressSeconds < 1 || nodeCount < 3) {
            System.err.printf(
                    "--seconds=%d, --rate=%d and --progress-seconds=%d must be positive, and --nodes=%d at least 3%n",
                    durationSeconds, eventsPerSecond, progressSeconds, nodeCount);
            return CommandLine.ExitCode.USAGE;
        }
        if (maxRoundCount < 1 || bulkEventsPerSecond < 0 || (bulkEventsPerSecond > 0 && endpoints != null)) {
            System.err.printf(
                    "--rounds=%d must be positive, and --bulk-rate=%d at least 0, or 0 with --endpoints%n",
                    maxRoundCount, bulkEventsPerSecond);
            return CommandLine.ExitCode.USAGE;
        }
        if (!Launcher.isInstalled("kcat")) {
            System.err.println("kcat is not on PATH; install the package kcat");
            return CommandLine.ExitCode.USAGE;
        }
        System.out.println("seed: " + seed);
        if (endpoints != null) {
            history.recordSkippedCheck(
                    "faults, SQL queries, the restore and the deletion of chunks, because of --endpoints");
            Workload workload = startWorkload(endpoints, null);
            RunClock.sleepMillis(durationSeconds * 1_000L);
            workload.finishClients();
            return checkHistory();
        }
        Path directory = Files.createTempDirectory(parentDirectory.toAbsolutePath(), "check-promises");
        System.out.println("directory, kept after a violation: " + directory);
        try (var cluster = new LocalCluster(directory, basePort, nodeCount, isSecure, settings, history)) {
            runLocalCluster(cluster, directory);
        } catch (TierstreamException exception) {
            history.recordObservation(Promise.PROGRESS, "administration of a healthy cluster", "success", exception);
        }
        int exitStatus = checkHistory();
        if (exitStatus == 0) {
            Launcher.runProgram("rm", "-rf", directory.toString());
        }
        return exitStatus;
    }

    private void runLocalCluster(LocalCluster cluster, Path directory) throws IOException {
        Duration progressTimeout = Duration.ofSeconds(progressSeconds);
        var injector = new FaultInjector(cluster, history, seed, progressTimeout);
        if (faults.stream().anyMatch(MOUNTING_FAULTS::contains) && !cluster.mountDisks()) {
            if (spec.commandLine().getParseResult().hasMatchedOption("--faults")) {
                throw new CommandLine.ParameterException(
                        spec.commandLine(), "the faults hung_disk and full_disks need root and mkfs.ext4");
            }
            String description = "the faults hung_disk and full_disks, because this process cannot mount a loop device";
            System.out.println("skipping " + description);
            history.recordSkippedCheck(description);
            faults.removeIf(MOUNTING_FAULTS::contains);
        }
        cluster.startProcesses();
        if (!injector.waitUntilHealthy()) {
            return;
        }
        Workload workload = startWorkload(cluster.getNativeEndpoints(), cluster.findCredentials());
        workload.startSqlClients(cluster.getObjectDirectory());
        Duration duration = Duration.ofSeconds(durationSeconds);
        BulkLoad bulkLoad = bulkEventsPerSecond == 0
                ? null
                : new BulkLoad(cluster, history, directory, seed, bulkEventsPerSecond, duration);
        if (!injector.injectFaults(faults, duration, maxRoundCount, workload::hasAppendedSince)
                || !injector.verifyWithSlowObjectStore(workload::finishClients)
                || (bulkLoad != null && !bulkLoad.finishLoad(duration.plus(progressTimeout)))) {
            return;
        }
        cluster.blockUploadsOfOneNode();
        workload.appendUnflushedEvents();
        cluster.replaceCluster();
        if (injector.waitUntilHealthy()) {
            workload.restoreStreams(cluster.findCredentials());
            RunClock.waitUntil(() -> cluster.listChunks().isEmpty(), progressTimeout);
            history.recordObservation(
                    Promise.EXPIRY,
                    "chunk count after the deletion of all streams",
                    0,
                    cluster.listChunks().size());
        }
    }

    private Workload startWorkload(String nativeEndpoints, @Nullable Credentials credentials) throws IOException {
        var workload = new Workload(
                history,
                Endpoints.discoverEndpoints(nativeEndpoints, credentials),
                seed,
                eventsPerSecond,
                Duration.ofSeconds(progressSeconds));
        workload.startClients();
        System.out.println("load started: " + Instant.now());
        return workload;
    }

    private int checkHistory() {
        List<Violation> violations = HistoryChecker.findViolations(history);
        Report.printReport(history, violations);
        return violations.isEmpty() ? 0 : 1;
    }
}
