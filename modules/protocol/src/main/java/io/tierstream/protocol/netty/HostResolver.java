package io.tierstream.protocol.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Resolves host names without blocking the caller. Each host has at most one lookup in progress, on a thread of its own,
 * so a slow name delays no other. The JDK caches the results. Thread-safe.
 */
final class HostResolver {
    /** A blocking name lookup. */
    interface Lookup {
        InetAddress[] getAddresses(String host) throws UnknownHostException;
    }

    private final Lookup lookup;
    private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(List.of(literal));
        }
        var result = new CompletableFuture<List<InetAddress>>();
        CompletableFuture<List<InetAddress>> pendingResult = pendingLookups.putIfAbsent(host, result);
        if (pendingResult != null) {
            return pendingResult;
        }
        result.whenComplete((addresses, error) -> pendingLookups.remove(host));
        try {
            executor.execute(() -> runLookup(host, result));
        } catch (RejectedExecutionException exception) {
            result.completeExceptionally(exception);
        }
        return result;
    }

    void close() {
        executor.shutdownNow();
    }

    private void runLookup(String host, CompletableFuture<List<InetAddress>> result) {
        try {
            result.complete(List.of(lookup.getAddresses(host)));
        } catch (UnknownHostException | RuntimeException exception) {
            result.completeExceptionally(exception);
        }
    }
}
