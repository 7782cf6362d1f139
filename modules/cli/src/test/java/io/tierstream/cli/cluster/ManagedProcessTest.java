package io.tierstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
    private static final String SLEEP_SECONDS = "600";

    @TempDir
    Path directory;

    private Process sleeper;

    @BeforeEach
    void startSleeperAndWriteItsPid() throws IOException {
        sleeper = new ProcessBuilder("sleep", SLEEP_SECONDS).start();
        Files.writeString(Files.createDirectory(directory.resolve("pids")).resolve("node-1.pid"), sleeper.pid() + "\n");
    }

    @AfterEach
    void killSleeper() {
        sleeper.destroyForcibly();
    }

    @Test
    void neverSignalsAnotherProcessThatReusesThePid() throws IOException {
        var node = new ManagedProcess(directory, "node-1", List.of("node", directory.toString()), List.of());

        assertThat(node.isRunning()).isFalse();
        ManagedProcess.terminateAll(List.of(node));
        assertThat(sleeper.isAlive()).isTrue();
    }

    @Test
    void terminatesAPausedProcessWithoutSigkill() throws IOException {
        var node = new ManagedProcess(directory, "node-1", List.of(SLEEP_SECONDS), List.of());
        assertThat(Polling.waitUntil(node::isRunning, Duration.ofSeconds(10))).isTrue();
        node.pause();

        ManagedProcess.terminateAll(List.of(node));

        assertThat(sleeper.onExit().join().exitValue()).as("128 + SIGTERM").isEqualTo(143);
    }
}
