package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.cli.output.StandardOutput;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Release;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.Units;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code tierstream} command. Results go to standard output, and everything else to standard error.
 *
 * <p>A command reports an expected failure by throwing a {@link TierstreamException} or an {@link IOException}, of which
 * only the message is printed. The exit status is 2 for a usage error or {@code INVALID_ARGUMENT}, and otherwise 1.
 */
@Command(
        name = "tierstream",
        description = "A distributed stream store that tiers to Parquet in object storage.",
        versionProvider = Main.VersionProvider.class,
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "%nExamples:",
            "  tierstream demo",
            "  tierstream cluster start",
            "  tierstream stream create fleet",
            "  tierstream append fleet events.jsonl --key-field truck",
            "  tierstream read fleet --key-prefix us-west/ --from 15m"
        })
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            StreamCommand.class,
            AppendCommand.class,
            ReadCommand.class,
            TierJournalsCommand.class,
            RestoreCommand.class,
            GroupCommand.class,
            TokenCommand.class,
            SecurityCommand.class,
            NodeCommand.class,
            ObjectStoreCommand.class,
            BenchCommand.class,
            CompletionCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean versionRequested;

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "tierstream %s (feature level %d)"
                        .formatted(Release.CURRENT.version(), Release.CURRENT.maxFeatureLevel())
            };
        }
    }

    public static void main(String[] arguments) {
        CompletableFuture<Void> preloading = ClientPreloader.startPreloading(List.of(arguments));
        var output = new StandardOutput();
        System.setOut(new PrintStream(new BufferedOutputStream(output), true, UTF_8));
        CommandLine commandLine = createCommandLine(arguments);
        preloading.join();
        int exitStatus = commandLine.execute(arguments);
        try {
            output.checkWrites(); // A PrintStream throws no exception.
        } catch (IOException exception) {
            System.err.println("tierstream: " + exception.getMessage());
            exitStatus = ExitCode.SOFTWARE;
        }
        // A failed command may not have loaded the classes that later ones need.
        String archiveFileName = System.getProperty(ClassArchive.FILE_PROPERTY);
        if (exitStatus == ExitCode.OK && archiveFileName != null) {
            ClassArchive.writeArchive(archiveFileName);
        }
        System.exit(exitStatus);
    }

    /** Builds the model of only the command that {@code arguments} name, if they name one, to shorten the start-up. */
    static CommandLine createCommandLine(String... arguments) {
        var commandLine = new CommandLine(new Main());
        if (!List.of(arguments).equals(List.of("--version"))) {
            // Reading the annotations of all commands would load each of their subcommands.
            selectNamed(COMMANDS, type -> type.getSimpleName().replace("Command", ""), arguments, 0)
                    .forEach(type -> commandLine.addSubcommand(createCommand(type, arguments)));
        }
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false) // A key can start with '@'.
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30)
                .registerConverter(String.class, Converters::checkEncoding)
                .registerConverter(Bytes.class, text -> Bytes.ofUtf8(Converters.checkEncoding(text)))
                .registerConverter(Duration.class, text -> Converters.convertText(text, Units::parseDuration))
                .registerConverter(TimeArgument.class, Converters::convertTime)
                .setParameterExceptionHandler(Main::handleUsageError)
                .setExecutionExceptionHandler(Main::handleFailure);
    }

    /** Adds the methods of a command with {@code addMethodSubcommands = false}, since the model of each takes about 15 ms. */
    private static CommandLine createCommand(Class<?> type, String[] arguments) {
        var command = new CommandLine(type);
        if (!command.getCommandSpec().isAddMethodSubcommands()) {
            selectNamed(
                            CommandLine.getCommandMethods(type, null),
                            method -> method.getAnnotation(Command.class).name(),
                            arguments,
                            1)
                    .forEach(command::addSubcommand);
        }
        return command;
    }

    /** Returns the command that the argument at {@code index} names, or else all {@code commands}. */
    private static <T> List<T> selectNamed(
            List<T> commands, Function<T, String> nameGetter, String[] arguments, int index) {
        for (T command : commands) {
            if (index < arguments.length && nameGetter.apply(command).equalsIgnoreCase(arguments[index])) {
                return List.of(command);
            }
        }
        return commands;
    }

    private static int handleUsageError(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.println("tierstream: " + String.valueOf(exception.getMessage()).replaceFirst("^Error: ", ""));
        UnmatchedArgumentException.printSuggestions(exception, errors);
        if (command.getSubcommands().isEmpty()) {
            errors.printf(
                    "Run `%s --help` for usage.%n", command.getCommandSpec().qualifiedName());
        } else {
            command.usage(errors);
        }
        return ExitCode.USAGE;
    }

    private static int handleFailure(Exception exception, CommandLine command, ParseResult parseResult)
            throws Exception {
        Exception failure = exception instanceof UncheckedIOException unchecked ? unchecked.getCause() : exception;
        String message = switch (failure) {
            case TierstreamException expected -> expected.getMessage();
            // Its message can be only the path.
            case FileSystemException expected -> expected.getClass().getSimpleName() + ": " + expected.getMessage();
            case IOException expected -> expected.getMessage();
            case null, default -> throw exception;
        };
        command.getErr().println("tierstream: " + message);
        return failure instanceof TierstreamException expected && expected.getCode() == ErrorCode.INVALID_ARGUMENT
                ? ExitCode.USAGE
                : ExitCode.SOFTWARE;
    }
}
