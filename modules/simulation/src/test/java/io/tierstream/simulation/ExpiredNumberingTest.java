package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.client.topic.RangePartition;
import io.tierstream.client.topic.RankCut;
import io.tierstream.client.topic.TopicClient;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka offset from before a restore, after all events of its numbering have expired. Each append has 6 events. */
class ExpiredNumberingTest {
    private static final String STREAM_NAME = "fleet";
    private static final String POSITION_DESCRIPTION = "the position of an expired offset";

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);

    @Test
    void refusesAnOffsetBeforeAnExpiredEventOfItsNumbering() {
        restoreTwelveEvents(false);
        expireAllEvents();

        assertThat(findOffset(11)).as(POSITION_DESCRIPTION).isEmpty();
    }

    @Test
    void refusesTheOldEndIfLaterEventsHaveExpired() {
        restoreTwelveEvents(false);
        scenario.appendEvents(STREAM_NAME);
        expireAllEvents();

        assertThat(findOffset(12)).as(POSITION_DESCRIPTION).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesFromTheOldEndIfNoLaterEventHasExpired(boolean scaled) {
        restoreTwelveEvents(scaled);
        expireAllEvents();
        scenario.appendEvents(STREAM_NAME);

        assertThat(findOffset(12).map(RankCut::offset))
                .contains(scenario.awaitResult(openPartition().countEvents()) - 6);
    }

    @Test
    @ExpectedFailure(bug = "restore-hides-expired-offset", message = POSITION_DESCRIPTION)
    void refusesAnExpiredOffsetOfAStreamThatHasScaledBeforeTheRestore() {
        restoreTwelveEvents(true);
        expireAllEvents();

        assertThat(findOffset(11)).as(POSITION_DESCRIPTION).isEmpty();
    }

    private void restoreTwelveEvents(boolean scaled) {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        if (scaled) {
            scenario.scaleStream(STREAM_NAME);
        }
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(5));
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofSeconds(5));
        scenario.replaceCluster(3);
        scenario.restoreCluster();
    }

    private void expireAllEvents() {
        scenario.world.runFor(Duration.ofSeconds(5));
        scenario.truncateStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(5));
    }

    private Optional<RankCut> findOffset(long offset) {
        return scenario.awaitResult(openPartition().findOffset(offset, true));
    }

    private RangePartition openPartition() {
        ClusterClient cluster = scenario.getClient();
        var partitions = new PartitionClient(cluster, new LayoutCache(cluster));
        return new RangePartition(
                new TopicClient(cluster, partitions, () -> Runnable::run, new MergeBudget(0)),
                scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME)),
                0);
    }
}
