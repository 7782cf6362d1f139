package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one client thread works with. {@code stopSignal} becomes true when it should finish. */
record ClientContext(
        String name,
        History history,
        StreamHistory stream,
        Endpoints endpoints,
        TierstreamClient client,
        Random random,
        BooleanSupplier stopSignal) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientContext.class);

    boolean isRunning() {
        return !stopSignal.getAsBoolean();
    }

    String getStreamName() {
        return stream.getName();
    }

    <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    ClientContext withStream(StreamHistory newStream) {
        return new ClientContext(name, history, newStream, endpoints, client, random, stopSignal);
    }

    /** Runs {@code operation} with a new client, which first asks a random node, possibly one that is cut off. */
    void runWithNewClient(Consumer<ClientContext> operation) {
        List<String> addresses = Arrays.asList(endpoints.nativeEndpoints().split(","));
        Collections.shuffle(addresses, random);
        try (var newClient = TierstreamClient.connect(
                String.join(",", addresses),
                ClientOptions.DEFAULT.withThreadCount(1).withCredentials(endpoints.credentials()))) {
            operation.accept(new ClientContext(name, history, stream, endpoints, newClient, random, stopSignal));
        }
    }

    /** Returns a random time within {@code maxDuration} from now. */
    long chooseDeadlineMicros(Duration maxDuration) {
        return RunClock.getMicrosAfter(Duration.ofMillis(random.nextLong(maxDuration.toMillis())));
    }

    /** Runs {@code operation}. If it fails, records the failure and returns false. */
    boolean tryOperation(Runnable operation) {
        try {
            operation.run();
            return true;
        } catch (RuntimeException exception) {
            recordFailure(exception);
            RunClock.sleepMillis(200);
            return false;
        }
    }

    /** Repeats {@code operation} until it succeeds. The workload reports a client that never finishes. */
    void retryOperation(Runnable operation) {
        boolean hasSucceeded = false;
        while (!hasSucceeded) {
            hasSucceeded = tryOperation(operation);
        }
    }

    void recordFailure(Throwable exception) {
        String code = exception.getClass().getSimpleName();
        boolean isRetryable = exception instanceof RetriableException
                || exception instanceof CommitFailedException
                || exception instanceof RebalanceInProgressException
                || exception instanceof UncheckedIOException;
        if (exception instanceof TierstreamException error) {
            code = error.getCode().name();
            isRetryable = error.isRetryable() || error.getCode() == ErrorCode.MEMBER_EXPIRED;
        } else if (exception instanceof RequestException error) {
            code = error.getCode();
            isRetryable = error.isRetryable();
        }
        if (!isRetryable) {
            LOGGER.warn("client={} of stream={} failed", name, stream.getName(), exception);
        }
        String message = "stream=%s time=%s: %s".formatted(stream.getName(), Instant.now(), exception.getMessage());
        history.recordFailure(new History.Failure(name, code, isRetryable, message));
    }
}
