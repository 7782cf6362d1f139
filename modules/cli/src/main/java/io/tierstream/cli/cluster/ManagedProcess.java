package io.tierstream.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One background process of a local cluster, which any later command can find through its pid file.
 *
 * <p>A pid counts only while its process has this one's arguments, which include a path of the cluster. So a reused pid,
 * a zombie, and a pid file in a copy of the directory all count as not running, and are never signalled.
 */
public final class ManagedProcess {
    private static final String LAUNCHER_PROPERTY = "tierstream.launcher";
    private static final String JAVA_OPTIONS_VARIABLE = "TIERSTREAM_JAVA_OPTS";
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    /** A node waits up to 20 s while a quorum needs it, and then takes up to 5 s. */
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

    /** When a whole cluster stops, waiting for a quorum gains nothing. */
    private static final Duration GROUP_TERMINATION_TIMEOUT = Duration.ofSeconds(5);

    /** A killed process loses its command line before the kernel closes its sockets. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_REPORTED_LOG_LINES = 12;

    private final String name;
    private final List<String> arguments;
    private final List<Integer> ports;
    private final Path pidFile;
    private final Path logFile;
    private volatile @Nullable Process child;
    private volatile long logStartOffset;

    /** Describes {@code tierstream ARGUMENTS}, which binds {@code ports} and serves on the first. */
    ManagedProcess(Path clusterDirectory, String name, List<String> arguments, List<Integer> ports) {
        this.name = name;
        this.arguments = arguments;
        this.ports = ports;
        pidFile = clusterDirectory.resolve("pids").resolve(name + ".pid");
        logFile = clusterDirectory.resolve("logs").resolve(name + ".log");
    }

    public String getName() {
        return name;
    }

    /** Returns the file that receives the standard output and error of every start. */
    public Path getLogFile() {
        return logFile;
    }

    /** Returns the process if it is running or paused. */
    public Optional<ProcessHandle> findHandle() throws IOException {
        Process process = child;
        if (process != null && process.isAlive()) {
            return Optional.of(process.toHandle());
        }
        String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
        return pid.matches("[0-9]{1,18}")
                ? ProcessHandle.of(Long.parseLong(pid)).filter(this::hasExpectedArguments)
                : Optional.empty();
    }

    public boolean isRunning() throws IOException {
        return findHandle().isPresent();
    }

    /** Sends SIGKILL, and waits until the process has ended. Has no effect if it is not running. */
    public void kill() throws IOException {
        // A node's child shares its memory, and so has its arguments. It ends by itself, just after the node.
        List<ProcessHandle> children =
                findHandle().stream().flatMap(ProcessHandle::children).toList();
        findHandle().ifPresent(ProcessHandle::destroyForcibly);
        if (!Polling.waitUntil(
                () -> !isRunning() && children.stream().noneMatch(this::hasExpectedArguments), EXIT_TIMEOUT)) {
            throw new IOException("%s still runs %d s after SIGKILL".formatted(name, EXIT_TIMEOUT.toSeconds()));
        }
        Files.deleteIfExists(pidFile);
    }

    /** Sends SIGTERM, and SIGKILL after a timeout. Returns when the process has ended. */
    public void terminate() throws IOException {
        terminateAll(List.of(this), TERMINATION_TIMEOUT);
    }

    /** Sends SIGSTOP. Has no effect if the process is not running. */
    public void pause() throws IOException {
        sendSignal("STOP");
    }

    /** Sends SIGCONT. Has no effect if the process is not running. */
    public void resume() throws IOException {
        sendSignal("CONT");
    }

    /** Ends {@code processes} concurrently: SIGTERM, and SIGKILL after a timeout. */
    static void terminateAll(List<ManagedProcess> processes) throws IOException {
        terminateAll(processes, GROUP_TERMINATION_TIMEOUT);
    }

    private static void terminateAll(List<ManagedProcess> processes, Duration timeout) throws IOException {
        for (ManagedProcess process : processes) {
            process.findHandle().ifPresent(ProcessHandle::destroy);
            process.resume();
        }
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (ManagedProcess process : processes) {
            Polling.waitUntil(() -> !process.isRunning(), Duration.ofNanos(deadlineNanos - System.nanoTime()));
            process.kill();
        }
    }

    void checkPortsAreFree() throws IOException {
        for (int port : ports) {
            if (!Polling.waitUntil(() -> LoopbackPorts.isFree(port), PORT_RELEASE_TIMEOUT)) {
                throw new IOException(
                        "port=%d of %s is in use; stop the process that has it, or start a new cluster with another --base-port"
                                .formatted(port, name));
            }
        }
    }

    boolean isListening() {
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(InetAddress.ofLiteral(ClusterSpec.HOST), ports.getFirst()),
                    CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Starts the process in its own session, where signals from the terminal do not reach it. A {@code temporary} one ends with this process. */
    void launch(boolean temporary) throws IOException {
        String launcher = System.getProperty(LAUNCHER_PROPERTY);
        if (launcher == null) {
            throw new IOException("system property %s is not set; run bin/tierstream".formatted(LAUNCHER_PROPERTY));
        }
        // Both wrappers, and the launcher, replace themselves with the next program, so the pid is that of the JVM.
        List<String> command =
                new ArrayList<>(List.of(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup", launcher));
        command.addAll(arguments);
        if (temporary) {
            command.add("--parent-pid=" + ProcessHandle.current().pid());
        }
        Files.createDirectories(pidFile.getParent());
        Files.createDirectories(logFile.getParent());
        logStartOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
        var builder = new ProcessBuilder(command);
        // Settings that are meant for another node would override the files of the local cluster.
        builder.environment().keySet().removeIf(name -> name.startsWith(NodeConfig.VARIABLE_PREFIX));
        if (isInTemporaryDirectory()) {
            // A process that is killed while it extracts a native library leaves the file, which then goes with the
            // cluster.
            builder.environment()
                    .merge(
                            JAVA_OPTIONS_VARIABLE,
                            "-Djava.io.tmpdir=" + pidFile.getParent(),
                            (given, added) -> given + " " + added);
        }
        Process process = builder.redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true)
                .start();
        child = process;
        Files.writeString(pidFile, process.pid() + "\n");
    }

    /** Returns whether the cluster is on the mount of {@code java.io.tmpdir}, under a path that a JVM flag can name. */
    private boolean isInTemporaryDirectory() throws IOException {
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        return pidFile.startsWith(temporaryDirectory)
                && pidFile.toString().chars().noneMatch(Character::isWhitespace)
                && Files.getFileStore(pidFile.getParent()).equals(Files.getFileStore(temporaryDirectory));
    }

    /** Throws with the end of the log if the process that {@link #launch} started has exited. */
    void checkNotExited() throws IOException {
        Process process = child;
        if (process == null || process.isAlive()) {
            return;
        }
        List<String> lines;
        try (InputStream log = Files.newInputStream(logFile)) {
            log.skipNBytes(logStartOffset);
            lines = new String(log.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\t")) // Stack frames.
                    .toList();
        }
        throw new IOException("%s exited with status %d during start-up; the end of %s:%n  %s"
                .formatted(
                        name,
                        process.exitValue(),
                        logFile,
                        String.join(
                                "\n  ",
                                lines.subList(Math.max(0, lines.size() - MAX_REPORTED_LOG_LINES), lines.size()))));
    }

    private boolean hasExpectedArguments(ProcessHandle handle) {
        return handle.info()
                .arguments()
                .map(actual -> List.of(actual).containsAll(arguments))
                .orElse(false);
    }

    private void sendSignal(String signalName) throws IOException {
        Optional<ProcessHandle> handle = findHandle();
        if (handle.isPresent()) {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -%s %d".formatted(signalName, handle.get().pid()))
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        }
    }
}
