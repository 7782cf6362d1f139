package io.tierstream.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.ClientAuth;
import io.tierstream.controller.TokenSynchronizer.LegacyFile;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.security.AccessControl;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.server.security.CertificateReloader;
import io.tierstream.server.security.SecurityDirectory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a node's security settings to its listeners. While security is disabled, only the connection limit applies. */
final class NodeSecurity implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeSecurity.class);

    private final NodeConfig config;
    private final @Nullable CertificateReloader certificates;
    private final @Nullable AccessControl accessControl;

    NodeSecurity(NodeConfig config) {
        this.config = config;
        SecurityDirectory directory = config.getValue(Settings.SECURITY_ENABLED)
                ? new SecurityDirectory(
                        config.getValue(Settings.SECURITY_DIRECTORY).orElseThrow())
                : null;
        this.accessControl = directory == null ? null : directory.createAccessControl();
        this.certificates = directory == null ? null : new CertificateReloader(directory, config.getOwnHosts());
        if (directory == null) {
            LOGGER.info("Serving listen.host={} without TLS and authentication", config.getValue(Settings.LISTEN_HOST));
        }
    }

    @Nullable
    Tls getNodePortTls() {
        return certificates == null ? null : certificates.getTls(ClientAuth.OPTIONAL);
    }

    @Nullable
    Tls getRaftPortTls() {
        return certificates == null ? null : certificates.getTls(ClientAuth.REQUIRE);
    }

    EdgeSecurity createEdgeSecurity() {
        return certificates == null || accessControl == null
                ? EdgeSecurity.DISABLED
                : EdgeSecurity.of(certificates.getTls(ClientAuth.NONE), accessControl);
    }

    @Override
    public void close() {
        if (certificates != null) {
            certificates.close();
        }
    }

    /** Returns the registry with which all services of the node's port must register. */
    ServiceRegistry protectServer(NettyServer server) {
        long maxCount = config.getValue(Settings.MAX_CONNECTIONS);
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            maxCount = Math.min(maxCount, system.getMaxFileDescriptorCount() / 4 * 3);
        }
        server.setMaxClientConnections((int) maxCount);
        return accessControl == null ? server : accessControl.guardRegistry(server);
    }

    /** Starts to fetch the token table, and to keep it current. */
    void startTokenUpdates(NodeAssembly assembly, DataDirectory dataDirectory, Executor workers) throws IOException {
        if (accessControl != null) {
            TokenTableCopy legacyCopy = dataDirectory.loadLegacyTokenFile();
            assembly.synchronizeTokens(
                    accessControl,
                    legacyCopy == null
                            ? null
                            : new LegacyFile(legacyCopy, () -> workers.execute(dataDirectory::deleteLegacyTokenFile)));
        }
    }
}
