package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A read from a time after which no event is tiered needs no object store, however the stream has scaled. */
class JournalSeekTest {
    private static final String STREAM_NAME = "fleet";

    static LongStream listSeeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsUntieredEventsDuringAnOutageWithColdCaches(long seed) {
        var scenario = new RestoreScenario(seed, Duration.ofSeconds(1), 3);
        scenario.createStream(STREAM_NAME, 3);
        for (int count = scenario.choices.chooseInt(1, 12); count > 0; count--) {
            scenario.appendEvents(STREAM_NAME);
            scenario.scaleStream(STREAM_NAME);
        }
        scenario.world.runFor(Duration.ofSeconds(30));
        scenario.stopCluster();
        scenario.setObjectStoreOutage(true);
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        List<Instant> times = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            times.add(scenario.getWallTime());
            scenario.world.runFor(Duration.ofSeconds(1));
            scenario.appendEvents(STREAM_NAME);
            scenario.scaleStream(STREAM_NAME);
            scenario.world.runFor(Duration.ofSeconds(1));
        }

        for (int index = 0; index < times.size(); index++) {
            List<Event> events = scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(times.get(index)));

            int expectedCount = times.size() - index;
            Map<String, List<Long>> numbersByKey = RestoreScenario.groupByKey(events);
            assertThat(numbersByKey.values())
                    .hasSize(6)
                    .allSatisfy(numbers -> assertThat(numbers)
                            .hasSize(expectedCount)
                            .isSorted()
                            .doesNotHaveDuplicates());
        }
    }
}
