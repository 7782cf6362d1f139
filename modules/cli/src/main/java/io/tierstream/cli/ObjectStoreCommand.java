package io.tierstream.cli;

import io.tierstream.s3emulator.S3Emulator;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream object-store} and its {@code serve} subcommand. */
@Command(
        name = "object-store",
        description = "Run the S3 emulator, or inject faults into it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = ObjectStoreSetCommand.class)
final class ObjectStoreCommand {
    private static final int MAX_PORT = 65_535;

    @Command(
            name = "serve",
            description = "Run the S3 emulator in the foreground. It does not check credentials.",
            footer = {
                "%nExample:",
                "  mkdir -p objects/my-bucket && tierstream object-store serve --port 9000 --data-dir objects"
            })
    void serveObjects(
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            defaultValue = "127.0.0.1",
                            description = "The address to bind. Default: ${DEFAULT-VALUE}.")
                    String host,
            @Option(names = "--port", paramLabel = "PORT", required = true, description = "0 selects a free port.")
                    int port,
            @Option(
                            names = "--data-dir",
                            paramLabel = "DIR",
                            required = true,
                            description = "An object is the file DIR/BUCKET/KEY.")
                    Path dataDirectory,
            @Mixin ParentOption parent)
            throws IOException, InterruptedException {
        if (port < 0 || port > MAX_PORT) {
            throw Converters.createUsageError("--port=%d is outside the range [0, %d]".formatted(port, MAX_PORT));
        }
        parent.haltOnParentExit();
        // An upload is renamed into its bucket after a sync, so the process may end at any time.
        try (S3Emulator emulator = S3Emulator.start(host, port, dataDirectory)) {
            System.err.printf("Serving %s at http://%s:%d%n", dataDirectory, host, emulator.getPort());
            Thread.currentThread().join();
        }
    }
}
