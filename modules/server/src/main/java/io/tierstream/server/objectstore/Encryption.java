package io.tierstream.server.objectstore;

import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import org.jspecify.annotations.Nullable;

/**
 * The headers of server-side encryption that each new object gets, which a bucket policy can require.
 *
 * @param algorithm null for the bucket's default
 * @param kmsKeyId null for the service's default key
 */
public record Encryption(
        @Nullable String algorithm, @Nullable String kmsKeyId) {
    public static final Encryption BUCKET_DEFAULT = new Encryption(null, null);

    public static Encryption ofNode(NodeConfig config) {
        return new Encryption(
                config.getValue(Settings.OBJECT_STORE_ENCRYPTION).orElse(null),
                config.getValue(Settings.OBJECT_STORE_KMS_KEY_ID).orElse(null));
    }
}
