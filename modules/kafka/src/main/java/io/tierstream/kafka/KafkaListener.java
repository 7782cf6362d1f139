package io.tierstream.kafka;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.kafka.connection.KafkaConnection;
import io.tierstream.kafka.context.KafkaConfig;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.ListenerHeap;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.security.EdgeSecurity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A node's port for Kafka clients. It translates their requests for the client's state machines, which reach containers
 * in this process or on other nodes, and keeps nothing that a crash could lose. Thread-safe; it closes with its runtime.
 */
public final class KafkaListener {
    private final List<KafkaLoop> loops = new ArrayList<>();

    /**
     * Binds the port.
     *
     * @param decoders decode tiered slices
     */
    public KafkaListener(
            KafkaConfig config,
            Function<String, EventLoop> loopFactory,
            NettyServer server,
            ServiceRegistry registry,
            EdgeSecurity security,
            Executor decoders,
            ReadMemory readMemory)
            throws IOException {
        ListenerHeap heap = ListenerHeap.divideHeap(Runtime.getRuntime().maxMemory());
        for (int index = 0; index < config.loopCount(); index++) {
            loops.add(new KafkaLoop(config, loopFactory.apply("kafka-" + index), decoders, readMemory, heap));
        }
        var groups = new GroupRequests(loops.getFirst());
        var usage = new TopicUsageService(List.copyOf(loops), groups);
        registry.register(Service.TOPIC_USAGE, loops.getFirst().getEventLoop(), _ -> usage);
        server.listenEdge(
                config.listenHost(),
                config.self().kafkaPort(),
                loops.stream().map(KafkaLoop::getEventLoop).toList(),
                (channel, loopIndex) -> new KafkaConnection(loops.get(loopIndex), channel, security, groups).install());
    }

    public void onViewChanged(ClusterView view) {
        loops.forEach(loop -> loop.getEventLoop().execute(() -> loop.setView(view)));
    }
}
