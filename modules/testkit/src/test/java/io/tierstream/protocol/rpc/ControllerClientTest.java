package io.tierstream.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.LeaderlessLayout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Leader discovery and retries. */
class ControllerClientTest extends RpcFixture {
    private final StubService first = new StubService(world, "first", Service.CONTROLLER);
    private final StubService second = new StubService(world, "second", Service.CONTROLLER);
    private final List<Address> voters = List.of(first.getAddress(), second.getAddress());
    private final ControllerClient client = new ControllerClient(loop, List.of(first.getAddress()));

    @Test
    void followsRedirectAndRemembersTheLeader() {
        first.setResponder(request -> new Redirect(voters, 1));
        for (int count = 0; count < 2; count++) {
            sendRequest();
            assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(REQUEST);
        }

        assertThat(first.getRequestCount()).isOne();
    }

    @Test
    void leavesPausedLeaderWithinHalfASecond() {
        client.addEndpoints(voters);
        first.getProcess().pause();
        sendRequest();

        assertThat(awaitOnlyResult(Duration.ofMillis(500))).isEqualTo(REQUEST);
    }

    @Test
    void completesRequestThatOutlastsTheFirstAttempts() {
        first.setResponseDelay(Duration.ofSeconds(1));
        sendRequest();

        assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(REQUEST);
    }

    @Test
    void acceptsTheLateAnswerOfAnEarlierAttempt() {
        client.addEndpoints(voters);
        second.setResponder(request -> new Redirect(voters, 0));
        first.setResponseDelay(Duration.ofSeconds(1));
        sendRequest();

        assertThat(awaitOnlyResult(Duration.ofMillis(1100))).isEqualTo(REQUEST);
    }

    @Test
    void completesWorkThatOutlastsEveryAttempt() {
        first.setResponseDelay(Duration.ofSeconds(40));
        client.sendRequest(REQUEST, ControllerClient.NO_TIMEOUT, results::add);

        assertThat(awaitOnlyResult(Duration.ofSeconds(41))).isEqualTo(REQUEST);
    }

    @Test
    void doesNotRepeatAfterPermanentFailure() {
        first.setResponder(request -> new Failure(ErrorCode.STREAM_EXISTS, "name=fleet"));
        sendRequest();

        awaitOnlyFailure(TIMEOUT, ErrorCode.STREAM_EXISTS, "name=fleet");
        assertThat(first.getRequestCount()).isOne();
    }

    @Test
    void backsOffUntilTimeoutWithoutLeader() {
        first.setResponder(request -> new Redirect(voters, -1));
        second.setResponder(request -> new Redirect(voters, -1));
        sendRequest();

        assertNoResultFor(TIMEOUT.minusMillis(1));
        awaitOnlyFailure(Duration.ofMillis(200), ErrorCode.TIMEOUT, "no leader");
        assertThat(first.getRequestCount() + second.getRequestCount()).isBetween(190, 410);
    }

    @Test
    void prefersTheLeadersLayoutToThatOfAVoterWithoutOne() {
        client.addEndpoints(voters);
        first.setResponder(request -> new LeaderlessLayout(createLayout(1)));
        second.setResponder(request -> createLayout(2));
        sendRequest();

        assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(createLayout(2));
    }

    @Test
    void acceptsTheNewestLayoutOnceNoVoterKnowsALeader() {
        client.addEndpoints(voters);
        first.setResponder(request -> new LeaderlessLayout(createLayout(1)));
        second.setResponder(request -> new LeaderlessLayout(createLayout(2)));
        sendRequest();

        assertThat(awaitOnlyResult(Duration.ofMillis(200))).isEqualTo(createLayout(2));
    }

    @Test
    void refusalOfOneCallDoesNotSendOthersAwayFromTheLeader() {
        client.addEndpoints(voters);
        second.getProcess().pause();
        first.setResponder(request -> request.equals(REQUEST) ? request : new Failure(ErrorCode.THROTTLED, "full"));
        client.sendRequest(new ListStreams("refused"), ControllerClient.NO_TIMEOUT, ignored -> {});
        world.runFor(Duration.ofMillis(20));

        sendRequest();

        assertThat(awaitOnlyResult(Duration.ofMillis(50))).isEqualTo(REQUEST);
    }

    @Test
    void asksEveryVoterBeforeItAcceptsALeaderlessLayoutWhileOtherCallsFail() {
        client.addEndpoints(voters);
        first.setResponder(
                request -> request.equals(REQUEST) ? new LeaderlessLayout(createLayout(1)) : new Redirect(voters, -1));
        second.setResponder(
                request -> request.equals(REQUEST) ? createLayout(2) : new Failure(ErrorCode.THROTTLED, "full"));
        client.sendRequest(new ListStreams("refused"), ControllerClient.NO_TIMEOUT, ignored -> {});

        for (int count = 0; count < 300; count++) {
            world.runFor(Duration.ofMillis(7));
            sendRequest();
            assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(createLayout(2));
        }
    }

    @Test
    void timeoutReportsTheRefusalOfTheLeader() {
        client.addEndpoints(voters);
        first.setResponder(request -> new Failure(ErrorCode.THROTTLED, "the journal is full"));
        second.setResponder(request -> new Redirect(voters, 0));

        for (int count = 0; count < 10; count++) {
            sendRequest();
            awaitOnlyFailure(TIMEOUT.plusSeconds(1), ErrorCode.TIMEOUT, "the journal is full");
        }
    }

    private static Layout createLayout(long streamId) {
        return new Layout(new StreamInfo(streamId, "fleet", StreamConfig.DEFAULT, 1), 0, List.of(), List.of(), 0, 0);
    }

    @Test
    void runsNoCallbackAfterClose() {
        first.getProcess().kill();
        sendRequest();
        world.runFor(Duration.ofSeconds(1));
        client.close();

        assertNoResultFor(TIMEOUT.multipliedBy(2));
    }

    /** The decoder then refuses such a message, which would otherwise throw on the receiver's event loop. */
    @Test
    void refusesRedirectToMissingVoter() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Redirect(voters, 2))
                .withMessageContaining("leaderIndex=2");
    }

    private void sendRequest() {
        client.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);
    }
}
