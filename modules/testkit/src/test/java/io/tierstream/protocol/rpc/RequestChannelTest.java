package io.tierstream.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each request gets exactly one result, or none after a close. */
class RequestChannelTest extends RpcFixture {
    private final StubService server = new StubService(world, "server", Service.HISTORY);
    private final RequestChannel channel = new RequestChannel(loop, server.getAddress(), Service.HISTORY);

    @Test
    void matchesReorderedResponses() {
        server.setResponseDelay(Duration.ofSeconds(1));
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);
        world.runUntil(() -> server.getRequestCount() == 1, TIMEOUT);
        server.setResponseDelay(Duration.ZERO);
        channel.sendRequest(new SessionEpoch(2), TIMEOUT.toNanos(), results::add);
        world.runFor(TIMEOUT.multipliedBy(2));

        assertThat(results).containsExactly(new SessionEpoch(2), REQUEST);
    }

    @Test
    void releasesResponseThatArrivesAfterItsTimeout() {
        server.setResponseDelay(Duration.ofSeconds(2));
        server.setResponder(request ->
                new SliceData(server.getProcess().getAllocator().buffer().writeLong(1)));
        channel.sendRequest(REQUEST, Duration.ofSeconds(1).toNanos(), results::add);
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), result -> result.release());

        awaitOnlyFailure(TIMEOUT, ErrorCode.TIMEOUT, "1000 ms");
        process.getAllocator().checkNoLeaks();
    }

    @Test
    void failsRequestWhenTheServerDiesAndThenReconnects() {
        server.setResponseDelay(Duration.ofSeconds(5));
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);
        world.runUntil(() -> server.getRequestCount() == 1, TIMEOUT);
        server.getProcess().kill();
        awaitOnlyFailure(Duration.ofSeconds(1), ErrorCode.UNAVAILABLE, "server");

        var restarted = new StubService(world, "server", Service.HISTORY);
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);

        assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(REQUEST);
        assertThat(restarted.getRequestCount()).isOne();
    }

    @Test
    void runsNoCallbackAfterACallbackClosesTheChannel() {
        for (int count = 0; count < 2; count++) {
            channel.sendRequest(REQUEST, TIMEOUT.toNanos(), result -> {
                results.add(result);
                channel.close();
            });
        }
        channel.failRequests();

        awaitOnlyFailure(TIMEOUT, ErrorCode.UNAVAILABLE, "no connection");
    }

    @Test
    void leavesASilentConnectionWhileAnotherRequestIsPendingOnIt() {
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);
        awaitOnlyResult(TIMEOUT);
        world.getNetwork().blockLink(process.getAddress(), server.getAddress());
        channel.sendRequest(REQUEST, Duration.ofSeconds(1).toNanos(), result -> {});
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), result -> {});
        world.runFor(Duration.ofSeconds(2));

        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), result -> {});

        assertThat(world.getNetwork().getOpenConnectionCount(process)).isEqualTo(2);
    }

    @Test
    void keepsAConnectionAfterATimeoutOnlyUntilItsOtherRequestsAreAnswered() {
        server.setResponseDelay(Duration.ofSeconds(2));
        channel.sendRequest(REQUEST, Duration.ofSeconds(1).toNanos(), result -> {});
        channel.sendRequest(REQUEST, TIMEOUT.toNanos(), results::add);

        assertThat(awaitOnlyResult(TIMEOUT)).isEqualTo(REQUEST);
        assertThat(world.getNetwork().getOpenConnectionCount(process)).isZero();
    }
}
