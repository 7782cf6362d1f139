package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.runOnLoop;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.netty.TransportFixture.Endpoint;
import io.tierstream.protocol.netty.TransportFixture.Transport;
import io.tierstream.protocol.runtime.Service;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** An accepted socket whose input has ended stays open until its turn among the socket tasks. */
class HalfClosureTest {
    private static final int QUEUED_TASK_COUNT = 64;

    @Test
    void pausingAndResumingAfterTheEndOfInputLogsNoError() throws IOException {
        var log = new ByteArrayOutputStream();
        PrintStream originalStream = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try (var fixture = new TransportFixture(Transport.DEFAULT_SOCKETS)) {
            Endpoint client = fixture.connect(Service.JOURNAL);
            client.send(new Success());
            Endpoint server = fixture.takeAcceptedEndpoint();
            assertThat(server.takeMessage()).isEqualTo(new Success());
            runOnLoop(server.loop, () -> {
                for (int index = 0; index < QUEUED_TASK_COUNT; index++) {
                    toggleReadingUntilClosed(server);
                }
            });

            client.close();

            server.assertClosed();
        } finally {
            System.setErr(originalStream);
        }
        assertThat(log.toString(StandardCharsets.UTF_8)).doesNotContain("ChannelInput");
    }

    /** The task is always queued, so it runs between the end of input and the closure. */
    private static void toggleReadingUntilClosed(Endpoint server) {
        ((NettyEventLoop) server.loop).getExecutor().submitSocketTask(() -> {
            if (((SocketConnection) server.connection).isOpen()) {
                server.connection.setReadPaused(true);
                server.connection.setReadPaused(false);
                toggleReadingUntilClosed(server);
            }
        });
    }
}
