package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.callOnLoop;
import static io.tierstream.protocol.netty.TransportFixture.runOnLoop;
import static io.tierstream.protocol.netty.TransportFixture.takeElement;
import static io.tierstream.protocol.netty.TransportFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.netty.TransportFixture.Endpoint;
import io.tierstream.protocol.netty.TransportFixture.Transport;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(names = {"DEFAULT_SOCKETS", "NIO_SOCKETS"})
class NettyEventLoopTest {
    @Parameter
    Transport transport;

    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private TransportFixture fixture;
    private EventLoop loop;

    @BeforeEach
    void startFixture() throws IOException {
        fixture = new TransportFixture(transport);
        loop = fixture.serverLoop;
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void runsTheTasksOfConcurrentThreadsInTheirSubmissionOrder() {
        int taskCount = 50_000;
        int[] nextIndexes = new int[4];

        IntStream.range(0, nextIndexes.length)
                .parallel()
                .forEach(threadIndex -> IntStream.range(0, taskCount)
                        .forEach(index -> loop.execute(
                                () -> assertThat(nextIndexes[threadIndex]++).isEqualTo(index))));

        assertThat(callOnLoop(loop, nextIndexes::clone)).containsOnly(taskCount);
    }

    @Test
    void handlesReadableInputBeforeATaskThatTheLoopSubmitted() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        client.send(new Success());
        server.takeMessage();

        runOnLoop(loop, () -> {
            client.send(new Success());
            waitUntil(() -> client.getQueuedBytes() == 0);
            loop.execute(() -> events.add(server.events.size()));
        });

        assertThat(takeElement(events)).isEqualTo(1);
    }

    @Test
    void runsTimersInDeadlineOrderAndNotBeforeTheirDelay() {
        long delayNanos = 20_000_000;
        runOnLoop(loop, () -> {
            long startNanos = loop.getNanos();
            loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
            loop.schedule(0, () -> events.add("first"));
            loop.schedule(delayNanos, () -> events.add(loop.getNanos() - startNanos));
            assertThat(events).isEmpty();
        });

        assertThat(takeElement(events)).isEqualTo("first");
        assertThat((Long) takeElement(events)).isGreaterThanOrEqualTo(delayNanos);
    }

    @Test
    void doesNotRunATimerThatWasCancelledAfterItBecameDue() {
        var cancelledTimer = new AtomicReference<Timer>();
        runOnLoop(loop, () -> {
            loop.schedule(0, () -> cancelledTimer.get().cancel());
            cancelledTimer.set(loop.schedule(0, () -> events.add("cancelled")));
            loop.schedule(0, () -> events.add("last"));
        });

        assertThat(takeElement(events)).isEqualTo("last");
    }

    @Test
    void flushesOutputThatATimerSends() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();

        for (int index = 0; index < 2_000; index++) {
            long delayNanos = index * 10L;
            loop.execute(() -> loop.schedule(delayNanos, () -> server.connection.send(new Success())));
            assertThat(client.takeMessage()).isEqualTo(new Success());
        }
    }

    @Test
    void passesExceptionsOfTasksAndTimersToTheFatalErrorHandler() {
        loop.execute(() -> {
            loop.schedule(0, () -> {
                throw new AssertionError("timer");
            });
            throw new IllegalStateException("task");
        });

        assertThat(takeElement(fixture.fatalErrors)).hasMessage("task");
        assertThat(takeElement(fixture.fatalErrors)).hasMessage("timer");
    }

    @Test
    void closeRunsAndFlushesSubmittedTasksAndDiscardsLaterOnes() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        loop.execute(() -> server.connection.send(new Success()));

        fixture.serverRuntime.close();
        loop.execute(() -> events.add("late"));

        assertThat(client.takeMessage()).isEqualTo(new Success());
        client.assertClosed();
        assertThat(server.events).isEmpty();
        assertThat(events).isEmpty();
    }
}
