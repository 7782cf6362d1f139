package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The native, HTTP and Kafka ports of a secured node share one limit on connections, which silent peers cannot hold. */
@Timeout(120)
class ConnectionLimitsTest {
    private static final int MAX_CONNECTION_COUNT = 16;

    @Test
    void refusesConnectionsBeyondTheLimitUntilSilentOnesTimeOut(@TempDir Path directory) throws IOException {
        int kafkaPort = LoopbackPorts.reserveRange(1);
        try (var secured = new SecuredCluster(
                        directory, 1, "kafka.port=" + kafkaPort, "limits.max-connections=" + MAX_CONNECTION_COUNT);
                var resources = new ResourceStack()) {
            List<Integer> edgePorts = List.of(secured.cluster.getHttpPort(1), kafkaPort);
            List<Socket> silentSockets = new ArrayList<>();
            silentSockets.add(resources.addResource(secured.connectTls(secured.cluster.getPort(1))));
            for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
                silentSockets.add(resources.addResource(secured.connectTls(edgePorts.get(index % 2))));
            }
            for (int port : edgePorts) {
                assertThatThrownBy(() -> secured.connectTls(port).close()).isInstanceOf(IOException.class);
            }

            for (Socket socket : silentSockets) {
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
            for (int port : edgePorts) {
                secured.connectTls(port).close();
            }
        }
    }
}
