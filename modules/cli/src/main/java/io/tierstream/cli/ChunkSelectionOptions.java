package io.tierstream.cli;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.TimeParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which {@code stream files} and {@code stream sql} select events. */
final class ChunkSelectionOptions {
    @Option(names = "--from", paramLabel = "TIME", description = "Inclusive: " + TimeParser.FORMS + ".")
    @Nullable
    TimeArgument fromTime;

    @Option(names = "--to", paramLabel = "TIME", description = "Exclusive.")
    @Nullable
    TimeArgument toTime;

    @Option(names = "--key-prefix", paramLabel = "PREFIX", description = "Only keys with this prefix.")
    Bytes keyPrefix = Bytes.EMPTY;
}
