package io.tierstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClusterProbeTest {
    private static final String REFUSAL_MESSAGE = "this node supports version 2";

    @Test
    void throwsTheRefusalOfItsProtocolVersion() throws IOException {
        try (var runtime = new NettyRuntime(_ -> {})) {
            var server = runtime.listen("127.0.0.1", 0, "127.0.0.1");
            server.register(Service.CONTROLLER, runtime.createLoop("old-node"), _ -> new RefusingHandler());

            try (var probe = new ClusterProbe(server.getAddress().toString())) {
                assertThatThrownBy(() -> probe.fetchStatus(Duration.ofSeconds(30)))
                        .isInstanceOf(TierstreamException.class)
                        .hasMessageContaining(REFUSAL_MESSAGE);
            }
        }
    }

    private static final class RefusingHandler implements ConnectionHandler {
        @Override
        public void onMessage(Connection connection, Message message) {
            connection.send(new Failure(ErrorCode.UNSUPPORTED_VERSION, REFUSAL_MESSAGE));
        }

        @Override
        public void onClosed(Connection connection) {}
    }
}
