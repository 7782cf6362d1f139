package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pace of a member that continues after another member, or after a segment without events. */
class PacedMemberTest extends GroupFixture {
    private static final ReaderOptions EVENT_TIMES = ReaderOptions.DEFAULT.withEventTimes(Instant.EPOCH, null);
    private static final GroupOptions UNPACED = GroupOptions.DEFAULT.withSelection(EVENT_TIMES);
    private static final GroupOptions PACED = GroupOptions.DEFAULT.withSelection(EVENT_TIMES.withSpeed(1));

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void lateEventsDoNotDelayTheNextMember(boolean firstMemberPaced, boolean scales) {
        createStream(List.of("m"));
        storeTimedEvents("a", 3600, 10);
        var first = new Member(firstMemberPaced ? PACED : UNPACED).pollContinuously();
        assertDeliveredAfterSeconds(1, 2);
        awaitResult(first.member.commitAndClose());
        if (scales) {
            awaitResult(scaleStream(List.of(), List.of("m")));
            awaitResult(scaleStream(List.of("f"), List.of()));
        }
        storeTimedEvents("a", 20, 1800, 3605);

        new Member(PACED).pollContinuously();

        assertDeliveredAfterSeconds(2, 4);
        assertDeliveredAfterSeconds(5, 5);
    }

    @Test
    void pacesTheEventsThatThePreviousMemberPolledButDidNotCommit() {
        createStream(List.of());
        storeTimedEvents("a", 3600, 10, 20, 3605, 3610);
        var first = new Member(UNPACED);
        List<Event> events = first.pollOnce();
        awaitResult(first.member.commit(events.get(1)));
        awaitResult(first.member.close());
        delivered.clear();

        new Member(PACED).pollContinuously();

        assertDeliveredAfterSeconds(2, 1);
        assertDeliveredAfterSeconds(5, 2);
        assertDeliveredAfterSeconds(5, 3);
    }

    @Test
    void futureEventTimeThatAnUnpacedMemberCommittedDoesNotDisableThePace() {
        createStream(List.of());
        storeTimedEvents("a", Instant.parse("2200-01-01T00:00:00Z").getEpochSecond());
        var first = new Member(UNPACED);
        first.pollOnce();
        awaitResult(first.member.commitAndClose());
        storeTimedEvents("a", 100, 105);

        new Member(PACED).pollContinuously();

        assertDeliveredAfterSeconds(2, 2);
        assertDeliveredAfterSeconds(5, 3);
    }

    @Test
    void pacesTheCommittedEventsAgainAfterAReset() {
        createStream(List.of());
        storeTimedEvents("a", 100, 105);
        new Member(PACED).pollContinuously();
        assertDeliveredAfterSeconds(7, 2);

        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));

        assertDeliveredAfterSeconds(2, 3);
        assertDeliveredAfterSeconds(5, 4);
    }

    @ParameterizedTest
    @CsvSource({
        "false, 1, false",
        "true, 1, false",
        "false, 100, false",
        "true, 100, false",
        "false, 100, true",
        "true, 100, true"
    })
    void readsTheSuccessorOfAnEmptyParentBeforeTheLaterEventsOfAnotherSegment(
            boolean byEventTime, int laterBatchCount, boolean tiered) {
        createStream(List.of("m", "n", "o"));
        for (String splitKey : List.of("f", "e", "d", "c")) {
            awaitResult(scaleStream(List.of(splitKey), List.of()));
        }
        storeTimedEvents("a", 100);
        world.runFor(Duration.ofSeconds(2));
        for (int batchIndex = 0; batchIndex < laterBatchCount; batchIndex++) {
            for (String key : List.of("m", "n", "o")) {
                appendKeys(Collections.nCopies(100, key), 102_000_000);
            }
            storeKeys(List.of());
        }
        if (tiered) {
            awaitResult(admin.flushStream(STREAM));
        }
        ReaderOptions selection = (byEventTime ? EVENT_TIMES : ReaderOptions.DEFAULT).withSpeed(0.01);

        new Member(GroupOptions.DEFAULT.withSelection(selection).withBufferBytes(1 << 20)).pollContinuously();

        world.runFor(Duration.ofSeconds(3));
        assertThat(delivered).filteredOn(event -> event.startsWith("a")).containsExactly("a=1");
    }

    @Test
    void readsTheDescendantOfManyEmptyParentsBeforeFewLaterEvents() {
        assertDescendantIsReadFirst(1);
    }

    @Test
    void readsTheDescendantOfManyEmptyParentsAfterDelayedEventsFillTheBuffer() {
        assertDescendantIsReadFirst(3000);
    }

    private void assertDescendantIsReadFirst(int eventsPerBatch) {
        List<String> laterKeys = List.of("m", "n", "o");
        // With all containers ready, each gets one of the later keys, so one shares the descendant's credit window.
        world.runFor(Duration.ofSeconds(2));
        createStream(laterKeys);
        for (int suffix = 40; suffix > 10; suffix--) {
            awaitResult(scaleStream(List.of("b" + suffix), List.of()));
        }
        storeTimedEvents("a", 100);
        world.runFor(Duration.ofSeconds(2));
        for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
            long timeMicros = (batchIndex + 1) * 3_600_000_000L;
            laterKeys.forEach(key -> appendKeys(Collections.nCopies(eventsPerBatch, key), timeMicros));
            storeKeys(List.of());
        }

        new Member(PACED.withBufferBytes(1 << 20)).pollContinuously();

        world.runFor(Duration.ofSeconds(3));
        assertThat(delivered.stream().filter(event -> event.startsWith("a")))
                .as("the events of the descendant")
                .containsExactly("a=1");
    }

    private void storeTimedEvents(String key, long... timesSeconds) {
        for (long timeSeconds : timesSeconds) {
            appendKeys(List.of(key), timeSeconds * 1_000_000);
        }
        storeKeys(List.of());
    }

    private void assertDeliveredAfterSeconds(int seconds, int expectedCount) {
        world.runFor(Duration.ofSeconds(seconds));
        assertThat(delivered).hasSize(expectedCount);
    }
}
