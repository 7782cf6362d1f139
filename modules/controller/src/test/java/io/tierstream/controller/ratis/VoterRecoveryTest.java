package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.message.ControllerMessage.VoterState;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterRecoveryTest {
    private static final List<RaftVoter> THREE = createVoters(1, 2, 3);
    private static final List<RaftVoter> FIVE = createVoters(1, 2, 3, 4, 5);

    private final VoterRecovery recovery = new VoterRecovery(1, THREE);

    @Test
    void firstStartNeedsEveryVoter() {
        recovery.recordState(createState(1, 0, 0, -1, false, THREE));
        recovery.recordState(createState(2, 0, 0, -1, false, THREE));
        assertThat(recovery.maySupport(1, VoterRecovery.NO_ENTRY, false)).isFalse();

        recovery.recordState(createState(3, 0, 0, -1, false, THREE));
        assertThat(recovery.maySupport(1, VoterRecovery.NO_ENTRY, false)).isTrue();
    }

    @Test
    void firstStartContinuesIfOnlyItsLeaderHasWrittenTheFoundingConfiguration() {
        recovery.recordState(createState(1, 1, 1, 0, false, THREE));
        recovery.recordState(createState(2, 1, 0, -1, false, THREE));
        recovery.recordState(createState(3, 1, 0, -1, false, THREE));

        assertThat(recovery.maySupport(2, TermIndex.valueOf(1, 0), false))
                .as(recovery.getAwaitedCondition())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 9})
    void declarationIsRefusedIfLostAndEmptyVotersAreAMajority(long ownLastIndex) {
        recovery.recordState(createState(1, 1, ownLastIndex < 0 ? 0 : 1, ownLastIndex, false, THREE));
        recovery.recordState(createState(2, 0, 0, -1, false, THREE));

        assertThat(recovery.declareLost(3)).contains("2, 3] of [1, 2, 3]", "tier-journals", "restore");

        assertThat(recovery.maySupport(9, TermIndex.valueOf(1, 9), false)).isFalse();
        assertThat(recovery.getAwaitedCondition()).contains("until voters [3] answer");
    }

    @Test
    void voterThatAnswersEmptyAfterADeclarationKeepsTheWait() {
        recovery.recordState(createState(1, 1, 1, 9, false, THREE));
        assertThat(recovery.declareLost(3)).isEmpty();

        recovery.recordState(createState(2, 0, 0, -1, false, THREE));

        assertThat(recovery.maySupport(9, TermIndex.valueOf(1, 9), false)).isFalse();
        assertThat(recovery.getAwaitedCondition()).contains("voters [2, 3] of [1, 2, 3]", "tier-journals");
    }

    @Test
    void declarationCountsTheVotersOfTheNewestLog() {
        recovery.recordState(createState(1, 1, 1, 9, false, THREE.subList(0, 2)));
        assertThat(recovery.declareLost(2)).contains("[1, 2] have no quorum without [2]");
        assertThat(recovery.isRecovered()).isFalse();

        recovery.recordState(createState(3, 1, 1, 10, false, THREE));

        assertThat(recovery.declareLost(2)).isEmpty();
        assertThat(recovery.maySupport(2 + VoterRecovery.SKIPPED_TERM_COUNT, TermIndex.valueOf(1, 10), false))
                .isTrue();
    }

    @Test
    void oneLostAndOneEmptyVoterOfFiveAreAMinority() {
        var voter = new VoterRecovery(1, FIVE);
        IntStream.of(1, 2, 3).forEach(nodeId -> voter.recordState(createState(nodeId, 1, 1, 9, false, FIVE)));
        voter.recordState(createState(4, 0, 0, -1, false, FIVE));

        assertThat(voter.declareLost(5)).isEmpty();

        assertThat(voter.isRecovered()).isTrue();
    }

    @Test
    void declarationTakesEffectOnlyOnceTheMostRecentLogIsAccepted() {
        recovery.recordState(createState(1, 1, 1, 9, false, THREE));
        recovery.recordState(new VoterState(2, 1, 1, 10, false, THREE, List.of(), null, 0));
        assertThat(recovery.declareLost(3)).isEmpty();
        assertThat(recovery.getAwaitedCondition()).contains("has not received the declaration");

        recovery.recordState(new VoterState(2, 1, 1, 10, false, THREE, List.of(), new LogVerdict(false, "unheard"), 0));
        assertThat(recovery.declareLost(3)).isEmpty();
        assertThat(recovery.getAwaitedCondition()).isEqualTo("unheard");

        recovery.recordState(new VoterState(2, 1, 1, 10, false, THREE, List.of(), new LogVerdict(true, "old copy"), 0));
        assertThat(recovery.declareLost(3)).isEqualTo("old copy");
        assertThat(recovery.maySupport(2, TermIndex.valueOf(1, 10), true)).isFalse();

        recovery.recordState(createState(2, 1, 1, 10, false, THREE));
        assertThat(recovery.maySupport(2, TermIndex.valueOf(1, 10), true)).isTrue();
    }

    @Test
    void laggingLogDoesNotRefuseADeclarationAndTermsOfTheLostVoterAreSkipped() {
        recovery.recordState(new VoterState(1, 1, 1, 9, false, THREE, List.of(), new LogVerdict(true, "old copy"), 0));
        recovery.recordState(createState(2, 1, 1, 10, false, THREE));

        assertThat(recovery.declareLost(3)).isEmpty();

        assertThat(recovery.maySupport(1000, TermIndex.valueOf(1, 10), false)).isFalse();
        assertThat(recovery.maySupport(recovery.getSkippedTerm() + 1, TermIndex.valueOf(1, 10), false))
                .isTrue();
    }

    @Test
    void laterDeclarationFromTheSameLogsSkipsTheTermsOfTheEarlierOne() {
        long startMillis = 1_800_000_000_000L;
        long firstTerm = declareThirdVoterLost(1, startMillis, startMillis + 5);

        assertThat(declareThirdVoterLost(2, startMillis, startMillis + 5)).isEqualTo(firstTerm);
        assertThat(declareThirdVoterLost(1, startMillis, startMillis + 1000)).isGreaterThan(firstTerm + 1_000_000);
        assertThat(declareThirdVoterLost(1, startMillis, Long.MAX_VALUE)).isBetween(firstTerm, Long.MAX_VALUE / 2);
    }

    @Test
    void declarationWithAVoterOfLevel4SkipsTheSameTermsAsThatVoter() {
        assertThat(declareThirdVoterLost(1, 1_800_000_000_000L, 0)).isEqualTo(VoterRecovery.SKIPPED_TERM_COUNT);
    }

    @Test
    void neverVotesInTermOrForLogThatItMayHaveForgotten() {
        recovery.recordState(createState(1, 2, 2, 5, false, THREE));
        recovery.recordState(createState(2, 7, 4, 9, true, THREE));
        recovery.recordState(createState(3, 4, 4, 20, true, THREE));

        assertThat(recovery.getMinLeaderTerm()).isEqualTo(7);
        assertThat(recovery.maySupport(7, TermIndex.valueOf(4, 20), false)).isFalse();
        assertThat(recovery.maySupport(8, TermIndex.valueOf(4, 19), false)).isFalse();
        assertThat(recovery.maySupport(8, TermIndex.valueOf(4, 20), false)).isTrue();
        assertThat(recovery.isRecovered()).isFalse();
    }

    @Test
    void boundDoesNotFollowBusyLeader() {
        recovery.recordState(createState(1, 0, 0, -1, false, THREE));
        recovery.recordState(createState(2, 1, 1, 10, true, THREE));
        recovery.recordState(createState(3, 1, 1, 10, true, THREE));
        recovery.recordState(createState(2, 1, 1, 99, true, THREE));
        recovery.recordState(createState(1, 1, 1, 10, false, THREE));

        assertThat(recovery.isRecovered()).isTrue();
    }

    @Test
    void boundDropsWhenItsUncommittedEntryIsLost() {
        recovery.recordState(createState(1, 1, 1, 10, false, THREE));
        recovery.recordState(createState(2, 1, 1, 11, true, THREE));
        recovery.recordState(createState(3, 1, 1, 10, true, THREE));
        assertThat(recovery.isRecovered()).isFalse();

        recovery.recordState(createState(2, 1, 1, 10, false, THREE));
        assertThat(recovery.isRecovered()).isTrue();
    }

    @Test
    void boundDropsWhenItsOnlyHolderIsSilentAndDeclaredLost() {
        recordAnswersWithLongestLogAtVoter2();
        recovery.recordSilence(THREE.get(1).address());
        assertThat(recovery.isRecovered()).isFalse();
        assertThat(recovery.getAwaitedCondition()).contains("until voters [2] answer", "declare-lost");

        recovery.declareLost(2);
        assertThat(recovery.isRecovered()).isTrue();
        assertThat(recovery.getMinLeaderTerm()).isEqualTo(4);
    }

    @Test
    void boundStaysWhileItsHolderAnswersAlthoughDeclaredLost() {
        recordAnswersWithLongestLogAtVoter2();
        recovery.recordSilence(THREE.get(1).address());
        recovery.recordState(createState(2, 4, 1, 11, true, THREE));
        recovery.declareLost(2);

        assertThat(recovery.isRecovered()).isFalse();
        assertThat(recovery.getAwaitedCondition()).contains("needs a leader");
    }

    private void recordAnswersWithLongestLogAtVoter2() {
        recovery.recordState(createState(1, 1, 1, 10, false, THREE));
        recovery.recordState(createState(2, 4, 1, 11, true, THREE));
        recovery.recordState(createState(3, 1, 1, 10, false, THREE));
    }

    @Test
    void threeRecoveredVotersOfFiveSufficeOnlyWithABarrier() {
        var five = new VoterRecovery(1, FIVE);
        IntStream.of(1, 2).forEach(id -> five.recordState(createState(id, 1, 1, 10, false, FIVE)));
        IntStream.of(3, 4).forEach(id -> five.recordState(createState(id, 1, 1, 10, true, FIVE)));
        assertThat(five.getAwaitedCondition()).contains("until voters [5] answer");

        assertThat(five.needsBarrier()).isFalse();

        // Voter 5 may be a candidate in term 2 that holds the vote of voter 1's previous process.
        five.recordState(createState(2, 1, 1, 10, true, FIVE));
        assertThat(five.maySupport(2, TermIndex.valueOf(1, 10), false)).isFalse();
        assertThat(five.needsBarrier()).isTrue();

        five.recordBarrier(TermIndex.valueOf(1, 11));
        assertThat(five.maySupport(2, TermIndex.valueOf(1, 10), false)).isFalse();
        assertThat(five.isRecovered()).isFalse();

        five.recordState(createState(1, 1, 1, 11, false, FIVE));
        assertThat(five.isRecovered()).isTrue();
    }

    @Test
    void answersThatSufficeOnlyForOutdatedVotersLeadToTheCurrentOnes() {
        recovery.recordState(createState(1, 1, 1, 5, false, THREE));
        recovery.recordState(createState(2, 1, 1, 5, true, THREE));
        recovery.recordState(createState(3, 1, 1, 9, true, FIVE));
        assertThat(recovery.getMinLeaderTerm()).isEqualTo(Long.MAX_VALUE);
        assertThat(recovery.getAddressesToQuery())
                .contains(FIVE.get(3).address(), FIVE.get(4).address());

        recovery.recordState(createState(4, 2, 2, 30, true, FIVE));
        recovery.recordBarrier(TermIndex.valueOf(2, 30));
        assertThat(recovery.maySupport(3, TermIndex.valueOf(1, 9), false)).isFalse();
        assertThat(recovery.maySupport(3, TermIndex.valueOf(2, 30), false)).isTrue();
    }

    @Test
    void jointConfigurationNeedsAnswersFromBothSets() {
        recovery.recordState(createState(1, 1, 1, 5, false, THREE));
        recovery.recordState(new VoterState(2, 1, 1, 9, true, createVoters(1, 2, 4), THREE, null, 0));
        recovery.recordState(new VoterState(4, 1, 1, 9, true, createVoters(1, 2, 4), THREE, null, 0));
        assertThat(recovery.getAwaitedCondition()).contains("until voters [3] answer");

        recovery.recordState(createState(3, 1, 1, 5, true, THREE));
        assertThat(recovery.getMinLeaderTerm()).isEqualTo(1);
    }

    @Test
    void removedVoterBecomesStandbyAndDoesNotStandWithItsOldLog() {
        List<RaftVoter> current = createVoters(2, 3, 4);
        recovery.recordState(createState(1, 1, 1, 5, false, THREE));
        recovery.recordState(createState(2, 1, 1, 9, true, current));
        assertThat(recovery.isStandby()).isFalse();

        recovery.recordState(createState(3, 1, 1, 9, true, current));
        recovery.recordBarrier(TermIndex.valueOf(1, 9));
        assertThat(recovery.isStandby()).isTrue();
        assertThat(recovery.maySupport(2, TermIndex.valueOf(1, 5), true)).isFalse();
    }

    @Test
    void wipedVoterDoesNotTakeEmptyStandbyForFirstStart() {
        var wiped = new VoterRecovery(1, createVoters(1, 4));
        wiped.recordState(createState(1, 0, 0, -1, false, createVoters(1, 4)));
        wiped.recordState(createState(4, 0, 0, -1, false, createVoters(1, 2, 3, 4)));

        assertThat(wiped.maySupport(1, VoterRecovery.NO_ENTRY, false)).isFalse();
        assertThat(wiped.getAwaitedCondition()).contains("nodes [4] have other controller.voters");
    }

    @Test
    void voterAtAnotherAddressNamesTheCommandsThatMoveIt() {
        var moved = new VoterRecovery(1, List.of(new RaftVoter(1, new Address("other", 1)), THREE.get(1)));
        moved.recordState(createState(1, 0, 0, -1, false, THREE));
        moved.recordState(createState(2, 1, 1, 9, true, THREE));

        assertThat(moved.getAwaitedCondition()).contains("raft1:1", "change-voters");
    }

    /** Returns the skipped term. */
    private static long declareThirdVoterLost(int nodeId, long firstStartMillis, long secondStartMillis) {
        var voter = new VoterRecovery(nodeId, THREE);
        voter.recordState(new VoterState(1, 1, 1, 9, false, THREE, List.of(), LogVerdict.CURRENT, firstStartMillis));
        voter.recordState(new VoterState(2, 1, 1, 9, false, THREE, List.of(), LogVerdict.CURRENT, secondStartMillis));
        assertThat(voter.declareLost(3)).isEmpty();
        return voter.getSkippedTerm();
    }

    private static List<RaftVoter> createVoters(int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> new RaftVoter(nodeId, new Address("raft" + nodeId, 1)))
                .toList();
    }

    private static VoterState createState(
            int nodeId, long term, long lastEntryTerm, long lastEntryIndex, boolean recovered, List<RaftVoter> voters) {
        return new VoterState(
                nodeId, term, lastEntryTerm, lastEntryIndex, recovered, voters, List.of(), LogVerdict.CURRENT, 0);
    }
}
