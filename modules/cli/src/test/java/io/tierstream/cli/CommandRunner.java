package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Runs {@code bin/tierstream} as a user does. It reads both outputs to their end, so a background process that inherits
 * one of them causes a timeout.
 *
 * @param endpoints the value of {@code TIERSTREAM_ENDPOINTS}, or empty
 */
record CommandRunner(Path workingDirectory, String endpoints) {
    private static final long TIMEOUT_SECONDS = 180;
    private static final long EXIT_TIMEOUT_SECONDS = 20;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** A finished command. */
    record Result(int exitStatus, String output, String errors) {
        Result assertStatus(int expectedStatus) {
            assertThat(exitStatus).as("%s%n%s", output, errors).isEqualTo(expectedStatus);
            assertThat(errors).as("no stack trace").doesNotContain("\tat ");
            return this;
        }

        List<String> getLines() {
            return output.lines().toList();
        }

        JsonNode parseJson() {
            return CommandRunner.parseJson(output);
        }
    }

    static JsonNode parseJson(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Runs a command that must succeed. {@code commandLine} is split at spaces. */
    Result runCommand(String commandLine) throws IOException {
        return runWithInput(commandLine, "").assertStatus(0);
    }

    /** Runs a command that must exit with {@code expectedStatus} and no result, and returns its standard error. */
    String runFailingCommand(int expectedStatus, String commandLine) throws IOException {
        Result result = runWithInput(commandLine, "").assertStatus(expectedStatus);
        assertThat(result.output).isEmpty();
        return result.errors;
    }

    Result runWithInput(String commandLine, String input) throws IOException {
        Process process = startProcess(commandLine);
        try (OutputStream standardInput = process.getOutputStream()) {
            standardInput.write(input.getBytes(UTF_8));
        }
        return waitForResult(process);
    }

    Process startProcess(String commandLine) throws IOException {
        return createProcessBuilder(commandLine).start();
    }

    ProcessBuilder createProcessBuilder(String commandLine) {
        List<String> command = new ArrayList<>(List.of(commandLine.split(" ")));
        command.addFirst(System.getProperty("tierstream.launcher"));
        var builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
        builder.environment().put(ConnectionOptions.ENDPOINTS_VARIABLE, endpoints);
        return builder;
    }

    static Result waitForResult(Process process) {
        CompletableFuture<String> output = readText(process.getInputStream());
        CompletableFuture<String> errors = readText(process.getErrorStream());
        try {
            CompletableFuture.allOf(output, errors, process.onExit())
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException exception) {
            process.toHandle().destroy(); // Unlike Process.destroy, this leaves the outputs readable.
            String lastErrors = errors.completeOnTimeout("unavailable", EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            throw new AssertionError("the command did not finish; its standard error:\n" + lastErrors, exception);
        } finally {
            process.destroy();
        }
        return new Result(process.exitValue(), output.join(), errors.join());
    }

    private static CompletableFuture<String> readText(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return new String(stream.readAllBytes(), UTF_8);
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                task -> Thread.ofPlatform().daemon().start(task));
    }
}
