package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class UsageErrorTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            stream                                               | Missing required subcommand
            stream creat s $ENDPOINTS                            | stream create
            stream create s --routing round $ENDPOINTS           | 'round'
            stream create s --segment-target 4Mbit $ENDPOINTS    | '4Mbit' is not a rate
            stream create s --segment-target 0 $ENDPOINTS        | --segment-target=0
            stream create s --retention 3M $ENDPOINTS            | ambiguous
            stream update s $ENDPOINTS                           | at least one of
            stream scale s $ENDPOINTS                            | --split-at or --merge-at
            stream files s --from 1h --to 2h $ENDPOINTS          | must not be after --to
            stream list --endpoints localhost                    | host:port
            stream list --endpoints ,                            | at least one host:port
            append s $ENDPOINTS                                  | exactly one of --key-field and --key
            append s --key k --key-field f $ENDPOINTS            | exactly one of --key-field and --key
            append s --key k --writer-id w $ENDPOINTS            | both --writer-id and --sequence-field
            read s --from 01/02/2027 $ENDPOINTS                  | '01/02/2027' is not ISO 8601
            append s --key m\uFFFDn $ENDPOINTS                   | is not valid UTF-8
            append s --key-field m\uFFFDn $ENDPOINTS             | is not valid UTF-8
            read s --speed 0 $ENDPOINTS                          | --speed=0.0
            read s --key a --key-prefix b $ENDPOINTS             | exclude each other
            cluster start --nodes 0 $DIR                         | --nodes=0 is outside the range [1, 50]
            cluster start --base-port 65500 $DIR                 | --base-port=65500
            cluster start --set journal.size=1GiB $DIR           | 'journal.size' is unknown
            cluster start --set journal.capacity=lots $DIR       | journal.capacity
            cluster start --set node.id=9 $DIR                   | node.id cannot be overridden
            cluster start --set journal.replication-factor=5 $DIR | exceeds --nodes=3
            cluster status $DIR $ENDPOINTS                       | exclude each other
            """)
    void exitsWithStatusTwoAndNamesTheCause(String commandLine, String expectedMessage) throws IOException {
        try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String[] arguments = commandLine.split(" ");
            for (int index = 0; index < arguments.length; index++) {
                arguments[index] = arguments[index]
                        .replace("$ENDPOINTS", "--endpoints=127.0.0.1:" + silentServer.getLocalPort())
                        .replace("$DIR", "--dir=" + directory);
            }
            var errors = new StringWriter();

            int exitStatus =
                    Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);

            assertThat(exitStatus).isEqualTo(2);
            assertThat(errors.toString()).startsWith("tierstream: ").contains(expectedMessage);
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void printsHelpForEveryCommand() {
        assertHelpIsAvailable(Main.createCommandLine());
    }

    private static void assertHelpIsAvailable(CommandLine command) {
        assertThat(command.getUsageMessage()).contains("--help");
        assertThat(command.getCommandSpec().usageMessage().description()).isNotEmpty();
        command.getSubcommands().values().forEach(UsageErrorTest::assertHelpIsAvailable);
    }

    @Test
    void helpOfEveryCommandHasAnExampleThatParses() {
        var softly = new SoftAssertions();
        assertExamplesParse(Main.createCommandLine(), softly);
        softly.assertAll();
    }

    private static void assertExamplesParse(CommandLine command, SoftAssertions softly) {
        List<String> examples = Arrays.stream(
                        command.getCommandSpec().usageMessage().footer())
                .filter(line -> line.matches(" {2}(.* (\\||&&) )?tierstream .*"))
                .map(line -> line.replaceFirst(".*?tierstream ", "").replaceFirst(" +[>|#].*", ""))
                .toList();
        if (command.getSubcommands().isEmpty()) {
            softly.assertThat(examples)
                    .as(command.getCommandSpec().qualifiedName())
                    .isNotEmpty();
        }
        for (String example : examples) {
            String[] arguments = example.replaceAll("['\"]", "").split(" +");
            softly.assertThatCode(() -> Main.createCommandLine(arguments).parseArgs(arguments))
                    .as(example)
                    .doesNotThrowAnyException();
        }
        command.getSubcommands().values().forEach(subcommand -> assertExamplesParse(subcommand, softly));
    }
}
