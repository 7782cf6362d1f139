package io.tierstream.checker.workload;

import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Client threads that stop together. In a secured cluster, each has one right on its stream. */
final class ClientThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientThreads.class);

    private final History history;
    private final ClientPool clients;
    private final Random random;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isStopping;
    private volatile String lastFinishedName = "";

    ClientThreads(History history, ClientPool clients, Random random) {
        this.history = history;
        this.clients = clients;
        this.random = random;
    }

    /** Repeats {@code operation} with random delays, until it has succeeded and the stop signal is set. */
    void startLoop(
            String name, Right right, StreamHistory stream, int meanDelayMillis, Consumer<ClientContext> operation) {
        startLoop(name, right, stream, meanDelayMillis, () -> true, operation);
    }

    /** Also repeats it after the stop signal, until {@code isComplete}. The signal can arrive while an earlier call is returning. */
    void startLoop(
            String name,
            Right right,
            StreamHistory stream,
            int meanDelayMillis,
            BooleanSupplier isComplete,
            Consumer<ClientContext> operation) {
        startThread(name, right, stream, context -> {
            do {
                RunClock.sleepMillis(context.random().nextInt(2 * meanDelayMillis + 1));
                context.retryOperation(() -> operation.accept(context));
            } while (context.isRunning() || !isComplete.getAsBoolean());
        });
    }

    /** Repeats {@code operation} until it has succeeded once. */
    void startOperation(String name, Right right, StreamHistory stream, Consumer<ClientContext> operation) {
        startThread(name, right, stream, context -> context.retryOperation(() -> operation.accept(context)));
    }

    private void startThread(String name, Right right, StreamHistory stream, Consumer<ClientContext> body) {
        ClientPool.PooledClient pooled = clients.getOrConnectClient(new Permission(right, stream.getName()));
        var context = new ClientContext(
                name,
                history,
                stream,
                pooled.endpoints(),
                pooled.client(),
                new Random(random.nextLong()),
                () -> isStopping);
        threads.add(Thread.ofPlatform()
                .daemon()
                .name(name + "@" + stream.getName())
                .uncaughtExceptionHandler((_, error) -> context.recordFailure(error))
                .start(() -> {
                    body.accept(context);
                    lastFinishedName = name;
                }));
    }

    /** Sets the stop signal, and records whether each thread finishes within {@code timeout}. Returns true if all do. */
    boolean stopThreads(Duration timeout) {
        isStopping = true;
        boolean hasFinished = RunClock.waitUntil(() -> threads.stream().noneMatch(Thread::isAlive), timeout);
        LOGGER.info("The last client to finish was {}", lastFinishedName);
        for (Thread thread : threads) {
            history.recordObservation(
                    Promise.PROGRESS,
                    "client=%s after timeout=%s".formatted(thread.getName(), timeout),
                    "finished",
                    thread.isAlive() ? Arrays.toString(thread.getStackTrace()) : "finished");
        }
        return hasFinished;
    }
}
