package io.tierstream.cli;

import io.tierstream.cli.output.StandardOutput;
import io.tierstream.cli.read.CommandOutput;
import io.tierstream.cli.read.CutPrinter;
import io.tierstream.cli.read.GroupPrinter;
import io.tierstream.cli.read.PollPrinter;
import io.tierstream.cli.read.StopSignal;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.ResumableReader;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.text.EventPrinter;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.TimeParser;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
            "  tierstream read fleet --latest --key-prefix us-west/",
            "  tierstream read fleet --from tail --follow --format json",
            "  tierstream read fleet --cut yesterday.json --save-cut today.json",
            "  tierstream read fleet --event-from 2027-01-07T08:00Z --event-to 2027-01-07T09:00Z",
            "  tierstream read fleet --group dispatch --follow",
            "  tierstream read fleet --group billing --exec ./load.py",
            "  tierstream read fleet --key-prefix us-west/ --from 2027-01-07T08:00Z --to 2027-01-07T09:00Z --speed 5"
        })
final class ReadCommand implements Callable<Integer> {
    private static final int OUTPUT_BUFFER_BYTES = 256 << 10;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    /** The maximum. A member that expires while --exec has its batch would repeat that batch forever. */
    private static final Duration COMMAND_TIMEOUT = Duration.ofDays(365);

    @Parameters(paramLabel = "NAME", description = StreamCommand.NAME_HELP)
    String streamName;

    @Option(
            names = "--from",
            paramLabel = "start|tail|TIME|CUT",
            description = "Default: start. TIME is an inclusive append time: " + TimeParser.FORMS + ".")
    @Nullable
    String startPosition;

    @Option(
            names = "--cut",
            paramLabel = "FILE",
            description = "Start at the cut in FILE, from --save-cut or `group describe --json`, instead of at --from.")
    @Nullable
    Path cutFile;

    @Option(
            names = "--save-cut",
            paramLabel = "FILE",
            description = "Write the cut after the confirmed lines to FILE, every second and at the end.")
    @Nullable
    Path savedCutFile;

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end.")
    @Nullable
    TimeArgument toTime;

    @Option(
            names = "--event-from",
            paramLabel = "TIME",
            description = "Only events whose event time is TIME or later, whenever they were appended.")
    @Nullable
    TimeArgument eventFromTime;

    @Option(names = "--event-to", paramLabel = "TIME", description = "Only events whose event time is before TIME.")
    @Nullable
    TimeArgument eventToTime;

    @Option(names = "--key-prefix", paramLabel = "PREFIX", description = "Only keys that start with PREFIX.")
    @Nullable
    Bytes keyPrefix;

    @Option(names = "--key", paramLabel = "KEY", description = "Only this key.")
    @Nullable
    Bytes key;

    @Option(names = "--follow", description = "Continue with new events. Otherwise end at the tail as of the start.")
    boolean follow;

    @Option(
            names = "--latest",
            description =
                    "Only the latest event of each selected key, in key order. Allows --key, --key-prefix and --format.")
    boolean latest;

    @Option(
            names = "--untiered",
            description = "Only the events that are not in the object store yet, which it does not need."
                    + " It salvages a cluster that has lost its bucket.")
    boolean untiered;

    @Option(
            names = "--speed",
            paramLabel = "FACTOR",
            description = "Print at FACTOR times the pace of the append times or, with --event-from or --event-to,"
                    + " of the event times. Default: as fast as possible.")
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

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "With --group or --save-cut, run the shell COMMAND for each batch of lines, which are its input."
                            + " The position passes a batch only if COMMAND exits with 0.")
    @Nullable
    String command;

    @Option(
            names = "--commit-on-write",
            description =
                    "With --group or --save-cut, let the position pass a line once a pipe or socket has accepted it."
                            + " If the program that reads them fails, its unhandled lines are skipped.")
    boolean commitOnWrite;

    @Mixin
    ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
        if (speed != null && !(speed > 0 && Double.isFinite(speed))) {
            throw Converters.createUsageError("--speed=%s must be a number greater than 0".formatted(speed));
        }
        if (key != null && keyPrefix != null) {
            throw Converters.createUsageError("--key and --key-prefix exclude each other");
        }
        if (latest) {
            checkLatestOptions();
        }
        if (untiered && (groupName != null || savedCutFile != null)) {
            throw Converters.createUsageError("--untiered excludes --group and --save-cut");
        }
        checkConfirmation();
        GroupStart start = resolveStart();
        // A group or a cut replaces a relative bound with its own, and the client then checks the order.
        if (!(eventFromTime instanceof TimeArgument.Relative
                && (groupName != null || start instanceof GroupStart.Cut))) {
            Converters.checkTimeOrder("--event-from", eventFromTime, "--event-to", eventToTime, connection);
        }
        var output = new StandardOutput();
        connection.progressCounter = output::getWriteCount;
        try {
            if (groupName != null) {
                readGroup(groupName, start, output);
            } else if (savedCutFile != null) {
                readWithCuts(savedCutFile, start, output);
            } else {
                readStream(start, new EventPrinter(new BufferedOutputStream(output, OUTPUT_BUFFER_BYTES), format));
            }
        } catch (IOException exception) {
            if (!output.hasFailed()) {
                throw exception;
            }
            output.checkWrites();
        }
        return ExitCode.OK;
    }

    /** The writer of a pipe cannot tell a program that has handled its lines from one that has read them and will fail. */
    private void checkConfirmation() throws IOException {
        boolean savesPosition = groupName != null || savedCutFile != null;
        if (command != null && commitOnWrite) {
            throw Converters.createUsageError("--exec and --commit-on-write exclude each other");
        } else if (command != null || commitOnWrite) {
            if (!savesPosition) {
                throw Converters.createUsageError(
                        (commitOnWrite ? "--commit-on-write" : "--exec") + " needs --group or --save-cut");
            }
        } else if (savesPosition && StandardOutput.isPipeOrSocket()) {
            throw Converters.createUsageError(
                    "standard output is a pipe or socket, which cannot confirm that its lines were handled; pass --exec COMMAND,"
                            + " or --commit-on-write to accept that a failing program skips lines");
        }
    }

    private void checkLatestOptions() {
        boolean hasOtherOption = Stream.of(
                        startPosition,
                        cutFile,
                        savedCutFile,
                        toTime,
                        eventFromTime,
                        eventToTime,
                        speed,
                        groupName,
                        command)
                .anyMatch(Objects::nonNull);
        if (hasOtherOption || follow || untiered) {
            throw Converters.createUsageError(
                    "of the options of `read`, --latest allows only --key, --key-prefix and --format");
        }
    }

    private GroupStart resolveStart() throws IOException {
        if (cutFile != null && startPosition != null) {
            throw Converters.createUsageError("--from and --cut exclude each other");
        }
        boolean isFirstRun = cutFile != null
                && savedCutFile != null
                && cutFile.toAbsolutePath()
                        .normalize()
                        .equals(savedCutFile.toAbsolutePath().normalize())
                && Files.notExists(cutFile);
        GroupStart start = cutFile != null && !isFirstRun
                ? CutFile.readCut(cutFile)
                : Converters.convertStart("--from", Objects.requireNonNullElse(startPosition, "start"), connection);
        if (start instanceof GroupStart.Time(Instant time)
                && toTime != null
                && time.isAfter(toTime.resolveTime(connection::getClusterTime))
                && !hasExistingGroup()) {
            Converters.checkTimeOrder(new TimeArgument.Absolute(time), toTime, connection);
        }
        return start;
    }

    /** Returns whether {@code --group} names an existing group, which ignores {@code --from}. */
    private boolean hasExistingGroup() {
        return groupName != null
                && connection.callAdmin(admin -> admin.listGroups(streamName)).stream()
                        .anyMatch(group -> group.name().equals(groupName));
    }

    private void readStream(GroupStart start, EventPrinter printer) throws IOException {
        ReaderOptions options = createReaderOptions(start);
        try (TierstreamClient client = connection.connectClient();
                EventReader reader = createReader(client, options)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(POLL_TIMEOUT)) {
                    printer.printEvent(event);
                }
                printer.flush();
            }
        }
    }

    private EventReader createReader(TierstreamClient client, ReaderOptions options) {
        if (latest) {
            return client.createLatestReader(streamName, options);
        }
        return untiered ? client.createUntieredReader(streamName, options) : client.createReader(streamName, options);
    }

    private void readWithCuts(Path file, GroupStart start, StandardOutput output) throws IOException {
        ReaderOptions options = createReaderOptions(start);
        try (TierstreamClient client = connection.connectClient();
                ResumableReader reader = client.createReader(streamName, options);
                var signal = StopSignal.installHook();
                var commandOutput = command == null ? null : new CommandOutput(command)) {
            var printer = new PollPrinter(commandOutput == null ? output : commandOutput, format, System::nanoTime);
            new CutPrinter(reader, cut -> CutFile.writeCut(file, cut)).printEvents(printer, signal::isReceived);
        }
    }

    private void readGroup(String group, GroupStart start, StandardOutput output) throws IOException {
        if (savedCutFile != null) {
            throw Converters.createUsageError("--group excludes --save-cut; `group describe --json` prints its cut");
        }
        if (toTime != null && follow) {
            throw Converters.createUsageError("with --group, --to and --follow exclude each other");
        }
        if (eventToTime instanceof TimeArgument.Relative) {
            throw Converters.createUsageError("with --group, --event-to must be an absolute time, because the group"
                    + " would discard events that its next run selects; --to leaves later events unread");
        }
        GroupOptions options = createGroupOptions(start);
        try (TierstreamClient client = connection.connectClient();
                GroupReader reader = client.joinReaderGroup(streamName, group, options);
                var signal = StopSignal.installHook();
                var commandOutput = command == null ? null : new CommandOutput(command)) {
            new GroupPrinter(reader)
                    .printEvents(
                            new PollPrinter(commandOutput == null ? output : commandOutput, format, System::nanoTime),
                            signal::isReceived);
        }
    }

    GroupOptions createGroupOptions(GroupStart start) {
        GroupOptions options = GroupOptions.DEFAULT
                .withStart(start)
                .withMemberName(GroupPrinter.createMemberName())
                .withFollow(follow)
                .withManualCommit(true)
                .withSelection(createReaderOptions(GroupStart.Boundary.START).withFollow(false));
        return command == null ? options : options.withProcessingTimeout(COMMAND_TIMEOUT);
    }

    private ReaderOptions createReaderOptions(GroupStart start) {
        ReaderOptions options = switch (start) {
            case GroupStart.Time(Instant time) -> ReaderOptions.DEFAULT.withFromTime(time);
            case GroupStart.Cut cut -> ReaderOptions.DEFAULT.withFromCut(cut);
            case GroupStart.Boundary boundary ->
                boundary == GroupStart.Boundary.TAIL ? ReaderOptions.DEFAULT.withFromTail() : ReaderOptions.DEFAULT;
        };
        options = toTime == null ? options : options.withToTime(toTime.resolveTime(connection::getClusterTime));
        options = options.withEventTimes(connection.resolveTime(eventFromTime), connection.resolveTime(eventToTime));
        options =
                eventFromTime instanceof TimeArgument.Relative(Duration age) ? options.withEventFromAge(age) : options;
        options = speed == null ? options : options.withSpeed(speed);
        options = key == null ? options : options.withKey(key);
        return (keyPrefix == null ? options : options.withKeyPrefix(keyPrefix)).withFollow(follow);
    }
}
