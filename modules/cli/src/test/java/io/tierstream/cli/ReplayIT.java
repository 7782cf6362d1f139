package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Replay from object storage on three node processes, through the command line. */
@Timeout(180)
class ReplayIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private final TierstreamClient client = CLUSTER.getClient();
    private final CommandRunner commands = CLUSTER.getCommands();
    private final Random random = new Random(1);

    @Test
    void replaysARegionAloneAndAsAGroupAndResumesWhereEachStopped() throws IOException, InterruptedException {
        client.getAdmin().createStream("regions");
        List<String> oldLines = appendLines("regions", 2000);
        Thread.sleep(300);
        Instant time = Instant.now();
        Thread.sleep(300);
        List<String> newLines = new ArrayList<>(appendLines("regions", 1000));
        client.getAdmin().flushStream("regions");
        commands.runCommand("stream scale regions --split-at r2 --split-at r3");
        newLines.addAll(appendLines("regions", 100));

        for (String mode : List.of("--save-cut cut.json --commit-on-write", "--group g --commit-on-write")) {
            assertThat(readLines("regions --key-prefix r2/ --speed 5 --to " + time + " " + mode))
                    .isEqualTo(selectLines(oldLines, "r2/"));
        }
        for (String mode : List.of("--cut cut.json", "--group g --commit-on-write", "--from " + time)) {
            assertThat(readLines("regions --key-prefix r2/ " + mode)).isEqualTo(selectLines(newLines, "r2/"));
        }
        assertThat(client.getAdmin().describeGroup("regions", "g").lagEventCount())
                .isZero();
        assertThat(commands.runFailingCommand(2, "read regions --group g --commit-on-write"))
                .contains("selects keyPrefix='r2/'");
        assertThat(readLines("regions --key r1/7 --to " + time)).isEqualTo(selectLines(oldLines, "r1/7 "));

        assertThat(readLines("regions --from %s --to %s --save-cut time.json --commit-on-write".formatted(time, time)))
                .isEmpty();
        assertThat(readLines("regions --cut time.json --group other --commit-on-write"))
                .containsExactlyInAnyOrderElementsOf(newLines);
    }

    @Test
    void namesADamagedChunkAndPrintsNoneOfItsEvents() throws IOException {
        client.getAdmin().createStream("damaged");
        appendLines("damaged", 500);
        client.getAdmin().flushStream("damaged");
        String name = Path.of(
                        commands.runCommand("stream files damaged").getLines().getFirst())
                .getFileName()
                .toString();
        Path objectDirectory = Path.of(commands.runCommand(
                        "cluster status --json --dir " + CLUSTER.getCluster().getDirectory())
                .parseJson()
                .at("/object_store/data_directory")
                .asText());
        try (Stream<Path> files = Files.walk(objectDirectory)) {
            Path file = files.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content);
            assertThat(commands.runFailingCommand(1, "read damaged")).contains(name, "corrupt");

            Files.write(file, new byte[100]);
            assertThat(commands.runFailingCommand(1, "read damaged")).contains(name);
        }
    }

    private List<String> readLines(String arguments) throws IOException {
        return commands.runCommand("read " + arguments).getLines();
    }

    private static List<String> selectLines(List<String> lines, String prefix) {
        return lines.stream().filter(line -> line.startsWith(prefix)).toList();
    }

    private List<String> appendLines(String streamName, int lineCount) {
        List<String> lines = new ArrayList<>();
        byte[] padding = new byte[400];
        try (EventWriter writer = client.createWriter(streamName)) {
            for (int index = 0; index < lineCount; index++) {
                String key = "r%d/%d".formatted(random.nextInt(5), random.nextInt(20));
                random.nextBytes(padding);
                lines.add(key + " " + HexFormat.of().formatHex(padding));
                var _ = writer.append(key.getBytes(UTF_8), lines.getLast().getBytes(UTF_8));
            }
        }
        return lines;
    }
}
