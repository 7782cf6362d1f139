package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.client.TierstreamClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Client threads that stop together. */
final class ClientThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientThreads.class);

    private final History history;
    private final Endpoints endpoints;
    private final TierstreamClient client;
    private final Random random;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isStopping;
    private volatile String lastFinishedName = "";

    ClientThreads(History history, Endpoints endpoints, TierstreamClient client, Random random) {
        this.history = history;
        this.endpoints = endpoints;
        this.client = client;
        this.random = random;
    }

    /** Repeats {@code operation} with random delays, until it has succeeded and the stop signal is set. */
    void startLoop(String name, StreamHistory stream, int meanDelayMillis, Consumer<ClientContext> operation) {
        startThread(name, stream, context -> {
            do {
                RunClock.sleepMillis(context.random().nextInt(2 * meanDelayMillis + 1));
                context.retryOperation(() -> operation.accept(context));
            } while (context.isRunning());
        });
    }

    /** Repeats {@code operation} until it has succeeded once. */
    void startOperation(String name, StreamHistory stream, Consumer<ClientContext> operation) {
        startThread(name, stream, context -> context.retryOperation(() -> operation.accept(context)));
    }

    private void startThread(String name, StreamHistory stream, Consumer<ClientContext> body) {
        var context = new ClientContext(
                name, history, stream, endpoints, client, new Random(random.nextLong()), () -> isStopping);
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
