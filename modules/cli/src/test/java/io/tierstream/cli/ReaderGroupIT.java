package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.client.AssignmentListener;
import io.tierstream.client.Event;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupDescription;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.TierstreamException;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reader groups on three node processes, through the command line and the Java API. */
@Timeout(180)
class ReaderGroupIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private final TierstreamClient client = CLUSTER.getClient();
    private final CommandRunner commands = CLUSTER.getCommands();
    private final Path directory = CLUSTER.getWorkingDirectory();

    @Test
    void continuesAcrossScalingAndAClusterRestartAndResets() throws IOException {
        client.getAdmin().createStream("runs");
        List<String> oldLines = appendLines("runs", 0, 100);
        assertThat(commands.runCommand("read runs --group g --commit-on-write").getLines())
                .isEqualTo(oldLines);
        Files.writeString(
                directory.resolve("cut.json"),
                commands.runCommand("group describe runs g --json").output());
        commands.runCommand("stream scale runs --split-at m");
        List<String> newLines = appendLines("runs", 100, 50);
        LocalCluster cluster = CLUSTER.getCluster();
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            cluster.getNode(nodeId).kill();
        }
        cluster.start();

        assertThat(getLag("group describe runs g")).isEqualTo(50);
        assertThat(commands.runCommand("read runs --group g --commit-on-write").getLines())
                .isEqualTo(newLines);
        assertThat(commands.runCommand("read runs --group g --commit-on-write").getLines())
                .isEmpty();
        assertThat(getLag("group reset runs g --to 1h")).isEqualTo(150);
        assertThat(getLag("group reset runs other --cut cut.json")).isEqualTo(50);
        commands.runCommand("group delete runs g");
        JsonNode groups = commands.runCommand("group list runs --json").parseJson();
        assertThat(groups.findValuesAsText("name")).containsExactly("other");
        assertThat(commands.runFailingCommand(1, "group describe runs g")).contains("group='g' does not exist");
        assertThat(commands.runFailingCommand(2, "read runs --group a/b --commit-on-write"))
                .contains("a/b");
        assertThat(commands.runFailingCommand(2, "read runs --group g --commit-on-write --to 1h --follow"))
                .contains("--to");
    }

    @Test
    void commitsAndLeavesOnATerminationSignal() throws IOException, InterruptedException {
        client.getAdmin().createStream("signal");
        List<String> lines = appendLines("signal", 0, 100);
        Process follower = commands.startProcess("read signal --group g --commit-on-write --follow");
        try (BufferedReader output = follower.inputReader(UTF_8)) {
            assertThat(output.lines().limit(lines.size())).isEqualTo(lines);
            follower.toHandle().destroy();
            follower.waitFor();
        } finally {
            follower.destroyForcibly();
        }

        GroupDescription description = client.getAdmin().describeGroup("signal", "g");
        assertThat(description.members()).isEmpty();
        assertThat(description.lagEventCount()).isZero();
    }

    @Test
    void savesTheCutAfterWholeLinesOnATerminationSignal() throws IOException {
        client.getAdmin().createStream("signal-cut");
        List<String> lines = appendLines("signal-cut", 0, 100_000);
        Process reader = commands.startProcess("read signal-cut --save-cut signal.json --commit-on-write --follow");
        var printed = new ByteArrayOutputStream();
        try (InputStream output = reader.getInputStream()) {
            printed.write(output.read());
            reader.toHandle().destroy();
            output.transferTo(printed);
        } finally {
            reader.destroyForcibly();
        }

        String continued =
                commands.runCommand("read signal-cut --cut signal.json").output();
        assertThat((printed.toString(UTF_8) + continued).lines()).isEqualTo(lines);
    }

    @Test
    void commitsNothingThatCouldNotBeWritten() throws IOException, InterruptedException {
        client.getAdmin().createStream("pipe");
        Process follower = commands.startProcess("read pipe --group g --commit-on-write --follow");
        try {
            follower.getInputStream().close();
            appendLines("pipe", 0, 100);
            assertThat(follower.waitFor()).isZero();
        } finally {
            follower.destroyForcibly();
        }

        assertThat(getLag("group describe pipe g")).isEqualTo(100);
    }

    /** A program can read all lines of a pipe, and fail before it handles them. */
    @ParameterizedTest
    @CsvSource({"group, --group g", "cut, --save-cut piped.json"})
    void refusesAPipeAndPassesNoLine(String name, String options) throws IOException {
        String streamName = "crash-" + name;
        client.getAdmin().createStream(streamName);
        List<String> lines = appendLines(streamName, 0, 144);
        String command = "read %s %s".formatted(streamName, options);

        assertThat(commands.runFailingCommand(2, command)).contains("pipe", "--exec", "--commit-on-write");
        assertThat(client.getAdmin().listGroups(streamName)).isEmpty();
        assertThat(directory.resolve("piped.json")).doesNotExist();

        Path file = directory.resolve(streamName + ".txt");
        CommandRunner.waitForResult(commands.createProcessBuilder(command)
                        .redirectOutput(file.toFile())
                        .start())
                .assertStatus(0);
        assertThat(Files.readAllLines(file)).isEqualTo(lines);
        Files.deleteIfExists(directory.resolve("piped.json"));
    }

    /** The loader fails every second batch. */
    @ParameterizedTest
    @CsvSource({"group, --group g", "cut, --cut ./loaded.json --save-cut loaded.json"})
    void repeatsOnlyTheBatchWhoseCommandHasFailed(String name, String options) throws IOException {
        String streamName = "load-" + name;
        client.getAdmin().createStream(streamName);
        List<String> lines = IntStream.range(0, 4000)
                .mapToObj(index -> index + "x".repeat(1000))
                .toList();
        commands.runWithInput("append %s --key a".formatted(streamName), String.join("\n", lines))
                .assertStatus(0);
        Path script = Files.writeString(
                directory.resolve(streamName + ".sh"),
                "if rm $0.loaded 2>/dev/null; then cat >/dev/null; exit 3; fi; touch $0.loaded; cat");
        assertThat(script.toFile().setExecutable(true)).isTrue();

        List<String> loaded = new ArrayList<>();
        int runCount = 0;
        CommandRunner.Result result;
        do {
            result = commands.runWithInput("read %s %s --exec %s".formatted(streamName, options, script), "");
            loaded.addAll(result.getLines());
        } while (result.exitStatus() == 1 && ++runCount < 20);

        result.assertStatus(0);
        assertThat(runCount).isPositive();
        assertThat(loaded.equals(lines))
                .as("%d loaded lines are the %d events", loaded.size(), lines.size())
                .isTrue();
    }

    @Test
    void appendFailsWithAClosedStandardInput() throws IOException {
        client.getAdmin().createStream("closed");
        ProcessBuilder builder = commands.createProcessBuilder("append closed --key a");
        builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" <&-", "bash"));

        assertThat(CommandRunner.waitForResult(builder.start()).assertStatus(1).errors())
                .contains("Bad file descriptor");
        assertThat(client.getAdmin().describeStream("closed").eventCount()).isZero();
    }

    @Test
    void commitsABatchOnlyIfItsCommandSucceeds() throws IOException {
        client.getAdmin().createStream("exec");
        List<String> lines = appendLines("exec", 0, 100);
        Path script = Files.writeString(directory.resolve("fail.sh"), "cat >/dev/null; exit 3");
        assertThat(script.toFile().setExecutable(true)).isTrue();

        assertThat(commands.runFailingCommand(1, "read exec --group g --exec ./fail.sh"))
                .contains("status=3");
        assertThat(getLag("group describe exec g")).isEqualTo(100);
        assertThat(commands.runCommand("read exec --group g --exec cat").getLines())
                .isEqualTo(lines);
        assertThat(getLag("group describe exec g")).isZero();
    }

    @Test
    void losesNoEventWhenPollsAreInterrupted() {
        client.getAdmin().createStream("interrupts");
        List<String> received = new ArrayList<>();
        try (GroupReader reader = client.joinReaderGroup("interrupts", "g")) {
            for (int index = 0; index < 20; index++) {
                appendLines("interrupts", index, 1);
                while (received.size() <= index) {
                    Thread.currentThread().interrupt();
                    pollValues(reader, received);
                    assertThat(Thread.interrupted()).isTrue();
                }
            }
            Thread.currentThread().interrupt();
            reader.commitAndClose();
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }

        assertThat(received).isEqualTo(createLines(0, 20));
        assertThat(client.getAdmin().describeGroup("interrupts", "g").lagEventCount())
                .isZero();
    }

    @Test
    void keepsTheLastPollUncommittedWhenItsProcessingThrows() throws IOException {
        client.getAdmin().createStream("failures");
        appendLines("failures", 0, 3);

        assertThatThrownBy(() -> {
                    try (GroupReader reader = client.joinReaderGroup("failures", "g")) {
                        while (true) {
                            reader.poll(Duration.ofSeconds(1)).forEach(_ -> {
                                throw new IllegalStateException("processing failed");
                            });
                        }
                    }
                })
                .hasMessage("processing failed");

        assertThat(getLag("group describe failures g")).isEqualTo(3);
    }

    @Test
    void limitsPollsCommitsUpToAnEventAndCallsItsListener() throws IOException {
        client.getAdmin().createStream("control");
        appendLines("control", 0, 10);
        List<String> calls = new ArrayList<>();
        var opened = new AtomicReference<GroupReader>();
        var listener = new AssignmentListener() {
            @Override
            public void onAssigned(List<KeyRange> ranges) {
                calls.add("assigned " + ranges.size());
            }

            @Override
            public void onRevoked(List<KeyRange> ranges) {
                calls.add("revoked " + ranges.size());
                opened.get().commit();
            }

            @Override
            public void onLost(List<KeyRange> ranges) {
                calls.add("lost " + ranges.size());
            }
        };
        GroupOptions options = GroupOptions.DEFAULT
                .withManualCommit(true)
                .withMaxPollEventCount(1)
                .withListener(listener);

        try (GroupReader reader = client.joinReaderGroup("control", "g", options)) {
            opened.set(reader);
            List<Event> events = new ArrayList<>();
            while (events.size() < 10) {
                List<Event> polled = reader.poll(Duration.ofMinutes(1));
                assertThat(polled).hasSize(1);
                assertThat(calls).containsExactly("assigned 1");
                events.addAll(polled);
            }
            reader.commit(events.get(3));
            assertThat(getLag("group describe control g")).isEqualTo(6);
            commands.runCommand("stream scale control --split-at m");
            appendLines("control", 10, 1);

            assertThat(reader.poll(Duration.ofMinutes(1))).hasSize(1);
            assertThat(calls).containsExactly("assigned 1", "revoked 1", "assigned 2");
        }
        assertThat(getLag("group describe control g")).isEqualTo(1);
    }

    private void pollValues(GroupReader reader, List<String> values) {
        try {
            for (Event event : reader.poll(Duration.ofSeconds(1))) {
                values.add(new String(event.value(), UTF_8));
            }
        } catch (TierstreamException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.INTERRUPTED);
        }
    }

    private long getLag(String commandLine) throws IOException {
        return commands.runCommand(commandLine + " --json")
                .parseJson()
                .get("lag_event_count")
                .asLong();
    }

    private List<String> createLines(int firstIndex, int lineCount) {
        return IntStream.range(firstIndex, firstIndex + lineCount)
                .mapToObj(index -> "line " + index)
                .toList();
    }

    private List<String> appendLines(String streamName, int firstIndex, int lineCount) {
        List<String> lines = createLines(firstIndex, lineCount);
        try (EventWriter writer = client.createWriter(streamName)) {
            lines.forEach(line -> writer.append("key".getBytes(UTF_8), line.getBytes(UTF_8)));
        }
        return lines;
    }
}
