package io.tierstream.checker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@code bin/tierstream}, which the system property {@code tierstream.launcher} names. */
public final class Launcher {
    /** The outcome of a command. */
    public record Result(int exitStatus, String output, String errorOutput) {}

    static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

    private Launcher() {}

    static void setHostsFile(ProcessBuilder builder, String hostsFile) {
        builder.environment()
                .merge(
                        "TIERSTREAM_JAVA_OPTS",
                        " -Djdk.net.allowAmbiguousIPAddressLiterals=true -D" + HOSTS_FILE_PROPERTY + "=" + hostsFile,
                        String::concat);
    }

    static ProcessBuilder createBuilder(List<String> arguments) {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(System.getProperty("tierstream.launcher"));
        return new ProcessBuilder(command);
    }

    static ProcessBuilder createClientBuilder(
            String endpoints, @Nullable Credentials credentials, List<String> arguments) {
        ProcessBuilder builder = createBuilder(arguments);
        builder.environment().put("TIERSTREAM_ENDPOINTS", endpoints);
        builder.environment().putAll(Security.getCommandEnvironment(credentials));
        String hostsFile = System.getProperty(HOSTS_FILE_PROPERTY);
        if (hostsFile != null) {
            setHostsFile(builder, hostsFile);
        }
        return builder;
    }

    /** Runs a client command until it exits. */
    public static Result runCommand(
            String endpoints, @Nullable Credentials credentials, List<String> arguments, byte[] input) {
        try {
            Path inputFile = Files.write(Files.createTempFile("check-promises", ".input"), input);
            Path errorFile = Files.createTempFile("check-promises", ".error");
            try {
                ProcessBuilder builder = createClientBuilder(endpoints, credentials, arguments)
                        .redirectInput(inputFile.toFile())
                        .redirectError(errorFile.toFile());
                Process process = builder.start();
                String output = new String(process.getInputStream().readAllBytes(), UTF_8);
                return new Result(process.onExit().join().exitValue(), output, Files.readString(errorFile));
            } finally {
                Files.delete(inputFile);
                Files.delete(errorFile);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static boolean isInstalled(String program) {
        return Arrays.stream(System.getenv("PATH").split(":"))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }

    /** Runs a program of the operating system, and throws unless it succeeds. */
    public static void runProgram(String... command) {
        try {
            int exitStatus = new ProcessBuilder(command)
                    .inheritIO()
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            if (exitStatus != 0) {
                throw new IllegalStateException(
                        "command=%s failed with exitStatus=%d".formatted(List.of(command), exitStatus));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
