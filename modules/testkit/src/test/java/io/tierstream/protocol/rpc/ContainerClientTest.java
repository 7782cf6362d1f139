package io.tierstream.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries across failures and ownership changes. */
class ContainerClientTest extends RpcFixture {
    private final StubService first = new StubService(world, "first", Service.ofContainer(0));
    private final StubService second = new StubService(world, "second", Service.ofContainer(0));
    private final ContainerClient client = new ContainerClient(loop, createView(first, 1));

    @Test
    void movesPendingRequestToNewOwnerWithoutWaitingForTimeout() {
        first.getProcess().pause();
        sendRequest(0);
        assertNoResultFor(Duration.ofMillis(100));
        client.onViewChanged(createView(second, 2));

        assertThat(awaitOnlyResult(Duration.ofMillis(100))).isEqualTo(REQUEST);
    }

    @Test
    void leavesTheConnectionToAnEarlierEpochAtTheSameAddress() {
        sendRequest(0);
        awaitOnlyResult(TIMEOUT);
        first.getProcess().pause();
        sendRequest(0);
        assertNoResultFor(Duration.ofMillis(100));
        first.getProcess().losePower();
        var restarted = new StubService(world, "first", Service.ofContainer(0));

        client.onViewChanged(createView(restarted, 2));

        assertThat(awaitOnlyResult(Duration.ofMillis(100))).isEqualTo(REQUEST);
    }

    @Test
    void repeatsOnlyAfterRetryableFailures() {
        first.setResponder(request ->
                new Failure(first.getRequestCount() < 3 ? ErrorCode.SEGMENT_NOT_READY : ErrorCode.FENCED, "epoch=1"));
        sendRequest(0);

        awaitOnlyFailure(TIMEOUT, ErrorCode.FENCED, "epoch=1");
        assertThat(first.getRequestCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 40, 400})
    void completesWorkThatOutlastsEveryAttempt(int workSeconds) {
        first.setResponseDelay(Duration.ofSeconds(workSeconds));
        client.sendRequest(0, REQUEST, Duration.ofHours(1).toNanos(), results::add);

        assertThat(awaitOnlyResult(Duration.ofSeconds(workSeconds + 1))).isEqualTo(REQUEST);
    }

    @Test
    void completesSlowWorkAfterLostAttemptsWithFewConnections() {
        first.setResponseDelay(Duration.ofDays(1));
        client.sendRequest(0, REQUEST, Duration.ofHours(1).toNanos(), results::add);
        assertNoResultFor(Duration.ofMinutes(10));
        assertThat(first.getConnectionCount()).isLessThanOrEqualTo(12);

        first.setResponseDelay(Duration.ofSeconds(40));

        assertThat(awaitOnlyResult(Duration.ofMinutes(11))).isEqualTo(REQUEST);
        assertThat(first.getConnectionCount()).isLessThanOrEqualTo(1);
    }

    @Test
    void completesWithinOneAttemptAfterALongSilence() {
        first.setResponseDelay(Duration.ofDays(1));
        client.sendRequest(0, REQUEST, Duration.ofHours(1).toNanos(), results::add);
        assertNoResultFor(Duration.ofMinutes(10));

        first.setResponseDelay(Duration.ZERO);

        assertThat(awaitOnlyResult(Duration.ofMillis(3100))).isEqualTo(REQUEST);
    }

    @Test
    void acceptsALateAnswerOnAnEarlierRoute() {
        first.setResponseDelay(Duration.ofSeconds(20));
        second.setResponseDelay(Duration.ofSeconds(20));
        var addresses = new ArrayList<>(List.of(first.getAddress(), second.getAddress()));
        var alternatingClient = new ContainerClient(loop, createView(first, 1), destination -> {
            Collections.reverse(addresses);
            return new Route(addresses.get(0), destination.service());
        });
        alternatingClient.sendRequest(0, REQUEST, Duration.ofHours(1).toNanos(), results::add);

        assertThat(awaitOnlyResult(Duration.ofSeconds(21))).isEqualTo(REQUEST);
    }

    @Test
    void timesOutForContainerWithoutOwner() {
        sendRequest(1);

        assertNoResultFor(TIMEOUT.minusMillis(1));
        awaitOnlyFailure(Duration.ofMillis(200), ErrorCode.TIMEOUT, "containerId=1");
    }

    @Test
    void runsNoCallbackAfterClose() {
        sendRequest(0);
        sendRequest(1);
        client.close();

        assertNoResultFor(TIMEOUT.multipliedBy(2));
    }

    private void sendRequest(int containerId) {
        client.sendRequest(containerId, REQUEST, TIMEOUT.toNanos(), results::add);
    }

    private static ClusterView createView(StubService owner, long epoch) {
        var member = new Member(new NodeInfo(1, 1, owner.getAddress(), "zone", List.of(), 1), NodeState.UP);
        return new ClusterView("cluster", epoch, List.of(), List.of(member), List.of(new Ownership(0, epoch, 1, 1)));
    }
}
