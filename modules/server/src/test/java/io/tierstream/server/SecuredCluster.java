package io.tierstream.server;

import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.security.Permission;
import io.tierstream.protocol.security.Token;
import io.tierstream.server.security.ClusterAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An {@link InProcessCluster} of running voters with TLS and tokens. */
final class SecuredCluster implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    final InProcessCluster cluster;
    final ClusterAuthority authority;
    final Token adminToken;

    private final List<String> settings;
    private final ResourceStack clients = new ResourceStack();

    SecuredCluster(Path directory, int voterCount, String... settings) throws IOException {
        this.settings = List.of(settings);
        authority = new ClusterAuthority(directory.resolve("security"));
        authority.generateFiles(List.of(HOST));
        adminToken = Token.parse(Files.readString(authority.getAdminTokenFile()));
        cluster = new InProcessCluster(directory, voterCount);
        IntStream.rangeClosed(1, voterCount).forEach(this::startNode);
    }

    void startNode(int nodeId) {
        cluster.startNode(
                nodeId,
                Stream.concat(settings.stream(), Stream.of("security.directory=" + authority.getNodeDirectory(HOST)))
                        .toArray(String[]::new));
    }

    TierstreamClient connectAdmin() {
        return connectClient(adminToken);
    }

    /** Returns a client of node 1, which is closed with the cluster. */
    TierstreamClient connectClient(Token token) {
        return clients.addResource(TierstreamClient.connect(
                HOST + ":" + cluster.getPort(1),
                ClientOptions.DEFAULT
                        .withThreadCount(1)
                        .withConnectTimeout(Duration.ofSeconds(60))
                        .withCredentials(new Credentials(authority.getCaFile(), token))));
    }

    /** Returns a new token once node 1 accepts it. */
    Token createToken(String principal, Permission... permissions) {
        Token token = connectAdmin().getAdmin().createToken(principal, List.of(permissions));
        connectClient(token).close();
        return token;
    }

    @Override
    public void close() {
        clients.close();
        cluster.close();
    }
}
