package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.VoterState;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VoterRecoveryTest {
    private static final VoterState EMPTY = new VoterState(0, 0, -1, false);

    private final VoterRecovery recovery = new VoterRecovery(1, List.of(1, 2, 3));

    @Test
    void firstStartNeedsEveryVoter() {
        recovery.recordState(1, EMPTY);
        recovery.recordState(2, EMPTY);
        assertThat(recovery.maySupport(1, VoterRecovery.NO_ENTRY, false)).isFalse();

        recovery.recordState(3, EMPTY);
        assertThat(recovery.maySupport(1, VoterRecovery.NO_ENTRY, false)).isTrue();
    }

    @Test
    void neverVotesInTermOrForLogThatItMayHaveForgotten() {
        recovery.recordState(1, new VoterState(2, 2, 5, false));
        recovery.recordState(2, new VoterState(7, 4, 9, true));
        recovery.recordState(3, new VoterState(4, 4, 20, true));

        assertThat(recovery.getMinLeaderTerm()).isEqualTo(7);
        assertThat(recovery.maySupport(7, TermIndex.valueOf(4, 20), false)).isFalse();
        assertThat(recovery.maySupport(8, TermIndex.valueOf(4, 19), false)).isFalse();
        assertThat(recovery.maySupport(8, TermIndex.valueOf(4, 20), false)).isTrue();
        assertThat(recovery.isRecovered()).isFalse();
    }

    @Test
    void boundDoesNotFollowBusyLeader() {
        recovery.recordState(1, EMPTY);
        recovery.recordState(2, new VoterState(1, 1, 10, true));
        recovery.recordState(3, new VoterState(1, 1, 10, true));
        recovery.recordState(2, new VoterState(1, 1, 99, true));
        recovery.recordState(1, new VoterState(1, 1, 10, false));

        assertThat(recovery.isRecovered()).isTrue();
    }

    @Test
    void boundDropsWhenItsUncommittedEntryIsLost() {
        recovery.recordState(1, new VoterState(1, 1, 10, false));
        recovery.recordState(2, new VoterState(1, 1, 11, true));
        recovery.recordState(3, new VoterState(1, 1, 10, true));
        assertThat(recovery.isRecovered()).isFalse();

        recovery.recordState(2, new VoterState(1, 1, 10, false));
        assertThat(recovery.isRecovered()).isTrue();
    }

    @Test
    void threeRecoveredVotersOfFiveSuffice() {
        var five = new VoterRecovery(1, List.of(1, 2, 3, 4, 5));
        IntStream.of(1, 2).forEach(id -> five.recordState(id, new VoterState(1, 1, 10, false)));
        IntStream.of(3, 4).forEach(id -> five.recordState(id, new VoterState(1, 1, 10, true)));
        assertThat(five.getAwaitedCondition()).contains("until voters [5] answer");

        five.recordState(2, new VoterState(1, 1, 10, true));
        assertThat(five.isRecovered()).isTrue();
    }
}
