package io.tierstream.cli;

import io.tierstream.cli.read.EventPrinter;
import io.tierstream.cli.read.GroupPrinter;
import io.tierstream.cli.read.PacedReader;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream read}. */
@Command(
        name = "read",
        description = "Print the events of a stream, one per line, in append order for each key.",
        footer = {
            "%nExamples:",
            "  tierstream read fleet --key us-west/truck-7",
            "  tierstream read fleet --from tail --follow --format json",
            "  tierstream read fleet --group dispatch --follow",
            "  tierstream read fleet --key-prefix us-west/ --from 2027-01-07T08:00Z --to 2027-01-07T09:00Z --speed 5"
        })
final class ReadCommand implements Callable<Integer> {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    @Parameters(paramLabel = "NAME", description = StreamCommand.NAME_HELP)
    String streamName;

    @Option(
            names = "--from",
            paramLabel = "start|tail|TIME",
            description = "Default: start. TIME is an inclusive append time: " + TimeParser.FORMS + ".")
    String startPosition = "start";

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end.")
    @Nullable
    Instant toTime;

    @Option(names = "--key-prefix", paramLabel = "PREFIX", description = "Only keys that start with PREFIX.")
    @Nullable
    Bytes keyPrefix;

    @Option(names = "--key", paramLabel = "KEY", description = "Only this key.")
    @Nullable
    Bytes key;

    @Option(names = "--follow", description = "Continue with new events. Otherwise end at the tail as of the start.")
    boolean follow;

    @Option(
            names = "--speed",
            paramLabel = "FACTOR",
            description = "Print at FACTOR times the pace of the append times. Default: as fast as possible.")
    @Nullable
    Double speed;

    @Option(
            names = "--format",
            paramLabel = "value|json",
            description = "value (default): the bytes unchanged. json: also key, times, position and headers.")
    EventPrinter.Format format = EventPrinter.Format.VALUE;

    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "Share the stream with the other members of a reader group, and continue where it stopped."
                    + " --from applies only if the group is new.")
    @Nullable
    String groupName;

    @Mixin
    ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
        if (speed != null && !(speed > 0 && Double.isFinite(speed))) {
            throw Converters.createUsageError("--speed=%s must be a number greater than 0".formatted(speed));
        }
        var printer = new EventPrinter(new FileOutputStream(FileDescriptor.out), format);
        try {
            if (groupName == null) {
                readStream(printer);
            } else {
                readGroup(groupName, printer);
            }
        } catch (IOException exception) {
            // The JDK exposes EPIPE only through the message. A consumer such as `head` has read all that it needs.
            if (!"Broken pipe".equals(exception.getMessage())) {
                throw new IOException("cannot write to standard output: " + exception.getMessage(), exception);
            }
        }
        return ExitCode.OK;
    }

    private void readStream(EventPrinter printer) throws IOException {
        ReaderOptions options = createReaderOptions();
        try (TierstreamClient client = connection.connectClient();
                EventReader reader = client.createReader(streamName, options)) {
            printEvents(speed == null ? reader : new PacedReader(reader, speed, System::nanoTime), printer);
        }
    }

    private void readGroup(String group, EventPrinter printer) throws IOException {
        if (toTime != null || key != null || keyPrefix != null || speed != null) {
            throw Converters.createUsageError(
                    "--group reads every event, and excludes --to, --key, --key-prefix and --speed");
        }
        GroupOptions options = GroupOptions.DEFAULT
                .withStart(Converters.convertStart("--from", startPosition))
                .withMemberName("read-" + ProcessHandle.current().pid())
                .withFollow(follow);
        try (TierstreamClient client = connection.connectClient()) {
            new GroupPrinter(client.joinReaderGroup(streamName, group, options)).printEvents(printer);
        }
    }

    private static void printEvents(EventReader reader, EventPrinter printer) throws IOException {
        while (!reader.isEndOfStream()) {
            for (Event event : reader.poll(POLL_TIMEOUT)) {
                printer.printEvent(event);
            }
            printer.flush();
        }
    }

    private ReaderOptions createReaderOptions() {
        ReaderOptions options = createStartOptions().withFollow(follow);
        Converters.checkTimeOrder(options.fromTime(), toTime);
        if (toTime != null) {
            options = options.withToTime(toTime);
        }
        if (key != null && keyPrefix != null) {
            throw Converters.createUsageError("--key and --key-prefix exclude each other");
        }
        if (key != null) {
            return options.withKey(key);
        }
        return keyPrefix == null ? options : options.withKeyPrefix(keyPrefix);
    }

    private ReaderOptions createStartOptions() {
        GroupStart start = Converters.convertStart("--from", startPosition);
        if (start instanceof GroupStart.Time(Instant time)) {
            return ReaderOptions.DEFAULT.withFromTime(time);
        }
        return start == GroupStart.Boundary.TAIL ? ReaderOptions.DEFAULT.withFromTail() : ReaderOptions.DEFAULT;
    }
}
