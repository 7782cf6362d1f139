package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Has a client and a token for each permission. All threads of an unsecured cluster share one client. Not thread-safe. */
final class ClientPool implements AutoCloseable {
    /** A client, and the endpoints with its credentials. */
    record PooledClient(Endpoints endpoints, TierstreamClient client) {}

    private final ClientOptions options;
    private final PooledClient adminClient;
    private final Map<Permission, PooledClient> clientsByPermission = new HashMap<>();

    ClientPool(Endpoints adminEndpoints, ClientOptions options) {
        this.options = options;
        adminClient = new PooledClient(adminEndpoints, adminEndpoints.connectClient(options));
    }

    /** Returns the interface of the cluster's administrator. */
    Admin getAdmin() {
        return adminClient.client().getAdmin();
    }

    /** Returns a client whose token has only {@code permission}. */
    PooledClient getOrConnectClient(Permission permission) {
        Endpoints adminEndpoints = adminClient.endpoints();
        Credentials adminCredentials = adminEndpoints.credentials();
        if (adminCredentials == null) {
            return adminClient;
        }
        return clientsByPermission.computeIfAbsent(permission, _ -> {
            Token token = getAdmin().createToken("checker-" + clientsByPermission.size(), List.of(permission));
            var endpoints = new Endpoints(
                    adminEndpoints.nativeEndpoints(),
                    adminEndpoints.kafkaEndpoints(),
                    adminEndpoints.httpUrls(),
                    new Credentials(adminCredentials.caFile(), token));
            return new PooledClient(endpoints, endpoints.connectClient(options));
        });
    }

    @Override
    public void close() {
        clientsByPermission.values().forEach(pooled -> pooled.client().close());
        adminClient.client().close();
    }
}
