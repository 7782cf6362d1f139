package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group has one filter, and depends only on the events that it selects. */
class GroupFilterTest extends GroupFixture {
    private static final ReaderOptions PREFIX = ReaderOptions.DEFAULT.withKeyPrefix("a");
    private static final GroupOptions FILTERED = GroupOptions.DEFAULT.withSelection(PREFIX);
    private static final Duration EVENT_AGE = Duration.ofSeconds(10);

    @Test
    void refusesAnotherFilterAlsoAfterAPowerCut() {
        createStream(List.of());
        readToEnd();
        storeKeys(List.of("a", "b"));
        cluster.getNodes().forEach(node -> node.getProcess().losePower());
        cluster.getNodes().forEach(SimulatedNode::start);

        assertRefused(PREFIX, "all keys, but this member selects keyPrefix='a'");
        assertRefused(ReaderOptions.DEFAULT.withKey("a"), "key='a'");
        assertRefused(ReaderOptions.DEFAULT.withEventTimes(Instant.EPOCH, null), "from 1970-01-01T00:00:00Z");
        assertThat(readToEnd()).containsExactly("a=1", "b=1");
    }

    @Test
    void forgetsTheFilterOnlyAtAResetWithoutMembers() {
        createStream(List.of());
        storeKeys(List.of("a", "b"));
        var member = new Member(FILTERED);

        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));
        assertRefused(ReaderOptions.DEFAULT, "keyPrefix='a', but this member selects all keys");
        awaitResult(member.member.close());
        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));

        assertThat(readToEnd()).containsExactly("a=1", "b=1");
    }

    @Test
    void joiningMemberWithTheSameEventAgeSkipsNoBacklog() {
        createStream(List.of("m"));
        var first = new Member(createRelativeOptions());
        appendKeys(List.of("a", "z"), client.getLoop().getWallTimeMicros());
        world.runFor(EVENT_AGE.multipliedBy(2));

        Member second = new Member(createRelativeOptions()).pollContinuously();
        world.runFor(Duration.ofSeconds(5));
        first.pollContinuously();

        assertDeliveredOnceInOrder();
        assertThat(second.eventCount).isEqualTo(1);
    }

    @Test
    void laterRunWithTheSameEventAgeKeepsTheFirstBound() {
        createStream(List.of());
        awaitResult(new Member(createRelativeOptions()).member.close());
        long nowMicros = client.getLoop().getWallTimeMicros();
        appendKeys(List.of("excluded"), nowMicros - EVENT_AGE.multipliedBy(2).toNanos() / 1000);
        appendKeys(List.of("selected"), nowMicros);
        world.runFor(EVENT_AGE.multipliedBy(2));

        ReaderOptions selection = createRelativeOptions().selection();
        assertRefused(selection.withKeyPrefix("a"), "but this member selects keyPrefix='a'");
        assertRefused(selection.withEventFromAge(Duration.ofSeconds(1)), "1000 ms");
        new Member(createRelativeOptions()).pollContinuously();
        awaitNoLag();

        assertThat(delivered).containsExactly("selected=1");
    }

    @Test
    void resumesAfterTheRelativeBoundHasPassedTheUpperBound() {
        createStream(List.of());
        Instant toTime = getTime();
        long eventTimeMicros = client.getLoop().getWallTimeMicros() - 1_000_000;
        awaitResult(new Member(createRelativeOptions(toTime)).member.close());
        appendKeys(List.of("late"), eventTimeMicros);
        world.runFor(EVENT_AGE.multipliedBy(2));

        ReaderOptions selection = createRelativeOptions(toTime).selection();
        assertRefused(selection.withKeyPrefix("a"), "but this member selects keyPrefix='a'");
        assertRefused(selection.withEventTimes(getTime(), toTime), "must not be after");
        new Member(createRelativeOptions(toTime)).pollContinuously();
        awaitNoLag();

        assertThat(delivered).containsExactly("late=1");
    }

    @Test
    void createsNoGroupIfTheRelativeBoundIsAfterTheUpperBound() {
        createStream(List.of());
        Instant toTime = getTime().minus(EVENT_AGE.multipliedBy(2));

        assertRefused(createRelativeOptions(toTime).selection(), "must not be after");

        assertThat(awaitResult(groups.listGroups(STREAM))).isEmpty();
    }

    @Test
    void passesExpiredSegmentsWithoutSelectedKeys() {
        createStream(List.of("m", "p"));
        awaitResult(new Member(FILTERED).member.close());
        storeKeys(List.of("n", "z"));
        awaitResult(scaleStream(List.of(), List.of("p")));
        expireLineage();
        storeKeys(List.of("a"));
        awaitResult(scaleStream(List.of(), List.of("m")));
        storeKeys(List.of("a"));

        Member member = new Member(FILTERED).pollContinuously();
        world.runFor(Duration.ofSeconds(5));

        assertThat(member.failure).isNull();
        assertThat(delivered).containsExactly("a=1", "a=2");
        assertThat(describeGroup().lagEventCount()).isZero();
    }

    @Test
    void failsIfAnExpiredSuccessorHadSelectedKeys() {
        createStream(List.of("m"));
        awaitResult(new Member(FILTERED).member.close());
        awaitResult(scaleStream(List.of(), List.of("m")));
        storeKeys(List.of("a"));
        expireLineage();

        Member member = new Member(FILTERED).pollContinuously();
        world.runFor(Duration.ofSeconds(5));

        assertThat(member.failure.getCode()).isEqualTo(ErrorCode.DATA_EXPIRED);
    }

    @Test
    void savesThePositionOfItsEndTime() {
        createStream(List.of());
        storeKeys(List.of("a", "b", "b"));
        awaitResult(admin.flushStream(STREAM));
        world.runFor(Duration.ofSeconds(1));
        Instant toTime = getTime();
        world.runFor(Duration.ofSeconds(1));
        storeKeys(List.of("b", "a"));

        Member member =
                new Member(FILTERED.withFollow(false).withSelection(PREFIX.withToTime(toTime))).pollContinuously();
        world.runUntil(member.member::isEndOfStream, TIMEOUT);
        awaitResult(member.member.commitAndClose());

        assertThat(describeGroup().lagEventCount()).isEqualTo(2);
    }

    /** Scales the keys from "t" on beyond a lineage mark, and truncates the stream after an event of theirs. */
    private void expireLineage() {
        for (int index = 0; index < LineageMark.INTERVAL_EPOCHS; index++) {
            awaitResult(scaleStream(List.of("t"), List.of()));
            world.runFor(Duration.ofMillis(500));
            awaitResult(scaleStream(List.of(), List.of("t")));
            world.runFor(Duration.ofMillis(500));
        }
        storeKeys(List.of("z"));
        awaitResult(admin.flushStream(STREAM));
        world.runFor(Duration.ofSeconds(1));
        awaitResult(admin.truncateStream(STREAM, getTime()));
        world.runFor(Duration.ofSeconds(90));
    }

    private GroupOptions createRelativeOptions() {
        return createRelativeOptions(null);
    }

    private GroupOptions createRelativeOptions(Instant toTime) {
        return GroupOptions.DEFAULT.withSelection(ReaderOptions.DEFAULT
                .withEventTimes(getTime().minus(EVENT_AGE), toTime)
                .withEventFromAge(EVENT_AGE));
    }

    private Instant getTime() {
        return Instant.EPOCH.plus(client.getLoop().getWallTimeMicros(), ChronoUnit.MICROS);
    }

    private void assertRefused(ReaderOptions selection, String expectedMessage) {
        assertThatThrownBy(() -> new Member(GroupOptions.DEFAULT.withSelection(selection)))
                .hasMessageContaining(expectedMessage);
    }
}
