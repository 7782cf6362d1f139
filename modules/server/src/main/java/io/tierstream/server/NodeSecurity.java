package io.tierstream.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.ClientAuth;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocol.security.AccessControl;
import io.tierstream.protocol.security.EdgeSecurity;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.server.security.SecurityDirectory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a node's security settings to its listeners. While security is disabled, only the connection limit applies. */
final class NodeSecurity {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeSecurity.class);

    private final NodeConfig config;
    private final @Nullable SecurityDirectory directory;
    private final @Nullable AccessControl accessControl;

    NodeSecurity(NodeConfig config) {
        this.config = config;
        this.directory = config.getValue(Settings.SECURITY_ENABLED)
                ? new SecurityDirectory(
                        config.getValue(Settings.SECURITY_DIRECTORY).orElseThrow())
                : null;
        this.accessControl = directory == null ? null : directory.createAccessControl();
        if (directory == null) {
            LOGGER.info("Serving listen.host={} without TLS and authentication", config.getValue(Settings.LISTEN_HOST));
        }
    }

    @Nullable
    Tls createNodePortTls() {
        return directory == null ? null : directory.createTls(ClientAuth.OPTIONAL);
    }

    @Nullable
    Tls createRaftPortTls() {
        return directory == null ? null : directory.createTls(ClientAuth.REQUIRE);
    }

    EdgeSecurity createEdgeSecurity() {
        return directory == null || accessControl == null
                ? EdgeSecurity.DISABLED
                : directory.createEdgeSecurity(accessControl);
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

    /** Accepts the tokens of the saved table at once, and applies and saves each newer one. */
    void startTokenUpdates(NodeAssembly assembly, DataDirectory dataDirectory, Executor workers) throws IOException {
        AccessControl control = accessControl;
        if (control == null) {
            return;
        }
        TokenTableCopy savedCopy = dataDirectory.loadTokenTable();
        if (savedCopy != null) {
            control.setTokenTable(savedCopy.table());
        }
        var latestCopy = new AtomicReference<TokenTableCopy>();
        assembly.synchronizeTokens(savedCopy, copy -> {
            control.setTokenTable(copy.table());
            latestCopy.set(copy);
            workers.execute(() -> saveLatestCopy(dataDirectory, latestCopy));
        });
    }

    /** The workers run in no fixed order, so each saves the latest copy. */
    private synchronized void saveLatestCopy(DataDirectory dataDirectory, AtomicReference<TokenTableCopy> latestCopy) {
        try {
            dataDirectory.saveTokenTable(Objects.requireNonNull(latestCopy.get()));
        } catch (IOException exception) {
            LOGGER.warn("Cannot save the token table: {}", exception.toString());
        }
    }
}
