package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.GroupMember;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expiry that waits for the scan of a filtered group names that group, and continues when the cause is removed. */
class DelayedExpiryTest {
    private static final String STREAM_NAME = "fleet";
    private static final String GROUP_NAME = "alerts";
    private static final Duration READ_DELAY = Duration.ofMinutes(3);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private final SimulatedProcess process = scenario.world.startProcess("reader");
    private final GroupOperations groups = new GroupOperations(scenario.getClient(), process.getWorkers());

    @BeforeEach
    void createGroupBehindATieredEvent() {
        scenario.createStream(STREAM_NAME, 2);
        assertThat(pollGroup()).isEmpty();
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("aa")));
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(Duration.ofMinutes(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusNamesTheGroupUntilItsScanEnds(boolean usesLimit) {
        delayChunkReads(READ_DELAY);
        if (usesLimit) {
            scenario.awaitResult(scenario.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, 1000L, null)));
        } else {
            assertTruncationWaits();
        }
        scenario.world.runFor(Duration.ofSeconds(90));

        assertThat(listDelayMessages()).singleElement().asString().contains("stream='fleet'", "group='alerts'");

        delayChunkReads(Duration.ZERO);
        scenario.world.runFor(READ_DELAY);
        assertExpiryFinished();
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));
        assertThat(pollGroup()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "reset"})
    void changeOfTheGroupEndsItsScan(String action) {
        delayChunkReads(READ_DELAY);
        assertTruncationWaits();
        scenario.world.runFor(Duration.ofSeconds(90));

        scenario.awaitResult(
                action.equals("delete")
                        ? groups.deleteGroup(STREAM_NAME, GROUP_NAME)
                        : groups.resetGroup(STREAM_NAME, GROUP_NAME, GroupStart.Boundary.START));
        scenario.world.runFor(Duration.ofSeconds(10));

        assertExpiryFinished();
    }

    @Test
    void groupThatIsResetDuringItsScanPassesExcludedEvents() {
        GroupStart.Cut cut = scenario.awaitResult(groups.describeGroup(STREAM_NAME, GROUP_NAME))
                .getCut();
        delayChunkReads(Duration.ofMinutes(1));
        assertTruncationWaits();

        scenario.awaitResult(groups.resetGroup(STREAM_NAME, GROUP_NAME, cut));
        delayChunkReads(Duration.ZERO);
        scenario.world.runFor(Duration.ofMinutes(2));
        assertExpiryFinished();
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));

        assertThatCode(() -> assertThat(pollGroup()).hasSize(1))
                .as("the poll after the reset")
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure(bug = "idle-filtered-group-blocks-expiry", message = "the expiry time")
    void idleGroupDoesNotDelayATruncationWithoutLimit() {
        delayChunkReads(Duration.ofDays(1));
        assertTruncationWaits();
        scenario.world.runFor(Duration.ofMinutes(5));

        Layout layout = fetchLayout();
        assertThat(layout.expiryTimeMicros()).as("the expiry time").isEqualTo(layout.startTimeMicros());
    }

    @Test
    void lookupOmitsAnEventBeforeTheStartTimeWhileTheScanRuns() {
        var layouts = new LayoutCache(scenario.getClient());
        Bytes key = Bytes.ofUtf8("aa");
        Event event = scenario.awaitResult(LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, key))
                .orElseThrow();
        delayChunkReads(READ_DELAY);
        assertTruncationWaits();
        assertThat(fetchLayout().startTimeMicros()).isGreaterThan(event.appendTimeMicros());

        assertThat(scenario.awaitResult(LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, key)))
                .as("the lookup with a cached layout")
                .isEmpty();
    }

    @Test
    void deletionOfTheStreamEndsTheProblem() {
        delayChunkReads(READ_DELAY);
        assertTruncationWaits();
        scenario.world.runFor(Duration.ofSeconds(90));
        assertThat(listDelayMessages()).hasSize(1);

        scenario.deleteStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(10));

        assertThat(listDelayMessages()).isEmpty();
    }

    /** A truncation is the documented remedy for {@code chunk_damaged}. */
    @Test
    void missingChunkDoesNotDelayATruncation() {
        var _ = scenario.getCluster().getObjectStore().removeObjects(key -> key.startsWith("data/"));

        scenario.truncateStream(STREAM_NAME);

        assertExpiryFinished();
    }

    private void delayChunkReads(Duration delay) {
        scenario.getCluster().getObjectStore().setReadDelay(key -> key.startsWith("data/") ? delay.toNanos() : 0);
    }

    private void assertTruncationWaits() {
        var client = new ClusterClient(
                process.createEventLoop(), scenario.getCluster().getAddresses(), Duration.ofSeconds(20));
        var request = new TruncateStream(
                STREAM_NAME, fetchLayout().stream().streamId(), client.getLoop().getWallTimeMicros());

        assertThatThrownBy(() -> scenario.awaitResult(client.callController(request, Success.class)))
                .hasMessageContaining("group='alerts'");
    }

    private void assertExpiryFinished() {
        Layout layout = fetchLayout();
        assertThat(layout.expiryTimeMicros()).isPositive().isEqualTo(layout.startTimeMicros());
        assertThat(listDelayMessages()).isEmpty();
    }

    private Layout fetchLayout() {
        return scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, true));
    }

    private List<String> listDelayMessages() {
        return scenario
                .awaitResult(scenario.getClient().callController(new GetClusterStatus(), ClusterStatus.class))
                .problems()
                .stream()
                .filter(problem -> problem.code() == ProblemCode.RETENTION_DELAYED)
                .map(Problem::message)
                .toList();
    }

    private List<Event> pollGroup() {
        GroupMember member = scenario.awaitResult(GroupMember.join(
                scenario.getClient(),
                process.getWorkers(),
                STREAM_NAME,
                GROUP_NAME,
                GroupOptions.DEFAULT.withSelection(ReaderOptions.DEFAULT.withKey("a"))));
        List<Event> events = scenario.awaitResult(member.poll(TimeUnit.SECONDS.toNanos(3)));
        scenario.awaitResult(member.close());
        return events;
    }
}
