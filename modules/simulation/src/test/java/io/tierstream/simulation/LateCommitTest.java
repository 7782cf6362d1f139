package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.GroupMember;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A filtered group continues if its member commits the selected events only after their expiry. */
class LateCommitTest {
    private static final String STREAM_NAME = "fleet";
    private static final GroupOptions OPTIONS = GroupOptions.DEFAULT
            .withSelection(ReaderOptions.DEFAULT.withKey("a"))
            .withMaxPollEventCount(1);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private final SimulatedProcess process = scenario.world.startProcess("reader");
    private final ClusterClient client =
            new ClusterClient(process.createEventLoop(), scenario.getCluster().getAddresses(), Duration.ofSeconds(30));

    @BeforeEach
    void createStream() {
        scenario.createStream(STREAM_NAME, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "earlier truncation", "failover", "split"})
    void groupContinuesAfterALateCommit(String change) {
        appendEvents("a", "b");
        if (change.equals("split")) {
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8("c")), List.of()));
            appendEvents("b", "d");
        }
        long firstMicros = advanceTime();
        appendEvents("b");
        long secondMicros = advanceTime();
        appendEvents("a"); // It keeps the commit from passing the excluded events.
        GroupMember member = joinGroup();
        assertThat(pollEvents(member)).hasSize(1);
        if (change.equals("earlier truncation")) {
            truncateStream(firstMicros);
        }
        truncateStream(secondMicros);
        if (change.equals("failover")) {
            scenario.getCluster().getNodes().forEach(node -> {
                node.stopGracefully();
                scenario.world.runUntil(() -> !node.getProcess().isAlive(), Duration.ofSeconds(40));
                node.start();
                scenario.waitUntilReady();
            });
        }
        commitAndClose(member);

        assertThat(pollEvents(joinGroup())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupFailsIfAnotherSelectedEventHasExpiredUncommitted(boolean expiresLater) {
        appendEvents("a", "b");
        GroupMember member = joinGroup();
        assertThat(pollEvents(member)).hasSize(1);
        if (expiresLater) {
            truncateStream();
        }
        appendEvents("a", "b");
        truncateStream();
        commitAndClose(member);
        appendEvents("a");

        assertGroupHasExpired();
    }

    /** The second scan finds only excluded events. */
    @Test
    void groupFailsIfThePolledEventIsNeverCommitted() {
        appendEvents("a", "b");
        GroupMember member = joinGroup();
        assertThat(pollEvents(member)).hasSize(1);
        truncateStream();
        appendEvents("b");
        truncateStream();
        scenario.awaitResult(member.close());
        appendEvents("a");

        assertGroupHasExpired();
    }

    @Test
    void memberOfAnotherSegmentContinuesBeforeTheCommit() {
        scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8("ab")), List.of()));
        GroupOptions options = OPTIONS.withSelection(ReaderOptions.DEFAULT.withKeyPrefix("a"));
        GroupMember holder = joinGroup(options);
        appendEvents("a", "a");
        assertThat(pollEvents(holder)).hasSize(1);
        appendEvents("b"); // The unpolled event keeps the holder from passing it.
        truncateStream();
        appendEvents("ab");

        assertThat(scenario.awaitResult(joinGroup(options).poll(TimeUnit.SECONDS.toNanos(30))))
                .map(Event::key)
                .containsExactly(Bytes.ofUtf8("ab").getArray());
    }

    private void assertGroupHasExpired() {
        assertThatThrownBy(() -> pollEvents(joinGroup()))
                .matches(error -> Completions.hasCode(error, ErrorCode.DATA_EXPIRED));
    }

    private GroupMember joinGroup() {
        return joinGroup(OPTIONS);
    }

    private GroupMember joinGroup(GroupOptions options) {
        return scenario.awaitResult(GroupMember.join(client, process.getWorkers(), STREAM_NAME, "group", options));
    }

    private List<Event> pollEvents(GroupMember member) {
        return scenario.awaitResult(member.poll(TimeUnit.SECONDS.toNanos(10)));
    }

    private void commitAndClose(GroupMember member) {
        scenario.awaitResult(member.commitAndClose());
    }

    private void appendEvents(String... keys) {
        for (String key : keys) {
            scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8(key)));
        }
    }

    private void truncateStream() {
        truncateStream(advanceTime());
    }

    private void truncateStream(long timeMicros) {
        long streamId = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME)).stream()
                .streamId();
        scenario.awaitResult(
                client.callController(new TruncateStream(STREAM_NAME, streamId, timeMicros), Success.class));
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    /** Returns a time between the earlier and the later events. */
    private long advanceTime() {
        scenario.world.runFor(Duration.ofSeconds(1));
        long timeMicros = client.getLoop().getWallTimeMicros();
        scenario.world.runFor(Duration.ofSeconds(1));
        return timeMicros;
    }
}
