package io.tierstream.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.check.GroupChecker.MemberChecker;
import io.tierstream.bench.check.GroupChecker.Violation;
import io.tierstream.bench.payload.EventStamp;
import org.junit.jupiter.api.Test;

class GroupCheckerTest {
    private final GroupChecker group = new GroupChecker(1);
    private final MemberChecker first = group.addMember();

    @Test
    void rejectsAnEventThatNoMemberHasReceivedThePredecessorOf() {
        assertThat(first.checkEvent(createStamp(0))).isNull();
        assertThat(group.addMember().checkEvent(createStamp(1))).isNull();
        assertThat(first.checkEvent(createStamp(3))).isEqualTo(Violation.SKIPPED);
    }

    @Test
    void rejectsARepeatedEventOnlyIfItWasCommitted() {
        first.checkEvent(createStamp(0));
        first.recordCommit();
        first.checkEvent(createStamp(1));

        MemberChecker second = group.addMember();
        assertThat(second.checkEvent(createStamp(0))).isEqualTo(Violation.COMMIT_LOST);
        assertThat(second.checkEvent(createStamp(1))).isNull();
        assertThat(group.getDeliveredCount(0)).isEqualTo(2);
    }

    private static EventStamp createStamp(int sequence) {
        return new EventStamp(0, sequence, 0);
    }
}
