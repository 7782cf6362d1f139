package io.tierstream.server.objectstore;

import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import java.net.URI;
import java.time.Duration;

/**
 * How to reach one bucket. The environment, files and instance metadata are used only as {@code credentials} says.
 *
 * @param endpoint the URL of the service
 * @param virtualHost whether the bucket is part of the host name, instead of the path
 * @param maxConnectionCount the limit on parallel requests; further requests wait for a connection
 * @param idleTimeout fails a request that makes no progress for this long
 * @param requestTimeout fails a request that is not complete after this long, including its wait for a connection
 */
public record S3Settings(
        URI endpoint,
        String region,
        String bucket,
        boolean virtualHost,
        CredentialSource credentials,
        Encryption encryption,
        int maxConnectionCount,
        Duration idleTimeout,
        Duration requestTimeout) {
    public S3Settings {
        if (!("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))
                || endpoint.getHost() == null) {
            throw new IllegalArgumentException(
                    "endpoint=%s must be an http or https URL with a host".formatted(endpoint));
        }
        checkNotBlank("region", region);
        checkNotBlank("bucket", bucket);
        if (maxConnectionCount < 1) {
            throw new IllegalArgumentException(
                    "maxConnectionCount=%d must be at least 1".formatted(maxConnectionCount));
        }
        checkTimeout("idleTimeout", idleTimeout);
        checkTimeout("requestTimeout", requestTimeout);
    }

    /** Uses default limits. The request timeout is long, so that a slow upload is not restarted while it progresses. */
    private S3Settings(
            URI endpoint,
            String region,
            String bucket,
            boolean virtualHost,
            CredentialSource credentials,
            Encryption encryption) {
        this(
                endpoint,
                region,
                bucket,
                virtualHost,
                credentials,
                encryption,
                128,
                Duration.ofSeconds(30),
                Duration.ofMinutes(10));
    }

    /** Uses default limits, path-style addresses and a static key. */
    public S3Settings(URI endpoint, String region, String bucket, String accessKey, String secretKey) {
        this(
                endpoint,
                region,
                bucket,
                false,
                new CredentialSource.StaticKey(accessKey, secretKey, null),
                Encryption.BUCKET_DEFAULT);
    }

    static void checkNotBlank(String name, String value) {
        if (value.isBlank()) {
            throw new IllegalArgumentException(name + " must not be blank");
        }
    }

    private static void checkTimeout(String name, Duration timeout) {
        if (timeout.toMillis() < 1) {
            throw new IllegalArgumentException("%s=%s must be at least 1 ms".formatted(name, timeout));
        }
    }

    /** Omits the credentials, so that the settings can be logged. */
    @Override
    public String toString() {
        return "S3Settings[endpoint=%s, region=%s, bucket=%s]".formatted(endpoint, region, bucket);
    }

    /** Returns the settings of one of a node's buckets, with that node's region and credentials. */
    public static S3Settings ofNode(NodeConfig config, URI endpoint, String bucket) {
        return new S3Settings(
                endpoint,
                config.getValue(Settings.OBJECT_STORE_REGION),
                bucket,
                config.getValue(Settings.OBJECT_STORE_ADDRESSING).equals(Settings.VIRTUAL_HOST_ADDRESSING),
                CredentialSource.ofNode(config),
                Encryption.ofNode(config));
    }
}
