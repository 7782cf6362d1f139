package io.tierstream.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocolserver.security.AccessControl;
import io.tierstream.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;

/**
 * The files of {@code security.directory}.
 *
 * <pre>
 * ca.pem              the certificate of the cluster's CA
 * node.pem, node.key  this node's certificate and PKCS#8 key
 * cluster.properties  the same on all nodes: the key that signs slices, and the hash of the first admin token
 * </pre>
 */
public record SecurityDirectory(Path path) {
    static final String CA_FILE = Tls.CA_FILE_NAME;
    static final String CERTIFICATE_FILE = Tls.CERTIFICATE_FILE_NAME;
    static final String KEY_FILE = Tls.KEY_FILE_NAME;
    static final String CLUSTER_FILE = "cluster.properties";
    static final String FORMAT_VERSION = "1";
    static final String VERSION_PROPERTY = "format.version";
    static final String SLICE_KEY_PROPERTY = "slice-key";
    static final String TOKEN_HASH_PROPERTY = "initial-token-hash";

    public Tls createTls(ClientAuth clientAuth) {
        return Tls.createForNode(
                path.resolve(CA_FILE), path.resolve(CERTIFICATE_FILE), path.resolve(KEY_FILE), clientAuth);
    }

    public AccessControl createAccessControl() {
        Map<String, String> properties = NodeConfig.readSettings(path.resolve(CLUSTER_FILE));
        if (!FORMAT_VERSION.equals(properties.get(VERSION_PROPERTY))) {
            throw createRefusal(VERSION_PROPERTY + "=" + FORMAT_VERSION);
        }
        return new AccessControl(
                parseSecret(properties, TOKEN_HASH_PROPERTY),
                parseSecret(properties, SLICE_KEY_PROPERTY),
                System::nanoTime);
    }

    private Bytes parseSecret(Map<String, String> properties, String name) {
        String text = properties.getOrDefault(name, "");
        if (!text.matches("[0-9a-f]{64}")) {
            throw createRefusal(name + " with 64 hexadecimal digits");
        }
        return Bytes.wrap(HexFormat.of().parseHex(text));
    }

    private TierstreamException createRefusal(String expected) {
        return new TierstreamException(
                ErrorCode.INVALID_ARGUMENT, "file=%s must have %s".formatted(path.resolve(CLUSTER_FILE), expected));
    }
}
