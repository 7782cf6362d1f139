package io.tierstream.client;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.writer.RecentDictionaries;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of a client's event loops with its shared state machines, and the bridge to it from blocking callers. */
final class ClientLoop {
    private final EventLoop loop;
    private final BooleanSupplier mayBlock;
    private final ClusterClient cluster;
    private final LayoutCache layouts;
    private final WriterFactory writerFactory;
    private final DrainScheduler drainScheduler;
    private final Set<Consumer<TierstreamException>> pendingCalls = ConcurrentHashMap.newKeySet();
    /** How to end each open writer and reader. Confined to the loop. */
    private final Set<Consumer<TierstreamException>> abortActions = new LinkedHashSet<>();

    private final AtomicReference<@Nullable TierstreamException> failure = new AtomicReference<>();

    /** Creates the state machines, whose constructors use only the thread-safe methods of {@code loop}. */
    ClientLoop(
            EventLoop loop,
            List<Address> endpoints,
            ClientOptions options,
            RecentDictionaries dictionaries,
            BooleanSupplier mayBlock) {
        this.loop = loop;
        this.mayBlock = mayBlock;
        this.cluster = new ClusterClient(loop, endpoints, options.requestTimeout());
        this.layouts = new LayoutCache(cluster);
        this.writerFactory = new WriterFactory(cluster, options.maxBatchDelay(), dictionaries);
        if (options.credentials() != null) {
            writerFactory.enableWriterIdChecks();
        }
        this.drainScheduler = new DrainScheduler(loop);
        cluster.getViewTracker().getReplacement().thenAccept(this::abort);
    }

    EventLoop getLoop() {
        return loop;
    }

    ClusterClient getCluster() {
        return cluster;
    }

    LayoutCache getLayouts() {
        return layouts;
    }

    WriterFactory getWriterFactory() {
        return writerFactory;
    }

    AppendBuffer createAppendBuffer(StreamWriter writer, WriterOptions options) {
        return new AppendBuffer(writer, drainScheduler, options, mayBlock);
    }

    /** Registers how to end a writer or reader with the client, until {@code termination} completes. Called on the loop. */
    void registerResource(Consumer<TierstreamException> abortAction, CompletableFuture<?> termination) {
        TierstreamException error = failure.get();
        if (error != null) {
            abortAction.accept(error);
            return;
        }
        abortActions.add(abortAction);
        termination.thenRun(() -> abortActions.remove(abortAction));
    }

    void checkMayBlock() {
        if (!mayBlock.getAsBoolean()) {
            throw OptionChecks.createError("a blocking method was called on the client's own thread='%s'"
                    .formatted(Thread.currentThread().getName()));
        }
    }

    /** Starts {@code operation} on the loop, and blocks until its result. */
    <T> T runOperation(Supplier<CompletableFuture<T>> operation) {
        return runOperation(operation, abandonedResult -> {});
    }

    /** Like {@link #runOperation(Supplier)}; a result for which the caller no longer waits goes to {@code discard}. */
    <T> T runOperation(Supplier<CompletableFuture<T>> operation, Consumer<T> discard) {
        checkMayBlock();
        var result = new CompletableFuture<T>();
        Consumer<TierstreamException> failCall = result::completeExceptionally;
        pendingCalls.add(failCall);
        try {
            TierstreamException error = failure.get();
            if (error != null) {
                throw Failures.copyError(error);
            }
            loop.execute(() -> CompletableFuture.completedFuture(operation)
                    .thenCompose(Supplier::get)
                    .whenComplete((value, cause) -> {
                        if (cause == null) {
                            result.complete(value);
                        } else {
                            result.completeExceptionally(cause);
                        }
                    }));
            return result.get();
        } catch (ExecutionException exception) {
            throw Failures.copyError(Failures.unwrapError(exception));
        } catch (InterruptedException interrupt) {
            result.thenAcceptAsync(discard, loop);
            throw Interrupts.convertInterrupt(interrupt);
        } finally {
            pendingCalls.remove(failCall);
        }
    }

    /** Fails all present and future calls, writers and readers with {@code error}. */
    void abort(TierstreamException error) {
        if (!failure.compareAndSet(null, error)) {
            return;
        }
        pendingCalls.forEach(failCall -> failCall.accept(error));
        loop.execute(() -> {
            List.copyOf(abortActions).forEach(action -> action.accept(error));
            cluster.close();
        });
    }
}
