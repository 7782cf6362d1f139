package io.tierstream.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.MemberSettings;
import io.tierstream.client.kafka.GroupSnapshot.Protocol;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerGroupTest {
    private static final int SESSION_MILLIS = 5000;
    private static final int REBALANCE_MILLIS = 20_000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final EventLoop loop = world.startProcess("node").createEventLoop();
    private CompletableFuture<Void> storeResult = CompletableFuture.allOf();
    private GroupSnapshot stored = GroupSnapshot.EMPTY;
    private JoinProtocol joinProtocol = JoinProtocol.of((short) 3, ClientKind.OTHER);
    private Bytes subscription = Bytes.EMPTY;
    private ConsumerGroup group = loadGroup();

    @Test
    void revealsAnAssignmentOnlyOnceItIsStored() {
        JoinGroupResponseData member = joinFirstMember(null);
        storeResult = new CompletableFuture<>();
        CompletableFuture<SyncGroupResponseData> assignment = sync(member);
        assertThat(assignment).isNotDone();
        assertThatThrownBy(() -> commit(member)).isInstanceOf(RebalanceInProgressException.class);

        storeResult.complete(null);
        assertThat(assignment.resultNow().assignment()).containsExactly(7);
    }

    @Test
    void anotherCoordinatorContinuesTheGeneration() {
        JoinGroupResponseData member = joinFirstMember(null);
        sync(member);
        group = loadGroup();

        assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);
        assertThat(sync(member).resultNow().assignment()).containsExactly(7);
    }

    @Test
    void removesASilentMemberAndFencesItsCommits() {
        JoinGroupResponseData silent = joinFirstMember(null);
        sync(silent);
        CompletableFuture<JoinGroupResponseData> second = join("", null, "range");
        advanceMillis(SESSION_MILLIS - 100);
        assertThat(second).isNotDone();
        advanceMillis(200);

        assertThat(second.resultNow().members()).hasSize(1);
        assertThatThrownBy(() -> commit(silent)).isInstanceOf(UnknownMemberIdException.class);
    }

    @Test
    void removesAMemberThatSendsHeartbeatsButDoesNotRejoin() {
        JoinGroupResponseData stalled = joinFirstMember(null);
        sync(stalled);
        CompletableFuture<JoinGroupResponseData> second = join("", null, "range");
        for (int elapsedMillis = 0; elapsedMillis < REBALANCE_MILLIS; elapsedMillis += 3000) {
            assertThat(sendHeartbeat(stalled)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
            advanceMillis(3000);
        }
        assertThat(second.resultNow().members()).hasSize(1);
    }

    @Test
    void refusesAnEarlierGenerationAndAForeignProtocol() {
        JoinGroupResponseData member = joinFirstMember(null);
        sync(member);
        assertThatThrownBy(() -> join("", null, "other")).isInstanceOf(InconsistentGroupProtocolException.class);
        sync(join(member.memberId(), null, "range").resultNow());

        assertThatThrownBy(() -> commit(member)).isInstanceOf(IllegalGenerationException.class);
    }

    @Test
    void restartedStaticMemberKeepsItsAssignmentAndFencesItsPredecessor() {
        JoinGroupResponseData first = joinFirstMember("instance");
        sync(first);
        JoinGroupResponseData second = join("", "instance", "range").resultNow();

        assertThat(group.getState()).isEqualTo(GroupState.STABLE);
        assertThat(sync(second).resultNow().assignment()).containsExactly(7);
        assertThatThrownBy(() -> join(first.memberId(), "instance", "range"))
                .isInstanceOf(FencedInstanceIdException.class);
    }

    @Test
    void restartedStaticLeaderLearnsThatItLeadsAndSkipsTheAssignment() {
        sync(joinFirstMember("instance"));
        joinProtocol = JoinProtocol.of((short) 9, ClientKind.JAVA);
        JoinGroupResponseData restarted = join("", "instance", "range").resultNow();

        assertThat(restarted.leader()).isEqualTo(restarted.memberId());
        assertThat(restarted.skipAssignment()).isTrue();
        assertThat(restarted.members()).hasSize(1);
        assertThat(group.getState()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void restartedStaticLeaderOfAnOldJavaClientLeadsANewGeneration() {
        JoinGroupResponseData first = joinFirstMember("instance");
        sync(first);
        joinProtocol = JoinProtocol.of((short) 8, ClientKind.JAVA);
        JoinGroupResponseData restarted = join("", "instance", "range").resultNow();

        assertThat(restarted.leader()).isEqualTo(restarted.memberId());
        assertThat(restarted.generationId()).isEqualTo(first.generationId() + 1);
    }

    @ParameterizedTest
    @CsvSource({
        "b a, range sticky, 0",
        "a b c, range sticky, 1",
        "a, range sticky, 1",
        "a b, sticky range, 1",
        "a b, other, 1"
    })
    void restartedStaticMemberRebalancesOnlyForOtherTopicsOrAnotherProtocol(
            String topics, String protocols, int expectedRebalanceCount) {
        subscription = encodeSubscription("a b", List.of(new TopicPartition("a", 0)));
        CompletableFuture<JoinGroupResponseData> first = join("", "instance", "range", "sticky");
        advanceMillis(1000);
        sync(first.resultNow());

        subscription = encodeSubscription(topics, List.of());
        JoinGroupResponseData restarted =
                join("", "instance", protocols.split(" ")).resultNow();

        assertThat(restarted.generationId()).isEqualTo(first.resultNow().generationId() + expectedRebalanceCount);
        assertThat(protocols).startsWith(restarted.protocolName());
    }

    @Test
    void restartedStaticMemberRebalancesForOtherMetadataOfAnUnknownFormat() {
        JoinGroupResponseData first = joinFirstMember("instance");
        sync(first);
        subscription = Bytes.ofUtf8("x");

        assertThat(join("", "instance", "range").resultNow().generationId()).isEqualTo(first.generationId() + 1);
    }

    @Test
    void electsTheProtocolThatMostMembersPrefer() {
        CompletableFuture<JoinGroupResponseData> leader = join("", null, "range", "sticky");
        join("", null, "other", "sticky", "range");
        join("", null, "sticky", "range");
        advanceMillis(1000);

        assertThat(leader.resultNow().protocolName()).isEqualTo("sticky");
    }

    private static Bytes encodeSubscription(String topics, List<TopicPartition> ownedPartitions) {
        return Bytes.wrap(Utils.toArray(ConsumerProtocol.serializeSubscription(
                new Subscription(List.of(topics.split(" ")), null, ownedPartitions))));
    }

    private ConsumerGroup loadGroup() {
        return new ConsumerGroup(loop, "cluster", stored, snapshot -> {
            stored = TableCodec.decode(GroupSnapshot.class, TableCodec.encode("", GroupSnapshot.class, snapshot));
            return storeResult;
        });
    }

    private JoinGroupResponseData joinFirstMember(String instanceId) {
        CompletableFuture<JoinGroupResponseData> response = join("", instanceId, "range");
        advanceMillis(1000);
        return response.resultNow();
    }

    private CompletableFuture<JoinGroupResponseData> join(String memberId, String instanceId, String... protocols) {
        var settings = new MemberSettings(
                instanceId,
                "client",
                "host",
                SESSION_MILLIS,
                REBALANCE_MILLIS,
                Stream.of(protocols)
                        .map(name -> new Protocol(name, subscription))
                        .toList());
        return group.join(
                new JoinGroupRequestData().setMemberId(memberId).setProtocolType("consumer"), settings, joinProtocol);
    }

    private CompletableFuture<SyncGroupResponseData> sync(JoinGroupResponseData member) {
        return group.sync(new SyncGroupRequestData()
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())
                .setAssignments(List.of(new SyncGroupRequestAssignment()
                        .setMemberId(member.memberId())
                        .setAssignment(new byte[] {7}))));
    }

    private Errors sendHeartbeat(JoinGroupResponseData member) {
        return group.recordHeartbeat(
                new HeartbeatRequestData().setMemberId(member.memberId()).setGenerationId(member.generationId()));
    }

    private void commit(JoinGroupResponseData member) {
        group.checkCommit(new OffsetCommitRequestData()
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId()));
    }

    private void advanceMillis(int millis) {
        world.runFor(Duration.ofMillis(millis));
        group.handleTick();
    }
}
