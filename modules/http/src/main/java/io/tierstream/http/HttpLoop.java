package io.tierstream.http;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.PauseDetector;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the HTTP connections of one event loop share. Confined to that loop. */
final class HttpLoop {
    private static final long EVICTION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final HttpConfig config;
    private final EventLoop loop;
    private final Executor workers;
    private final MemoryBudget inputBudget;
    private final MemoryBudget headBudget;
    private final MemoryBudget fileListBudget;
    private final ReadAdmission readAdmission;
    private final ResponseMemory responseMemory;

    /** Separate queues, so that the reports of a wide stream do not delay those of the others. */
    private final ReportQueue smallReports;

    private final ReportQueue largeReports;
    private final PauseDetector pauses;
    private final IdleConnectionLimiter idleConnections;
    private final Map<Long, TokenClients> clientsByToken = new HashMap<>();
    private @Nullable ClusterView view;

    HttpLoop(
            HttpConfig config, EventLoop loop, Executor workers, ReadMemory readMemory, ResponseMemory responseMemory) {
        this.config = config;
        this.loop = loop;
        this.workers = workers;
        long budgetBytes = Runtime.getRuntime().maxMemory() / 16 / config.loopCount();
        this.inputBudget = new MemoryBudget("request bodies", budgetBytes);
        this.headBudget = new MemoryBudget("request lines and headers", 0);
        this.fileListBudget = new MemoryBudget("file lists", budgetBytes);
        this.readAdmission = new ReadAdmission(loop, workers, readMemory, budgetBytes);
        this.responseMemory = responseMemory;
        this.smallReports = new ReportQueue(loop, budgetBytes);
        this.largeReports = new ReportQueue(loop, budgetBytes);
        this.pauses = new PauseDetector(loop);
        this.idleConnections = IdleConnectionLimiter.createForListener(loop, config.loopCount());
        loop.execute(this::evictIdleClients);
    }

    EventLoop getEventLoop() {
        return loop;
    }

    PauseDetector getPauses() {
        return pauses;
    }

    Executor getWorkers() {
        return workers;
    }

    MemoryBudget getInputBudget() {
        return inputBudget;
    }

    MemoryBudget getHeadBudget() {
        return headBudget;
    }

    MemoryBudget getFileListBudget() {
        return fileListBudget;
    }

    ReadAdmission getReadAdmission() {
        return readAdmission;
    }

    ResponseMemory getResponseMemory() {
        return responseMemory;
    }

    ReportQueue getSmallReports() {
        return smallReports;
    }

    ReportQueue getLargeReports() {
        return largeReports;
    }

    void setView(ClusterView newView) {
        view = newView;
        clientsByToken
                .values()
                .forEach(clients -> clients.getCluster().getViewTracker().offerView(newView));
    }

    /** Returns the clients that act with the rights of {@code session}. */
    TokenClients getClients(EdgeSession session) {
        return clientsByToken.computeIfAbsent(session.getTokenId(), _ -> {
            var clients = new TokenClients(
                    session, idleConnections.createScope(), config.self().address());
            if (view != null) {
                clients.getCluster().getViewTracker().offerView(view);
            }
            return clients;
        });
    }

    private void evictIdleClients() {
        clientsByToken.values().removeIf(TokenClients::evictIdleWriters);
        loop.schedule(EVICTION_INTERVAL_NANOS, this::evictIdleClients);
    }
}
