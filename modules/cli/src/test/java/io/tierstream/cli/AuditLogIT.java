package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class AuditLogIT {
    @Test
    void logsARevocationThatTheBucketCannotRecord() throws IOException {
        var settings = ClusterSpec.parseOverrides(List.of("journal.capacity=512MiB", "store.warm-up=false"), true);
        try (TemporaryCluster temporaryCluster = TemporaryCluster.start(1, settings);
                TierstreamClient client = TierstreamClient.connect(
                        temporaryCluster.getCluster().getEndpoints(),
                        ClientOptions.DEFAULT.withCredentials(
                                temporaryCluster.getCluster().findAdminCredentials()))) {
            LocalCluster cluster = temporaryCluster.getCluster();
            long tokenId = client.getAdmin()
                    .createToken("reader", List.of(new Permission(Right.READ, "")))
                    .tokenId();
            cluster.createObjectStoreClient().setErrorRate(1);

            var revocation = CompletableFuture.runAsync(() -> client.getAdmin().revokeToken(tokenId));
            waitUntil("the audit line", () -> readLog(cluster).contains("change=RevokeToken") || revocation.isDone());

            assertThat(readLog(cluster))
                    .containsSubsequence(
                            "principal='admin' request=RevokeToken[tokenId=%d]".formatted(tokenId),
                            "principal='admin' change=RevokeToken[tokenId=%d]".formatted(tokenId));
        }
    }

    private static String readLog(LocalCluster cluster) {
        return contentOf(cluster.getLogDirectory().resolve("node-1.log").toFile());
    }
}
