package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.GroupOptions;
import io.tierstream.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How soon the segments of a failed member continue. */
class MemberFailureTest extends GroupFixture {
    private static final GroupOptions NAMED = GroupOptions.DEFAULT.withMemberName("host-1");

    @Test
    void reassignsTheSegmentsOfAKilledMemberWithinASecond() {
        createStream(List.of());
        startMember().process.kill();
        startMember();

        assertDeliveredWithin(Duration.ofSeconds(1));
    }

    @Test
    void reassignsAtOnceWhenAKilledMemberRejoins() {
        createStream(List.of());
        new Member(NAMED).process.kill();
        new Member(NAMED).pollContinuously();

        assertDeliveredWithin(Duration.ofMillis(200));
    }

    @Test
    void reassignsSoonWhenAMemberRejoinsWithoutHavingClosedItsConnections() {
        createStream(List.of());
        new Member(NAMED).process.pause();
        new Member(NAMED).pollContinuously();

        assertDeliveredWithin(Duration.ofMillis(1500));
    }

    @Test
    void keepsARunningMemberWhoseNameAnotherUses() {
        createStream(List.of("b"));
        Member first = new Member(NAMED).pollContinuously();
        long memberId = first.member.getMemberId();
        new Member(NAMED).pollContinuously();
        appendFor(Duration.ofSeconds(3), List.of("a", "b"));

        assertDeliveredOnceInOrder();
        assertThat(first.member.getMemberId()).isEqualTo(memberId);
    }

    /** The member gives up its silent connection, and the coordinator learns of that only when the network heals. */
    @Test
    void keepsTheSegmentsOfAMemberThroughAShortNetworkBreak() {
        createStream(List.of());
        var isolated = new Member(GroupOptions.DEFAULT.withManualCommit(true));
        long memberId = isolated.member.getMemberId();
        storeKeys(List.of("a"));
        assertThat(isolated.pollOnce()).hasSize(1);
        startMember();

        world.getNetwork().partition(List.of(isolated.process.getAddress()), cluster.getAddresses());
        world.runFor(Duration.ofMillis(4500));
        // The next connection comes a second after the old one's FIN, as it does when TCP has backed off.
        isolated.process.pause();
        world.runFor(SimulatedNetwork.CONNECT_TIMEOUT.plusMillis(100));
        world.getNetwork().heal();
        world.runFor(Duration.ofSeconds(1));
        isolated.process.resume();
        awaitResult(isolated.member.commit());

        assertDeliveredOnceInOrder();
        assertThat(isolated.member.getMemberId()).isEqualTo(memberId);
    }

    private void assertDeliveredWithin(Duration maxDelay) {
        storeKeys(List.of("a"));
        assertDeliveredOnceInOrder();
        assertThat(Duration.ofNanos(maxDelayNanos)).isLessThan(maxDelay);
    }
}
