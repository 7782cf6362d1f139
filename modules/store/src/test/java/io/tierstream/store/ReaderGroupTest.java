package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.GroupMessage.Assignment;
import io.tierstream.protocol.message.GroupMessage.AttachMember;
import io.tierstream.protocol.message.GroupMessage.CreateGroup;
import io.tierstream.protocol.message.GroupMessage.DeleteGroup;
import io.tierstream.protocol.message.GroupMessage.DescribeGroup;
import io.tierstream.protocol.message.GroupMessage.Grant;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.Groups;
import io.tierstream.protocol.message.GroupMessage.ListGroups;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.GroupMessage.ProgressResult;
import io.tierstream.protocol.message.GroupMessage.ReportProgress;
import io.tierstream.protocol.message.GroupMessage.ResetGroup;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.GroupMessage.StartTime;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReaderGroupTest extends StoreFixture {
    private static final GroupKey GROUP = new GroupKey(STREAM.streamId(), "dispatch");
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);
    private static final List<SegmentPosition> HALVES =
            List.of(new SegmentPosition(LEFT, 0), new SegmentPosition(RIGHT, 0));

    @BeforeEach
    void createGroup() {
        assertThat(connect().sendRequest(new CreateGroup(GROUP, HALVES))).isEqualTo(new Success());
    }

    @Test
    void movesARevokedSegmentOnlyAfterItsRelease() {
        TestConnection first = attachMember(1, true);
        TestConnection second = attachMember(2, true);
        world.runFor(Duration.ofMillis(200));
        List<Long> revokedIds =
                first.received.getMessages(Assignment.class).getLast().revokedSegmentIds();
        assertThat(revokedIds).containsExactly(RIGHT.segmentId());
        assertThat(getGrants(second)).isEmpty();

        Grant grant = getGrants(first).getLast();
        reportProgress(first, grant, 7, true);

        assertThat(getGrants(second)).singleElement().satisfies(moved -> {
            assertThat(moved.position()).isEqualTo(new SegmentPosition(RIGHT, 7));
            assertThat(moved.generation()).isGreaterThan(grant.generation());
        });
    }

    @Test
    void leavesSegmentsThatSeekTheStartTimeWithTheirMemberUntilThePeriodicBalancing() {
        connect().sendRequest(new DeleteGroup(GROUP, getGeneration()));
        connect()
                .sendRequest(
                        new CreateGroup(GROUP, HALVES, new StartTime(5, List.of(LEFT.segmentId(), RIGHT.segmentId()))));
        TestConnection first = attachMember(1, true);
        attachMember(2, true);

        world.runFor(Duration.ofSeconds(1));
        assertThat(getGrants(first)).extracting(Grant::fromMicros).containsExactly(5L, 5L);
        assertThat(first.received.getMessages(Assignment.class))
                .allMatch(change -> change.revokedSegmentIds().isEmpty());
        world.runFor(Duration.ofSeconds(1));
        assertThat(first.received.getMessages(Assignment.class).getLast().revokedSegmentIds())
                .hasSize(1);

        reportProgress(first, getGrants(first).getFirst(), 7, false);
        assertThat(describeGroup().segments())
                .extracting(SegmentState::fromMicros)
                .containsExactly(null, 5L);
    }

    @Test
    void assignsAMergedSegmentAfterAllItsPredecessors() {
        TestConnection member = attachMember(1, true);
        List<Grant> grants = getGrants(member);

        reportProgress(member, grants.getFirst(), 3, true, MERGED);
        startNextEpoch();
        member = attachMember(1, false);
        assertThat(getGrants(member)).containsExactly(grants.getLast());

        reportProgress(member, grants.getLast(), 4, true, MERGED);
        assertThat(getGrants(member).getLast().position()).isEqualTo(new SegmentPosition(MERGED, 0));
    }

    @Test
    void spreadsABurstOfReportsOverTimeAndKeepsTheirOrder() {
        TestConnection member = attachMember(1, true);
        long generation = getGrants(member).getFirst().generation();
        member.received.getMessages().clear();

        for (long offset = 1; offset <= 1000; offset++) {
            var progress = new Progress(LEFT.segmentId(), generation, offset, false, List.of());
            member.send(new ReportProgress(List.of(progress), false), Duration.ZERO);
        }
        world.runFor(Duration.ofMillis(15));
        assertThat(member.received.getMessages()).hasSizeBetween(1, 900);
        world.runFor(Duration.ofSeconds(1));

        assertThat(member.received.getMessages()).hasSize(1000).containsOnly(new ProgressResult(true));
        assertThat(getOffsets()).containsExactly(1000L, 0L);
    }

    @Test
    void revealsNothingBeforeItsCommit() {
        TestConnection member = attachMember(1, true);
        List<Grant> grants = getGrants(member);
        member.received.getMessages().clear();
        journal.holdCommits();

        grants.forEach(grant -> reportProgress(member, grant, 3, true, MERGED));
        assertThat(member.received.getMessages()).isEmpty();
        assertThat(connect().sendRequest(new DescribeGroup(GROUP))).isNull();
        journal.discardUncommittedEntries(0);
        startNextEpoch();

        assertThat(getGrants(attachMember(1, false))).isEqualTo(grants);
    }

    @Test
    void recoversMembersAndPositionsFromACheckpoint() {
        TestConnection member = attachMember(1, true);
        reportProgress(member, getGrants(member).getFirst(), 3, true, MERGED);
        reportProgress(member, getGrants(member).getLast(), 5, false);
        GroupSnapshot expected = describeGroup();
        int endIndex = journal.getEndIndex();
        journal.requestTruncation(endIndex);
        world.runFor(Duration.ofMillis(50));
        assertThat(journal.truncationIndex).isEqualTo(endIndex);

        startNextEpoch();

        assertThat(describeGroup()).isEqualTo(expected);
    }

    @Test
    void expiresASilentMemberAndIgnoresItsProgress() {
        TestConnection silent = attachMember(1, true);
        Grant grant = getGrants(silent).getFirst();
        reportProgress(silent, grant, 3, false);
        world.runFor(SESSION_TIMEOUT.minusSeconds(1));
        TestConnection other = attachMember(2, true);
        assertThat(getGrants(other)).isEmpty();

        world.runFor(Duration.ofSeconds(2));
        reportProgress(silent, grant, 9, false);

        assertThat(getFailureCodes(silent)).containsExactly(ErrorCode.MEMBER_EXPIRED);
        assertThat(getFailureCodes(attachMember(1, false))).containsExactly(ErrorCode.MEMBER_EXPIRED);
        assertThat(getGrants(other)).extracting(Grant::position).contains(new SegmentPosition(LEFT, 3));
        assertThat(getOffsets()).containsExactly(3L, 0L);
    }

    @Test
    void ignoresProgressFromBeforeAResetAndARepeatOfThatReset() {
        TestConnection member = attachMember(1, true);
        Grant staleGrant = getGrants(member).getFirst();
        var reset = new ResetGroup(GROUP, getGeneration(), HALVES, null, null);
        connect().sendRequest(reset);

        reportProgress(member, staleGrant, 9, false);
        reportProgress(member, getGrants(member).getLast(), 4, false);
        assertThat(connect().sendRequest(reset)).isEqualTo(new Success());

        assertThat(getOffsets()).containsExactly(0L, 4L);
    }

    @Test
    void keepsAGroupThatWasCreatedAgainAfterADelayedDelete() {
        TestConnection member = attachMember(1, true);
        var delete = new DeleteGroup(GROUP, getGeneration());
        connect().sendRequest(delete);
        assertThat(getFailureCodes(member)).containsExactly(ErrorCode.GROUP_NOT_FOUND);
        assertThat(getFailureCodes(attachMember(2, true))).containsExactly(ErrorCode.GROUP_NOT_FOUND);

        createGroup();
        connect().sendRequest(delete);

        assertThat(describeGroup().members()).isEmpty();
    }

    @Test
    void writesNothingForHeartbeatsOrIntoTheJournalsReserve() {
        TestConnection member = attachMember(1, true);
        Grant grant = getGrants(member).getFirst();
        int endIndex = journal.getEndIndex();
        member.send(new ReportProgress(List.of(), false));
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES / 100 * 9;

        reportProgress(member, grant, 3, false);
        assertThat(getFailureCodes(attachMember(2, true))).containsExactly(ErrorCode.THROTTLED);
        world.runFor(SESSION_TIMEOUT.multipliedBy(2));

        assertThat(member.received.getMessages(ProgressResult.class))
                .containsExactly(new ProgressResult(true), new ProgressResult(false));
        assertThat(journal.getEndIndex()).isEqualTo(endIndex);
    }

    @Test
    void refusesAnInvalidReportAsAWhole() {
        TestConnection member = attachMember(1, true);
        long generation = getGrants(member).getFirst().generation();

        member.send(new ReportProgress(
                List.of(
                        new Progress(LEFT.segmentId(), generation, 5, false, List.of()),
                        new Progress(RIGHT.segmentId(), generation, 5, true, List.of(LEFT))),
                false));

        assertThat(getFailureCodes(member)).containsExactly(ErrorCode.INVALID_ARGUMENT);
        assertThat(getOffsets()).containsExactly(0L, 0L);
    }

    @Test
    void refusesInvalidNamesAndPositions() {
        var other = new GroupKey(STREAM.streamId(), "other");
        var waiting = new SegmentPosition(MERGED, 1);
        Map.of(
                        new CreateGroup(new GroupKey(STREAM.streamId(), "a/b"), HALVES), "name='a/b'",
                        new CreateGroup(new GroupKey(STREAM.streamId(), ""), HALVES), "is 0, outside",
                        new CreateGroup(other, HALVES.subList(0, 1)), "no segment covers key='m'",
                        new CreateGroup(other, List.of(HALVES.getFirst(), waiting)), "predecessor is unfinished",
                        new CreateGroup(other, List.of(waiting, waiting)), "two positions")
                .forEach((request, expectedText) -> assertThat(connect().sendRequest(request))
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.message()).contains(expectedText)));
    }

    private TestConnection attachMember(long memberId, boolean join) {
        TestConnection connection = connect();
        connection.send(new AttachMember(
                GROUP, new MemberInfo(memberId, "", SESSION_TIMEOUT.toMillis()), join, GroupFilter.ALL));
        return connection;
    }

    private GroupSnapshot describeGroup() {
        return (GroupSnapshot) connect().sendRequest(new DescribeGroup(GROUP));
    }

    private long getGeneration() {
        return ((Groups) connect().sendRequest(new ListGroups(STREAM.streamId()))).generation();
    }

    private List<Long> getOffsets() {
        return describeGroup().segments().stream()
                .map(segment -> segment.position().offset())
                .toList();
    }

    private static void reportProgress(
            TestConnection member, Grant grant, long offset, boolean released, SegmentInfo... successors) {
        var progress = new Progress(
                grant.position().getSegmentId(), grant.generation(), offset, released, List.of(successors));
        member.send(new ReportProgress(List.of(progress), false));
    }

    private static List<Grant> getGrants(TestConnection member) {
        return member.received.getMessages(Assignment.class).stream()
                .flatMap(assignment -> assignment.grants().stream())
                .sorted(Comparator.comparingLong(Grant::generation)
                        .thenComparingLong(grant -> grant.position().getSegmentId()))
                .toList();
    }

    private static List<ErrorCode> getFailureCodes(TestConnection member) {
        return member.received.getMessages(Failure.class).stream()
                .map(Failure::code)
                .toList();
    }
}
