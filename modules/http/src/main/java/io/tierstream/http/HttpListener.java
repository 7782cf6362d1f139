package io.tierstream.http;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.EdgeSecurity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A node's port for the HTTP API, metrics and the console. It translates requests for the client's state machines, and
 * keeps nothing that a crash could lose. Thread-safe; it closes with its runtime.
 */
public final class HttpListener {
    private final List<HttpLoop> loops = new ArrayList<>();
    private final NodeMonitor monitor;
    private final Router router;

    /**
     * Binds the port.
     *
     * @param workers parse appended lines and decode tiered slices
     */
    public HttpListener(
            HttpConfig config,
            Function<String, EventLoop> loopFactory,
            NettyServer server,
            EdgeSecurity security,
            Executor workers,
            ReadMemory readMemory)
            throws IOException {
        var responseMemory = new ResponseMemory(Runtime.getRuntime().maxMemory() / 8);
        for (int index = 0; index < config.loopCount(); index++) {
            loops.add(new HttpLoop(config, loopFactory.apply("http-" + index), workers, readMemory, responseMemory));
        }
        monitor = new NodeMonitor(config.self(), loops.getFirst().getEventLoop(), workers);
        router = new Router(config, security, monitor);
        server.listenEdge(
                config.listenHost(),
                config.port(),
                loops.stream().map(HttpLoop::getEventLoop).toList(),
                (channel, loopIndex) ->
                        new HttpConnection(loops.get(loopIndex), channel, router).install(security.getTlsContext()));
    }

    /** Sets the cluster time minus the monotonic time, with which relative times are resolved. */
    public void setClusterTimeOffset(long offsetMicros) {
        router.setClusterTimeOffset(offsetMicros);
    }

    public void onViewChanged(ClusterView view) {
        loops.forEach(loop -> loop.getEventLoop().execute(() -> loop.setView(view)));
        monitor.onViewChanged(view);
    }
}
