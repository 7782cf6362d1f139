package io.tierstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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

    @Test
    void reachesTheLeaderThroughAnotherNode() throws IOException {
        try (var runtime = new NettyRuntime(_ -> {});
                var leaderRuntime = new NettyRuntime(_ -> {})) {
            // The leader refuses every service.
            Address leader = leaderRuntime.listen("127.0.0.1", 0, "127.0.0.1").getAddress();
            var follower = runtime.listen("127.0.0.1", 0, "127.0.0.1");
            List<Address> voters = List.of(leader, follower.getAddress());
            List<Member> members = voters.stream()
                    .map(address -> new Member(
                            new NodeInfo(voters.indexOf(address) + 1, 1, address, "zone", List.of(), 1), NodeState.UP))
                    .toList();
            var view = new View(new ClusterView("cluster", 1, voters, members, List.of()));
            var loop = runtime.createLoop("follower");
            follower.register(Service.CONTROLLER, loop, _ -> new VoterHandler(view, new Redirect(voters, 0)));
            follower.register(
                    Service.CONTROLLER.toForwardedService(1), loop, _ -> new VoterHandler(view, new Message.Success()));

            try (var probe = new ClusterProbe(follower.getAddress().toString())) {
                probe.declareNodeLost(3, Duration.ofSeconds(20));
            }
        }
    }

    private record VoterHandler(View view, Message result) implements ConnectionHandler {
        @Override
        public void onMessage(Connection connection, Message message) {
            if (message instanceof Message.Request(long requestId, Message body)) {
                connection.send(new Message.Response(requestId, body instanceof GetView ? view : result));
            }
        }

        @Override
        public void onClosed(Connection connection) {}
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
