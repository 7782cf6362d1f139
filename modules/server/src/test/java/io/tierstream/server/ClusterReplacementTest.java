package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Admin;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that outlives its cluster must not use its ids in a new cluster at the same address. */
@Timeout(60)
class ClusterReplacementTest {
    @TempDir
    Path directory;

    @Test
    void writersReadersAndAdminCallsFailWithoutTouchingTheNewCluster() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            cluster.startNode(1);
            Admin oldAdmin = cluster.connectClient(1).getAdmin();
            oldAdmin.createStream("old");
            String oldClusterId = oldAdmin.getClusterStatus().view().clusterId();
            EventWriter writer = cluster.connectClient(1).createWriter("old");
            writer.append("key", new byte[1]).join();
            EventReader reader = cluster.connectClient(1)
                    .createReader("old", ReaderOptions.DEFAULT.withFromTail().withFollow(true));

            cluster.removeNode(1).close();
            cluster.createBucket("replacement");
            cluster.startNode(
                    1, "data.directory=" + directory.resolve("replacement"), "object-store.bucket=replacement");
            TierstreamClient newClient = cluster.connectClient(1);
            newClient.getAdmin().createStream("new");
            String newClusterId = newClient.getAdmin().getClusterStatus().view().clusterId();

            assertThatThrownBy(() -> writer.append("key", new byte[1]).get())
                    .hasMessageContainingAll(oldClusterId, newClusterId);
            assertThatThrownBy(() -> reader.poll(Duration.ofSeconds(30)))
                    .hasMessageContainingAll(oldClusterId, newClusterId);
            assertThatThrownBy(() -> oldAdmin.createStream("unexpected"))
                    .isInstanceOfSatisfying(
                            TierstreamException.class,
                            error -> assertThat(error.isRetryable()).isFalse())
                    .hasMessageContainingAll(oldClusterId, newClusterId);
            assertThat(newClient.getAdmin().listStreams()).map(StreamInfo::name).containsExactly("new");
            assertThat(newClient.getAdmin().describeStream("new").eventCount()).isZero();
        }
    }
}
