package io.tierstream.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link TierstreamClient}. Start from {@link #DEFAULT}.
 *
 * @param threadCount the number of event loops for writers, and the limit on those for readers. Both are assigned round-robin.
 * @param connectTimeout the limit on {@link TierstreamClient#connect}
 * @param requestTimeout the limit on each step of an admin operation, or of opening a writer or a reader
 * @param maxBatchDelay the longest interval between a writer's append requests, unless they are large. The interval grows
 *     from zero with the load of the containers, their number and that of their writers, and passes 6 ms only while requests take
 *     over 7.5 ms. A lower limit costs server CPU.
 * @param credentials null for a cluster without TLS and authentication
 */
public record ClientOptions(
        int threadCount,
        Duration connectTimeout,
        Duration requestTimeout,
        Duration maxBatchDelay,
        @Nullable Credentials credentials) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(2, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofMillis(12), null);

    public ClientOptions {
        OptionChecks.checkRange("threadCount", threadCount, 1, 1024);
        OptionChecks.checkTimeout("connectTimeout", connectTimeout, Duration.ofMillis(1));
        OptionChecks.checkTimeout("requestTimeout", requestTimeout, Duration.ofMillis(1));
        OptionChecks.checkTimeout("maxBatchDelay", maxBatchDelay, Duration.ZERO);
    }

    public ClientOptions withThreadCount(int count) {
        return new ClientOptions(count, connectTimeout, requestTimeout, maxBatchDelay, credentials);
    }

    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(threadCount, timeout, requestTimeout, maxBatchDelay, credentials);
    }

    public ClientOptions withRequestTimeout(Duration timeout) {
        return new ClientOptions(threadCount, connectTimeout, timeout, maxBatchDelay, credentials);
    }

    public ClientOptions withMaxBatchDelay(Duration delay) {
        return new ClientOptions(threadCount, connectTimeout, requestTimeout, delay, credentials);
    }

    public ClientOptions withCredentials(@Nullable Credentials newCredentials) {
        return new ClientOptions(threadCount, connectTimeout, requestTimeout, maxBatchDelay, newCredentials);
    }
}
