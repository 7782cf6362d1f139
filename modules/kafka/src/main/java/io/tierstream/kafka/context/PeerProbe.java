package io.tierstream.kafka.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that is cut off from naming itself to clients. Its view stays as it was, and a client may ask no other node.
 * Confined to its event loop.
 */
public final class PeerProbe {
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final KafkaLoop kafkaLoop;
    private final EventLoop loop;
    private @Nullable CompletableFuture<Boolean> reachesPeer;
    private long probeNanos;

    /** {@code loop} makes the connections. */
    PeerProbe(KafkaLoop kafkaLoop, EventLoop loop) {
        this.kafkaLoop = kafkaLoop;
        this.loop = loop;
    }

    /** Returns the brokers, without this node if there are others and none of them answers it. */
    public CompletableFuture<Brokers> selectBrokers() {
        Brokers peers = getPeers();
        if (peers.nodes().isEmpty()) {
            return completedFuture(kafkaLoop.getBrokers());
        }
        if (reachesPeer == null || loop.getNanos() - probeNanos > PROBE_INTERVAL_NANOS) {
            probeNanos = loop.getNanos();
            reachesPeer = probeNodes(peers.nodes());
        }
        return reachesPeer.thenApply(reached -> reached ? kafkaLoop.getBrokers() : peers);
    }

    private Brokers getPeers() {
        Brokers brokers = kafkaLoop.getBrokers();
        int ownId = kafkaLoop.getConfig().self().nodeId();
        return new Brokers(
                brokers.view(),
                brokers.nodes().stream().filter(node -> node.nodeId() != ownId).toList());
    }

    private CompletableFuture<Boolean> probeNodes(List<NodeInfo> nodes) {
        var result = new CompletableFuture<Boolean>();
        List<RequestChannel> channels = nodes.stream()
                .map(node -> new RequestChannel(loop, node.address(), Service.CONTROLLER))
                .toList();
        Timer timer = loop.schedule(PROBE_TIMEOUT_NANOS, () -> result.complete(false));
        channels.forEach(channel -> channel.sendRequest(new GetView(), PROBE_TIMEOUT_NANOS, answer -> {
            boolean answered =
                    !(answer instanceof Failure failure && failure.code().isRetryable());
            answer.release();
            if (answered) {
                result.complete(true);
            }
        }));
        return result.whenCompleteAsync(
                (_, _) -> {
                    timer.cancel();
                    channels.forEach(RequestChannel::close);
                },
                loop);
    }
}
