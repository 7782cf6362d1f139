package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher chooses JVM options by the command, and they must not conflict with those for help. */
class LauncherIT {
    @TempDir
    Path temporaryDirectory;

    @ParameterizedTest
    @ValueSource(strings = {"node", "cluster start", "stream create", "bench ingest", "append"})
    void printsHelp(String command) throws IOException {
        var commands = new CommandRunner(temporaryDirectory, "");

        assertThat(commands.runCommand(command + " --help").output()).contains("Usage: tierstream " + command);
    }
}
