package io.tierstream.client;

import java.time.Duration;

/**
 * The settings of a {@link TierstreamClient}. Start from {@link #DEFAULT}.
 *
 * @param threadCount the number of event loops. Writers and readers are assigned to them round-robin.
 * @param connectTimeout the limit on {@link TierstreamClient#connect}
 * @param requestTimeout the limit on each step of an admin operation, or of opening a writer or a reader
 */
public record ClientOptions(int threadCount, Duration connectTimeout, Duration requestTimeout) {
    public static final ClientOptions DEFAULT = new ClientOptions(2, Duration.ofSeconds(10), Duration.ofSeconds(30));

    public ClientOptions {
        OptionChecks.checkRange("threadCount", threadCount, 1, 1024);
        OptionChecks.checkTimeout("connectTimeout", connectTimeout, Duration.ofMillis(1));
        OptionChecks.checkTimeout("requestTimeout", requestTimeout, Duration.ofMillis(1));
    }

    public ClientOptions withThreadCount(int count) {
        return new ClientOptions(count, connectTimeout, requestTimeout);
    }

    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(threadCount, timeout, requestTimeout);
    }

    public ClientOptions withRequestTimeout(Duration timeout) {
        return new ClientOptions(threadCount, connectTimeout, timeout);
    }
}
