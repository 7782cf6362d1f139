package io.tierstream.server.objectstore;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * Polls a {@link CredentialSource} on a thread of its own from the first request on, so that a slow source blocks no request
 * and no worker. While the source fails, the last credentials stay in use until they expire. Thread-safe.
 */
final class CredentialLoader implements AwsCredentialsProvider {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialLoader.class);

    /** The providers that use the network answer from their cache until a renewal is due. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final CredentialSource source;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("object-store-credentials", true));
    private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
    private boolean started;

    // Confined to the executor.
    private final List<SdkAutoCloseable> resources = new ArrayList<>();
    private @Nullable AwsCredentialsProvider provider;

    private volatile @Nullable AwsCredentials credentials;
    private volatile boolean renewalRequested;

    /** Why the last attempt failed, or null if it succeeded. */
    private volatile @Nullable String failureMessage;

    CredentialLoader(CredentialSource source) {
        this.source = source;
    }

    /** Returns a future that completes after the first attempt, successful or not, or at {@link #stopPolling}. */
    synchronized CompletableFuture<Void> startPolling() {
        if (!started) {
            started = true;
            var _ = executor.scheduleWithFixedDelay(
                    this::loadCredentials, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
        return firstAttempt;
    }

    /** Never blocks. Throws {@code UNAVAILABLE} with the source's error if there are no unexpired credentials. */
    @Override
    public AwsCredentials resolveCredentials() {
        String message = failureMessage;
        AwsCredentials current = credentials;
        if (current == null
                || (message != null
                        && current.expirationTime()
                                .filter(Instant.now()::isAfter)
                                .isPresent())) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "cannot load credentials from %s: %s".formatted(source, message));
        }
        return current;
    }

    /** The service has refused the credentials as expired, which a provider with a slow clock does not know. The next poll replaces it. */
    void requestRenewal() {
        renewalRequested = true;
    }

    /** Does not wait for an attempt in progress. The providers are closed after it. */
    synchronized void stopPolling() {
        if (started && !executor.isShutdown()) {
            executor.execute(this::closeProvider);
        }
        executor.shutdown();
        started = true;
        firstAttempt.complete(null);
    }

    private void closeProvider() {
        resources.reversed().forEach(SdkAutoCloseable::close);
        resources.clear();
        provider = null;
    }

    private void loadCredentials() {
        try {
            if (renewalRequested) {
                renewalRequested = false;
                closeProvider();
            }
            if (provider == null) {
                provider = source.createProvider(resources::add);
            }
            credentials = provider.resolveCredentials();
            if (failureMessage != null) {
                LOGGER.info("Loaded credentials from {}", source);
            }
            failureMessage = null;
        } catch (RuntimeException exception) {
            String message = describeFailure(exception);
            if (failureMessage == null) {
                LOGGER.warn("Cannot load credentials from {}, and will keep trying: {}", source, message);
            }
            failureMessage = message;
        } finally {
            firstAttempt.complete(null);
        }
    }

    /** The SDK's outer message often says only that the provider failed. */
    private static String describeFailure(Throwable failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        String causeMessage = failure.getCause() == null ? "" : describeFailure(failure.getCause());
        return message.contains(causeMessage) ? message : message + ": " + causeMessage;
    }
}
