package io.tierstream.http;

import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts the reports of one loop in order, while the memory that they are expected to need is free. Confined to that loop. */
final class ReportQueue {
    private static final int WAIT_TIMEOUT_SECONDS = 5;

    private final EventLoop loop;
    private final MemoryBudget budget;
    private final SequencedMap<Runnable, Timer> timersByWaiter = new LinkedHashMap<>();

    ReportQueue(EventLoop loop, long targetBytes) {
        this.loop = loop;
        this.budget = new MemoryBudget("reports", targetBytes);
    }

    /**
     * Passes the result of {@code report} to {@code onResult}, or sends an error. {@code byteCount} is reserved until the report
     * completes, even if its client has left.
     */
    <T> void submitReport(
            Exchange exchange, long byteCount, Supplier<CompletableFuture<T>> report, Consumer<T> onResult) {
        Runnable waiter = () -> exchange.runStep(() -> {
            CompletableFuture<T> result = report.get();
            budget.addBytes(byteCount);
            exchange.awaitResult(result, onResult);
            Futures.handleOutcome(loop, result, _ -> releaseBytes(byteCount), _ -> releaseBytes(byteCount));
        });
        if (!budget.isAboveTarget()) {
            waiter.run();
            return;
        }
        timersByWaiter.put(waiter, loop.schedule(TimeUnit.SECONDS.toNanos(WAIT_TIMEOUT_SECONDS), () -> {
            timersByWaiter.remove(waiter);
            exchange.sendError(new TierstreamException(
                    ErrorCode.THROTTLED,
                    "other reports have held the memory of this thread for %d s".formatted(WAIT_TIMEOUT_SECONDS)));
        }));
    }

    private void releaseBytes(long byteCount) {
        budget.addBytes(-byteCount);
        while (!budget.isAboveTarget() && !timersByWaiter.isEmpty()) {
            var first = timersByWaiter.pollFirstEntry();
            first.getValue().cancel();
            first.getKey().run();
        }
    }
}
