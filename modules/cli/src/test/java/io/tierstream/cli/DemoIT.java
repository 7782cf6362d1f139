package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @TempDir
    Path temporaryDirectory;

    @Test
    void showsEachStepVerifiesTheReplayAndCleansUp() throws IOException {
        String output = CommandRunner.waitForResult(startDemo()).assertStatus(0).output();

        assertThat(output)
                .contains(" split ", " tiering ")
                .containsSubsequence(" kill -9 ", " failover ", " replay ", " verified ", "P99", " done ");
        assertThat(findClusterProcesses()).isEmpty();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void cleansUpWhenItIsTerminatedDuringStartUp() throws IOException {
        Process demo = startDemo();
        try {
            assertThat(Polling.waitUntil(() -> findClusterProcesses().size() >= 4, Duration.ofSeconds(60)))
                    .isTrue();
        } finally {
            // SIGTERM runs the same shutdown hook as Ctrl-C, and is not ignored in a background job.
            demo.toHandle().destroy();
        }

        assertThat(new String(demo.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("\tat ");
        demo.onExit().join();
        assertThat(findClusterProcesses()).isEmpty();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    private Process startDemo() throws IOException {
        ProcessBuilder builder = new CommandRunner(temporaryDirectory, "").createProcessBuilder("demo --rate 1000");
        builder.environment().put("TIERSTREAM_JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory);
        return builder.start();
    }

    private List<ProcessHandle> findClusterProcesses() {
        String prefix = temporaryDirectory.resolve("tierstream-").toString();
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(prefix))
                .toList();
    }
}
