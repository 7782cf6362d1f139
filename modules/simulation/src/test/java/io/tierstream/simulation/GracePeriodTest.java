package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.group.GroupMember;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A start of a busy stream stays usable for the grace period after a retention limit has passed it. */
class GracePeriodTest {
    private static final String STREAM_NAME = "fleet";
    private static final String GROUP_NAME = "group";
    private static final Duration GRACE_PERIOD = ScriptedCluster.RETENTION_GRACE_PERIOD;
    private static final Duration APPEND_INTERVAL = Duration.ofMillis(100);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private final SimulatedProcess process = scenario.world.startProcess("reader");
    private final GroupOperations groups = new GroupOperations(scenario.getClient(), process.getWorkers());

    @BeforeEach
    void createBusyStream() {
        scenario.awaitResult(scenario.getAdmin()
                .createStream(STREAM_NAME, StreamConfig.DEFAULT.withRetention(10_000, 0), List.of()));
        appendEventsFor(Duration.ofSeconds(30));
    }

    /** The rounds begin at different times within a period. */
    @Test
    void groupThatIsResetToTheStartReceivesItsFirstEvent() {
        for (int round = 0; round < 8; round++) {
            long offset = resetGroup();
            appendEventsFor(GRACE_PERIOD.minusSeconds(1));

            assertThat(scenario.readEvents(STREAM_NAME).getFirst().offset()).isGreaterThan(offset);
            assertThat(pollGroup().getFirst().offset()).isEqualTo(offset);
        }
    }

    @Test
    void positionExpiresWithinTwoPeriods() {
        resetGroup();
        appendEventsFor(GRACE_PERIOD.multipliedBy(2).plusSeconds(5));

        assertGroupExpired();
    }

    /** A lookup uses a cached layout, whose start time can be earlier than the stream's. */
    @Test
    void latestEventBeforeTheStartTimeIsNotReturned() {
        Bytes key = Bytes.ofUtf8("b");
        scenario.appendEvents(STREAM_NAME, List.of(key));
        var earlyLayouts = new LayoutCache(scenario.getClient());
        var lateLayouts = new LayoutCache(scenario.getClient());
        Event event = findLatestEvent(earlyLayouts, key).orElseThrow();
        assertThat(findLatestEvent(lateLayouts, key)).isPresent();
        while (fetchLayout().startTimeMicros() <= event.appendTimeMicros()) {
            appendEventsFor(APPEND_INTERVAL);
        }

        assertThat(fetchLayout().expiryTimeMicros()).isLessThanOrEqualTo(event.appendTimeMicros());
        assertThat(findLatestEvent(earlyLayouts, key)).isEmpty();
        assertThat(findLatestEvent(new LayoutCache(scenario.getClient()), key)).isEmpty();

        appendEventsFor(GRACE_PERIOD.multipliedBy(2).plusSeconds(5));
        assertThat(findLatestEvent(lateLayouts, key)).isEmpty();
    }

    @Test
    void truncationHasNoGracePeriod() {
        resetGroup();
        scenario.truncateStream(STREAM_NAME);

        assertGroupExpired();
    }

    @Test
    void eventsBeforeTheStartTimeExpireAfterARestartAndTheRemovalOfTheLimit() {
        scenario.awaitResult(scenario.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, 0L, null)));
        Layout before = fetchLayout();
        assertThat(before.expiryTimeMicros()).isLessThan(before.startTimeMicros());

        scenario.getCluster().getNodes().forEach(node -> node.restart());
        scenario.waitUntilReady();
        scenario.world.runFor(GRACE_PERIOD.multipliedBy(3));

        assertThat(fetchLayout().startTimeMicros()).isEqualTo(before.startTimeMicros());
        assertThat(fetchLayout().expiryTimeMicros()).isEqualTo(before.startTimeMicros());
    }

    @Test
    void idleFilteredGroupOutlastsTheExcludedEvents() {
        GroupOptions options = GroupOptions.DEFAULT.withSelection(ReaderOptions.DEFAULT.withKey("b"));
        assertThat(pollGroup(options)).isEmpty();
        appendEventsFor(Duration.ofSeconds(60));
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("b")));

        assertThat(pollGroup(options)).hasSize(1);
    }

    private void appendEventsFor(Duration duration) {
        for (var endTime = scenario.getWallTime().plus(duration);
                scenario.getWallTime().isBefore(endTime); ) {
            scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));
            scenario.world.runFor(APPEND_INTERVAL);
        }
    }

    /** Returns the offset of the start. */
    private long resetGroup() {
        scenario.awaitResult(groups.resetGroup(STREAM_NAME, GROUP_NAME, GroupStart.Boundary.START));
        return scenario.awaitResult(groups.describeGroup(STREAM_NAME, GROUP_NAME))
                .getCut()
                .positions()
                .getFirst()
                .offset();
    }

    private Optional<Event> findLatestEvent(LayoutCache layouts, Bytes key) {
        return scenario.awaitResult(LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, key));
    }

    private Layout fetchLayout() {
        return scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, true));
    }

    private void assertGroupExpired() {
        assertThatThrownBy(this::pollGroup)
                .satisfies(error ->
                        assertThat(Failures.unwrapError(error).getCode()).isEqualTo(ErrorCode.DATA_EXPIRED));
    }

    private List<Event> pollGroup() {
        return pollGroup(GroupOptions.DEFAULT);
    }

    private List<Event> pollGroup(GroupOptions options) {
        GroupMember member = scenario.awaitResult(
                GroupMember.join(scenario.getClient(), process.getWorkers(), STREAM_NAME, GROUP_NAME, options));
        List<Event> events = scenario.awaitResult(member.poll(TimeUnit.SECONDS.toNanos(3)));
        scenario.awaitResult(member.close());
        return events;
    }
}
