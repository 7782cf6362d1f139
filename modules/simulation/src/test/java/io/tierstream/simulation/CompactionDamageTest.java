package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Periodic compaction is off, so only the requested one reads the shared chunks. */
class CompactionDamageTest {
    private static final String STREAM_NAME = "fleet";
    private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final RestoreScenario scenario = new RestoreScenario(
            1,
            StoreConfig.createDefault(64 << 20)
                    .withWindow(1 << 20, 5 * INTERVAL_NANOS)
                    .withCatalog(CatalogConfig.create(INTERVAL_NANOS, 0, INTERVAL_NANOS, 0)),
            3);

    @Test
    @ExpectedFailure(bug = "compaction-hides-damaged-chunk", message = "the problems after the compaction")
    void reportsAMissingChunkThatOnlyACompactionReads() {
        scenario.createStream(STREAM_NAME, 1);
        for (int index = 0; index < 12; index++) {
            scenario.createStream("other-" + index, 6);
            scenario.appendEvents("other-" + index);
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.world.runFor(Duration.ofSeconds(10));
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        var _ = bucket.removeObjects(key -> key.startsWith("data/shared/"));

        Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
        var request = new CompactSharedSlices(layout.stream().streamId());
        int containerId = layout.segments().getFirst().containerId();

        assertThatThrownBy(() ->
                        scenario.awaitResult(scenario.getClient().callContainer(containerId, request, Success.class)))
                .hasMessageContaining("data/shared/");
        scenario.world.runFor(Duration.ofSeconds(30));

        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems())
                .as("the problems after the compaction")
                .anyMatch(problem -> problem.code() == ProblemCode.CHUNK_DAMAGED);
    }
}
