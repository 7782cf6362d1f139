package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoopExecutorTest {
    private static final int ADOPTION_COUNT = 1000;
    private static final int SOCKET_COUNT = 100;

    @Test
    void outputIsFlushedBetweenTheClosuresOfManySockets() throws Exception {
        var closedCount = new AtomicInteger();
        var countAtFlush = new CompletableFuture<Integer>();
        try (var fixture = new TransportFixture(TransportFixture.Transport.DEFAULT_SOCKETS)) {
            var loop = (NettyEventLoop) fixture.serverRuntime.createLoop("service");
            fixture.server.register(Service.CONTROLLER, loop, connection -> new ConnectionHandler() {
                @Override
                public void onMessage(Connection source, Message message) {
                    source.send(message);
                }

                @Override
                public void onClosed(Connection source) {
                    closedCount.incrementAndGet();
                    loop.getExecutor().submitFlush(() -> countAtFlush.complete(closedCount.get()));
                }
            });
            for (int index = 0; index < SOCKET_COUNT; index++) {
                TransportFixture.Endpoint client = fixture.connect(Service.CONTROLLER);
                client.send(new Message.Success());
                client.takeMessage(); // A socket with unread input would be reset, which closes its peer at once.
            }

            TransportFixture.runOnLoop(loop, fixture.clientRuntime::close);

            TransportFixture.waitUntil(() -> closedCount.get() == SOCKET_COUNT);
            assertThat(countAtFlush.get(1, TimeUnit.MINUTES)).isLessThan(SOCKET_COUNT / 2);
        }
    }

    @Test
    void outputIsFlushedBetweenTheAdoptionsOfManySockets() throws Exception {
        var adoptedCount = new AtomicInteger();
        var countAtFlush = new CompletableFuture<Integer>();
        var finalCount = new CompletableFuture<Integer>();
        try (var runtime = new NettyRuntime(finalCount::completeExceptionally)) {
            LoopExecutor executor = ((NettyEventLoop) runtime.createLoop("service")).getExecutor();

            executor.submitTask(() -> {
                executor.submitSocketTask(() -> executor.submitFlush(() -> countAtFlush.complete(adoptedCount.get())));
                for (int index = 0; index < ADOPTION_COUNT; index++) {
                    executor.submitSocketTask(adoptedCount::incrementAndGet);
                }
                executor.submitSocketTask(() -> finalCount.complete(adoptedCount.get()));
            });

            assertThat(finalCount.get(1, TimeUnit.MINUTES)).isEqualTo(ADOPTION_COUNT);
            assertThat(countAtFlush.get(1, TimeUnit.MINUTES)).isLessThan(ADOPTION_COUNT / 10);
        }
    }
}
