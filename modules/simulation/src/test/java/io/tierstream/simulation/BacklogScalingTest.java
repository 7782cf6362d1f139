package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ten segments of ten keys, which each receive about 60% of their target. */
class BacklogScalingTest {
    private static final List<Bytes> KEYS = IntStream.range(100, 200)
            .mapToObj(index -> Bytes.ofUtf8("k" + index))
            .toList();
    private static final List<Bytes> SPLIT_KEYS =
            IntStream.range(1, 10).mapToObj(index -> KEYS.get(10 * index)).toList();

    private final ScriptedCluster script =
            new ScriptedCluster(1, 3, new StreamConfig(Routing.ORDERED, 24_000, 0, Priority.NORMAL), SPLIT_KEYS);

    @Test
    void backlogOfAnOutageSplitsNothingButAHigherLoadDoes() {
        appendFor(Duration.ofSeconds(3), 1);

        script.world.getNetwork().partition(List.of(ScriptedCluster.WRITER_ADDRESS), script.cluster.getAddresses());
        appendFor(Duration.ofSeconds(10), 1);
        script.world.getNetwork().heal();
        appendFor(Duration.ofSeconds(10), 1);

        script.assertAllEventsStored();
        assertThat(countSegments()).isEqualTo(10);

        appendFor(Duration.ofSeconds(3), 4);
        assertThat(countSegments()).isGreaterThan(20);
    }

    private void appendFor(Duration duration, int loadFactor) {
        for (long millis = 0; millis < duration.toMillis(); millis += 100 / loadFactor) {
            script.appendKeys(KEYS);
            script.world.runFor(Duration.ofMillis(100 / loadFactor));
        }
    }

    private int countSegments() {
        return script.awaitResult(script.admin.getLayout(ScriptedCluster.STREAM_NAME))
                .segments()
                .size();
    }
}
