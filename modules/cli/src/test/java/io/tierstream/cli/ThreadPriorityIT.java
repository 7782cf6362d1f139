package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class ThreadPriorityIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(1, Map.of());

    /** The index of the nice value among the fields of a thread's stat file that follow its name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void runsHistoryAndTieringBelowThePriorityOfAppends() throws IOException {
        TierstreamClient client = CLUSTER.getClient();
        client.getAdmin().createStream("fleet");
        try (EventWriter writer = client.createWriter("fleet")) {
            writer.append("truck-0", new byte[1]).join();
        }
        client.getAdmin().flushStream("fleet");

        Map<String, Integer> niceValues = readNiceValues(
                CLUSTER.getCluster().getNode(1).findHandle().orElseThrow().pid());

        int normalValue = niceValues.get("container-0");
        assertThat(niceValues).containsEntry("journal", normalValue).containsEntry("control", normalValue);
        assertThat(niceValues.entrySet())
                .filteredOn(entry -> entry.getValue() > normalValue)
                .extracting(Map.Entry::getKey)
                .contains("history", "tiering-0", "object-store-io", "object-store-wo", "C2 CompilerThre")
                .noneMatch(
                        name -> name.startsWith("container") || name.startsWith("journal") || name.startsWith("raft"));
    }

    /** Returns the nice values by thread name, of which Linux keeps 15 characters. */
    private static Map<String, Integer> readNiceValues(long processId) throws IOException {
        Map<String, Integer> niceValues = new HashMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + processId + "/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    String stat = Files.readString(thread.resolve("stat"));
                    int nameEndIndex = stat.lastIndexOf(')');
                    niceValues.put(
                            stat.substring(stat.indexOf('(') + 1, nameEndIndex),
                            Integer.valueOf(stat.substring(nameEndIndex + 2).split(" ", -1)[NICE_FIELD_INDEX]));
                } catch (IOException exception) {
                    assertThat(thread).as("a thread that has ended").doesNotExist();
                }
            }
        }
        return niceValues;
    }
}
