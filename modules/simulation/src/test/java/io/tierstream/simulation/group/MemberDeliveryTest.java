package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member delivers and commits around a reset or a failure. */
class MemberDeliveryTest extends GroupFixture {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final GroupOptions EXPIRING = GroupOptions.DEFAULT.withProcessingTimeout(Duration.ofSeconds(10));
    /** Exceeds the sum of the processing timeout and the session timeout of {@link #EXPIRING}. */
    private static final Duration EXPIRY_DELAY = Duration.ofSeconds(25);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsTheDeliveryThatReturnedTheEvent(boolean commitsRedelivery) {
        createStream(List.of());
        storeKeys(List.of("a", "a"));
        var member = new Member(GroupOptions.DEFAULT.withManualCommit(true));
        List<Event> first = member.pollOnce();
        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));
        List<Event> second = member.pollOnce();

        awaitResult(member.member.commit((commitsRedelivery ? second : first).getLast()));
        awaitResult(member.member.commit(first.getFirst()));
        awaitResult(member.member.commitAndClose());

        assertThat(readToEnd()).hasSize(commitsRedelivery ? 0 : 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staleCommitAfterAResetDoesNotCommitTheRedelivery(boolean commitsBeforeReset) {
        createStream(List.of("b"));
        storeKeys(List.of("a", "a", "b", "b"));
        var member = new Member(GroupOptions.DEFAULT.withManualCommit(true));
        Event staleEvent = member.pollOnce().getLast();
        if (commitsBeforeReset) {
            awaitResult(member.member.commit(staleEvent));
        }
        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));
        world.runFor(SECOND);
        awaitResult(member.member.commit());
        assertThat(member.pollOnce()).hasSize(4);

        awaitResult(member.member.commit(staleEvent));
        awaitResult(member.member.close());

        assertThat(readToEnd()).hasSize(4);
    }

    @Test
    void ignoresAStaleCommitBetweenAResetAndTheRedelivery() {
        createStream(List.of());
        storeKeys(List.of("a", "a"));
        var member = new Member(GroupOptions.DEFAULT.withManualCommit(true));
        Event staleEvent = member.pollOnce().getLast();
        awaitResult(member.member.commit(staleEvent));
        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));
        world.runFor(SECOND);

        awaitResult(member.member.commit(staleEvent));

        assertThat(describeGroup().lagEventCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsEveryCommitOfAnEventThatAnExpiryLeftUncommitted(boolean manualCommit) {
        createStream(List.of());
        storeKeys(List.of("a", "a", "a", "a"));
        var member = new Member(EXPIRING.withManualCommit(manualCommit));
        List<Event> events = member.pollOnce();
        awaitResult(member.member.commit(events.get(0)));
        world.runFor(EXPIRY_DELAY);

        assertMemberExpired(member.member.commit(events.get(1)));
        assertMemberExpired(member.member.commit(events.get(2)));
        assertMemberExpired(member.member.commit(events.get(2)));
        awaitResult(member.member.commit(events.get(0)));
        List<Event> redeliveredEvents = member.pollOnce();
        assertMemberExpired(member.member.commit(events.get(2)));
        assertThat(describeGroup().lagEventCount()).isEqualTo(3);

        redeliveredEvents.forEach(event -> awaitResult(member.member.commit(event)));
        awaitResult(member.member.commit(events.get(3)));
        assertThat(describeGroup().lagEventCount()).isZero();
        awaitResult(scaleStream(List.of("b"), List.of()));
        world.runFor(SECOND);
        awaitResult(member.member.commit(redeliveredEvents.getLast()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsTheCommitOfTheRemainderOfAnExpiredPoll(boolean closes) {
        createStream(List.of());
        storeKeys(List.of("a", "a"));
        var member = new Member(EXPIRING);
        List<Event> events = member.pollOnce();
        world.runFor(EXPIRY_DELAY);
        assertMemberExpired(member.member.commit(events.getFirst()));

        assertMemberExpired(closes ? member.member.commitAndClose() : member.member.commit());

        assertThat(member.member.getTermination().isDone()).isEqualTo(closes);
        assertThat(describeGroup().lagEventCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsEveryRetryOfACommitAfterAnExpiry(boolean manualCommit) {
        createStream(List.of());
        storeKeys(List.of("a", "a"));
        var member = new Member(EXPIRING.withManualCommit(manualCommit));
        member.pollOnce();
        world.runFor(EXPIRY_DELAY);
        assertMemberExpired(member.member.commit());

        assertMemberExpired(member.member.commit());
        assertMemberExpired(member.member.commitAndClose());

        assertThat(member.member.getTermination()).isDone();
        assertThat(describeGroup().lagEventCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsCommitsAfterEmptyPollsUntilAnotherMemberHasCommittedTheEvents(boolean closes) {
        createStream(List.of("b"));
        storeKeys(List.of("a", "b"));
        var expired = new Member(EXPIRING);
        assertThat(expired.pollOnce()).hasSize(2);
        awaitResult(scaleStream(List.of(), List.of("b")));
        var next = new Member(GroupOptions.DEFAULT);
        world.runFor(EXPIRY_DELAY);
        List<Event> events = next.pollOnce();
        for (int pollCount = 0; pollCount < 10; pollCount++) {
            assertThat(expired.pollOnce()).isEmpty();
        }
        if (closes) {
            assertMemberExpired(expired.member.commitAndClose());
            return;
        }

        assertMemberExpired(expired.member.commit());
        awaitResult(next.member.commit(events.getFirst()));
        assertMemberExpired(expired.member.commit());
        awaitResult(next.member.commit());
        awaitResult(expired.member.commit());
    }

    @Test
    void secondExpiryWithoutUncommittedEventsFailsNoCommit() {
        createStream(List.of("b"));
        storeKeys(List.of("a", "b"));
        var expired = new Member(EXPIRING);
        assertThat(expired.pollOnce()).hasSize(2);
        new Member(GroupOptions.DEFAULT);
        world.runFor(EXPIRY_DELAY);
        assertMemberExpired(expired.member.commit());
        List<Event> events = List.of();
        for (int pollCount = 0; pollCount < 30 && events.isEmpty(); pollCount++) {
            events = expired.pollOnce();
        }
        assertThat(events).hasSize(1);
        awaitResult(expired.member.commit());
        long memberId = expired.member.getMemberId();

        storeKeys(List.of("a", "b"));
        world.runFor(EXPIRY_DELAY);

        awaitResult(expired.member.commit());
        assertThat(expired.member.getMemberId()).isNotEqualTo(memberId);
        awaitResult(expired.member.commitAndClose());
    }

    @Test
    void commitsAPartOfTheRedeliveryAfterAnExpiry() {
        createStream(List.of());
        storeKeys(List.of("a", "a"));
        var member = new Member(EXPIRING.withManualCommit(true).withMaxPollEventCount(1));
        member.pollOnce();
        member.pollOnce();
        world.runFor(EXPIRY_DELAY);
        assertMemberExpired(member.member.commit());
        world.runFor(SECOND);

        assertThat(member.pollOnce()).hasSize(1);
        awaitResult(member.member.commit());

        assertThat(describeGroup().lagEventCount()).isEqualTo(1);
    }

    @Test
    void failsTheFinalCommitOfATerminatedMember() {
        createStream(List.of());
        storeKeys(List.of("a"));
        var member = new Member(GroupOptions.DEFAULT);
        member.pollOnce();

        member.member.terminate(new TierstreamException(ErrorCode.CLOSED, "the client is closed"));

        assertThatThrownBy(() -> awaitResult(member.member.commitAndClose())).hasMessageContaining("client is closed");
    }

    @Test
    void deliversAndCommitsTheEventsBeforeAMissingChunk() {
        createStream(List.of());
        storeKeys(List.of("a", "a", "a"));
        awaitResult(admin.flushStream(STREAM));
        List<String> earlierKeys = cluster.getObjectStore().getKeys();
        storeKeys(List.of("a"));
        awaitResult(admin.flushStream(STREAM));
        cluster.getObjectStore().removeObjects(key -> key.contains(".parquet") && !earlierKeys.contains(key));
        var member = new Member(GroupOptions.DEFAULT.withMaxPollEventCount(1));
        world.runFor(Duration.ofSeconds(20));

        member.pollContinuously();
        world.runUntil(() -> member.failure != null, TIMEOUT);
        awaitResult(member.member.close());

        assertThat(member.failure.getCode()).isEqualTo(ErrorCode.OBJECT_NOT_FOUND);
        assertThat(delivered).containsExactly("a=1", "a=2", "a=3");
        assertThat(describeGroup().lagEventCount()).isEqualTo(1);
    }

    @Test
    void pacesFromTheNewPositionAfterEachReset() {
        createStream(List.of("b"));
        storeKeys(List.of("a"));
        world.runFor(Duration.ofSeconds(100));
        storeKeys(List.of("b"));
        new Member(GroupOptions.DEFAULT.withSelection(ReaderOptions.DEFAULT.withSpeed(1))).pollContinuously();
        world.runFor(SECOND);

        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.TAIL));
        storeKeys(List.of("a"));
        world.runFor(SECOND);
        assertThat(delivered).containsExactly("a=1", "a=2");

        awaitResult(groups.resetGroup(STREAM, GROUP, GroupStart.Boundary.START));
        world.runFor(Duration.ofSeconds(50));
        assertThat(delivered).containsExactly("a=1", "a=2", "a=1");
    }

    private void assertMemberExpired(CompletableFuture<Void> commit) {
        assertThatThrownBy(() -> awaitResult(commit))
                .cause()
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.MEMBER_EXPIRED));
    }
}
