package io.tierstream.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A simulated client process and the results of its requests. These tests are here because they need the test kit. */
abstract class RpcFixture {
    static final Message REQUEST = new SessionEpoch(1);
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    final SimulatedWorld world = new SimulatedWorld(1);
    final SimulatedProcess process = world.startProcess("client");
    final EventLoop loop = process.createEventLoop();
    final List<Message> results = new ArrayList<>();

    /** Returns the result that arrives within {@code timeout}, after checking that no second one follows. */
    Message awaitOnlyResult(Duration timeout) {
        world.runUntil(() -> !results.isEmpty(), timeout);
        world.runFor(TIMEOUT.multipliedBy(2));
        assertThat(results).hasSize(1);
        return results.remove(0);
    }

    void awaitOnlyFailure(Duration timeout, ErrorCode expectedCode, String expectedDetail) {
        assertThat(awaitOnlyResult(timeout)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(expectedCode);
            assertThat(failure.message()).contains(expectedDetail);
        });
    }

    void assertNoResultFor(Duration duration) {
        world.runFor(duration);
        assertThat(results).isEmpty();
    }
}
